"""A partition that leaves the primary's applier with only its site's storage and etcd member."""

import psycopg

from harness import wait_until


def test_applier_without_a_standby_link_is_evicted_instead_of_its_peer(start_cluster) -> None:
    cluster = start_cluster(
        instance_count=2, arguments=["--proxy-local-links"], settings={"automatic_failover": "false"}
    )

    def try_commit() -> bool:
        try:
            with cluster.connect("a.1") as connection:
                connection.execute("SET statement_timeout = '1s'")
                connection.execute("INSERT INTO payments VALUES (1)")
        except psycopg.Error:
            return False
        return True

    with cluster.connect() as connection:
        connection.execute("CREATE TABLE payments (amount int)")
    # The restart of a.1 makes a.2 the applier.
    cluster.run_dev("stop", "a.1")
    cluster.run_dev("start", "a.1")
    wait_until(try_commit, "a commit on a.1 before the partition")
    cluster.run_dev("link", "a.2", "a.1", "b", "c", "--cut")
    # Each commit needs an answer from every member, so it proves the eviction of a.2.
    wait_until(try_commit, "a commit on a.1 during the partition")
