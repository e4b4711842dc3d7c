"""An old primary exports its tail, rejoins and becomes the synchronous standby without a command."""

import json
import signal
import subprocess
from pathlib import Path

from faults.pause_points import PausePoint, PausePoints
from faults.test_role_changes import (
    depose_primary, get_export_directory, kill_primary_with_tail, restart_site,
)
from harness import get_binary_path
from harness.program import get_clean_environment
from history.workload import encode_payment_id


def test_old_primary_returns_as_synchronous_standby_despite_crashes(start_scenario, output_directory):
    scenario = start_scenario(rate=1000, instance_count=2)
    kill_primary_with_tail(scenario)
    stored_file = get_export_directory(scenario) / "dropped-a-epoch-2.jsonl"
    points = [PausePoint(phase, "TruncateStreams") for phase in ("before", "after")]
    for point in points:
        scenario.pause_points.enable_point("a", point)
    scenario.run_dev("start", "a")
    exported_texts = set()
    for point in points:
        scenario.pause_points.wait_for_pause("a", point)
        exported_texts.add(stored_file.read_text())
        restart_site(scenario, "a")
    scenario.wait_for_failover_readiness("a")
    assert Path(scenario.get_site_status("a")["export_file"]).samefile(stored_file)
    assert stored_file.name in scenario.run_command("status")[1]

    export_file = output_directory / "dropped.jsonl"
    scenario.run_command("rejoin", "a", "--dry-run", "--export", export_file)
    assert not export_file.exists()
    scenario.run_command("rejoin", "a", "--export", export_file)
    scenario.run_command("rejoin", "a")
    for file in (stored_file, export_file, scenario.cluster.directory / stored_file.name):
        assert {file.read_text()} == exported_texts
    stored_file.unlink()
    assert "has been removed" in scenario.run_command("rejoin", "a")[1]
    scenario.check_promises("b", "ac")

    exported_ids = {
        int(change["key"]["payment_id"])
        for line in export_file.read_text().splitlines()
        for change in json.loads(line)["changes"]
        if change["table"] == scenario.recorder.workload.payments_table
    }
    acknowledged_payments = scenario.get_acknowledged("a", since=0)
    acknowledged_ids = {encode_payment_id(*payment.key) for payment in acknowledged_payments}
    assert export_file.read_text() and exported_ids.isdisjoint(acknowledged_ids)


def test_command_gets_export_when_site_rejoins_during_its_own_export(start_scenario, output_directory):
    scenario = start_scenario(rate=1000, instance_count=2)
    depose_primary(scenario)
    export_file = output_directory / "dropped.jsonl"
    pause_points = PausePoints(scenario.cluster.directory / "command-pause-points")
    point = PausePoint("before", "ReadFrames")
    pause_points.enable_point("a", point)
    environment = get_clean_environment() | scenario.cluster.environment | pause_points.environment
    command = [get_binary_path(environment), "rejoin", "a", "--export", export_file]
    with subprocess.Popen(command, env=environment) as process:
        try:
            pause_points.wait_for_pause("a", point)
            get_export_directory(scenario).unlink()
            scenario.wait_for_current_reads("a")
        finally:
            process.send_signal(signal.SIGCONT)
    assert process.returncode == 0
    assert export_file.read_text() == Path(scenario.get_site_status("a")["export_file"]).read_text()
    scenario.check_promises("b", "ac")
