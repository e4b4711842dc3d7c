"""The export of dropped transactions by `rejoin` and `seed`."""

import os
import random
import re
import signal
import subprocess

from faults.disk_images import write_bulk_redo
from faults.pause_points import PausePoint, PausePoints
from faults.scenario import wait_for_writable_primary
from faults.test_role_changes import depose_primary
from harness import get_binary_path, wait_until
from harness.program import get_clean_environment


def promote_c(cluster):
    for action, target in (("kill", "b"), ("kill", "a"), ("start", "c.1")):
        cluster.run_dev(action, target)
    failover = "failover --to c --sites-off a,b --accept-data-loss --protection maximum-performance"
    wait_until(lambda: cluster.run_command(*failover.split()), "the promotion", ignored=(RuntimeError,))


def promote_c_and_restart_a(cluster):
    promote_c(cluster)
    cluster.run_dev("start", "a")
    wait_until(lambda: cluster.get_status()["sites"]["a"]["role"] == "deposed", "role=deposed on a")


def start_cluster_with_partly_shipped_commit(start_cluster):
    cluster = start_cluster(instance_count=2, settings={"assisted_shipping": "false"})
    content = random.Random(1).randbytes(20000).hex()

    def dump_redo(*options):
        return cluster.run_command("redo", "dump", "--site", "c", *options).stdout

    with cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE receipts (receipt_id bigint PRIMARY KEY, content text)")
        wait_until(lambda: "receipts" in dump_redo(), "the table on c")
        cluster.run_dev("link", "a.2", "c", "--cut")
        connection.execute("INSERT INTO receipts VALUES (1, %s)", [content])
    wait_until(lambda: content in dump_redo("--include-void"), "the commit on c")
    return cluster, content


def test_promoted_site_exports_the_commits_that_its_cut_voids(start_cluster):
    cluster, content = start_cluster_with_partly_shipped_commit(start_cluster)
    promote_c(cluster)
    export_file = cluster.directory / "c.storage" / "exports" / "dropped-c-epoch-2.jsonl"
    wait_until(export_file.exists, "the export")
    (line,) = export_file.read_text().splitlines()
    assert content in line


def test_seed_waits_for_the_export_of_a_forced_promotion(start_cluster):
    cluster, content = start_cluster_with_partly_shipped_commit(start_cluster)
    export_directory = cluster.directory / "c.storage" / "exports"
    export_directory.write_text("not a directory")
    promote_c(cluster)
    cluster.run_dev("link", "a.2", "c", "--reset")
    for site in "ab":
        cluster.run_dev("start", site)
    cluster.run_command("seed", "a", "--discard-data", "--no-export")
    wait_until(lambda: cluster.run_command("switchover", "--to", "a"), "a failback", ignored=(RuntimeError,))
    result = cluster.run_command("seed", "c", "--discard-data", "--timeout", "2s", check=False)
    assert result.returncode == 1
    export_directory.unlink()
    cluster.run_command("seed", "c", "--discard-data")
    assert content in (export_directory / "dropped-c-epoch-2.jsonl").read_text()


def test_rejoin_exports_commits_of_every_missed_epoch(start_cluster):
    cluster = start_cluster(instance_count=1)
    cluster.run_dev("kill", "c.1")
    for epoch, site in enumerate("aba", start=1):
        cluster.run_command("switchover", "--to", site)
        wait_for_writable_primary(cluster, site)
        with cluster.connect(f"{site}.1") as connection:
            connection.execute(f"CREATE TABLE epoch_{epoch} (row_id bigint)")
    promote_c_and_restart_a(cluster)
    export_file = cluster.directory / "lost.jsonl"
    cluster.run_command("rejoin", "a", "--export", export_file)
    assert re.findall(r'"table":"(\w+)"', export_file.read_text()) == ["epoch_1", "epoch_2", "epoch_3"]


def test_rejoin_exports_retained_commits_and_names_recycled_range(start_cluster):
    settings = {"redo_retention": "64MiB", "checkpoint_interval": "500ms"}
    cluster = start_cluster(instance_count=1, settings=settings)
    cluster.run_dev("kill", "c.1")
    write_bulk_redo(cluster, 160)
    wait_until(
        lambda: cluster.get_status()["sites"]["a"]["retained_redo_bytes"] < 130 * 2**20, "recycled redo"
    )
    with cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE newest_table (row_id bigint)")
    promote_c_and_restart_a(cluster)

    export_file = cluster.directory / "lost.jsonl"
    result = cluster.run_command("rejoin", "a", "--export", export_file, check=False)
    assert result.returncode == 1 and "seed a --discard-data" in result.stderr
    assert "newest_table" in export_file.read_text()
    missing_ranges = export_file.with_suffix(".jsonl.missing").read_text()
    assert re.search(r"thread 1 after SCN \d+ \(2.*\) up to SCN \d+ \(2.*\), recycled", missing_ranges)
    assert missing_ranges in result.stderr
    # The data files hold the only remaining effects of the missing range.
    assert cluster.run_command("seed", "a", check=False).returncode == 1
    cluster.run_command("seed", "a", "--discard-data")


def test_rejoin_exports_with_read_only_configuration_directory(start_scenario, output_directory):
    scenario = start_scenario(rate=1000, instance_count=2)
    depose_primary(scenario)
    config_directory = output_directory / "etc"
    config_directory.mkdir()
    config_file = config_directory / "redoguard.toml"
    config_file.symlink_to(scenario.cluster.environment["REDOGUARD_CONFIG"])
    (config_directory / "credentials").symlink_to(scenario.cluster.directory / "credentials")
    environment = get_clean_environment() | scenario.cluster.environment | {"HOME": str(output_directory)}
    # Without this capability, file modes apply to root too.
    prefix = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-all"] if os.geteuid() == 0 else []

    def run_rejoin(*arguments):
        command = [*prefix, get_binary_path(environment), "rejoin", "a", "--config", config_file, *arguments]
        return subprocess.run(command, env=environment, capture_output=True, text=True)

    config_directory.chmod(0o555)
    dry_run = run_rejoin("--dry-run", "--export", config_directory / "lost.jsonl")
    result = run_rejoin()
    config_directory.chmod(0o755)
    assert dry_run.returncode == 1 and "Permission denied" in dry_run.stderr
    assert result.returncode == 0, result.stderr
    assert (output_directory / "dropped-a-epoch-2.jsonl").read_text()
    scenario.check_promises("b", "ac")


def test_seed_exports_before_it_discards(start_scenario, output_directory):
    scenario = start_scenario(rate=1000, instance_count=2)
    depose_primary(scenario)
    export_file = output_directory / "exports" / "lost.jsonl"
    arguments = ["seed", "a", "--discard-data", "--export", export_file]
    exit_status, output = scenario.run_command(*arguments, check=False)
    assert exit_status == 1 and "cannot write" in output
    assert scenario.get_site_status("a")["role"] == "deposed"
    export_file.parent.mkdir()
    scenario.run_command(*arguments)
    assert export_file.read_text()
    scenario.check_promises("b", "ac")


def test_seed_keeps_discard_flag_when_site_record_changes(start_scenario):
    scenario = start_scenario(instance_count=2)
    pause_points = PausePoints(scenario.cluster.directory / "command-pause-points")
    point = PausePoint("before", "UpdateSiteRecord")
    pause_points.enable_point("c", point)
    environment = get_clean_environment() | scenario.cluster.environment | pause_points.environment
    command = [get_binary_path(environment), "seed", "c", "--discard-data"]
    with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as process:
        try:
            pause_points.wait_for_pause("c", point)
            for site in "cb":
                scenario.run_command("set-protection", "maximum-protection", "--sync-standby", site)
        finally:
            process.send_signal(signal.SIGCONT)
        _, progress = process.communicate()
    assert process.returncode == 0 and "100%" in progress
    scenario.check_promises("a", "bc")
