"""Open bugs in SQL. The last statement of each case must give PostgreSQL's result, or 0A000."""

import psycopg
import pytest

CASES = {
    "$user does not find a schema that is created after SET ROLE": [
        "CREATE ROLE difference_owner SUPERUSER",
        "SET ROLE difference_owner",
        "CREATE SCHEMA difference_owner",
        'SET search_path = "$user", differences',
        "SELECT current_schema()::text",
    ],
    "PL/pgSQL accepts a duplicate declaration": ["DO $$ DECLARE a int; a int; BEGIN END $$"],
    "CREATE TABLE AS refuses the NULL of an outer join for a NOT NULL domain": [
        "CREATE DOMAIN required AS int NOT NULL",
        "CREATE TABLE codes (code required)",
        "CREATE TABLE joined AS SELECT code FROM (VALUES (1)) v LEFT JOIN codes ON false",
    ],
    "ON CONFLICT matches no partial index with a wider range": [
        "CREATE TABLE orders (id int, amount int)",
        "CREATE UNIQUE INDEX ON orders (id) WHERE amount > 0",
        "INSERT INTO orders VALUES (1, 9) ON CONFLICT (id) WHERE amount > 5 DO NOTHING",
    ],
    "clock_timestamp does not advance during a statement": [
        "SELECT count(DISTINCT clock_timestamp()) > 1 FROM generate_series(1, 10000)",
    ],
    "a rollback undoes a setval that moves back": [
        "CREATE SEQUENCE ids START 100",
        "SAVEPOINT before_setval",
        "SELECT setval('ids', 5)",
        "ROLLBACK TO before_setval",
        "SELECT nextval('ids')",
    ],
    "CREATE TABLE AS loses the domains of the row that a function returns": [
        "CREATE DOMAIN positive AS int CHECK (VALUE > 0)",
        "CREATE TABLE limits (amount positive)",
        "CREATE FUNCTION list_limits() RETURNS SETOF limits LANGUAGE sql AS 'SELECT * FROM limits'",
        "CREATE TABLE new_limits AS SELECT * FROM list_limits()",
        "INSERT INTO new_limits VALUES (-5)",
    ],
    "a FOR loop that is left early takes sequence values for all rows": [
        "CREATE SEQUENCE ids",
        "DO $$ DECLARE id bigint; BEGIN "
        "FOR id IN SELECT nextval('ids') FROM generate_series(1, 1000) LOOP EXIT; END LOOP; END $$",
        "SELECT currval('ids') < 1000",
    ],
    "TRUNCATE accepts a table with an open cursor": [
        "CREATE TABLE payments (id int)",
        "DECLARE pending CURSOR FOR SELECT id FROM payments",
        "TRUNCATE payments",
    ],
    "a cursor without a table does not stream": [
        "DECLARE numbers CURSOR FOR SELECT n, repeat('x', 1000) FROM generate_series(1, 100000) n",
        "FETCH 1 FROM numbers",
    ],
}


class DifferenceFound(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=DifferenceFound, reason="the name of the case")
@pytest.mark.parametrize("name", CASES)
def test_open_difference(comparison, name):
    *setup, statement = CASES[name]
    comparison.run_setup("BEGIN", "CREATE SCHEMA differences", "SET search_path = differences", *setup)
    assert not comparison.differences
    comparison.compare_statement(statement, may_be_unsupported=True)
    comparison.run_setup("ROLLBACK")
    if comparison.differences:
        raise DifferenceFound(comparison.differences)


@pytest.mark.xfail(strict=True, raises=DifferenceFound, reason="the session takes the value before the check")
def test_refused_insert_takes_no_sequence_value(shared_cluster):
    insert = "INSERT INTO revoked.payments DEFAULT VALUES"
    with shared_cluster.connect("a.1") as connection:
        connection.execute(
            """CREATE ROLE revoked_clerk; CREATE SCHEMA revoked;
            CREATE TABLE revoked.payments (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
            GRANT USAGE ON SCHEMA revoked TO revoked_clerk;
            GRANT INSERT ON revoked.payments TO revoked_clerk"""
        )
        try:
            for statement in ("SET ROLE revoked_clerk", insert, insert, "RESET ROLE"):
                connection.execute(statement)
            connection.execute("REVOKE INSERT ON revoked.payments FROM revoked_clerk")
            connection.execute("SET ROLE revoked_clerk")
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute(insert)
            connection.execute("RESET ROLE")
            next_id = connection.execute(insert + " RETURNING id").fetchone()[0]
        finally:
            connection.execute("RESET ROLE; DROP SCHEMA revoked CASCADE; DROP ROLE revoked_clerk")
    if next_id != 3:
        raise DifferenceFound(f"next_id={next_id}")


@pytest.mark.xfail(strict=True, raises=DifferenceFound, reason="setval is recorded when its statement ends")
def test_failed_statement_keeps_its_setval(comparison):
    comparison.run_setup(
        "BEGIN", "CREATE SCHEMA differences", "CREATE SEQUENCE differences.ids", "SAVEPOINT before_setval"
    )
    statement = "SELECT setval('differences.ids', 100), 1 / n FROM generate_series(0, 0) n"
    assert comparison.compare_statement(statement).sqlstate == "22012"
    comparison.run_setup("ROLLBACK TO before_setval")
    assert not comparison.differences
    comparison.run_setup("SELECT nextval('differences.ids')", "ROLLBACK")
    if comparison.differences:
        raise DifferenceFound(comparison.differences)
