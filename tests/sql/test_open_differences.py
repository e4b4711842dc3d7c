"""Open bugs in SQL. The last statement of each case must give PostgreSQL's result, or 0A000."""

import pytest

# The role `caller` and the schema `differences` each have a table named source.
CALLER_SETUP = [
    "CREATE ROLE caller",
    "CREATE SCHEMA AUTHORIZATION caller",
    "CREATE TABLE source AS SELECT 'shared'::text AS name",
    "CREATE TABLE caller.source AS SELECT 'caller'::text AS name",
    "GRANT ALL ON SCHEMA differences TO caller",
    "GRANT SELECT ON source, caller.source TO caller",
    'SET search_path = "$user", differences',
]

CASES = {
    "PL/pgSQL accepts a duplicate declaration": ["DO $$ DECLARE a int; a int; BEGIN END $$"],
    "CREATE TABLE AS refuses the NULL of an outer join for a domain whose check rejects it": [
        "CREATE DOMAIN required AS int CHECK (VALUE IS NOT NULL)",
        "CREATE TABLE codes (code required)",
        "CREATE TABLE joined AS SELECT code FROM (VALUES (1)) v LEFT JOIN codes ON false",
    ],
    "ON CONFLICT matches no partial index with a wider range": [
        "CREATE TABLE orders (id int, amount int)",
        "CREATE UNIQUE INDEX ON orders (id) WHERE amount > 0",
        "INSERT INTO orders VALUES (1, 9) ON CONFLICT (id) WHERE amount > 5 DO NOTHING",
    ],
    "clock_timestamp does not advance during a statement": [
        "SELECT count(DISTINCT clock_timestamp()) > 1 FROM generate_series(1, 10000)",
    ],
    "a rollback undoes a setval that moves back": [
        "CREATE SEQUENCE ids START 100",
        "SAVEPOINT before_setval",
        "SELECT setval('ids', 5)",
        "ROLLBACK TO before_setval",
        "SELECT nextval('ids')",
    ],
    "a cursor WITH HOLD keeps a function that is replaced before its commit": [
        "CREATE FUNCTION get_rate() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'",
        "DECLARE rates CURSOR WITH HOLD FOR SELECT get_rate()",
        "DO $$ BEGIN CREATE OR REPLACE FUNCTION get_rate() RETURNS int LANGUAGE plpgsql "
        "AS 'BEGIN RETURN 2; END'; END $$",
        "FETCH rates",
    ],
    "a schema that does not exist in a new search path changes a prepared timestamptz literal": [
        "SET LOCAL TimeZone = 'UTC'",
        "PREPARE read_literal AS SELECT timestamptz '2021-01-01 00:00'",
        "SET LOCAL TimeZone = 'Asia/Tokyo'",
        "SET search_path = differences, missing",
        "EXECUTE read_literal",
    ],
    "$user is the caller inside SECURITY DEFINER": [
        *CALLER_SETUP,
        "CREATE FUNCTION read_source() RETURNS text LANGUAGE plpgsql SECURITY DEFINER "
        "AS 'BEGIN RETURN (SELECT name FROM source); END'",
        "SET ROLE caller",
        "SELECT read_source()",
    ],
    "SET search_path FROM CURRENT stores the creator's schema for $user": [
        *CALLER_SETUP,
        "SET ROLE caller",
        "CREATE FUNCTION differences.read_source() RETURNS text LANGUAGE sql "
        "SET search_path FROM CURRENT AS 'SELECT name FROM source'",
        "RESET ROLE",
        "SELECT read_source()",
    ],
    "$user finds a schema without USAGE": [
        *CALLER_SETUP,
        "REVOKE USAGE ON SCHEMA caller FROM caller",
        "SET ROLE caller",
        "SELECT name FROM source",
    ],
    "a FOR loop that is left early takes sequence values for all rows": [
        "CREATE SEQUENCE ids",
        "DO $$ DECLARE id bigint; BEGIN "
        "FOR id IN SELECT nextval('ids') FROM generate_series(1, 1000) LOOP EXIT; END LOOP; END $$",
        "SELECT currval('ids') < 1000",
    ],
    "a cursor with a session function and without a table does not stream": [
        "DECLARE numbers CURSOR FOR "
        "SELECT pg_is_in_recovery(), repeat('x', 1000) FROM generate_series(1, 70000)",
        "FETCH 1 FROM numbers",
    ],
    "a regclass variable does not convert to oid": [
        "CREATE TABLE payments (id int)",
        "DO $$ DECLARE target regclass := 'payments'; BEGIN PERFORM target::oid; END $$",
    ],
    "SET CONSTRAINTS applies to a later key with the same name": [
        "CREATE TABLE parent (id int PRIMARY KEY)",
        "CREATE TABLE child (id int CONSTRAINT child_key REFERENCES parent INITIALLY DEFERRED)",
        "SET CONSTRAINTS child_key IMMEDIATE",
        "DO $$ BEGIN ALTER TABLE child DROP CONSTRAINT child_key; END $$",
        "ALTER TABLE child ADD CONSTRAINT child_key FOREIGN KEY (id) REFERENCES parent INITIALLY DEFERRED",
        "INSERT INTO child VALUES (1)",
    ],
    "an enum takes only 19 labels at one position": [
        "CREATE TYPE state AS ENUM ('first', 'last')",
        "DO $$ BEGIN FOR label IN 1..20 LOOP "
        "EXECUTE format('ALTER TYPE state ADD VALUE %L AFTER %L', label, 'first'); END LOOP; END $$",
    ],
    "TRUNCATE accepts a partition under a cursor with a condition on the partition key": [
        "CREATE TABLE events (id int) PARTITION BY RANGE (id)",
        "CREATE TABLE all_events PARTITION OF events DEFAULT",
        "DECLARE pending CURSOR FOR SELECT id FROM events WHERE id > 0",
        "TRUNCATE all_events",
    ],
    "ORDER BY with LIMIT evaluates a view for a later row": [
        "CREATE TABLE rates (id int PRIMARY KEY)",
        "INSERT INTO rates VALUES (1), (2), (3)",
        "CREATE VIEW inverse_rates AS SELECT id, 1 / (3 - id) AS inverse FROM rates",
        "SELECT * FROM inverse_rates ORDER BY id LIMIT 1",
    ],
}

# The last statement must give PostgreSQL's result, and gets 0A000.
REFUSED_CASES = {
    "CREATE TABLE ends a cursor with a volatile function under a path of two schemas": [
        *CALLER_SETUP,
        "CREATE FUNCTION read_source() RETURNS text LANGUAGE plpgsql "
        "AS 'BEGIN RETURN (SELECT name FROM differences.source); END'",
        "CREATE TABLE ids AS SELECT generate_series(1, 2) AS id",
        "GRANT SELECT ON ids TO caller",
        "SET ROLE caller",
        "DECLARE sources CURSOR FOR SELECT read_source() FROM ids",
        "FETCH 1 FROM sources",
        "CREATE TABLE unrelated (id int)",
        "FETCH 1 FROM sources",
    ],
    "a change of TimeZone ends a cursor WITH HOLD whose function uses no time": [
        "CREATE FUNCTION get_rate() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'",
        "DECLARE rates CURSOR WITH HOLD FOR SELECT get_rate()",
        "SET LOCAL TimeZone = 'Asia/Tokyo'",
        "FETCH rates",
    ],
}


class DifferenceFound(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=DifferenceFound, reason="the name of the case")
@pytest.mark.parametrize("name", CASES | REFUSED_CASES)
def test_open_difference(comparison, name):
    *setup, statement = (CASES | REFUSED_CASES)[name]
    comparison.run_setup("BEGIN", "CREATE SCHEMA differences", "SET search_path = differences", *setup)
    assert not comparison.differences
    comparison.compare_statement(statement, may_be_unsupported=name in CASES)
    comparison.run_setup("ROLLBACK")
    if comparison.differences:
        raise DifferenceFound(comparison.differences)


@pytest.mark.xfail(strict=True, raises=DifferenceFound, reason="docs/known-issues.md")
def test_user_schema_of_a_file_user_is_found(shared_cluster):
    with shared_cluster.connect() as connection, connection.transaction(force_rollback=True):
        user_name = connection.info.user
        connection.execute(f'CREATE SCHEMA "{user_name}"')
        schema = connection.execute("SELECT current_schema()").fetchone()[0]
    if schema != user_name:
        raise DifferenceFound(f"current_schema={schema}")


@pytest.mark.xfail(strict=True, raises=DifferenceFound, reason="the session looks for the schema only once")
def test_user_schema_of_another_session_is_found(shared_cluster):
    with shared_cluster.connect() as connection, shared_cluster.connect() as administrator:
        connection.execute("CREATE ROLE late_owner SUPERUSER; SET ROLE late_owner")
        administrator.execute("CREATE SCHEMA late_owner")
        schema = connection.execute("SELECT current_schema()").fetchone()[0]
        administrator.execute("DROP SCHEMA late_owner; DROP ROLE late_owner")
    if schema != "late_owner":
        raise DifferenceFound(f"current_schema={schema}")


@pytest.mark.xfail(strict=True, raises=DifferenceFound, reason="the session keeps the previous name")
def test_user_schema_follows_a_renamed_role(shared_cluster):
    with shared_cluster.connect() as connection, shared_cluster.connect() as administrator:
        administrator.execute("CREATE ROLE old_name SUPERUSER; CREATE SCHEMA old_name")
        connection.execute("SET ROLE old_name")
        administrator.execute("ALTER ROLE old_name RENAME TO new_name")
        schema = connection.execute("SELECT current_schema()").fetchone()[0]
        administrator.execute("DROP SCHEMA old_name; DROP ROLE new_name")
    if schema != "public":
        raise DifferenceFound(f"current_schema={schema}")
