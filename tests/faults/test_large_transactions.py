"""Loss of a process while a large transaction commits."""

import concurrent.futures

import psycopg
import pytest

from harness import wait_until

BATCH_ROW_COUNT = 200_000


def copy_batch(cluster, instance, batch, on_commit=lambda: None):
    """Returns the SQLSTATE, which is "00000" on success and None if the connection broke."""
    first_id = batch * BATCH_ROW_COUNT
    data = "".join(f"{first_id + index}\t{batch}\t{index:0100}\n" for index in range(BATCH_ROW_COUNT))
    try:
        with cluster.connect(instance) as connection:
            connection.execute("BEGIN")
            with connection.cursor().copy("COPY batches FROM STDIN") as copy:
                copy.write(data)
            on_commit()
            connection.execute("COMMIT")
    except psycopg.Error as error:
        return error.sqlstate
    return "00000"


def count_batch_rows(cluster, instance):
    with cluster.connect(instance) as connection:
        return dict(connection.execute("SELECT batch, count(*) FROM batches GROUP BY batch"))


@pytest.mark.parametrize("target", ["a.2", "a.3", "a.storage"], ids=["writer", "peer", "storage"])
def test_large_transaction_is_atomic_when_a_process_is_killed(scenario, target):
    cluster = scenario.cluster
    with cluster.connect("a.2") as connection:
        connection.execute("CREATE TABLE batches (row_id integer PRIMARY KEY, batch integer, filler text)")
    assert copy_batch(cluster, "a.2", 0) == "00000"

    # The writer runs the program only at COMMIT, so the kill command starts then.
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        kills = []
        sqlstate = copy_batch(
            cluster, "a.2", 1, lambda: kills.append(executor.submit(scenario.run_dev, "kill", target))
        )
        kills[0].result()
    cluster.log_event(f"interrupted commit: sqlstate={sqlstate}")
    if target == "a.storage":
        cluster.wait_for_primary("b")
    scenario.run_dev("start", target)
    primary = scenario.recover_sites()
    cluster.wait_for_primary(primary)

    # The same thread takes the spare extents that the interrupted transaction may have left.
    assert copy_batch(cluster, f"{primary}.2", 2) == "00000"
    row_counts = count_batch_rows(cluster, f"{primary}.1")
    is_committed = 1 in row_counts
    assert row_counts == dict.fromkeys([0, 1, 2] if is_committed else [0, 2], BATCH_ROW_COUNT)
    if sqlstate == "00000":
        assert is_committed
    if sqlstate in ("40001", "57P03", "25006"):
        assert not is_committed
    for site in "abc":
        wait_until(
            lambda: count_batch_rows(cluster, f"{site}.1") == row_counts,
            f"all batches on site {site}",
            ignored=(psycopg.OperationalError,),
        )
    scenario.check_recovery()
