"""A seed finds the commits of which its target has the last copy."""

import psycopg
import pytest

from faults.disk_images import write_bulk_redo
from faults.pause_points import PausePoint, pause_command
from faults.site_damage import SETTINGS, lose_inserted_row, run_statement, wait_for_checkpoints
from faults.test_copy_sources import commit_dropped_tail
from faults.test_exports import promote_c_and_restart_a
from harness import wait_until


@pytest.mark.parametrize("changes_page", [False, True])
def test_seed_exports_a_lost_commit_that_no_applier_has_noticed(start_cluster, changes_page):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    lose_inserted_row(cluster, "a")
    cluster.run_dev("kill", "c.1")
    cluster.wait_for_primary("a")
    if changes_page:
        cluster.run_command("set-protection", "maximum-performance")
        statement = "INSERT INTO notes VALUES (3, 'later row') ON CONFLICT DO NOTHING"
        wait_until(lambda: run_statement(cluster, "a", statement) == [], ignored=(psycopg.OperationalError,))
        wait_for_checkpoints(cluster, "a", "a")
    export_file = cluster.directory / "lost.jsonl"
    arguments = ["seed", "c", "--discard-data", "--export", export_file]
    with pause_command(cluster, "c", PausePoint("after", "ResetStreams"), *arguments):
        assert "lost row" in export_file.read_text()


def test_seed_exports_a_lost_commit_after_the_primary_has_recycled_its_next_change(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS | {"redo_retention": "64MiB"})
    lose_inserted_row(cluster, "a")
    cluster.run_dev("kill", "c.1")
    cluster.wait_for_primary("a")
    cluster.run_command("set-protection", "maximum-performance")
    statement = "INSERT INTO notes VALUES (3, 'later row') ON CONFLICT DO NOTHING"
    wait_until(lambda: run_statement(cluster, "a", statement) == [], ignored=(psycopg.OperationalError,))
    cluster.run_dev("kill", "b.storage")
    ((scn,),) = run_statement(cluster, "a", "SELECT current_scn()")
    write_bulk_redo(cluster, 70)
    arguments = ["redo", "dump", "--site", "a", "--from-scn", scn, "--limit", 0]
    wait_until(lambda: "recycled" in cluster.run_command(*arguments, check=False).stderr, "recycled redo")
    cluster.run_dev("start", "c.1")
    arguments = ["seed", "c"]
    wait_until(lambda: "discard-page-scns" in cluster.run_command(*arguments, check=False).stderr, "refusal")
    cluster.run_command("seed", "c", "--discard-data", "--export", cluster.directory / "lost.jsonl")
    assert any("lost row" in file.read_text() for file in cluster.directory.glob("lost.jsonl*"))
    assert "export" not in cluster.run_command("seed", "c", "--discard-data", "--dry-run").stdout


def test_rewind_does_not_replace_the_last_copy_of_a_commit(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    lose_inserted_row(cluster, "c")
    commit_dropped_tail(cluster)
    run_statement(cluster, "a", "INSERT INTO notes VALUES (3, 'dropped row')")
    wait_for_checkpoints(cluster, "a", "a")
    promote_c_and_restart_a(cluster)
    refusal = cluster.run_command("rejoin", "a", check=False)
    assert refusal.returncode == 1 and "seed a --discard-data" in refusal.stderr, refusal
    cluster.run_command("seed", "a", "--discard-data", "--export", cluster.directory / "lost.jsonl")
    assert any("lost row" in file.read_text() for file in cluster.directory.glob("lost.jsonl*"))
