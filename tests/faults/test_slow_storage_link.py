"""An executor whose link to storage carries its lease renewals in time, but not its redo."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until

MAX_RECOVERY_SECONDS = 1.5


@pytest.mark.exclusive
def test_peer_resumes_in_time_after_the_storage_link_of_its_executor_becomes_slow(start_cluster):
    cluster = start_cluster(instance_count=2, arguments=["--proxy-local-links"])
    with (
        ThreadPoolExecutor(1) as thread_pool,
        cluster.connect("a.1") as bulk_connection,
        cluster.connect("a.2") as connection,
    ):
        connection.execute("CREATE TABLE documents (content bytea)")
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        connection.execute("INSERT INTO accounts VALUES (1, 0)")
        cluster.run_dev("link", "a.1", "a.storage", "--bandwidth", "200KiB")
        commit_times = [time.monotonic()]
        insert = thread_pool.submit(
            bulk_connection.execute, "INSERT INTO documents VALUES (%b)", [os.urandom(2**20)]
        )

        def commit_payment():
            """Returns whether it has committed after the end of the INSERT."""
            has_insert_ended = insert.done()
            with contextlib.suppress(psycopg.OperationalError):
                # The row lock makes a.1 the executor.
                with connection.transaction():
                    connection.execute("SELECT 1 FROM accounts WHERE id = 1 FOR UPDATE")
                    connection.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
                commit_times.append(time.monotonic())
                return has_insert_ended
            return False

        wait_until(commit_payment, "a commit after the INSERT", interval=0.01)
    assert max(end - start for start, end in zip(commit_times, commit_times[1:])) <= MAX_RECOVERY_SECONDS
