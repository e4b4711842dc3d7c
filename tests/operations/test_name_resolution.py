"""A failover while name lookups hang. mock_resolver.c answers all lookups."""

import contextlib
import subprocess
from pathlib import Path

import pytest

from harness import wait_until
from operations.deployment import Deployment, kill_process_group


@pytest.fixture
def blocked_hosts_directory(output_directory, tmp_path, monkeypatch):
    """Preloads the mock into each process that the test starts. A file here blocks lookups of its name."""
    library = tmp_path / "mock_resolver.so"  # /dev/shm may be mounted with noexec.
    source = Path(__file__).with_name("mock_resolver.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, source], check=True)
    directory = output_directory / "blocked-hosts"
    directory.mkdir()
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("BLOCKED_HOSTS_DIRECTORY", str(directory))
    return directory


@pytest.fixture
def deployment(output_directory, blocked_hosts_directory):
    with contextlib.ExitStack() as stack:
        # etcd does not use the mock, and neither does this process, which connects to b.1.
        hosts = {name: f"{name[0]}.test" for name in ("a.1", "a.storage", "b.storage", "c.1", "c.storage")}
        result = Deployment(stack, output_directory, {"a": 1, "b": 1, "c": 1}, process_hosts=hosts)
        wait_until(lambda: result.get_status()["sites"]["b"]["failover_ready"], "failover_ready on b")
        yield result


@pytest.mark.parametrize("blocked_sites", ["a", "abc"])
def test_failover_completes_while_lookups_hang(deployment, blocked_hosts_directory, blocked_sites):
    for site in blocked_sites:
        (blocked_hosts_directory / f"{site}.test").touch()
    for name in deployment.list_processes("a"):
        kill_process_group(deployment.processes[name])

    deployment.execute_statement("b.1", "CREATE TABLE IF NOT EXISTS receipts (id integer)", timeout=6)


def test_instance_starts_while_lookups_of_another_site_hang(deployment, blocked_hosts_directory):
    (blocked_hosts_directory / "c.test").touch()
    deployment.crash_and_restart("b.1")

    assert deployment.execute_statement("b.1", "SELECT 1", timeout=30) == [(1,)]
