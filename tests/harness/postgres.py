import contextlib
import os
import secrets
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any, Iterator, Mapping

import psycopg

from harness.endpoint import Endpoint, open_connection
from harness.ports import reserve_ports
from harness.program import get_clean_environment

DEBIAN_BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
# PostgreSQL refuses to run as root.
SERVER_USER = "postgres" if os.geteuid() == 0 else None


class PostgresServer:
    """A PostgreSQL server on loopback with the C collation, UTF-8 and the time zone UTC."""

    def __init__(self, data_directory: Path, port: int, bin_directory: Path = DEBIAN_BIN_DIRECTORY) -> None:
        self.data_directory = data_directory
        self.bin_directory = bin_directory
        self.endpoint = Endpoint(data_directory.name, "127.0.0.1", port)
        self.environment = {
            "PGUSER": "postgres",
            "PGPASSWORD": secrets.token_hex(16),
            "PGDATABASE": "postgres",
        }

    def run_program(self, name: str, *arguments: object, check: bool = True) -> None:
        result = subprocess.run(
            [str(self.bin_directory / name), "-D", str(self.data_directory), *map(str, arguments)],
            env=get_clean_environment() | self.environment,
            user=SERVER_USER,
            cwd=self.data_directory.parent,
            capture_output=True,
            text=True,
        )
        if check and result.returncode != 0:
            raise RuntimeError(f"{name}: exit status {result.returncode}\n{result.stdout}{result.stderr}")

    def create_primary(self) -> None:
        password_file = self.data_directory.with_suffix(".password")
        password_file.write_text(self.environment["PGPASSWORD"])
        self.run_program(
            "initdb",
            "--username=postgres",
            "--auth=scram-sha-256",
            f"--pwfile={password_file}",
            "--locale=C",
            "--encoding=UTF8",
            "--no-sync",
        )

    def create_standby(self, primary: "PostgresServer", replication_port: int | None = None) -> None:
        """Copies `primary`. The standby's application_name is the name of its data directory."""
        self.environment = primary.environment
        self.run_program("pg_basebackup", "-h", "127.0.0.1", "-p", primary.endpoint.port, "--checkpoint=fast")
        (self.data_directory / "standby.signal").touch()
        self.append_settings(
            {
                "primary_conninfo": f"host=127.0.0.1 port={replication_port or primary.endpoint.port} "
                f"user=postgres password={self.environment['PGPASSWORD']} "
                f"application_name={self.endpoint.name}",
                "synchronous_standby_names": "",
            }
        )

    def append_settings(self, settings: Mapping[str, object]) -> None:
        with (self.data_directory / "postgresql.conf").open("a") as file:
            file.writelines(f"{name} = '{value}'\n" for name, value in settings.items())

    def start_server(self) -> None:
        self.append_settings(
            {
                "port": self.endpoint.port,
                "listen_addresses": self.endpoint.host,
                "unix_socket_directories": "",
                "timezone": "UTC",
            }
        )
        self.run_program("pg_ctl", "start", "--wait", "--log", self.data_directory.with_suffix(".log"))

    def kill_server(self) -> None:
        self.run_program("pg_ctl", "stop", "--mode=immediate", check=False)

    def connect(self, **options: Any) -> psycopg.Connection[Any]:
        return open_connection(self.endpoint, self.environment, **options)


@contextlib.contextmanager
def create_server_directory(parent_directory: Path | None = None) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="redoguard-postgres-", dir=parent_directory) as directory:
        if SERVER_USER:
            shutil.chown(directory, SERVER_USER)
        yield Path(directory)


@contextlib.contextmanager
def run_postgres(standby_count: int = 0) -> Iterator[list[PostgresServer]]:
    """Yields a primary and its standbys, of which the first is synchronous. Nothing is flushed to disk."""
    with contextlib.ExitStack() as stack:
        base_port = stack.enter_context(reserve_ports())
        directory = stack.enter_context(create_server_directory())
        servers = [
            PostgresServer(directory / f"server{index}", base_port + index)
            for index in range(1 + standby_count)
        ]
        primary = servers[0]
        for server in servers:
            stack.callback(server.kill_server)
            if server is primary:
                server.create_primary()
                server.append_settings(
                    {
                        # It would take locks and change query plans at arbitrary times.
                        "autovacuum": "off",
                        "fsync": "off",
                        "max_connections": 200,
                        "synchronous_standby_names": "server1" if standby_count else "",
                    }
                )
            else:
                server.create_standby(primary)
            server.start_server()
        yield servers
