"""Small transactions beside a large one that never ends, whatever the speed of the machine."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from faults.scenario import wait_for_writable_primary
from harness import wait_until


@contextlib.contextmanager
def run_large_transaction(cluster, execute_statement):
    """Yields a second connection, whose statements time out if they wait. Then cancels the statement."""
    with cluster.connect() as payer, cluster.connect() as connection, ThreadPoolExecutor(1) as executor:
        payer.execute("SET statement_timeout = '4s'")
        connection.execute("SET statement_timeout = '60s'")
        statement = executor.submit(execute_statement, connection)
        try:
            yield payer
            assert not statement.done(), statement.exception()
        finally:
            wait_until(lambda: connection.cancel() or statement.done(), "the end of the large transaction")


def test_first_call_of_a_long_function_does_not_wait_for_a_large_transaction(start_cluster):
    cluster = start_cluster(instance_count=1)
    wait_for_writable_primary(cluster, "a")
    function_names = [f"charge_fee_{index}" for index in range(3)]
    branches = "".join(
        f"WHEN {kind} THEN UPDATE accounts SET balance = balance - {kind} WHERE id = 1; "
        for kind in range(400)
    )
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint)")
        connection.execute("INSERT INTO accounts VALUES (1, 0)")
        for name in function_names:
            connection.execute(
                f"CREATE FUNCTION {name}(kind int) RETURNS void LANGUAGE plpgsql "
                f"AS $$ BEGIN CASE kind {branches} END CASE; END $$"
            )
        connection.execute("CREATE TABLE reports (id int PRIMARY KEY, total bigint)")
        connection.execute("INSERT INTO reports VALUES (1, 0)")
        connection.execute("UPDATE accounts SET balance = 0 WHERE id = 1")

    def update_report(connection):
        connection.execute(f"UPDATE reports SET total = (SELECT count(*) FROM generate_series(1, {10**12}))")

    with run_large_transaction(cluster, update_report) as payer:
        for name in function_names:  # The first call may precede the large transaction.
            time.sleep(2)
            payer.execute(f"SELECT {name}(1)")


def test_ascending_copy_locks_no_other_row_of_a_table_with_random_keys(start_cluster):
    cluster = start_cluster(instance_count=1, cache_size="128MiB")
    wait_for_writable_primary(cluster, "a")
    row_count, key_distance, gap_index = 100_000, 1_000_000, 50_000
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE payments (id bigint PRIMARY KEY, amount int, note text)")
        for start in range(0, row_count, 10_000):
            connection.execute(
                f"INSERT INTO payments SELECT i * 61803 % {row_count} * {key_distance}, 0, repeat('n', 200) "
                f"FROM generate_series({start}::bigint, {start + 9999}) i"
            )
        connection.execute(
            "CREATE FUNCTION delay_copy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN LOOP END LOOP; END $$;"
            "CREATE TRIGGER delay_copy AFTER INSERT ON payments EXECUTE FUNCTION delay_copy()"
        )

    def copy_rows(connection):
        with connection.cursor().copy("COPY payments FROM STDIN") as copy:
            copy.write("".join(f"{gap_index * key_distance + 1 + row}\t1\tx\n" for row in range(row_count)))

    with run_large_transaction(cluster, copy_rows) as payer:
        for row_distance in range(200, 1500, 100):
            time.sleep(1)
            for row_index in (gap_index - row_distance, gap_index + row_distance):
                payer.execute("UPDATE payments SET amount = 1 WHERE id = %s", [row_index * key_distance])


def test_payments_on_the_pages_of_a_large_delete_do_not_wait_for_it(start_cluster):
    cluster = start_cluster(instance_count=1)
    wait_for_writable_primary(cluster, "a")
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY, debtor int, cost int)")
        connection.execute("CREATE INDEX ON payments (debtor)")
        connection.execute(
            "INSERT INTO payments SELECT i, i % 100, CASE WHEN i > 10000 THEN 8000000 ELSE 1 END "
            "FROM generate_series(1, 60000) i"
        )

    def delete_rows(connection):  # The condition takes milliseconds for each row after the first 10,000.
        connection.execute("DELETE FROM payments WHERE id > 1 AND md5(repeat('x', cost)) > ''")

    with run_large_transaction(cluster, delete_rows) as payer:
        for debtor in range(6):
            time.sleep(0.5)
            payer.execute("UPDATE payments SET debtor = %s WHERE id = 1", [debtor])
            payer.execute("INSERT INTO payments VALUES (%s, %s, 1)", [-debtor, debtor])
