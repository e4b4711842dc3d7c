"""`maintenance`, the commit figures and the repair that `status` shows, and encrypted exports."""

import json
import secrets

import pytest

from faults.test_role_changes import get_export_directory, kill_primary_with_tail


def get_roles(cluster):
    status = cluster.get_status()
    return status["primary"], status["synchronous_standby"], status["maintenance_sites"]


def read_refusal(cluster, *arguments):
    result = cluster.run_command(*arguments, check=False)
    assert result.returncode == 1, result.stdout
    return result.stderr


@pytest.mark.parametrize("site, remaining_primary", [("a", "b"), ("b", "a")])
def test_site_is_stopped_and_gets_its_role_back(start_scenario, site, remaining_primary):
    scenario = start_scenario(instance_count=1)
    cluster = scenario.cluster
    cluster.run_command("maintenance", "begin", site, "--dry-run")
    assert get_roles(cluster) == ("a", "b", [])
    for _ in range(2):
        cluster.run_command("maintenance", "begin", site)
        assert get_roles(cluster) == (remaining_primary, "c", [site])
    assert "under maintenance" in read_refusal(cluster, "switchover", "--to", site)
    assert "no majority without site c" in read_refusal(cluster, "maintenance", "begin", "c")

    scenario.run_dev("kill", site)
    scenario.wait_for_commits(remaining_primary)
    scenario.run_dev("start", site)
    cluster.run_command("maintenance", "end", site)
    assert get_roles(cluster) == ("a", "b", [])
    assert cluster.get_status()["standby_sites"] == ["a", "b"]
    assert "is not under maintenance" in cluster.run_command("maintenance", "end", site).stdout
    scenario.check_promises("a", "bc")


def test_status_names_a_repair_and_an_export_is_encrypted(start_scenario, output_directory):
    key_file = output_directory / "export.key"
    key_file.touch(0o600)
    key_file.write_text(secrets.token_hex(32))
    scenario = start_scenario(rate=1000, instance_count=1, settings={"export_key_file": key_file})
    cluster = scenario.cluster
    status = scenario.wait_for_status(lambda status: (status["commits"] or {}).get("per_second"), "commits")
    # No commit is faster than the round trip of 2 ms to the synchronous standby.
    assert status["commits"]["mean_latency_ms"] >= 2
    assert status["repair"] is None

    kill_primary_with_tail(scenario)
    scenario.run_dev("start", "a")
    scenario.wait_for_failover_readiness("a")
    copied_file = output_directory / "dropped.jsonl"
    for _ in range(2):
        cluster.run_command("rejoin", "a", "--export", copied_file)
    table_name = scenario.recorder.workload.payments_table
    for file in (get_export_directory(scenario) / "dropped-a-epoch-2.jsonl", copied_file):
        assert all(line.startswith("encrypted ") for line in file.read_text().splitlines())
        assert table_name not in file.read_text()
        transactions = list(map(json.loads, cluster.run_command("decrypt-export", file).stdout.splitlines()))
        assert cluster.environment["PGUSER"] in {transaction.get("user") for transaction in transactions}

    # Until then, the new primary may choose any site by itself.
    cluster.run_command("set-protection", "maximum-protection", "--sync-standby", "a")
    scenario.run_dev("kill", "a.storage")
    repair_command = "set-protection maximum-protection --sync-standby b,a,c"
    scenario.wait_for_status(lambda status: repair_command in (status["repair"] or ""), "the repair")
    cluster.run_command(*repair_command.split())
    scenario.wait_for_commits("b")
