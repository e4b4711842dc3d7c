"""An incomplete or damaged backup directory restores what its intact blocks cover, and refuses the rest."""

import os

import pytest

from faults.disk_images import flip_bit
from faults.site_damage import SETTINGS, create_marker_table, wait_for_checkpoints
from operations.backups import Backup, commit_statement


def test_restore_uses_the_intact_blocks_of_a_copy(start_cluster):
    cluster = start_cluster(instance_count=2, settings=SETTINGS)
    backup = Backup(cluster)
    marker = create_marker_table(cluster, "payments")
    wait_for_checkpoints(cluster, "a", "c")
    backup.run_command()
    first_base_files = set(backup.directory.glob("blocks-*"))
    backup.run_command("--full")
    second_base_files = set(backup.directory.glob("blocks-*")) - first_base_files
    with backup.follow_redo():
        copied_scn = commit_statement(cluster, "INSERT INTO payments VALUES (2, 'copied')")
        backup.wait_for_scn(copied_scn)
        copied_sizes = {file: file.stat().st_size for file in backup.directory.glob("blocks-*")}
        lost_scn = commit_statement(cluster, "INSERT INTO payments VALUES (3, 'lost')")
        backup.wait_for_scn(lost_scn)
    cluster.run_dev("down")
    (lost_transaction,) = backup.dump_redo("--from-scn", lost_scn)

    def assert_later_targets_are_refused(target):
        for arguments in (["--to-scn", lost_scn], ["--to-time", lost_transaction["time"]]):
            with pytest.raises(RuntimeError, match="cannot restore to .* the backup covers SCN"):
                target.run_command("restore", backup.directory, *arguments)

    with backup.start_target() as target:
        for file in backup.directory.glob("blocks-*"):
            content = file.read_bytes()
            file.write_bytes(content[: copied_sizes.get(file, 0)].ljust(len(content), b"\0"))
        assert_later_targets_are_refused(target)

        for file in backup.directory.glob("blocks-*"):
            os.truncate(file, copied_sizes.get(file, 0))
        assert copied_scn <= backup.get_listing()["series"][-1]["last_scn"] < lost_scn
        assert_later_targets_are_refused(target)
        summary = cluster.run_command(
            "restore", backup.directory, "--test", "--work-directory", backup.directory.parent
        ).stdout
        assert f"restored to SCN {backup.get_listing()['series'][-1]['last_scn']} " in summary
        with pytest.raises(RuntimeError, match=f"cannot restore to SCN {lost_scn}:"):
            target.run_command("restore", backup.directory, "--to-scn", f"0{lost_scn}")
        assert backup.dump_redo("--to-scn", copied_scn)[-1]["scn"] == copied_scn
        with pytest.raises(RuntimeError, match="is truncated"):
            backup.dump_redo()

        assert any(flip_bit(backup.directory, file.name, marker.encode()) for file in second_base_files)
        target.run_command("restore", backup.directory, "--to-scn", copied_scn)
        rows = target.execute_statement("a.1", "SELECT note FROM payments ORDER BY row_id")
        assert rows == [(marker,), ("copied",)]


def test_restore_keeps_the_cluster_version(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    expected_text = cluster.run_command("upgrade", "finalize").stdout
    backup.run_command()
    cluster.run_dev("down")
    with backup.restore_copy("--to-scn", backup.get_listing()["series"][-1]["last_scn"]) as copy:
        assert expected_text in copy.run_command("upgrade", "check")
