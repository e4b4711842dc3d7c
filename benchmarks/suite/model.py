"""The types that cases, systems and measurements share."""

import abc
import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable, ContextManager

import psycopg
from harness import Endpoint, open_connection

# The report of `redoguard bench --json`, or one like it. "figures" has the texts of the summary line.
Report = dict[str, Any]

DEFAULT_ACCOUNT_COUNT = 10_000_000


@dataclass(frozen=True)
class Case:
    measure: Callable[["Run"], Report]
    bench_options: str = ""
    duration: float = 5
    # Lower for cases whose figures do not depend on the last millisecond of latency.
    max_warmup: float = 15
    # By Little's law, the connections must cover rate * latency.
    rate_per_connection: int = 40
    connection_count: int | None = None
    instance_count: int = 4
    # Adds a third site in the city, with the list of standbys a,b,d.
    has_site_d: bool = False
    # Further options of `redoguard dev up`.
    cluster_options: str = ""
    # Divides the number of accounts.
    account_divisor: int = 1
    # False if the case leaves a fault behind, or reads a figure that earlier cases would change.
    can_share_cluster: bool = True
    runs_on_postgresql: bool = True
    # For PostgreSQL, if `cluster_options` limits the cache.
    shared_buffers: str | None = None


class System(abc.ABC):
    """Running sites a, b and c with loaded accounts; a is the primary and b the synchronous standby."""

    endpoints: list[Endpoint]
    environment: dict[str, str]
    directory: Path

    def get_endpoints(self, site: str) -> list[Endpoint]:
        return [endpoint for endpoint in self.endpoints if endpoint.site == site]

    def connect(self, site: str = "a", index: int = 0) -> psycopg.Connection[Any]:
        endpoints = self.get_endpoints(site)
        return open_connection(endpoints[index % len(endpoints)], self.environment)

    def fetch_row(self, query: str, site: str = "a") -> tuple[Any, ...]:
        with self.connect(site) as connection:
            return tuple(connection.execute(query).fetchall()[0])

    def prepare_payment_tables(self) -> None:
        """Tunes the empty payment tables."""

    def list_process_ids(self) -> dict[str, int]:
        """The server processes whose CPU time is measured, by name."""
        return {}

    def list_proxy_process_ids(self) -> dict[str, int]:
        return {}

    def make_client_launcher(self) -> list[str]:
        """A command prefix that keeps a client off the cores of polling threads; empty if none polls."""
        return []

    @abc.abstractmethod
    def list_redo_sizes(self) -> list[int]:
        """A counter of the written bytes for each redo stream of site a."""

    @abc.abstractmethod
    def wait_until_idle(self) -> None:
        """Returns when every site has applied and checkpointed every earlier commit."""

    @abc.abstractmethod
    def hold_apply(self) -> ContextManager[list[Endpoint]]:
        """Within the context, site c stores the redo of the yielded endpoints without applying it."""

    @abc.abstractmethod
    def get_position_queries(self) -> tuple[str, str]:
        """Queries for the commit position of a primary and for the applied position of a standby."""

    @abc.abstractmethod
    def get_applied_size(self) -> int:
        """A counter of the redo bytes that site c has applied."""


@dataclass(frozen=True)
class Run:
    case: Case
    system: System
    rate: int  # 0: a closed loop.
    warmup: float
    duration: float
    connection_count: int
    bench_options: str
    output_stem: Path
    account_count: int
    max_disk_size: float
    backup_directory: Path

    def scale_count(self, row_count: int) -> int:
        """`row_count` applies to the default number of accounts."""
        return max(row_count * self.account_count * self.case.account_divisor // DEFAULT_ACCOUNT_COUNT, 10)

    def get_file(self, suffix: str) -> Path:
        return self.output_stem.with_name(self.output_stem.name + suffix)


def measure_disk_size(directory: Path, pattern: str = "*") -> int:
    size = sum(json.loads(file.read_text())["used_bytes"] for file in directory.glob("*.volume"))
    for file in directory.rglob(pattern):
        try:
            size += file.stat().st_blocks * 512
        except FileNotFoundError:
            continue
    return size
