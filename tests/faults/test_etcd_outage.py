"""A second fault while etcd has no majority, so that only the standby grants the write lease."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from faults.scenario import wait_for_writable_primary
from harness import wait_until

STALL_TIMEOUT = 4


class StallFound(Exception):
    pass


def create_accounts(cluster):
    wait_for_writable_primary(cluster, "a")
    with cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint)")
        connection.execute("INSERT INTO accounts VALUES (1, 0)")
    wait_until(lambda: cluster.get_status()["sites"]["b"]["holds_all_commits"], "holds_all_commits on b")


def stop_etcd_majority(cluster):
    cluster.run_dev("kill", "b.etcd")
    cluster.run_dev("kill", "c.etcd")


def require_commit(cluster, timeout=STALL_TIMEOUT):
    def commit_update():
        with cluster.connect("a.1", target_session_attrs="read-write") as connection:
            connection.execute("SET statement_timeout = '2s'")
            return connection.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1").rowcount

    wait_until(commit_update, "a commit on a.1", timeout, ignored=(psycopg.OperationalError,))


def test_commits_resume_after_a_standby_restart_in_an_etcd_outage(start_cluster):
    cluster = start_cluster(instance_count=1)
    create_accounts(cluster)
    stop_etcd_majority(cluster)
    cluster.run_dev("kill", "b.storage")
    cluster.run_dev("start", "b.storage")
    for _ in range(10):
        require_commit(cluster)
        time.sleep(1)


def test_instance_with_a_late_link_commits_in_an_etcd_outage(start_cluster):
    cluster = start_cluster(instance_count=2)
    create_accounts(cluster)
    cluster.run_dev("link", "a.1", "b", "--rtt", "600ms", "--one-way")
    stop_etcd_majority(cluster)
    for _ in range(15):  # The lease in etcd must expire first.
        require_commit(cluster)
        time.sleep(1)


@pytest.mark.xfail(strict=True, raises=StallFound, reason="see docs/known-issues.md")
def test_commits_resume_when_an_etcd_outage_begins_in_a_switchover(start_cluster):
    """Commits stall at every step of the switchover, so a late SIGSTOP can only skip the test."""
    cluster = start_cluster(instance_count=1, arguments=["--async-rtt", "200ms"])
    create_accounts(cluster)
    target_pid = cluster.list_processes()["c.1"]["pid"]

    def count_records():
        return cluster.read_log("a.1").count("configuration: version")

    record_count = count_records()
    with ThreadPoolExecutor(1) as executor:
        command = executor.submit(cluster.run_command, "switchover", "--to", "c", "--timeout", "10s")
        wait_until(lambda: count_records() > record_count or command.done(), "a new record", interval=0.005)
        os.kill(target_pid, signal.SIGSTOP)  # The switchover now lasts until its cancellation after 5 s.
        stop_etcd_majority(cluster)
        os.kill(target_pid, signal.SIGCONT)
        if cluster.get_status()["refusal"] != "a switchover is in progress":
            pytest.skip("the etcd outage did not begin during the switchover")
        try:
            require_commit(cluster, timeout=8)
        except TimeoutError as error:
            raise StallFound(error) from error
