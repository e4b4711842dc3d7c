"""Roles on every site and in a clone, and the blockers of a session."""

import json
import subprocess

import psycopg
import pytest

from faults.scenario import wait_for_writable_primary
from harness import get_binary_path, wait_until
from harness.program import get_clean_environment
from operations.backups import commit_statement


def check_teller_privileges(connection):
    assert connection.execute("SELECT id FROM cards").fetchall() == [(1,)]
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute("SELECT number FROM cards")


def test_roles_reach_a_standby_a_clone_and_the_next_primary(start_cluster, output_directory):
    cluster = start_cluster(instance_count=1)
    scn = commit_statement(
        cluster,
        "CREATE TABLE cards (id int PRIMARY KEY, number text); INSERT INTO cards VALUES (1, '4111');"
        "CREATE USER teller PASSWORD 'secret'; GRANT SELECT (id), INSERT ON cards TO teller",
    )
    teller = {"user": "teller", "password": "secret"}
    with cluster.connect("c.1") as connection:
        connection.execute("SELECT wait_for_scn(%s)", [scn])
    with cluster.connect("c.1", **teller) as connection:
        check_teller_privileges(connection)

    command = [get_binary_path(), "clone", "--from-site", "c", "--work-directory", output_directory]
    environment = get_clean_environment() | cluster.environment
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as clone:
        try:
            assert "accepts writes" in clone.stdout.readline()
            fields = dict(clone.stdout.readline().strip().split(": ") for _ in range(6))
            address = {key: fields[key] for key in ("host", "port", "dbname")} | {"autocommit": True}
            with psycopg.connect(**address, **teller) as connection:
                check_teller_privileges(connection)
            with psycopg.connect(**address, user=fields["user"], password=fields["password"]) as connection:
                assert connection.execute("DELETE FROM cards").rowcount == 1
        finally:
            clone.terminate()
    wait_until(lambda: not list(output_directory.glob("redoguard-restore-*")), "the removal of the clone")
    assert cluster.get_status()["backups"] == []

    cluster.run_command("switchover", "--to", "b")
    wait_for_writable_primary(cluster, "b")
    with cluster.connect("b.1", **teller) as connection:
        check_teller_privileges(connection)
        connection.execute("INSERT INTO cards VALUES (2, '5500')")
    lines = cluster.run_command("redo", "dump", "--site", "b", "--from-scn", scn + 1).stdout.splitlines()
    assert [line["user"] for line in map(json.loads, lines) if line["changes"]] == ["teller"]


def test_blocking_pids_names_the_holder_on_another_instance(shared_cluster):
    query = "SELECT wait_event_type, pg_blocking_pids(pid) FROM pg_stat_activity WHERE pid = %s"
    with shared_cluster.connect("a.1") as observer, shared_cluster.connect("a.2") as holder:
        observer.execute("DROP TABLE IF EXISTS held_rows; CREATE TABLE held_rows (id int PRIMARY KEY)")
        observer.execute("INSERT INTO held_rows VALUES (1)")
        holder.execute("BEGIN; SELECT id FROM held_rows WHERE id = 1 FOR UPDATE")

        def fetch_wait(session):
            holder.execute("SELECT 1")  # An idle holder would lose its lock.
            return observer.execute(query, [session.info.backend_pid]).fetchone()

        with shared_cluster.connect("a.3") as waiter:
            waiter.pgconn.send_query(b"DELETE FROM held_rows WHERE id = 1")
            wait_until(lambda: fetch_wait(waiter) == ("Lock", [holder.info.backend_pid]), "the blocker")
            assert fetch_wait(holder)[1] == []
            holder.execute("COMMIT")
            assert waiter.pgconn.get_result().command_status == b"DELETE 1"
            assert waiter.pgconn.get_result() is None
            assert fetch_wait(waiter)[1] == []
