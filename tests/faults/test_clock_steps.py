"""Backups and durations across steps of the wall clock."""

import re
import time
from datetime import datetime, timezone

import psycopg
import pytest

from faults.wall_clock import WallClock
from harness import wait_until
from operations.backups import Backup, commit_statement


def test_corrected_step_affects_neither_the_coverage_nor_a_restore(start_cluster, output_directory):
    clock = WallClock(output_directory)
    cluster = start_cluster(instance_count=1, environment=clock.environment)
    commit_statement(cluster, "CREATE TABLE payments (id bigint PRIMARY KEY)")
    backup = Backup(cluster)

    def insert_payment(payment_id):
        backup.wait_for_scn(commit_statement(cluster, f"INSERT INTO payments VALUES ({payment_id})"))

    with backup.follow_redo():
        insert_payment(1)
        clock.set_offset(cluster, 48)
        insert_payment(2)
        clock.set_offset(cluster, 0)
        insert_payment(3)
        target_time = datetime.now(timezone.utc)
        insert_payment(4)
        insert_payment(5)
    (series,) = backup.get_listing()["series"]
    assert target_time < datetime.fromisoformat(series["last_time"]) < datetime.now(timezone.utc)
    assert len(series["bases"]) == 1
    wait_until(lambda: (cluster.get_status()["backups"][0]["lag_ms"] or 0) > 1000, "a growing backup lag")
    rows = backup.query_copy("SELECT id FROM payments ORDER BY id", "--to-time", target_time.isoformat())
    assert rows == [(1,), (2,), (3,)]


def test_step_does_not_affect_the_duration_of_a_slow_transaction(start_cluster, output_directory):
    clock = WallClock(output_directory)
    cluster = start_cluster(instance_count=1, environment=clock.environment)
    with cluster.connect("a.1", application_name="stepped") as connection, connection.transaction():
        connection.execute("SELECT 1")
        clock.set_offset(cluster, 48)
        time.sleep(1.1)  # Exceeds slow_transaction_threshold.
    pattern = r'slow transaction: .*application="stepped" total_ms=(\S+)'
    total_ms = float(wait_until(lambda: re.search(pattern, cluster.read_log("a.1")), pattern)[1])
    assert 1100 <= total_ms < 3_600_000


def test_step_does_not_extend_the_timeout_of_a_commit(start_cluster, output_directory):
    clock = WallClock(output_directory)
    cluster = start_cluster(
        instance_count=1, environment=clock.environment, settings={"row_lock_idle_timeout": "600s"}
    )
    commit_statement(cluster, "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)")
    with cluster.connect("a.1") as holder, cluster.connect("a.1") as waiter:
        holder.execute("BEGIN; SELECT 1 FROM jobs FOR UPDATE")
        waiter.execute("SET lock_timeout = '60s'; BEGIN; DELETE FROM jobs")
        clock.set_offset(cluster, 48)
        with pytest.raises(psycopg.errors.QueryCanceled):
            waiter.execute("SET statement_timeout = 100; COMMIT")
