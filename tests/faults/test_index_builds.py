"""Online index builds under load, when they are cancelled or their site is lost."""

import concurrent.futures

import psycopg
import pytest

from faults.scenario import wait_for_writable_primary
from harness import wait_until

# A build takes about 50 round trips, each with four batches.
ROW_COUNT = 800_000
CREATE_INDEX = "CREATE UNIQUE INDEX IF NOT EXISTS by_reference ON transfers (reference)"


def has_pending_change(cluster, instance):
    """Inside a transaction block, ALTER TABLE fails instead of waiting for another change."""
    with cluster.connect(instance) as connection:
        try:
            connection.execute("BEGIN; ALTER TABLE transfers DROP CONSTRAINT IF EXISTS absent; ROLLBACK")
        except psycopg.errors.LockNotAvailable:
            return True
    return False


def start_build(cluster, executor, connection):
    build = executor.submit(connection.execute, CREATE_INDEX)
    wait_until(lambda: has_pending_change(cluster, "a.1"), "the start of the build")
    return build


def look_up_references(cluster, instance):
    with cluster.connect(instance) as connection:
        query = "SELECT id FROM transfers WHERE reference IN (0, 5, -1, -2, %s) ORDER BY id"
        return [row[0] for row in connection.execute(query, [ROW_COUNT - 1])]


def test_interrupted_index_build_leaves_nothing_and_can_be_repeated(scenario):
    cluster = scenario.cluster
    with cluster.connect("a.2") as connection, concurrent.futures.ThreadPoolExecutor(1) as executor:
        connection.execute("CREATE INDEX ON payments (debtor_id, created_at DESC)")
        connection.execute("CREATE TABLE transfers (id integer PRIMARY KEY, reference integer)")
        connection.execute(f"INSERT INTO transfers SELECT n, n FROM generate_series(0, {ROW_COUNT - 1}) n")
        # Each round trip of a build waits for this link, so a build outlasts the steps that interrupt it.
        scenario.run_dev("link", "a", "b", "--rtt", "100ms")

        build = start_build(cluster, executor, connection)
        connection.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled):
            build.result()
        assert not has_pending_change(cluster, "a.1")
        connection.execute("INSERT INTO transfers VALUES (-9, 0); DELETE FROM transfers WHERE id = -9")

        build = start_build(cluster, executor, connection)
        with cluster.connect("a.3") as writer:
            writer.execute("UPDATE transfers SET reference = -1 WHERE id = 1")
            writer.execute("DELETE FROM transfers WHERE id = 5")
        scenario.wait_for_commits("a", count=1)
        assert not build.done()
        scenario.run_dev("kill", "a")
        with pytest.raises(psycopg.OperationalError):
            build.result()

    wait_for_writable_primary(cluster, "b")
    scenario.run_dev("link", "a", "b", "--rtt", "2ms")
    assert look_up_references(cluster, "b.1") == [0, 1, ROW_COUNT - 1]
    scenario.run_dev("start", "a")
    assert scenario.recover_sites() == "b"
    with cluster.connect("b.2") as connection:
        connection.execute("INSERT INTO transfers VALUES (-2, -2)")
        connection.execute("DELETE FROM transfers WHERE id BETWEEN 5000 AND 200000")
        # This resumes the build of the lost session, unless the collector has aborted it.
        connection.execute(CREATE_INDEX)
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO transfers VALUES (-3, %s)", [ROW_COUNT - 1])
    for site in "abc":
        wait_until(
            lambda: look_up_references(cluster, f"{site}.1") == [-2, 0, 1, ROW_COUNT - 1],
            f"all rows on site {site}",
            ignored=(psycopg.OperationalError,),
        )
    scenario.check_recovery()
    output = scenario.run_command("verify")[1]
    for table in ("payments", "transfers"):
        assert f"the indexes of table {table} match its rows" in output
