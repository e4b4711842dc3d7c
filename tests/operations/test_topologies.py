"""Deployments other than the three sites of `redoguard dev`."""

import contextlib
import socket

import pytest

from harness import wait_until
from operations.deployment import Deployment


@pytest.fixture
def start_deployment(output_directory):
    with contextlib.ExitStack() as stack:
        yield lambda *arguments, **options: Deployment(stack, output_directory, *arguments, **options)


def test_one_site_commits_and_survives_a_restart(start_deployment):
    deployment = start_deployment({"a": 1})
    deployment.insert_row("a.1", 1)
    assert deployment.get_status()["protection"]["configured"] == "maximum-performance"
    for name in list(deployment.processes):
        deployment.crash_and_restart(name)
    deployment.insert_row("a.1", 2)
    deployment.wait_for_rows("a.1", [1, 2])


def test_two_sites_switch_over_on_ipv6(start_deployment):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("the loopback interface has no IPv6 address")
    deployment = start_deployment({"a": 1, "b": 2}, "::1")
    deployment.insert_row("a.1", 1)
    deployment.run_command("switchover", "--to", "b")
    deployment.insert_row("b.2", 2)
    deployment.wait_for_rows("a.1", [1, 2])


def test_four_sites_with_host_names_follow_a_failover(start_deployment):
    deployment = start_deployment({"a": 1, "b": 1, "c": 1, "d": 1}, "localhost")
    deployment.insert_row("a.1", 1)
    deployment.crash_and_restart("d.etcd")
    deployment.processes["a.storage"].kill()
    deployment.insert_row("b.1", 2)
    for instance in ("c.1", "d.1"):
        deployment.wait_for_rows(instance, [1, 2])


def test_instance_beyond_the_thread_count_is_refused(start_deployment):
    deployment = start_deployment({"a": 1}, creates_database=False)
    deployment.run_command("init", "--threads", 1)
    deployment.insert_row("a.1", 1)
    deployment.instance_counts["a"] = 2
    deployment.write_config()
    deployment.start_processes("a.2")
    deployment.crash_and_restart("a.1")
    log_file = deployment.directory / "a.2.log"
    wait_until(lambda: "joined the site" in log_file.read_text(), "a.2 to reach its storage")
    deployment.insert_row("a.1", 2)
    assert "cannot serve: the database was created with thread_count=1" in log_file.read_text()
    deployment.wait_for_rows("a.1", [1, 2])
