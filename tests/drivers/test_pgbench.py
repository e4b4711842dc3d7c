import re

import psycopg
import pytest

from drivers.clients import check_balances_match_payments, create_payment_schema, run_client
from harness import REPOSITORY_DIRECTORY, Cluster

CLIENT_COUNT = 4
TRANSACTION_COUNT = 25  # Per client.
SIZE_ARGUMENTS = ("--client", CLIENT_COUNT, "--transactions", TRANSACTION_COUNT)


def get_processed_count(output: str) -> int:
    return int(re.findall(r"actually processed: (\d+)", output)[0])


@pytest.fixture(scope="module")
def initialized_cluster(shared_cluster: Cluster) -> Cluster:
    run_client(shared_cluster, "pgbench", "--initialize", "--scale=1")
    return shared_cluster


def test_initialization_loads_tables_with_primary_keys(initialized_cluster: Cluster) -> None:
    with initialized_cluster.connect("a.3") as connection:
        assert connection.execute("SELECT count(*) FROM pgbench_accounts").fetchone() == (100000,)
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO pgbench_accounts (aid) VALUES (7)")


@pytest.mark.parametrize("protocol", ["simple", "extended", "prepared"])
@pytest.mark.parametrize("script", ["tpcb-like", "simple-update", "select-only"])
def test_builtin_script(initialized_cluster: Cluster, script: str, protocol: str) -> None:
    with initialized_cluster.connect("a.4") as connection:
        def fetch_sum(column: str, table: str) -> int:
            return connection.execute(f"SELECT sum({column}) FROM pgbench_{table}").fetchall()[0][0] or 0

        account_sum, branch_sum = fetch_sum("abalance", "accounts"), fetch_sum("bbalance", "branches")
        result = run_client(
            initialized_cluster, "pgbench", "--builtin", script, "--protocol", protocol, "--max-tries=20",
            *SIZE_ARGUMENTS, instance="a.2",
        )
        assert get_processed_count(result.stdout) == CLIENT_COUNT * TRANSACTION_COUNT
        # pgbench truncates the history before each run.
        delta_sum = fetch_sum("delta", "history")
        expected_history_count = 0 if script == "select-only" else CLIENT_COUNT * TRANSACTION_COUNT
        assert fetch_sum("1", "history") == expected_history_count
        assert fetch_sum("abalance", "accounts") - account_sum == delta_sum
        assert fetch_sum("bbalance", "branches") - branch_sum == (delta_sum if script == "tpcb-like" else 0)


def test_payment_script_on_every_primary_instance(shared_cluster: Cluster) -> None:
    create_payment_schema(shared_cluster, account_count=100)
    endpoints = shared_cluster.get_endpoints("a")
    for run_id, endpoint in enumerate(endpoints):
        result = run_client(
            shared_cluster, "pgbench", "--no-vacuum", "--protocol=prepared", *SIZE_ARGUMENTS,
            "--file", REPOSITORY_DIRECTORY / "workloads" / "payment.pgbench", "-Daccount_count=100",
            "-Dskewed=1", f"-Drun_id={run_id}", "-Dsequence=0", "-Dmessage=" + "m" * 4000,
            instance=endpoint.name,
        )
        assert get_processed_count(result.stdout) == CLIENT_COUNT * TRANSACTION_COUNT
    payment_ids = check_balances_match_payments(shared_cluster, "a.1")
    assert len(payment_ids) == len(endpoints) * CLIENT_COUNT * TRANSACTION_COUNT
