"""An export, applied to what a forced failover kept, gives the state of the old primary."""

import json

from psycopg import sql

from drivers.clients import get_client_environment
from drivers.test_pg_dump import run_tool
from faults.site_damage import run_statement
from faults.test_export_completeness import parse_lines
from faults.test_exports import promote_c_and_restart_a

KEPT_SCHEMA = """
    CREATE ROLE clerk; CREATE ROLE auditor; CREATE TYPE state AS ENUM ('open');
    CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0), (2, 0);
    CREATE TABLE payments (id int PRIMARY KEY, debtor int, creditor int);
    INSERT INTO payments SELECT n, 1, 2 FROM generate_series(1, 3000) n;
    ALTER TABLE payments ADD CONSTRAINT known_debtor FOREIGN KEY (debtor) REFERENCES accounts NOT VALID;
    CREATE FUNCTION ignore_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
    CREATE TRIGGER audit AFTER UPDATE ON payments FOR EACH ROW EXECUTE FUNCTION ignore_row();
    CREATE TABLE notes (id serial PRIMARY KEY); INSERT INTO notes DEFAULT VALUES;
    CREATE TABLE days (day int PRIMARY KEY) PARTITION BY RANGE (day);
    GRANT SELECT ON accounts TO clerk;
"""
# Each statement, and text that the description of its changed catalog rows must contain.
LOST_STATEMENTS = {
    # These five run online, because the table is large.
    "CREATE UNIQUE INDEX pairs ON payments (id DESC, debtor)": '"orders": ["desc nulls first"',
    "ALTER TABLE payments VALIDATE CONSTRAINT known_debtor": '"references": "accounts", "valid": true',
    "ALTER TABLE payments ADD FOREIGN KEY (creditor) REFERENCES accounts ON DELETE CASCADE": "cascade",
    "ALTER TABLE payments ALTER debtor SET NOT NULL, DISABLE TRIGGER audit": '"enabled": false',
    "ALTER TABLE payments ADD CHECK (id > 0), OWNER TO auditor": '"owner": "auditor"',
    "ALTER TABLE accounts ALTER balance TYPE bigint": '"operation": "drop", "cause": "rewrite"',
    "UPDATE accounts SET balance = 5000000000 WHERE id = 1": '"balance": "5000000000"',
    "DELETE FROM payments WHERE id = 7": '"key": {"id": "7"}',
    "TRUNCATE notes RESTART IDENTITY": '"kind": "sequence", "name": "notes_id_seq"',
    "CREATE TABLE totals AS SELECT 1 AS id WHERE false": '"definition": {"name": "totals"',
    "CREATE TABLE early_days PARTITION OF days FOR VALUES FROM (1) TO (8)": "FROM (1) TO (8)",
    "REVOKE SELECT ON accounts FROM clerk": '{"role": "clerk", "privileges": ["select"]}',
    "GRANT auditor TO clerk": '"member_of": [{"role": "auditor"',
    "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO auditor": '"kind": "default_privileges"',
    "ALTER TYPE state ADD VALUE 'paid'": '"labels": ["open", "paid"]',
    "CREATE DOMAIN amount AS int CHECK (VALUE > 0)": '"base_type": "integer"',
    f"CREATE FUNCTION get_text() RETURNS text LANGUAGE sql AS $$SELECT '{'x' * 9000}'$$": "x" * 9000,
    "CREATE VIEW rich AS SELECT id FROM accounts WHERE balance > 9": '"kind": "view", "name": "rich"',
    "COMMENT ON COLUMN accounts.balance IS 'in cents'": '"comment": "in cents"',
    "CREATE SCHEMA archive": '"kind": "schema", "name": "archive"',
}


def dump_database(cluster, site):
    """The position of a sequence is omitted, because a forced failover advances it."""
    script = run_tool(get_client_environment(cluster, f"{site}.1"), "pg_dump")
    lines = [line for line in script.splitlines() if "setval" not in line and "restrict " not in line]
    return lines, run_statement(cluster, site, "SELECT pg_has_role('clerk', 'auditor', 'member')")


def apply_change(connection, change):
    table, key = sql.Identifier(change["table"]), change.get("key")
    if change["operation"] == "delete":
        connection.execute(sql.SQL("DELETE FROM {} WHERE id = %s").format(table), [key["id"]])
    elif change["operation"] in ("insert", "update"):
        names = sql.SQL(", ").join(map(sql.Identifier, change["values"]))
        values = sql.SQL(", ").join(map(sql.Literal, change["values"].values()))
        upsert = sql.SQL("INSERT INTO {0} ({1}) VALUES ({2}) ON CONFLICT (id) DO UPDATE SET ({1}) = ({2})")
        connection.execute(upsert.format(table, names, values))


def test_export_applied_to_the_cut_state_gives_the_state_of_the_old_primary(start_cluster):
    cluster = start_cluster(instance_count=1)
    first_scns = []
    with cluster.connect("a.1") as connection:
        connection.execute(KEPT_SCHEMA)
        ((scn, user_name),) = connection.execute("SELECT last_commit_scn(), current_user")
        run_statement(cluster, "c", f"SELECT wait_for_scn({scn})")
        cluster.run_dev("kill", "c")
        for statement in LOST_STATEMENTS:
            first_scns.append(connection.execute("SELECT current_scn()").fetchone()[0] + 1)
            connection.execute(statement)
    expected_state = dump_database(cluster, "a")
    for site in "ba":
        cluster.run_dev("kill", site)
    cluster.run_dev("start", "c")
    promote_c_and_restart_a(cluster)
    cluster.run_command("rejoin", "a", "--export", cluster.directory / "lost.jsonl")
    lines = parse_lines((cluster.directory / "lost.jsonl").read_text())

    lines = [line for line in lines if line["changes"] or "objects" in line or "statements" in line]
    assert {line.get("user") for line in lines} == {user_name}
    for (statement, text), first_scn, end_scn in zip(
        LOST_STATEMENTS.items(), first_scns, first_scns[1:] + [2**63]
    ):
        own_lines = [line for line in lines if first_scn <= line["scn"] < end_scn]
        effects = [(line["changes"], line.get("objects")) for line in own_lines]
        assert text in json.dumps(effects), statement

    assert dump_database(cluster, "c") != expected_state
    with cluster.connect("c.1") as connection:
        for line in lines:
            for statement in line.get("statements", []):
                connection.execute(statement["sql"])
            for change in line["changes"]:
                apply_change(connection, change)
    assert dump_database(cluster, "c") == expected_state
