"""The current build opens the databases, the redo and the backups that each released format version wrote."""

import json

import psycopg
import pytest

from compatibility.stored_database import (
    BATCH_ROWS,
    BULK_ROWS,
    CHECKPOINTED_IDS,
    DELETED_ID,
    DOCUMENT,
    DOCUMENT_COUNT,
    REDO_ONLY_IDS,
    TRANSFER_ID_GROUPS,
    get_expected_rows,
    make_transfer,
    run_archive,
)
from harness import wait_until
from operations.backups import Backup

TRANSFERS = [make_transfer(row_id) for row_ids in TRANSFER_ID_GROUPS for row_id in row_ids]


def read_rows(cluster, instance):
    with cluster.connect(instance) as connection:
        return sorted(connection.execute("SELECT * FROM entries").fetchall())


def check_copied_rows(cluster, transactions, table, expected_rows):
    with cluster.connect("b.1") as connection:
        assert sorted(connection.execute(f"SELECT * FROM {table}").fetchall()) == expected_rows
    assert expected_rows == [
        (int(change["key"]["id"]), change["values"]["label"])
        for transaction in transactions
        for change in transaction["changes"]
        if change.get("table") == table and change["operation"] == "insert"
    ]


def check_documents(cluster):
    for instance in ("a.1", "b.2", "c.1"):
        with cluster.connect(instance) as connection:
            rows = connection.execute("SELECT content FROM documents", binary=True).fetchall()
        assert [content == DOCUMENT for (content,) in rows] == [True] * DOCUMENT_COUNT


def check_transfers(cluster):
    with cluster.connect("b.1") as connection:
        for row in TRANSFERS:
            query = "SELECT * FROM transfers WHERE reference = %s"
            assert connection.execute(query, [row[1]]).fetchall() == [row]
            with pytest.raises(psycopg.errors.UniqueViolation):
                connection.execute("INSERT INTO transfers VALUES (-1, %s)", [row[1]])


def check_backup(cluster):
    backup = Backup(cluster)
    (cluster.directory / backup.directory.name).rename(backup.directory)
    assert len(cluster.get_status()["backups"]) == 1
    assert "intact" in backup.run_command("--verify").stdout
    (series,) = backup.get_listing()["series"]
    tables = {"entries": get_expected_rows(), "transfers": TRANSFERS, "bulk": BULK_ROWS, "batch": BATCH_ROWS}
    with backup.restore_copy("--to-scn", series["last_scn"]) as copy:
        for table, expected_rows in tables.items():
            assert copy.execute_statement("a.1", f"SELECT * FROM {table} ORDER BY id") == expected_rows
        assert copy.execute_statement("a.1", "SELECT content FROM documents WHERE id = 0") == [(DOCUMENT,)]
        assert "the indexes of table transfers match its rows" in copy.run_command("verify")
    backup.run_command()
    (continued_series,) = backup.get_listing()["series"]
    assert continued_series["last_scn"] > series["last_scn"]
    assert "intact" in backup.run_command("--verify").stdout


@pytest.mark.parametrize("format_version", [1, 2, 3, 4, 5, 6])
def test_stored_database_opens_with_its_rows_and_redo(output_directory, format_version):
    directory = output_directory / "cluster"
    with run_archive(directory, format_version) as cluster:
        expected_rows = get_expected_rows()
        assert read_rows(cluster, "b.1") == expected_rows
        for standby in ("a.2", "c.1"):
            wait_until(lambda: read_rows(cluster, standby) == expected_rows, f"the rows on {standby}")

        transactions = list(map(json.loads, cluster.run_command("redo", "dump").stdout.splitlines()))
        changes = [
            (change["operation"], int(change["key"]["id"]))
            for transaction in transactions
            for change in transaction["changes"]
            if change.get("table") == "entries" and change["operation"] != "create"
        ]
        inserts = [("insert", row_id) for row_id in [*CHECKPOINTED_IDS, *REDO_ONLY_IDS]]
        assert sorted(changes[:-1]) == inserts and changes[-1] == ("delete", DELETED_ID)
        if format_version >= 2:
            check_copied_rows(cluster, transactions, "bulk", BULK_ROWS)
        if format_version >= 3:
            check_documents(cluster)
        if format_version >= 4:
            check_copied_rows(cluster, transactions, "batch", BATCH_ROWS)
            check_transfers(cluster)
            check_backup(cluster)

        with cluster.connect("b.2") as connection:
            assert connection.execute("DELETE FROM entries").rowcount == len(expected_rows)
        assert "identical on sites a, b, c" in cluster.run_command("verify").stdout
        if format_version == 6:
            # Until `upgrade finalize`, 0.7.0 must be able to open the directories again.
            cluster.run_dev("down")
            control_files = list(directory.glob("*.storage/control-*"))
            assert [file.read_bytes()[4] for file in control_files] == [5] * 6
            assert not list(directory.glob("*.storage/cluster-version"))
