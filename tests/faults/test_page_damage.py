"""A damaged page does not block DROP TABLE, and an outdated page does not replace an intact copy."""

import contextlib
import re
import signal
import time

import psycopg
import pytest

from faults.disk_images import write_bulk_redo
from faults.pause_points import PausePoint, pause_command
from faults.scenario import wait_for_writable_primary
from faults.site_damage import (
    SETTINGS,
    create_marker_table,
    damage_page,
    get_data_directory,
    lose_inserted_row,
    run_statement,
    start_storage_with_old_pages,
    wait_for_checkpoints,
    wait_for_stored_mismatch,
)
from faults.test_copy_sources import commit_dropped_tail, get_site_status
from faults.test_exports import promote_c_and_restart_a
from harness import get_binary_path, wait_until
from operations.backups import Backup, commit_statement

PAGE_SIZE = 8192


def read_pages(cluster, site):
    return (get_data_directory(cluster, site) / "data-000000").read_bytes()


def find_page_ids(cluster, marker):
    wait_for_checkpoints(cluster, "a", "abc")
    pages = read_pages(cluster, "a")
    return {match.start() // PAGE_SIZE for match in re.finditer(marker.encode(), pages)}


@pytest.mark.parametrize(
    "damaged_tree, statements",
    [
        ("table", ["DROP TABLE notes"]),
        ("index", ["DROP TABLE notes"]),
        ("table", ["BEGIN", "SAVEPOINT s", "TRUNCATE notes", "ROLLBACK TO s", "DROP TABLE notes", "COMMIT"]),
    ],
)
def test_drop_table_succeeds_with_a_damaged_allocation_page(start_cluster, damaged_tree, statements):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    marker = create_marker_table(cluster, "notes")
    (root_page_id,) = find_page_ids(cluster, marker)
    if damaged_tree == "index":
        run_statement(cluster, "a", "CREATE INDEX ON notes (note)")
        (root_page_id,) = find_page_ids(cluster, marker) - {root_page_id}
    cluster.run_dev("kill", "a.1")
    for site in "abc":
        with (get_data_directory(cluster, site) / "data-000000").open("r+b") as file:
            # The allocation page follows the root.
            file.seek((root_page_id + 1) * PAGE_SIZE + PAGE_SIZE // 2)
            file.write(b"\xff")
    cluster.run_dev("start", "a.1")
    wait_for_writable_primary(cluster, "a")
    with wait_until(lambda: cluster.connect("a.1"), "a session", ignored=(psycopg.Error,)) as connection:
        for statement in statements:
            connection.execute(statement)
    with pytest.raises(psycopg.errors.UndefinedTable):
        run_statement(cluster, "a", "SELECT * FROM notes")
    wait_for_checkpoints(cluster, "a", "abc")
    cluster.run_command("verify")


@pytest.mark.parametrize("lag_seconds", [0, 6])
def test_backup_copies_no_outdated_page_from_a_site_without_an_applier(start_cluster, lag_seconds):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    # Unrelated damage ranks the sites that have an applier below c.
    for site in "ab":
        marker = create_marker_table(cluster, f"table_{site}")
        wait_for_checkpoints(cluster, "a", "abc")
        damage_page(cluster, site, marker)
    assert cluster.run_command("verify", check=False).returncode == 1
    lose_inserted_row(cluster, "c")
    cluster.run_dev("kill", "c.1")
    run_statement(cluster, "a", "INSERT INTO notes VALUES (3, 'later row')")
    wait_for_checkpoints(cluster, "a", "ab")
    # With a lag of 5 s, the base backup first gets the checkpoint of a damaged site, which c never reaches.
    time.sleep(lag_seconds)
    cluster.log_event(backup.run_command().stderr)
    cluster.run_dev("down")
    scn = backup.get_listing()["series"][-1]["last_scn"]
    assert backup.query_copy("SELECT count(*) FROM notes", "--to-scn", scn, "--timeout", "5s") == [(3,)]


def back_up_outdated_page(cluster, backup):
    """Kills the storage of a and b, because the command would otherwise take their version of the page."""
    lose_inserted_row(cluster, "c")
    wait_for_checkpoints(cluster, "a", "c")
    for site in "ab":
        cluster.run_dev("kill", f"{site}.storage")
    backup.run_command("--timeout", "2s", check=False)


def restart_checked_sites(cluster):
    for site in "ab":
        cluster.run_dev("start", f"{site}.storage")
    wait_for_writable_primary(cluster, "a")


@pytest.mark.parametrize("follows", [False, True], ids=["repeated", "followed"])
def test_backup_replaces_an_outdated_page_at_its_next_change(start_cluster, follows):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    back_up_outdated_page(cluster, backup)
    restart_checked_sites(cluster)
    with backup.follow_redo() if follows else contextlib.nullcontext():
        scn = commit_statement(cluster, "INSERT INTO notes VALUES (3, 'later row')")
        if follows:
            backup.wait_for_scn(scn)
            wait_until(lambda: backup.run_command("--verify", check=False).returncode == 0, "the repair")
            backup.wait_for_scn(scn)
        else:
            backup.run_command()
    cluster.run_dev("down")
    backup.run_command("--verify")
    scn = backup.get_listing()["series"][-1]["last_scn"]
    assert backup.query_copy("SELECT count(*) FROM notes", "--to-scn", scn) == [(3,)]


def test_base_backup_has_no_outdated_page_of_an_unchecked_source(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    lose_inserted_row(cluster, "c")
    wait_for_checkpoints(cluster, "a", "c")
    backup.run_command("--site", "c")
    cluster.run_dev("down")
    scn = backup.get_listing()["series"][-1]["last_scn"]
    assert backup.query_copy("SELECT count(*) FROM notes", "--to-scn", scn) == [(2,)]


def test_backup_of_only_an_unchecked_standby_reports_no_success(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    lose_inserted_row(cluster, "b")
    wait_for_writable_primary(cluster, "a")
    create_marker_table(cluster, "other_notes")
    wait_for_checkpoints(cluster, "a", "b")
    for site in "ac":
        cluster.run_dev("kill", f"{site}.storage")
    result = backup.run_command(check=False)
    assert result.returncode == 1
    assert "accepted with discard-page-scns" in result.stderr
    for site in "ac":
        cluster.run_dev("start", f"{site}.storage")
    wait_for_writable_primary(cluster, "a")
    backup.run_command()
    cluster.run_dev("down")
    scn = backup.get_listing()["series"][-1]["last_scn"]
    assert backup.query_copy("SELECT count(*) FROM notes", "--to-scn", scn) == [(2,)]


def test_checked_site_with_an_old_checkpoint_confirms_no_backup(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    create_marker_table(cluster, "notes")
    wait_for_checkpoints(cluster, "a", "abc")
    old_pages = read_pages(cluster, "b")
    cluster.run_dev("kill", "c.1")
    run_statement(cluster, "a", "INSERT INTO notes VALUES (2, 'lost row')")
    wait_for_checkpoints(cluster, "a", "ab")
    cluster.run_dev("stop", "b.storage")
    start_storage_with_old_pages(cluster, "b", old_pages)
    wait_for_writable_primary(cluster, "a")
    create_marker_table(cluster, "other_notes")
    wait_for_checkpoints(cluster, "a", "ab")
    cluster.run_dev("kill", "a.storage")
    result = Backup(cluster).run_command(check=False)
    assert result.returncode == 1
    assert "accepted with discard-page-scns" in result.stderr


def test_repeated_backup_compares_the_unchecked_pages_of_an_earlier_run(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    lose_inserted_row(cluster, "b")
    wait_for_writable_primary(cluster, "a")
    create_marker_table(cluster, "other_notes")
    wait_for_checkpoints(cluster, "a", "abc")
    for site in "ac":
        cluster.run_dev("kill", f"{site}.storage")
    assert backup.run_command(check=False).returncode == 1
    # Without the primary, b has no newer checkpoint, so the second run copies no base backup.
    cluster.run_dev("start", "c.storage")
    wait_until(
        lambda: "discard-page-scns" not in backup.run_command("--site", "b", check=False).stderr,
        "a run that reaches c",
    )
    cluster.run_dev("down")
    backup.run_command("--verify")
    scn = backup.get_listing()["series"][-1]["last_scn"]
    assert backup.query_copy("SELECT count(*) FROM notes", "--to-scn", scn) == [(2,)]


def test_backup_succeeds_after_every_site_has_discarded_its_page_scns(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    create_marker_table(cluster, "notes")
    for site in "cba":
        wait_for_checkpoints(cluster, "a", "abc")
        cluster.run_dev("stop", f"{site}.storage")
        start_storage_with_old_pages(cluster, site, read_pages(cluster, site))
        wait_for_writable_primary(cluster, "a")
    create_marker_table(cluster, "other_notes")
    wait_for_checkpoints(cluster, "a", "abc")
    assert "reading from site a" in Backup(cluster).run_command().stderr


class OutdatedPageFound(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=OutdatedPageFound, reason="see docs/known-issues.md")
def test_backup_of_only_an_unchecked_site_has_no_outdated_page(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    back_up_outdated_page(cluster, backup)
    cluster.run_dev("down")
    scn = backup.get_listing()["series"][-1]["last_scn"]
    if backup.query_copy("SELECT count(*) FROM notes", "--to-scn", scn) == [(1,)]:
        raise OutdatedPageFound


def test_increment_replaces_an_outdated_page_of_its_parent(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    back_up_outdated_page(cluster, backup)
    restart_checked_sites(cluster)
    cluster.run_command("seed", "c", "--discard-data")
    create_marker_table(cluster, "other_notes")
    wait_for_checkpoints(cluster, "a", "abc")
    assert "the previous base backup has an outdated or damaged page" in backup.run_command().stderr
    cluster.run_dev("down")
    scn = backup.get_listing()["series"][-1]["last_scn"]
    assert backup.query_copy("SELECT count(*) FROM notes", "--to-scn", scn) == [(2,)]


def test_following_replaces_unchecked_pages_after_the_seed_of_their_site(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    back_up_outdated_page(cluster, backup)
    restart_checked_sites(cluster)
    cluster.run_command("seed", "c", "--discard-data")

    def count_bases():
        listing = backup.get_listing()
        return sum(base["restorable"] for series in listing["series"] for base in series["bases"])

    with backup.follow_redo():
        wait_until(lambda: count_bases() == 2, "a second base backup")
    cluster.run_dev("down")
    scn = backup.get_listing()["series"][-1]["last_scn"]
    assert backup.query_copy("SELECT count(*) FROM notes", "--to-scn", scn) == [(2,)]


def test_increment_skips_a_damaged_page_of_a_dropped_table(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    create_marker_table(cluster, "other_notes")
    marker = create_marker_table(cluster, "notes")
    wait_for_checkpoints(cluster, "a", "abc")
    backup.run_command()
    # The absent site keeps the others from deleting unused pages.
    cluster.run_dev("kill", "c.storage")
    run_statement(cluster, "a", "DROP TABLE notes")
    wait_for_checkpoints(cluster, "a", "ab")
    for site in "ab":
        damage_page(cluster, site, marker)
    backup.run_command()
    base = backup.get_listing()["series"][-1]["bases"][-1]
    assert base["incremental"] and base["restorable"]


def start_faulty_cluster(start_cluster):
    environment = {"REDOGUARD_BINARY": str(get_binary_path().with_name("redoguard_faulty"))}
    return start_cluster(instance_count=1, settings=SETTINGS, environment=environment)


def stop_apply_at_outdated_page(cluster, site, byte_range, old_page):
    """The checkpoint of the primary `site` stays before an insert, which recovery applies to `old_page`."""
    faults_file = cluster.directory / f"{site}.storage.faults"
    faults_file.write_text("hang-data\n")
    wait_until(lambda: "disk faults: hang-data" in cluster.read_log(f"{site}.storage"), "the disk fault")
    run_statement(cluster, site, "INSERT INTO notes VALUES (3, 'later row')")
    cluster.run_dev("kill", f"{site}.storage")
    faults_file.unlink()
    pages = bytearray(read_pages(cluster, site))
    pages[byte_range] = old_page
    start_storage_with_old_pages(cluster, site, pages)
    wait_for_stored_mismatch(cluster, site)


def create_notes_table(cluster):
    """Returns the range of its only leaf in the data file."""
    (page_id,) = find_page_ids(cluster, create_marker_table(cluster, "notes"))
    return slice(page_id * PAGE_SIZE, (page_id + 1) * PAGE_SIZE)


def wait_for_damage_error(cluster, site, query):
    def has_damage_error():
        try:
            run_statement(cluster, site, query)
        except psycopg.errors.DataCorrupted:
            return True

    wait_until(has_damage_error, f"XX001 on {site}", ignored=(psycopg.OperationalError,))


def test_rejoin_keeps_its_target_if_the_primary_has_a_page_mismatch(start_cluster):
    cluster = start_faulty_cluster(start_cluster)
    leaf_range = create_notes_table(cluster)
    old_page = read_pages(cluster, "c")[leaf_range]
    run_statement(cluster, "a", "INSERT INTO notes VALUES (2, 'lost row')")
    wait_for_checkpoints(cluster, "a", "abc")
    cluster.run_dev("kill", "c.1")
    run_statement(cluster, "a", "INSERT INTO notes VALUES (4, 'dropped row')")
    wait_for_checkpoints(cluster, "a", "a")
    promote_c_and_restart_a(cluster)
    cluster.run_dev("start", "b")
    cluster.wait_for_primary("c")
    # This caches the pages of the next insert.
    run_statement(cluster, "c", "INSERT INTO notes VALUES (5, 'kept row')")
    stop_apply_at_outdated_page(cluster, "c", leaf_range, old_page)
    result = cluster.run_command("rejoin", "a", check=False)
    assert b"lost row" in read_pages(cluster, "a")[leaf_range], result
    assert result.returncode == 1 and "site a keeps its data: page SCN mismatch" in result.stderr


def test_lost_page_write_of_a_rejoin_is_detected_after_a_restart(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    leaf_range = create_notes_table(cluster)
    cluster.run_dev("kill", "c.1")
    run_statement(cluster, "a", "INSERT INTO notes VALUES (2, 'dropped row')")
    wait_for_checkpoints(cluster, "a", "a")
    dropped_page = read_pages(cluster, "a")[leaf_range]
    promote_c_and_restart_a(cluster)
    cluster.run_command("rejoin", "a")
    cluster.run_dev("kill", "a")
    pages = bytearray(read_pages(cluster, "a"))
    pages[leaf_range] = dropped_page
    (get_data_directory(cluster, "a") / "data-000000").write_bytes(pages)
    (get_data_directory(cluster, "a") / "double-write").unlink()
    cluster.run_dev("start", "a")
    wait_for_damage_error(cluster, "a", "SELECT * FROM notes")


@pytest.mark.parametrize("site", "ab")
def test_no_cache_serves_an_outdated_page_that_verify_has_found(start_cluster, site):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    lose_inserted_row(cluster, site)
    cluster.wait_for_primary("a")
    wait_for_checkpoints(cluster, "a", "abc")
    queries = ["SELECT row_id FROM notes", "SELECT row_id FROM notes WHERE row_id = 1"]
    for query in queries:
        assert run_statement(cluster, site, query) == [(1,)]
    assert "1 pages differ" in cluster.run_command("verify", check=False).stderr
    for query in queries:
        wait_for_damage_error(cluster, site, query)
    if site == "a":
        insert = "INSERT INTO notes VALUES (3, 'later row') RETURNING row_id"
        with pytest.raises(psycopg.errors.DataCorrupted):
            wait_until(lambda: run_statement(cluster, "a", insert), ignored=(psycopg.OperationalError,))
    cluster.wait_for_primary("a")
    create_marker_table(cluster, "other_notes")
    wait_for_checkpoints(cluster, "a", "abc")


def test_seed_copies_no_hole_for_a_damaged_page_that_is_reused_after_its_check(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    leaf_range = create_notes_table(cluster)
    commit_dropped_tail(cluster)
    promote_c_and_restart_a(cluster)
    cluster.wait_for_primary("c")
    # The absent site b keeps c from deleting unused pages.
    run_statement(cluster, "c", "DROP TABLE notes")
    wait_for_checkpoints(cluster, "c", "c")
    damage_page(cluster, "c", "marker-of-notes")
    arguments = ["seed", "a", "--discard-data"]
    with pause_command(cluster, "a", PausePoint("before", "ReadFrames"), *arguments) as process:
        marker = create_marker_table(cluster, "later_notes", "c")
        wait_for_checkpoints(cluster, "c", "c")
        assert marker.encode() in read_pages(cluster, "c")[leaf_range]
        damage_page(cluster, "c", marker)
        process.send_signal(signal.SIGCONT)
        assert process.wait() == 1
    assert get_site_status(cluster, "a")["role"] == "deposed"


def test_seed_keeps_its_target_if_the_primary_has_a_page_mismatch(start_cluster):
    cluster = start_faulty_cluster(start_cluster)
    marker = create_marker_table(cluster, "notes")
    table_page_ids = find_page_ids(cluster, marker)
    # The check of values reads the pages of tables through the applier, which refuses an outdated one.
    run_statement(cluster, "a", "CREATE INDEX ON notes (note)")
    (index_page_id,) = find_page_ids(cluster, marker) - table_page_ids
    index_range = slice(index_page_id * PAGE_SIZE, (index_page_id + 1) * PAGE_SIZE)
    old_page = read_pages(cluster, "a")[index_range]
    run_statement(cluster, "a", "INSERT INTO notes VALUES (2, 'lost row')")
    wait_for_checkpoints(cluster, "a", "abc")
    stop_apply_at_outdated_page(cluster, "a", index_range, old_page)
    assert read_pages(cluster, "c")[index_range].count(b"lost row") > 0
    result = cluster.run_command("seed", "c", "--discard-data", "--timeout", "3s", check=False)
    remaining_row_count = read_pages(cluster, "c")[index_range].count(b"lost row")
    assert remaining_row_count > 0, f"exit_status={result.returncode}: {result.stdout}{result.stderr}"
    assert result.returncode == 1 and "site c keeps its data" in result.stderr


def test_seed_exports_the_recycled_row_that_the_primary_lost(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS | {"redo_retention": "64MiB"})
    lose_inserted_row(cluster, "a")
    wait_for_writable_primary(cluster, "a")
    ((scn,),) = run_statement(cluster, "a", "SELECT current_scn()")
    write_bulk_redo(cluster, 70)
    arguments = ["redo", "dump", "--site", "c", "--from-scn", scn, "--limit", 0]
    wait_until(lambda: "recycled" in cluster.run_command(*arguments, check=False).stderr, "recycled redo")
    with contextlib.suppress(psycopg.errors.TransactionResolutionUnknown):
        run_statement(cluster, "a", "INSERT INTO notes VALUES (3, 'later row')")
    wait_for_stored_mismatch(cluster, "c")
    arguments = ["seed", "c", "--discard-data", "--export", cluster.directory / "lost.jsonl"]
    with pause_command(cluster, "c", PausePoint("after", "ResetStreams"), *arguments):
        export_files = cluster.directory.glob("lost.jsonl*")
        row_counts = {file.name: file.read_bytes().count(b"lost row") for file in export_files}
    assert row_counts.get("lost.jsonl.rows") == 1, row_counts
