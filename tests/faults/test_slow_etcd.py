"""A slow etcd member stops no commits, and counts as absent for failover readiness."""

import time

import psycopg
import pytest

from harness import wait_until
from harness.etcd import EtcdMember


def wait_for_leader(cluster, site):
    member = EtcdMember(cluster, site)

    def is_leader():
        status = member.post_request("/v3/maintenance/status", {})
        return status.get("leader") == status["header"]["member_id"]

    wait_until(is_leader, f"the etcd leader on site {site}", timeout=30, ignored=(OSError,))


def test_leader_leaves_a_slow_member_and_returns_when_it_has_recovered(start_cluster):
    cluster = start_cluster(instance_count=1, settings={"automatic_failover": "false"})
    wait_for_leader(cluster, "b")
    # The storage service of site b stays near, so only the member's own latency shows the fault.
    cluster.run_dev("link", "b.etcd", "a", "c", "--rtt", "400ms")
    wait_for_leader(cluster, "c")

    def commit_table():
        with cluster.connect("a.1") as connection:
            return connection.execute("CREATE TABLE IF NOT EXISTS payments (payment_id bigint)").statusmessage

    wait_until(commit_table, "a commit", ignored=(psycopg.OperationalError,))
    cluster.run_dev("link", "b.etcd", "a", "c", "--reset")
    wait_for_leader(cluster, "b")


def test_failover_is_not_ready_while_it_would_need_a_slow_member(start_cluster):
    cluster = start_cluster(instance_count=1)
    cluster.run_dev("link", "c.etcd", "a", "b", "--rtt", "650ms")

    def reports_slow_member():
        site = cluster.get_status()["sites"]["b"]
        return site["failover_ready"] is False and "etcd member c is too slow" in " ".join(site["reasons"])

    wait_until(reports_slow_member, "a report of the slow member", timeout=30)
    cluster.run_dev("link", "c.etcd", "a", "b", "--reset")
    wait_until(lambda: cluster.get_status()["sites"]["b"]["failover_ready"], "failover_ready on b")


@pytest.mark.exclusive
def test_a_slow_member_stops_commits_for_less_than_two_seconds(start_cluster):
    cluster = start_cluster(instance_count=1, settings={"automatic_failover": "false"})
    wait_for_leader(cluster, "b")
    with cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE payments (payment_id bigint)")

    def commit_row():
        with cluster.connect("a.1") as connection:
            return connection.execute("INSERT INTO payments VALUES (1)").rowcount

    cluster.run_dev("link", "b.etcd", "a", "c", "--rtt", "400ms")
    end_time = time.monotonic() + 5
    while (start_time := time.monotonic()) < end_time:
        wait_until(commit_row, "a commit", ignored=(psycopg.OperationalError,))
        assert time.monotonic() - start_time < 2
