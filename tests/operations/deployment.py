"""A cluster of any topology, deployed with the documented commands instead of `redoguard dev`."""

import collections
import contextlib
import json
import os
import re
import signal
import subprocess
from pathlib import Path
from typing import Any, Mapping, Sequence

import psycopg

from harness import Endpoint, get_binary_path, open_connection, run_redoguard, wait_until
from harness.ports import reserve_ports


def kill_process_group(process: subprocess.Popen[bytes]) -> None:
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


class Deployment:
    """Site a is the primary and b, if any, its synchronous standby. A process is "a.2", "a.storage" or
    "a.etcd".
    """

    def __init__(
        self,
        stack: contextlib.ExitStack,
        directory: Path,
        instance_counts: Mapping[str, int],
        host: str = "127.0.0.1",
        creates_database: bool = True,
        process_hosts: Mapping[str, str] | None = None,
        settings: Sequence[str] = (),
    ) -> None:
        self.stack = stack
        self.directory = directory
        self.instance_counts = dict(instance_counts)
        self.hosts: dict[str, str] = collections.defaultdict(lambda: host, process_hosts or {})
        self.base_port = stack.enter_context(reserve_ports())
        self.config_file = directory / "redoguard.toml"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.settings = list(settings)
        self.binaries: dict[str, Path] = collections.defaultdict(get_binary_path)  # By site.
        self.write_config()
        (password,) = re.findall(r"password: (\w+)", self.run_command("init", "--credentials-only"))
        self.credentials = {"PGUSER": "redoguard", "PGPASSWORD": password, "PGDATABASE": "redoguard"}
        # No server needs the authority's key.
        (directory / "credentials" / "ca.key").rename(directory / "ca.key")
        for site in instance_counts:
            self.run_command("etcd", "--site", site, "--bootstrap")
            self.start_processes(*self.list_processes(site))
        if creates_database:
            self.run_command("init")

    def list_instances(self, *sites: str) -> list[str]:
        return [f"{site}.{index + 1}" for site in sites for index in range(self.instance_counts[site])]

    def list_processes(self, site: str) -> list[str]:
        return [f"{site}.etcd", f"{site}.storage", *self.list_instances(site)]

    def get_first_port(self, process: str) -> int:
        """Each instance has three ports. A site's storage service and etcd member share three."""
        site, kind = process.split(".")
        return self.base_port + 15 * "abcd".index(site) + 3 * (int(kind) if kind.isdigit() else 0)

    def get_endpoint(self, instance: str) -> Endpoint:
        return Endpoint(instance, self.hosts[instance], self.get_first_port(instance) + 1)

    def format_process_table(self, process: str) -> list[str]:
        site, kind = process.split(".")
        host, port = f'host = "{self.hosts[process]}"', self.get_first_port(process)
        if kind.isdigit():
            ports = [f"port = {port}", f"postgres_port = {port + 1}", f"http_port = {port + 2}"]
            return [f"[[sites.{site}.instances]]", host, *ports]
        lines = [f"[sites.{process}]", host, f'data_directory = "{self.hosts[process]}/{process}"']
        if kind == "storage":
            return [*lines, f"port = {port}"]
        return [*lines, f"client_port = {port + 1}", f"peer_port = {port + 2}"]

    def write_config(self) -> None:
        """Describes `instance_counts` and `hosts`. A running process keeps the file that it has read."""
        lines = ['initial_primary = "a"', 'cache_size = "64MiB"', 'redo_retention = "256MiB"', *self.settings]
        if len(self.instance_counts) > 1:
            lines.append('initial_synchronous_standby = "b"')
        for site in self.instance_counts:
            for process in self.list_processes(site):
                lines += self.format_process_table(process)
        self.config_file.write_text("\n".join(lines))

    def run_command(self, *arguments: object, check: bool = True) -> str:
        return run_redoguard(*arguments, "--config", self.config_file, check=check).stdout

    def get_status(self) -> Any:
        return json.loads(self.run_command("status", "--json", check=False))

    def read_log(self, process: str) -> str:
        return (self.directory / f"{process}.log").read_text()

    def start_processes(self, *names: str) -> None:
        for name in names:
            site, kind = name.split(".")
            arguments = ["instance", "--id", kind] if kind.isdigit() else [kind]
            command = [str(self.binaries[site]), *arguments, "--site", site, f"--config={self.config_file}"]
            with (self.directory / f"{name}.log").open("a") as log:
                process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
            self.processes[name] = process
            self.stack.callback(kill_process_group, process)

    def stop_processes(self, *names: str) -> None:
        """Signals the whole process group, as systemd does."""
        for name in names:
            if self.processes[name].poll() is None:
                os.killpg(self.processes[name].pid, signal.SIGTERM)
            self.processes[name].wait(60)

    def crash_and_restart(self, name: str) -> None:
        kill_process_group(self.processes[name])
        self.start_processes(name)

    def execute_statement(self, instance: str, statement: str, timeout: float = 60.0) -> Any:
        """Repeats the idempotent `statement` until it succeeds, and returns its rows."""
        options = {"sslmode": "verify-full", "sslrootcert": self.directory / "credentials" / "ca.crt"}

        def try_statement() -> list[Any]:
            with open_connection(self.get_endpoint(instance), self.credentials, **options) as connection:
                cursor = connection.execute(statement)
                return [cursor.fetchall() if cursor.description else None]

        return wait_until(try_statement, f"{statement} on {instance}", timeout, ignored=(psycopg.Error,))[0]

    def insert_row(self, instance: str, row_id: int) -> None:
        self.execute_statement(instance, "CREATE TABLE IF NOT EXISTS receipts (id integer PRIMARY KEY)")
        self.execute_statement(instance, f"INSERT INTO receipts VALUES ({row_id}) ON CONFLICT DO NOTHING")

    def wait_for_rows(self, instance: str, expected_ids: Sequence[int]) -> None:
        wait_until(
            lambda: self.execute_statement(instance, "SELECT id FROM receipts ORDER BY id")
            == [(row_id,) for row_id in expected_ids],
            f"rows {expected_ids} on {instance}",
        )
