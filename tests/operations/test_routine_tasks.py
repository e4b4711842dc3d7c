"""The procedures of docs/maintenance.md, under verified load and across a failover."""

import contextlib
import re
import shutil
import signal

import psycopg
import pytest

from harness import get_binary_path, open_connection, run_redoguard, wait_until
from harness.bench import BenchRun
from operations.deployment import Deployment, kill_process_group

CURRENT_RELEASE = get_binary_path()
NEXT_RELEASE = CURRENT_RELEASE.with_name("redoguard_next")


@pytest.fixture
def deployment(output_directory):
    with contextlib.ExitStack() as stack:
        counts = {"a": 2, "b": 1, "c": 1}
        result = Deployment(stack, output_directory, counts, settings=["tls_on_loopback = true"])
        (output_directory / "ca.key").rename(output_directory / "credentials" / "ca.key")
        wait_until_healthy(result)
        yield result


def run_release(deployment, binary, *arguments):
    environment = {"REDOGUARD_BINARY": str(binary), "REDOGUARD_CONFIG": str(deployment.config_file)}
    return run_redoguard(*arguments, environment=environment, check=False)


def read_refusal(deployment, *arguments, binary=CURRENT_RELEASE):
    result = run_release(deployment, binary, *arguments)
    assert result.returncode == 1, result.stdout
    return result.stderr


def wait_until_healthy(deployment, binary=CURRENT_RELEASE):
    wait_until(lambda: run_release(deployment, binary, "status", "--check").returncode == 0, "status --check")


def wait_for_site(deployment, site):
    def is_serving():
        status = deployment.get_status()["sites"][site]
        return status["published_scn"] and len(status["instances"]) == deployment.instance_counts[site]

    wait_until(is_serving, f"all instances of site {site}")


def list_servers(deployment, *sites):
    return [name for site in sites for name in deployment.list_processes(site) if "etcd" not in name]


@contextlib.contextmanager
def run_load(deployment):
    """Yields a dictionary that afterwards holds the report."""
    endpoints = map(deployment.get_endpoint, ("a.1", "a.2", "b.1"))
    arguments = ["--rate", 300, "--accounts", 2000, "--connections", 8, "--warmup", 0]
    report = {}
    with BenchRun(endpoints, deployment.credentials, deployment.directory, arguments) as bench:
        yield report
        bench.wait_for_progress(1)
        report |= bench.finish_run()
    print(f"longest_gap_ms={report['longest_gap_ms']} payments={report['payments']}")
    assert report["passed"], report["verification"]


def fail_over(deployment, primary, standby):
    """Kills the servers of `primary`, and starts them once `standby` commits."""
    for name in list_servers(deployment, primary):
        kill_process_group(deployment.processes[name])
    deployment.insert_row(f"{standby}.1", 1)
    deployment.start_processes(*list_servers(deployment, primary))


def install_release(deployment, site, binary):
    deployment.run_command("stop", site)
    assert [deployment.processes[name].wait(60) for name in list_servers(deployment, site)] == [0] * (
        deployment.instance_counts[site] + 1
    )
    deployment.binaries[site] = binary
    deployment.start_processes(*list_servers(deployment, site))
    wait_for_site(deployment, site)


def choose_standby(deployment, site):
    deployment.run_command("set-protection", "maximum-protection", "--sync-standby", site)
    wait_until_healthy(deployment)


def test_rolling_upgrade(deployment):
    with run_load(deployment):
        assert "commits need site b" in read_refusal(deployment, "stop", "b")
        install_release(deployment, "c", NEXT_RELEASE)
        install_release(deployment, "c", CURRENT_RELEASE)
        choose_standby(deployment, "c")
        install_release(deployment, "b", NEXT_RELEASE)
        choose_standby(deployment, "b")
        install_release(deployment, "c", NEXT_RELEASE)
        refusal = read_refusal(deployment, "upgrade", "finalize", binary=NEXT_RELEASE)
        assert "a.storage supports cluster version" in refusal

        fail_over(deployment, "a", "b")
        wait_until(lambda: deployment.get_status()["sites"]["a"]["failover_ready"], "the return of site a")
        choose_standby(deployment, "c")
        install_release(deployment, "a", NEXT_RELEASE)
        choose_standby(deployment, "a")
        assert "marker=0" in deployment.read_log("a.storage")
        assert "marker=42" not in deployment.read_log("a.storage")
        result = run_release(deployment, NEXT_RELEASE, "upgrade", "finalize")
        assert result.returncode == 0, result.stderr

        # Storage has recorded the version, and a new instance learns it from storage.
        for name in list_servers(deployment, "c"):
            deployment.crash_and_restart(name)
        wait_until(lambda: "marker=42" in deployment.read_log("c.storage"), "a message of the new version")
        assert run_release(deployment, NEXT_RELEASE, "switchover", "--to", "a").returncode == 0
    assert run_release(deployment, NEXT_RELEASE, "verify").returncode == 0

    assert "incompatible releases" in read_refusal(deployment, "upgrade", "check")
    assert run_release(deployment, NEXT_RELEASE, "stop", "c").returncode == 0
    deployment.processes["c.storage"].wait(60)
    assert "has been finalized" in read_refusal(deployment, "storage", "--site", "c")
    (deployment.directory / "127.0.0.1" / "c.storage" / "cluster-version").unlink()
    assert "invalid tail record" in read_refusal(deployment, "storage", "--site", "c")


def restart_etcd_members(deployment):
    for site in deployment.instance_counts:
        deployment.stop_processes(f"{site}.etcd")
        deployment.start_processes(f"{site}.etcd")
        wait_until(
            lambda: all(member["voting"] for member in deployment.get_status()["etcd_members"].values()),
            "all etcd members to vote",
        )


def test_rotation_of_the_secret_and_the_authority(deployment):
    old_directory = deployment.directory / "old"
    shutil.copytree(deployment.directory / "credentials", old_directory / "credentials")
    shutil.copy(deployment.config_file, old_directory)
    with run_load(deployment):
        deployment.run_command("rotate-secret", "add")
        assert "a.2 has other credentials" in read_refusal(deployment, "rotate-secret", "retire")
        deployment.run_command("reload")
        deployment.run_command("rotate-secret", "retire")
        deployment.run_command("reload")
        result = run_redoguard("reload", "--config", old_directory / "redoguard.toml", check=False)
        assert "different cluster.secret" in result.stderr

        deployment.run_command("rotate-ca", "add")
        deployment.run_command("reload")
        assert "etcd member b does not answer" in read_refusal(deployment, "rotate-ca", "use")
        restart_etcd_members(deployment)
        for step in ("use", "retire"):
            deployment.run_command("rotate-ca", step)
            deployment.run_command("reload")
        restart_etcd_members(deployment)
        assert deployment.get_status()["differences"] == []
        wait_until_healthy(deployment)
        fail_over(deployment, "a", "b")
    options = {"sslmode": "verify-ca", "sslrootcert": old_directory / "credentials" / "ca.crt"}
    with pytest.raises(psycopg.OperationalError, match="certificate verify failed"):
        open_connection(deployment.get_endpoint("b.1"), deployment.credentials, **options)


def test_reload_and_stop(deployment):
    assert not re.search("thread [3-8] is shipped by", deployment.run_command("status"))
    deployment.settings += ['log_level = "debug"', "max_connections = 50"]
    deployment.write_config()
    assert "a.1: reloaded; needs a restart for max_connections\n" in deployment.run_command("reload")
    text = deployment.config_file.read_text().replace("/a.storage", "/a.moved")
    deployment.config_file.write_text('export_key_file = "export.key"\n' + text)
    pending_settings = "data_directory, export_key_file, max_connections"
    output = deployment.run_command("reload")
    assert f"a.storage: reloaded; needs a restart for {pending_settings}\n" in output
    deployment.config_file.write_text("unknown = ")
    deployment.processes["a.1"].send_signal(signal.SIGHUP)
    wait_until(lambda: "keeping the previous credentials" in deployment.read_log("a.1"), "a refused reload")
    deployment.write_config()

    with run_load(deployment) as report:
        deployment.run_command("stop")
        servers = list_servers(deployment, "a", "b", "c")
        assert {deployment.processes[name].wait(60) for name in servers} == {0}
        assert run_release(deployment, CURRENT_RELEASE, "status", "--check").returncode == 1
        deployment.start_processes(*list_servers(deployment, "a", "b", "c"))
        wait_until_healthy(deployment)
    assert deployment.get_status()["primary"] == "a"
    assert "08007" not in str(report)
