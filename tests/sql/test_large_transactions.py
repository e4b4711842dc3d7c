"""Transactions that the writer runs in slices, beside small ones on the same tables."""

import concurrent.futures
import contextlib
import itertools
import json
import random
import threading

import psycopg
import pytest

from harness import wait_until

ACCOUNT_COUNT = 40_000
OLD_TRANSFER_COUNT = 6000
INSTANCES = ("a.1", "a.2", "a.3", "a.4")


def make_message(transfer_id):
    """Too long to be stored in a leaf, also after compression."""
    return random.Random(transfer_id).randbytes(1500).hex()


def copy_rows(connection, table, rows):
    with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        copy.write("".join("\t".join(map(str, row)) + "\n" for row in rows))


def copy_transfers(connection, transfer_ids):
    copy_rows(connection, "bank_transfers", ((number, make_message(number)) for number in transfer_ids))


class Bank:
    """A client on each instance moves money between accounts, and stores each transfer with a message."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.stop_event = threading.Event()
        self.next_transfer_ids = itertools.count(1_000_000)
        self.transfers = []

    def run_client(self, instance):
        generator = random.Random(instance)
        with self.cluster.connect(instance) as connection:
            while not self.stop_event.is_set():
                transfer_id = next(self.next_transfer_ids)
                source, destination = generator.randrange(3), generator.randrange(ACCOUNT_COUNT)
                connection.execute(
                    f"UPDATE bank_accounts SET balance = balance - 1 WHERE account_id = {source};"
                    f"UPDATE bank_accounts SET balance = balance + 1 WHERE account_id = {destination};"
                    f"INSERT INTO bank_transfers VALUES ({transfer_id}, '{make_message(transfer_id)}')"
                )
                self.transfers.append((transfer_id, source, destination))

    def wait_for_transfers(self):
        expected_count = len(self.transfers) + 20
        wait_until(lambda: len(self.transfers) >= expected_count, "20 transfers")

    @contextlib.contextmanager
    def run_clients(self):
        with concurrent.futures.ThreadPoolExecutor(len(INSTANCES)) as executor:
            results = executor.map(self.run_client, INSTANCES)
            try:
                self.wait_for_transfers()
                yield
                self.wait_for_transfers()
            finally:
                self.stop_event.set()
                list(results)

    def run_statement(self, instance, statement):
        with self.cluster.connect(instance) as connection:
            return connection.execute(statement).rowcount

    def check_tables(self, initial_balance, other_transfer_ids):
        expected_balances = dict.fromkeys(range(ACCOUNT_COUNT), initial_balance)
        for _, source, destination in self.transfers:
            expected_balances[source] -= 1
            expected_balances[destination] += 1
        transfer_ids = [*other_transfer_ids, *(transfer[0] for transfer in self.transfers)]
        with self.cluster.connect("a.1") as connection:
            assert dict(connection.execute("SELECT * FROM bank_accounts")) == expected_balances
            messages = dict(connection.execute("SELECT * FROM bank_transfers"))
        assert messages.keys() == set(transfer_ids)
        assert all(message == make_message(number) for number, message in messages.items())


@pytest.fixture
def bank(shared_cluster):
    with shared_cluster.connect("a.1") as connection:
        connection.execute("DROP TABLE IF EXISTS bank_accounts, bank_transfers")
        connection.execute("CREATE TABLE bank_accounts (account_id integer PRIMARY KEY, balance bigint)")
        connection.execute("CREATE TABLE bank_transfers (transfer_id bigint PRIMARY KEY, message text)")
        copy_rows(connection, "bank_accounts", ((number, 0) for number in range(ACCOUNT_COUNT)))
    return Bank(shared_cluster)


def test_concurrent_updates_of_all_accounts_lose_no_transfer(bank):
    statement = "UPDATE bank_accounts SET balance = balance + 1000"
    with bank.run_clients(), concurrent.futures.ThreadPoolExecutor(len(INSTANCES)) as executor:
        updates = [executor.submit(bank.run_statement, instance, statement) for instance in INSTANCES * 2]
        with bank.cluster.connect("a.2") as connection:
            while not all(update.done() for update in updates):
                (total,) = connection.execute("SELECT sum(balance) FROM bank_accounts").fetchone()
                assert total % (1000 * ACCOUNT_COUNT) == 0
        assert [update.result() for update in updates] == [ACCOUNT_COUNT] * 8
    bank.check_tables(8000, [])


def test_copy_and_purge_share_a_table_with_inserts(bank):
    with bank.run_clients():
        for index, instance in enumerate(INSTANCES):
            first_id = index * OLD_TRANSFER_COUNT
            with bank.cluster.connect(instance) as connection:
                copy_transfers(connection, range(first_id, first_id + OLD_TRANSFER_COUNT))
            purge = f"DELETE FROM bank_transfers WHERE transfer_id < {first_id}"
            assert bank.run_statement(INSTANCES[index - 2], purge) == (OLD_TRANSFER_COUNT if index else 0)
    bank.check_tables(0, range(3 * OLD_TRANSFER_COUNT, 4 * OLD_TRANSFER_COUNT))


def test_redo_dump_prints_a_copy_with_parts_as_one_transaction(shared_cluster):
    expected_rows = [{"id": str(number), "body": f"{number:0200}"} for number in range(20_000)]
    with shared_cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE divided_copy (id integer PRIMARY KEY, body text)")
        copy_rows(connection, "divided_copy", (row.values() for row in expected_rows))
        (scn,) = connection.execute("SELECT last_commit_scn()").fetchone()
        output = shared_cluster.run_command("redo", "dump", "--site", "a", "--from-scn", scn).stdout
        connection.execute("DROP TABLE divided_copy")
    transaction = json.loads(output.splitlines()[0])
    assert transaction["scn"] == scn
    assert [change["values"] for change in transaction["changes"]] == expected_rows


def test_rolled_back_statement_sees_the_rows_of_an_earlier_copy(bank):
    with bank.cluster.connect("a.1") as connection:
        with connection.transaction():
            copy_rows(connection, "bank_accounts", ((-number, 0) for number in range(20_000, 0, -1)))
            with connection.transaction(force_rollback=True):
                assert connection.execute("DELETE FROM bank_accounts WHERE account_id < 0").rowcount == 20_000
        (row_count,) = connection.execute("SELECT count(*) FROM bank_accounts").fetchone()
    assert row_count == ACCOUNT_COUNT + 20_000


def test_failure_at_the_last_row_changes_nothing(bank):
    with bank.run_clients(), bank.cluster.connect("a.3") as connection:
        with pytest.raises(psycopg.errors.UniqueViolation):
            copy_transfers(connection, [*range(OLD_TRANSFER_COUNT), 0])
        with pytest.raises(psycopg.errors.DivisionByZero):
            connection.execute(f"UPDATE bank_accounts SET balance = 1 / ({ACCOUNT_COUNT - 1} - account_id)")
        copy_transfers(connection, range(OLD_TRANSFER_COUNT, 2 * OLD_TRANSFER_COUNT))
    bank.check_tables(0, range(OLD_TRANSFER_COUNT, 2 * OLD_TRANSFER_COUNT))


def test_truncate_between_large_changes_in_one_transaction(bank):
    with bank.cluster.connect("a.2") as connection:
        copy_transfers(connection, range(OLD_TRANSFER_COUNT))
        with connection.transaction():
            connection.execute("DELETE FROM bank_transfers WHERE transfer_id > 10")
            connection.execute("TRUNCATE bank_transfers")
            copy_transfers(connection, range(100, OLD_TRANSFER_COUNT))
    with bank.run_clients(), bank.cluster.connect("a.2") as connection:
        copy_transfers(connection, range(OLD_TRANSFER_COUNT, 2 * OLD_TRANSFER_COUNT))
    bank.check_tables(0, range(100, 2 * OLD_TRANSFER_COUNT))
