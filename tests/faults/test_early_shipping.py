"""The primary loses frames that it has shipped and not flushed."""

import time

import psycopg
import pytest

from harness import wait_until

COPY_MESSAGE = "copying redo that only the synchronous standby holds"


def is_standby_ahead(scenario):
    """Whether site b holds frames that a later status does not show on site a."""
    threads = zip(scenario.get_site_status("b")["threads"], scenario.get_site_status("a")["threads"])
    return any(standby["durable_scn"] > primary["durable_scn"] for standby, primary in threads)


@pytest.mark.parametrize(("failed_sites", "expected_primary"), [("ba", "a"), ("a", "b")])
def test_15_power_loss_with_shipped_and_unflushed_frames(scenario, failed_sites, expected_primary):
    instances = scenario.get_instances("a")
    scenario.set_disk_faults("a", *(f"slow-redo {index + 1} 600000" for index in range(len(instances))))
    scenario.wait_for_log("a.storage", "disk faults: slow-redo")
    wait_until(lambda: is_standby_ahead(scenario), "frames that only site b has flushed")
    for site in failed_sites:
        scenario.cut_power(site)
    if expected_primary == "b":
        scenario.wait_for_commits("b")
    for site in failed_sites:
        scenario.run_dev("start", site)
    assert scenario.wait_for_primary() == expected_primary
    has_copied = any(COPY_MESSAGE in scenario.cluster.read_log(instance) for instance in instances)
    assert has_copied == (expected_primary == "a")
    assert scenario.get_epochs()[-1]["loss"] is None
    scenario.check_recovery()


def test_15_promoted_standby_reveals_no_unflushed_commit(start_scenario):
    scenario = start_scenario(instance_count=2)
    cluster = scenario.cluster
    with cluster.connect("a.1") as connection:
        for table in ("flushed_rows", "unflushed_rows"):
            connection.execute(f"CREATE TABLE {table} (content text PRIMARY KEY)")
            connection.execute(f"INSERT INTO {table} VALUES ('first')")
        for process in ("c.1", "c.storage"):
            scenario.run_dev("kill", process)
        # Without load, no backlog makes admission delay the INSERT.
        scenario.suspend_load()
        scenario.set_disk_faults("a", "slow-redo 1 600000", "slow-redo 2 600000")
        scenario.wait_for_log("a.storage", "disk faults: slow-redo")
        start_time = time.monotonic()
        connection.pgconn.send_query(b"INSERT INTO unflushed_rows VALUES ('single copy')")
        scenario.resume_load()
        dump_arguments = ("redo", "dump", "--site", "b", "--include-void")
        wait_until(lambda: "single copy" in cluster.run_command(*dump_arguments).stdout, "the INSERT on b")
        scenario.cut_power("a")
        connection.close()
    cluster.wait_for_primary("b")
    with cluster.connect("b.1") as connection:
        assert connection.execute("SELECT count(*) FROM flushed_rows").fetchone() == (1,)
        with pytest.raises(psycopg.errors.CannotConnectNow):
            connection.execute("SELECT count(*) FROM unflushed_rows")
        scenario.expectations.single_copy_periods.append((start_time, time.monotonic()))
        for site in "ca":
            scenario.run_dev("start", site)
        scenario.wait_for_commits("b")
        assert connection.execute("SELECT count(*) FROM unflushed_rows").fetchone() == (2,)
    scenario.check_recovery()
