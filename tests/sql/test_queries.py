"""Joins, subqueries, WITH, set operations, aggregates and windows, compared with PostgreSQL 15."""

import re

import pytest

from sql.comparison import Comparison, read_statements
from sql.query_generator import INDEXES, TABLES, QueryGenerator

QUERY_TABLES = ("query_banks", "query_accounts", "query_entries", "query_log")
FINAL_ORDER = re.compile(r"ORDER BY [^()]*$")


def create_generated_tables(comparison: Comparison, generator: QueryGenerator) -> None:
    comparison.run_setup(
        f"DROP TABLE IF EXISTS {', '.join(TABLES)}",
        *(f"CREATE TABLE {name} {columns}" for name, columns in TABLES.items()),
        *INDEXES,
        *generator.make_inserts(),
        "SET jit = off",
    )


def test_listed_queries(comparison):
    comparison.run_setup(*read_statements("query_schema.sql"))
    for query in read_statements("queries.sql"):
        comparison.compare_protocols(query, is_ordered=bool(FINAL_ORDER.search(query)))
    comparison.assert_no_difference(150)


@pytest.mark.parametrize("is_in_block", [False, True])
def test_listed_writes(comparison, is_in_block):
    """In a block, a statement runs on a snapshot first, and its COMMIT must reproduce the result."""
    comparison.run_setup(*read_statements("query_schema.sql"))
    for statement in read_statements("query_writes.sql"):
        if is_in_block:
            comparison.run_setup("BEGIN")
        comparison.compare_statement(statement, [] if is_in_block else None)
        if is_in_block:
            comparison.run_setup("COMMIT")
        for table in QUERY_TABLES:
            comparison.compare_statement(f"SELECT * FROM {table} -- after {statement}")
    comparison.assert_no_difference(140)


def test_parameters_get_their_types_from_queries(comparison):
    comparison.run_setup(*read_statements("query_schema.sql"))
    for query, parameters in [
        ("SELECT name FROM query_banks JOIN query_accounts USING (bank_id) WHERE account_id = $1", ["101"]),
        ("INSERT INTO query_log SELECT $1, $2 FROM query_banks RETURNING *", ["5", "x"]),
        ("SELECT $1 UNION SELECT bank_id FROM query_banks", ["9"]),
        ("INSERT INTO query_log SELECT unnest($1::int[]), $2 RETURNING *", ["{1,2}", "x"]),
        ("SELECT * FROM generate_series(1, $1) OFFSET $2", ["3", "1"]),
        ("SELECT entry_id FROM query_entries WHERE (account_id, entry_id) < ($1, $2)", ["102", "9"]),
        ("SELECT $1 IN (SELECT amount FROM query_entries), (SELECT $2)", ["3", "x"]),
    ]:
        comparison.compare_statement(query, parameters)
    comparison.assert_no_difference(17)


def test_generated_queries(comparison, seed):
    generator = QueryGenerator(seed)
    create_generated_tables(comparison, generator)
    for index in range(250):
        query = generator.make_statement_query()
        is_ordered = bool(FINAL_ORDER.search(query))
        comparison.compare_statement(query, [] if index % 2 else None, is_ordered=is_ordered)
    comparison.assert_no_difference(250)


def test_generated_writes(comparison, seed):
    generator = QueryGenerator(seed)
    create_generated_tables(comparison, generator)
    for round_index in range(20):
        is_in_block = round_index % 2 == 1
        if is_in_block:
            comparison.run_setup("BEGIN")
        for _ in range(3):
            statement = generator.make_statement_write()
            comparison.compare_statement(statement, generator.random.choice([None, []]))
        if is_in_block:
            comparison.run_setup("COMMIT")
        for table in TABLES:
            comparison.compare_statement(f"TABLE {table}")
        comparison.run_setup("DELETE FROM join_c WHERE k < 8", *generator.make_inserts())
    comparison.assert_no_difference(220)


def test_explain_names_indexes_and_counts_rows(comparison, shared_cluster):
    comparison.run_setup(*read_statements("query_schema.sql"))
    query = "SELECT name FROM query_banks b JOIN query_accounts a USING (bank_id) WHERE name = 'first'"
    with shared_cluster.connect("a.1") as connection:
        cursor = connection.execute(f"EXPLAIN ANALYZE {query}")
        assert [line for (line,) in cursor] == [
            "Nested Loop (actual rows=3 loops=1)",
            "  ->  Index Scan using query_banks_name_key on query_banks b (actual rows=1 loops=1)",
            "        Index Cond: (name = ?)",
            "  ->  Index Scan using query_accounts_bank_id_idx on query_accounts a (actual rows=3 loops=1)",
            "        Index Cond: (bank_id = ?)",
        ]
        assert cursor.statusmessage == "EXPLAIN"
        for command, expected_count in [("EXPLAIN", 5), ("EXPLAIN (ANALYZE, COSTS off)", 0)]:
            cursor = connection.execute(f"{command} DELETE FROM query_log")
            assert cursor.fetchone() == ("Delete on query_log",)
            assert connection.execute("SELECT count(*) FROM query_log").fetchone() == (expected_count,)
