"""Runs each file of scripts/ on RedoGuard and on PostgreSQL, one statement per line, in an empty schema."""

from pathlib import Path

import pytest
from psycopg.errors import SerializationFailure

from harness import wait_until
from sql.comparison import UNSUPPORTED, read_statements, run_simple_query

SCRIPT_NAMES = sorted(path.name for path in (Path(__file__).parent / "scripts").glob("*.sql"))
UNSUPPORTED_PREFIX = "unsupported: "


@pytest.mark.parametrize("parameters", [None, []], ids=["simple", "extended"])
@pytest.mark.parametrize("script_name", SCRIPT_NAMES)
def test_script(comparison, script_name, parameters):
    statements = read_statements(f"scripts/{script_name}")
    comparison.run_setup("CREATE SCHEMA script", "SET search_path = script")
    try:
        for statement in statements:
            if statement.startswith(UNSUPPORTED_PREFIX):
                query = statement.removeprefix(UNSUPPORTED_PREFIX).encode()
                outcome = run_simple_query(comparison.connections[0], query, b"")
                if outcome.sqlstate != UNSUPPORTED:
                    comparison.differences.append(f"{statement}\n  {outcome}")
            else:
                comparison.compare_statement(
                    statement,
                    None if "; " in statement else parameters,
                    is_ordered=" ORDER BY " in statement,
                    compares_error_fields=True,
                )
    finally:
        comparison.run_setup("ROLLBACK", "DROP SCHEMA IF EXISTS script, other CASCADE")
    comparison.assert_no_difference(minimum_success_count=len(statements) // 2)


def test_old_snapshot_takes_no_value_of_a_replaced_numbering(shared_cluster):
    with shared_cluster.connect() as reader, shared_cluster.connect() as migration:
        migration.execute("DROP SEQUENCE IF EXISTS numbers; CREATE SEQUENCE numbers")
        assert reader.execute("SELECT nextval('numbers')").fetchone() == (1,)
        with pytest.raises(SerializationFailure), reader.transaction():
            reader.execute("SELECT count(*) FROM pg_class")
            for _ in range(2):
                migration.execute("SELECT setval('numbers', 1000)")
            reader.execute("SELECT nextval('numbers')")
        assert reader.execute("SELECT nextval('numbers')").fetchone() == (1001,)
        migration.execute("DROP SEQUENCE numbers")


def test_end_of_a_connection_keeps_its_setval(shared_cluster):
    with shared_cluster.connect() as reader:
        reader.execute("DROP SEQUENCE IF EXISTS numbers; CREATE SEQUENCE numbers")
        migration = shared_cluster.connect()
        migration.execute("BEGIN; SELECT setval('numbers', 1000)")
        migration.close()
        query = "SELECT last_value FROM numbers"
        wait_until(lambda: reader.execute(query).fetchone() == (1000,), "the value of setval")
        assert reader.execute("SELECT nextval('numbers')").fetchone() == (1001,)
        reader.execute("DROP SEQUENCE numbers")


@pytest.mark.parametrize("partitioning", ["", "PARTITION BY RANGE (id)"], ids=["plain", "partitioned"])
def test_copy_checks_a_key_to_its_own_table_at_its_end(comparison, partitioning):
    row_count = 40_000  # Several batches of a COPY, each of which refers to the next.
    rows = b"".join(b"%d\t%d\n" % (index, row_count - 1 - index) for index in range(row_count))
    comparison.run_setup(
        "BEGIN",
        f"CREATE TABLE sample (id int PRIMARY KEY, refund_of int REFERENCES sample) {partitioning}",
        *["CREATE TABLE sample2 PARTITION OF sample DEFAULT"] * bool(partitioning),
    )
    assert comparison.compare_statement("COPY sample FROM STDIN", copy_data=rows).sqlstate is None
    assert comparison.compare_statement("COPY sample FROM STDIN", copy_data=b"-1\t-9\n").sqlstate == "23503"
    comparison.run_setup("ROLLBACK")
    comparison.assert_no_difference(minimum_success_count=1)
