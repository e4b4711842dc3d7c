"""Stored functions, DO and views."""

import psycopg
import pytest

from sql.comparison import read_statements

CREATE_COUNTER = """
    CREATE OR REPLACE FUNCTION advance_sample() RETURNS int LANGUAGE plpgsql AS $$
    DECLARE current_value int;
    BEGIN
        SELECT a INTO current_value FROM sample WHERE id = 1;
        UPDATE sample SET a = current_value + 1 WHERE id = 1;
        RETURN current_value + 1;
    END $$"""


@pytest.mark.parametrize("is_in_block", [False, True])
def test_listed_statements(comparison, is_in_block):
    """In a block, a function runs on a snapshot first, and its COMMIT must reproduce the result."""
    comparison.run_setup(*read_statements("query_schema.sql"))
    for statement in read_statements("routines.sql"):
        if is_in_block:
            comparison.run_setup("BEGIN")
        comparison.compare_statement(statement, [] if is_in_block else None)
        if is_in_block:
            comparison.run_setup("COMMIT")
    for table in ("query_banks", "query_accounts", "query_log"):
        comparison.compare_statement(f"TABLE {table}")
    comparison.assert_no_difference(55)


def test_call_is_classified_by_its_function(shared_cluster):
    with shared_cluster.connect("a.1") as connection, shared_cluster.connect("a.2") as other_connection:
        connection.execute("DROP TABLE IF EXISTS sample; CREATE TABLE sample (id int PRIMARY KEY, a int)")
        connection.execute("INSERT INTO sample VALUES (1, 0)")
        connection.execute("CREATE FUNCTION advance_sample() RETURNS int LANGUAGE sql AS 'SELECT 0'")
        with other_connection.transaction():
            other_connection.execute("SET TRANSACTION READ ONLY")
            assert other_connection.execute("SELECT advance_sample()", prepare=True).fetchone() == (0,)
        connection.execute(CREATE_COUNTER)
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="prepare it again"):
            other_connection.execute("SELECT advance_sample()", prepare=True)
        for expected_value, caller in enumerate([connection, other_connection, connection], 1):
            assert caller.execute("SELECT advance_sample() + 0").fetchone() == (expected_value,)
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction), connection.transaction():
            connection.execute("SET TRANSACTION READ ONLY")
            connection.execute("SELECT advance_sample()")
        connection.execute("DROP FUNCTION advance_sample")


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE sample SET a = a + 100 WHERE id = 1 AND advance_sample() > 0",
        "UPDATE sample SET a = a + 10 WHERE sum_volatile() < 40",
        "DELETE FROM sample WHERE sum_volatile() > 10",
        "UPDATE sample SET a = a + 1 RETURNING sum_stable()",
        "INSERT INTO sample VALUES (3, 1) RETURNING sum_stable()",
        "INSERT INTO sample VALUES (3, sum_stable()), (4, sum_stable())",
        "INSERT INTO sample SELECT id, sum_stable() FROM generate_series(3, 5) id",
        "INSERT INTO sample SELECT id + 2, sum_volatile() FROM sample",
        "INSERT INTO sample VALUES (1, 0), (2, 0) ON CONFLICT (id) DO UPDATE SET a = sum_stable()",
        "WITH deleted AS (DELETE FROM sample RETURNING id) SELECT sum_stable() FROM deleted",
    ],
)
def test_function_cannot_use_the_target_with_other_visibility(shared_cluster, statement):
    """Each of these would lose a write, or show its function other rows than PostgreSQL does."""
    with shared_cluster.connect() as connection, connection.transaction(force_rollback=True):
        connection.execute("DROP TABLE IF EXISTS sample; CREATE TABLE sample (id int PRIMARY KEY, a int)")
        connection.execute("INSERT INTO sample VALUES (1, 10), (2, 10)")
        connection.execute(CREATE_COUNTER)
        for volatility in ("stable", "volatile"):
            connection.execute(
                f"CREATE FUNCTION sum_{volatility}() RETURNS bigint LANGUAGE sql {volatility} "
                "AS 'SELECT sum(a) FROM sample'"
            )
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="while this statement changes it"):
            connection.execute(statement)


def test_update_cannot_overwrite_a_referential_action_of_its_function(shared_cluster):
    with shared_cluster.connect() as connection, connection.transaction(force_rollback=True):
        connection.execute(
            """CREATE TABLE routine_parents (id int PRIMARY KEY);
            CREATE TABLE routine_children (parent_id int REFERENCES routine_parents ON UPDATE CASCADE, a int);
            INSERT INTO routine_parents VALUES (1), (2);
            INSERT INTO routine_children VALUES (1, 0);
            CREATE FUNCTION move_parent() RETURNS int LANGUAGE sql
                AS 'UPDATE routine_parents SET id = 11 WHERE id = 1 RETURNING 1'"""
        )
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="referential action"):
            connection.execute("UPDATE routine_children SET parent_id = 3 - parent_id, a = move_parent()")


def test_timeout_ends_an_endless_loop(shared_cluster):
    with shared_cluster.connect() as connection:
        connection.execute("SET statement_timeout = 200")
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(
                "DO $$ BEGIN LOOP BEGIN PERFORM 1; EXCEPTION WHEN OTHERS THEN END; END LOOP; END $$"
            )
