"""Compares every column of `SELECT *` on the relations of pg_catalog with PostgreSQL 15."""

from pathlib import Path

import pytest

from sql.comparison import run_simple_query

RELATION_OIDS = "(SELECT oid FROM pg_class WHERE relname LIKE 'catalog%' OR relname ~ '^sample(_all)?$')"
COLUMN_TYPES = (
    "bool int2 int4 int8 numeric text varchar bpchar bytea uuid date timestamp timestamptz interval"
)
TYPE_PATTERN = COLUMN_TYPES.replace(" ", "|")
CATALOG_TYPE_PATTERN = "oid|name|char|regclass|regtype|regnamespace|regproc|int2vector|oidvector"
# The relation, the condition on its rows, and the columns whose values depend on the server. Of those, only
# the presence of a value is compared.
CASES = [
    ("pg_am", "amname IN ('heap', 'btree')", ""),
    ("pg_attrdef", f"adrelid IN {RELATION_OIDS}", "oid adrelid adbin"),
    ("pg_attribute", f"attnum > 0 AND attrelid IN {RELATION_OIDS}", "attrelid"),
    ("pg_class", f"oid IN {RELATION_OIDS}", "oid relfilenode"),
    ("pg_collation", "collname IN ('default', 'C', 'POSIX')", ""),
    ("pg_constraint", f"conrelid IN {RELATION_OIDS}", "oid conrelid conindid conbin"),
    ("pg_database", "datname = current_database()", "datname"),
    ("pg_index", f"indrelid IN {RELATION_OIDS}", "indexrelid indrelid"),
    ("pg_namespace", "nspname = 'pg_catalog'", ""),
    ("pg_opclass", f"opcmethod = 403 AND opcdefault AND opcname ~ '^({TYPE_PATTERN})_ops'", ""),
    ("pg_roles", "rolname = current_user", "rolsuper rolcreaterole rolcreatedb rolreplication rolbypassrls"),
    ("pg_settings", "name ~ '^(integer_datetimes|max_(identifier_length|index_keys)|server_encoding)$'", ""),
    ("pg_tablespace", "true", ""),
    ("pg_type", f"typname ~ '^_?({TYPE_PATTERN}|{CATALOG_TYPE_PATTERN})$'", ""),
    (
        "pg_stat_activity",
        "pid = pg_backend_pid()",
        "datname pid client_port backend_start xact_start query_start state_change query",
    ),
]
# RedoGuard has no statistics, TOAST tables, row types or transaction IDs. PostgreSQL has no instances.
IGNORED_COLUMNS = {"relpages", "reltuples", "reltoastrelid", "reltype", "backend_xmin"}
IGNORED_COLUMNS |= {"relfrozenxid", "relminmxid", "datfrozenxid", "datminmxid", "instance"}


def read_rows(connection, query, variable_columns):
    outcome = run_simple_query(connection, query.encode(), b"")
    assert outcome.rows, outcome.message
    names = [name.decode() for name, _, _ in outcome.columns]

    def normalize_value(name, value):
        if name in variable_columns:
            return value is not None and (value != b"0" or name == "adbin")
        return value and value.replace(connection.user, b"owner")

    compared_columns = [(index, name) for index, name in enumerate(names) if name not in IGNORED_COLUMNS]
    rows = [
        [(name, normalize_value(name, row[index])) for index, name in compared_columns]
        for row in outcome.rows
    ]
    return sorted(rows, key=repr)


@pytest.mark.parametrize("relation, condition, variable_columns", CASES, ids=[case[0] for case in CASES])
def test_all_columns_match_postgresql(comparison, relation, condition, variable_columns):
    types = COLUMN_TYPES.split()
    comparison.run_setup(
        (Path(__file__).parent / "catalog_schema.sql").read_text(encoding="utf-8"),
        f"CREATE TABLE sample ({', '.join(f'{name}_value {name}' for name in types)}, CHECK (true))",
        f"CREATE INDEX sample_all ON sample ({', '.join(f'{name}_value' for name in types)})",
        """ALTER TABLE sample ADD note text DEFAULT 'a "b"', ADD flag bool DEFAULT true, ADD amount int""",
    )
    query = f"SELECT * FROM {relation} WHERE {condition}"
    actual, expected = (
        read_rows(connection, query, variable_columns.split()) for connection in comparison.connections
    )
    assert actual == expected


def test_large_initial_value_does_not_affect_other_columns(shared_cluster):
    """The text form of the value exceeds the size limit of attmissingval."""
    with shared_cluster.connect() as connection, connection.transaction(force_rollback=True):
        connection.execute("CREATE TABLE large_default (id int)")
        connection.execute("ALTER TABLE large_default ADD body bytea DEFAULT repeat('x', 9000000)::bytea")
        query = "SELECT attname, atthasmissing FROM pg_attribute WHERE attrelid = 'large_default'::regclass"
        assert connection.execute(query).fetchall() == [("id", False), ("body", True)]
