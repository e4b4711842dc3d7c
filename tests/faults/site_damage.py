"""Steps that tests of seeds, rejoins and `verify` share."""

import random
from pathlib import Path
from typing import Any

import psycopg

from faults.disk_images import flip_bit
from harness import Cluster, wait_until

# These tests are about damage that stays, as it does when no other site can repair it.
SETTINGS = {"checkpoint_interval": "200ms", "automatic_failover": False, "automatic_page_repair": False}
# Incompressible, so that the files contain it.
LARGE_VALUE = random.Random(7).randbytes(30000)
VALUE_MARKER = LARGE_VALUE[15000:15016]


def run_statement(cluster: Cluster, site: str, statement: str, *parameters: object) -> list[Any]:
    """Waits until the site accepts a connection, and returns the rows."""
    connection = wait_until(lambda: cluster.connect(f"{site}.1"), "a session", ignored=(psycopg.Error,))
    with connection:
        cursor = connection.execute(statement, parameters or None)
        return cursor.fetchall() if cursor.description else []


def wait_for_checkpoints(cluster: Cluster, primary: str, sites: str) -> None:
    ((scn,),) = run_statement(cluster, primary, "SELECT current_scn()")
    wait_until(
        lambda: all(cluster.read_metric(f"{site}.1", "applier_checkpoint_scn") >= scn for site in sites),
        f"checkpoint_scn={scn} on {sites}",
        ignored=(IndexError, OSError),
    )


def get_data_directory(cluster: Cluster, site: str) -> Path:
    return cluster.directory / f"{site}.storage"


def damage_page(cluster: Cluster, site: str, marker: str) -> None:
    assert flip_bit(get_data_directory(cluster, site), "data-*", marker.encode())


def damage_value(cluster: Cluster, site: str) -> None:
    assert flip_bit(get_data_directory(cluster, site), "redo-0*", VALUE_MARKER)


def create_marker_table(cluster: Cluster, name: str, primary: str = "a") -> str:
    """Returns the text of the table's only row."""
    marker = f"marker-of-{name}"
    run_statement(cluster, primary, f"CREATE TABLE {name} (row_id int PRIMARY KEY, note text)")
    run_statement(cluster, primary, f"INSERT INTO {name} VALUES (1, %s)", marker)
    return marker


def insert_large_value(cluster: Cluster) -> None:
    run_statement(cluster, "a", "CREATE TABLE documents (content bytea)")
    run_statement(cluster, "a", "INSERT INTO documents VALUES (%b)", LARGE_VALUE)


def replace_with_empty_disk(cluster: Cluster, site: str) -> None:
    cluster.run_dev("destroy", f"{site}.storage")
    cluster.run_dev("start", f"{site}.storage")


def start_storage_with_old_pages(cluster: Cluster, site: str, old_pages: bytes) -> None:
    """Discards the page SCNs, so that storage cannot detect that `old_pages` are outdated."""
    directory = get_data_directory(cluster, site)
    (directory / "data-000000").write_bytes(old_pages)
    for file in (directory / "double-write", *directory.glob("page-scn*")):
        file.unlink()
    (directory / "discard-page-scns").touch()
    cluster.run_dev("start", f"{site}.storage")


def lose_inserted_row(cluster: Cluster, site: str) -> None:
    """Gives `site` an outdated page of the new table notes, which its storage cannot detect."""
    create_marker_table(cluster, "notes")
    wait_for_checkpoints(cluster, "a", site)
    old_pages = (get_data_directory(cluster, site) / "data-000000").read_bytes()
    run_statement(cluster, "a", "INSERT INTO notes VALUES (2, 'lost row')")
    wait_for_checkpoints(cluster, "a", "abc")
    cluster.run_dev("stop", f"{site}.storage")
    start_storage_with_old_pages(cluster, site, old_pages)


def wait_for_stored_mismatch(cluster: Cluster, site: str) -> None:
    directory = get_data_directory(cluster, site)
    wait_until(
        lambda: any(b"record_scn" in file.read_bytes() for file in directory.glob("page-mismatch*")),
        f"a stored page mismatch on {site}",
    )
