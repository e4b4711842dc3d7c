"""A database of release 0.7.0, before and after `upgrade finalize`."""

import struct

import psycopg
import pytest

from compatibility.stored_database import run_archive
from operations.backups import Backup

GROUP = r"substring(name FROM '\d{4}-(.*?)-')"  # Of '2027-a-b-', 'a-b' in 0.7.0 and 'a' since.
UNCHANGED_CONDITION = r"name ~ '^\d+$'"
CHANGED_CONDITION = r"name ~ '\x4e00'"
# The object, its creation and removal, and a value for which the releases disagree.
CHANGED_OBJECTS = [
    ('index "groups"', f"CREATE UNIQUE INDEX groups ON files ({GROUP})", "DROP INDEX groups", "2027-a-b-"),
    (
        'index "first"',
        f"CREATE INDEX first ON files (name) WHERE {CHANGED_CONDITION}",
        "DROP INDEX first",
        "N00",
    ),
    (
        'generated column "part"',
        f"ALTER TABLE files ADD part text GENERATED ALWAYS AS ({GROUP}) STORED",
        "ALTER TABLE files DROP part",
        "2027-c-d-",
    ),
    (
        'constraint "words"',
        "ALTER TABLE files ADD CONSTRAINT words CHECK (name NOT SIMILAR TO '[[:alpha:]_]+')",
        "ALTER TABLE files DROP CONSTRAINT words",
        "a.b",
    ),
]
NEW_DEFINITIONS = [
    """CREATE INDEX ON files (substring(name SIMILAR '%#"a#"%' ESCAPE '#'))""",
    r"ALTER TABLE files ADD CHECK (name !~ '\U0001F600')",
    """CREATE DOMAIN code AS text CHECK (VALUE SIMILAR TO '#"a#"%' ESCAPE '#')""",
    "CREATE VIEW elements AS SELECT value FROM jsonb_array_elements('[1]')",
    "CREATE VIEW parts AS SELECT substring(name FROM name FOR name) FROM files",
    "CREATE VIEW pairs AS SELECT 1 FROM jsonb_array_elements('[1]') a"
    " JOIN jsonb_array_elements('[1]') b USING (value)",
    "CREATE VIEW sums AS SELECT sum(n) OVER (ORDER BY n RANGE 1::float8 PRECEDING) FROM (SELECT 1::real n) t",
    "CREATE VIEW items AS WITH RECURSIVE a AS (SELECT * FROM b), b AS (SELECT 1 AS n) SELECT * FROM a",
    "CREATE FUNCTION catch() RETURNS void LANGUAGE plpgsql"
    " AS 'BEGIN NULL; EXCEPTION WHEN invalid_regular_expression THEN NULL; END'",
    "CREATE FUNCTION subtract(OUT result int, int, int) LANGUAGE plpgsql AS 'BEGIN result := $2; END'",
    "CREATE FUNCTION find_table() RETURNS void LANGUAGE plpgsql AS 'DECLARE target regclass; BEGIN END'",
]


def test_definitions_mean_the_same_in_both_releases_or_fail(output_directory):
    with run_archive(output_directory / "cluster", 6) as cluster, cluster.connect("b.1") as connection:

        def uses_index(condition):
            plan = connection.execute(f"EXPLAIN SELECT * FROM files WHERE name = '1' AND {condition}")
            return "Index" in str(plan.fetchall())

        def require_refused_values():
            for description, _, _, value in CHANGED_OBJECTS:
                with connection.transaction(force_rollback=True):
                    for other_description, _, removal, _ in CHANGED_OBJECTS:
                        if other_description != description:
                            connection.execute(removal)
                    with pytest.raises(psycopg.errors.FeatureNotSupported, match=description):
                        connection.execute(f"INSERT INTO files VALUES ('{value}')")

        connection.execute("CREATE TABLE files (name text CHECK (substring(name FROM 1 FOR 2) <> ''))")
        connection.execute(f"CREATE INDEX ON files (name) WHERE {UNCHANGED_CONDITION}")
        for statement in NEW_DEFINITIONS:
            with pytest.raises(psycopg.errors.FeatureNotSupported, match="upgrade finalize"):
                connection.execute(statement)
        for _, creation, _, _ in CHANGED_OBJECTS:
            connection.execute(creation)
        connection.execute("INSERT INTO files VALUES ('2027-x-')")
        upsert = f"INSERT INTO files VALUES ('2028-x-') ON CONFLICT ({GROUP}) DO NOTHING"
        assert connection.execute(upsert).rowcount == 0
        require_refused_values()

        cluster.run_command("upgrade", "finalize")
        connection.execute("ALTER TABLE files RENAME name TO path; ALTER TABLE files RENAME path TO name")
        require_refused_values()
        assert uses_index(UNCHANGED_CONDITION) and not uses_index(CHANGED_CONDITION)
        for _, creation, removal, _ in CHANGED_OBJECTS:
            connection.execute(removal)
            connection.execute(creation)
        for statement in NEW_DEFINITIONS:
            connection.execute(statement)
        for _, _, _, value in CHANGED_OBJECTS:
            connection.execute(f"INSERT INTO files VALUES ('{value}')")
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO files VALUES ('2028-a-')")
        assert uses_index(CHANGED_CONDITION)
        assert connection.execute("SELECT subtract(5, 3)").fetchall() == [(5,)]


def test_definitions_from_before_the_finalization_stay_usable(output_directory):
    columns = "(id int, name text CONSTRAINT valid CHECK (name ~* '^[a-z]'))"
    with run_archive(output_directory / "cluster", 6) as cluster, cluster.connect("b.1") as connection:
        connection.execute(
            rf"""CREATE TABLE old_parent {columns} PARTITION BY RANGE (id); CREATE TABLE old_child {columns};
            CREATE DOMAIN chinese_name AS text CHECK (VALUE ~ '^[\x4e00-\x9fa5]+$');
            CREATE TABLE payees (name chinese_name, value int, items jsonb);
            CREATE VIEW payee_items AS SELECT p.value, item FROM payees p, jsonb_array_elements(items) item"""
        )
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="upgrade finalize"):
            connection.execute(
                "CREATE VIEW elements AS WITH payees AS (SELECT * FROM jsonb_array_elements('[1]'))"
                " SELECT payees.value FROM payees"
            )
        cluster.run_command("upgrade", "finalize")
        connection.execute("INSERT INTO payees VALUES ('联合', 5, '[1]')")
        with pytest.raises(psycopg.errors.CheckViolation):
            connection.execute("INSERT INTO payees VALUES ('N00')")
        assert connection.execute("SELECT * FROM payee_items").fetchall() == [(5, 1)]
        connection.execute(
            f"""CREATE TABLE new_parent {columns} PARTITION BY RANGE (id); CREATE TABLE new_child {columns};
            CREATE TABLE other_child {columns.replace("a-z", "b-z")};
            ALTER TABLE old_parent ATTACH PARTITION new_child FOR VALUES FROM (0) TO (9);
            ALTER TABLE new_parent ATTACH PARTITION old_child FOR VALUES FROM (0) TO (9);
            CREATE VIEW new_rules AS SELECT substring('1', '1', '4'),
                (SELECT value FROM jsonb_array_elements(items) item) FROM payees"""
        )
        with pytest.raises(psycopg.errors.DatatypeMismatch):
            connection.execute("ALTER TABLE old_parent ATTACH PARTITION other_child DEFAULT")
        assert connection.execute("SELECT * FROM new_rules").fetchall() == [("1", 1)]


def compute_crc32c(content):
    checksum = 0xFFFFFFFF
    for byte in content:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def has_previous_checksum(file):
    """Whether the first block of a backup's file is valid for release 0.7.0; see docs/formats.md."""
    backup_id = file.with_name("catalog-0").read_bytes()[16:24]
    content = file.read_bytes()
    checksum, _, header_size = struct.unpack_from("<IIQ", content)
    position = struct.pack("<QQ", int(file.name.removeprefix("blocks-")), 0)
    return checksum == compute_crc32c(backup_id + position + content[4:][: 20 + header_size])


def test_previous_release_reads_no_block_from_after_the_finalization(output_directory):
    with run_archive(output_directory / "cluster", 6) as cluster:
        backup = Backup(cluster)
        backup.run_command()
        previous_files = set(backup.directory.glob("blocks-*"))
        cluster.run_command("upgrade", "finalize")
        backup.run_command()
        files = set(backup.directory.glob("blocks-*"))
        assert set(filter(has_previous_checksum, files)) == previous_files != files
        assert (backup.directory / "catalog-0").read_bytes()[4] == 1
        assert "intact" in backup.run_command("--verify").stdout


def test_definitions_without_a_mark_have_the_previous_meaning_or_fail(output_directory):
    query = "SELECT (SELECT item FROM jsonb_array_elements_text(items) item) FROM orders"
    definitions = f"""
        CREATE OR REPLACE VIEW first_items AS {query};
        CREATE OR REPLACE FUNCTION get_item() RETURNS text LANGUAGE sql AS $${query}$$;
        CREATE OR REPLACE FUNCTION get_bank(OUT bank text) LANGUAGE plpgsql
            AS $$BEGIN EXECUTE 'SELECT substring(item, ''1'', ''4'') FROM orders' INTO bank; END$$"""
    item_queries = ("SELECT * FROM first_items", "SELECT get_item()")
    with run_archive(output_directory / "cluster", 6) as cluster, cluster.connect("b.1") as connection:
        connection.execute("CREATE TABLE orders AS SELECT 'ICBC01' AS item, '[1]'::jsonb AS items")
        connection.execute(definitions)
        cluster.run_command("upgrade", "finalize")
        assert connection.execute("SELECT get_bank()").fetchall() == [("ICBC",)]
        for item_query in item_queries:
            with pytest.raises(psycopg.errors.FeatureNotSupported, match="another meaning in release 0.7.0"):
                connection.execute(item_query)
        connection.execute(definitions)
        assert connection.execute("SELECT get_bank()").fetchall() == [(None,)]
        for item_query in item_queries:
            assert connection.execute(item_query).fetchall() == [("ICBC01",)]


def test_untyped_argument_prefers_an_overload_only_after_the_finalization(output_directory):
    with run_archive(output_directory / "cluster", 6) as cluster, cluster.connect("b.1") as connection:
        for name in ("timestamp", "timestamptz"):
            connection.execute(
                f"CREATE FUNCTION get_kind({name}) RETURNS text LANGUAGE sql AS $$SELECT '{name}'$$"
            )
        with pytest.raises(psycopg.errors.AmbiguousFunction):
            connection.execute("CREATE VIEW kinds AS SELECT get_kind('2025-01-01')")
        cluster.run_command("upgrade", "finalize")
        assert connection.execute("SELECT get_kind('2025-01-01')").fetchall() == [("timestamptz",)]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="docs/known-issues.md")
def test_dynamic_statement_with_new_syntax_is_refused_before_the_finalization(output_directory):
    function = """CREATE FUNCTION get_item(OUT item jsonb) LANGUAGE plpgsql
        AS $$BEGIN EXECUTE 'SELECT value FROM jsonb_array_elements($1)' INTO item USING '[1]'::jsonb; END$$"""
    with run_archive(output_directory / "cluster", 6) as cluster, cluster.connect("b.1") as connection:
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(function)
            connection.execute("SELECT get_item()")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_attached_partition_keeps_an_index_with_the_same_text(output_directory):
    index = f"(name) WHERE {CHANGED_CONDITION}"
    with run_archive(output_directory / "cluster", 6) as cluster, cluster.connect("b.1") as connection:
        connection.execute("CREATE TABLE files (name text) PARTITION BY RANGE (name)")
        connection.execute(f"CREATE INDEX ON files {index}")
        cluster.run_command("upgrade", "finalize")
        connection.execute(f"CREATE TABLE new_files (name text); CREATE INDEX ON new_files {index}")
        connection.execute("ALTER TABLE files ATTACH PARTITION new_files DEFAULT")
        indexes = connection.execute("SELECT indexname FROM pg_indexes WHERE tablename = 'new_files'")
        assert indexes.rowcount == 1
