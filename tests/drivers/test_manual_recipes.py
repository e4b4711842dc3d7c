"""Runs the examples of the SQL and client pages from the text of docs/."""

import re

import psycopg
import pytest

from drivers.clients import run_client
from harness import REPOSITORY_DIRECTORY, get_binary_path


def read_code_block(page_name, marker):
    """Returns the only code block of docs/PAGE_NAME.md that contains `marker`."""
    text = (REPOSITORY_DIRECTORY / "docs" / f"{page_name}.md").read_text()
    blocks = re.findall(r"^```\w*\n(.*?)^```", text, flags=re.MULTILINE | re.DOTALL)
    (block,) = (block for block in blocks if marker in block)
    return block


def test_sql_examples(cluster):
    with cluster.connect("a.1") as connection:
        connection.execute("""
            CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint, credit_limit bigint DEFAULT 0);
            CREATE TABLE payments (id bigint PRIMARY KEY, debtor bigint, creditor bigint, amount bigint);
            CREATE TABLE limit_changes (account_id bigint, old_row jsonb, new_row jsonb);
            CREATE TABLE outbox (id bigint PRIMARY KEY, payload text, sent_at timestamptz);
            INSERT INTO accounts VALUES (1, 100), (2, 0);
            INSERT INTO outbox SELECT id, 'message' FROM generate_series(1, 101) id""")
        connection.execute(read_code_block("stored-functions", "CREATE FUNCTION"))
        connection.execute(read_code_block("triggers", "CREATE TRIGGER"))
        connection.execute(read_code_block("roles", "CREATE ROLE"))

        connection.execute("SET ROLE payments_service")
        for expected in ("settled", "duplicate"):
            assert connection.execute("SELECT transfer_funds(1, 1, 2, 40)").fetchone() == (expected,)
        for arguments, expected in (("2, 1, 2, 61", "LC001"), ("2, 1, 3, 1", "LC002")):
            with pytest.raises(psycopg.Error) as error:
                connection.execute(f"SELECT transfer_funds({arguments})")
            assert error.value.sqlstate == expected
        connection.execute("SET ROLE auditor_1")
        assert connection.execute("SELECT balance FROM accounts ORDER BY id").fetchall() == [(60,), (40,)]
        connection.execute("RESET ROLE")

        connection.execute("UPDATE accounts SET credit_limit = 5 WHERE id = 1")
        query = "SELECT account_id, old_row -> 'credit_limit', new_row -> 'credit_limit' FROM limit_changes"
        assert connection.execute(query).fetchall() == [(1, 0, 5)]

        begin, claim, _, update, commit = read_code_block("clients", "SKIP LOCKED").splitlines()
        connection.execute(begin)
        claimed_ids = [row[0] for row in connection.execute(claim)]
        connection.execute(update.replace("$1", "%s"), [claimed_ids])
        connection.execute(commit)
        assert connection.execute("SELECT id FROM outbox WHERE sent_at IS NULL").fetchall() == [(101,)]

        for statement in read_code_block("monitoring", "pg_stat_activity").split(";")[:-1]:
            connection.execute(statement)


@pytest.mark.parametrize("marker", ["--format=custom --file", "--rows-per-insert"])
def test_dump_and_restore(cluster, output_directory, marker):
    with cluster.connect("a.1") as connection:
        connection.execute("""
            CREATE TABLE accounts (id bigint PRIMARY KEY, name text UNIQUE);
            CREATE TABLE payments (id bigint PRIMARY KEY, debtor bigint REFERENCES accounts);
            CREATE INDEX ON payments (debtor);
            INSERT INTO accounts VALUES (1, 'first');
            INSERT INTO payments SELECT id, 1 FROM generate_series(1, 2500) id""")

    def dump_database():
        # The key of psql's \restrict and \unrestrict is random.
        return re.sub(r"^\\(un)?restrict .*", "", run_client(cluster, "pg_dump").stdout, flags=re.MULTILINE)

    expected = dump_database()
    dump_command, *restore_commands = read_code_block("clients", marker).splitlines()
    drop_command = "psql --no-psqlrc -c 'DROP TABLE payments, accounts'"
    script = "\n".join([f"cd '{output_directory}'", dump_command, drop_command, *restore_commands])
    environment = {"SOURCE_URL": "postgresql://", "TARGET_URL": "postgresql://"}
    run_client(cluster, "bash", "-e", "-c", script, environment=environment)
    assert dump_database() == expected


def test_user_migration(cluster):
    text = (REPOSITORY_DIRECTORY / "docs" / "roles.md").read_text()
    (arguments,) = re.findall(r"`redoguard (user migrate [^`]+)`", text)
    cluster.run_command("user", "add", "clerk", "--rows-only", "--password-stdin", input_text="secret\n")
    script = f"'{get_binary_path()}' {arguments.replace('NAME...', 'clerk')}"
    run_client(cluster, "bash", "-o", "pipefail", "-c", script)
    cluster.run_command("user", "remove", "clerk")
    query = "SELECT pg_has_role('clerk', 'pg_write_all_data', 'member')"
    credentials = {"PGUSER": "clerk", "PGPASSWORD": "secret"}
    assert run_client(cluster, "psql", "-XAtc", query, environment=credentials).stdout == "t\n"
