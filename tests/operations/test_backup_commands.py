"""The runbook of docs/backup.md, and what backup and restore refuse."""

import contextlib
import os
import re
import signal
import subprocess

import pytest

from harness import REPOSITORY_DIRECTORY, get_binary_path
from harness.ports import reserve_ports
from harness.program import get_clean_environment
from harness.waiting import TIMEOUT_SCALE
from operations.backups import Backup, commit_statement

ROWS = [(row_id, 10 * row_id, os.urandom(4000).hex()) for row_id in range(20)]
QUERY = "SELECT * FROM payments ORDER BY id"


@pytest.fixture
def backup(start_cluster):
    cluster = start_cluster(instance_count=2, settings={"database_name": "clearing"})
    with cluster.connect() as connection:
        connection.execute(
            "CREATE TABLE payments (id bigint PRIMARY KEY, amount bigint NOT NULL, message text)"
        )
        connection.cursor().executemany("INSERT INTO payments VALUES (%s, %s, %s)", ROWS)
    return Backup(cluster)


def read_files(directory):
    return {file.name: file.read_bytes() for file in directory.iterdir()}


def assert_refused(result, expected_text):
    assert result.returncode == 1 and expected_text in result.stderr, result.stderr


def run_runbook(backup, since_time, operation="drop"):
    text = (REPOSITORY_DIRECTORY / "docs" / "backup.md").read_text()
    text = text.split("\n## Recovering a table\n")[1].split("\n## ")[0]
    blocks = re.findall(r"^```sh\n(.*?)^```", text, flags=re.MULTILINE | re.DOTALL)
    other_case_marker = "undo.sql" if operation == "drop" else "payments.tsv"
    script = "".join(block for block in blocks if other_case_marker not in block)
    script = script.replace('"operation":"drop"', f'"operation":"{operation}"')
    environment = get_clean_environment() | backup.cluster.environment
    environment["PATH"] = f"{get_binary_path().parent}:{environment['PATH']}"
    environment |= {"BACKUP": str(backup.directory), "SINCE": since_time}
    primary = backup.cluster.endpoints["a.1"]
    environment |= {"PGHOST": primary.host, "PGPORT": str(primary.port)}
    with reserve_ports() as base_port:
        script = re.sub(r"\b760(\d)\b", lambda match: str(base_port + int(match[1])), script)
        command = ["bash", "-ex", "-o", "pipefail", "-c", script]
        process = subprocess.Popen(
            command, env=environment, cwd=backup.directory.parent, start_new_session=True
        )
        try:
            assert process.wait(120 * TIMEOUT_SCALE) == 0
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def test_runbook_recovers_a_dropped_table(backup):
    cluster = backup.cluster
    with backup.follow_redo():
        update_scn = commit_statement(cluster, "UPDATE payments SET amount = 0")
        backup.wait_for_scn(update_scn)
        backup.wait_for_scn(commit_statement(cluster, "DROP TABLE payments"))
        update, drop = backup.dump_redo("--from-scn", update_scn)
        assert [change["values"]["message"] for change in update["changes"]] == [row[2] for row in ROWS]
        run_runbook(backup, drop["time"])
    expected_rows = [(row_id, 0, message) for row_id, _, message in ROWS]
    with cluster.connect() as connection:
        assert connection.execute(QUERY).fetchall() == expected_rows
    cluster.run_dev("down")
    assert backup.query_copy(QUERY, "--to-scn", update["scn"] - 1) == ROWS
    assert backup.query_copy(QUERY, "--to-time", update["time"]) == expected_rows


def test_runbook_undoes_an_update_and_a_delete_and_keeps_later_payments(backup):
    cluster = backup.cluster
    with backup.follow_redo():
        mistake_scn = commit_statement(
            cluster,
            "UPDATE payments SET amount = 1 WHERE id < 10; UPDATE payments SET amount = -3 WHERE id < 15;"
            "DELETE FROM payments WHERE id IN (3, 17)",
        )
        backup.wait_for_scn(commit_statement(cluster, "UPDATE payments SET amount = amount + 5"))
    run_runbook(backup, backup.dump_redo("--from-scn", mistake_scn)[0]["time"], "update")
    expected_rows = [(key, amount + (0 if key in (3, 17) else 5), message) for key, amount, message in ROWS]
    with cluster.connect() as connection:
        assert connection.execute(QUERY).fetchall() == expected_rows


def test_refusals_and_damage_lose_nothing(backup):
    cluster, directory = backup.cluster, backup.directory
    directory.mkdir()
    (directory / "notes.txt").write_text("foreign")
    assert_refused(backup.run_command(check=False), "notes.txt is not part of a backup")
    assert_refused(backup.run_command("--verify", check=False), "holds no backup")
    assert read_files(directory) == {"notes.txt": b"foreign"}
    (directory / "notes.txt").unlink()

    # A limit on the file size makes a write fail halfway, as a full disk does.
    command = ["bash", "-c", 'trap "" XFSZ; ulimit -f 16; "$0" backup "$1"', get_binary_path(), directory]
    environment = get_clean_environment() | cluster.environment
    assert_refused(subprocess.run(command, env=environment, capture_output=True, text=True), "cannot write")
    assert_refused(backup.run_command("--verify", check=False), "no complete backup")
    with backup.follow_redo():
        for arguments in ([], ["--expire", "0"], ["--release"]):
            assert_refused(backup.run_command(*arguments, check=False), "another command is writing")
    backup.run_command()
    assert {path.stat().st_mode & 0o077 for path in [directory, *directory.iterdir()]} == {0}

    files = read_files(directory)
    for name in files.keys() - {"lock"}:
        content = files[name]
        other_content = files[min(other for other in files if other != name)]
        for damaged_content in (content[:-1] + bytes([content[-1] ^ 1]), content[:-1], other_content, None):
            (directory / name).unlink()
            if damaged_content:
                (directory / name).write_bytes(damaged_content)
            assert_refused(backup.run_command("--verify", check=False), name)
        (directory / name).write_bytes(content)
    assert "intact" in backup.run_command("--verify").stdout

    scn = backup.get_listing()["series"][0]["last_scn"]
    for target, expected_text in {
        f"--to-scn={scn}": "already holds a database",
        f"--to-scn={scn + 1}": f"to SCN {scn} (",
        "--to-time=2001-01-01T00:00:00Z": "the backup covers SCN",
        "--to-time=2999-01-01 00:00:00+01": "the backup covers SCN",
    }.items():
        assert_refused(cluster.run_command("restore", directory, target, check=False), expected_text)

    cluster.run_dev("down")
    with backup.start_target({"a": 2, "b": 1}) as copy:
        copy.run_command("restore", directory, "--to-scn", scn)
        copy.insert_row("a.2", 1)
        assert "already restored" in copy.run_command("restore", directory, "--to-scn", scn)
        with pytest.raises(RuntimeError, match="already holds a database"):
            copy.run_command("restore", directory, "--to-scn", scn - 1)
        with pytest.raises(RuntimeError, match="backup of another database"):
            copy.run_command("backup", directory)
        copy.run_command("switchover", "--to", "b")
        copy.wait_for_rows("b.1", [1])
        assert copy.execute_statement("b.1", QUERY) == ROWS
        copy.run_command("verify")
    assert read_files(directory) == files
