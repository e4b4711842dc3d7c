"""A backup that exits with 0 can be restored, and has every commit that was acknowledged before it."""

from faults.disk_images import fill_data_pages
from faults.site_damage import SETTINGS, wait_for_checkpoints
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
