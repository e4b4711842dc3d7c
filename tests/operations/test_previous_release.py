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
def connect_after_upgrade(output_directory, monkeypatch, definitions):
    """Creates the table `orders` and `definitions` with the previous release."""
    monkeypatch.setenv("REDOGUARD_BINARY", str(PREVIOUS_RELEASE))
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
    }
    condition = "EXISTS (SELECT FROM jsonb_array_elements_text(items) item WHERE {}::int > 100 * item::int)"
    replaced_views = {
        "large_orders": (f"SELECT code FROM orders WHERE {condition}", "value", "orders.value", "ICBC01"),
        "banks": ("SELECT substring(code, {}) FROM orders", "'1', '4'", "1, 4", "ICBC"),
    }
    checked_columns = "(id int, body jsonb CONSTRAINT valid CHECK (body[0] IS NOT NULL))"
    definitions = [f"CREATE TABLE parent {checked_columns} PARTITION BY RANGE (id)"]
    definitions += [f"CREATE VIEW {name} AS {query}" for name, (query, _) in kept_views.items()]
    for name, (query, implicit_text, _, _) in replaced_views.items():
        definitions.append(f"CREATE VIEW {name} AS {query.format(implicit_text)}")
    with connect_after_upgrade(output_directory, monkeypatch, ";".join(definitions)) as connection:
        assert connection.execute("SELECT * FROM information_schema.columns").fetchall()
        queries = dict(connection.execute("SELECT viewname, definition FROM pg_views").fetchall())
        for name, (_, expected_row) in kept_views.items():
            for query in (f"SELECT * FROM {name}", queries[name]):
                assert connection.execute(query).fetchall() == [expected_row]
        for name, (query, _, explicit_text, expected_value) in replaced_views.items():
            with pytest.raises(psycopg.errors.FeatureNotSupported, match=f'view "{name}"'):
                connection.execute(f"SELECT * FROM {name}")
            connection.execute(f"CREATE OR REPLACE VIEW {name} AS {query.format(explicit_text)}")
            assert connection.execute(f"SELECT * FROM {name}").fetchall() == [(expected_value,)]
        connection.execute(
            f"CREATE TABLE child {checked_columns}; ALTER TABLE parent ATTACH PARTITION child DEFAULT"
        )


@pytest.mark.skipif(not PREVIOUS_RELEASE.is_file(), reason="REDOGUARD_PREVIOUS_BINARY is not set")
@pytest.mark.xfail(strict=True, raises=psycopg.errors.UndefinedFunction, reason="docs/known-issues.md")
def test_view_with_an_outer_value_of_another_type_keeps_the_catalog_readable(output_directory, monkeypatch):
    view = """CREATE VIEW large_orders AS SELECT code FROM orders
        WHERE EXISTS (SELECT FROM jsonb_array_elements(items) item WHERE value > 100)"""
    with connect_after_upgrade(output_directory, monkeypatch, view) as connection:
        assert connection.execute("SELECT * FROM information_schema.columns").fetchall()


@pytest.mark.skipif(not PREVIOUS_RELEASE.is_file(), reason="REDOGUARD_PREVIOUS_BINARY is not set")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_function_with_quoted_positions_keeps_its_meaning_or_fails(output_directory, monkeypatch):
    function = """CREATE FUNCTION get_bank(text) RETURNS text LANGUAGE sql
        AS $$SELECT substring($1, '1', '4')$$"""
    with connect_after_upgrade(output_directory, monkeypatch, function) as connection:
        with contextlib.suppress(psycopg.errors.FeatureNotSupported):
            assert connection.execute("SELECT get_bank(code) FROM orders").fetchall() == [("ICBC",)]
