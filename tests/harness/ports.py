import contextlib
import fcntl
import os
import socket
import tempfile
from pathlib import Path
from typing import IO, Iterator

from harness.waiting import wait_until

BLOCK_SIZE = 64
# A job holds up to four blocks: a shared cluster, PostgreSQL and two clusters. So 13 jobs cannot deadlock.
BLOCK_COUNT = 40


def is_port_free(port: int) -> bool:
    with socket.socket() as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            listener.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


def lock_free_block() -> tuple[int, IO[str]] | None:
    first_port = int(os.environ.get("REDOGUARD_TEST_BASE_PORT", "19000"))
    lock_directory = Path(tempfile.gettempdir()) / f"redoguard-test-ports-{os.getuid()}"
    lock_directory.mkdir(mode=0o700, exist_ok=True)
    for base_port in range(first_port, first_port + BLOCK_SIZE * BLOCK_COUNT, BLOCK_SIZE):
        lock_file = (lock_directory / str(base_port)).open("w")
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if all(map(is_port_free, range(base_port, base_port + BLOCK_SIZE))):
                return base_port, lock_file
        lock_file.close()
    return None


@contextlib.contextmanager
def reserve_ports() -> Iterator[int]:
    """Yields the first of BLOCK_SIZE free ports, which no other test process uses meanwhile."""
    base_port, lock_file = wait_until(lock_free_block, "a free port block", timeout=600, interval=0.5)
    with lock_file:
        yield base_port
