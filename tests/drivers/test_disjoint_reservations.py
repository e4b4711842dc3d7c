"""Transactions that lock disjoint rows of one leaf, first by key and then by range."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

ROUND_COUNT = 20


@pytest.mark.xfail(strict=False, reason="a range waits for reserved rows outside its bounds, and deadlocks")
def test_key_and_then_range_reservations_of_disjoint_rows_do_not_conflict(start_cluster) -> None:
    cluster = start_cluster(instance_count=2)
    with (
        cluster.connect() as first,
        cluster.connect() as second,
        cluster.connect() as writer,
        ThreadPoolExecutor(3) as pool,
    ):
        writer.execute("CREATE TABLE accounts (ledger int, id int, balance int, PRIMARY KEY (ledger, id))")
        writer.execute("INSERT INTO accounts VALUES (0, 0, 0), (0, 1, 0), (1, 0, 0), (1, 1, 0)")

        def has_conflict(ledger: int) -> bool:
            connection = (first, second)[ledger]
            select = f"SELECT balance FROM accounts WHERE ledger = {ledger} AND"
            update = f"UPDATE accounts SET balance = balance + 1 WHERE ledger = {ledger} AND id = 0"
            time.sleep(0.005 * ledger)
            connection.execute(f"BEGIN; {select} id = 0 FOR UPDATE")
            if ledger == 1:
                pool.submit(writer.execute, update)
            time.sleep(0.02)
            try:
                for statement in (f"{select} id > 0 FOR UPDATE", update, "COMMIT"):
                    connection.execute(statement, prepare=False)
            except psycopg.errors.SerializationFailure:
                connection.execute("ROLLBACK")
                return True
            return False

        conflict_count = sum(sum(pool.map(has_conflict, range(2))) for _ in range(ROUND_COUNT))
    # On a busy machine a reservation may also expire.
    assert conflict_count <= ROUND_COUNT / 4
