"""One-round-trip transactions that read many pages, or return very much, while transfers change them."""

import contextlib
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Iterator

import psycopg
import pytest

from drivers.wire import WireClient, make_bind, make_execute, make_message, make_parse, make_query
from harness import Cluster

PADDING = "x" * 700
UPDATE = f"UPDATE wallets SET balance = balance + {{}} WHERE id = {{}} AND padding = '{PADDING}'"
LARGE_UPDATE = "UPDATE wallets SET balance = balance + 1 RETURNING balance, repeat('x', 1000000)"
# A single attempt of an expected failure can succeed if no transfer interferes.
OPEN_BUG_ATTEMPT_COUNT = 20


@contextlib.contextmanager
def run_transfers(cluster: Cluster, row_count: int) -> Iterator[None]:
    """Creates the table `wallets`, with about ten rows per page. Its balances always add up to 0."""
    with cluster.connect() as connection:
        connection.execute(
            "CREATE TABLE wallets (id int, padding text, balance bigint, PRIMARY KEY (id, padding))"
        )
        with connection.cursor().copy("COPY wallets FROM STDIN") as copy:
            copy.write("".join(f"{index}\t{PADDING}\t0\n" for index in range(row_count)))
    is_finished = threading.Event()

    def run_client(instance: str) -> None:
        with cluster.connect(instance) as connection:
            while not is_finished.is_set():
                updates = [UPDATE.format(amount, random.randrange(row_count)) for amount in (-1, 1)]
                connection.execute(";".join(updates), prepare=False)

    with ThreadPoolExecutor(12) as pool:
        clients = [pool.submit(run_client, instance) for instance in ("a.1", "a.2") * 6]
        try:
            yield
        finally:
            is_finished.set()
    for client in clients:
        client.result()


def test_autocommit_write_with_a_very_large_result_never_conflicts(start_cluster) -> None:
    cluster = start_cluster(instance_count=2)
    with run_transfers(cluster, 80), cluster.connect("a.2") as connection:
        cursor = connection.execute(LARGE_UPDATE)
        assert cursor.rowcount == 80
        assert sum(balance for balance, _ in cursor) == 80
        assert connection.execute("SELECT sum(balance) FROM wallets").fetchall() == [(80,)]


def test_write_with_current_scn_that_reads_many_busy_pages_never_conflicts(start_cluster) -> None:
    cluster = start_cluster(instance_count=2)
    with run_transfers(cluster, 20_000), cluster.connect("a.2") as connection:
        connection.execute("CREATE TABLE audits (id int); SET statement_timeout = '30s'")
        last_commit_scn = 0
        for _ in range(10):
            cursor = connection.execute(
                "SELECT current_scn(), sum(balance), sum(balance * id) FROM wallets;"
                "INSERT INTO audits VALUES (1)",
                prepare=False,
            )
            [(read_scn, total_balance, _)] = cursor.fetchall()
            assert total_balance == 0
            assert read_scn >= last_commit_scn
            [(last_commit_scn,)] = connection.execute("SELECT last_commit_scn()").fetchall()
            assert read_scn < last_commit_scn
        assert connection.execute("SELECT count(*) FROM audits").fetchall() == [(10,)]


def test_rollback_to_with_a_very_large_result_never_conflicts(start_cluster) -> None:
    cluster = start_cluster(instance_count=2)
    with run_transfers(cluster, 80), cluster.connect() as connection:
        connection.execute(f"BEGIN; SAVEPOINT s; ROLLBACK TO s; {LARGE_UPDATE}; COMMIT", prepare=False)


def test_portal_fetched_in_parts_that_reads_many_busy_pages_never_conflicts(start_cluster) -> None:
    cluster = start_cluster(instance_count=2)
    with run_transfers(cluster, 20_000), WireClient(cluster.connect()) as client:
        client.exchange_messages(make_query("CREATE TABLE audits (id int); SET statement_timeout = '30s'"))
        bind = make_bind([], "", "", 0)
        messages = make_parse("SELECT sum(balance * id) FROM wallets") + bind + make_execute("", 1) * 2
        messages += make_parse("INSERT INTO audits VALUES (1)") + bind + make_execute() + make_message(b"S")
        assert client.exchange_messages(messages)[-2] == (b"C", b"INSERT 0 1\0")


def test_very_large_result_that_is_fetched_in_parts_never_conflicts(start_cluster) -> None:
    cluster = start_cluster(instance_count=2)
    with run_transfers(cluster, 80), WireClient(cluster.connect()) as client:
        bind = make_bind([], "", "", 0)
        messages = make_parse("SELECT balance, repeat('x', 1000000) FROM wallets") + bind
        messages += make_execute("", 1) + make_execute()
        messages += make_parse(UPDATE.format(0, 0)) + bind + make_execute() + make_message(b"S")
        last_response = client.exchange_messages(messages)[-2]
        assert last_response == (b"C", b"UPDATE 1\0")


def test_very_large_result_that_is_fetched_after_a_later_write_never_conflicts(start_cluster) -> None:
    cluster = start_cluster(instance_count=2)
    with run_transfers(cluster, 80), WireClient(cluster.connect()) as client:
        messages = make_parse("SELECT balance, repeat('x', 1000000) FROM wallets")
        messages += make_bind([], "", "rows", 0)
        messages += make_parse(UPDATE.format(0, 0)) + make_bind([], "", "", 0) + make_execute()
        last_response = client.exchange_messages(messages + make_execute("rows") + make_message(b"S"))[-2]
        assert last_response == (b"C", b"SELECT 80\0")


@pytest.mark.xfail(strict=True, raises=psycopg.errors.SerializationFailure, reason="docs/known-issues.md")
def test_bulk_write_with_a_very_large_result_never_conflicts(start_cluster) -> None:
    cluster = start_cluster(instance_count=2)
    with run_transfers(cluster, 5000), cluster.connect() as connection:
        for _ in range(OPEN_BUG_ATTEMPT_COUNT):
            connection.execute(
                "UPDATE wallets SET balance = balance + 1 RETURNING balance, repeat('x', 15000)"
            )


def commit_write_after_query(client: WireClient, query: str) -> list[tuple[bytes, Any]]:
    statements = [query, "SELECT current_scn(), sum(balance * id) FROM wallets", UPDATE.format(0, 0)]
    messages = b"".join(make_parse(sql) + make_bind([], "", "", 0) + make_execute() for sql in statements)
    responses = client.exchange_messages(messages + make_message(b"S"))
    assert responses[-2] == (b"C", b"UPDATE 1\0")
    return responses


def test_write_with_current_scn_and_other_session_functions_never_conflicts(start_cluster) -> None:
    cluster = start_cluster(instance_count=2)
    with run_transfers(cluster, 20_000), WireClient(cluster.connect()) as client:
        for _ in range(5):
            commit_write_after_query(client, "SELECT wait_for_scn(1)")
        commit_write_after_query(client, "SELECT current_scn(), pid, state FROM pg_stat_activity")
        commit_write_after_query(client, "SELECT current_scn() - published_scn FROM redoguard_replication")
        responses = commit_write_after_query(client, "SELECT current_scn(), pg_cancel_backend(0)")
        assert responses.count((b"N", b"01000")) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_write_that_stores_current_scn_in_a_variable_never_conflicts(start_cluster) -> None:
    cluster = start_cluster(instance_count=2)
    with run_transfers(cluster, 20_000), WireClient(cluster.connect()) as client:
        client.exchange_messages(make_query("SET statement_timeout = '3s'"))
        for _ in range(OPEN_BUG_ATTEMPT_COUNT):
            commit_write_after_query(
                client, "SELECT set_config('application_name', current_scn()::text, true)"
            )
