#!/usr/bin/python3
"""Runs `redoguard bench` against PostgreSQL with a synchronous and an asynchronous standby behind link
delays.

Each further argument is the options of one run, as in "--rate 1000 --distribution zipf".
"""

import argparse
import contextlib
import os
import shlex
import subprocess
import sys
from pathlib import Path
from typing import Iterator

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import PostgresServer, get_binary_path, wait_until  # noqa: E402
from harness.ports import reserve_ports  # noqa: E402
from harness.postgres import DEBIAN_BIN_DIRECTORY, create_server_directory  # noqa: E402
from harness.program import get_clean_environment  # noqa: E402


def get_tuned_settings(shared_buffers: str) -> dict[str, object]:
    """Durability equals RedoGuard's: a commit waits for the local flush and the synchronous
    standby's flush.
    """
    return {
        "fsync": "on",
        "full_page_writes": "on",
        "synchronous_commit": "on",
        "shared_buffers": shared_buffers,
        "max_connections": 1100,
        "wal_buffers": "256MB",
        # No checkpoint, and so no second round of full-page writes, falls into a short run.
        "max_wal_size": "16GB",
        "checkpoint_timeout": "30min",
        "wal_keep_size": "1GB",
        "jit": "off",
        # Otherwise pruning of hot accounts cancels the lag queries or delays replay.
        "hot_standby_feedback": "on",
    }


@contextlib.contextmanager
def run_proxy(listen_port: int, target_port: int, round_trip: str) -> Iterator[None]:
    addresses = ["--listen", f"127.0.0.1:{listen_port}", "--target", f"127.0.0.1:{target_port}"]
    with subprocess.Popen([str(get_binary_path()), "dev", "proxy", *addresses, "--rtt", round_trip]) as proxy:
        try:
            yield
        finally:
            proxy.kill()


def wait_for_standbys(primary: PostgresServer) -> None:
    query = "SELECT count(*) = 2 FROM pg_stat_replication WHERE replay_lsn >= pg_current_wal_flush_lsn()"
    with primary.connect() as connection:
        wait_until(lambda: connection.execute(query).fetchall()[0][0], "both standbys", timeout=1800)


@contextlib.contextmanager
def run_servers(arguments: argparse.Namespace) -> Iterator[list[PostgresServer]]:
    with contextlib.ExitStack() as stack:
        base_port = stack.enter_context(reserve_ports())
        directory = stack.enter_context(create_server_directory(arguments.data_directory))
        servers = [
            PostgresServer(directory / site, base_port + index, arguments.bin_directory)
            for index, site in enumerate("abc")
        ]
        for server in servers:
            stack.callback(server.kill_server)
        primary, *standbys = servers
        primary.create_primary()
        primary.append_settings(
            get_tuned_settings(arguments.shared_buffers) | {"synchronous_standby_names": "b"}
        )
        primary.start_server()
        for standby, round_trip in zip(standbys, (arguments.sync_rtt, arguments.async_rtt)):
            proxy_port = standby.endpoint.port + len(servers)
            stack.enter_context(run_proxy(proxy_port, primary.endpoint.port, round_trip))
            standby.create_standby(primary, proxy_port)
            standby.append_settings({"primary_slot_name": standby.endpoint.name})
            with primary.connect() as connection:
                connection.execute(
                    "SELECT pg_create_physical_replication_slot(%s, true)", [standby.endpoint.name]
                )
            standby.start_server()
        yield servers


def run_benchmark(servers: list[PostgresServer], options: list[str], report_file: Path) -> bool:
    """Starts from freshly loaded and analyzed tables, a checkpoint, and standbys that have caught up."""
    primary = servers[0]
    endpoints = ",".join(server.endpoint.address for server in servers)
    command = [
        str(get_binary_path()),
        "bench",
        "--endpoints",
        endpoints,
        "--standby-connections",
        "0",
        *options,
    ]
    if "--connections" not in options:
        command += ["--connections", "256"]
    environment = get_clean_environment() | primary.environment
    wait_for_standbys(primary)
    subprocess.run([*command, "--load-only"], env=environment, check=True)
    with primary.connect() as connection:
        tables = connection.execute(
            "SELECT tablename FROM pg_tables WHERE tablename LIKE 'payments%'"
        ).fetchall()
        for (table,) in tables:
            connection.execute(f"TRUNCATE {table}")
            # The messages are random, so an attempt to compress them would only cost time.
            connection.execute(f"ALTER TABLE {table} ALTER COLUMN message SET STORAGE PLAIN")
        connection.execute("VACUUM ANALYZE accounts")
        connection.execute("CHECKPOINT")
    wait_for_standbys(primary)
    with report_file.open("w") as report:
        return subprocess.run([*command, "--json"], env=environment, stdout=report).returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("output_directory", type=Path, help="receives postgresql-N.json for each run")
    parser.add_argument("runs", nargs="+", metavar="OPTIONS")
    parser.add_argument(
        "--bin-directory", type=Path, default=DEBIAN_BIN_DIRECTORY, help="default: %(default)s"
    )
    parser.add_argument("--data-directory", type=Path, default=Path("/var/tmp"), help="default: %(default)s")
    parser.add_argument("--sync-rtt", default="2ms")
    parser.add_argument("--async-rtt", default="30ms")
    memory_size = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    parser.add_argument(
        "--shared-buffers", default=f"{memory_size // 8 // 2**20}MB", help="default: memory/8"
    )
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    subprocess.run([arguments.bin_directory / "postgres", "--version"], check=True)
    with run_servers(arguments) as servers:
        results = [
            run_benchmark(
                servers, shlex.split(options), arguments.output_directory / f"postgresql-{number}.json"
            )
            for number, options in enumerate(arguments.runs, 1)
        ]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
