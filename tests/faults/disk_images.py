"""Copies, damages and fills data directories."""

import os
import random
import re
import shutil
import subprocess
from pathlib import Path
from typing import Any

import psycopg

from harness import Cluster


def copy_directory(source: Path, destination: Path) -> None:
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "--archive", "--sparse=always", source, destination], check=True)


def save_image(cluster: Cluster, process: str, label: str = "old") -> Path:
    """The harness deletes the copy with the cluster's own data."""
    image = cluster.directory / f"{process}.{label}"
    copy_directory(cluster.directory / process, image)
    return image


def restore_image(cluster: Cluster, process: str, image: Path) -> None:
    cluster.log_event(f"replacing the disk of {process} with {image}")
    copy_directory(image, cluster.directory / process)


def replace_bytes(directory: Path, file_pattern: str, old_bytes: bytes, new_bytes: bytes) -> list[str]:
    """Overwrites every occurrence of `old_bytes` in place, and returns the names of the changed files."""
    changed_files = []
    for path in sorted(directory.glob(file_pattern)):
        offsets = [match.start() for match in re.finditer(re.escape(old_bytes), path.read_bytes())]
        with path.open("r+b") as file:
            for offset in offsets:
                os.pwrite(file.fileno(), new_bytes, offset)
            os.fsync(file.fileno())
        if offsets:
            changed_files.append(path.name)
    return changed_files


def flip_first_bit(marker: bytes) -> bytes:
    return bytes([marker[0] ^ 1]) + marker[1:]


def flip_bit(directory: Path, file_pattern: str, marker: bytes) -> list[str]:
    """Flips one bit in every occurrence of `marker`, and returns the names of the changed files."""
    return replace_bytes(directory, file_pattern, marker, flip_first_bit(marker))


def restore_bit(directory: Path, file_pattern: str, marker: bytes) -> list[str]:
    """Reverts `flip_bit`."""
    return replace_bytes(directory, file_pattern, flip_first_bit(marker), marker)


def write_bulk_redo(cluster: Cluster, size_mib: int, instance: str = "a.1") -> None:
    # Incompressible, so that each row writes 1 MiB of redo.
    content = random.Random(16).randbytes(2**20)
    with cluster.connect(instance) as connection:
        connection.execute("CREATE TABLE IF NOT EXISTS bulk (bulk_id bigint PRIMARY KEY, content bytea)")
        for _ in range(size_mib):
            connection.execute("TRUNCATE bulk")
            connection.execute("INSERT INTO bulk VALUES (1, %b)", [content])


def fill_data_pages(connection: psycopg.Connection[Any], size_kib: int) -> None:
    """Commits about `size_kib` of rows to the table documents (content bytea). A column of 256 bytes or more
    would be stored outside the data pages, and would cause the applier almost no work.
    """
    content = random.Random(1).randbytes(240)
    with connection.cursor().copy("COPY documents FROM STDIN") as copy:
        copy.write(f"\\\\x{content.hex()}\n" * 4 * size_kib)
