"""A third site in the city, and the fence of a promotion that reaches neither member of a term."""

import time

import psycopg
import pytest

from harness import wait_until


def wait_for_standby(scenario, site):
    def is_protecting(status):
        return status["synchronous_standby"] == site and status["sites"][site]["holds_all_commits"]

    scenario.wait_for_status(is_protecting, f"site {site} as the synchronous standby")


def test_listed_sites_replace_the_standby_and_the_primary(start_scenario):
    scenario = start_scenario(instance_count=1, arguments=["--site-d", "full"])
    assert scenario.cluster.get_status()["standby_sites"] == ["a", "b", "d"]
    fault_time = time.monotonic()
    scenario.run_dev("pause", "b")
    wait_for_standby(scenario, "d")
    scenario.wait_for_commits("a")
    assert scenario.get_write_sqlstates("a", since=fault_time) <= {"40001"}

    scenario.run_dev("resume", "b")
    scenario.run_command("set-protection", "maximum-protection", "--sync-standby", "d,b")
    assert scenario.cluster.get_status()["standby_sites"] == ["a", "d", "b"]
    wait_for_standby(scenario, "d")
    scenario.run_dev("kill", "a")
    wait_for_standby(scenario, "b")
    scenario.check_promises("d", "bc")


def test_forced_promotion_of_the_distant_site_needs_one_city_site_off(start_cluster):
    """The witnesses keep the majority of etcd with site c."""
    cluster = start_cluster(instance_count=1, arguments=["--witnesses", 2])
    for site in "ab":
        cluster.run_dev("link", site, "c", "w1", "w2", "--cut")
    failover = ["failover", "--to", "c", "--accept-data-loss", "--protection", "maximum-performance"]
    result = cluster.run_command(*failover, "--storage-off", "b", check=False)
    assert result.returncode == 1 and "whose storage is running" in result.stderr
    wait_until(lambda: "--storage-off" in cluster.run_command(*failover, "--dry-run", check=False).stderr)
    assert cluster.run_command(*failover, check=False).returncode == 1
    with cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE receipts (receipt_id bigint PRIMARY KEY)")
        cluster.run_dev("kill", "b.storage")
        wait_until(lambda: cluster.run_command(*failover, "--storage-off", "b", check=False).returncode == 0)
        cluster.run_dev("start", "b.storage")
        with pytest.raises(psycopg.OperationalError):
            connection.execute("SELECT * FROM receipts")
