"""DROP waits only for the row locks of the tables that it changes, or that a dropped view reads."""

import contextlib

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


def test_drop_of_a_view_waits_for_the_locks_taken_through_it(shared_cluster: Cluster) -> None:
    with shared_cluster.connect("a.2") as holder, shared_cluster.connect("a.3") as owner:
        owner.execute(
            "CREATE TABLE jobs (id int); INSERT INTO jobs VALUES (1);"
            "CREATE VIEW inner_view AS SELECT * FROM jobs; CREATE VIEW outer_view AS SELECT * FROM inner_view"
        )
        try:
            with holder.transaction():
                holder.execute("SELECT * FROM outer_view FOR UPDATE")
                with pytest.raises(psycopg.errors.LockNotAvailable):
                    owner.execute("SET LOCAL lock_timeout = 1; DROP VIEW outer_view")
                holder.execute("UPDATE jobs SET id = 2")
        finally:
            owner.execute("DROP TABLE jobs CASCADE")


@pytest.mark.xfail(
    strict=True, raises=psycopg.errors.SerializationFailure, reason="nextval takes no lock on its sequence"
)
def test_lock_holder_commits_beside_the_drop_of_its_sequence(shared_cluster: Cluster) -> None:
    with shared_cluster.connect("a.2") as holder, shared_cluster.connect("a.3") as owner:
        owner.execute("CREATE TABLE tickets (id int); INSERT INTO tickets VALUES (0); CREATE SEQUENCE ids")
        try:
            with holder.transaction():
                holder.execute("UPDATE tickets SET id = nextval('ids') RETURNING id")
                with contextlib.suppress(psycopg.errors.LockNotAvailable):
                    owner.execute("SET LOCAL lock_timeout = 1; DROP SEQUENCE ids")
        finally:
            owner.execute("DROP TABLE tickets; DROP SEQUENCE IF EXISTS ids")
