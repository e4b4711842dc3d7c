"""The death of the instance that runs a forwarded program."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import wait_until
from harness.memory import MEBIBYTE, read_peak_memory

MAX_MEMORY_GROWTH = 96 * MEBIBYTE


def run_batch(cluster, origin, string_size):
    """Computes 12 strings of `string_size` bytes. Programs above 8 KiB that name a key share one executor."""
    total_size = " + ".join([f"length(repeat(memo, {string_size}))"] * 12)
    update = f"UPDATE notes SET size = {total_size}, padding = %s WHERE id = %s"
    with cluster.connect(origin) as connection:
        connection.execute("SET statement_timeout = '8s'")
        connection.cursor().executemany(update, [("y" * 200, "1")] * 60)


def find_forwarding_instance(cluster, instances):
    for instance in instances:
        initial_count = cluster.read_metric(instance, "writer_forwarded_total")
        run_batch(cluster, instance, 1)
        if cluster.read_metric(instance, "writer_forwarded_total") > initial_count:
            return instance
    return None


def test_program_that_crashes_its_executor_reaches_no_other_instance(start_cluster):
    cluster = start_cluster(instance_count=3)
    processes = cluster.list_processes()
    pids = {instance: processes[instance]["pid"] for instance in ("a.1", "a.2", "a.3")}
    with cluster.connect() as connection:
        connection.execute(
            "CREATE TABLE notes (id int PRIMARY KEY, memo text DEFAULT 'x', size int, padding text)"
        )
        connection.execute("INSERT INTO notes (id) VALUES (1)")
    origin = wait_until(lambda: find_forwarding_instance(cluster, pids), "a forwarded batch", timeout=5)
    memory_limits = {instance: read_peak_memory(pid) + MAX_MEMORY_GROWTH for instance, pid in pids.items()}
    killed_instances = []

    with ThreadPoolExecutor(1) as thread_pool:
        update = thread_pool.submit(run_batch, cluster, origin, 16 * MEBIBYTE)

        def enforce_memory_limits():
            """Emulates the kernel's OOM killer. Returns whether the UPDATE has ended."""
            for instance, pid in pids.items():
                if instance not in killed_instances and read_peak_memory(pid) > memory_limits[instance]:
                    os.kill(pid, signal.SIGKILL)
                    killed_instances.append(instance)
            return update.done()

        wait_until(enforce_memory_limits, "the end of the UPDATE", interval=0.005)
    assert len(killed_instances) == 1, f"{origin=} {killed_instances=} error={update.exception()!r}"
    assert isinstance(update.exception(), psycopg.errors.CannotConnectNow)


def test_long_program_is_refused_after_the_redo_of_its_executor_was_recycled(start_cluster):
    cluster = start_cluster(
        instance_count=2, settings={"checkpoint_interval": "500ms", "redo_retention": "64MiB"}
    )
    with (
        ThreadPoolExecutor(1) as thread_pool,
        cluster.connect("a.1") as bulk_connection,
        cluster.connect("a.2") as connection,
    ):
        bulk_connection.execute("CREATE TABLE documents (content bytea)")
        bulk_connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint DEFAULT 0)")
        with bulk_connection.cursor().copy("COPY accounts (id) FROM STDIN") as copy:
            copy.write("".join(f"{account_id}\n" for account_id in range(100_000)))
        # The row lock makes a.1 the executor of the COMMIT. The UPDATE would take many minutes.
        connection.execute("BEGIN")
        connection.execute("SELECT 1 FROM accounts WHERE id = 0 FOR UPDATE")
        initial_count = cluster.read_metric("a.2", "writer_forwarded_total")
        update = thread_pool.submit(
            connection.execute,
            "UPDATE accounts SET balance = 1 WHERE length(upper(repeat(id::text, 999999))) = 0; COMMIT",
        )
        try:
            wait_until(
                lambda: cluster.read_metric("a.2", "writer_forwarded_total") > initial_count, "the forwarding"
            )
            ((scn,),) = bulk_connection.execute("SELECT current_scn()")
            for _ in range(140):
                bulk_connection.execute("INSERT INTO documents VALUES (%b)", [os.urandom(MEBIBYTE)])
            arguments = ["redo", "dump", "--from-scn", scn, "--limit", 0]
            wait_until(
                lambda: "recycled" in cluster.run_command(*arguments, check=False).stderr, "recycled redo"
            )
        finally:
            cluster.run_dev("kill", "a.1")
        assert isinstance(update.exception(), psycopg.errors.CannotConnectNow)
