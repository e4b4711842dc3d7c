"""Reads of unchanging rows while every process of the cluster is paused and resumed."""

import collections
import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from faults.value_history import ClientRecord, ValueRecorder, WireSession
from harness import wait_until

# Longer than the membership lease, the write lease and the eviction timeout.
PAUSE_SECONDS = 2.0


def repeat_snapshots(cluster, instance, generations, record, stop_event):
    while not stop_event.is_set():
        try:
            with contextlib.ExitStack() as stack:
                session = WireSession(stack, cluster, instance, "any")
                while not stop_event.is_set():
                    for generation in generations:
                        record.read_snapshot(session, instance, generation)
        except (OSError, psycopg.OperationalError):
            record.counts["connection failures"] += 1
            time.sleep(0.05)


def wait_for_new_snapshots(records):
    start_time = time.monotonic()
    wait_until(
        lambda: all(record.snapshots and record.snapshots[-1].start_time > start_time for record in records),
        "a new snapshot on every instance",
    )


def check_reads_across_pause(cluster, primary, pause_seconds):
    """Returns the counts of the outcomes of all reads."""
    expected_indexes = collections.defaultdict(set)
    with cluster.connect(f"{primary}.1") as connection:
        for generation, index in connection.execute("SELECT * FROM operations"):
            expected_indexes[generation].add(index)
        connection.execute("UPDATE balances SET balance = balance + 1 - 2 * account WHERE account < 2")
        scn = connection.execute("SELECT last_commit_scn()").fetchall()[0][0]
    for instance in cluster.endpoints:
        with cluster.connect(instance) as connection:
            connection.execute(f"SELECT wait_for_scn({scn})")
    records = {instance: ClientRecord() for instance in cluster.endpoints}
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(records)) as pool:
        futures = [
            pool.submit(repeat_snapshots, cluster, instance, list(expected_indexes), record, stop_event)
            for instance, record in records.items()
        ]
        try:
            wait_for_new_snapshots(records.values())
            for site in "cba":
                cluster.run_dev("pause", site)
            time.sleep(pause_seconds)
            # Storage resumes first, and so evicts its paused members.
            cluster.run_dev("resume", f"{primary}.storage")
            time.sleep(1)
            for site in "abc":
                cluster.run_dev("resume", site)
            wait_for_new_snapshots(records.values())
        finally:
            stop_event.set()
    for future in futures:
        future.result()
    for record in records.values():
        assert not record.violations
        for snapshot in record.snapshots:
            assert snapshot.indexes == expected_indexes[snapshot.generation], snapshot
    counts = sum((record.counts for record in records.values()), collections.Counter[str]())
    assert set(counts) <= {"snapshots read", "snapshots 57P03", "snapshots 72000", "connection failures"}
    return counts


def test_reads_across_a_pause_of_all_sites_fail_or_return_the_same_rows(start_cluster, output_directory):
    cluster = start_cluster(instance_count=2)
    recorder = ValueRecorder(cluster, output_directory, writer_count=2, rate=400)
    try:
        with cluster.connect() as connection:
            query = "SELECT count(*) > 100 FROM operations"
            wait_until(lambda: connection.execute(query).fetchall()[0][0], "100 operations")
    finally:
        recorder.stop_clients()
    recorder.check_history("a")
    check_reads_across_pause(cluster, "a", PAUSE_SECONDS)
