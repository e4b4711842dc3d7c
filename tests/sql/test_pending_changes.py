"""An unfinished schema change fails no write that the table's definitions accept."""

import concurrent.futures

import psycopg
import pytest

from harness import wait_until

ROW_COUNT = 50_000


def load_orders(connection):
    with connection.cursor().copy("COPY orders FROM STDIN") as copy:
        copy.write("".join(f"{number}\tdone\n" for number in range(ROW_COUNT)))


def start_slow_cluster(start_cluster, instance_count):
    """An online validation of the table takes 50 commits of at least 100 ms."""
    cluster = start_cluster(instance_count=instance_count)
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE orders (id int PRIMARY KEY, status text)")
        load_orders(connection)
    cluster.run_dev("link", "a", "b", "--rtt", "100ms")
    return cluster


@pytest.fixture
def slow_cluster(start_cluster):
    return start_slow_cluster(start_cluster, instance_count=1)


def is_default_refused(connection):
    try:
        connection.execute("INSERT INTO orders (id) VALUES (-1); DELETE FROM orders WHERE id = -1")
    except psycopg.errors.NotNullViolation:
        return True
    return False


def test_a_terminated_session_removes_its_pending_constraint(slow_cluster):
    with (
        slow_cluster.connect() as migration,
        slow_cluster.connect() as writer,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        (process_id,) = migration.execute("SELECT pg_backend_pid()").fetchone()
        change = executor.submit(migration.execute, "ALTER TABLE orders ALTER status SET NOT NULL")
        wait_until(lambda: is_default_refused(writer), "the pending constraint")
        writer.execute(f"SELECT pg_terminate_backend({process_id})")
        assert isinstance(change.exception(), psycopg.OperationalError)
        assert not is_default_refused(writer)


def test_a_new_constraint_never_meets_the_default_that_its_statement_replaces(slow_cluster):
    with (
        slow_cluster.connect() as migration,
        slow_cluster.connect() as writer,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        statement = "ALTER TABLE orders ALTER status SET DEFAULT 'new', ALTER status SET NOT NULL"
        change = executor.submit(migration.execute, statement)
        while not change.done():
            assert not is_default_refused(writer)
        change.result()


def test_a_schema_change_runs_again_after_truncate_or_drop(slow_cluster):
    with (
        slow_cluster.connect() as migration,
        slow_cluster.connect() as writer,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):

        def interrupt_change(statement):
            change = executor.submit(migration.execute, "ALTER TABLE orders ALTER status SET NOT NULL")
            wait_until(lambda: is_default_refused(writer), "the pending constraint")
            writer.execute(statement)
            return change.exception()

        assert interrupt_change("TRUNCATE orders") is None
        assert is_default_refused(writer)
        writer.execute("ALTER TABLE orders ALTER status DROP NOT NULL")
        load_orders(writer)
        assert isinstance(interrupt_change("DROP TABLE orders"), psycopg.errors.UndefinedTable)


def test_a_schema_change_completes_although_its_table_is_reloaded_repeatedly(slow_cluster):
    with (
        slow_cluster.connect() as migration,
        slow_cluster.connect() as writer,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        rows = ",".join(f"({number}, 'done')" for number in range(ROW_COUNT))
        change = executor.submit(migration.execute, "ALTER TABLE orders ALTER status SET NOT NULL")
        for _ in range(4):
            wait_until(lambda: is_default_refused(writer), "the constraint")
            writer.execute(f"TRUNCATE orders; INSERT INTO orders VALUES {rows}")
        query = "SELECT is_nullable FROM information_schema.columns WHERE column_name = 'status'"
        assert writer.execute(query).fetchall() == [("NO",)]
        change.result()


def test_a_statement_waits_for_the_change_that_decides_its_effect(slow_cluster):
    with (
        slow_cluster.connect() as migration,
        slow_cluster.connect() as writer,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        writer.execute("CREATE TABLE statuses (name text PRIMARY KEY); INSERT INTO statuses VALUES ('done')")
        writer.execute("DELETE FROM orders WHERE id >= 10000")
        change = executor.submit(
            migration.execute,
            "ALTER TABLE orders ALTER status SET NOT NULL, "
            "ADD FOREIGN KEY (status) REFERENCES statuses ON DELETE CASCADE",
        )
        wait_until(lambda: is_default_refused(writer), "the pending constraint")
        writer.execute("DELETE FROM statuses")
        change.result()
        assert writer.execute("SELECT count(*) FROM orders").fetchone() == (0,)


def test_a_schema_change_outlasts_a_long_transaction(start_cluster):
    cluster = start_slow_cluster(start_cluster, instance_count=2)
    with (
        cluster.connect("a.2") as migration,
        cluster.connect("a.1") as writer,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        change = executor.submit(migration.execute, "ALTER TABLE orders ALTER status SET NOT NULL")
        wait_until(lambda: is_default_refused(writer), "the pending constraint")
        writer.execute("SET statement_timeout = '25s'")
        with pytest.raises(psycopg.errors.QueryCanceled):
            writer.execute(
                f"UPDATE orders SET status = 'x' WHERE id >= {ROW_COUNT // 2} "
                "AND length(upper(repeat(status, 2000000))) > 0"
            )
        change.result()
