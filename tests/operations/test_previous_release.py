"""The rolling upgrade from the program in REDOGUARD_PREVIOUS_BINARY, and its rollback."""

import contextlib
import json
import os
from pathlib import Path

import psycopg
import pytest

from harness import open_connection, wait_until
from operations.deployment import Deployment
from operations.test_routine_tasks import (
    CURRENT_RELEASE,
    fail_over,
    install_release,
    read_refusal,
    run_load,
    run_release,
    wait_until_healthy,
)

PREVIOUS_RELEASE = Path(os.environ.get("REDOGUARD_PREVIOUS_BINARY", "")).resolve()
# A build of 0.8.0 that does not store FunctionRecord::uses_current_rules, such as that of commit 571d3b9d.
DEVELOPMENT_BUILD = Path(os.environ.get("REDOGUARD_DEVELOPMENT_BINARY", "")).resolve()
SCHEMA = """
    CREATE SCHEMA {0}; SET search_path = {0};
    CREATE TYPE state AS ENUM ('open', 'closed');
    CREATE TABLE banks (id serial PRIMARY KEY, code text UNIQUE CHECK (code ~ '^[A-Z]+$'), state state);
    CREATE TABLE orders (id bigserial PRIMARY KEY, bank_id int REFERENCES banks, message text);
    CREATE VIEW totals AS SELECT code, count(*) FROM banks JOIN orders ON bank_id = banks.id GROUP BY code;
    CREATE FUNCTION add_order(bank int) RETURNS bigint LANGUAGE sql SET search_path = {0}
        AS $$INSERT INTO orders VALUES (DEFAULT, bank, repeat(md5(random()::text), 99)) RETURNING id$$;
    CREATE ROLE {0}_reader; GRANT SELECT (code) ON banks TO {0}_reader;
    INSERT INTO banks (code, state) VALUES ('A', 'open')
"""
ITEMS = "jsonb_array_elements(items) item"
CHANGED_DEFINITIONS = r"""
    CREATE TABLE files (name text);
    CREATE UNIQUE INDEX file_groups ON files (substring(name FROM '\d{4}-(.*?)-'));
    INSERT INTO files VALUES ('2027-a-b-');
    CREATE FUNCTION subtract(OUT result int, int, int) LANGUAGE plpgsql AS $$BEGIN result := $1 - $2; END$$
"""


def replace_site(deployment, site, binary):
    deployment.run_command("maintenance", "begin", site)
    install_release(deployment, site, binary)
    deployment.run_command("maintenance", "end", site)
    wait_until_healthy(deployment)


@pytest.mark.skipif(not PREVIOUS_RELEASE.is_file(), reason="REDOGUARD_PREVIOUS_BINARY is not set")
def test_upgrade_and_rollback_keep_data_and_backups(output_directory, monkeypatch):
    order_counts = {}

    def use_schemas(instance, new_schema):
        deployment.execute_statement(instance, SCHEMA.format(new_schema))
        order_counts[new_schema] = 0
        for schema in order_counts:
            deployment.execute_statement(instance, f"SELECT {schema}.add_order(1)")
            order_counts[schema] += 1
            totals = deployment.execute_statement(instance, f"SELECT * FROM {schema}.totals")
            assert totals == [("A", order_counts[schema])]
        deployment.run_command("backup", backup_directory)
        deployment.run_command("verify")

    backup_directory = output_directory / "backup"
    monkeypatch.setenv("REDOGUARD_BINARY", str(PREVIOUS_RELEASE))
    with contextlib.ExitStack() as stack:
        deployment = Deployment(stack, output_directory, {"a": 2, "b": 1, "c": 1})
        wait_until_healthy(deployment)
        with run_load(deployment):
            use_schemas("a.1", "before")
            for site in "cba":
                replace_site(deployment, site, CURRENT_RELEASE)
            use_schemas("a.1", "upgraded")
            for site in "ac":
                replace_site(deployment, site, PREVIOUS_RELEASE)
            use_schemas("a.1", "rolled_back")
            assert "a.storage supports cluster version" in read_refusal(deployment, "upgrade", "finalize")

            fail_over(deployment, "a", "b")
            wait_until(lambda: deployment.get_status()["sites"]["a"]["failover_ready"], "site a")
            monkeypatch.setenv("REDOGUARD_BINARY", str(CURRENT_RELEASE))
            use_schemas("b.1", "mixed")
            for site in "ca":
                replace_site(deployment, site, CURRENT_RELEASE)
            deployment.run_command("upgrade", "finalize")
            use_schemas("b.1", "finalized")
        assert "incompatible releases" in run_release(deployment, PREVIOUS_RELEASE, "upgrade", "check").stderr
        deployment.run_command("backup", backup_directory, "--verify")
        deployment.run_command("restore", backup_directory, "--test")


@pytest.mark.skipif(not PREVIOUS_RELEASE.is_file(), reason="REDOGUARD_PREVIOUS_BINARY is not set")
def test_stored_definitions_and_backups_do_not_change_their_meaning(output_directory, monkeypatch):
    def execute_once(statement):
        with open_connection(deployment.get_endpoint("a.1"), deployment.credentials) as connection:
            return connection.execute(statement).fetchall()

    def archive_commits():
        deployment.run_command("backup", backup_directory)
        listing = json.loads(deployment.run_command("backup", backup_directory, "--list", "--json"))
        return listing["series"][-1]["last_scn"]

    backup_directory = output_directory / "backup"
    monkeypatch.setenv("REDOGUARD_BINARY", str(PREVIOUS_RELEASE))
    with contextlib.ExitStack() as stack:
        deployment = Deployment(stack, output_directory, {"a": 1})
        deployment.execute_statement("a.1", CHANGED_DEFINITIONS)
        previous_scn = archive_commits()
        monkeypatch.setenv("REDOGUARD_BINARY", str(CURRENT_RELEASE))
        install_release(deployment, "a", CURRENT_RELEASE)
        deployment.run_command("upgrade", "finalize")
        deployment.execute_statement("a.1", "INSERT INTO files VALUES ('2027-x-')")
        for statement, message in [
            ("INSERT INTO files VALUES ('2027-a-b-') RETURNING 1", 'index "file_groups" of table files'),
            ("SELECT subtract(5, 3)", r"\$2 of function subtract"),
        ]:
            with pytest.raises(psycopg.errors.FeatureNotSupported, match=message):
                execute_once(statement)
        assert "file_groups" in read_refusal(deployment, "verify")
        deployment.execute_statement("a.1", "DROP INDEX IF EXISTS file_groups")
        finalized_scn = archive_commits()
        deployment.run_command("restore", backup_directory, "--test")
        for scn, expected_code in ((previous_scn, 0), (finalized_scn, 1)):
            arguments = ["restore", backup_directory, "--test", "--to-scn", str(scn)]
            assert run_release(deployment, PREVIOUS_RELEASE, *arguments).returncode == expected_code


@contextlib.contextmanager
def connect_after_upgrade(output_directory, monkeypatch, definitions, program=PREVIOUS_RELEASE):
    """Creates the table `orders` and `definitions` with `program`."""
    monkeypatch.setenv("REDOGUARD_BINARY", str(program))
    with contextlib.ExitStack() as stack:
        deployment = Deployment(stack, output_directory, {"a": 1})
        deployment.execute_statement(
            "a.1",
            "CREATE TABLE orders (code text, value int, items jsonb);"
            f"INSERT INTO orders VALUES ('ICBC01', 500, '[1]'); {definitions}",
        )
        monkeypatch.setenv("REDOGUARD_BINARY", str(CURRENT_RELEASE))
        install_release(deployment, "a", CURRENT_RELEASE)
        deployment.execute_statement("a.1", "SELECT 1")
        with open_connection(deployment.get_endpoint("a.1"), deployment.credentials) as connection:
            yield connection


@pytest.mark.skipif(not PREVIOUS_RELEASE.is_file(), reason="REDOGUARD_PREVIOUS_BINARY is not set")
def test_views_keep_their_meaning_or_fail(output_directory, monkeypatch):
    kept_views = {
        "order_items": ("SELECT value, item FROM orders, jsonb_array_elements(items) AS item", (500, 1)),
        "order_values": ("SELECT value FROM orders, jsonb_array_elements((items))", (500,)),
        "elements": ("SELECT e.e FROM orders, jsonb_array_elements(items) e", (1,)),
        "banks": ("SELECT substring(code, '1', '4') FROM orders", ("ICBC",)),
        "letters": ("SELECT substring(code FROM '2' FOR '1') FROM orders", ("C",)),
        "typed_values": (f"SELECT 1 FROM orders WHERE EXISTS (SELECT FROM {ITEMS} WHERE value > 100)", (1,)),
        "numbered_items": (
            "SELECT value, item, ordinality FROM orders, jsonb_array_elements(items) WITH ORDINALITY item",
            (500, 1, 1),
        ),
        "zipped_items": (
            "SELECT value, a, jsonb_array_elements FROM orders,"
            " ROWS FROM (generate_series(7, 7), jsonb_array_elements(items)) AS t (a)",
            (500, 7, 1),
        ),
    }
    texts = "jsonb_array_elements_text(items)"
    ambiguous_sources = {
        "plain_source": f"{texts} item",
        "numbered_source": f"{texts} WITH ORDINALITY item",
        "zipped_source": f"ROWS FROM ({texts}) item",
        "expanded_source": f"(SELECT * FROM {texts} item) subquery",
    }
    ambiguous_query = "SELECT code FROM orders WHERE EXISTS (SELECT FROM {} WHERE {}::int > 100)"
    checked_columns = "(id int, body jsonb CONSTRAINT valid CHECK (body[0] IS NOT NULL))"
    definitions = [f"CREATE TABLE parent {checked_columns} PARTITION BY RANGE (id)"]
    definitions += [f"CREATE VIEW {name} AS {query}" for name, (query, _) in kept_views.items()]
    for name, source in ambiguous_sources.items():
        definitions.append(f"CREATE VIEW {name} AS {ambiguous_query.format(source, 'value')}")
    with connect_after_upgrade(output_directory, monkeypatch, ";".join(definitions)) as connection:
        assert connection.execute("SELECT * FROM information_schema.columns").fetchall()
        queries = dict(connection.execute("SELECT viewname, definition FROM pg_views").fetchall())
        for name, (_, expected_row) in kept_views.items():
            for query in (f"SELECT * FROM {name}", queries[name]):
                assert connection.execute(query).fetchall() == [expected_row]
        for name, source in ambiguous_sources.items():
            with pytest.raises(psycopg.errors.FeatureNotSupported, match=f'view "{name}"'):
                connection.execute(f"SELECT * FROM {name}")
            assert connection.execute(queries[name]).fetchall() == [("ICBC01",)]
            explicit_query = ambiguous_query.format(source, "orders.value")
            connection.execute(f"CREATE OR REPLACE VIEW {name} AS {explicit_query}")
            assert connection.execute(f"SELECT * FROM {name}").fetchall() == [("ICBC01",)]
        connection.execute(
            f"CREATE TABLE child {checked_columns}; ALTER TABLE parent ATTACH PARTITION child DEFAULT"
        )


@pytest.mark.skipif(not PREVIOUS_RELEASE.is_file(), reason="REDOGUARD_PREVIOUS_BINARY is not set")
def test_functions_keep_their_meaning_or_fail(output_directory, monkeypatch):
    texts = "jsonb_array_elements_text(items) item"
    # A body and its result, or None if the body is also valid with another meaning.
    bodies = {
        "get_bank": ("sql", "SELECT substring(code, '1', '4') FROM orders", "ICBC"),
        "get_letters": ("sql", "SELECT substring(code, E'2', $n$3$n$) FROM orders", "CBC"),
        "get_letter": ("sql", "SELECT substring(code FROM '2' FOR e'1') FROM orders", "C"),
        "get_code": ("sql", "SELECT substring(code, ('3'), (('2'))) FROM orders", "BC"),
        "get_typed_value": ("sql", f"SELECT (SELECT value + 1 FROM {ITEMS})::text FROM orders", "501"),
        "get_joined_value": ("sql", f"SELECT value::text FROM orders, {ITEMS}", "500"),
        "get_field": (
            "plpgsql",
            "DECLARE r record; BEGIN SELECT * INTO r FROM jsonb_array_elements('[7]') e; RETURN r.e; END",
            "7",
        ),
        "get_variable": (
            "plpgsql",
            "DECLARE value text := 'v'; BEGIN RETURN (SELECT value FROM jsonb_array_elements('[7]') e); END",
            "v",
        ),
        "get_outer_value": ("sql", f"SELECT (SELECT value::text FROM {texts}) FROM orders", None),
    }
    definitions = {
        name: f"CREATE OR REPLACE FUNCTION {name}() RETURNS text LANGUAGE {language} AS $${body}$$"
        for name, (language, body, _) in bodies.items()
    }
    with connect_after_upgrade(output_directory, monkeypatch, ";".join(definitions.values())) as connection:
        for name, (_, _, expected_value) in bodies.items():
            if expected_value is None:
                with pytest.raises(psycopg.errors.FeatureNotSupported, match=f'function "{name}"'):
                    connection.execute(f"SELECT {name}()")
            else:
                assert connection.execute(f"SELECT {name}()").fetchall() == [(expected_value,)]
        (body,) = connection.execute("SELECT prosrc FROM pg_proc WHERE proname = 'get_bank'").fetchone()
        assert connection.execute(body).fetchall() == [("ICBC",)]


@pytest.mark.skipif(not PREVIOUS_RELEASE.is_file(), reason="REDOGUARD_PREVIOUS_BINARY is not set")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
@pytest.mark.parametrize("expression", ["substring('12', U&'2', '1')", "('2'::jsonb)[0]::text"])
def test_stored_function_keeps_its_result(output_directory, monkeypatch, expression):
    function = f"CREATE FUNCTION get_digit() RETURNS text LANGUAGE sql AS $$SELECT {expression}$$"
    with connect_after_upgrade(output_directory, monkeypatch, function) as connection:
        assert connection.execute("SELECT get_digit()").fetchall() == [("2",)]


@pytest.mark.skipif(not PREVIOUS_RELEASE.is_file(), reason="REDOGUARD_PREVIOUS_BINARY is not set")
def test_catalog_shows_the_meaning_of_stored_expressions(output_directory, monkeypatch):
    definitions = """
        CREATE DOMAIN bank_code AS text CHECK (substring(VALUE, '1', '4') = 'ICBC');
        CREATE TABLE messages (code bank_code, body jsonb CONSTRAINT valid CHECK (body[0] IS NOT NULL),
            bank text GENERATED ALWAYS AS (substring(code, '1', '4')) STORED);
        CREATE UNIQUE INDEX first_items ON messages ((body['0']))"""
    with connect_after_upgrade(output_directory, monkeypatch, definitions) as connection:
        insert = "INSERT INTO messages VALUES ('ICBC01', '5'), ('ICBC02', '[1]'), ('ICBC03', '[1]')"
        assert connection.execute(insert + " RETURNING bank").fetchall() == [("ICBC",)] * 3
        with pytest.raises(psycopg.errors.CheckViolation):
            connection.execute("INSERT INTO messages VALUES ('BOCH01', '[2]')")
        index, check = connection.execute(
            "SELECT pg_get_indexdef('first_items'::regclass), pg_get_constraintdef(oid)"
            " FROM pg_constraint WHERE conname = 'valid'"
        ).fetchone()
        # As in a restored dump, the new definitions must accept the existing rows.
        connection.execute(f"DROP INDEX first_items; {index}; ALTER TABLE messages ADD {check}")


@pytest.mark.skipif(not PREVIOUS_RELEASE.is_file(), reason="REDOGUARD_PREVIOUS_BINARY is not set")
def test_views_of_the_previous_release_keep_the_catalog_readable(output_directory, monkeypatch):
    definitions = """
        CREATE TABLE batches (id serial); CREATE SEQUENCE tickets;
        CREATE VIEW positions AS SELECT last_value FROM batches_id_seq;
        CREATE VIEW next_ticket AS SELECT nextval('tickets');
        CREATE VIEW cyclic AS SELECT 1 AS a; CREATE OR REPLACE VIEW cyclic AS SELECT a FROM cyclic"""
    with connect_after_upgrade(output_directory, monkeypatch, definitions) as connection:
        for statement in ("DROP TABLE batches", "DROP SEQUENCE tickets"):
            with pytest.raises(psycopg.errors.DependentObjectsStillExist):
                connection.execute(statement)
            connection.execute(statement + " CASCADE")
        assert connection.execute("SELECT * FROM information_schema.columns").fetchall()
        assert connection.execute("SELECT viewname, definition > '' FROM pg_views").fetchall() == [
            ("cyclic", True)
        ]


@pytest.mark.skipif(not PREVIOUS_RELEASE.is_file(), reason="REDOGUARD_PREVIOUS_BINARY is not set")
def test_catalog_shows_the_sequences_of_views_and_the_defaults_of_domains(output_directory, monkeypatch):
    definitions = """
        CREATE DOMAIN prefix AS text DEFAULT substring('abc', '1', '2');
        CREATE SCHEMA tenant; CREATE TABLE batches (id serial); CREATE TABLE tenant.batches (id serial);
        SET search_path = tenant;
        CREATE VIEW numbers AS SELECT nextval('batches_id_seq');
        CREATE VIEW positions AS SELECT last_value FROM batches_id_seq"""
    with connect_after_upgrade(output_directory, monkeypatch, definitions) as connection:
        (default,) = connection.execute("SELECT typdefault FROM pg_type WHERE typname = 'prefix'").fetchone()
        assert connection.execute(f"SELECT {default}").fetchall() == [("ab",)]
        connection.execute("DROP TABLE public.batches")
        queries = connection.execute("SELECT definition FROM pg_views WHERE schemaname = 'tenant'").fetchall()
        assert ["tenant.batches_id_seq" in query for (query,) in queries] == [True, True]
        with pytest.raises(psycopg.errors.DependentObjectsStillExist):
            connection.execute("DROP TABLE tenant.batches")


@pytest.mark.skipif(not PREVIOUS_RELEASE.is_file(), reason="REDOGUARD_PREVIOUS_BINARY is not set")
def test_parameter_default_keeps_its_meaning(output_directory, monkeypatch):
    definition = """CREATE OR REPLACE FUNCTION get_suffix(suffix text DEFAULT substring('abcdef', '2', '3'))
        RETURNS text LANGUAGE sql AS 'SELECT suffix'"""
    with connect_after_upgrade(output_directory, monkeypatch, definition) as connection:
        assert connection.execute("SELECT get_suffix()").fetchall() == [("bcd",)]
        query = "SELECT pg_get_function_arguments(oid) FROM pg_proc WHERE proname = 'get_suffix'"
        (arguments,) = connection.execute(query).fetchone()
        assert connection.execute("SELECT " + arguments.split(" DEFAULT ")[1]).fetchall() == [("bcd",)]


@pytest.mark.skipif(not DEVELOPMENT_BUILD.is_file(), reason="REDOGUARD_DEVELOPMENT_BINARY is not set")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_function_of_a_development_build_keeps_its_meaning(output_directory, monkeypatch):
    function = "CREATE FUNCTION get_match() RETURNS text LANGUAGE sql AS $$SELECT substring('ab', '2', '3')$$"
    with connect_after_upgrade(output_directory, monkeypatch, function, DEVELOPMENT_BUILD) as connection:
        assert connection.execute("SELECT get_match()").fetchall() == [(None,)]


DUMPED_DEFINITIONS = {
    "function": (
        "CREATE FUNCTION get_value() RETURNS text LANGUAGE sql"
        f" AS $$SELECT (SELECT value::text FROM {ITEMS}) FROM orders$$",
        "SELECT prosrc FROM pg_proc WHERE proname = 'get_value'",
        "{}",
        "500",
    ),
    "partitioned table": (
        "CREATE TABLE parent (items jsonb CONSTRAINT valid CHECK (items[0] IS NOT NULL), id int)"
        " PARTITION BY RANGE (id)",
        "SELECT pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE conname = 'valid'",
        "SELECT {} FROM (SELECT '5'::jsonb AS items) scalar",
        True,
    ),
}


@pytest.mark.skipif(not PREVIOUS_RELEASE.is_file(), reason="REDOGUARD_PREVIOUS_BINARY is not set")
@pytest.mark.parametrize(
    "kind",
    [
        pytest.param(
            "function",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md"),
        ),
        "partitioned table",
    ],
)
def test_dumped_definition_keeps_its_meaning(output_directory, monkeypatch, kind):
    definition, catalog_query, query_template, expected_value = DUMPED_DEFINITIONS[kind]
    with connect_after_upgrade(output_directory, monkeypatch, definition) as connection:
        (text,) = connection.execute(catalog_query).fetchone()
        assert connection.execute(query_template.format(text)).fetchall() == [(expected_value,)]


@pytest.mark.skipif(not PREVIOUS_RELEASE.is_file(), reason="REDOGUARD_PREVIOUS_BINARY is not set")
@pytest.mark.parametrize("has_new_partition", [False, True])
def test_dumped_checks_can_be_attached_again(output_directory, monkeypatch, has_new_partition):
    columns = "(id int, items jsonb CONSTRAINT valid CHECK (items[0] IS NOT NULL))"
    definitions = f"""CREATE TABLE parent {columns} PARTITION BY RANGE (id);
        CREATE TABLE old_partition PARTITION OF parent FOR VALUES FROM (0) TO (1)"""
    with connect_after_upgrade(output_directory, monkeypatch, definitions) as connection:
        if has_new_partition:
            connection.execute(f"CREATE TABLE child {columns}")
            connection.execute("ALTER TABLE parent ATTACH PARTITION child DEFAULT")
        query = "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'valid'"
        checks = connection.execute(f"{query} ORDER BY conrelid::regclass::text DESC").fetchall()
        parent, *partitions = (f"(id int, items jsonb CONSTRAINT valid {check})" for (check,) in checks)
        connection.execute(f"CREATE TABLE restored {parent} PARTITION BY RANGE (id)")
        for index, partition in enumerate(partitions):
            connection.execute(
                f"CREATE TABLE restored_{index} {partition}; ALTER TABLE restored "
                f"ATTACH PARTITION restored_{index} FOR VALUES FROM ({index}) TO ({index + 1})"
            )


@pytest.mark.skipif(not PREVIOUS_RELEASE.is_file(), reason="REDOGUARD_PREVIOUS_BINARY is not set")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_upgrade_corrects_the_values_of_a_merge(output_directory, monkeypatch):
    merge = """
        CREATE TABLE accounts AS SELECT 1 AS id, 100::bigint AS balance, 1::bigint AS fee;
        CREATE TABLE banks (id int PRIMARY KEY); INSERT INTO banks VALUES (500);
        MERGE INTO accounts USING orders ON true
        WHEN MATCHED AND EXISTS (SELECT FROM banks WHERE id IN (SELECT value FROM orders))
        THEN UPDATE SET balance = 110, fee = 7"""
    with connect_after_upgrade(output_directory, monkeypatch, merge) as connection:
        assert connection.execute("SELECT balance, fee FROM accounts").fetchall() == [(110, 7)]


@pytest.mark.skipif(not PREVIOUS_RELEASE.is_file(), reason="REDOGUARD_PREVIOUS_BINARY is not set")
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="docs/known-issues.md")
def test_upgrade_corrects_the_index_of_a_copied_partition(output_directory, monkeypatch):
    monkeypatch.setenv("REDOGUARD_BINARY", str(PREVIOUS_RELEASE))
    with contextlib.ExitStack() as stack:
        deployment = Deployment(stack, output_directory, {"a": 1})
        deployment.execute_statement(
            "a.1",
            "CREATE TABLE cards (id int, code char(4), trace uuid DEFAULT gen_random_uuid())"
            " PARTITION BY RANGE (id);"
            "CREATE TABLE all_cards PARTITION OF cards DEFAULT;"
            "CREATE UNIQUE INDEX ON all_cards (id) WHERE code LIKE '%   '",
        )
        with open_connection(deployment.get_endpoint("a.1"), deployment.credentials) as connection:
            with connection.cursor().copy("COPY cards (id, code) FROM STDIN") as copy:
                copy.write("1\tA\n")
        monkeypatch.setenv("REDOGUARD_BINARY", str(CURRENT_RELEASE))
        install_release(deployment, "a", CURRENT_RELEASE)
        deployment.execute_statement("a.1", "SELECT 1")
        with open_connection(deployment.get_endpoint("a.1"), deployment.credentials) as connection:
            with pytest.raises(psycopg.errors.UniqueViolation):
                connection.execute("INSERT INTO cards VALUES (1, 'A')")


@pytest.mark.skipif(not PREVIOUS_RELEASE.is_file(), reason="REDOGUARD_PREVIOUS_BINARY is not set")
@pytest.mark.xfail(strict=True, raises=psycopg.errors.InvalidColumnReference, reason="docs/known-issues.md")
def test_previous_release_infers_a_new_index_on_a_subscript(output_directory, monkeypatch):
    upsert = "INSERT INTO messages VALUES ('[1]') ON CONFLICT ((body['0'])) DO NOTHING"
    monkeypatch.setenv("REDOGUARD_BINARY", str(PREVIOUS_RELEASE))
    with contextlib.ExitStack() as stack:
        deployment = Deployment(stack, output_directory, {"a": 1})
        deployment.execute_statement("a.1", "CREATE TABLE messages (body jsonb)")
        for program, statement in [
            (CURRENT_RELEASE, f"CREATE UNIQUE INDEX ON messages ((body['0'])); {upsert}"),
            (PREVIOUS_RELEASE, upsert),
        ]:
            monkeypatch.setenv("REDOGUARD_BINARY", str(program))
            install_release(deployment, "a", program)
            deployment.execute_statement("a.1", "SELECT 1")
            with open_connection(deployment.get_endpoint("a.1"), deployment.credentials) as connection:
                connection.execute(statement)
