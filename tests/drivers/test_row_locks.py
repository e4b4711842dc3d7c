"""Row locks on a cluster: the comparison with PostgreSQL, and sessions on different instances."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
import pytest

from drivers.wire import WireClient, make_bind, make_execute, make_message, make_parse, make_query
from harness import Cluster, PostgresServer

Connection = psycopg.Connection[Any]
LOCKING_CLAUSES = ["FOR KEY SHARE", "FOR SHARE", "FOR NO KEY UPDATE", "FOR UPDATE"]
KEY_STATEMENTS = [
    *(f"SELECT rank FROM jobs WHERE id = 2 {clause}" for clause in LOCKING_CLAUSES),
    "UPDATE jobs SET rank = 9 WHERE id = 2 RETURNING id",
    "UPDATE jobs SET code = 9 WHERE id = 2 RETURNING id",
    "UPDATE jobs SET id = 9 WHERE id = 2 RETURNING id",
    "DELETE FROM jobs WHERE id = 2 RETURNING id",
    "INSERT INTO jobs VALUES (2) ON CONFLICT (id) DO UPDATE SET rank = 9 RETURNING id",
]
SCAN_STATEMENTS = [
    "SELECT id FROM jobs ORDER BY rank LIMIT 1 FOR UPDATE",
    "SELECT id FROM jobs ORDER BY -id LIMIT 1 OFFSET 1 FOR UPDATE",
    "SELECT note FROM jobs WHERE id % 2 = 1 FOR SHARE",
    "SELECT current_user FROM jobs WHERE code = 2 FOR UPDATE",
    "SELECT id FROM jobs WHERE id = 2 AND rank = 9 FOR UPDATE",
    "UPDATE jobs SET note = note || 'y' WHERE rank > 1 RETURNING id",
    "SELECT 1 FROM jobs WHERE id = 1 FOR UPDATE; SAVEPOINT s; SELECT 1 FROM jobs FOR UPDATE; ROLLBACK TO s",
]


def is_blocked(connection: Connection, statement: str) -> bool:
    try:
        connection.execute(statement, prepare=False)
    except psycopg.errors.LockNotAvailable:
        return True
    except psycopg.errors.UniqueViolation:
        pass
    return False


def list_conflicts(holder: Connection, waiter: Connection) -> list[tuple[str, str]]:
    holder.execute(
        "CREATE TABLE jobs (id int PRIMARY KEY, rank int, code int UNIQUE, note text);"
        "CREATE INDEX ON jobs (rank);"
        "INSERT INTO jobs VALUES (1, 3, 1, repeat('x', 20000)), (2, 2, 2, ''), (3, 1, 3, '')"
    )
    waiter.execute("SET lock_timeout = 1")
    cases = [(statement, KEY_STATEMENTS[: len(LOCKING_CLAUSES)]) for statement in KEY_STATEMENTS]
    updates = [f"UPDATE jobs SET rank = rank WHERE id = {row_id}" for row_id in (1, 2, 3)]
    cases += [(statement, updates) for statement in SCAN_STATEMENTS]
    cases.append((KEY_STATEMENTS[0], ["TRUNCATE jobs", "DROP TABLE jobs", "CREATE INDEX ON jobs (code, id)"]))
    inserts = [f"INSERT INTO jobs (id, code) VALUES ({row})" for row in ("2, 8", "8, 2")]
    cases += [(statement, inserts) for statement in (KEY_STATEMENTS[3], KEY_STATEMENTS[7])]
    upsert = "INSERT INTO jobs VALUES ({}, 0, 7) ON CONFLICT (code) DO UPDATE SET rank = 9 RETURNING id"
    cases.append((upsert.format(7), [upsert.format(8)]))
    conflicts = []
    for statement, probes in cases:
        holder.execute(f"BEGIN; {statement}", prepare=False)
        conflicts += [(statement, probe) for probe in probes if is_blocked(waiter, probe)]
        # The second statement waits until the locks are released.
        holder.execute("ROLLBACK; SELECT 1 FROM jobs FOR UPDATE", prepare=False)
    holder.execute("DROP TABLE jobs")
    return conflicts


def test_statements_conflict_as_in_postgresql(shared_cluster: Cluster, postgres: PostgresServer) -> None:
    with postgres.connect() as holder, postgres.connect() as waiter:
        expected_conflicts = list_conflicts(holder, waiter)
    with shared_cluster.connect("a.2") as holder, shared_cluster.connect("a.3") as waiter:
        assert list_conflicts(holder, waiter) == expected_conflicts


def list_available_rows(holder: Connection, worker: Connection) -> list[Any]:
    holder.execute("CREATE TABLE queue (id int PRIMARY KEY); INSERT INTO queue VALUES (1), (2), (3)")
    results: list[Any] = []
    for held_clause, clause in itertools.product(LOCKING_CLAUSES, repeat=2):
        query = f"SELECT id FROM queue ORDER BY -id LIMIT 2 {clause}"
        with holder.transaction():
            holder.execute(f"SELECT id FROM queue WHERE id = 2 {held_clause}", prepare=False)
            results.append(is_blocked(worker, f"{query} NOWAIT"))
            results.append(worker.execute(f"{query} SKIP LOCKED", prepare=False).fetchall())
            with worker.transaction():
                results.append(worker.execute(f"{query} SKIP LOCKED", prepare=False).fetchall())
        # Other instances may still list the lock.
        results.append(is_blocked(worker, "SELECT id FROM queue WHERE id = 2 FOR KEY SHARE NOWAIT"))
    holder.execute("DROP TABLE queue")
    return results


def test_skip_locked_and_nowait_as_in_postgresql(shared_cluster: Cluster, postgres: PostgresServer) -> None:
    with postgres.connect() as holder, postgres.connect() as worker:
        expected_results = list_available_rows(holder, worker)
    with shared_cluster.connect("a.2") as holder, shared_cluster.connect("a.3") as worker:
        assert list_available_rows(holder, worker) == expected_results


def claim_invalid_locked_row(holder: Connection, worker: Connection) -> None:
    holder.execute("CREATE TABLE tasks (amount text); INSERT INTO tasks VALUES ('1'), ('x')")
    try:
        with holder.transaction():
            holder.execute("SELECT FROM tasks WHERE amount = 'x' FOR UPDATE")
            with pytest.raises(psycopg.errors.InvalidTextRepresentation):
                worker.execute("SELECT amount::int FROM tasks FOR UPDATE SKIP LOCKED")
    finally:
        holder.execute("DROP TABLE tasks")


def test_skip_locked_reports_the_error_of_a_locked_row(
    shared_cluster: Cluster, postgres: PostgresServer
) -> None:
    with postgres.connect() as holder, postgres.connect() as worker:
        claim_invalid_locked_row(holder, worker)
    for instance in ("a.1", "a.2", "a.3", "a.4"):
        with shared_cluster.connect("a.2") as holder, shared_cluster.connect(instance) as worker:
            claim_invalid_locked_row(holder, worker)


def test_advisory_lock_is_exclusive_across_instances(shared_cluster: Cluster) -> None:
    instances = ["a.1", "a.2", "a.3", "a.4"]

    def increment_counter(instance: str, column: str) -> None:
        with shared_cluster.connect(instance) as connection, shared_cluster.connect("a.4") as prober:
            for _ in range(5):
                with connection.transaction():
                    connection.execute(f"SELECT pg_advisory_xact_lock(%s), {column}", [7])
                    assert prober.execute("SELECT pg_try_advisory_xact_lock_shared(7)").fetchone() == (False,)
                    row = connection.execute(f"SELECT value, {column} FROM guarded_counter").fetchall()[0]
                    connection.execute("UPDATE guarded_counter SET value = %s", [row[0] + 1])

    with shared_cluster.connect() as connection, ThreadPoolExecutor(len(instances)) as pool:
        connection.execute("CREATE TABLE guarded_counter (value int); INSERT INTO guarded_counter VALUES (0)")
        # A session function makes the transaction run on a snapshot. No transaction may get 40001.
        list(pool.map(increment_counter, instances, itertools.cycle(["1", "current_user"])))
        assert connection.execute("SELECT value FROM guarded_counter").fetchone() == (5 * len(instances),)
        connection.execute("DROP TABLE guarded_counter")


def test_locks_on_many_rows_block_writers_on_another_instance(shared_cluster: Cluster) -> None:
    with shared_cluster.connect("a.2") as holder, shared_cluster.connect("a.3") as waiter:
        holder.execute("CREATE TABLE locked_rows (id int PRIMARY KEY, value int)")
        with holder.cursor().copy("COPY locked_rows (id) FROM STDIN") as copy:
            copy.write("".join(f"{row_id}\n" for row_id in range(6000)))
        waiter.execute("SET lock_timeout = 1")
        with holder.transaction():
            assert holder.execute("SELECT id FROM locked_rows WHERE id > 0 FOR UPDATE").rowcount == 5999
            for condition in ("id = 0", "id = 1", "id = 5999", "true"):
                statement = f"UPDATE locked_rows SET value = 1 WHERE {condition}"
                assert is_blocked(waiter, statement) == (condition != "id = 0")
        holder.execute("DROP TABLE locked_rows")


def test_waiter_sees_the_commit_of_a_large_lock_holder(shared_cluster: Cluster) -> None:
    row_count = 100_000

    def count_rows_after_lock(statement: str) -> Any:
        with shared_cluster.connect("a.1") as waiter:
            with waiter.transaction():
                waiter.execute(statement)
            return waiter.execute("SELECT count(*) FROM batch_rows").fetchall()[0][0]

    with shared_cluster.connect("a.1") as holder, ThreadPoolExecutor(1) as pool:
        holder.execute("CREATE TABLE batch_control AS SELECT 1 AS id")
        for statement in ("SELECT id FROM batch_control FOR UPDATE", "SELECT pg_advisory_xact_lock(8)"):
            holder.execute("CREATE TABLE batch_rows (id int PRIMARY KEY, note text)")
            with holder.transaction():
                holder.execute(statement)
                visible_count = pool.submit(count_rows_after_lock, statement)
                source = f"generate_series(1, {row_count}) g"
                holder.execute(f"INSERT INTO batch_rows SELECT g, repeat('x', 200) FROM {source}")
            assert visible_count.result() == row_count
            holder.execute("DROP TABLE batch_rows")
        holder.execute("DROP TABLE batch_control")


LIMIT_SCHEMA = """
    CREATE TABLE limits AS SELECT 1 AS amount;
    CREATE TABLE cards (id int PRIMARY KEY);
    INSERT INTO cards VALUES (1), (2);
    CREATE TABLE holds (card_id int REFERENCES cards ON DELETE CASCADE, amount int, number serial);
    INSERT INTO holds VALUES (2);
    CREATE FUNCTION lock_limit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        SELECT amount INTO NEW.amount FROM limits FOR UPDATE; RETURN coalesce(OLD, NEW);
    END $$;
    CREATE TRIGGER lock_limit BEFORE INSERT OR DELETE ON holds FOR EACH ROW EXECUTE FUNCTION lock_limit()"""
LIMIT_REMOVAL = "DROP TABLE limits, cards, holds; DROP FUNCTION lock_limit"


@pytest.mark.parametrize("has_schema_change", [False, True])
@pytest.mark.parametrize("has_savepoint", [False, True])
def test_trigger_of_a_copy_locks_its_rows(
    shared_cluster: Cluster, has_savepoint: bool, has_schema_change: bool
) -> None:
    def copy_holds(data: str) -> None:
        with holder.cursor().copy("COPY holds (card_id) FROM STDIN") as copy:
            copy.write(data)

    with shared_cluster.connect("a.2") as holder, shared_cluster.connect("a.3") as waiter:
        holder.execute(LIMIT_SCHEMA)
        with holder.transaction():
            holder.execute("INSERT INTO cards VALUES (3); SELECT current_user FROM cards")
            if has_schema_change:
                waiter.execute("CREATE TABLE unrelated (id int); DROP TABLE unrelated")
            waiter.execute("UPDATE limits SET amount = 7")
            if has_savepoint:
                with pytest.raises(psycopg.errors.ForeignKeyViolation), holder.transaction():
                    copy_holds("1\n9\n")
                with holder.transaction(force_rollback=True):
                    copy_holds("1\n")
            copy_holds("1\n3\n")
            is_locked = is_blocked(waiter, "SELECT FROM limits FOR UPDATE NOWAIT")
            rows = holder.execute("SELECT card_id, amount FROM holds ORDER BY number").fetchall()
        assert waiter.execute("SELECT card_id, amount FROM holds ORDER BY number").fetchall() == rows
        holder.execute(LIMIT_REMOVAL)
    assert is_locked and rows == [(2, None), (1, 7), (3, 7)]


@pytest.mark.parametrize("prefix", ["", "SELECT FROM cards WHERE id = 1 FOR UPDATE;"])
@pytest.mark.parametrize("table", ["cards", "owners"])
def test_trigger_of_a_referential_action_locks_its_rows(
    shared_cluster: Cluster, table: str, prefix: str
) -> None:
    with shared_cluster.connect("a.2") as holder, shared_cluster.connect("a.3") as waiter:
        holder.execute(LIMIT_SCHEMA)
        holder.execute(
            "CREATE TABLE owners (id int PRIMARY KEY); INSERT INTO owners VALUES (1), (2);"
            "ALTER TABLE cards ADD FOREIGN KEY (id) REFERENCES owners ON DELETE CASCADE"
        )
        with holder.transaction():
            holder.execute(f"{prefix} DELETE FROM {table} WHERE id = 2")
            is_locked = is_blocked(waiter, "SELECT FROM limits FOR UPDATE NOWAIT")
        rows = waiter.execute("SELECT * FROM holds").fetchall()
        holder.execute(LIMIT_REMOVAL + "; DROP TABLE owners")
    assert is_locked and not rows


INVOICE_SCHEMA = """
    CREATE TABLE counters (id int PRIMARY KEY, value int);
    INSERT INTO counters VALUES (1, 0);
    CREATE TABLE invoices (number int PRIMARY KEY);
    CREATE FUNCTION number_invoice() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        {} RETURNING value INTO NEW.number; RETURN NEW;
    END $$;
    CREATE TRIGGER number_invoice BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION number_invoice()"""
COUNTER_WRITES = {
    "update": "UPDATE counters SET value = value + 1 WHERE id = 1",
    "upsert": "INSERT INTO counters VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET value = counters.value + 1",
}


@pytest.mark.parametrize("prefix", ["", "SELECT FROM invoices WHERE number = 0 FOR UPDATE;"])
@pytest.mark.parametrize("write", COUNTER_WRITES)
def test_returning_in_a_trigger_locks_its_rows(shared_cluster: Cluster, write: str, prefix: str) -> None:
    def insert_invoices(instance: str) -> None:
        with shared_cluster.connect(instance) as connection:
            for _ in range(20):
                with connection.transaction():
                    connection.execute(prefix + "INSERT INTO invoices DEFAULT VALUES RETURNING number")

    with shared_cluster.connect("a.2") as holder, shared_cluster.connect("a.3") as waiter:
        holder.execute(INVOICE_SCHEMA.format(COUNTER_WRITES[write]))
        try:
            with holder.transaction():
                holder.execute(prefix + "INSERT INTO invoices DEFAULT VALUES RETURNING number")
                assert is_blocked(waiter, "SELECT FROM counters FOR UPDATE NOWAIT")
            with ThreadPoolExecutor() as executor:
                list(executor.map(insert_invoices, ["a.1", "a.2", "a.3"]))
            assert waiter.execute("SELECT count(*), max(number) FROM invoices").fetchone() == (61, 61)
        finally:
            holder.execute("DROP TABLE counters, invoices; DROP FUNCTION number_invoice")


def test_trigger_with_returning_commits_beside_a_cursor(shared_cluster: Cluster) -> None:
    insert = "INSERT INTO invoices DEFAULT VALUES"
    with shared_cluster.connect("a.2") as batch, shared_cluster.connect("a.3") as other:
        batch.execute(INVOICE_SCHEMA.format(COUNTER_WRITES["update"]) + ";" + insert)
        try:
            with batch.transaction():
                batch.execute("DECLARE names CURSOR FOR SELECT number FROM invoices WHERE number = 1")
                other.execute(insert)
                batch.execute(insert)
            assert other.execute("SELECT count(*), max(number) FROM invoices").fetchone() == (3, 3)
        finally:
            batch.execute("DROP TABLE counters, invoices; DROP FUNCTION number_invoice")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the snapshot computes all rows of the portal")
def test_block_that_reads_the_writes_of_unfetched_rows_commits(shared_cluster: Cluster) -> None:
    with shared_cluster.connect("a.2") as connection, WireClient(shared_cluster.connect("a.2")) as client:
        connection.execute(
            "CREATE TABLE visits (id int); CREATE FUNCTION add_visit(id int) RETURNS int LANGUAGE sql"
            " AS 'INSERT INTO visits VALUES (id) RETURNING 1'"
        )
        client.exchange_messages(make_query("BEGIN; SELECT current_user FROM visits"))
        messages = make_parse("SELECT add_visit(n) FROM generate_series(1, 3) n")
        messages += make_bind([], "", "rows", 0)
        client.exchange_messages(messages + make_execute("rows", 1) + make_message(b"S"))
        client.exchange_messages(make_query("SELECT count(*) FROM visits"))
        responses = client.exchange_messages(make_query("COMMIT"))
        connection.execute("DROP TABLE visits; DROP FUNCTION add_visit")
    assert responses[0] == (b"C", b"COMMIT\0")


def test_outbox_workers_deliver_each_message_once(shared_cluster: Cluster) -> None:
    message_ids = list(range(12))
    delivered_ids: list[int] = []

    def run_worker(instance: str, column: str) -> None:
        claim = f"SELECT id, {column} FROM outbox WHERE NOT is_sent ORDER BY id LIMIT 1 FOR UPDATE"
        with shared_cluster.connect(instance, autocommit=False) as connection:
            while row := connection.execute(claim).fetchone():
                delivered_ids.append(row[0])
                time.sleep(0.25 if row[0] == 0 else 0)  # The duration of the delivery.
                connection.execute("UPDATE outbox SET is_sent = true WHERE id = %s", [row[0]])
                connection.commit()

    with shared_cluster.connect() as connection, ThreadPoolExecutor(4) as pool:
        connection.execute("CREATE TABLE outbox (id int PRIMARY KEY, is_sent boolean DEFAULT false)")
        connection.execute("INSERT INTO outbox VALUES " + ",".join(f"({key})" for key in message_ids))
        # A session function makes the claim run on a snapshot.
        list(pool.map(run_worker, ["a.1", "a.2", "a.3", "a.4"], itertools.cycle(["is_sent", "current_user"])))
        connection.execute("DROP TABLE outbox")
    assert delivered_ids == message_ids
