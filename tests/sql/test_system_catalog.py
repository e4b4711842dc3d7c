"""Compares the system catalog with PostgreSQL 15, through SQL and through clients."""

import os
import subprocess
import time
from pathlib import Path

import psycopg
import pytest

from drivers.clients import JAVA_COMMAND, get_client_environment
from harness.waiting import TIMEOUT_SCALE
from sql.test_statement_rules import read_statements

DIRECTORY = Path(__file__).parent
PSQL = os.environ.get("REDOGUARD_TEST_PSQL", "psql")


@pytest.fixture(autouse=True)
def create_schema(comparison):
    comparison.run_setup((DIRECTORY / "catalog_schema.sql").read_text(encoding="utf-8"))


@pytest.fixture
def compare_output(shared_cluster, postgres):
    """A function that runs a client on both servers, and returns its output without the user name."""
    environment = get_client_environment(shared_cluster, "a.2")
    postgres_address = {"PGPORT": str(postgres.endpoint.port), "PGSSLMODE": "disable"}

    def run_on_both_servers(*command):
        outputs = []
        for variables in environment, environment | postgres.environment | postgres_address:
            result = subprocess.run(
                command, env=variables, capture_output=True, encoding="utf-8", timeout=300 * TIMEOUT_SCALE
            )
            assert (result.returncode, result.stderr) == (0, ""), result.stderr
            outputs.append(result.stdout.replace(variables["PGUSER"], ""))
        assert outputs[0].splitlines() == outputs[1].splitlines()
        return outputs[0]

    return run_on_both_servers


def test_queries(comparison):
    for statement in read_statements("catalog_queries.sql"):
        comparison.compare_statement(statement, is_ordered=True)
        if not statement.startswith("COPY"):
            comparison.compare_statement(statement, [], is_ordered=True)
    comparison.assert_no_difference(43)


def test_psql(compare_output):
    commands = [r"\dt catalog*", r"\di catalog*", r"\d catalog*", r"\d+ public.catalog*", r"\d catalog_清算"]
    output = compare_output(PSQL, "--no-psqlrc", "--no-align", *(f"--command={text}" for text in commands))
    assert '"catalog_payments_pkey" PRIMARY KEY, btree (id, bank)' in output


def test_jdbc_metadata(compare_output):
    assert "catalog_payments_reference_key" in compare_output(*JAVA_COMMAND, DIRECTORY / "JdbcMetadata.java")


def test_commit_verifies_catalog_queries(shared_cluster):
    query = "SELECT oid, relname FROM pg_class WHERE relname IN ('sample', 'sample2')"
    with shared_cluster.connect("a.2") as connection, shared_cluster.connect("a.1") as other_connection:
        with connection.transaction():
            connection.execute("CREATE TABLE sample (a int)")
            expected_rows = connection.execute(query).fetchall()
        assert other_connection.execute(query).fetchall() == expected_rows != []
        with pytest.raises(psycopg.errors.SerializationFailure), connection.transaction():
            connection.execute(query)
            other_connection.execute("CREATE TABLE sample2 (a int)")
            connection.execute("INSERT INTO sample VALUES (1)")


def test_expensive_queries_end_with_an_error(shared_cluster):
    items = "".join(f", t{index + 1} AS (SELECT 1 FROM t{index} a, t{index} b)" for index in range(40))
    with shared_cluster.connect() as connection:
        with pytest.raises(psycopg.errors.StatementTooComplex):
            connection.execute(f"WITH t0 AS (SELECT 1 FROM pg_type){items} SELECT * FROM t40")
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            connection.execute("WITH RECURSIVE t AS (TABLE pg_type UNION ALL TABLE t) TABLE t")
        connection.execute("SET statement_timeout = 50")
        with pytest.raises(psycopg.errors.QueryCanceled):
            relations = ", ".join(f"pg_type t{index}" for index in range(10))
            connection.execute(f"SELECT 1 FROM {relations} WHERE t0.oid + t9.oid < 0")


def test_timeout_ends_an_aggregate_of_large_values(shared_cluster):
    with shared_cluster.connect() as connection, pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute("SET statement_timeout = 1000")
        start_time = time.monotonic()
        connection.execute(
            "SELECT max(body) IS NULL FROM pg_database, repeat('x', 16000000) body, generate_series(1, 30000)"
        )
    # All comparisons together take about a minute.
    assert time.monotonic() - start_time < 15


def test_array_concatenation_keeps_the_element_limit(shared_cluster):
    query = "SELECT {} FROM (SELECT array_agg(n) a FROM pg_database, generate_series(1, {}) n) t"
    with shared_cluster.connect() as connection:
        assert connection.execute(query.format("a || a", 2)).fetchone() == ([1, 2, 1, 2],)
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="at most 250000 elements"):
            connection.execute(query.format(f"({' || '.join('a' * 13)}) IS NULL", 20000))


def test_subquery_reads_only_grouped_columns(shared_cluster):
    query = "SELECT count(*), (SELECT typname) FROM pg_type WHERE oid = 23"
    with shared_cluster.connect() as connection:
        for column in "typname", "oid":
            assert connection.execute(f"{query} GROUP BY {column}").fetchall() == [(1, "int4")]
        with pytest.raises(psycopg.errors.GroupingError):
            connection.execute(query)
