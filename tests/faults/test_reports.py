"""What `status`, `verify` and the metrics report during faults."""

import json
import shutil
from pathlib import Path

import psycopg
import pytest

from faults.pause_points import PausePoint
from harness import wait_until
from operations.backups import start_command


def wait_until_not_ready(scenario, expected_reason):
    def has_expected_reason(status):
        site = status["sites"]["b"]
        return site["failover_ready"] is False and expected_reason in " ".join(site["reasons"])

    status = scenario.wait_for_status(has_expected_reason, expected_reason)
    assert status["sites"]["b"]["role"] == "synchronous"
    assert "Failover    not ready: " in scenario.run_command("status")[1]
    assert 'redoguard_site_failover_ready{site="b"} 1' not in scenario.cluster.read_metrics("a.1")


def wait_for_readiness(scenario):
    scenario.wait_for_status(lambda status: status["sites"]["b"]["failover_ready"], "failover_ready on b")


def test_readiness_names_each_fault_that_would_prevent_a_takeover(start_scenario):
    scenario = start_scenario(instance_count=2)
    for fault, repair, expected_reason in (
        ("kill c.etcd", "start c.etcd", "etcd member c is unreachable"),
        ("link b c --cut", "link b c --reset", "cannot reach site c"),
        ("link a c --cut", "link a c --reset", "ms behind"),
        ("kill c.1", "start c.1", "no instance of site c is running"),
    ):
        wait_for_readiness(scenario)
        scenario.run_dev(*fault.split())
        wait_until_not_ready(scenario, expected_reason)
        scenario.run_dev(*repair.split())
    wait_for_readiness(scenario)
    scenario.run_dev("kill", "a")
    scenario.check_promises("b", "c")


def test_readiness_names_stalled_apply(start_scenario):
    scenario = start_scenario(rate=3000, instance_count=2)
    scenario.set_disk_faults("b", "hang-data")
    wait_until_not_ready(scenario, "apply on site b")
    scenario.set_disk_faults("b")
    wait_for_readiness(scenario)


def test_status_reports_unknown_when_only_the_command_cannot_connect(start_cluster, output_directory):
    cluster = start_cluster(instance_count=1)
    config_file = Path(cluster.environment["REDOGUARD_CONFIG"])
    copied_config_file = shutil.copy(config_file, output_directory)
    credentials = shutil.copytree(config_file.with_name("credentials"), output_directory / "credentials")
    secret_file = credentials / "cluster.secret"
    secret_file.write_text(secret_file.read_text().strip()[::-1])

    text = cluster.run_command("status", "--config", copied_config_file).stdout
    assert "state unknown" in text and "Failover    unknown" in text and "NOT accepting" not in text
    status = json.loads(cluster.run_command("status", "--json", "--config", copied_config_file).stdout)
    assert status["accepts_commits"] is None and status["protection"]["actual"] is None
    assert status["sites"]["b"]["failover_ready"] is None


def test_status_lists_the_processes_with_another_configuration(start_cluster):
    cluster = start_cluster(instance_count=1)
    wait_until(lambda: len(cluster.get_status()["versions"]) == 7, "six processes and the command")
    assert cluster.get_status()["differences"] == []
    config_file = Path(cluster.environment["REDOGUARD_CONFIG"])
    config_file.write_text("automatic_failover = false\n" + config_file.read_text())
    cluster.run_dev("stop", "b.1")
    cluster.run_dev("start", "b.1")

    expected_line = (
        "the configuration of automatic_failover differs: false in b.1, this command; "
        "true in a.1, a.storage, b.storage, c.1, c.storage"
    )
    wait_until(lambda: expected_line in cluster.run_command("status").stdout, "the difference")
    wait_until(lambda: "Failover    manual" in cluster.run_command("status").stdout, "manual failover")
    assert "redoguard_cluster_configuration_differences 1" in cluster.read_metrics("a.1")


def test_verify_fails_unless_it_compares_every_selected_site(start_cluster):
    cluster = start_cluster(instance_count=1)
    cluster.run_dev("kill", "c")
    result = cluster.run_command("verify", check=False)
    assert result.returncode == 1 and "skipped_sites=c" in result.stderr
    assert "identical on sites a, b" in cluster.run_command("verify", "--sites", "a,b").stdout
    for sites in ("a,c", "c", "a,x"):
        assert cluster.run_command("verify", "--sites", sites, check=False).returncode != 0


def test_a_read_that_waits_through_a_promotion_does_not_go_backwards(start_cluster):
    cluster = start_cluster(instance_count=1)

    def read_balance():
        with cluster.connect("b.1") as connection:
            return connection.execute("SELECT balance, current_scn() FROM accounts").fetchone()

    def get_checkpoint_scn():
        return cluster.read_metric("b.1", "applier_checkpoint_scn")

    with cluster.connect("a.1") as primary, cluster.connect("b.1") as standby:
        primary.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        primary.execute("INSERT INTO accounts VALUES (1, 100)")
        (insert_scn,) = primary.execute("SELECT last_commit_scn()").fetchone()
        wait_until(lambda: get_checkpoint_scn() >= insert_scn, "a checkpoint with the first balance")
        primary.execute("UPDATE accounts SET balance = 0")
        standby.execute("SELECT wait_for_scn(%s)", primary.execute("SELECT last_commit_scn()").fetchone())
    _, first_scn = read_balance()
    cluster.run_dev("kill", "b.1")
    cluster.run_dev("kill", "a")
    cluster.run_dev("start", "b.1")
    balance, scn = wait_until(read_balance, "a read on b.1", ignored=(psycopg.OperationalError,))
    assert balance == 0 and scn >= first_scn


@pytest.mark.parametrize(
    "command", ["verify", "set-protection maximum-protection --sync-standby c"], ids=["verify", "protection"]
)
def test_command_waits_for_a_standby_that_is_adopting_the_epoch(start_scenario, command):
    scenario = start_scenario(instance_count=2)
    after_close = PausePoint("after", "UpdateSiteRecord")
    scenario.pause_points.enable_point("c", after_close)
    scenario.run_command("switchover", "--to", "b")
    scenario.pause_points.wait_for_pause("c", after_close)
    with start_command(scenario.cluster.environment, *command.split()) as process:
        scenario.keep_fault(0.5)
        scenario.run_dev("resume", "c.1")
        assert process.wait() == 0
