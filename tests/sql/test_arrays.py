"""Compares arrays, ANY and ALL with PostgreSQL 15."""

import itertools
import struct

import psycopg
import pytest

from sql.generator import MODIFIED_TYPES, TYPES, VALUES, format_array, quote_literal

INPUTS = [
    "", "a", "{", "{}", " { } ", "{}x", "{,}", "{a,}", "{,a}", "{a", "{ a b , c }", '{"a" , ""}', '{"a"b}',
    '{a"b"}', '{"a}', "{null,NULL,\\NULL}", '{"null"}', "{a\\,b,c\\ }", "{a\\", "{a,{b}}", "{a}}", "{中,文}",
]


@pytest.mark.parametrize("type_name", TYPES)
def test_parameters_on_key_and_other_columns(comparison, type_name):
    comparison.run_setup(f"CREATE TABLE sample (a {type_name} PRIMARY KEY, b {type_name})")
    for text in VALUES[type_name]:
        comparison.compare_statement("INSERT INTO sample VALUES ($1, $1)", [text])
    texts = VALUES[type_name][::2]
    for array in None, "{}", format_array(texts * 2), format_array([None, *texts]):
        for column, operator in itertools.product("ab", ["= ANY", "<> ALL", "> ANY"]):
            query = f"SELECT a FROM sample WHERE {column} {operator} ($1) ORDER BY a DESC"
            comparison.compare_statement(query, [array], is_ordered=True)
        (binary_array,) = comparison.compare_statement(f"SELECT $1::{type_name}[]", [array]).rows[0]
        query = f"UPDATE sample SET b = a WHERE a = ANY ($1::{type_name}[]) RETURNING b, $1::text"
        comparison.compare_statement(query, [binary_array])
    for target in TYPES + MODIFIED_TYPES.get(type_name, []):
        literal = quote_literal(format_array(texts[:3]))
        comparison.compare_protocols(f"SELECT {literal}::{type_name}[]::{target}[]")
    comparison.assert_no_difference(35)


def test_input_and_type_errors(comparison):
    for text in INPUTS:
        comparison.compare_protocols(f"SELECT {quote_literal(text)}::text[]")
    for expression in [
        "ARRAY[]", "ARRAY[]::int[]", "ARRAY['1', 2.5]::int[]", "1 = ANY (1)", "1 = ANY (NULL)",
        "NULL = ANY ('{}')", "NULL <> ALL ('{a}')", "ARRAY[1] < ARRAY[1, NULL]", "ARRAY[1] = ARRAY[1.0]",
        "coalesce(ARRAY[1], ARRAY[1.5])", "coalesce(ARRAY[1], ARRAY['a'])", "1 = ANY ('{x}')",
    ]:
        comparison.compare_protocols(f"SELECT {expression}")
    for fields in [
        (), (-1,), (0, 0, 23), (0, 2, 23), (0, 0, 20), (0, 0, 23, 0), (1, 0, 23, 0, 1), (1, 0, 23, -1, 1),
        (1, 0, 23, 1, 1), (1, 0, 23, 1, 1, 8, 7), (1, 0, 23, 1, 1, -2), (1, 0, 23, 2, 1, 4, 7, -1),
    ]:
        comparison.compare_statement("SELECT $1::int[]", [struct.pack(f">{len(fields)}i", *fields)])
    comparison.compare_statement("SELECT $1::text[]", [struct.pack(">6iB", 1, 0, 25, 1, 1, 1, 0xFF)])
    comparison.assert_no_difference(25)


def test_check_keeps_the_time_zone_of_its_definition(comparison):
    comparison.run_setup(
        "SET TIME ZONE 'Asia/Shanghai'",
        "CREATE TABLE sample (a timestamptz CHECK (a = ANY ('{2024-01-01}')))",
        "SET TIME ZONE 'UTC'",
        "INSERT INTO sample VALUES ('2023-12-31 16:00')",
    )
    comparison.compare_statement("INSERT INTO sample VALUES ('2024-01-01')")
    comparison.assert_no_difference(4)


@pytest.mark.parametrize("copy_format", ["text", "binary"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT array_agg(n) FROM generate_series(1, 300000) n",
        "SELECT ARRAY[convert_to(repeat('a', 9000000), 'UTF8')]",
    ],
)
def test_copy_accepts_every_stored_array(shared_cluster, query, copy_format):
    with shared_cluster.connect() as connection, connection.transaction(force_rollback=True):
        connection.execute(f"CREATE TABLE large_arrays (content) AS {query}")
        with connection.cursor().copy(f"COPY large_arrays TO STDOUT (FORMAT {copy_format})") as copy:
            data = b"".join(copy)
        with connection.cursor().copy(f"COPY large_arrays FROM STDIN (FORMAT {copy_format})") as copy:
            copy.write(data)
        counts = connection.execute("SELECT count(*), count(DISTINCT content) FROM large_arrays").fetchone()
        assert counts == (2, 1)


def test_jsonb_concatenation_keeps_the_depth_limit(shared_cluster):
    query = """SELECT (repeat('{{"a":', {0}) || '1' || repeat('}}', {0}))::jsonb || '[1]' IS NULL"""
    with shared_cluster.connect() as connection:
        connection.execute(query.format(499))
        with pytest.raises(psycopg.errors.StatementTooComplex):
            connection.execute(query.format(500))
