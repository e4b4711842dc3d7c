"""Starts real RedoGuard clusters and PostgreSQL servers for tests; conftest.py exposes them as fixtures."""

from harness.cluster import Cluster
from harness.endpoint import Endpoint, open_connection
from harness.postgres import PostgresServer
from harness.program import REPOSITORY_DIRECTORY, get_binary_path, run_redoguard
from harness.waiting import wait_until

__all__ = [
    "Cluster",
    "Endpoint",
    "PostgresServer",
    "REPOSITORY_DIRECTORY",
    "get_binary_path",
    "open_connection",
    "run_redoguard",
    "wait_until",
]
