"""A slow etcd member stops no commits, and counts as absent for failover readiness."""

import time
import urllib.error
import urllib.request
from pathlib import Path

import psycopg
import pytest

from faults.scenario import wait_for_etcd_leader
from harness import wait_until
from harness.etcd import EtcdMember

OUTAGE_TIMEOUT = 1.5  # kOutageTimeout in src/common/protocol/failure_timing.h.


def list_client_addresses(port):
    """The remote addresses of the established TCP connections to `port`."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return {row[2] for row in rows if row[1].endswith(f":{port:04X}") and row[3] == "01"}


def test_member_without_a_leader_gets_no_new_connections(start_cluster):
    """The TLS handshakes of replaced connections can keep a member with little CPU time from electing one."""
    cluster = start_cluster(instance_count=1)
    port = EtcdMember(cluster, "a").client_port
    cluster.run_dev("kill", "b.etcd")
    cluster.run_dev("kill", "c.etcd")

    def are_connections_stable():
        addresses = list_client_addresses(port)
        time.sleep(4)  # An instance closes the connection of a request that is unanswered for 3 s.
        return addresses and addresses == list_client_addresses(port)

    wait_until(are_connections_stable, "4 s without a new or closed connection")


@pytest.mark.exclusive
def test_login_waits_for_an_expired_write_lease_until_the_outage_timeout(start_cluster):
    """The wait covers an election. Only its lower bound is asserted, which holds on a slow machine too."""
    cluster = start_cluster(instance_count=1, settings={"automatic_failover": "false"})
    url = f"http://127.0.0.1:{cluster.list_processes()['a.1']['http_port']}/primary"
    check_times = []

    def has_write_lease():
        start_time = time.monotonic()
        try:
            urllib.request.urlopen(url, timeout=10).close()
        except urllib.error.HTTPError:
            return False
        check_times.append(start_time)
        return True

    wait_until(has_write_lease, "the write lease")
    # Site b would otherwise grant the lease.
    for process in ("c.etcd", "b.etcd", "b.storage"):
        cluster.run_dev("pause", process)
    wait_until(lambda: not has_write_lease(), "the expiry of the write lease")
    with pytest.raises(psycopg.OperationalError, match="starting, fenced or not yet up to date"):
        cluster.connect("a.1")
    assert time.monotonic() - check_times[-1] >= OUTAGE_TIMEOUT


def test_leader_leaves_a_slow_member_and_returns_when_it_has_recovered(start_cluster):
    cluster = start_cluster(instance_count=1, settings={"automatic_failover": "false"})
    wait_for_etcd_leader(cluster, "b")
    # The storage service of site b stays near, so only the member's own latency shows the fault.
    cluster.run_dev("link", "b.etcd", "a", "c", "--rtt", "400ms")
    wait_for_etcd_leader(cluster, "c")

    def commit_table():
        with cluster.connect("a.1") as connection:
            return connection.execute("CREATE TABLE IF NOT EXISTS payments (payment_id bigint)").statusmessage

    wait_until(commit_table, "a commit", ignored=(psycopg.OperationalError,))
    cluster.run_dev("link", "b.etcd", "a", "c", "--reset")
    wait_for_etcd_leader(cluster, "b")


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
@pytest.mark.parametrize("round_trip", ["400ms", "700ms", "900ms"])
@pytest.mark.parametrize("needs_election", [False, True], ids=["grants", "election"])
def test_a_slow_member_stops_commits_for_less_than_two_seconds(start_cluster, round_trip, needs_election):
    cluster = start_cluster(instance_count=1, settings={"automatic_failover": "false"})
    if needs_election:  # No standby grants the write lease in this mode.
        cluster.run_command("set-protection", "maximum-performance")
    wait_for_etcd_leader(cluster, "b")
    with cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE payments (payment_id bigint)")

    def commit_row():
        with cluster.connect("a.1") as connection:
            return connection.execute("INSERT INTO payments VALUES (1)").rowcount

    cluster.run_dev("link", "b.etcd", "a", "c", "--rtt", round_trip)
    end_time = time.monotonic() + 5
    while (start_time := time.monotonic()) < end_time:
        wait_until(commit_row, "a commit", ignored=(psycopg.OperationalError,))
        assert time.monotonic() - start_time < 2
