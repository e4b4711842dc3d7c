"""Moves a database from PostgreSQL to RedoGuard and back with the unmodified tools."""

import subprocess
from pathlib import Path

import pytest

from drivers.clients import get_client_environment

SCHEMA_FILE = Path(__file__).with_name("dump_schema.sql")
PSQL = ("psql", "--no-psqlrc", "--no-align", "--tuples-only", "--quiet", "--set=ON_ERROR_STOP=1")
SCHEMAS = ("--schema=dump_bank", "--schema=dump_books")
# The objects work, and each sequence continues after the copied rows.
USAGE_SCRIPT = """
    SET search_path = dump_bank, dump_books;
    TABLE accounts; TABLE entries; SELECT * FROM notes ORDER BY 1; SELECT * FROM totals ORDER BY 1;
    TABLE active_owners; SELECT * FROM note_list ORDER BY 1;
    INSERT INTO bookings (id, booked) VALUES (1, '2023-12-31 17:00Z'), (2, '2023-12-31 17:00Z')
        ON CONFLICT DO NOTHING RETURNING *;
    TABLE limited_bookings; TABLE booking_labels;
    SELECT get_balance(1), * FROM list_accounts(1), split_sum(5, 1);
    INSERT INTO accounts ("Owner Name") VALUES ('new') RETURNING account_id > 2, ticket > 105, balance, state;
    INSERT INTO entries DEFAULT VALUES RETURNING entry_id > 2, nextval('unused_numbers');
    SELECT * FROM notes WHERE author IS DISTINCT FROM 'nobody' ORDER BY 1;
    SELECT sum(amount) FROM valid_amounts; TABLE void_counts; TABLE rate_copies; TABLE next_receipt;
    INSERT INTO charges (id) VALUES (3) RETURNING amount, is_void, created IS NOT NULL;
    SELECT obj_description('accounts'::regclass), col_description('accounts'::regclass, 3);
    SELECT conname, contype FROM pg_constraint WHERE connamespace::regnamespace::text LIKE 'dump%' ORDER BY 1;
    SELECT indexname FROM pg_indexes WHERE schemaname LIKE 'dump%' ORDER BY 1;
"""


def run_tool(environment, *command, input_text=""):
    result = subprocess.run(
        list(map(str, command)), env=environment, input=input_text, capture_output=True, text=True
    )
    assert (result.returncode, result.stderr) == (0, "")
    return result.stdout


def test_database_moves_in_both_directions(shared_cluster, postgres, tmp_path):
    redoguard = get_client_environment(shared_cluster, "a.1")
    address = {"PGPORT": str(postgres.endpoint.port), "PGSSLMODE": "disable"}
    original = redoguard | postgres.environment | address
    archive = tmp_path / "archive"

    def drop_schemas(environment):
        run_tool(environment, *PSQL, "-c", "SET client_min_messages = error",
                 "-c", "DROP SCHEMA IF EXISTS dump_bank, dump_books CASCADE")

    def restore_archive(environment):
        drop_schemas(environment)
        database_name = environment["PGDATABASE"]
        run_tool(environment, "pg_restore", "--no-owner", "--jobs=2", "-d", database_name, archive)

    try:
        run_tool(original, *PSQL, "-f", SCHEMA_FILE)
        run_tool(original, "pg_dump", *SCHEMAS, "--format=custom", "-f", archive)
        expected = run_tool(original, *PSQL, input_text=USAGE_SCRIPT)
        restore_archive(redoguard)
        assert run_tool(redoguard, *PSQL, input_text=USAGE_SCRIPT) == expected

        # Unlike a restored schema, this one names its objects through the search path.
        drop_schemas(redoguard)
        run_tool(redoguard, *PSQL, "-f", SCHEMA_FILE)
        run_tool(redoguard, "pg_dump", *SCHEMAS, "--format=custom", "-f", archive)
        script = run_tool(redoguard, "pg_dump", *SCHEMAS, "--inserts")
        restore_archive(original)
        assert run_tool(original, *PSQL, input_text=USAGE_SCRIPT) == expected
        drop_schemas(redoguard)
        run_tool(redoguard, *PSQL, input_text=script)
        assert run_tool(redoguard, *PSQL, input_text=USAGE_SCRIPT) == expected
    finally:
        drop_schemas(original)
        drop_schemas(redoguard)


@pytest.mark.parametrize(
    "condition",
    [
        "items.id > 1",
        "items.id > 0 AND EXISTS (SELECT FROM (SELECT 2 AS id) items WHERE items.id = dump_names.items.id)",
        "id IN (SELECT items.id + 1 FROM dump_names.items UNION SELECT items.id + 5)",
    ],
)
def test_view_with_two_spellings_of_a_table_is_dumped_after_an_added_column(shared_cluster, condition):
    environment = get_client_environment(shared_cluster, "a.1")
    schema_script = f"""
        CREATE SCHEMA dump_names;
        CREATE TABLE dump_names.items (id bigint PRIMARY KEY);
        INSERT INTO dump_names.items VALUES (1), (2);
        CREATE VIEW dump_names.item_list AS SELECT dump_names.items.* FROM dump_names.items WHERE {condition};
        ALTER TABLE dump_names.items ADD COLUMN note text;
    """
    try:
        run_tool(environment, *PSQL, input_text=schema_script)
        dump = run_tool(environment, "pg_dump", "--schema=dump_names", "--clean")
        run_tool(environment, *PSQL, input_text=dump)
        assert run_tool(environment, *PSQL, "-c", "TABLE dump_names.item_list") == "2\n"
    finally:
        run_tool(environment, *PSQL, "-c", "SET client_min_messages = error",
                 "-c", "DROP SCHEMA IF EXISTS dump_names CASCADE")
