"""Backups under load and faults, compared with what the clients have recorded."""

import os
import signal

import psycopg
import pytest

from faults.disk_images import write_bulk_redo
from faults.pause_points import PausePoint, PausePoints
from faults.test_values import (
    SEGMENT_ROW_COUNT,
    SEGMENT_SIZE,
    SETTINGS,
    damage_value,
    fill_table,
    get_site_metric,
    list_redo_files,
    make_content,
)
from harness import get_binary_path, wait_until
from history.session import Session
from operations.backups import Backup, commit_statement, start_command

KILL_POINTS = {
    "backup": [("before", "StoreHold"), ("after", "ReadPages")]
    + [("after", "ReadSegment", count) for count in (1, 5)]
    + [("after", "ReadFrames"), ("before", "ReleaseHold")],
    "restore": [("after", name) for name in ("UpdateSiteRecord", "ResetStreams", "WritePages")]
    + [("after", name) for name in ("WriteSegment", "OpenStream", "AppendFrames")]
    + [("after", "UpdateSiteRecord", count) for count in (2, 3)],
}


def assert_copy_matches_read(copy, recorder, read):
    """The copy has the snapshot of `read`, and of the acknowledged payments exactly those up to its SCN."""
    copy.execute_statement("a.1", "SELECT current_scn()")
    payments = list(recorder.history.payments)
    message_sizes = {payment.key: payment.message_size for payment in payments}
    with Session(copy.get_endpoint("a.1"), copy.credentials) as session:
        rows, balances = recorder.workload.read_final_state(session, message_sizes)
    assert balances == read.balances and all(row.is_message_correct for row in rows)
    keys = {(row.writer, row.sequence) for row in rows}
    assert keys and keys == {
        (row.writer, row.sequence)
        for row in recorder.history.final_payments
        if row.sequence <= max(read.sequences[row.writer], default=0)
    }
    assert all((payment.key in keys) == (payment.scn <= read.scn) for payment in payments if payment.scn)
    assert copy.execute_statement("a.1", "SELECT count(*) > 0 FROM payments") == [(True,)]
    copy.run_command("verify")


def assert_documents(copy, table, row_ids):
    rows = copy.execute_statement("a.1", f"SELECT * FROM {table} ORDER BY row_id")
    assert [row_id for row_id, content in rows if content == make_content(row_id)] == list(row_ids)
    assert len(rows) == len(row_ids)


def record_read(scenario, site):
    scenario.wait_for_commits(site)
    scenario.wait_for_current_reads(site)
    return max(scenario.history.reads[-200:], key=lambda read: read.scn)


def wait_for_checkpoint(cluster, site):
    scn = wait_until(lambda: cluster.get_status()["sites"]["a"]["watermark_scn"], "watermark_scn of a")
    wait_until(lambda: get_site_metric(cluster, site, "applier_checkpoint_scn") > scn, "a checkpoint")


def kill_command_at(backup, environment, site, point, *arguments):
    pause_points = PausePoints(backup.directory.with_name("command-pause-points"))
    pause_points.enable_point(site, point)
    binary = {"REDOGUARD_BINARY": str(get_binary_path().with_name("redoguard_faulty"))}
    with start_command(environment | binary | pause_points.environment, *arguments):
        pause_points.wait_for_pause(site, point)


def test_archive_continues_across_source_loss_and_failover(start_scenario):
    scenario = start_scenario(instance_count=2, settings={"checkpoint_interval": "300ms"})
    backup = Backup(scenario.cluster)
    with backup.follow_redo("--base-interval", "1s"):
        reads = [record_read(scenario, "a")]
        scenario.run_dev("kill", "c")
        reads.append(record_read(scenario, "a"))
        backup.wait_for_scn(reads[-1].scn)
        scenario.run_dev("start", "c")
        scenario.wait_for_current_reads("c")
        scenario.cut_power("a")
        reads.append(record_read(scenario, "b"))
        backup.wait_for_scn(reads[-1].scn)
        (report,) = scenario.cluster.get_status()["backups"]
        assert report["following"] and report["restorable"] and not report["gap"]
    scenario.check_promises("b", "c")
    scenario.run_dev("down")
    (series,) = backup.get_listing()["series"]
    assert any(base["incremental"] for base in series["bases"])
    backup.run_command("--verify")
    # Epochs are 2**32 SCNs apart, so these two reads are on either side of the cut.
    ordered_reads = sorted(scenario.history.reads, key=lambda read: read.scn)
    index = next(index for index, read in enumerate(ordered_reads) if read.scn > 2**32)
    for read in [*reads, ordered_reads[index - 1], ordered_reads[index]]:
        with backup.restore_copy("--to-scn", read.scn) as copy:
            assert_copy_matches_read(copy, scenario.recorder, read)


@pytest.mark.slow
def test_relocated_values_survive_increments_and_expiry(start_scenario):
    scenario = start_scenario(instance_count=1, settings=SETTINGS)
    cluster, backup = scenario.cluster, Backup(scenario.cluster)
    row_ids = range(6 * SEGMENT_ROW_COUNT)
    fill_table(cluster, "documents", row_ids)
    wait_for_checkpoint(cluster, "c")
    with backup.follow_redo("--base-interval", "3s"):
        old_read = record_read(scenario, "a")
        commit_statement(cluster, "DELETE FROM documents WHERE row_id % 8 <> 0")
        wait_until(
            lambda: get_site_metric(cluster, "a", "values_relocated_total"), "a relocation", timeout=90
        )
        relocation_read = record_read(scenario, "a")
        scenario.run_dev("kill", "a.storage")
        failover_read = record_read(scenario, "b")
        # No site deletes a value until the redo that a lacks exceeds redo_retention plus one segment.
        # The load alone needs over a minute for that, and longer on a slow machine.
        for _ in range(6):
            write_bulk_redo(cluster, SEGMENT_SIZE // 2**20, "b.1")
            backup.wait_for_scn(record_read(scenario, "b").scn)
        marker = make_content(4 * SEGMENT_ROW_COUNT + 1)[1000:1032]
        wait_until(
            lambda: not any(marker in file.read_bytes() for file in list_redo_files(cluster, "c")),
            "the deletion of the old segments",
            timeout=120,
            interval=2,
        )
    backup.run_command()
    new_read = record_read(scenario, "b")
    with backup.follow_redo():
        backup.wait_for_scn(new_read.scn)
    scenario.check_promises("b", "c")
    scenario.run_dev("down")

    def assert_restored(read, expected_ids):
        with backup.restore_copy("--to-scn", read.scn) as copy:
            assert_copy_matches_read(copy, scenario.recorder, read)
            assert_documents(copy, "documents", expected_ids)

    assert_restored(old_read, row_ids)
    assert_restored(relocation_read, row_ids[::8])
    assert_restored(failover_read, row_ids[::8])
    initial_size = backup.get_listing()["size_bytes"]
    backup.run_command("--expire", "0")
    assert sum(file.stat().st_size for file in backup.directory.iterdir()) < initial_size - 2 * SEGMENT_SIZE
    assert_restored(new_read, row_ids[::8])


def test_base_backup_resumes_from_another_site_in_a_later_epoch(start_scenario):
    scenario = start_scenario(instance_count=2, settings=SETTINGS)
    cluster, backup = scenario.cluster, Backup(scenario.cluster)
    wait_for_checkpoint(cluster, "a")
    arguments = ["backup", backup.directory, "--site", "a", "--max-rate", "128KiB"]
    with start_command(cluster.environment, *arguments):
        wait_until(
            lambda: backup.get_listing()["series"][0]["bases"][0]["page_bytes"],
            "the first pages",
            ignored=(RuntimeError, IndexError),
        )
    assert "unfinished" in backup.run_command("--list").stdout
    first_file = min(backup.directory.glob("blocks-*"))
    scenario.run_dev("kill", "a.storage")
    scenario.wait_for_commits("b")
    backup.run_command()
    assert first_file.exists() and len(backup.get_listing()["series"][0]["bases"]) == 1
    with backup.follow_redo():
        read = record_read(scenario, "b")
        backup.wait_for_scn(read.scn)
    scenario.check_promises("b", "c")
    scenario.run_dev("down")
    with backup.restore_copy("--to-scn", read.scn) as copy:
        assert_copy_matches_read(copy, scenario.recorder, read)


def test_restore_omits_unprotected_and_dropped_commits(start_cluster):
    cluster = start_cluster(instance_count=1)
    backup = Backup(cluster)
    query = "SELECT id FROM receipts ORDER BY id"
    with backup.follow_redo("--site", "a"):
        commit_statement(cluster, "CREATE TABLE receipts (id integer PRIMARY KEY)")
        scn = commit_statement(cluster, "INSERT INTO receipts VALUES (1)")
        wait_until(lambda: (cluster.get_status()["sites"]["c"]["published_scn"] or 0) >= scn, "row 1 on c")
        cluster.run_dev("kill", "c.storage")
        lost_scn = commit_statement(cluster, "INSERT INTO receipts VALUES (2)")
        backup.wait_for_scn(lost_scn)
        with cluster.connect() as connection:
            os.kill(cluster.list_processes()["b.storage"]["pid"], signal.SIGSTOP)
            with pytest.raises(psycopg.Error):
                connection.execute("INSERT INTO receipts VALUES (3)")
    cluster.run_dev("kill", "b.storage")
    backup.run_command("--timeout", "3s", check=False)
    assert [entry["scn"] for entry in backup.dump_redo("--from-scn", lost_scn)] == [lost_scn]

    for process in ("a.1", "a.storage", "b.1", "a.etcd", "b.etcd"):
        cluster.run_dev("kill", process)
    cluster.run_dev("start", "c.storage")
    failover = "failover --to c --accept-data-loss --sites-off a,b --protection maximum-performance"
    wait_until(lambda: cluster.run_command(*failover.split()), failover, ignored=(RuntimeError,))
    cluster.wait_for_primary("c")
    new_scn = commit_statement(cluster, "INSERT INTO receipts VALUES (4)", "c.1")
    assert "a promotion has dropped" in backup.run_command().stderr
    cluster.run_dev("down")
    abandoned, current = backup.get_listing()["series"]
    assert (abandoned["state"], current["state"]) == ("abandoned", "open")
    assert backup.query_copy(query, "--to-scn", new_scn) == [(1,), (4,)]
    assert backup.query_copy(query, "--to-scn", lost_scn) == [(1,)]
    arguments = ["--series", abandoned["number"], "--to-scn", abandoned["last_scn"]]
    assert backup.query_copy(query, *arguments) == [(1,), (2,)]


def test_gap_is_reported_and_starts_a_new_series(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    with backup.follow_redo():
        wait_until(lambda: cluster.get_status()["backups"], "the claim")
        archived_scn = commit_statement(cluster, "CREATE TABLE invoices (id integer PRIMARY KEY)")
        backup.wait_for_scn(archived_scn)
    gap_scn = commit_statement(cluster, "CREATE TABLE receipts (id integer PRIMARY KEY)")
    row_ids = range(6 * SEGMENT_ROW_COUNT)
    fill_table(cluster, "documents", row_ids)
    wait_until(lambda: "GAP: no reachable site retains" in cluster.run_command("status").stdout, "the gap")
    wait_for_checkpoint(cluster, "c")
    damage_value(cluster, "c", 5)
    assert "gap: no site retains the redo" in backup.run_command().stderr
    assert "GAP: redo after SCN" in cluster.run_command("status").stdout
    metrics = {
        line.partition("{")[0]: float(line.split()[-1])
        for line in cluster.read_metrics("a.1").splitlines()
        if line.startswith("redoguard_backup_")
    }
    assert metrics.pop("redoguard_backup_lag_seconds") > 0
    assert metrics == {"redoguard_backup_gap": 1, "redoguard_backup_restorable": 1}
    with pytest.raises(RuntimeError, match="and, after a gap, SCN"):
        cluster.run_command("restore", backup.directory, "--to-scn", gap_scn)
    with pytest.raises(RuntimeError, match="starts in a gap"):
        backup.dump_redo("--from-scn", gap_scn)
    assert backup.dump_redo("--to-scn", archived_scn)[-1]["scn"] == archived_scn
    with pytest.raises(RuntimeError, match="a gap follows"):
        backup.dump_redo("--to-scn", gap_scn)
    backup.run_command("--release")
    assert not cluster.get_status()["backups"]
    with backup.restore_copy("--to-scn", backup.get_listing()["series"][1]["last_scn"]) as copy:
        assert_documents(copy, "documents", row_ids)


def test_backup_and_restore_finish_after_a_kill_at_each_step(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    row_ids = range(SEGMENT_ROW_COUNT)
    fill_table(cluster, "documents", row_ids)
    wait_for_checkpoint(cluster, "c")
    for point in KILL_POINTS["backup"]:
        kill_command_at(backup, cluster.environment, "c", PausePoint(*point), "backup", backup.directory)
    initial_size = backup.get_listing()["size_bytes"]
    wait_for_checkpoint(cluster, "c")
    backup.run_command()
    assert backup.get_listing()["size_bytes"] < 1.1 * initial_size < 1.5 * SEGMENT_SIZE
    assert not cluster.get_status()["backups"]
    with backup.follow_redo():
        scn = commit_statement(cluster, "DELETE FROM documents WHERE row_id = 0")
        backup.wait_for_scn(scn)
    backup.run_command("--verify")
    cluster.run_dev("down")

    with backup.start_target() as copy:
        arguments = ["restore", backup.directory, "--to-scn", scn]
        for point in KILL_POINTS["restore"]:
            kill_command_at(backup, {}, "a", PausePoint(*point), *arguments, "--config", copy.config_file)
            copy.crash_and_restart("a.storage")
            if point != KILL_POINTS["restore"][-1]:
                with pytest.raises(RuntimeError, match="unfinished restore"):
                    copy.run_command("init")
        copy.run_command(*arguments)
        assert_documents(copy, "documents", row_ids[1:])
        copy.insert_row("a.1", 1)
