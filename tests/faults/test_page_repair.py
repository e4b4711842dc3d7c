"""A site replaces its corrupt pages with those of another site, without an operator."""

import psycopg
import pytest

from faults.pause_points import PausePoint, pause_command
from faults.site_damage import (
    SETTINGS,
    create_marker_table,
    damage_page,
    get_data_directory,
    replace_with_empty_disk,
    run_statement,
    wait_for_checkpoints,
)
from harness import wait_until


def test_corrupt_pages_are_repaired_online(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS | {"automatic_page_repair": True})
    markers = {name: create_marker_table(cluster, name) for name in ("selected", "verified", "updated")}
    wait_for_checkpoints(cluster, "a", "abc")
    # Replaces the content of the double-write files.
    create_marker_table(cluster, "other")
    wait_for_checkpoints(cluster, "a", "abc")

    cluster.run_dev("stop", "a.1")
    damage_page(cluster, "a", markers["selected"])
    cluster.run_dev("start", "a.1")
    cluster.wait_for_primary("a")
    assert run_statement(cluster, "a", "SELECT note FROM selected") == [(markers["selected"],)]

    damage_page(cluster, "b", markers["verified"])
    assert "site b repaired 1 damaged pages" in cluster.run_command("verify").stdout

    # No other site stores the version that c has lost.
    cluster.run_dev("stop", "c.1")
    damage_page(cluster, "c", markers["updated"])
    run_statement(cluster, "a", "UPDATE updated SET note = 'new note'")
    wait_for_checkpoints(cluster, "a", "ab")
    cluster.run_dev("start", "c.1")
    wait_until(
        lambda: run_statement(cluster, "c", "SELECT note FROM updated") == [("new note",)],
        "the repaired row on c",
        ignored=(psycopg.Error,),
    )
    assert "identical on sites a, b, c" in cluster.run_command("verify").stdout


def test_standby_with_a_corrupt_page_is_promoted_and_then_repaired(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS | {"automatic_page_repair": True})
    create_marker_table(cluster, "notes")
    wait_for_checkpoints(cluster, "a", "abc")
    # Site c gets the redo of this version only from a new primary.
    cluster.run_dev("link", "c", "a", "b", "--cut")
    run_statement(cluster, "a", "UPDATE notes SET note = 'second version'")
    wait_for_checkpoints(cluster, "a", "b")
    # Replaces the content of the double-write files.
    create_marker_table(cluster, "other")
    wait_for_checkpoints(cluster, "a", "b")
    cluster.run_dev("stop", "b.1")
    cluster.run_dev("start", "b.1")
    wait_until(
        lambda: run_statement(cluster, "b", "SELECT note FROM other"), "a read", ignored=(psycopg.Error,)
    )
    damage_page(cluster, "b", "second version")
    cluster.run_dev("kill", "a.storage")
    with pytest.raises(psycopg.errors.DataCorrupted):
        run_statement(cluster, "b", "SELECT note FROM notes")
    cluster.run_dev("kill", "a.1")
    cluster.run_dev("link", "c", "a", "b", "--reset")

    wait_until(
        lambda: cluster.run_command("failover", "--to", "b", check=False).returncode == 0, "the failover"
    )
    assert "cancelling the promotion" not in cluster.read_log("b.1")
    wait_until(
        lambda: run_statement(cluster, "b", "SELECT note FROM notes") == [("second version",)],
        "the repaired row on b",
        ignored=(psycopg.Error,),
    )


def test_seed_starts_again_after_its_target_has_lost_page_scns(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    marker = create_marker_table(cluster, "notes")
    wait_for_checkpoints(cluster, "a", "a")
    replace_with_empty_disk(cluster, "c")
    with pause_command(cluster, "c", PausePoint("before", "ResetStreams", 2), "seed", "c"):
        cluster.run_dev("kill", "c.storage")
    log_files = list(get_data_directory(cluster, "c").glob("page-scn-log-*"))
    assert log_files
    for file in log_files:
        with file.open("r+b") as log_file:
            log_file.write(bytes(2**20))
    cluster.run_dev("start", "c.storage")
    cluster.run_command("seed", "c")
    wait_until(
        lambda: run_statement(cluster, "c", "SELECT note FROM notes") == [(marker,)],
        "the row on c",
        ignored=(psycopg.Error,),
    )
