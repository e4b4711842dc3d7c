"""Pairs random schema changes with the objects that depend on their table, and compares with PostgreSQL.

A change is sent alone, combined with another, or inside a DO block, to a plain or a partitioned table. If
RedoGuard refuses it with 0A000, PostgreSQL does not get it. The probes must then agree in any case.
"""

import random
import re

from sql.comparison import UNSUPPORTED, run_simple_query

SCENARIO_COUNT = 6
CHANGE_COUNT = 8
COLUMN_NAMES = ["a", "b", "c", "d"]
TYPES = ["int", "bigint", "numeric", "text", "varchar(9)"]

# {leaf} is the table, or its only partition.
DEPENDENTS = [
    "CREATE VIEW all_columns AS SELECT * FROM {leaf}",
    "CREATE VIEW one_column AS SELECT {column} FROM items",
    "CREATE VIEW grouped AS SELECT id, {column} FROM {leaf} GROUP BY id",
    "CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'SELECT * FROM items'",
    "GRANT SELECT ({column}) ON items, {leaf} TO dependent_reader",
    "CREATE TABLE children (id int, code int, FOREIGN KEY (id, code) REFERENCES items (id, {column}) "
    "ON DELETE CASCADE); INSERT INTO children SELECT id, {column} FROM items",
    "ALTER TABLE items ADD CONSTRAINT original FOREIGN KEY ({column}) REFERENCES items ON DELETE SET NULL",
    "ALTER TABLE {leaf} ADD CONSTRAINT bounded CHECK ({column} < '30' AND {column} / 2 <> 4)",
    "ALTER TABLE items ALTER {column} SET DEFAULT '02'",
    "CREATE UNIQUE INDEX partial ON {leaf} (id, {column}) WHERE {column} > '1'",
    "CREATE TRIGGER counted AFTER UPDATE OF {column} ON {leaf} FOR EACH ROW EXECUTE FUNCTION log_update()",
]
COMMANDS = [
    "DROP COLUMN {column}",
    "DROP COLUMN {column} CASCADE",
    "ADD COLUMN {column} {type} DEFAULT '3'",
    "ADD COLUMN {column} {type} DEFAULT '3'",
    "ALTER {column} TYPE {type}",
    "ALTER {column} TYPE {type} USING {column}::{type}",
    "ALTER {column} SET NOT NULL",
    "DROP CONSTRAINT items_pkey",
    "DROP CONSTRAINT items_pkey CASCADE",
    "DROP CONSTRAINT IF EXISTS original",
    "ADD PRIMARY KEY (id)",
    "DROP CONSTRAINT items_id_{column}_key CASCADE",
    "ADD UNIQUE (id, {column})",
    "ADD CONSTRAINT original FOREIGN KEY ({column}) REFERENCES items ON DELETE CASCADE",
    "ADD CHECK ({column} <> '9')",
    "ALTER {column} DROP NOT NULL",
    "ALTER {column} SET DEFAULT '1'",
]
READ_PROBES = [
    *(f"SELECT * FROM {name}" for name in ("items", "all_columns", "one_column", "grouped", "list_items()")),
    *(f"SET LOCAL ROLE dependent_reader; SELECT {name} FROM {{leaf}}" for name in COLUMN_NAMES),
]
WRITE_PROBES = [
    "INSERT INTO items (id) VALUES (7) RETURNING *",
    "DELETE FROM items WHERE id = 2; SELECT * FROM items",
    "DELETE FROM items WHERE id = 1; SELECT * FROM children",
    *(f"UPDATE items SET {name} = '9' WHERE id = 1; SELECT count(*) FROM updates" for name in COLUMN_NAMES),
]


class CatalogsDiverged(Exception):
    """PostgreSQL has refused a change after which every dependent would have kept its meaning."""


def list_setup_statements(generator, is_partitioned):
    return [
        "CREATE SCHEMA dependents; GRANT USAGE ON SCHEMA dependents TO dependent_reader",
        "CREATE TABLE items (id int PRIMARY KEY, a int, b int, c int, UNIQUE (id, a), UNIQUE (id, b), "
        "UNIQUE (id, c))" + " PARTITION BY RANGE (id)" * is_partitioned,
        *["CREATE TABLE leaf PARTITION OF items FOR VALUES FROM (0) TO (10)"] * is_partitioned,
        "INSERT INTO items VALUES (1, 1, 2, 3), (2, 2, 3, 1), (3, 3, 1, 2)",
        "CREATE TABLE updates (id int)",
        "CREATE FUNCTION list_items(int) RETURNS int LANGUAGE sql AS 'SELECT 1'",  # For an equal 42883.
        "CREATE FUNCTION log_update() RETURNS trigger LANGUAGE plpgsql "
        "AS 'BEGIN INSERT INTO updates VALUES (NEW.id); RETURN NULL; END'",
        *generator.sample(DEPENDENTS, generator.randint(1, 4)),
    ]


def generate_change(generator):
    commands = [
        generator.choice(COMMANDS).format(column=generator.choice(COLUMN_NAMES), type=generator.choice(TYPES))
        for _ in range(generator.choice([1, 1, 2]))
    ]
    if generator.random() < 0.2:
        commands = ["RENAME {} TO {}".format(*generator.sample(COLUMN_NAMES, 2))]
    statement = f"ALTER TABLE items {', '.join(commands)}"
    return f"DO $$ BEGIN {statement}; END $$" if generator.random() < 0.3 else statement


def run_scenario(comparison, generator):
    is_partitioned = generator.random() < 0.4
    leaf = "leaf" if is_partitioned else "items"
    history = []

    def run_change(statement):
        """Of several errors, either server may report any."""
        actual = run_simple_query(comparison.connections[0], statement.encode(), b"")
        if actual.sqlstate == UNSUPPORTED:
            return False
        expected = run_simple_query(comparison.connections[1], statement.encode(), b"")
        if expected.sqlstate == "2BP01":
            # PostgreSQL needs the drop of a foreign key before that of its referenced key.
            reordered = re.sub("(DROP CONSTRAINT items_pkey), (DROP .* original)", r"\2, \1", statement)
            expected = run_simple_query(comparison.connections[1], reordered.encode(), b"")
        history.append(statement)
        # PostgreSQL changes no type under a view, and drops no key before the column that references it.
        is_stricter = expected.sqlstate == UNSUPPORTED or (
            expected.sqlstate == "2BP01" and "items_pkey, DROP COLUMN" in statement
        )
        if is_stricter and actual.sqlstate is None:
            raise CatalogsDiverged
        report = "\n".join([*history, str(actual), str(expected)])
        assert bool(actual.sqlstate) == bool(expected.sqlstate), report
        return actual.sqlstate is None

    for statement in list_setup_statements(generator, is_partitioned):
        run_change(statement.format(leaf=leaf, column=generator.choice(COLUMN_NAMES[:3])))
    for _ in range(CHANGE_COUNT):
        if not run_change(generate_change(generator)):
            continue
        for probe in READ_PROBES + WRITE_PROBES:
            comparison.compare_statement("BEGIN; " + probe.format(leaf=leaf))
            comparison.run_setup("ROLLBACK")
        assert not comparison.differences, "\n".join(history + comparison.differences)


def test_dependents_keep_their_meaning(comparison, seed):
    generator = random.Random(seed)
    comparison.run_setup("CREATE ROLE dependent_reader", "SET search_path = dependents")
    try:
        for _ in range(SCENARIO_COUNT):
            try:
                run_scenario(comparison, generator)
            except CatalogsDiverged:
                pass
            finally:
                comparison.run_setup("DROP SCHEMA dependents CASCADE")
    finally:
        comparison.run_setup("DROP ROLE dependent_reader")
    comparison.assert_no_difference(minimum_success_count=100)
