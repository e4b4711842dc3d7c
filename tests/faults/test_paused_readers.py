"""Open transactions of an instance that is paused while their rows change."""

import contextlib
import os
import time

import psycopg

from harness import wait_until


@contextlib.contextmanager
def assert_snapshot_survives_pause(cluster, instance):
    """Pauses `instance` during the block, with an open transaction that has not yet read `notes`."""
    with cluster.connect() as writer:
        writer.execute("CREATE TABLE notes (note_id int PRIMARY KEY, version int, content text)")
        writer.execute("INSERT INTO notes VALUES " + ", ".join(f"({index}, 0, '')" for index in range(2000)))
        (scn,) = writer.execute("SELECT current_scn()").fetchone()
    with cluster.connect(instance) as reader:
        reader.execute("SELECT wait_for_scn(%s)", [scn])
        reader.execute("BEGIN READ ONLY; SELECT current_scn()")
        time.sleep(7)  # A snapshot survives its applier from an age of about 5 s.
        cluster.run_dev("pause", instance)
        try:
            yield
        finally:
            cluster.run_dev("resume", instance)
        wait_until(lambda: cluster.connect(instance), "the reader", ignored=(psycopg.Error,)).close()
        assert reader.execute("SELECT sum(version) FROM notes").fetchall() == [(0,)]


def update_notes(cluster, instance):
    """Replaces more pages than the history of a 16 MiB cache holds, and returns the last SCN."""
    with wait_until(lambda: cluster.connect(instance), "the writer", ignored=(psycopg.Error,)) as writer:
        for _ in range(40):
            statement = f"UPDATE notes SET version = version + 1, content = '{os.urandom(100).hex()}'"
            wait_until(lambda: writer.execute(statement), "a commit", ignored=(psycopg.Error,))
        return writer.execute("SELECT current_scn()").fetchone()[0]


def test_snapshot_of_the_applier_survives_its_pause(start_cluster):
    cluster = start_cluster(instance_count=2, cache_size="16MiB")
    applier = wait_until(lambda: cluster.get_status()["sites"]["b"]["receiver"], "a receiver on b")
    with assert_snapshot_survives_pause(cluster, f"b.{applier}"):
        scn = update_notes(cluster, "a.1")
        with cluster.connect(f"b.{3 - applier}") as observer:
            observer.execute("SELECT wait_for_scn(%s)", [scn])
