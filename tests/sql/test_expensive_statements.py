"""Statements near the documented limits, which must not stall a thread that other clients share."""

import datetime

import psycopg
import pytest


@pytest.fixture
def connection(start_cluster):
    cluster = start_cluster(instance_count=2)
    with cluster.connect("a.2") as opened_connection:
        opened_connection.execute("CREATE TABLE t (id int PRIMARY KEY, amount int, body bytea)")
        opened_connection.execute("INSERT INTO t VALUES (1, 0, repeat('x', 500000)::bytea)")
        yield opened_connection
    for instance in ("a.1", "a.2"):
        assert "a loop has stalled: loop=writer" not in cluster.read_log(instance)


def test_write_with_almost_the_maximum_token_count(connection):
    conditions = " OR ".join(f"id = {key}" for key in range(120_000))
    assert connection.execute(f"UPDATE t SET amount = 1 WHERE {conditions}").rowcount == 1


def test_check_with_many_timestamp_literals(connection):
    first_time = datetime.datetime(2027, 1, 1)
    literals = ",".join(
        f"'{first_time + datetime.timedelta(minutes=index)} Asia/Shanghai'" for index in range(30_000)
    )
    connection.execute(f"CREATE TABLE slots (starts_at timestamptz UNIQUE CHECK (starts_at IN ({literals})))")
    assert connection.execute("INSERT INTO slots VALUES ('2027-01-01 00:01+08')").rowcount == 1
    with pytest.raises(psycopg.errors.CheckViolation):
        connection.execute("INSERT INTO slots VALUES ('2026-12-31 23:59+08')")


def test_wide_result_rows(connection):
    columns = ", ".join(["body"] * 1000)
    for query in (
        f"UPDATE t SET amount = 1 RETURNING {columns}",
        f"SELECT {columns} FROM t WHERE id = 1",
        f"BEGIN; SELECT {columns} FROM t WHERE id = 1 FOR UPDATE",
    ):
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            connection.execute(query)
    connection.execute("ROLLBACK")
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        with connection.cursor().copy(f"COPY (SELECT {columns} FROM t) TO STDOUT") as copy:
            copy.read()
    assert connection.execute("SELECT amount FROM t").fetchall() == [(0,)]


def test_statement_timeout_ends_the_conversion_of_parameters(connection):
    query = "SELECT 1 WHERE now() = ANY ($1::timestamptz[])"
    connection.pgconn.prepare(b"find_time", query.encode())
    connection.execute("SET statement_timeout = 1")
    # Only a conversion that ignores the timeout reaches the last element.
    array = "{" + "2025-01-01 12:00 America/New_York," * 30_000 + "invalid}"
    result = connection.pgconn.exec_prepared(b"find_time", [array.encode()])
    assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"57014"


@pytest.mark.parametrize("statement", ["SELECT fibonacci(60)", "UPDATE t SET amount = fibonacci(60)"])
def test_statement_timeout_ends_a_recursion_without_a_loop(connection, statement):
    connection.execute(
        "CREATE FUNCTION fibonacci(n int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN "
        "IF n < 2 THEN RETURN n; END IF; RETURN fibonacci(n - 1) + fibonacci(n - 2); END $$"
    )
    connection.execute("SET statement_timeout = 200")
    with pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute(statement)


@pytest.mark.parametrize("write", ["", "UPDATE t SET amount = 1;"], ids=["read", "write"])
def test_notices_of_a_statement_are_limited(connection, write):
    connection.execute(
        f"CREATE FUNCTION log_documents() RETURNS void LANGUAGE plpgsql AS $$ BEGIN {write} "
        "FOR n IN 1..100 LOOP RAISE NOTICE USING MESSAGE = repeat('x', 1000000); END LOOP; END $$"
    )
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        connection.execute("SELECT log_documents()")
    assert connection.execute("SELECT amount FROM t").fetchall() == [(0,)]


def test_errors_of_nested_handlers_count_as_memory(connection):
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="a function call with its variables"):
        connection.execute(
            """CREATE FUNCTION retry_call(depth int) RETURNS int LANGUAGE plpgsql AS $$BEGIN
                RAISE EXCEPTION 'failed' USING DETAIL = repeat('b', 16000000);
            EXCEPTION WHEN raise_exception THEN
                RETURN CASE depth WHEN 0 THEN 0 ELSE retry_call(depth - 1) END;
            END$$;
            SELECT retry_call(20)"""
        )


def test_values_of_suspended_cursors_count_as_memory(connection):
    values = ", ".join(f"octet_length(repeat(repeat('a', 4000), 4000 - n - {index}))" for index in range(14))
    connection.execute("BEGIN; CREATE TABLE cursor_rows AS SELECT generate_series(1, 3) AS n; COMMIT; BEGIN")
    with pytest.raises(psycopg.errors.OutOfMemory):
        for index in range(7):
            connection.execute(f"DECLARE c{index} CURSOR FOR SELECT {values} FROM cursor_rows")
            connection.execute(f"FETCH c{index}")
    connection.execute("ROLLBACK; DROP TABLE cursor_rows")
