"""Long scans on standbys while the scanned table changes."""

import collections
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until

ROW_COUNT = 12_000
FILLER = "x" * 1000


def get_amount(index):
    return 1 if index % 2 else -1


def rewrite_table(cluster, stop_event):
    """Every committed state has ROW_COUNT rows whose amounts add up to 0, all of one generation."""
    generator = random.Random(19)
    with cluster.connect("a.1") as connection:
        for generation in itertools.count(1):
            row_ids = generator.sample(range(10**9), ROW_COUNT)
            with connection.transaction():
                connection.execute("TRUNCATE scanned")
                with connection.cursor().copy("COPY scanned FROM STDIN") as copy:
                    for index, row_id in enumerate(row_ids):
                        copy.write_row((row_id, generation, get_amount(index), FILLER))
            for _ in range(300):
                # Moving a row to a random key splits pages all over the tree.
                index, new_id = generator.randrange(ROW_COUNT), generator.randrange(10**9)
                connection.execute(
                    f"DELETE FROM scanned WHERE row_id = {row_ids[index]};"
                    f"INSERT INTO scanned VALUES ({new_id}, {generation}, {get_amount(index)}, '{FILLER}')"
                )
                row_ids[index] = new_id
                if stop_event.wait(0.005):
                    return


def scan_table(cluster, instance, stop_event, outcomes):
    query = "SELECT count(*), sum(amount), min(generation), max(generation), sum(row_id) FROM scanned"
    last_generation = 0
    with cluster.connect(instance) as connection:
        for duration in itertools.cycle([0, 0, 3]):
            try:
                with connection.transaction():
                    row = connection.execute(query).fetchone()
                    if stop_event.wait(duration):
                        return
                    assert connection.execute(query).fetchone() == row
            except psycopg.Error as error:
                assert error.sqlstate == "72000", error
                outcomes[instance, "too old"] += 1
                continue
            if row[0] or last_generation:
                assert row[:2] == (ROW_COUNT, 0) and last_generation <= row[2] == row[3]
                last_generation = outcomes[instance, "generation"] = row[2]


@pytest.mark.exclusive
def test_19_long_scans_are_right_or_too_old_and_do_not_block_apply(start_scenario):
    scenario = start_scenario(cache_size="8MiB", bench_instances=["a.1", "a.2", "a.3", "b.1", "c.1"])
    scenario.recorder.idle_instances = {"a.4"}
    cluster = scenario.cluster
    with cluster.connect("a.1") as connection:
        # char(n) is not compressed, so the table exceeds the caches.
        connection.execute(
            "CREATE TABLE scanned (row_id bigint PRIMARY KEY, generation int, amount int, filler char(1000))"
        )
    scenario.wait_for_commits("a.1")
    scenario.wait_for_current_reads("b", "c")
    standbys = scenario.get_instances("b", "c")
    stop_event = threading.Event()
    outcomes = collections.Counter()
    with ThreadPoolExecutor(max_workers=1 + len(standbys)) as executor:
        clients = [executor.submit(rewrite_table, cluster, stop_event)]
        clients += [
            executor.submit(scan_table, cluster, instance, stop_event, outcomes) for instance in standbys
        ]

        def has_scanned_five_generations():
            scenario.wait_for_commits("a.1", "a.2", "a.3", count=1)
            scenario.wait_for_current_reads("b", "c")
            has_failed = any(client.done() for client in clients)
            return has_failed or all(outcomes[instance, "generation"] >= 5 for instance in standbys)

        try:
            wait_until(has_scanned_five_generations, "scans of the fifth generation", timeout=180)
        finally:
            stop_event.set()
            cluster.log_event(str(outcomes))
    for client in clients:
        client.result()
    scenario.resume_load()
    scenario.check_promises("a", "bc")


def test_long_snapshot_survives_the_loss_of_the_applier(start_cluster):
    cluster = start_cluster(instance_count=2)
    with cluster.connect("a.1") as writer:
        writer.execute("CREATE TABLE totals (total_id int PRIMARY KEY, amount int)")
        writer.execute("INSERT INTO totals VALUES (1, 100)")
        writer.execute("CREATE TABLE reports (report_id int PRIMARY KEY)")
        applier = wait_until(lambda: cluster.get_status()["sites"]["b"]["receiver"], "a receiver on b")
        with cluster.connect(f"b.{3 - applier}") as reader:
            reader.execute("SELECT wait_for_scn(%s)", writer.execute("SELECT current_scn()").fetchone())
            with reader.transaction():
                # This opens the snapshot without caching the page of `totals`.
                reader.execute("SELECT count(*) FROM reports")
                writer.execute("UPDATE totals SET amount = 200")
                wait_until(lambda: any(cluster.directory.glob("b.storage/versions-*")), "stored versions")
                cluster.run_dev("kill", f"b.{applier}")
                assert reader.execute("SELECT amount FROM totals").fetchall() == [(100,)]
