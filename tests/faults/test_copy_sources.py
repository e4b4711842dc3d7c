"""`seed`, `rejoin` and `backup` verify their source, and erase nothing that it cannot deliver."""

import contextlib
import os
import signal
import time

import psycopg

from faults.disk_images import flip_bit, write_bulk_redo
from faults.pause_points import PausePoint, pause_command
from faults.site_damage import (
    SETTINGS,
    create_marker_table,
    damage_page,
    damage_value,
    get_data_directory,
    insert_large_value,
    replace_with_empty_disk,
    run_statement,
    wait_for_checkpoints,
)
from faults.test_disks import MARKER, get_reasons, insert_marker, read_marker
from faults.test_exports import promote_c, promote_c_and_restart_a
from harness import wait_until


def get_site_status(cluster, site):
    return cluster.get_status()["sites"][site]


def assert_refusal(cluster, arguments, expected_text):
    for options in (["--dry-run"], []):
        result = cluster.run_command(*arguments, *options, check=False)
        assert result.returncode == 1 and expected_text in result.stderr, result


def commit_dropped_tail(cluster):
    """Commits a table that reaches the data files of a, but not site c."""
    cluster.run_dev("kill", "c.1")
    create_marker_table(cluster, "dropped")
    wait_for_checkpoints(cluster, "a", "a")


def test_seed_repairs_a_damaged_value_of_the_primary(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    insert_large_value(cluster)
    wait_for_checkpoints(cluster, "a", "abc")
    damage_value(cluster, "a")
    for site in "cb":
        replace_with_empty_disk(cluster, site)
        cluster.run_command("seed", site)
    output = cluster.run_command("verify").stdout
    assert "1 values are intact" in output and "repaired" not in output


def test_copies_fail_only_while_a_row_references_a_lost_value(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    insert_large_value(cluster)
    wait_for_checkpoints(cluster, "a", "abc")
    for site in "ab":
        damage_value(cluster, site)
    replace_with_empty_disk(cluster, "c")
    assert_refusal(cluster, ["seed", "c"], "a value of table documents is damaged")
    result = cluster.run_command("backup", cluster.directory / "backup", "--timeout", "2s", check=False)
    assert result.returncode == 1
    run_statement(cluster, "a", "DELETE FROM documents")
    wait_for_checkpoints(cluster, "a", "ab")
    cluster.run_command("seed", "c")
    cluster.run_command("backup", cluster.directory / "backup")


def test_seed_keeps_its_target_until_the_damaged_page_is_unused(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    marker = create_marker_table(cluster, "notes")
    wait_for_checkpoints(cluster, "a", "abc")
    # The absent site keeps the others from deleting unused pages.
    cluster.run_dev("kill", "c.storage")
    damage_page(cluster, "a", marker)
    assert_refusal(cluster, ["seed", "b", "--discard-data"], "site a has damaged pages")
    assert run_statement(cluster, "b", "SELECT note FROM notes") == [(marker,)]
    damage_page(cluster, "b", marker)
    run_statement(cluster, "a", "DROP TABLE notes")
    wait_for_checkpoints(cluster, "a", "ab")
    cluster.run_command("backup", cluster.directory / "backup")
    cluster.run_command("seed", "b", "--discard-data")
    cluster.run_command("verify", "--sites", "b")


def test_seed_refuses_a_primary_with_a_shortened_data_file(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    for name in ("first_table", "last_table"):
        marker = create_marker_table(cluster, name)
    wait_for_checkpoints(cluster, "a", "a")
    cluster.run_dev("stop", "a.storage")
    data_file = get_data_directory(cluster, "a") / "data-000000"
    os.truncate(data_file, data_file.read_bytes().index(marker.encode()) // 2**20 * 2**20)
    data_file.with_name("double-write").unlink()
    cluster.run_dev("start", "a.storage")
    replace_with_empty_disk(cluster, "c")
    assert_refusal(cluster, ["seed", "c"], "the primary cannot deliver an intact copy")


def test_refused_rejoin_leaves_a_site_that_can_be_promoted(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS | {"redo_retention": "64MiB"})
    commit_dropped_tail(cluster)
    promote_c(cluster)
    cluster.wait_for_primary("c")
    write_bulk_redo(cluster, 130, "c.1")
    wait_until(lambda: get_site_status(cluster, "c")["retained_redo_bytes"] < 120 * 2**20, "recycled redo")
    cluster.run_dev("start", "a")
    assert_refusal(cluster, ["rejoin", "a"], "the primary has recycled")
    assert get_site_status(cluster, "a")["role"] == "deposed"


def assert_promotion_restores_the_tail(cluster):
    cluster.run_dev("kill", "c")
    failover = "failover --to a --sites-off b,c --accept-data-loss --protection maximum-performance"
    wait_until(lambda: cluster.run_command(*failover.split()), "the promotion", ignored=(RuntimeError,))
    cluster.wait_for_primary("a")
    assert run_statement(cluster, "a", "SELECT row_id FROM dropped") == [(1,)]


def test_rejoin_that_wrote_no_page_leaves_a_site_that_can_be_promoted(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    commit_dropped_tail(cluster)
    promote_c_and_restart_a(cluster)
    for request, command in (("WritePages", "rejoin a"), ("ResetStreams", "seed a --discard-data")):
        with pause_command(cluster, "a", PausePoint("before", request), *command.split()):
            pass
        assert get_site_status(cluster, "a")["role"] == "deposed"
    assert_promotion_restores_the_tail(cluster)


def test_seed_keeps_its_target_if_the_primary_fails_during_the_export(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    commit_dropped_tail(cluster)
    promote_c_and_restart_a(cluster)
    command = "seed a --discard-data --timeout 3s"
    with pause_command(cluster, "a", PausePoint("before", "ReadFrames"), *command.split()) as process:
        cluster.run_dev("kill", "c.storage")
        process.send_signal(signal.SIGCONT)
        assert process.wait() == 1
    assert get_site_status(cluster, "a")["role"] == "deposed"
    assert_promotion_restores_the_tail(cluster)


def test_rejoin_refuses_a_site_that_has_lost_its_page_scns(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    commit_dropped_tail(cluster)
    promote_c(cluster)
    for file in get_data_directory(cluster, "a").glob("page-scn*"):
        file.unlink()
    cluster.run_dev("start", "a")
    wait_until(lambda: "lost page SCNs" in str(get_site_status(cluster, "a")["reasons"]), "the damage on a")
    assert_refusal(cluster, ["rejoin", "a", "--timeout", "10s"], "seed a --discard-data")
    assert get_site_status(cluster, "a")["role"] == "deposed"


def test_rejoin_keeps_a_page_that_is_damaged_on_the_primary(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    marker = create_marker_table(cluster, "notes")
    wait_for_checkpoints(cluster, "a", "c")
    cluster.run_dev("kill", "c.1")
    run_statement(cluster, "a", "INSERT INTO notes VALUES (2, 'dropped')")
    wait_for_checkpoints(cluster, "a", "a")
    promote_c_and_restart_a(cluster)
    damage_page(cluster, "c", marker)
    assert_refusal(cluster, ["rejoin", "a"], "site c has damaged pages")
    assert get_site_status(cluster, "a")["role"] == "deposed"


def test_rejoin_repairs_the_kept_redo_of_the_primary_first(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS | {"checkpoint_interval": "1h"})
    insert_large_value(cluster)
    wait_until(
        lambda: run_statement(cluster, "c", "SELECT 1 FROM documents"), "the row", ignored=(psycopg.Error,)
    )
    for site in "ab":
        cluster.run_dev("link", site, "c", "--cut")
    create_marker_table(cluster, "dropped")

    # Overflow pages are written before a checkpoint, so the rejoin needs a rewind.
    def write_overflow_pages():
        run_statement(cluster, "a", "UPDATE dropped SET note = repeat('x', length(note) + 30000)")
        data_files = get_data_directory(cluster, "a").glob("data-*")
        return any(b"x" * 4000 in file.read_bytes() for file in data_files)

    wait_until(write_overflow_pages, "a dropped page in the data file", interval=0.3)
    damage_value(cluster, "c")
    promote_c(cluster)
    cluster.run_dev("link", "a", "c", "--reset")
    cluster.run_dev("start", "a")
    assert "pages from the primary" in cluster.run_command("rejoin", "a").stdout
    assert "1 values are intact" in cluster.run_command("verify", "--sites", "a,c").stdout


def test_primary_retains_redo_for_an_interrupted_rewind(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS | {"redo_retention": "192MiB"})
    cluster.run_dev("kill", "c.1")
    write_bulk_redo(cluster, 40)
    wait_for_checkpoints(cluster, "a", "a")
    promote_c_and_restart_a(cluster)
    cluster.wait_for_primary("c")
    write_bulk_redo(cluster, 100, "c.1")
    wait_for_checkpoints(cluster, "c", "c")
    cluster.run_dev("start", "b")
    cluster.run_command("seed", "b", "--discard-data", "--no-export")
    with pause_command(cluster, "a", PausePoint("before", "ResetStreams"), "rejoin", "a"):
        time.sleep(2)  # The primary polls the site and recycles what nobody needs.
    cluster.run_command("rejoin", "a")


def test_seed_closes_a_forked_primary_before_its_export(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    create_marker_table(cluster, "notes")
    wait_for_checkpoints(cluster, "a", "c")
    for site in "ba":
        cluster.run_dev("link", site, "c", "--cut")
        cluster.run_dev("pause", site)
    failover = "failover --to c --sites-off a,b --accept-data-loss --protection maximum-performance"
    cluster.run_command(*failover.split())
    for site in "ab":
        cluster.run_dev("resume", site)
    site = wait_until(
        lambda: next((name for name in "ac" if get_site_status(cluster, name)["role"] == "deposed"), None)
    )

    def update_note(note):
        with contextlib.suppress(psycopg.Error), cluster.connect(f"{site}.1") as connection:
            connection.execute("SET statement_timeout = '2s'")
            return connection.execute("UPDATE notes SET note = %s", [note]).rowcount

    wait_until(lambda: update_note("before the seed"), "a commit of the fork")
    export_file = cluster.directory / "lost.jsonl"
    arguments = ["seed", site, "--discard-data", "--export", export_file]
    with pause_command(cluster, site, PausePoint("before", "UpdateSiteRecord"), *arguments) as process:
        wait_until(lambda: update_note("during the seed"), "a commit of the fork")
        process.send_signal(signal.SIGCONT)
        wait_until(export_file.exists, "the export")
    assert "during the seed" in export_file.read_text()


def test_seed_replaces_a_frame_that_the_other_sites_have_recycled(start_scenario):
    scenario = start_scenario(instance_count=1, settings=SETTINGS | {"redo_retention": "64MiB"})
    cluster = scenario.cluster
    # Site c receives all redo, but its checkpoint stays before the marker.
    scenario.set_disk_faults("c", "hang-data")
    scenario.wait_for_log("c.storage", "disk faults: hang-data")
    insert_marker(scenario)
    write_bulk_redo(cluster, 130)
    scenario.wait_for_status(
        lambda status: all(
            (status["sites"][site]["retained_redo_bytes"] < 120 * 2**20) == (site != "c") for site in "abc"
        ),
        "recycled redo on a and b",
    )
    scenario.run_dev("kill", "c")
    scenario.set_disk_faults("c")
    assert flip_bit(get_data_directory(cluster, "c"), "redo-*", MARKER.encode())
    # A recycled segment remains while it has values.
    for site in "ab":
        flip_bit(get_data_directory(cluster, site), "redo-*", MARKER.encode())
    scenario.run_dev("start", "c")
    scenario.wait_for_status(lambda status: "damaged redo" in get_reasons(status, "c"), "the damage")
    scenario.run_command("seed", "c")
    scenario.wait_for_current_reads("c")
    assert read_marker(scenario, "c.1") == [(MARKER,)]
    scenario.check_promises("a", "bc")


def test_copy_commands_fail_while_the_standby_is_behind(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    output = cluster.run_command("rejoin", "c", "--export", cluster.directory / "lost.jsonl").stdout
    assert "no export file was written" in output
    for site in "ab":
        cluster.run_dev("link", site, "c", "--cut")
    for command in ("seed", "rejoin"):
        wait_until(
            lambda: "has not caught up"
            in cluster.run_command(command, "c", "--timeout", "1s", check=False).stderr,
            f"the failure of {command}",
        )
