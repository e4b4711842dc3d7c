"""The example clients, with multi-host connection strings, pay exactly once across a failover."""

import contextlib
import subprocess
import sys

from drivers.clients import (
    JAVA_COMMAND, check_balances_match_payments, create_payment_schema, get_client_environment,
)
from harness import REPOSITORY_DIRECTORY, Cluster, wait_until

EXAMPLES_DIRECTORY = REPOSITORY_DIRECTORY / "examples"
PAYMENT_COUNT = 300  # Per client.


def test_examples_survive_failover_with_unknown_outcomes(cluster: Cluster) -> None:
    create_payment_schema(cluster, account_count=3)
    hosts = ",".join(endpoint.address for endpoint in cluster.endpoints.values())
    address = f"postgresql://{hosts}/{cluster.environment['PGDATABASE']}"
    commands = [
        [sys.executable, EXAMPLES_DIRECTORY / "payment_client.py", address],
        [*JAVA_COMMAND, EXAMPLES_DIRECTORY / "PaymentClient.java", "jdbc:" + address],
    ]
    with contextlib.ExitStack() as stack:
        clients = []
        for command in commands:
            client = subprocess.Popen(
                list(map(str, command)), env=get_client_environment(cluster, "a.1"), text=True,
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
            )
            clients.append(stack.enter_context(client))
            stack.callback(client.kill)

        def send_payments(numbers: range) -> None:
            for index, client in enumerate(clients):
                assert client.stdin
                for number in numbers:
                    client.stdin.write(f"{2 * number + index} {1 + index} 3 {1 + number}\n")
                client.stdin.flush()

        send_payments(range(PAYMENT_COUNT // 2))
        wait_until(lambda: len(check_balances_match_payments(cluster, "a.2")) == PAYMENT_COUNT)
        # The next commits end with an unknown outcome or are refused.
        cluster.run_dev("link", "a", "b", "--cut")
        send_payments(range(PAYMENT_COUNT // 2, PAYMENT_COUNT))
        for client in clients:
            assert client.stderr
            assert any("08007" in line or "57P03" in line for line in client.stderr)
        cluster.run_dev("kill", "a")
        cluster.run_command("failover", "--to", "b")
        for index, client in enumerate(clients):
            output, errors = client.communicate(timeout=300)
            assert client.returncode == 0, errors
            assert output.splitlines() == [f"paid {2 * number + index}" for number in range(PAYMENT_COUNT)]
    assert check_balances_match_payments(cluster, "b.1") == list(range(2 * PAYMENT_COUNT))
