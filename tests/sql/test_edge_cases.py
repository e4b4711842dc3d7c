"""Compares the responses to short scripts with those of PostgreSQL 15."""

import psycopg
import pytest

from drivers import wire

SYNC = wire.make_message(b"S")
SETUP = (
    "DROP TABLE IF EXISTS sample; CREATE TABLE sample (id int PRIMARY KEY, d int, t text, n numeric);"
    "INSERT INTO sample VALUES (1, 1, 'a', 1.0), (2, 0, 'a ', 1.00)"
)


def make_execution(parameters=(), name=""):
    return wire.make_bind(parameters, name, "", 0) + wire.make_execute() + SYNC


SCRIPTS = {
    "syntax_error": ["BEGIN; DELETE FROM sample; COMMIT; SELECT bigint 5", "SELECT count(*) FROM sample"],
    "substring": [
        "SELECT substring('abcdef' FOR 3)",
        wire.make_parse("SELECT substring('abcdef' FOR $1)") + make_execution(["2"]),
    ],
    "having": ["SELECT sum(10 / d) FROM sample WHERE id > 0 GROUP BY d HAVING count(*) > 0 AND d <> 0"],
    "char_group": ["SELECT lower(t) FROM sample GROUP BY lower(t)::bpchar"],
    "equal_extremes": ["SELECT min(n), max(n), min(t::bpchar), max(t::bpchar) FROM sample"],
    "guarded_key": [
        wire.make_parse("DELETE FROM sample WHERE $1 <> 0 AND id > 100 / $1") + make_execution(["0"]),
        wire.make_parse("SELECT d FROM sample WHERE $1::text <> '' AND id = $1::int") + make_execution([""]),
    ],
    "vacuum": ["VACUUM missing", "ANALYZE sample (missing)", "ANALYZE (full)", "VACUUM (ANALYZE) sample (d)"],
    "unicode_escape": [r"SELECT U&'\061'", r"SELECT E'\u061'"],
    "prepared_literal": [
        "SET TimeZone = 'Asia/Tokyo'",
        wire.make_parse("UPDATE sample SET t = timestamptz '20250101' WHERE id = 1 RETURNING t", "s") + SYNC,
        "SET TimeZone = 'UTC'",
        make_execution(name="s"),
        "BEGIN",
        make_execution(name="s"),
        "SELECT t FROM sample WHERE id = 1 FOR UPDATE",
        make_execution(name="s"),
        "COMMIT",
    ],
    "settings": [
        "SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE; SHOW TimeZone",
        *(f"SET TIME ZONE INTERVAL '{minutes} min'; SHOW TimeZone" for minutes in range(-720, 840, 5)),
        *(f"SET lock_timeout = '{text}'; SHOW lock_timeout" for text in ("1e3", "0x10", "010", "1.5 s", "s")),
        "SET default_transaction_read_only = 'fal'",
        "SET transaction_read_only TO DEFAULT",
    ],
    "set_config": [
        "SELECT set_config('lock_timeout', '9s', NULL)",
        "SHOW lock_timeout",
        "SELECT set_config('lock_timeout', NULL, false)",
    ],
}


@pytest.mark.parametrize("name", SCRIPTS)
def test_script_has_the_responses_of_postgres(shared_cluster, postgres, name):
    def run_script(connection):
        with wire.WireClient(connection) as client:
            client.exchange_messages(wire.make_query(SETUP))
            requests = [wire.make_query(step) if isinstance(step, str) else step for step in SCRIPTS[name]]
            return [client.exchange_messages(request) for request in requests]

    assert run_script(shared_cluster.connect(sslmode="disable")) == run_script(postgres.connect())


@pytest.fixture
def connection(shared_cluster):
    with shared_cluster.connect() as opened_connection:
        opened_connection.execute("DROP TABLE IF EXISTS sample")
        yield opened_connection


@pytest.mark.parametrize(
    "query",
    [
        "SET TimeZone = 'CST6CDT,M3.2.0,M11.1.0'",
        "SELECT (SELECT max(c.relname)) FROM pg_class c",
        "CREATE TABLE sample (t varchar(5) CHECK (t = 'x'::char(3))); ALTER TABLE sample ALTER t TYPE text",
    ],
)
def test_construct_is_refused_instead_of_giving_another_result(connection, query):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute(query)


def test_rolled_back_query_on_sessions_and_schema_does_not_conflict(connection):
    connection.execute("BEGIN; CREATE TABLE sample (id int); SAVEPOINT s")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute("SELECT count(*) FROM pg_stat_activity, pg_class")
    connection.execute("ROLLBACK TO s")
    assert connection.execute("COMMIT").statusmessage == "COMMIT"


def test_groups_do_not_hold_large_values(connection):
    connection.execute("CREATE TABLE sample (id int PRIMARY KEY, t text)")
    rows = ", ".join(f"({key}, %(text)s)" for key in range(30))
    connection.execute(f"INSERT INTO sample VALUES {rows}", {"text": "x" * 10**7})
    assert connection.execute("SELECT octet_length(t) FROM sample GROUP BY id").fetchall() == [(10**7,)] * 30


@pytest.mark.parametrize("first_statement", ["BEGIN", "SELECT 1"])
def test_constraint_violation_in_copy_names_its_line(connection, first_statement):
    connection.execute("CREATE TABLE sample (id int PRIMARY KEY, t text NOT NULL CHECK (t <> 'y'))")
    valid_lines = "".join(f"{key},{'x' * 100}\n" for key in range(4000))
    for invalid_line in ("-1,", "-1,y", "7,x"):
        connection.execute(first_statement)
        with pytest.raises(psycopg.IntegrityError) as raised:
            with connection.cursor().copy("COPY sample FROM STDIN (FORMAT csv, HEADER)") as copy:
                copy.write(f"id,t\n{valid_lines}{invalid_line}\n-2,x\n")
        assert raised.value.diag.context == "COPY sample, line 4002"
        connection.execute("ROLLBACK")


@pytest.mark.parametrize("terminator", ["\n", "\r\n", "\r"])
def test_copy_error_counts_quoted_line_breaks(shared_cluster, terminator):
    with shared_cluster.connect() as connection:
        connection.execute("BEGIN; CREATE TABLE multiline_notes (id int, note text)")
        with pytest.raises(psycopg.errors.InvalidTextRepresentation) as raised:
            with connection.cursor().copy("COPY multiline_notes FROM STDIN (FORMAT csv, HEADER)") as copy:
                copy.write(terminator.join(["id,note", '1,"a', "b", 'c"', "x,d", ""]))
        assert raised.value.diag.context == "COPY multiline_notes, line 5, column id"
        connection.execute("ROLLBACK")
