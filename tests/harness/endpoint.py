from dataclasses import dataclass
from typing import Any, Mapping

import psycopg


@dataclass(frozen=True)
class Endpoint:
    name: str  # Such as "a.2".
    host: str
    port: int

    @property
    def site(self) -> str:
        return self.name.partition(".")[0]

    @property
    def address(self) -> str:
        return f"{self.host}:{self.port}"


def parse_endpoints(site: str, addresses: str) -> list[Endpoint]:
    """Parses the comma-separated host:port list of one site; instances are numbered from 1."""
    parts = (address.rpartition(":") for address in addresses.split(","))
    return [Endpoint(f"{site}.{number}", host, int(port)) for number, (host, _, port) in enumerate(parts, 1)]


def open_connection(
    endpoint: Endpoint, environment: Mapping[str, str], **options: Any
) -> psycopg.Connection[Any]:
    """Connects in autocommit mode with the PG* credentials of `environment`; `options` go to psycopg."""
    defaults: dict[str, Any] = {
        "host": endpoint.host,
        "port": endpoint.port,
        "user": environment.get("PGUSER"),
        "password": environment.get("PGPASSWORD"),
        "dbname": environment.get("PGDATABASE"),
        "gssencmode": "disable",
        "connect_timeout": 10,
        "autocommit": True,
    }
    return psycopg.connect(**(defaults | options))
