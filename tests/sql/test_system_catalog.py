"""Compares the system catalog with PostgreSQL 15, through SQL and through clients."""

import itertools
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


def test_array_concatenation_uses_the_common_element_type(comparison):
    arrays = ["conkey", "ARRAY[70000]", "ARRAY[5000000000]", "ARRAY[1.5]", "NULL::int4[]"]
    arrays += ["ARRAY['a ']", "ARRAY['b '::varchar]", "ARRAY['c'::char(2)]", "ARRAY[conname]", "ARRAY[true]"]
    arrays += ["ARRAY[date '2020-01-02']", "ARRAY[timestamp '2020-01-02 03:04']"]
    operands = list(itertools.product(arrays, repeat=2))
    operands += itertools.permutations(["conkey", "ARRAY[8::int8]", "ARRAY[7::oid]"], 2)
    for left, right in operands:
        comparison.compare_protocols(
            f"SELECT {left} || {right} FROM pg_constraint WHERE conname = 'catalog_payments_pkey'"
        )
    comparison.assert_no_difference(104)


def test_positions_and_aliases_refer_to_the_select_list(comparison):
    for statement in read_statements("catalog_keys.sql"):
        comparison.compare_protocols(statement, is_ordered=" ORDER BY " in statement)
    comparison.assert_no_difference(30)


def test_name_and_internal_char_are_truncated(comparison):
    long_name = "catalog_" + "é" * 40
    comparison.run_setup(f"CREATE TABLE sample ({long_name} int)")
    source = "FROM pg_class JOIN pg_attribute ON attrelid = oid WHERE relname = 'sample' AND attnum = 1"
    expressions = [f"{operand}::name" for operand in (f"'{long_name}'", "repeat('x', 64)", "12", "NULL")]
    expressions += [f'{operand}::"char"' for operand in ("'abc'", "attname", "'12'::varchar", "NULL")]
    expressions += [f"'{{{long_name},NULL}}'::name[]", """ARRAY['ab', NULL]::"char"[]""", "relkind::char(2)"]
    expressions += [f"attname = '{long_name}'", f"'{long_name}' = attname", f"attname LIKE '{long_name}'"]
    expressions += [f"attname = '{long_name}'::text", f"attname = ANY ('{{{long_name}}}')"]
    expressions += ["relkind IN ('row', 'x')", "CASE WHEN attnum = 0 THEN relkind ELSE 'abc' END"]
    for expression in expressions:
        comparison.compare_protocols(f"SELECT {expression} AS result {source}")
    expressions = ['65::"char"', """'1'::"char"::int"""]
    expressions += [f'{operand}::"char"' for operand in ("'é'", r"'\101'")]
    expressions += ["true::name", f"coalesce(nullif(attname, attname), '{long_name}')"]
    for expression in expressions:
        comparison.compare_protocols(f"SELECT {expression} AS result {source}", may_be_unsupported=True)
    comparison.compare_statement('SELECT $1::name, $2::"char"', [long_name, "abc"])
    comparison.run_setup(f"ALTER TABLE sample RENAME TO {long_name}")
    comparison.compare_protocols(f"SELECT to_regclass('{long_name}') IS NULL")
    comparison.run_setup(f"DROP TABLE {long_name}")
    comparison.assert_no_difference(40)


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


def test_expensive_queries_end_with_an_error(start_cluster):
    cluster = start_cluster(instance_count=1, settings={"temporary_file_limit": "16MiB"})
    items = "".join(f", t{index + 1} AS (SELECT 1 FROM t{index} a, t{index} b)" for index in range(40))
    with cluster.connect() as connection:
        with pytest.raises(psycopg.errors.ConfigurationLimitExceeded):
            connection.execute(f"WITH t0 AS (SELECT 1 FROM pg_type){items} SELECT * FROM t40")
        with pytest.raises(psycopg.errors.ConfigurationLimitExceeded):
            connection.execute("WITH RECURSIVE t AS (TABLE pg_type UNION ALL TABLE t) TABLE t ORDER BY 1")
        connection.execute("SET statement_timeout = 50")
        with pytest.raises(psycopg.errors.QueryCanceled):
            relations = ", ".join(f"pg_type t{index}" for index in range(10))
            total = " + ".join(f"t{index}.oid" for index in range(10))
            connection.execute(f"SELECT 1 FROM {relations} WHERE {total} < 0")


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


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT attalign FROM pg_attribute WHERE attrelid = 'sample'::regclass AND attnum = 1",
        "SELECT CASE relkind WHEN 'row' THEN 1 END FROM pg_class WHERE relname = 'sample'",
        "SELECT DISTINCT relkind FROM pg_class GROUP BY relkind ORDER BY count(*)",
    ],
    ids=["unfilled_column", "overlong_operand", "invalid_sort_key"],
)
def test_rare_catalog_query_matches_postgresql(comparison, statement):
    comparison.run_setup("CREATE TABLE sample (amount int)")
    comparison.compare_protocols(statement)
    comparison.assert_no_difference(1)


def test_overlong_operands_are_truncated_in_every_construct(comparison):
    long_name = "x" * 70
    comparison.run_setup(f"CREATE TABLE sample ({long_name} int)")
    source = "FROM pg_class JOIN pg_attribute ON attrelid = oid WHERE relname = 'sample' AND attnum = 1"
    operands = ["{0}", "coalesce({0}, {0})", "(SELECT {0})", "(ARRAY[{0}])[1]", "nullif({0}, 'other')"]
    operands += ["CASE WHEN attnum = 1 THEN {0} END", "lower({0})"]
    constructs = ["{0} = {1}", "{1} > {0}", "{0} IS DISTINCT FROM {1}", "CASE {0} WHEN {1} THEN 1 END"]
    constructs += ["CASE {1} WHEN {0} THEN 1 END", "{0} BETWEEN {1} AND {1}", "{1} BETWEEN {0} AND {0}"]
    constructs += ["nullif({0}, {1})", "nullif({1}, {0})", "{0} IN ({1})", "{0} IN ({1}, 'y')"]
    constructs += ["{0} IN ({1}::text, 'y')", "{0} IN ({1}, 'y'::varchar)", "{1} IN ({0}, {0})"]
    constructs += ["{1} IN (SELECT {0})", "{1} = ANY (ARRAY[{0}])", "{0} = ANY (ARRAY[{1}])", "{0} LIKE {1}"]
    constructs += ["greatest({0}, {1})", "ARRAY[{1}, {0}]", "{0} = {1}::text"]
    for column, literal in ("attname", f"'{long_name}'"), ("relkind", "'row'"):
        for operand, construct in itertools.product(operands, constructs):
            expression = construct.format(operand.format(column), literal)
            comparison.compare_protocols(f"SELECT {expression} AS result {source}")
    operands = ["attname", "current_schema"]
    operands += [f"'{long_name}'{cast}" for cast in ("", "::text", "::varchar")]
    for left, right in itertools.permutations([*operands, "relkind"], 2):
        for statement in (
            f"SELECT greatest({left}, {right}) {source}",
            f"SELECT {left} AS result {source} UNION SELECT {right} {source}",
        ):
            comparison.compare_protocols(statement, may_be_unsupported="relkind" in (left, right))
    comparison.compare_protocols(f"SELECT '{long_name}' IN ('{long_name}'::name, 'y') {source}")
    comparison.compare_protocols(f"SELECT max(relkind) = 'row', max(attname) = '{long_name}' {source}")
    comparison.assert_no_difference(650)


def test_unsupported_queries_never_return_a_different_result(comparison):
    for statement in read_statements("catalog_unsupported.sql"):
        comparison.compare_protocols(statement, may_be_unsupported=True)
    comparison.assert_no_difference(0)
