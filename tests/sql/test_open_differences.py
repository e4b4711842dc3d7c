"""Open bugs in SQL. The last statement of each case must give PostgreSQL's result, or 0A000."""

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
    "a rollback undoes setval": [
        "CREATE SEQUENCE ids",
        "SAVEPOINT before_setval",
        "SELECT setval('ids', 100)",
        "ROLLBACK TO before_setval",
        "SELECT nextval('ids') > 100",
    ],
    "an AFTER trigger sees the cascaded deletes of later rows": [
        "CREATE TABLE accounts (id int PRIMARY KEY)",
        "CREATE TABLE entries (account_id int REFERENCES accounts ON DELETE CASCADE)",
        "CREATE TABLE audit (entry_count int)",
        "INSERT INTO accounts VALUES (1), (2)",
        "INSERT INTO entries VALUES (1), (2)",
        "CREATE FUNCTION count_entries() RETURNS trigger LANGUAGE plpgsql "
        "AS $$ BEGIN INSERT INTO audit SELECT count(*) FROM entries; RETURN NULL; END $$",
        "CREATE TRIGGER count_entries AFTER DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION count_entries()",
        "DELETE FROM accounts",
        "SELECT * FROM audit",
    ],
    "an escape string in a view follows the time zone of the reader": [
        "SET timezone = 'Asia/Tokyo'",
        "CREATE VIEW periods AS SELECT E'2024-01-01'::timestamptz AS start_time",
        "SET timezone = 'UTC'",
        "SELECT * FROM periods",
    ],
    "a FOR loop that is left early takes sequence values for all rows": [
        "CREATE SEQUENCE ids",
        "DO $$ DECLARE id bigint; BEGIN "
        "FOR id IN SELECT nextval('ids') FROM generate_series(1, 1000) LOOP EXIT; END LOOP; END $$",
        "SELECT currval('ids') < 1000",
    ],
    "a foreign key survives the drop of its unique key beside an equal one": [
        "CREATE TABLE accounts (id int CONSTRAINT first_key UNIQUE)",
        "CREATE TABLE entries (account_id int REFERENCES accounts (id))",
        "ALTER TABLE accounts ADD CONSTRAINT second_key UNIQUE (id)",
        "ALTER TABLE accounts DROP CONSTRAINT first_key CASCADE",
        "INSERT INTO entries VALUES (9)",
    ],
    "a drop of two keys ignores the CASCADE of one": [
        "CREATE TABLE accounts (id int CONSTRAINT id_key UNIQUE, code int CONSTRAINT code_key UNIQUE)",
        "CREATE TABLE entries (account_id int REFERENCES accounts (id))",
        "ALTER TABLE accounts DROP CONSTRAINT id_key CASCADE, DROP CONSTRAINT code_key",
    ],
    "ON CONFLICT matches no partial index with a timestamptz literal": [
        "CREATE TABLE orders (id int, created_at timestamptz)",
        "CREATE UNIQUE INDEX ON orders (id) WHERE created_at >= '2024-01-01 00:00Z'",
        "INSERT INTO orders VALUES (1, now()) "
        "ON CONFLICT (id) WHERE created_at >= '2024-01-01 00:00Z' DO NOTHING",
    ],
    "a cursor without a table does not stream": [
        "DECLARE numbers CURSOR FOR SELECT n, repeat('x', 1000) FROM generate_series(1, 100000) n",
        "FETCH 1 FROM numbers",
    ],
    "the row type of a table is reported as missing": [
        "CREATE TABLE accounts (id int)",
        "SELECT NULL::accounts IS NULL",
    ],
    "a predefined role is reported as missing": [
        "CREATE ROLE difference_reader",
        "GRANT pg_monitor TO difference_reader",
    ],
    "GRANT reports a built-in function as missing": ["GRANT EXECUTE ON FUNCTION gen_random_uuid() TO PUBLIC"],
}


class DifferenceFound(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=DifferenceFound, reason="the name of the case")
@pytest.mark.parametrize("name", CASES)
def test_open_difference(comparison, name):
    *setup, statement = CASES[name]
    comparison.run_setup("BEGIN", "CREATE SCHEMA differences", "SET search_path = differences", *setup)
    assert not comparison.differences
    comparison.compare_statement(statement, copy_data=b"1\t9\n", may_be_unsupported=True)
    comparison.run_setup("ROLLBACK")
    if comparison.differences:
        raise DifferenceFound(comparison.differences)
