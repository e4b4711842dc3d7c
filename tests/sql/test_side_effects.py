"""A function that writes runs for the same rows, and in the same order, as in PostgreSQL."""

import pytest

from sql.comparison import UNSUPPORTED, read_statements, run_simple_query
from sql.query_generator import TABLES, QueryGenerator, Scope
from sql.test_queries import create_generated_tables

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
    "CREATE FUNCTION post_changed() RETURNS int LANGUAGE sql "
    "AS 'WITH changed AS (UPDATE pending SET bank = bank RETURNING id) SELECT post(0) FROM changed'",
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


# It returns its argument, so the result of a query does not depend on how often its plan calls it.
SCRAMBLE_FUNCTION = """CREATE OR REPLACE FUNCTION scramble(n bigint) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    UPDATE join_a SET y = n + 1 WHERE k = n AND y IS DISTINCT FROM n + 1;
    UPDATE join_b SET t = 'changed' WHERE k = n + 1 AND t IS DISTINCT FROM 'changed';
    DELETE FROM join_c WHERE k = n AND x < 9;
    IF FOUND THEN INSERT INTO join_c VALUES (n, 9, n, 'new'); END IF;
    RETURN n;
END $$"""


class WritingQueryGenerator(QueryGenerator):
    def make_number(self, scope: Scope) -> str:
        number = super().make_number(scope)
        return self.random.choice(
            [number] * 4 + [f"scramble({number})"] * 2 + [f"(SELECT n FROM scramble({number}) n)"]
        )

    def make_select(self, scope: Scope) -> str:
        select = super().make_select(scope)
        if self.random.random() < 0.8:
            return select
        ordered = f"SELECT k, scramble(x) x, y, t FROM ({select}) s ORDER BY s.x, y, k, t LIMIT 5"
        return f"SELECT * FROM ({ordered}) s"


def test_generated_queries_do_not_see_the_writes_of_their_functions(comparison, seed):
    generator = WritingQueryGenerator(seed)
    create_generated_tables(comparison, generator)
    comparison.run_setup(SCRAMBLE_FUNCTION)
    for _ in range(50):
        query = generator.make_query(Scope([], [*TABLES, "item"], 1))
        query = f"WITH item AS (SELECT k, scramble(x) x, y, t FROM join_b) SELECT * FROM ({query}) s"
        comparison.run_setup("BEGIN")
        comparison.compare_statement(query, may_be_unsupported=True)
        comparison.run_setup("ROLLBACK")
    comparison.run_setup("DROP FUNCTION scramble")
    comparison.assert_no_difference(minimum_success_count=140)
