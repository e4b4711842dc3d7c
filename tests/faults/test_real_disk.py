"""Direct I/O, flushes and hole punching on a real file system, which tests with data in memory do not use.

That disk may stall at any time. So roles change only by command, each step is idempotent and repeats while
the cluster is unavailable, and only results are asserted. The tests run one at a time.
"""

import functools
import random

import psycopg
import pytest

from faults.site_damage import LARGE_VALUE
from harness import wait_until
from operations.test_free_space import get_data_size

pytestmark = [pytest.mark.real_disk, pytest.mark.xdist_group("real_disk")]

SETTINGS = {"checkpoint_interval": "500ms", "automatic_failover": False}
STEP_TIMEOUT = 300
BATCH_ROW_COUNT = 2500
# A transaction must fit between two stalls.
TRANSACTION_ROW_COUNT = 250
# Small enough to be stored in the pages.
FIELD_SIZES = [100] * 8
# None stands for a refused login or a lost connection.
OUTAGE_SQLSTATES = {None, "08007", "40001", "57P01", "57P03", "72000"}


@pytest.fixture
def cluster(start_cluster):
    new_cluster = start_cluster(instance_count=1, settings=SETTINGS)
    fields = ", ".join(f"field_{index} bytea" for index in range(len(FIELD_SIZES)))
    columns = f"id int PRIMARY KEY, attachment bytea, {fields}"
    retry_statement(new_cluster, "a", f"CREATE TABLE IF NOT EXISTS entries ({columns})")
    return new_cluster


def retry_action(cluster, site, action):
    """Calls `action` with a cursor of a new session until no outage interrupts it, and returns its result."""

    def try_action():
        try:
            with cluster.connect(f"{site}.1") as connection:
                return [action(connection.cursor())]
        except psycopg.Error as error:
            assert error.sqlstate in OUTAGE_SQLSTATES, error
            raise

    return wait_until(try_action, f"a result on site {site}", STEP_TIMEOUT, ignored=(psycopg.Error,))[0]


def retry_statement(cluster, site, statement):
    retry_action(cluster, site, lambda cursor: cursor.execute(statement))


def copy_rows(rows, cursor):
    with cursor.connection.transaction():
        cursor.execute("DELETE FROM entries WHERE id >= %s", [rows[0][0]])
        with cursor.copy("COPY entries FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)


def insert_batch(cluster, site, batch_index):
    """Returns the acknowledged rows. The first one has a large value, which is stored outside the pages."""
    generator = random.Random(batch_index)
    first_id = batch_index * BATCH_ROW_COUNT
    rows = [
        (first_id + index, None if index else LARGE_VALUE, *map(generator.randbytes, FIELD_SIZES))
        for index in range(BATCH_ROW_COUNT)
    ]
    for index in range(0, BATCH_ROW_COUNT, TRANSACTION_ROW_COUNT):
        retry_action(cluster, site, functools.partial(copy_rows, rows[index:index + TRANSACTION_ROW_COUNT]))
    return rows


def read_rows(cluster, site):
    query = "SELECT * FROM entries ORDER BY id"
    return retry_action(cluster, site, lambda cursor: cursor.execute(query, binary=True).fetchall())


def check_rows(cluster, primary, standbys, expected_rows):
    assert read_rows(cluster, primary) == expected_rows
    (scn,) = retry_action(cluster, primary, lambda cursor: cursor.execute("SELECT current_scn()").fetchone())
    for site in standbys:
        retry_statement(cluster, site, f"SELECT wait_for_scn({scn})")
        assert read_rows(cluster, site) == expected_rows


def wait_for_data_size(cluster, condition, description):
    for site in "abc":
        wait_until(lambda: condition(get_data_size(cluster, site)), f"{description} on {site}", STEP_TIMEOUT)


def restart_sites(cluster, sites):
    for action in ("kill", "start"):
        for site in sites:
            cluster.run_dev(action, site)


def test_acknowledged_rows_survive_a_crash_and_the_loss_of_the_primary(cluster):
    def promote_standby():
        cluster.log_event(cluster.run_command("failover", "--to", "b", check=False).stderr)
        return cluster.get_status()["primary"] == "b"

    expected_rows = insert_batch(cluster, "a", 0)
    restart_sites(cluster, "abc")
    check_rows(cluster, "a", "bc", expected_rows)
    expected_rows += insert_batch(cluster, "a", 1)
    cluster.run_dev("destroy", "a.storage")
    wait_until(promote_standby, "primary=b", STEP_TIMEOUT)
    expected_rows += insert_batch(cluster, "b", 2)
    check_rows(cluster, "b", "c", expected_rows)


def test_truncated_pages_return_their_space_and_can_be_used_again(cluster):
    batch_size = BATCH_ROW_COUNT * sum(FIELD_SIZES)
    insert_batch(cluster, "a", 0)
    wait_for_data_size(cluster, lambda size: size > batch_size, "page writes")
    retry_statement(cluster, "a", "TRUNCATE entries")
    wait_for_data_size(cluster, lambda size: size < batch_size / 4, "free space")
    expected_rows = insert_batch(cluster, "a", 1)
    wait_for_data_size(cluster, lambda size: size > batch_size, "page writes")
    restart_sites(cluster, "abc")
    check_rows(cluster, "a", "bc", expected_rows)
