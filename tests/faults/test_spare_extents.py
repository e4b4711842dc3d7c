"""The space of a large transaction that is rolled back after it has written parts."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import wait_until


def test_pages_of_a_cancelled_transaction_are_deleted(start_cluster):
    cluster = start_cluster(instance_count=1, settings={"checkpoint_interval": "500ms"})

    def get_data_size(site):
        return sum(file.stat().st_blocks * 512 for file in cluster.directory.glob(f"{site}.storage/data-*"))

    with cluster.connect("a.1") as connection, ThreadPoolExecutor() as executor:
        connection.execute("CREATE TABLE archive (content text)")
        connection.execute("INSERT INTO archive VALUES " + ", ".join(["('x')"] * 100))
        update = executor.submit(connection.execute, "UPDATE archive SET content = repeat(content, 1000000)")
        wait_until(lambda: get_data_size("a") > 20_000_000, "the pages of the first parts")
        connection.cancel()
        # If the cancellation is too late, DROP TABLE frees the same pages.
        with contextlib.suppress(psycopg.errors.QueryCanceled):
            update.result()
    with cluster.connect("a.1") as connection:
        connection.execute("DROP TABLE archive")
    wait_until(lambda: max(map(get_data_size, "abc")) < 5_000_000, "the deletion of the pages")
