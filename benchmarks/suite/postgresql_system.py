"""Starts PostgreSQL with a synchronous and an asynchronous standby behind RedoGuard's link proxy."""

import contextlib
import os
import subprocess
from pathlib import Path
from typing import Iterator

from harness import Endpoint, PostgresServer, get_binary_path, wait_until
from harness.ports import reserve_ports
from harness.postgres import create_server_directory

from suite.model import System
from suite.payments import ACCOUNT_KEY_COLUMN, load_tables

ROUND_TRIPS = {"b": "2ms", "c": "30ms"}
# Creating a segment of 16 MiB delays commits, so each site gets this many to recycle before the first case.
PREALLOCATED_SEGMENT_COUNT = 128


def get_tuned_settings(shared_buffers: str | None) -> dict[str, object]:
    """Durability equals RedoGuard's: a commit waits for the local flush and the synchronous standby's."""
    memory_size = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return {
        "fsync": "on",
        "full_page_writes": "on",
        "synchronous_commit": "on",
        "shared_buffers": shared_buffers or f"{memory_size // 8 // 2**20}MB",
        "maintenance_work_mem": "1GB",
        "max_connections": 1100,
        "wal_buffers": "256MB",
        # No checkpoint, and so no second round of full-page writes, falls into a short run.
        "max_wal_size": "16GB",
        "min_wal_size": "4GB",
        "checkpoint_timeout": "30min",
        "jit": "off",
        # Otherwise pruning of hot accounts cancels the lag queries or delays replay.
        "hot_standby_feedback": "on",
    }


class PostgresSystem(System):
    def __init__(self, servers: list[PostgresServer]) -> None:
        self.endpoints = [server.endpoint for server in servers]
        self.environment = dict(servers[0].environment)
        self.directory = servers[0].data_directory.parent

    def execute_statement(self, statement: str, site: str = "a") -> None:
        with self.connect(site) as connection:
            connection.execute(statement)

    def wait_for_standbys(self, column: str) -> None:
        (position,) = self.fetch_row("SELECT pg_current_wal_flush_lsn()")
        query = f"SELECT count(*) = 2 FROM pg_stat_replication WHERE {column} >= '{position}'"
        with self.connect() as connection:
            wait_until(lambda: connection.execute(query).fetchall()[0][0], "both standbys", timeout=300)

    def prepare_payment_tables(self) -> None:
        with self.connect() as connection:
            query = "SELECT tablename FROM pg_tables WHERE tablename LIKE 'payments%'"
            for (table,) in connection.execute(query).fetchall():
                # The messages are random, so an attempt to compress them would only cost time.
                connection.execute(f"ALTER TABLE {table} ALTER COLUMN message SET STORAGE PLAIN")

    def wait_until_idle(self) -> None:
        self.execute_statement("VACUUM")
        self.execute_statement("CHECKPOINT")
        self.wait_for_standbys("replay_lsn")
        for site in ROUND_TRIPS:
            self.execute_statement("CHECKPOINT", site)
        # Logs each page's image now; otherwise a short run would pay for a whole interval's.
        self.execute_statement("UPDATE accounts SET balance = balance WHERE account_id % 100 = 0")
        if self.fetch_row("SELECT to_regclass('pgbench_accounts')") != (None,):
            self.execute_statement("UPDATE pgbench_accounts SET abalance = abalance WHERE aid % 50 = 0")
        self.wait_for_standbys("replay_lsn")

    @contextlib.contextmanager
    def hold_apply(self) -> Iterator[list[Endpoint]]:
        self.execute_statement("SELECT pg_wal_replay_pause()", "c")
        # The same WAL arises much sooner if row locks are not held across the round trip.
        self.environment["PGOPTIONS"] = "-c synchronous_commit=off"
        try:
            yield self.get_endpoints("a")
            self.wait_for_standbys("flush_lsn")
        finally:
            del self.environment["PGOPTIONS"]
            self.execute_statement("SELECT pg_wal_replay_resume()", "c")

    def get_position_queries(self) -> tuple[str, str]:
        return "SELECT pg_current_wal_flush_lsn() - '0/0'", "SELECT pg_last_wal_replay_lsn() - '0/0'"

    def list_redo_sizes(self) -> list[int]:
        return [int(self.fetch_row(self.get_position_queries()[0])[0])]

    def get_applied_size(self) -> int:
        return int(self.fetch_row(self.get_position_queries()[1], "c")[0])


@contextlib.contextmanager
def run_proxy(listen_port: int, target_port: int, round_trip: str) -> Iterator[None]:
    addresses = ["--listen", f"127.0.0.1:{listen_port}", "--target", f"127.0.0.1:{target_port}"]
    with subprocess.Popen([str(get_binary_path()), "dev", "proxy", *addresses, "--rtt", round_trip]) as proxy:
        try:
            yield
        finally:
            proxy.kill()


def start_primary(primary: PostgresServer, account_count: int, shared_buffers: str | None) -> None:
    primary.create_primary()
    primary.append_settings(get_tuned_settings(shared_buffers))
    primary.start_server()
    with primary.connect() as connection:
        # The free space lets every update of a balance stay on its page.
        connection.execute(
            f"CREATE TABLE accounts ({ACCOUNT_KEY_COLUMN}, balance bigint NOT NULL) "
            "WITH (fillfactor = 90)"
        )
        load_tables([primary.endpoint], primary.environment, f"--accounts {account_count}")
        connection.execute("VACUUM (FREEZE, ANALYZE)")


@contextlib.contextmanager
def start_postgresql(
    bin_directory: Path, parent_directory: Path, account_count: int, shared_buffers: str | None
) -> Iterator[PostgresSystem]:
    with contextlib.ExitStack() as stack:
        base_port = stack.enter_context(reserve_ports())
        directory = stack.enter_context(create_server_directory(parent_directory))
        servers = [
            PostgresServer(directory / site, base_port + index, bin_directory)
            for index, site in enumerate("abc")
        ]
        for server in servers:
            stack.callback(server.kill_server)
        primary, *standbys = servers
        start_primary(primary, account_count, shared_buffers)
        with primary.connect() as connection:
            for standby in standbys:
                site, proxy_port = standby.endpoint.name, standby.endpoint.port + len(servers)
                stack.enter_context(run_proxy(proxy_port, primary.endpoint.port, ROUND_TRIPS[site]))
                connection.execute("SELECT pg_create_physical_replication_slot(%s, true)", [site])
                standby.create_standby(primary, proxy_port)
                standby.append_settings({"primary_slot_name": site})
                standby.start_server()
            for _ in range(PREALLOCATED_SEGMENT_COUNT):
                connection.execute("SELECT pg_logical_emit_message(false, 'segment', ''), pg_switch_wal()")
            connection.execute("ALTER SYSTEM SET synchronous_standby_names = 'b'")
            connection.execute("SELECT pg_reload_conf()")
        system = PostgresSystem(servers)
        system.wait_until_idle()
        if system.fetch_row("SELECT sync_state FROM pg_stat_replication WHERE application_name = 'b'") != (
            "sync",
        ):
            raise RuntimeError("PostgreSQL's standby b is not synchronous")
        os.sync()
        yield system
