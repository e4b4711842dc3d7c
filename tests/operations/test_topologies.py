"""Deployments other than the three sites of `redoguard dev`."""

import contextlib
import json
import re
import socket
import subprocess

import psycopg
import pytest

from harness import Endpoint, get_binary_path, open_connection, run_redoguard, wait_until
from harness.ports import reserve_ports


class Deployment:
    """Starts each process with its documented command. Site a is the primary and b, if any, its standby."""

    def __init__(self, stack, directory, instance_counts, host="127.0.0.1"):
        self.stack = stack
        self.directory = directory
        self.host = host
        self.base_port = stack.enter_context(reserve_ports())
        self.config_file = directory / "redoguard.toml"
        self.processes = {}
        self.write_config(instance_counts)
        self.password = re.search(r"password: (\w+)", self.run_command("init", "--credentials-only"))[1]
        (directory / "credentials" / "ca.key").unlink()
        for site, instance_count in instance_counts.items():
            self.run_command("etcd", "--site", site, "--bootstrap")
            for process in ("etcd", "storage", *range(1, instance_count + 1)):
                self.start_process(f"{site}.{process}")
        self.run_command("init")

    def get_port(self, site, slot):
        """Slot 0 has the ports of storage and etcd, and slot N those of instance N."""
        return self.base_port + 15 * "abcd".index(site) + 3 * slot

    def write_config(self, instance_counts):
        lines = ['initial_primary = "a"', 'cache_size = "64MiB"', 'redo_retention = "256MiB"']
        if len(instance_counts) > 1:
            lines.append('initial_synchronous_standby = "b"')
        for site, instance_count in instance_counts.items():
            host, port = f'host = "{self.host}"', self.get_port(site, 0)
            lines += [f"[sites.{site}.storage]", host, f"port = {port}", f'data_directory = "{site}.storage"']
            lines += [f"[sites.{site}.etcd]", host, f'data_directory = "{site}.etcd"']
            lines += [f"client_port = {port + 1}", f"peer_port = {port + 2}"]
            for number in range(1, instance_count + 1):
                port = self.get_port(site, number)
                lines += [f"[[sites.{site}.instances]]", host, f"port = {port}"]
                lines += [f"postgres_port = {port + 1}", f"http_port = {port + 2}"]
        self.config_file.write_text("\n".join(lines))

    def run_command(self, *arguments):
        return run_redoguard(*arguments, "--config", self.config_file).stdout

    def get_status(self):
        return json.loads(self.run_command("status", "--json"))

    def start_process(self, name):
        site, kind = name.split(".")
        arguments = ["instance", "--id", kind] if kind.isdigit() else [kind]
        command = [get_binary_path(), *arguments, "--site", site, "--config", self.config_file]
        with (self.directory / f"{name}.log").open("a") as log:
            process = self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)

    def restart_process(self, name):
        self.processes[name].kill()
        self.processes[name].wait()
        self.start_process(name)

    def execute_statement(self, instance, statement):
        """Repeats the idempotent `statement` until it succeeds, and returns its rows."""
        site, number = instance.split(".")
        endpoint = Endpoint(instance, self.host, self.get_port(site, int(number)) + 1)
        credentials = {"PGUSER": "redoguard", "PGPASSWORD": self.password, "PGDATABASE": "redoguard"}
        options = {"sslmode": "verify-full", "sslrootcert": self.directory / "credentials" / "ca.crt"}

        def try_statement():
            with open_connection(endpoint, credentials, **options) as connection:
                cursor = connection.execute(statement)
                return [cursor.fetchall() if cursor.description else None]

        return wait_until(try_statement, f"{statement} on {instance}", ignored=(psycopg.Error,))[0]

    def insert_row(self, instance, row_id):
        self.execute_statement(instance, "CREATE TABLE IF NOT EXISTS receipts (id integer PRIMARY KEY)")
        self.execute_statement(instance, f"INSERT INTO receipts VALUES ({row_id}) ON CONFLICT DO NOTHING")

    def wait_for_rows(self, instance, expected_ids):
        wait_until(
            lambda: self.execute_statement(instance, "SELECT id FROM receipts ORDER BY id")
            == [(row_id,) for row_id in expected_ids],
            f"rows {expected_ids} on {instance}",
        )


@pytest.fixture
def start_deployment(output_directory):
    with contextlib.ExitStack() as stack:
        yield lambda *arguments: Deployment(stack, output_directory, *arguments)


def test_one_site_commits_and_survives_a_restart(start_deployment):
    deployment = start_deployment({"a": 1})
    deployment.insert_row("a.1", 1)
    assert deployment.get_status()["protection"]["configured"] == "maximum-performance"
    for name in list(deployment.processes):
        deployment.restart_process(name)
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
    deployment.restart_process("d.etcd")
    deployment.processes["a.storage"].kill()
    deployment.insert_row("b.1", 2)
    for instance in ("c.1", "d.1"):
        deployment.wait_for_rows(instance, [1, 2])


def test_instance_beyond_the_thread_count_is_refused(start_deployment):
    deployment = start_deployment({"a": 1})
    deployment.insert_row("a.1", 1)
    deployment.write_config({"a": 2})
    deployment.start_process("a.2")
    deployment.restart_process("a.1")
    log_file = deployment.directory / "a.2.log"
    wait_until(lambda: "joined the site" in log_file.read_text(), "a.2 to reach its storage")
    deployment.insert_row("a.1", 2)
    assert "cannot serve: the database was created with thread_count=1" in log_file.read_text()
    deployment.wait_for_rows("a.1", [1, 2])
