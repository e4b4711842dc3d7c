"""The content of the stored databases. As a program, writes an archive of one with the current build."""

import argparse
import base64
import contextlib
import datetime
import hashlib
import subprocess
import tempfile
import uuid
from decimal import Decimal
from pathlib import Path
from typing import Iterator
from typing import Any

from harness import Cluster, wait_until
from harness.cluster import SITES, run_cluster
from operations.backups import Backup, commit_statement

INSTANCE_COUNT = 2
CHECKPOINTED_IDS = range(-100, 400)
REDO_ONLY_IDS = range(400, 420)
DELETED_ID = 7
# From format 2 on. One COPY takes spare extents, and its redo names no values for rows in new leaves.
BULK_ROWS = [(row_id, f"{row_id:0100}") for row_id in range(10000)]
LARGE_VALUE_SIZE = 9000  # Exceeds a page.
# From format 3 on. These values fill a segment, which then leaves the retained redo and stays only for them.
DOCUMENT_COUNT = 350
DOCUMENT = hashlib.shake_128(b"document").digest(100000)
# From format 4 on. The pages of this COPY exceed max_undivided_size, so its redo has parts.
BATCH_ROWS = [(row_id, f"{row_id:0200}") for row_id in range(15000)]
# From format 4 on. The first group precedes the index and the last column; the last is not checkpointed.
TRANSFER_ID_GROUPS = (range(0, 4), range(4, 8), range(8, 12))
SCHEMA = """
    CREATE TABLE entries (
        id bigint, region text, is_open boolean, priority smallint, quantity integer, amount numeric(18, 2),
        label varchar(20), currency char(3), signature bytea, reference uuid, due_date date,
        local_time timestamp, created_at timestamptz, message text, PRIMARY KEY (region, id))
"""


def make_incompressible_bytes(row_id: int) -> bytes:
    return hashlib.shake_128(str(row_id).encode()).digest(LARGE_VALUE_SIZE)


def make_message(row_id: int) -> str | None:
    if row_id % 10 == 0:
        return None
    if row_id % 100 == 1:
        return "m" * 20000  # Compressed, and stored in the leaf.
    if row_id % 200 == 2:
        return make_incompressible_bytes(row_id).hex()  # Compressed to half, and stored in overflow pages.
    return "m" * (row_id % 200)


def make_signature(row_id: int) -> bytes:
    if row_id % 200 == 3:
        return make_incompressible_bytes(row_id)  # Not compressed, and stored in overflow pages.
    return row_id.to_bytes(4, "big", signed=True)


def make_row(row_id: int) -> tuple[Any, ...]:
    """A row with every type. CHECKPOINTED_IDS and REDO_ONLY_IDS each include every kind of large value."""
    local_time = datetime.datetime(2027, 1, 7) + row_id * datetime.timedelta(hours=7, microseconds=1)
    return (
        row_id,
        f"区域{row_id % 3}",
        row_id % 2 == 0,
        row_id,
        row_id * 1000003,
        Decimal(row_id * 100001) / 100,
        f"label {row_id}",
        "CNY",
        make_signature(row_id),
        uuid.UUID(int=abs(row_id) << 100 | 1),
        local_time.date(),
        local_time,
        local_time.replace(tzinfo=datetime.timezone.utc),
        make_message(row_id),
    )


def get_expected_rows() -> list[tuple[Any, ...]]:
    return [make_row(row_id) for row_id in [*CHECKPOINTED_IDS, *REDO_ONLY_IDS] if row_id != DELETED_ID]


def insert_rows(cluster: Cluster, site: str, row_ids: range) -> None:
    """Each instance of `site` inserts every other row."""
    for index in range(INSTANCE_COUNT):
        with cluster.connect(f"{site}.{index + 1}") as connection:
            for row in map(make_row, row_ids[index::INSTANCE_COUNT]):
                connection.execute(f"INSERT INTO entries VALUES ({', '.join(['%s'] * len(row))})", row)


def make_transfer(row_id: int) -> tuple[int, str, str, int]:
    """The message alternates between base64 and hexadecimal, which are stored as fixed-width codes."""
    content = make_incompressible_bytes(row_id)
    message = content.hex() if row_id % 2 else base64.b64encode(content).decode()
    return row_id, f"reference {row_id}", message, -1 if row_id in TRANSFER_ID_GROUPS[0] else row_id


def insert_transfers(cluster: Cluster, instance: str, row_ids: range, column_count: int = 4) -> None:
    statement = f"INSERT INTO transfers VALUES ({', '.join(['%s'] * column_count)})"
    with cluster.connect(instance) as connection:
        for row_id in row_ids:
            connection.execute(statement, make_transfer(row_id)[:column_count])


def create_transfers(cluster: Cluster) -> None:
    commit_statement(cluster, "CREATE TABLE transfers (id bigint PRIMARY KEY, reference text, message text)")
    insert_transfers(cluster, "a.1", TRANSFER_ID_GROUPS[0], column_count=3)
    commit_statement(cluster, "CREATE UNIQUE INDEX ON transfers (reference)")
    commit_statement(cluster, "ALTER TABLE transfers ADD fee integer NOT NULL DEFAULT -1")
    insert_transfers(cluster, "a.2", TRANSFER_ID_GROUPS[1])


def copy_rows(cluster: Cluster, table: str, rows: list[tuple[int, str]]) -> None:
    with cluster.connect("b.1") as connection:
        connection.execute(f"CREATE TABLE {table} (id bigint PRIMARY KEY, label text)")
        with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)


def wait_for_checkpoint(cluster: Cluster) -> None:
    def read_control_records(site: str) -> list[bytes]:
        return [file.read_bytes() for file in sorted(cluster.directory.glob(f"{site}.storage/control-*"))]

    for site in SITES:
        previous_records = read_control_records(site)
        wait_until(lambda: read_control_records(site) != previous_records, f"a checkpoint on site {site}")


def write_archive(directory: Path, archive: Path) -> None:
    settings = {"checkpoint_interval": "1s", "redo_retention": "64MiB"}
    with run_cluster(directory, INSTANCE_COUNT, settings=settings) as cluster:
        with cluster.connect() as connection:
            connection.execute("CREATE TABLE documents (id bigint PRIMARY KEY, content bytea)")
            for row_id in range(DOCUMENT_COUNT):
                connection.execute("INSERT INTO documents VALUES (%s, %b)", [row_id, DOCUMENT])
            connection.execute(SCHEMA)
        insert_rows(cluster, "a", CHECKPOINTED_IDS)
        create_transfers(cluster)
        # A checkpoint that was in progress may lack the last rows; the next one has them.
        for _ in range(2):
            wait_for_checkpoint(cluster)
        cluster.run_command("switchover", "--to", "b")
        cluster.run_dev("down")
        cluster.run_dev("up", "--set", "checkpoint_interval=1h")
        backup = Backup(cluster)
        with backup.follow_redo():
            insert_rows(cluster, "b", REDO_ONLY_IDS)
            insert_transfers(cluster, "b.2", TRANSFER_ID_GROUPS[2])
            copy_rows(cluster, "bulk", BULK_ROWS)
            copy_rows(cluster, "batch", BATCH_ROWS)
            last_scn = commit_statement(cluster, f"DELETE FROM entries WHERE id = {DELETED_ID}", "b.1")
            backup.wait_for_scn(last_scn)
        cluster.run_dev("down")
        options = ["--create", "--sparse", "--xz", "--owner=0", "--group=0", "--numeric-owner"]
        names = [f"{site}.storage" for site in SITES] + ["--directory=..", backup.directory.name]
        subprocess.run(["tar", *options, "--file", archive.resolve(), *names], cwd=directory, check=True)


@contextlib.contextmanager
def run_archive(directory: Path, format_version: int) -> Iterator[Cluster]:
    """Extracts an archive into the new `directory`, and enters when site b is its primary."""
    directory.mkdir(mode=0o700)
    archive = Path(__file__).with_name(f"format-{format_version}.tar.xz")
    subprocess.run(["tar", "--extract", "--file", archive], cwd=directory, check=True)
    roles = {"initial_primary": "b", "initial_synchronous_standby": "a"}  # `dev up` waits for these.
    with run_cluster(directory, INSTANCE_COUNT, settings=roles) as cluster:
        cluster.wait_for_primary("b")
        yield cluster


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path)
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(Path(temporary_directory) / "cluster", parser.parse_args().archive)
