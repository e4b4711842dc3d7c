"""Interactive transactions on contended rows, from all instances of the primary."""

import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable

import psycopg

from drivers.clients import create_payment_schema
from harness import Cluster

Connection = psycopg.Connection[Any]
ACCOUNT_IDS = [1, 2, 3, 4]
MAX_ATTEMPT_COUNT = 30


def run_with_retries(connection: Connection, run_statements: Callable[[], None]) -> None:
    for _ in range(MAX_ATTEMPT_COUNT):
        try:
            with connection.transaction():
                run_statements()
            return
        except psycopg.errors.SerializationFailure:
            continue
    raise AssertionError(f"the transaction failed MAX_ATTEMPT_COUNT={MAX_ATTEMPT_COUNT} times")


def read_balance(connection: Connection, account_id: int, suffix: str = "") -> int:
    query = "SELECT balance FROM accounts WHERE account_id = %s " + suffix
    return int(connection.execute(query, [account_id]).fetchall()[0][0])


def write_balance(connection: Connection, account_id: int, balance: int) -> None:
    connection.execute("UPDATE accounts SET balance = %s WHERE account_id = %s", [balance, account_id])


def test_transfers_in_any_row_order_see_consistent_balances_and_finish(shared_cluster: Cluster) -> None:
    create_payment_schema(shared_cluster, len(ACCOUNT_IDS))
    endpoints = shared_cluster.get_endpoints("a")

    def run_transfers(client_index: int) -> list[tuple[int, int]]:
        generator = random.Random(client_index)
        transfers = []
        with shared_cluster.connect(endpoints[client_index % len(endpoints)].name) as connection:
            for _ in range(15):
                account_ids = generator.sample(ACCOUNT_IDS, len(ACCOUNT_IDS))
                # A session function moves the transaction from the current pages to a snapshot.
                suffixes = generator.choices(["FOR UPDATE", "", "AND current_user <> ''"], [6, 3, 1], k=4)

                def run_statements() -> None:
                    balances = [read_balance(connection, *read) for read in zip(account_ids, suffixes)]
                    assert sum(balances) == 0
                    write_balance(connection, account_ids[0], balances[0] - 1)
                    write_balance(connection, account_ids[1], balances[1] + 1)

                run_with_retries(connection, run_statements)
                transfers.append((account_ids[0], account_ids[1]))
        return transfers

    expected_balances = dict.fromkeys(ACCOUNT_IDS, 0)
    with ThreadPoolExecutor(12) as pool:
        for transfers in pool.map(run_transfers, range(12)):
            for debtor_id, creditor_id in transfers:
                expected_balances[debtor_id] -= 1
                expected_balances[creditor_id] += 1
    with shared_cluster.connect() as connection:
        assert dict(connection.execute("SELECT account_id, balance FROM accounts")) == expected_balances


def test_busy_writers_on_another_instance_do_not_starve_a_reader(shared_cluster: Cluster) -> None:
    create_payment_schema(shared_cluster, 1)
    is_finished = threading.Event()

    def run_increments() -> int:
        increment_count = 0
        with shared_cluster.connect("a.3") as connection:
            while not is_finished.is_set():
                connection.execute("UPDATE accounts SET balance = balance + 1 WHERE account_id = 1")
                increment_count += 1
        return increment_count

    with ThreadPoolExecutor(4) as pool, shared_cluster.connect("a.2") as connection:
        writers = [pool.submit(run_increments) for _ in range(4)]
        try:
            for _ in range(20):
                run_with_retries(
                    connection, lambda: write_balance(connection, 1, read_balance(connection, 1) + 1)
                )
        finally:
            is_finished.set()
        expected_balance = 20 + sum(writer.result() for writer in writers)
        assert read_balance(connection, 1) == expected_balance


def test_large_update_commits_although_some_row_is_always_reserved(shared_cluster: Cluster) -> None:
    row_count = 10_000
    is_finished = threading.Event()
    holder_count = 16
    all_rows_reserved = threading.Barrier(holder_count + 1)

    def reserve_rows(holder_index: int) -> None:
        with shared_cluster.connect() as holder:
            for row_id in itertools.count(holder_index, holder_count):
                with holder.transaction():
                    holder.execute("SELECT id FROM fees WHERE id = %s FOR UPDATE", [row_id % row_count])
                    if row_id == holder_index:
                        all_rows_reserved.wait(60)
                    if is_finished.wait(0.05 + 0.002 * holder_index):
                        return

    with ThreadPoolExecutor(holder_count) as pool, shared_cluster.connect() as connection:
        connection.execute("CREATE TABLE fees (id int PRIMARY KEY, fee int)")
        connection.execute("INSERT INTO fees VALUES " + ",".join(f"({key}, 0)" for key in range(row_count)))
        connection.execute("SET statement_timeout = '25s'")
        holders = pool.map(reserve_rows, range(holder_count))
        try:
            all_rows_reserved.wait(60)
            assert connection.execute("UPDATE fees SET fee = fee + 1").rowcount == row_count
        finally:
            is_finished.set()
        list(holders)
        connection.execute("DROP TABLE fees")


def test_one_round_trip_with_rollback_to_and_large_result_never_conflicts(shared_cluster: Cluster) -> None:
    create_payment_schema(shared_cluster, 1)

    def run_transactions(_client_index: int) -> None:
        with shared_cluster.connect() as connection:
            for _ in range(20):
                connection.execute(
                    "BEGIN; SAVEPOINT s; ROLLBACK TO s;"
                    "UPDATE accounts SET balance = balance + 1 RETURNING balance, repeat('x', 70000); COMMIT",
                    prepare=False,
                )

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(run_transactions, range(4)))
