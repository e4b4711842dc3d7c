"""A new etcd cluster receives no configuration record that an unreachable site may have replaced."""

import contextlib

import psycopg
import pytest

from faults.scenario import wait_for_writable_primary
from harness import wait_until
from operations.backups import commit_statement


def destroy_etcd(cluster):
    for site in "abc":
        cluster.run_dev("destroy", f"{site}.etcd")


def bootstrap_etcd(cluster, sites):
    for site in sites:
        cluster.run_command("etcd", "--site", site, "--bootstrap")
        cluster.run_dev("start", f"{site}.etcd")
    wait_until(lambda: cluster.get_status()["etcd_majority"], "an etcd majority")


def fetch_rows(cluster, site, statement):
    with cluster.connect(f"{site}.1") as connection:
        return connection.execute(statement).fetchall()


def wait_for_rows(cluster, site, statement):
    return wait_until(
        lambda: fetch_rows(cluster, site, statement), f"{statement} on {site}", ignored=(psycopg.Error,)
    )


def find_wait_reason(cluster, site):
    reasons = cluster.get_status()["sites"][site]["reasons"]
    return next((reason for reason in reasons if "etcd has no configuration record" in reason), None)


def start_cluster_with_payments(start_cluster):
    cluster = start_cluster(instance_count=1)
    commit_statement(cluster, "CREATE TABLE payments (id bigserial PRIMARY KEY)")
    wait_until(lambda: cluster.get_status()["sites"]["b"]["failover_ready"], "site b to be ready")
    return cluster


def insert_payment(cluster, site):
    wait_for_writable_primary(cluster, site)
    return fetch_rows(cluster, site, "INSERT INTO payments DEFAULT VALUES RETURNING id")[0]


def resume_outdated_primary(cluster):
    """Returns the row that site b has committed while site a was paused."""
    cluster.run_dev("pause", "a")
    row = insert_payment(cluster, "b")
    for target in ("c", "b", "proxy"):  # The proxy holds the notifications of the promotion.
        cluster.run_dev("kill", target)
    cluster.run_dev("start", "proxy")
    destroy_etcd(cluster)
    bootstrap_etcd(cluster, "abc")
    for process in ("a.storage", "a.1"):
        cluster.run_dev("resume", process)

    def is_waiting_without_reads():
        reason = find_wait_reason(cluster, "a")
        with contextlib.suppress(psycopg.Error):
            pytest.fail(f"outdated read: rows={fetch_rows(cluster, 'a', 'SELECT id FROM payments')}")
        return reason

    wait_until(is_waiting_without_reads, "site a to wait for the other sites")
    return row


def test_outdated_primary_waits_for_its_successor(start_cluster):
    cluster = start_cluster_with_payments(start_cluster)
    row = resume_outdated_primary(cluster)
    for site in "bc":
        cluster.run_dev("start", site)
    wait_until(lambda: cluster.get_status()["accepts_commits"], "a primary that accepts commits")
    assert cluster.get_status()["primary"] != "a"
    for site in "bca":
        assert wait_for_rows(cluster, site, "SELECT id FROM payments") == [row]


def test_outdated_primary_skips_the_values_of_an_unreachable_successor(start_cluster):
    cluster = start_cluster_with_payments(start_cluster)
    lost_row = resume_outdated_primary(cluster)
    for site in "bc":
        cluster.run_dev("destroy", site)
    options = ("--accept-data-loss", "--sites-off", "b,c", "--protection", "maximum-performance")
    cluster.run_command("failover", "--to", "a", *options)
    assert insert_payment(cluster, "a") > lost_row
