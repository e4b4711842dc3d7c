"""Copies, damages and fills data directories."""

import random
import shutil
import subprocess
from pathlib import Path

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


def flip_bit(directory: Path, file_pattern: str, marker: bytes) -> list[str]:
    """Flips one bit in every occurrence of `marker`, and returns the names of the changed files."""
    changed_files = []
    for file in sorted(directory.glob(file_pattern)):
        content = file.read_bytes()
        if marker in content:
            file.write_bytes(content.replace(marker, bytes([marker[0] ^ 1]) + marker[1:]))
            changed_files.append(file.name)
    return changed_files


def write_bulk_redo(cluster: Cluster, size_mib: int) -> None:
    # Incompressible, so that each row writes 1 MiB of redo.
    content = random.Random(16).randbytes(2**20)
    with cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE bulk (bulk_id bigint PRIMARY KEY, content bytea)")
        for _ in range(size_mib):
            connection.execute("TRUNCATE bulk")
            connection.execute("INSERT INTO bulk VALUES (1, %b)", [content])
