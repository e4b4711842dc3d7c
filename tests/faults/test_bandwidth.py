"""Links to the standbys that carry less than the primary offers."""

import os
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import wait_until

MEBIBYTE = 2**20
VALUE_SIZE = MEBIBYTE // 2


def create_table(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE documents (document_id bigint PRIMARY KEY, body bytea)")


def insert_document(cluster, document_id):
    with cluster.connect() as connection:
        connection.execute("INSERT INTO documents VALUES (%s, %s)", (document_id, os.urandom(VALUE_SIZE)))


def count_documents(cluster, instance):
    with cluster.connect(instance) as connection:
        return connection.execute("SELECT count(*) FROM documents").fetchone()[0]


def get_unshipped_size(cluster, standby):
    sites = cluster.get_status()["sites"]
    return sites["a"]["retained_redo_bytes"] - sites[standby]["retained_redo_bytes"]


def assert_no_retransmission(cluster, standby):
    for index in range(len(cluster.get_endpoints("a"))):
        log = cluster.read_log(f"a.{index + 1}")
        assert f"shipping route changed: standby={standby}" not in log
        assert f"no redo arrives: standby={standby}" not in log


def test_transactions_wait_for_a_slow_synchronous_link_before_they_write_redo(start_cluster):
    client_count = 48
    cluster = start_cluster(instance_count=1)
    create_table(cluster)
    cluster.run_dev("link", "a", "b", "--bandwidth", "6MiB")
    unshipped_sizes = []
    finished_counts = set()
    with ThreadPoolExecutor(client_count) as executor:
        inserts = [executor.submit(insert_document, cluster, index) for index in range(client_count)]
        while not all(insert.done() for insert in inserts):
            unshipped_sizes.append(get_unshipped_size(cluster, "b"))
            finished_counts.add(sum(insert.done() for insert in inserts))
    assert [insert.exception() for insert in inserts] == [None] * client_count
    assert max(unshipped_sizes) < client_count * VALUE_SIZE / 2
    # The first transactions must not wait for the values of the last ones.
    assert len(finished_counts) > 5


def test_returning_standby_catches_up_over_a_slow_link_without_retransmission(start_cluster):
    document_count = 24
    cluster = start_cluster(instance_count=2)
    create_table(cluster)
    cluster.run_dev("link", "a", "c", "--bandwidth", "4MiB")
    cluster.run_dev("kill", "c.1")
    for index in range(document_count):
        insert_document(cluster, index)
    cluster.run_dev("start", "c.1")
    wait_until(
        lambda: count_documents(cluster, "c.1") == document_count,
        "all documents on site c",
        ignored=(psycopg.OperationalError, psycopg.errors.UndefinedTable),
    )
    assert_no_retransmission(cluster, "c")


def test_one_large_frame_does_not_degrade_maximum_availability(start_cluster):
    cluster = start_cluster(instance_count=1)
    create_table(cluster)
    cluster.run_command("set-protection", "maximum-availability")
    cluster.run_dev("link", "a", "b", "--bandwidth", "6MiB")
    with cluster.connect() as connection:
        connection.execute("INSERT INTO documents VALUES (1, %s)", (os.urandom(15 * MEBIBYTE),))
    assert "stops waiting for site b" not in cluster.read_log("a.1")
