"""Runs unmodified client programs against a cluster."""

import subprocess
from pathlib import Path
from typing import Mapping

from harness import REPOSITORY_DIRECTORY, Cluster
from harness.program import get_clean_environment
from harness.waiting import TIMEOUT_SCALE

JDBC_DRIVER = Path("/usr/share/java/postgresql.jar")
# Followed by a source file, which Java compiles in memory.
JAVA_COMMAND = ("java", "-cp", JDBC_DRIVER)


def get_client_environment(cluster: Cluster, instance: str) -> dict[str, str]:
    endpoint = cluster.endpoints[instance]
    address = {"PGHOST": endpoint.host, "PGPORT": str(endpoint.port)}
    return get_clean_environment() | cluster.environment | address


def run_client(
    cluster: Cluster,
    *command: object,
    instance: str = "a.1",
    input_text: str = "",
    environment: Mapping[str, str] | None = None,
    check: bool = True,
) -> subprocess.CompletedProcess[str]:
    """Runs `command` with the PG* variables of `instance`; with `check`, it must exit with status 0."""
    result = subprocess.run(
        list(map(str, command)),
        env=get_client_environment(cluster, instance) | dict(environment or {}),
        input=input_text,
        capture_output=True,
        text=True,
        timeout=300 * TIMEOUT_SCALE,
    )
    assert not check or result.returncode == 0, result.stdout + result.stderr
    return result


def create_payment_schema(cluster: Cluster, account_count: int) -> None:
    """Replaces the tables accounts and payments; every balance is 0."""
    with cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS accounts, payments")
        connection.execute((REPOSITORY_DIRECTORY / "workloads" / "schema.sql").read_bytes())
        connection.execute((REPOSITORY_DIRECTORY / "examples" / "post_payment.sql").read_bytes())
        with connection.cursor().copy("COPY accounts FROM STDIN") as copy:
            for account_id in range(1, account_count + 1):
                copy.write_row((account_id, 0))


def check_balances_match_payments(cluster: Cluster, instance: str) -> list[int]:
    """Returns the identifiers of all payments."""
    with cluster.connect(instance) as connection, connection.transaction():
        actual_balances = dict(connection.execute("SELECT account_id, balance FROM accounts").fetchall())
        query = "SELECT payment_id, debtor_id, creditor_id, amount FROM payments ORDER BY payment_id"
        payments = connection.execute(query).fetchall()
    expected_balances = dict.fromkeys(actual_balances, 0)
    for _, debtor_id, creditor_id, amount in payments:
        expected_balances[debtor_id] -= amount
        expected_balances[creditor_id] += amount
    assert actual_balances == expected_balances
    return [payment[0] for payment in payments]
