"""Comments cost linear time, and separate tokens as in PostgreSQL."""

import psycopg
import pytest


def test_many_comments_are_parsed_within_the_timeout(start_cluster):
    with start_cluster(instance_count=1).connect() as connection:
        # In quadratic time, each statement would take several minutes.
        connection.execute("SET statement_timeout = '20s'")
        for comments in ("/**/" * 250_000, "/*" * 250_000 + " " + "*/" * 250_000):
            assert connection.execute(f"SELECT %s{comments}+1{comments}", [1]).fetchall() == [(2,)]
        with pytest.raises(psycopg.errors.SyntaxError):
            connection.execute("SELECT %s" + "/*" * 500_000, [1])


def test_comments_separate_tokens(comparison):
    for statement in ("SELECT 1+/**/-/* ' */2", "SELECT '/* a */'", "SELECT 1 -- /*\n+ 2"):
        comparison.compare_statement(statement, [])
    assert comparison.compare_statement("SELECT 'a' /**/\n'b'", []).sqlstate == "42601"
    comparison.assert_no_difference(3)


def test_string_continues_across_a_line_comment(comparison):
    for statement in (
        "SELECT 'a' -- comment\n'b'",
        "SELECT 'a'--it's; /*\r\n  -- '\n\n'--b'\n--\n'c', 1",
        "SELECT E'a' -- comment\n'\\';\\n', 'b' -- comment",
    ):
        assert not comparison.compare_statement(statement, []).sqlstate
    for statement in ("SELECT 'a' -- comment\n/**/\n'b'", "SELECT 'a' -- comment\n'b"):
        assert comparison.compare_statement(statement, []).sqlstate == "42601"
    comparison.assert_no_difference(3)
