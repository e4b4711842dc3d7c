"""A function that writes runs for the same rows, and in the same order, as in PostgreSQL."""

import pytest

from sql.comparison import UNSUPPORTED, read_statements, run_simple_query

UNSUPPORTED_PREFIX = "unsupported: "
SETUP = [
    "CREATE SCHEMA effects",
    "SET search_path = effects",
    "CREATE TABLE pending (id int PRIMARY KEY, priority int, bank int)",
    "INSERT INTO pending SELECT n, 7 - n, n % 2 FROM generate_series(1, 6) n",
    "CREATE TABLE approved (id int)",
    "INSERT INTO approved VALUES (2), (4)",
    "CREATE TABLE results (first int, second int, third int)",
    "CREATE TABLE calls (position int PRIMARY KEY, id int)",
    "CREATE FUNCTION post(payment_id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN "
    "INSERT INTO calls VALUES ((SELECT count(*) FROM calls), payment_id); RETURN payment_id; END $$",
    "CREATE FUNCTION post_first() RETURNS int LANGUAGE sql "
    "AS 'SELECT post(id) FROM pending ORDER BY priority'",
    "CREATE FUNCTION post_until(row_count int, last_id int) RETURNS int LANGUAGE plpgsql AS $$ "
    "DECLARE id int; BEGIN FOR id IN SELECT post(n) FROM generate_series(1, row_count) n LOOP "
    "EXIT WHEN id = last_id; END LOOP; RETURN id; END $$",
    "CREATE FUNCTION invert(n int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN 60 / n; END $$",
    "CREATE SEQUENCE numbers",
    "CREATE VIEW numbered AS SELECT id, (SELECT nextval('numbers') + id) AS number FROM pending",
]


@pytest.mark.parametrize("parameters", [None, []], ids=["simple", "extended"])
@pytest.mark.parametrize("is_in_block", [False, True], ids=["autocommit", "block"])
def test_calls(comparison, parameters, is_in_block):
    statements = read_statements("side_effects.sql")
    comparison.run_setup(*SETUP)
    try:
        for statement in statements:
            if statement.startswith(UNSUPPORTED_PREFIX):
                query = statement.removeprefix(UNSUPPORTED_PREFIX).encode()
                outcome = run_simple_query(comparison.connections[0], query, b"")
                if outcome.sqlstate != UNSUPPORTED:
                    comparison.differences.append(f"{statement}\n  {outcome}")
            else:
                comparison.run_setup(*["BEGIN"] * is_in_block)
                comparison.compare_statement(statement, parameters)
                comparison.run_setup(*["COMMIT"] * is_in_block)
            comparison.compare_statement(
                "WITH deleted AS (DELETE FROM calls RETURNING *) "
                f"SELECT array_agg(id ORDER BY position)::text FROM deleted -- {statement}"
            )
    finally:
        comparison.run_setup("ROLLBACK", "DROP SCHEMA effects CASCADE")
    comparison.assert_no_difference(minimum_success_count=len(statements) * 3 // 2)
