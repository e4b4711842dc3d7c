"""Open transactions while their instance fails."""

import os
import signal

import psycopg

from harness import wait_until


def test_snapshot_survives_a_pause_of_its_instance_right_after_its_start(start_cluster):
    cluster = start_cluster(instance_count=2, cache_size="16MiB")
    applier = wait_until(lambda: cluster.get_status()["sites"]["b"]["receiver"], "a receiver on b")
    reader_name = f"b.{3 - applier}"
    reader_pid = cluster.list_processes()[reader_name]["pid"]
    with cluster.connect("a.1") as writer, cluster.connect(reader_name) as reader:
        writer.execute("CREATE TABLE notes (note_id int PRIMARY KEY, version int, content text)")
        writer.execute("INSERT INTO notes VALUES " + ", ".join(f"({index}, 0, '')" for index in range(2000)))
        reader.execute("SELECT wait_for_scn(%s)", writer.execute("SELECT current_scn()").fetchone())
        with reader.transaction():
            # This opens the snapshot without caching the pages of `notes`.
            reader.execute("SELECT current_scn()")
            # The pause is longer than the history lasts, which is 4 MiB.
            os.kill(reader_pid, signal.SIGSTOP)
            try:
                for version in range(1, 40):
                    content = os.urandom(100).hex()
                    writer.execute("UPDATE notes SET version = %s, content = %s", [version, content])
                (scn,) = writer.execute("SELECT current_scn()").fetchone()
                with cluster.connect(f"b.{applier}") as observer:
                    observer.execute("SELECT wait_for_scn(%s)", [scn])
            finally:
                os.kill(reader_pid, signal.SIGCONT)
            wait_until(lambda: cluster.connect(reader_name), "the reader", ignored=(psycopg.Error,)).close()
            assert reader.execute("SELECT sum(version) FROM notes").fetchall() == [(0,)]
