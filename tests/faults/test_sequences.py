"""Sequences and the other objects of the catalog across instances and a forced failover."""

import json
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from faults.scenario import wait_for_writable_primary
from faults.test_exports import promote_c
from harness import wait_until
from operations.backups import Backup, commit_statement

INSERT = "INSERT INTO bank.entries (state, details) VALUES ('open', '{\"a\": 1}') RETURNING entry_id"


def insert_entries(cluster, instance, count):
    with cluster.connect(instance) as connection:
        return [connection.execute(INSERT).fetchone()[0] for _ in range(count)]


def take_tickets(cluster, instance, count):
    with cluster.connect(instance) as connection:
        rows = connection.execute(f"SELECT nextval('tickets') FROM generate_series(1, {count})")
        return [ticket for (ticket,) in rows]


def test_no_value_is_issued_twice_after_forced_failovers(start_cluster):
    cluster = start_cluster(instance_count=2, settings={"assisted_shipping": "false"})

    def dump_redo():
        return cluster.run_command("redo", "dump", "--site", "c").stdout

    with cluster.connect("a.1") as connection:
        connection.execute(
            "CREATE SEQUENCE tickets AS smallint;"
            "CREATE SCHEMA bank; CREATE TYPE state AS ENUM ('open');"
            "CREATE TABLE bank.accounts (account_id int PRIMARY KEY); INSERT INTO bank.accounts VALUES (1);"
            "CREATE TABLE bank.entries (entry_id serial PRIMARY KEY, state state, details jsonb,"
            " account_id int DEFAULT 1 REFERENCES bank.accounts, rate float8 DEFAULT 0.5,"
            " due time DEFAULT '12:30', tags text[] DEFAULT '{a,b}')"
        )
    issued_ids = insert_entries(cluster, "a.1", 1)
    assert issued_ids == [1]
    wait_until(lambda: '"due":"12:30' in dump_redo(), "the first entry on c")
    (line,) = [line for line in dump_redo().splitlines() if '"insert"' in line and '"due":"12:30' in line]
    (change,) = json.loads(line)["changes"]
    assert change["table"] == "bank.entries"
    expected_values = dict(state="open", details='{"a": 1}', due="12:30:00", tags="{a,b}", rate="0.5")
    assert {name: change["values"][name] for name in expected_values} == expected_values

    for instance in ("a.1", "a.2"):
        cluster.run_dev("link", instance, "c", "--cut")
    with ThreadPoolExecutor(4) as executor:
        for ids in executor.map(lambda instance: insert_entries(cluster, instance, 25), ["a.1", "a.2"] * 2):
            issued_ids += ids
    assert len(set(issued_ids)) == 101
    # The lost commits use a large part of a range, and include every reservation of the sequence.
    tickets = take_tickets(cluster, "a.1", 20_000)

    promote_c(cluster)
    cluster.wait_for_primary("c")
    new_ids = insert_entries(cluster, "c.1", 5)
    assert min(new_ids) > max(issued_ids)
    tickets += take_tickets(cluster, "c.1", 720)
    assert len(set(tickets)) == len(tickets)
    with cluster.connect("c.1") as connection:
        with pytest.raises(psycopg.errors.SequenceGeneratorLimitExceeded, match="forced failovers"):
            connection.execute("SELECT nextval('tickets')")
        connection.execute("ALTER SEQUENCE tickets AS bigint; CREATE SEQUENCE receipts")
        assert connection.execute("SELECT nextval('tickets')").fetchone()[0] > 2**15
        assert connection.execute("SELECT nextval('receipts')").fetchone() == (1,)
        assert connection.execute("SELECT count(*) FROM bank.entries").fetchone() == (6,)
        with pytest.raises(psycopg.errors.ForeignKeyViolation):
            connection.execute("DELETE FROM bank.accounts")

    # Site a has not seen the promotion of c, so its own starts a second history.
    cluster.run_dev("kill", "c")
    for site in ("a", "b"):
        cluster.run_dev("start", site)
    failover = "failover --to a --sites-off c --accept-data-loss".split()
    wait_until(lambda: cluster.run_command(*failover), "the promotion of a", ignored=(RuntimeError,))
    wait_for_writable_primary(cluster, "a")
    fork_ids = insert_entries(cluster, "a.1", 5)
    assert min(fork_ids) > max(issued_ids)
    # Each site has its own 47 million values.
    assert abs(fork_ids[0] - new_ids[0]) > 47_000_000
    tickets += take_tickets(cluster, "a.1", 720)
    assert len(set(tickets)) == len(tickets)


def test_copies_of_a_promoted_database_skip_the_values_of_lost_commits(start_cluster):
    cluster = start_cluster(instance_count=1)
    scn = commit_statement(cluster, "CREATE SEQUENCE tickets")
    wait_until(lambda: (cluster.get_status()["sites"]["c"]["published_scn"] or 0) >= scn, "the sequence on c")
    cluster.run_dev("kill", "c.1")
    lost_tickets = take_tickets(cluster, "a.1", 3)
    promote_c(cluster)
    cluster.wait_for_primary("c")
    with cluster.connect("c.1") as connection:
        ((last_value,),) = connection.execute("SELECT last_value FROM tickets")
    assert last_value >= max(lost_tickets)
    backup = Backup(cluster)
    backup.run_command()
    assert take_tickets(cluster, "c.1", 1) == [last_value + 1]
    cluster.run_dev("down")
    scn = backup.get_listing()["series"][-1]["last_scn"]
    assert backup.query_copy("SELECT nextval('tickets')", "--to-scn", scn) == [(last_value + 1,)]


def test_paused_primary_skips_the_values_of_its_destroyed_successor(start_cluster):
    cluster = start_cluster(instance_count=1)

    def wait_for_tickets(site):
        return wait_until(
            lambda: take_tickets(cluster, f"{site}.1", 3), f"values on site {site}", ignored=(psycopg.Error,)
        )

    commit_statement(cluster, "CREATE SEQUENCE tickets")
    wait_until(lambda: cluster.get_status()["sites"]["b"]["failover_ready"], "site b to be ready")
    cluster.run_dev("pause", "a")
    lost_tickets = wait_for_tickets("b")
    for site in "cb":
        cluster.run_dev("destroy", site)
    cluster.run_dev("kill", "a.etcd")
    for process in ("a.storage", "a.1"):
        cluster.run_dev("resume", process)
    for site in "bc":
        cluster.run_dev("start", site)
        wait_until(lambda: cluster.get_status()["sites"][site]["role"] == "empty", f"the new site {site}")
    for site in "bc":
        cluster.run_command("etcd", "--site", site, "--bootstrap")
    wait_until(lambda: cluster.get_status()["etcd_majority"], "an etcd majority")
    cluster.run_command("seed", "b")
    assert min(wait_for_tickets("a")) > max(lost_tickets)
