"""The example clients pay exactly once across a failover: with multi-host connection strings, and through
HAProxy, PgBouncer and HikariCP.
"""

import contextlib
import os
import re
import subprocess
import sys
from pathlib import Path
from typing import Callable

import psycopg
import pytest

from drivers.clients import (
    JAVA_COMMAND, JDBC_DRIVER, check_balances_match_payments, create_payment_schema, get_client_environment,
    run_client,
)
from drivers.proxies import EXAMPLES_DIRECTORY, run_proxies
from harness import REPOSITORY_DIRECTORY, Cluster, wait_until
from harness.postgres import run_postgres


def format_multi_host_address(cluster: Cluster) -> str:
    hosts = ",".join(endpoint.address for endpoint in cluster.endpoints.values())
    return f"postgresql://{hosts}/{cluster.environment['PGDATABASE']}"


def test_examples_survive_failover_with_unknown_outcomes(cluster: Cluster) -> None:
    address = format_multi_host_address(cluster)
    check_payments_through_failover(cluster, 300, [
        [sys.executable, EXAMPLES_DIRECTORY / "payment_client.py", address],
        [*JAVA_COMMAND, EXAMPLES_DIRECTORY / "PaymentClient.java", "jdbc:" + address],
    ])


def test_recipes_survive_failover(start_cluster: Callable[..., Cluster], output_directory: Path) -> None:
    libraries = [JDBC_DRIVER.with_name(f"{name}.jar") for name in ("HikariCP", "slf4j-api", "slf4j-nop")]
    class_path = ":".join(map(str, [output_directory, JDBC_DRIVER, *libraries]))
    sources = EXAMPLES_DIRECTORY.glob("*.java")
    subprocess.run(["javac", "-cp", class_path, "-d", output_directory, *sources], check=True)
    settings = {"client_tls": True, "certificate_names": '["db.example"]'}
    cluster = start_cluster(instance_count=2, settings=settings)
    with run_proxies(cluster) as (haproxy_port, pgbouncer_port):
        check_cancellation_through_haproxy(cluster, haproxy_port)
        haproxy_address = (
            f"host=db.example hostaddr=127.0.0.1 port={haproxy_port} sslmode=verify-full "
            f"sslrootcert='{next(cluster.directory.rglob('ca.crt'))}'"
        )
        pgbouncer_address = f"jdbc:postgresql://127.0.0.1:{pgbouncer_port}/redoguard?prepareThreshold=0"
        check_payments_through_failover(cluster, 40, [
            [sys.executable, EXAMPLES_DIRECTORY / "payment_client.py", haproxy_address],
            ["java", "-cp", class_path, "PaymentClient", pgbouncer_address],
            ["java", "-cp", class_path, "PooledPaymentClient", "jdbc:" + format_multi_host_address(cluster)],
        ])


def test_python_example_leaves_a_paused_instance(
    start_cluster: Callable[..., Cluster], monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster(instance_count=2)
    create_payment_schema(cluster, account_count=2)
    monkeypatch.chdir(EXAMPLES_DIRECTORY)
    program = "import payment_client as client; client.RESPONSE_TIMEOUT_SECONDS = 3; client.main()"
    with subprocess.Popen(
        [sys.executable, "-B", "-c", program, format_multi_host_address(cluster)], text=True,
        env=get_client_environment(cluster, "a.1"), stdin=subprocess.PIPE, stdout=subprocess.PIPE,
    ) as client:
        try:
            assert client.stdin and client.stdout
            print("1 1 2 5", file=client.stdin, flush=True)
            assert client.stdout.readline() == "paid 1\n"
            cluster.run_dev("pause", "a.1")
            assert client.communicate("2 1 2 5\n", timeout=90)[0] == "paid 2\n"
        finally:
            client.kill()


@pytest.mark.parametrize("language", ["python", "java"])
def test_examples_reject_invalid_payments_without_a_change(shared_cluster: Cluster, language: str) -> None:
    create_payment_schema(shared_cluster, account_count=2)
    address = format_multi_host_address(shared_cluster)
    command: list[object] = [sys.executable, EXAMPLES_DIRECTORY / "payment_client.py", address]
    if language == "java":
        command = [*JAVA_COMMAND, EXAMPLES_DIRECTORY / "PaymentClient.java", "jdbc:" + address]
    expected_errors = {
        "2 1 999 40": "account_id=999 does not exist",
        "3 998 1 40": "account_id=998 does not exist",
        "1 1 2 6": "payment_id=1 belongs to another payment",
        "4 1 2 -5": "payments_amount_check",
        "5 1 2": "expected PAYMENT_ID",
        "6 1 2 4.50": "4.50",
    }
    lines = ["\ufeff1 1 2 5", *expected_errors, "", "1 1 2 5", "7 2 1 3"]
    result = run_client(shared_cluster, *command, input_text="\r\n".join(lines), check=False)
    assert (result.returncode, result.stdout) == (1, "paid 1\npaid 1\npaid 7\n"), result.stderr
    for line_number, expected_error in enumerate(expected_errors.values(), 2):
        assert re.search(f"rejected line {line_number}: .*{expected_error}", result.stderr)
    assert check_balances_match_payments(shared_cluster, "a.1") == [1, 7]


def test_examples_retry_transient_errors() -> None:
    with run_postgres() as (server,), server.connect() as connection:
        connection.execute((REPOSITORY_DIRECTORY / "workloads" / "schema.sql").read_bytes())
        connection.execute((EXAMPLES_DIRECTORY / "post_payment.sql").read_bytes())
        connection.execute("""
            INSERT INTO accounts VALUES (1, 0), (2, 0);
            CREATE SEQUENCE attempts;
            CREATE FUNCTION fail_attempt() RETURNS trigger LANGUAGE plpgsql AS $$
            DECLARE state text := (ARRAY['40001', '72000', '53200'])[nextval('attempts') % 4];
            BEGIN
              IF state IS NOT NULL THEN RAISE USING ERRCODE = state; END IF;
              RETURN NEW;
            END $$;
            CREATE TRIGGER fail_attempt BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION fail_attempt()
        """)
        address = f"postgresql://{server.endpoint.address}/{server.environment['PGDATABASE']}"
        commands: list[list[object]] = [
            [sys.executable, EXAMPLES_DIRECTORY / "payment_client.py", address],
            [*JAVA_COMMAND, EXAMPLES_DIRECTORY / "PaymentClient.java", "jdbc:" + address],
        ]
        for payment_id, command in enumerate(commands):
            result = subprocess.run(
                list(map(str, command)), input=f"{payment_id} 1 2 5\n", text=True, capture_output=True,
                env={**os.environ, "PGPASSWORD": "", **server.environment}, timeout=300,
            )
            assert result.stdout == f"paid {payment_id}\n", result.stderr
            assert "sqlstate=72000" in result.stderr and "sqlstate=53200" in result.stderr


def check_cancellation_through_haproxy(cluster: Cluster, port: int) -> None:
    """HAProxy sends the CancelRequest to the instance that does not have the session."""
    session = wait_until(
        lambda: cluster.connect(port=port, target_session_attrs="read-write"),
        ignored=(psycopg.OperationalError,),
    )
    with session:
        session.pgconn.send_query(f"SELECT wait_for_scn({2 ** 62})".encode())

        def cancel_query() -> bool:
            session.cancel()
            session.pgconn.consume_input()
            return not session.pgconn.is_busy()

        wait_until(cancel_query)
        [result] = iter(session.pgconn.get_result, None)
        assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"57014"


def check_payments_through_failover(
    cluster: Cluster, payment_count: int, commands: list[list[object]]
) -> None:
    """Each of `commands` makes `payment_count` payments."""
    create_payment_schema(cluster, account_count=len(commands) + 1)
    payment_ids = range(len(commands) * payment_count)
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
                    client.stdin.write(f"{len(clients) * number + index} {2 + index} 1 {1 + number}\n")
                client.stdin.flush()

        send_payments(range(payment_count // 2))
        wait_until(lambda: len(check_balances_match_payments(cluster, "a.2")) == len(payment_ids) // 2)
        # The next commits end with an unknown outcome or are refused.
        cluster.run_dev("link", "a", "b", "--cut")
        send_payments(range(payment_count // 2, payment_count))
        for client in clients:
            assert client.stderr
            assert any("08007" in line or "57P03" in line for line in client.stderr)
        cluster.run_dev("kill", "a")
        cluster.run_command("failover", "--to", "b")
        for index, client in enumerate(clients):
            output, errors = client.communicate(timeout=300)
            assert client.returncode == 0, errors
            assert output.splitlines() == [f"paid {number}" for number in payment_ids[index::len(clients)]]
    assert check_balances_match_payments(cluster, "b.1") == list(payment_ids)
