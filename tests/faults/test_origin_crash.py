"""A client loses its instance and commits on another one, before that one knows of the failure."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg


def test_program_of_a_dead_origin_does_not_overwrite_a_later_commit(start_cluster):
    cluster = start_cluster(instance_count=2, arguments=["--proxy-local-links"])
    origin_pid = cluster.list_processes()["a.2"]["pid"]
    update = "UPDATE jobs SET state = %s WHERE id = 1"
    with (
        cluster.connect("a.1") as connection,
        cluster.connect("a.2") as lost_connection,
        ThreadPoolExecutor(1) as thread_pool,
    ):
        connection.execute("CREATE TABLE jobs (id int PRIMARY KEY, state text)")
        connection.execute("INSERT INTO jobs VALUES (1, 'new')")

        def run_forwarded_batch(state):
            """Programs above 8 KiB run on a.1."""
            with contextlib.suppress(psycopg.OperationalError):
                lost_connection.execute(";".join([update % f"'{state:200}'"] * 60))

        run_forwarded_batch("planned")
        # The membership without a.2 reaches a.1 late.
        cluster.run_dev("link", "a.storage", "a.1", "--one-way", "--rtt", "160ms")
        # The row lock keeps the batch waiting on a.1 until this transaction has committed.
        connection.execute("BEGIN; SELECT id FROM jobs WHERE id = 1 FOR UPDATE")
        batch = thread_pool.submit(run_forwarded_batch, "first")
        time.sleep(0.01)
        os.kill(origin_pid, signal.SIGKILL)
        batch.result()
        try:
            connection.execute(update % "'second'" + "; COMMIT")
        except psycopg.errors.SerializationFailure:
            # The commit has waited for the new membership, which ends the lock.
            connection.rollback()  # If the UPDATE has failed, the block is still open.
            # That membership also cancels the batch. The repeated UPDATE would hide a batch that has run.
            assert connection.execute("SELECT trim(state) FROM jobs").fetchall() == [("planned",)]
            connection.execute(update % "'second'")
        cluster.run_dev("link", "a.storage", "a.1", "--reset")
        assert connection.execute("SELECT state FROM jobs").fetchall() == [("second",)]
