"""Switchovers, foreign histories, and interrupted copies."""

import contextlib
import subprocess

import psycopg
import pytest

from faults.disk_images import restore_image, save_image
from faults.pause_points import PausePoint, PausePoints
from faults.scenario import run_faulty_cluster
from harness import get_binary_path, wait_until
from harness.program import get_clean_environment
from operations.backups import start_command


def create_foreign_table(cluster, instance):
    with cluster.connect(instance) as connection:
        connection.execute("CREATE TABLE foreign_rows (row_id bigint PRIMARY KEY)")


def assert_foreign_site_is_refused(scenario, image):
    """Gives site c the disk `image`, whose history has the table foreign_rows."""
    scenario.run_dev("kill", "c")
    restore_image(scenario.cluster, "c.storage", image)
    scenario.run_dev("start", "c")
    scenario.keep_fault()
    scenario.wait_for_commits("a")
    site_status = scenario.get_site_status("c")
    assert site_status["reasons"] and not site_status["failover_ready"]
    for instance in scenario.cluster.endpoints:
        with pytest.raises(psycopg.Error), scenario.cluster.connect(instance) as connection:
            connection.execute("SELECT * FROM foreign_rows")
    assert scenario.run_command("switchover", "--to", "c", "--timeout", "5s", check=False)[0] == 1
    assert scenario.run_command("seed", "c", "--timeout", "5s", check=False)[0] == 1


def test_17_offline_standby_follows_three_switchovers(scenario):
    scenario.run_dev("kill", "c")
    for site in "bab":
        scenario.run_command("switchover", "--to", site)
    scenario.wait_for_commits("b")
    scenario.run_dev("start", "c")
    assert [epoch["loss"] for epoch in scenario.get_epochs()] == [None] * 4
    scenario.check_promises("b", "ac")


def test_17_foreign_database_is_refused(scenario, output_directory):
    with run_faulty_cluster(output_directory / "foreign", instance_count=1) as foreign_cluster:
        create_foreign_table(foreign_cluster, "a.1")
        foreign_cluster.run_dev("down")
        image = save_image(foreign_cluster, "b.storage").rename(
            scenario.cluster.directory / "c.storage.foreign"
        )
    assert_foreign_site_is_refused(scenario, image)
    exit_status, output = scenario.run_command("seed", "c", "--discard-data", check=False)
    assert exit_status == 1 and "another database" in output
    scenario.run_dev("destroy", "c.storage")
    scenario.run_dev("start", "c.storage")
    scenario.run_command("seed", "c")
    scenario.check_promises("a", "bc")


def test_17_separately_promoted_clone_is_refused(start_scenario):
    def create_clone(cluster):
        """Promotes c and writes to it while the other sites are off, saves its disk, and undoes all that."""
        cluster.run_dev("down")
        images = {process: save_image(cluster, process) for process in ("c.storage", "c.etcd")}
        cluster.run_dev("start", "proxy")
        cluster.run_dev("start", "c")
        arguments = [
            "--to",
            "c",
            "--accept-data-loss",
            "--sites-off",
            "a,b",
            "--protection",
            "maximum-performance",
        ]
        wait_until(
            lambda: cluster.run_command("failover", *arguments), "the promotion", ignored=(RuntimeError,)
        )
        cluster.wait_for_primary("c")
        create_foreign_table(cluster, "c.1")
        cluster.run_dev("down")
        save_image(cluster, "c.storage", "clone")
        for process, image in images.items():
            restore_image(cluster, process, image)
        cluster.run_dev("up")

    scenario = start_scenario(prepare=create_clone)
    # The real history gets the clone's epoch number too.
    for site in "ba":
        scenario.run_command("switchover", "--to", site)
    assert_foreign_site_is_refused(scenario, scenario.cluster.directory / "c.storage.clone")
    scenario.run_command("seed", "c", "--discard-data")
    scenario.check_promises("a", "bc")


def restart_site(scenario, site):
    scenario.run_dev("kill", site)
    scenario.run_dev("start", site)
    scenario.wait_for_status(lambda status: status["sites"][site]["role"] != "unreachable", f"site {site}")


def interrupt_until_finished(scenario, site, arguments):
    """Runs a command repeatedly and kills it later each time, in turn alone and with the processes
    of `site`.
    """
    environment = get_clean_environment() | scenario.cluster.environment
    command = [get_binary_path(environment), *arguments]
    for attempt in range(40):
        timeout = 0.02 * 1.35**attempt
        scenario.cluster.log_event(f"{arguments} with timeout={timeout:.3f}")
        with contextlib.suppress(subprocess.TimeoutExpired):
            result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=timeout)
            assert result.returncode == 0, result.stdout + result.stderr
            assert attempt > 0
            return
        if attempt % 2 == 1:
            restart_site(scenario, site)
    pytest.fail(f"{arguments} never finished")


def kill_command_at(scenario, site, arguments, point, is_instance_request=False):
    """Kills a command and restarts `site` at a request to its storage, of the command or of an instance."""
    command_points = PausePoints(scenario.cluster.directory / "command-pause-points")
    pause_points = scenario.pause_points if is_instance_request else command_points
    pause_points.enable_point(site, point)
    scenario.cluster.log_event(f"{arguments} until {point}")
    with start_command(scenario.cluster.environment | command_points.environment, *arguments):
        pause_points.wait_for_pause(site, point)
    restart_site(scenario, site)


@pytest.mark.slow
def test_18_seed_finishes_after_a_kill_at_each_step(start_scenario):
    scenario = start_scenario(rate=1000, settings={"checkpoint_interval": "2s"})
    # Site c is incomplete at each of these points.
    for point in (
        PausePoint("after", "UpdateSiteRecord"),
        PausePoint("after", "ResetStreams"),
        PausePoint("before", "WritePages"),
        PausePoint("after", "WritePages"),
        PausePoint("before", "ResetStreams", 2),
        PausePoint("after", "ResetStreams", 2),
    ):
        scenario.run_dev("destroy", "c.storage")
        scenario.run_dev("start", "c.storage")
        kill_command_at(scenario, "c", ["seed", "c"], point)
        scenario.wait_for_status(lambda status: status["sites"]["c"]["needs_seed"], "needs_seed on c")
        with pytest.raises(psycopg.OperationalError), scenario.cluster.connect("c.1") as connection:
            connection.execute("SELECT count(*) FROM accounts")
        scenario.run_command("seed", "c")
        scenario.wait_for_current_reads("c")
    scenario.check_promises("a", "bc")


def test_18_interrupted_seed_finishes(start_scenario):
    scenario = start_scenario(rate=1000)
    scenario.keep_fault()
    scenario.run_dev("destroy", "c.storage")
    scenario.run_dev("start", "c.storage")
    interrupt_until_finished(scenario, "c", ["seed", "c"])
    scenario.check_promises("a", "bc")


def get_export_directory(scenario):
    return scenario.cluster.directory / "a.storage" / "exports"


def kill_primary_with_tail(scenario):
    """Site a gets redo that b lacks, so a rejoin has something to export and drop."""
    scenario.run_dev("link", "a", "b", "--cut")
    scenario.keep_fault(0.5)
    scenario.run_dev("kill", "a")
    scenario.wait_for_commits("b")
    # Not earlier: the proxy delivers what it held during the cut.
    scenario.run_dev("link", "a", "b", "--reset")


def depose_primary(scenario):
    """Site a returns with a tail that it cannot export by itself, so it waits for a command."""
    kill_primary_with_tail(scenario)
    get_export_directory(scenario).symlink_to("missing/exports")
    scenario.run_dev("start", "a")
    status = scenario.wait_for_status(
        lambda status: "cannot create directory" in " ".join(status["sites"]["a"]["reasons"]),
        "the failure of the automatic export",
    )
    assert status["sites"]["a"]["role"] == "deposed"


def test_18_rejoin_finishes_after_a_kill_at_each_step(start_scenario, output_directory):
    scenario = start_scenario(rate=1000)
    depose_primary(scenario)
    export_file = output_directory / "dropped.jsonl"
    arguments = ["rejoin", "a", "--export", export_file]
    kill_command_at(scenario, "a", arguments, PausePoint("before", "ReadFrames"))
    kill_command_at(scenario, "a", arguments, PausePoint("before", "UpdateSiteRecord"))
    exported_text = export_file.read_text()
    assert exported_text
    scenario.wait_for_status(lambda status: status["sites"]["a"]["role"] == "deposed", "role=deposed on a")
    # Once the command has recorded its export, the site's coordinator drops the redo.
    truncation = PausePoint("after", "TruncateStreams")
    kill_command_at(scenario, "a", arguments, truncation, is_instance_request=True)
    scenario.run_command(*arguments)
    assert export_file.read_text() == exported_text
    scenario.check_promises("b", "ac")


@pytest.mark.slow
def test_18_interrupted_rejoin_finishes(start_scenario, output_directory):
    scenario = start_scenario(rate=1000)
    depose_primary(scenario)
    export_file = output_directory / "dropped.jsonl"
    interrupt_until_finished(scenario, "a", ["rejoin", "a", "--export", export_file])
    assert export_file.read_text()
    scenario.check_promises("b", "ac")


def test_18_primary_refuses_seed_and_rejoin(scenario):
    for arguments in (["seed", "a"], ["seed", "a", "--discard-data"], ["rejoin", "a"]):
        exit_status, output = scenario.run_command(*arguments, check=False)
        assert exit_status == 1
        assert "primary" in output
    scenario.check_promises("a", "bc")
