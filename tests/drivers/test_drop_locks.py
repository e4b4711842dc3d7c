"""DROP waits only for the row locks of the tables that it changes."""

import psycopg
import pytest

from harness import Cluster

CREATIONS_AND_DROPS = [
    ("CREATE VIEW unrelated AS SELECT 1", "DROP VIEW unrelated"),
    ("CREATE SEQUENCE unrelated", "DROP SEQUENCE unrelated"),
    ("CREATE SCHEMA unrelated", "DROP SCHEMA unrelated"),
    ("CREATE DOMAIN unrelated AS int", "DROP DOMAIN unrelated"),
    ("CREATE TABLE unrelated (id serial)", "DROP TABLE unrelated"),
    ("CREATE TABLE unrelated (id int) PARTITION BY RANGE (id)", "DROP TABLE unrelated"),
]


@pytest.mark.parametrize(("creation", "drop"), CREATIONS_AND_DROPS)
def test_drop_waits_for_no_lock_of_an_unrelated_table(
    shared_cluster: Cluster, creation: str, drop: str
) -> None:
    with shared_cluster.connect("a.2") as holder, shared_cluster.connect("a.3") as owner:
        owner.execute(f"CREATE TABLE locked (id int); INSERT INTO locked VALUES (1); {creation}")
        try:
            with holder.transaction():
                holder.execute("SELECT FROM locked FOR UPDATE")
                assert owner.execute(f"SET LOCAL lock_timeout = 1; {drop}").nextset()
        finally:
            owner.execute("DROP TABLE locked")


def test_cascade_waits_for_the_locks_of_a_dependent_table(shared_cluster: Cluster) -> None:
    with shared_cluster.connect("a.2") as holder, shared_cluster.connect("a.3") as owner:
        owner.execute(
            "CREATE DOMAIN amount AS int; CREATE TABLE dependent (id int, value amount);"
            "INSERT INTO dependent VALUES (1, 2)"
        )
        with holder.transaction(), pytest.raises(psycopg.errors.LockNotAvailable):
            holder.execute("SELECT FROM dependent FOR UPDATE")
            owner.execute("SET LOCAL lock_timeout = 1; DROP DOMAIN amount CASCADE")
        owner.execute("DROP DOMAIN amount CASCADE")
        assert owner.execute("SELECT * FROM dependent").fetchall() == [(1,)]
        owner.execute("DROP TABLE dependent")
