"""Commands keep the redo and the page versions that they read, while the sites discard the rest."""

import signal

import pytest

from faults.disk_images import write_bulk_redo
from faults.pause_points import PausePoint, PausePoints, pause_command
from faults.site_damage import SETTINGS, create_marker_table, run_statement, wait_for_checkpoints
from faults.test_copy_sources import get_site_status
from harness import get_binary_path, wait_until


def test_dump_keeps_its_redo_beyond_the_retention_limit(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS | {"redo_retention": "64MiB"})
    create_marker_table(cluster, "notes")
    with pause_command(cluster, "a", PausePoint("before", "ReadFrames"), "redo", "dump") as process:
        write_bulk_redo(cluster, 100)
        wait_for_checkpoints(cluster, "a", "abc")
        process.send_signal(signal.SIGCONT)
        assert process.wait() == 0
    wait_until(lambda: get_site_status(cluster, "a")["retained_redo_bytes"] < 64 * 2**20, "recycled redo")


@pytest.mark.parametrize("program", ["redoguard", "redoguard_faulty"])
def test_verify_compares_an_index_at_its_first_snapshot_after_all_pages_have_changed(start_cluster, program):
    cluster = start_cluster(
        instance_count=1,
        settings=SETTINGS | {"cache_size": "8MiB"},
        environment={"REDOGUARD_BINARY": str(get_binary_path().with_name(program))},
    )
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE notes (row_id int PRIMARY KEY, author_id int, note text)")
        connection.execute("CREATE INDEX ON notes (author_id)")
        with connection.cursor().copy("COPY notes FROM STDIN") as copy:
            copy.write("".join(f"{row_id}\t{row_id}\t{'x' * 200}\n" for row_id in range(500)))
    wait_for_checkpoints(cluster, "a", "a")
    # The first two snapshots are those of the pages and of the values.
    index_snapshot = PausePoint("after", "HoldSnapshot", 3)
    with pause_command(cluster, "a", index_snapshot, "verify", "--sites", "a") as process:
        # The old versions take 6 MB, of which the applier keeps 2 MiB in memory.
        for round_number in range(60):
            run_statement(cluster, "a", "UPDATE notes SET note = %s", str(round_number % 10) * 200)
        wait_for_checkpoints(cluster, "a", "a")
        pause_points = PausePoints(cluster.directory / "command-pause-points")
        further_snapshots = PausePoint("before", "HoldSnapshot", 1000)
        pause_points.enable_point("a", further_snapshots)
        process.send_signal(signal.SIGCONT)
        assert process.wait() == 0
    assert pause_points.get_file("a", further_snapshots).read_text() == "1000"
