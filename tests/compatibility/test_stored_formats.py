"""The current build opens the databases and the redo that each released format version wrote."""

import json
import subprocess
from pathlib import Path

import pytest

from compatibility.stored_database import (
    BULK_ROWS,
    CHECKPOINTED_IDS,
    DELETED_ID,
    DOCUMENT,
    DOCUMENT_COUNT,
    INSTANCE_COUNT,
    REDO_ONLY_IDS,
    get_expected_rows,
)
from harness import wait_until
from harness.cluster import run_cluster


def read_rows(cluster, instance):
    with cluster.connect(instance) as connection:
        return sorted(connection.execute("SELECT * FROM entries").fetchall())


def check_bulk_rows(cluster, transactions):
    with cluster.connect("b.1") as connection:
        assert sorted(connection.execute("SELECT * FROM bulk").fetchall()) == BULK_ROWS
    assert BULK_ROWS == [
        (int(change["key"]["id"]), change["values"]["label"])
        for transaction in transactions
        for change in transaction["changes"]
        if change.get("table") == "bulk" and change["operation"] == "insert"
    ]


def check_documents(cluster):
    for instance in ("a.1", "b.2", "c.1"):
        with cluster.connect(instance) as connection:
            rows = connection.execute("SELECT content FROM documents", binary=True).fetchall()
        assert [content == DOCUMENT for (content,) in rows] == [True] * DOCUMENT_COUNT


@pytest.mark.parametrize("format_version", [1, 2, 3])
def test_stored_database_opens_with_its_rows_and_redo(output_directory, format_version):
    directory = output_directory / "cluster"
    directory.mkdir(mode=0o700)
    archive = Path(__file__).with_name(f"format-{format_version}.tar.xz")
    subprocess.run(["tar", "--extract", "--file", archive], cwd=directory, check=True)
    roles = {"initial_primary": "b", "initial_synchronous_standby": "a"}  # `dev up` waits for these.
    with run_cluster(directory, INSTANCE_COUNT, settings=roles) as cluster:
        cluster.wait_for_primary("b")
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
            check_bulk_rows(cluster, transactions)
        if format_version >= 3:
            check_documents(cluster)

        with cluster.connect("b.2") as connection:
            assert connection.execute("DELETE FROM entries").rowcount == len(expected_rows)
        assert "identical on sites a, b, c" in cluster.run_command("verify").stdout
