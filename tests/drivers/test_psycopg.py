import datetime
import decimal
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Iterator

import psycopg
import pytest

from harness import Cluster, wait_until

Connection = psycopg.Connection[Any]
VALUES = {
    "smallint": -32768,
    "integer": 7,
    "bigint": 2**63 - 1,
    "numeric(38,4)": decimal.Decimal("-1234567890123456789012345678901234.5670"),
    "boolean": True,
    "text": "清算 'quoted'\n",
    "varchar(5)": "abc",
    "char(3)": "xyz",
    "bytea": bytes(range(256)),
    "uuid": uuid.UUID(int=0x1234 << 100),
    "date": datetime.date(1999, 12, 31),
    "timestamp": datetime.datetime(2024, 2, 29, 23, 59, 59, 999999),
    "timestamptz": datetime.datetime(2024, 1, 1, 8, tzinfo=datetime.timezone(datetime.timedelta(hours=8))),
    "interval": datetime.timedelta(days=-2, seconds=5, microseconds=7),
}


@pytest.fixture
def connection(shared_cluster: Cluster) -> Iterator[Connection]:
    """On a.1, with the table psycopg_rows holding (1, 0)."""
    with shared_cluster.connect() as opened:
        opened.execute(
            "DROP TABLE IF EXISTS psycopg_rows; CREATE TABLE psycopg_rows (id int PRIMARY KEY, n bigint);"
            "INSERT INTO psycopg_rows VALUES (1, 0)"
        )
        yield opened


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
@pytest.mark.parametrize("has_binary_results", [False, True])
def test_every_type_round_trips(connection: Connection, placeholder: str, has_binary_results: bool) -> None:
    columns = ", ".join(f"c{index} {type_name}" for index, type_name in enumerate(VALUES))
    connection.execute(f"DROP TABLE IF EXISTS psycopg_types; CREATE TABLE psycopg_types ({columns})")
    insert = f"INSERT INTO psycopg_types VALUES ({', '.join([placeholder] * len(VALUES))}) RETURNING *"
    cursor = connection.cursor(binary=has_binary_results)
    # psycopg prepares a statement at its sixth execution.
    expected_rows = [tuple(VALUES.values())] * 7 + [(None,) * len(VALUES)]
    assert [cursor.execute(insert, row).fetchone() for row in expected_rows] == expected_rows
    assert cursor.execute("SELECT * FROM psycopg_types").fetchall() == expected_rows


def test_largest_value_round_trips_and_a_larger_one_is_refused(connection: Connection) -> None:
    connection.execute("DROP TABLE IF EXISTS psycopg_large; CREATE TABLE psycopg_large (content bytea)")
    content = bytes(range(256)) * 65536
    connection.execute("INSERT INTO psycopg_large VALUES (%s)", [content])
    assert connection.execute("SELECT content FROM psycopg_large").fetchall() == [(content,)]
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        connection.execute("INSERT INTO psycopg_large VALUES (%s)", [content + b"x"])


def test_rollback_after_prepared_statements(connection: Connection) -> None:
    connection.autocommit = False
    for end_transaction in (connection.rollback, connection.commit):
        for _ in range(7):
            connection.execute("UPDATE psycopg_rows SET n = n + %s", [1])
        end_transaction()
    assert connection.execute("SELECT n FROM psycopg_rows").fetchall() == [(7,)]


def test_failed_batch_inserts_nothing(connection: Connection) -> None:
    insert = "INSERT INTO psycopg_rows VALUES (%s, 0)"
    with pytest.raises(psycopg.errors.UniqueViolation), connection.transaction():
        connection.cursor().executemany(insert, [(2,), (3,), (1,), (4,)])
    connection.cursor().executemany(insert, [(identifier,) for identifier in range(5, 2005)])
    query = "SELECT count(*), min(id) FROM psycopg_rows WHERE id > 1"
    assert connection.execute(query).fetchone() == (2000, 5)


def test_conflict_raises_at_commit(shared_cluster: Cluster, connection: Connection) -> None:
    with shared_cluster.connect("a.2", autocommit=False) as other:
        other.execute("SELECT n FROM psycopg_rows WHERE id = 1")
        connection.execute("UPDATE psycopg_rows SET n = 5")
        other.execute("UPDATE psycopg_rows SET n = 1")
        with pytest.raises(psycopg.errors.SerializationFailure):
            other.commit()
        assert other.execute("SELECT n FROM psycopg_rows").fetchall() == [(5,)]


def test_one_round_trip_transactions_never_conflict(shared_cluster: Cluster, connection: Connection) -> None:
    def read_and_increment(instance: str) -> list[int]:
        with shared_cluster.connect(instance) as client:
            query = "SELECT n FROM psycopg_rows WHERE id = 1; UPDATE psycopg_rows SET n = n + 1"
            return [client.execute(query).fetchall()[0][0] for _ in range(50)]

    with ThreadPoolExecutor(4) as pool:
        values = sum(pool.map(read_and_increment, ["a.1", "a.2", "a.3", "a.4"]), [])
    assert sorted(values) == list(range(200))


def test_slow_interactive_client_is_not_starved(shared_cluster: Cluster, connection: Connection) -> None:
    is_finished = threading.Event()

    def increment_continuously(instance: str) -> int:
        with shared_cluster.connect(instance) as client:
            commit_count = 0
            while not is_finished.is_set():
                commit_count += client.execute("UPDATE psycopg_rows SET n = n + 1 WHERE id = 1").rowcount
            return commit_count

    def try_increment(client: Connection) -> bool:
        value = client.execute("SELECT n FROM psycopg_rows WHERE id = 1").fetchall()[0][0]
        is_finished.wait(0.05)  # The application's own work, during which the row changes many times.
        try:
            # After a reservation has expired, this statement reports the conflict.
            client.execute("UPDATE psycopg_rows SET n = %s WHERE id = 1", [value + 1])
            client.commit()
        except psycopg.errors.SerializationFailure:
            client.rollback()
            return False
        return True

    with ThreadPoolExecutor(3) as pool, shared_cluster.connect("a.4", autocommit=False) as slow_client:
        commit_counts = pool.map(increment_continuously, ["a.1", "a.2", "a.3"])
        try:
            for _ in range(3):
                assert any(try_increment(slow_client) for _ in range(12))
        finally:
            is_finished.set()
        expected_value = sum(commit_counts) + 3
    assert connection.execute("SELECT n FROM psycopg_rows").fetchall() == [(expected_value,)]


def test_copy_failure_leaves_the_session_usable(connection: Connection) -> None:
    with pytest.raises(psycopg.errors.InvalidTextRepresentation):
        with connection.cursor().copy("COPY psycopg_rows FROM STDIN") as copy:
            copy.write("2\t2\nthree\t3\n" + "4\t4\n" * 100000)
    with pytest.raises(psycopg.errors.QueryCanceled):
        with connection.cursor().copy("COPY psycopg_rows FROM STDIN") as copy:
            copy.write("2\t2\n")
            raise RuntimeError("the application gives up")
    with connection.cursor().copy("COPY psycopg_rows TO STDOUT") as copy:
        assert list(copy.rows()) == [("1", "0")]


def test_cancel_request_stops_a_statement(connection: Connection) -> None:
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(connection.execute, "SELECT wait_for_scn(4611686018427387904)")
        wait_until(lambda: connection.cancel() or waiting.done(), "the cancellation")
    assert isinstance(waiting.exception(), psycopg.errors.QueryCanceled)


def test_replication_view_lists_both_standbys(connection: Connection) -> None:
    query = "SELECT site, role FROM redoguard_replication WHERE site <> 'a' GROUP BY site, role ORDER BY site"
    expected_rows = [("b", "synchronous"), ("c", "asynchronous")]
    wait_until(lambda: connection.execute(query).fetchall() == expected_rows, "both standbys in the view")


@pytest.mark.parametrize("placeholder", ["%s", "%t", "%b"])
def test_lists_are_array_parameters(connection: Connection, placeholder: str) -> None:
    for type_name, value in VALUES.items():
        query = f"SELECT %s::{type_name} = ANY({placeholder}), %s::{type_name} <> ALL(%s)"
        assert connection.execute(query, [value, [None, value], value, []]).fetchone() == (True, True)
