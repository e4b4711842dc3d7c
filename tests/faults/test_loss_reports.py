"""The report of a forced promotion tells for every commit whether it was kept."""

import json
import random
import select

from faults.scenario import wait_for_writable_primary
from harness import wait_until


def test_report_lists_the_protected_commit_that_follows_a_lost_one(start_cluster):
    cluster = start_cluster(instance_count=2, settings={"assisted_shipping": "false"})

    def insert_row(connection, table, row_id):
        connection.execute(f"INSERT INTO {table} VALUES ({row_id})")
        return connection.execute("SELECT last_commit_scn()").fetchone()[0]

    with cluster.connect("a.1") as first_connection, cluster.connect("a.2") as second_connection:
        for table in ("kept_rows", "lost_rows"):
            first_connection.execute(f"CREATE TABLE {table} (row_id int PRIMARY KEY, content text)")
        insert_row(first_connection, "kept_rows", 1)
        insert_row(second_connection, "lost_rows", 1)
        # Commits that do not depend on thread 2 continue, above the watermark of site b.
        # The INSERT needs minutes on this link. A peer would replace a link that is cut.
        cluster.run_dev("link", "a.2", "b", "--bandwidth", "16KB")
        content = random.Random(1).randbytes(2_000_000).hex()
        second_connection.pgconn.send_query(f"INSERT INTO lost_rows VALUES (2, '{content}')".encode())
        while second_connection.pgconn.flush():
            select.select([], [second_connection.pgconn.socket], [])

        def find_lost_scn():
            lines = cluster.run_command("redo", "dump", "--site", "a", "--include-void").stdout.splitlines()
            return next((json.loads(line)["scn"] for line in lines if '"row_id":"2"' in line), None)

        lost_scn = wait_until(find_lost_scn, "the INSERT in the redo of site a")
        kept_scn = insert_row(first_connection, "kept_rows", 3)
        second_connection.close()
    cluster.run_command("set-protection", "maximum-performance")
    with cluster.connect("a.1") as connection:
        assert connection.execute("SELECT max(row_id) FROM lost_rows").fetchone() == (2,)
    cluster.run_dev("kill", "a")
    output = cluster.run_command("failover", "--to", "b", "--accept-data-loss").stdout

    loss = json.loads(cluster.run_command("history", "--json").stdout)["epochs"][-1]["loss"]
    assert loss["after_scn"] < lost_scn < kept_scn <= loss["max_kept_scn"]
    assert loss["kept_file"] in output
    kept_file = cluster.directory / "b.storage" / "exports" / loss["kept_file"]
    wait_until(kept_file.exists, "the list of kept commits")
    kept_scns = [json.loads(line)["scn"] for line in kept_file.read_text().splitlines()]
    assert kept_scn in kept_scns and lost_scn not in kept_scns
    wait_for_writable_primary(cluster, "b")
    with cluster.connect("b.1") as connection:
        assert connection.execute("SELECT max(row_id) FROM kept_rows").fetchone() == (3,)
        assert connection.execute("SELECT max(row_id) FROM lost_rows").fetchone() == (1,)
