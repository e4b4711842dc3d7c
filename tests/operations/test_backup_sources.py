"""A backup stores no damage of its source, and its redo can be decoded."""

import os
import random
import re
import signal

import pytest

from faults.disk_images import flip_bit, restore_image, save_image
from faults.pause_points import PausePoint, PausePoints, pause_command
from faults.site_damage import (
    LARGE_VALUE,
    SETTINGS,
    VALUE_MARKER,
    create_marker_table,
    damage_value,
    get_data_directory,
    insert_large_value,
    lose_inserted_row,
    run_statement,
    wait_for_checkpoints,
    wait_for_stored_mismatch,
)
from harness import wait_until
from operations.backups import Backup, commit_statement


def query_newest_state(backup, query):
    backup.cluster.run_dev("down")
    return backup.query_copy(query, "--to-scn", backup.get_listing()["series"][-1]["last_scn"])


def test_backup_replaces_a_damaged_frame_that_spans_several_batches(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    content = LARGE_VALUE + random.Random(1).randbytes(3 * 2**20)
    run_statement(cluster, "a", "CREATE TABLE documents (content bytea)")
    for value in (content, content[::-1]):
        run_statement(cluster, "a", "INSERT INTO documents VALUES (%b)", value)
    wait_for_checkpoints(cluster, "a", "abc")
    damage_value(cluster, "c")
    # A batch has 1 MiB at this rate.
    result = backup.run_command("--max-rate", "16MiB")
    assert query_newest_state(backup, "SELECT content FROM documents LIMIT 1") == [(content,)]
    # A repair on the source would not cover a row that has been removed since the checkpoint.
    assert "site c has a damaged segment, which was read from site" in result.stderr


def test_backup_checks_a_partly_deleted_frame_that_only_its_source_holds(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    insert_large_value(cluster)
    cluster.run_command("set-protection", "maximum-performance")
    wait_for_checkpoints(cluster, "a", "abc")
    for site in "bc":
        cluster.run_dev("kill", f"{site}.storage")
    # Without its header, the frame looks like one that began in a deleted segment.
    redo_file = get_data_directory(cluster, "a") / "redo-000000"
    with redo_file.open("r+b") as file:
        file.write(b"\xff" * redo_file.read_bytes().index(LARGE_VALUE[:16]))
    damage_value(cluster, "a")
    assert backup.run_command("--timeout", "2s", check=False).returncode == 1
    cluster.run_dev("start", "b.storage")
    backup.run_command("--site", "a")
    assert query_newest_state(backup, "SELECT content FROM documents") == [(LARGE_VALUE,)]


@pytest.mark.parametrize("stopped_sites", ["", "abc"], ids=["with_instances", "without_instances"])
def test_backup_does_not_take_equal_damage_on_two_sites_for_a_value(start_cluster, stopped_sites):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    insert_large_value(cluster)
    wait_for_checkpoints(cluster, "a", "abc")
    for site in "ac":
        redo_file = get_data_directory(cluster, site) / "redo-000000"
        with redo_file.open("r+b") as file:
            file.write(b"\xff" * redo_file.read_bytes().index(VALUE_MARKER))
    for site in stopped_sites:
        cluster.run_dev("stop", f"{site}.1")
    # Without instances the redo does not advance, so the command waits for this long at its end. It then
    # fails if the stop has left a commit of the collector unprotected.
    result = backup.run_command(*(["--timeout", "4s"] if stopped_sites else []), check=not stopped_sites)
    assert result.returncode == 0 or "commits may be missing" in result.stderr
    assert query_newest_state(backup, "SELECT content FROM documents") == [(LARGE_VALUE,)]


def test_backup_has_the_pages_beyond_a_shortened_data_file(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    for name in ("first_table", "last_table"):
        marker = create_marker_table(cluster, name)
    wait_for_checkpoints(cluster, "a", "abc")
    cluster.run_dev("stop", "c.storage")
    data_file = get_data_directory(cluster, "c") / "data-000000"
    os.truncate(data_file, data_file.read_bytes().index(marker.encode()) // 2**20 * 2**20)
    data_file.with_name("double-write").unlink()
    cluster.run_dev("start", "c.storage")
    wait_for_checkpoints(cluster, "a", "c")
    backup.run_command("--site", "c")
    assert query_newest_state(backup, "SELECT note FROM last_table") == [(marker,)]


def test_backup_that_began_on_a_site_without_page_files_has_all_pages(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    marker = create_marker_table(cluster, "payments")
    wait_for_checkpoints(cluster, "a", "abc")
    for site in "abc":
        cluster.run_dev("kill", f"{site}.storage")
    for pattern in ("data-*", "page-scn*", "double-write"):
        for file in get_data_directory(cluster, "c").glob(pattern):
            file.unlink()
    cluster.run_dev("start", "c.storage")
    with pause_command(cluster, "c", PausePoint("before", "ReadPages"), "backup", backup.directory):
        pass
    for site in "ab":
        cluster.run_dev("start", f"{site}.storage")
    cluster.wait_for_primary("a")
    backup.run_command()
    assert query_newest_state(backup, "SELECT note FROM payments") == [(marker,)]


def test_backup_copies_no_pages_from_a_site_with_a_page_mismatch(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    lose_inserted_row(cluster, "c")
    scn = commit_statement(cluster, "INSERT INTO notes VALUES (3, 'later row')")
    wait_for_stored_mismatch(cluster, "c")
    for site in "ab":
        cluster.run_dev("kill", f"{site}.storage")
    assert backup.run_command("--timeout", "2s", check=False).returncode == 1
    for site in "ab":
        cluster.run_dev("start", f"{site}.storage")
    cluster.wait_for_primary("a")
    backup.run_command()
    cluster.run_dev("down")
    scn = max(scn, backup.get_listing()["series"][0]["bases"][0]["first_scn"])
    assert backup.query_copy("SELECT count(*) FROM notes", "--to-scn", scn) == [(3,)]


def test_backup_repeats_a_step_during_which_its_source_was_seeded(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    marker = create_marker_table(cluster, "payments")
    wait_for_checkpoints(cluster, "a", "abc")
    pause_points = PausePoints(cluster.directory / "command-pause-points")
    before_read, after_read = PausePoint("before", "ReadPages"), PausePoint("after", "ReadPages")
    backup_arguments = ["backup", backup.directory, "--site", "c"]
    seed_arguments = ["seed", "c", "--discard-data"]
    with pause_command(cluster, "c", before_read, *backup_arguments) as backup_process:
        with pause_command(cluster, "c", PausePoint("before", "WritePages"), *seed_arguments) as seed_process:
            pause_points.enable_point("c", after_read)
            backup_process.send_signal(signal.SIGCONT)
            os.waitid(os.P_PID, pause_points.wait_for_pause("c", after_read), os.WSTOPPED)
            seed_process.send_signal(signal.SIGCONT)
            assert seed_process.wait() == 0
        backup_process.send_signal(signal.SIGCONT)
        assert backup_process.wait() == 0
    assert query_newest_state(backup, "SELECT note FROM payments") == [(marker,)]


def test_dump_names_tables_after_the_catalog_was_split_during_the_backup(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    columns = ", ".join(f"amount_of_installment_{index} bigint" for index in range(12))

    def create_tables(prefix):
        statements = (f"CREATE TABLE {prefix}_{index} ({columns})" for index in range(30))
        commit_statement(cluster, ";".join(statements))
        wait_for_checkpoints(cluster, "a", "abc")

    create_marker_table(cluster, "payments")
    create_tables("invoices")
    # The backup reads one page at a time at this rate, and is stopped between the catalog's root and leaves.
    point = PausePoint("before", "ReadPages", 20)
    with pause_command(cluster, "c", point, "backup", backup.directory, "--max-rate", "128KiB"):
        pass
    create_tables("accounts")
    backup.run_command()
    scn = commit_statement(cluster, "UPDATE payments SET note = 'paid'")
    with backup.follow_redo():
        backup.wait_for_scn(scn)
    ((change,),) = [line["changes"] for line in backup.dump_redo("--from-scn", scn, "--to-scn", scn)]
    assert (change["table"], change["values"]) == ("payments", {"row_id": "1", "note": "paid"})


def test_dump_after_a_full_backup_reads_no_earlier_redo_file(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    backup.run_command()
    insert_large_value(cluster)
    backup.run_command()
    assert flip_bit(backup.directory, "blocks-*", VALUE_MARKER)
    create_marker_table(cluster, "notes")
    wait_for_checkpoints(cluster, "a", "abc")
    backup.run_command("--full")
    scn = commit_statement(cluster, "DELETE FROM documents")
    backup.run_command()
    (change,) = backup.dump_redo("--from-scn", scn)[0]["changes"]
    assert change["old_values"] == {"content": "\\x" + LARGE_VALUE.hex()}


def test_backup_does_not_trust_a_standby_on_an_old_disk(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    cluster.run_dev("stop", "b.storage")
    image = save_image(cluster, "b.storage")
    cluster.run_dev("start", "b.storage")
    wait_until(lambda: cluster.get_status()["sites"]["b"]["failover_ready"], "failover_ready on b")
    cluster.run_dev("kill", "c.storage")
    cluster.wait_for_primary("a")
    create_marker_table(cluster, "notes")
    for site in "ab":
        cluster.run_dev("kill", f"{site}.storage")
    restore_image(cluster, "b.storage", image)
    cluster.run_dev("start", "b.storage")
    assert Backup(cluster).run_command("--timeout", "3s", check=False).returncode == 1


def test_release_keeps_the_claim_of_another_backup_with_the_same_path(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)

    def count_claims():
        return len(cluster.get_status()["backups"])

    for claim_count in (1, 2, 3):
        with backup.follow_redo():
            wait_until(lambda: count_claims() == claim_count, f"claim_count={claim_count}")
        if claim_count == 3:
            backup.run_command("--release")
        backup.directory.rename(backup.directory.with_name(f"backup-{claim_count}"))
    assert count_claims() == 2
    with pytest.raises(RuntimeError, match="several backups") as error:
        backup.run_command("--release")
    backup.run_command("--release", "--backup-id", re.findall(r"--backup-id (\d+)", str(error.value))[0])
    assert count_claims() == 1
    backup.run_command("--release")
    assert count_claims() == 0
