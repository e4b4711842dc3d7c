import json
import socket

from harness import run_redoguard, wait_until
from harness.ports import reserve_ports


def list_processes(cluster):
    return {entry["name"]: entry for entry in json.loads(cluster.run_dev("list", "--json").stdout)}


def list_names(cluster, state):
    return {name for name, entry in list_processes(cluster).items() if entry["state"] == state}


def test_targets_name_sites_processes_and_the_receiver(start_cluster):
    cluster = start_cluster(instance_count=2)
    receiver = f"b.{cluster.get_status()['sites']['b']['receiver']}"
    cluster.run_dev("pause", "b.receiver")
    assert list_names(cluster, "paused") == {receiver}
    wait_until(lambda: f"b.{cluster.get_status()['sites']['b']['receiver']}" not in (receiver, "b.None"))
    cluster.run_dev("resume", "b.receiver")
    assert list_names(cluster, "paused") == set()

    cluster.run_dev("destroy", "c")
    assert list_names(cluster, "stopped") == {"c.1", "c.storage", "c.etcd"}
    assert not list(cluster.directory.glob("c.*"))
    cluster.run_dev("start", "c")
    assert list_names(cluster, "stopped") == set()

    assert 'unknown target "a.3"' in cluster.run_dev("kill", "a.3", check=False).stderr
    assert "has no receiver" in cluster.run_dev("kill", "a.receiver", check=False).stderr
    assert "--proxy-local-links" in cluster.run_dev("link", "a.1", "a.2", "--cut", check=False).stderr


def test_up_after_down_keeps_the_data_and_the_options(start_cluster):
    cluster = start_cluster(instance_count=2)
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE kept (id integer PRIMARY KEY); INSERT INTO kept VALUES (7)")
    assert "dev down" in cluster.run_dev("up", "--set", "log_level=debug", check=False).stderr
    cluster.run_dev("down")
    assert list_names(cluster, "running") == set()
    assert "cannot change" in cluster.run_dev("up", "--instances", 3, check=False).stderr
    cluster.run_dev("up")
    with cluster.connect("a.2") as connection:
        assert connection.execute("SELECT id FROM kept").fetchall() == [(7,)]


def test_up_after_down_waits_for_a_distant_standby(start_cluster):
    cluster = start_cluster(instance_count=2, arguments=["--async-rtt", "300ms"])
    cluster.run_dev("down")
    cluster.run_dev("up")
    for instance in reversed(cluster.endpoints):
        with cluster.connect(instance) as connection:
            assert connection.execute("SELECT pg_is_in_recovery()").fetchone() == (instance[0] != "a",)


def test_up_does_not_wait_for_a_standby_that_needs_a_seed(start_cluster):
    cluster = start_cluster(instance_count=1)
    cluster.run_dev("down")
    cluster.run_dev("destroy", "c.storage")
    cluster.run_dev("up")
    assert cluster.get_status()["sites"]["c"]["needs_seed"]


def test_up_names_a_port_in_use_and_leaves_nothing_running(output_directory):
    directory = output_directory / "cluster"
    with reserve_ports() as base_port, socket.create_server(("127.0.0.1", base_port)):
        result = run_redoguard("dev", "up", "--directory", directory, "--base-port", base_port, check=False)
    assert result.returncode == 1
    assert "a.1 is not running" in result.stderr and str(base_port) in result.stderr
    processes = json.loads(run_redoguard("dev", "list", "--json", "--directory", directory).stdout)
    assert {entry["state"] for entry in processes} == {"stopped"}


def test_up_refuses_an_unknown_setting_before_it_writes(tmp_path):
    result = run_redoguard("dev", "up", "--directory", tmp_path, "--set", "cache=1GiB", check=False)
    assert result.returncode == 1 and 'cache = "1GiB": unknown key' in result.stderr
    assert not list(tmp_path.iterdir())
