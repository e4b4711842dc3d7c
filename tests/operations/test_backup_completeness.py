"""A backup that exits with 0 can be restored, and has every commit that was acknowledged before it."""

import signal

import pytest

from faults import test_values
from faults.disk_images import fill_data_pages, flip_bit
from faults.pause_points import PausePoint, pause_command
from faults.site_damage import (
    LARGE_VALUE,
    SETTINGS,
    VALUE_MARKER,
    create_marker_table,
    insert_large_value,
    wait_for_checkpoints,
)
from harness import wait_until
from operations.backups import Backup, commit_statement, start_command


def test_full_backup_does_not_share_damaged_redo(start_cluster):
    cluster = start_cluster(instance_count=1, settings={"checkpoint_interval": "600s"})
    backup = Backup(cluster)
    commit_statement(cluster, "CREATE TABLE receipts (id integer PRIMARY KEY)")
    with backup.follow_redo():
        backup.wait_for_scn(commit_statement(cluster, "INSERT INTO receipts VALUES (1)"))
    for file in backup.directory.iterdir():
        if not file.name.startswith(("catalog", "lock")):
            file.write_bytes(b"")
    assert backup.run_command("--verify", check=False).returncode == 1
    backup.run_command("--full")
    cluster.run_dev("down")
    last_scn = backup.get_listing()["series"][-1]["last_scn"]
    assert backup.query_copy("SELECT id FROM receipts", "--to-scn", last_scn) == [(1,)]


def test_full_backup_does_not_resume_a_damaged_one(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    commit_statement(cluster, "CREATE TABLE documents (content bytea)")
    with cluster.connect() as connection:
        fill_data_pages(connection, 20000)
    wait_for_checkpoints(cluster, "a", "abc")
    with start_command(cluster.environment, "backup", backup.directory, "--full", "--max-rate", "1MiB"):
        wait_until(
            lambda: backup.get_listing()["series"][-1]["bases"][-1]["page_bytes"],
            "the first pages",
            ignored=(RuntimeError, IndexError),
        )
    for file in backup.directory.glob("blocks-*"):
        file.write_bytes(b"")
    backup.run_command("--full")
    backup.run_command("--verify")


@pytest.mark.parametrize("arguments", [["--full"], []], ids=["full", "plain"])
def test_full_backup_stays_full_when_it_is_resumed_after_a_gap(start_cluster, arguments):
    cluster = start_cluster(instance_count=1, settings=test_values.SETTINGS)
    backup = Backup(cluster)
    marker = create_marker_table(cluster, "payments")
    wait_for_checkpoints(cluster, "a", "abc")
    with backup.follow_redo():
        wait_until(lambda: cluster.get_status()["backups"], "the claim")
    with pause_command(cluster, "c", PausePoint("before", "ReadPages"), "backup", backup.directory, "--full"):
        pass
    test_values.fill_table(cluster, "documents", range(6 * test_values.SEGMENT_ROW_COUNT))
    wait_until(lambda: "GAP: no reachable site retains" in cluster.run_command("status").stdout, "the gap")
    backup.run_command(*arguments)
    series = backup.get_listing()["series"][-1]
    assert [base["incremental"] for base in series["bases"]] == [False]
    cluster.run_dev("down")
    assert backup.query_copy("SELECT note FROM payments", "--to-scn", series["last_scn"]) == [(marker,)]


def test_following_reports_and_replaces_a_damaged_base_backup(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    marker = create_marker_table(cluster, "payments")
    commit_statement(cluster, "CREATE TABLE documents (content bytea)")
    with cluster.connect() as connection:
        fill_data_pages(connection, 20000)
    wait_for_checkpoints(cluster, "a", "abc")
    backup.run_command()
    assert flip_bit(backup.directory, "blocks-*", marker.encode())
    scn = commit_statement(cluster, "INSERT INTO payments VALUES (2, 'later row')")

    def is_damage_reported():
        (status,) = cluster.get_status()["backups"]
        return not status["restorable"] and "cannot be checked" in status["failure"]

    def is_replaced():
        bases = [base for series in backup.get_listing()["series"] for base in series["bases"]]
        (status,) = cluster.get_status()["backups"]
        base_count = sum(base["restorable"] for base in bases)
        return base_count == 2 and status["restorable"] and not status["failure"]

    # At this rate, the replacement outlasts the timeout.
    with start_command(cluster.environment, "backup", backup.directory, "--follow", "--max-rate", "128KiB"):
        wait_until(is_damage_reported, "the report of the damage", ignored=(ValueError, TypeError))
    with backup.follow_redo():
        wait_until(is_replaced, "a second base backup", ignored=(ValueError,))
        backup.wait_for_scn(scn)
    cluster.run_dev("down")
    last_scn = backup.get_listing()["series"][-1]["last_scn"]
    assert backup.query_copy("SELECT count(*) FROM payments", "--to-scn", last_scn) == [(2,)]


@pytest.mark.parametrize("keeps_claim", [True, False], ids=["claim", "no_claim"])
def test_restart_during_the_replacement_still_reports_the_damage(start_cluster, keeps_claim):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    marker = create_marker_table(cluster, "payments")
    commit_statement(cluster, "CREATE TABLE documents (content bytea)")
    with cluster.connect() as connection:
        fill_data_pages(connection, 20000)
    wait_for_checkpoints(cluster, "a", "abc")
    backup.run_command()
    assert flip_bit(backup.directory, "blocks-*", marker.encode())

    def is_damage_reported(min_scn=0, forbids_restorable=False):
        (status,) = cluster.get_status()["backups"]
        if status["archived_scn"] < min_scn:
            return False
        assert not (forbids_restorable and status["restorable"])
        return not status["restorable"] and "cannot be checked" in (status["failure"] or "")

    # At this rate, the replacement outlasts the timeouts.
    arguments = ["backup", backup.directory, "--follow", "--max-rate", "128KiB"]
    with start_command(cluster.environment, *arguments):
        wait_until(is_damage_reported, "the report of the damage", ignored=(ValueError,))
        wait_until(lambda: len(backup.get_listing()["series"][-1]["bases"]) == 2, "the replacement")
    if not keeps_claim:
        backup.run_command("--release")
    scn = commit_statement(cluster, "CREATE TABLE receipts (id integer PRIMARY KEY)")
    with start_command(cluster.environment, *arguments):
        wait_until(lambda: is_damage_reported(scn, keeps_claim), "the second report", ignored=(ValueError,))
    assert "starting a full base backup" not in backup.run_command().stderr
    (status,) = cluster.get_status()["backups"]
    assert status["restorable"] and not status["failure"]


@pytest.mark.parametrize("has_increment", [False, True], ids=["new", "existing"])
def test_increment_that_may_share_a_damaged_file_is_replaced(start_cluster, has_increment):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    with backup.follow_redo():
        insert_large_value(cluster)
        backup.wait_for_scn(commit_statement(cluster, "CREATE TABLE receipts (id integer PRIMARY KEY)"))
    create_marker_table(cluster, "payments")
    wait_for_checkpoints(cluster, "a", "abc")
    if has_increment:  # As after a command that was killed before it could replace its increment.
        backup.run_command()
    assert flip_bit(backup.directory, "blocks-*", VALUE_MARKER)
    assert "a base backup cannot be checked" in backup.run_command().stderr
    cluster.run_dev("down")
    last_scn = backup.get_listing()["series"][-1]["last_scn"]
    assert backup.query_copy("SELECT content FROM documents", "--to-scn", last_scn) == [(LARGE_VALUE,)]


def test_increment_does_not_share_a_damaged_older_redo_file(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    with backup.follow_redo():
        insert_large_value(cluster)
        backup.wait_for_scn(commit_statement(cluster, "CREATE TABLE receipts (id integer PRIMARY KEY)"))

    def add_increment(table_name):
        create_marker_table(cluster, table_name)
        wait_for_checkpoints(cluster, "a", "abc")
        backup.run_command()

    add_increment("payments")
    add_increment("refunds")
    assert flip_bit(backup.directory, "blocks-*", VALUE_MARKER)
    add_increment("invoices")
    cluster.run_dev("down")
    last_scn = backup.get_listing()["series"][-1]["last_scn"]
    assert backup.query_copy("SELECT content FROM documents", "--to-scn", last_scn) == [(LARGE_VALUE,)]


@pytest.mark.parametrize("damage_kind", ["values", "pages", "missing_file"])
def test_backup_copies_the_data_of_a_damaged_base_backup_again(start_cluster, damage_kind):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    insert_large_value(cluster)
    marker = create_marker_table(cluster, "payments")
    wait_for_checkpoints(cluster, "a", "abc")
    backup.run_command()
    if damage_kind == "missing_file":
        next(file for file in backup.directory.glob("blocks-*") if VALUE_MARKER in file.read_bytes()).unlink()
    else:
        damaged_bytes = VALUE_MARKER if damage_kind == "values" else marker.encode()
        assert flip_bit(backup.directory, "blocks-*", damaged_bytes)
    log_text = backup.run_command().stderr
    assert "blocks-" in log_text and "starting a full base backup" in log_text
    assert "starting a full base backup" not in backup.run_command().stderr
    cluster.run_dev("down")
    with backup.restore_copy("--to-scn", backup.get_listing()["series"][-1]["last_scn"]) as copy:
        assert copy.execute_statement("a.1", "SELECT content FROM documents") == [(LARGE_VALUE,)]
        assert copy.execute_statement("a.1", "SELECT note FROM payments") == [(marker,)]


def test_following_verifies_its_own_files_before_an_increment_shares_them(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    insert_large_value(cluster)
    create_marker_table(cluster, "payments")
    wait_for_checkpoints(cluster, "a", "abc")

    def list_first_scns():
        bases = backup.get_listing()["series"][-1]["bases"]
        return [base["first_scn"] for base in bases if base["restorable"]]

    def has_more_bases(base_count):
        commit_statement(cluster, "UPDATE payments SET row_id = row_id + 1")
        return len(list_first_scns()) > base_count

    with backup.follow_redo("--base-interval", "1s"):
        assert flip_bit(backup.directory, "blocks-*", VALUE_MARKER)
        # A base backup that has already begun may have verified the file before the damage.
        initial_base_count = len(backup.get_listing()["series"][-1]["bases"])
        wait_until(lambda: has_more_bases(initial_base_count), "a later base backup", interval=0.2)
    cluster.run_dev("down")
    scn = list_first_scns()[initial_base_count]
    assert backup.query_copy("SELECT content FROM documents", "--to-scn", scn) == [(LARGE_VALUE,)]


def test_expiry_keeps_the_last_intact_base_backup(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    marker = create_marker_table(cluster, "payments").encode()
    wait_for_checkpoints(cluster, "a", "abc")

    def list_marker_files():
        return {file for file in backup.directory.glob("blocks-*") if marker in file.read_bytes()}

    backup.run_command()
    intact_files = list_marker_files()
    backup.run_command("--full")
    for file in list_marker_files() - intact_files:
        file.write_bytes(b"")
    arguments = ["backup", backup.directory, "--follow", "--expire", "0"]
    with pause_command(cluster, "c", PausePoint("before", "ReadPages"), *arguments):
        assert all(file.exists() for file in intact_files)
    result = backup.run_command("--expire", "0", check=False)
    assert result.returncode == 1 and "nothing has expired" in result.stderr
    assert all(file.exists() for file in intact_files)
    with start_command(cluster.environment, *arguments):
        wait_until(lambda: not all(file.exists() for file in intact_files), "expiry after the replacement")


def test_expiry_verifies_the_files_that_the_same_command_has_written(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    with cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE documents (content bytea)")
        fill_data_pages(connection, 4096)
        (marker,) = connection.execute("SELECT content FROM documents LIMIT 1").fetchone()
    wait_for_checkpoints(cluster, "a", "abc")

    def list_marker_files():
        return {file for file in backup.directory.glob("blocks-*") if marker in file.read_bytes()}

    backup.run_command()
    intact_files = list_marker_files()
    # The rate limit divides the pages into many requests.
    arguments = ["--follow", "--full", "--expire", "0", "--site", "c", "--max-rate", "2MiB"]
    point = PausePoint("before", "ReadPages", 12)
    with pause_command(cluster, "c", point, "backup", backup.directory, *arguments) as process:
        (new_file,) = list_marker_files() - intact_files
        assert flip_bit(backup.directory, new_file.name, marker)
        process.send_signal(signal.SIGCONT)
        wait_until(lambda: not all(file.exists() for file in intact_files), "the expiry")
    backup.run_command("--verify")


def test_backup_fails_if_it_reaches_only_an_outdated_standby(start_cluster):
    cluster = start_cluster(instance_count=1)
    backup = Backup(cluster)
    backup.run_command()
    cluster.run_dev("link", "c", "a", "b", "--cut")
    commit_statement(cluster, "CREATE TABLE receipts (id integer PRIMARY KEY)")
    for process in ("b.storage", "a.storage"):
        cluster.run_dev("kill", process)
    result = backup.run_command("--timeout", "3s", check=False)
    assert result.returncode == 1, result.stdout


def test_backup_without_etcd_needs_the_write_lease_of_the_primary(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    create_marker_table(cluster, "payments")
    for site in "abc":
        cluster.run_dev("kill", f"{site}.etcd")
    backup.run_command()
    cluster.run_dev("kill", "a.1")
    result = backup.run_command("--timeout", "3s", check=False)
    assert result.returncode == 1 and "is known to hold them all" in result.stderr


def test_backup_without_standbys_fails_only_for_an_unprotected_commit(start_cluster):
    cluster = start_cluster(instance_count=1, settings={"automatic_failover": False})
    backup = Backup(cluster)
    cluster.run_command("set-protection", "maximum-protection")
    cluster.run_dev("kill", "c.storage")
    scn = commit_statement(cluster, "CREATE TABLE payments (row_id int)")
    cluster.run_dev("kill", "b.storage")
    result = backup.run_command("--timeout", "3s", check=False)
    assert backup.get_listing()["series"][-1]["last_scn"] >= scn
    if result.returncode != 0:
        assert '"unprotected"' in cluster.run_command("redo", "dump", "--include-void").stdout, result.stderr
