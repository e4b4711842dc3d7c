"""Known differences in privileges and constraints. Each case compares its last statement with PostgreSQL."""

import pytest

CASES = {
    "lastval needs no privilege on its sequence": [
        "CREATE SEQUENCE ids",
        "CREATE FUNCTION take_id() RETURNS bool SECURITY DEFINER LANGUAGE sql "
        "AS $$ SELECT nextval('ids') > 0 $$",
        "CREATE ROLE difference_reader",
        "GRANT USAGE ON SCHEMA differences TO difference_reader",
        "SET ROLE difference_reader",
        "SELECT take_id()",
        "SELECT lastval()",
    ],
    "CREATE TABLE AS replaces a domain by its base type": [
        "CREATE DOMAIN positive AS int CHECK (VALUE > 0)",
        "CREATE TABLE limits (amount positive)",
        "CREATE TABLE new_limits AS SELECT * FROM limits",
        "INSERT INTO new_limits VALUES (-5)",
    ],
    "COPY into a table that references itself is checked only at COMMIT": [
        "CREATE TABLE payments (id int PRIMARY KEY, refund_of int REFERENCES payments)",
        "COPY payments FROM STDIN",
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
    comparison.compare_statement(statement, copy_data=b"1\t9\n")
    comparison.run_setup("ROLLBACK")
    if comparison.differences:
        raise DifferenceFound(comparison.differences)
