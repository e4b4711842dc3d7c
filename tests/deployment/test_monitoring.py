import contextlib
import http.client
import json
import os
import re
import resource
import socket
import subprocess

import pytest

from harness import REPOSITORY_DIRECTORY, wait_until
from harness.bench import BenchRun
from operations.backups import Backup, start_command

PACKAGING_DIRECTORY = REPOSITORY_DIRECTORY / "packaging"


def send_request(cluster, instance, path, method="GET"):
    processes = json.loads(cluster.run_dev("list", "--json").stdout)
    port = next(entry["http_port"] for entry in processes if entry["name"] == instance)
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    connection.request(method, path)
    response = connection.getresponse()
    return response.status, response.read().decode()


def get_status_code(cluster, instance, path):
    return send_request(cluster, instance, path)[0]


def test_health_checks_follow_the_role_and_the_lag(start_cluster):
    cluster = start_cluster(instance_count=1)
    paths = ("/health", "/primary", "/standby")
    assert [get_status_code(cluster, "a.1", path) for path in paths] == [200, 200, 503]
    assert [get_status_code(cluster, "c.1", path) for path in paths] == [200, 503, 200]
    assert get_status_code(cluster, "c.1", "/standby?max_lag=soon") == 400
    assert get_status_code(cluster, "c.1", "/standby?maxlag=1s") == 400
    assert send_request(cluster, "c.1", "/health", "POST")[0] == 405

    cluster.run_dev("link", "a", "c", "--cut")
    wait_until(lambda: get_status_code(cluster, "c.1", "/standby?max_lag=1s") == 503)
    assert get_status_code(cluster, "c.1", "/standby") == 200
    cluster.run_dev("link", "a", "c", "--reset")
    wait_until(lambda: get_status_code(cluster, "c.1", "/standby?max_lag=1s") == 200)

    cluster.run_dev("destroy", "a.storage")
    wait_until(lambda: get_status_code(cluster, "b.1", "/primary") == 200)
    wait_until(lambda: get_status_code(cluster, "a.1", "/health") == 503)
    metrics = send_request(cluster, "b.1", "/metrics")[1]
    assert 'redoguard_site_role{site="a",role="unreachable"} 1' in metrics
    for name in ("apply_lag_seconds", "holds_all_commits", "needs_seed"):
        assert f'redoguard_site_{name}{{site="a"}}' not in metrics
    assert cluster.get_status()["sites"]["a"]["needs_seed"] is None


def test_http_answers_while_descriptors_exceed_the_limit_of_select(shared_cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    endpoint = shared_cluster.endpoints["b.3"]
    with contextlib.ExitStack() as stack:
        for _ in range(1100):
            stack.enter_context(socket.create_connection((endpoint.host, endpoint.port)))
        stack.enter_context(shared_cluster.connect("b.3"))
        assert get_status_code(shared_cluster, "b.3", "/standby") == 200
        assert "redoguard_instance_standby 1" in send_request(shared_cluster, "b.3", "/metrics")[1]


def test_health_checks_do_not_wait_for_idle_connections(shared_cluster):
    address = ("127.0.0.1", shared_cluster.list_processes()["a.1"]["http_port"])
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(socket.create_connection(address, 30)) for _ in range(100)]
        for connection in connections[::2]:
            connection.sendall(b"GET /primary HTTP/1.1\r\n")
        assert send_request(shared_cluster, "a.1", "/primary", "OPTIONS")[0] == 200
        # The answer did not have to wait for the timeout of the oldest connection, which is still open.
        connections[0].sendall(b"\r\n")
        assert connections[0].recv(1000).startswith(b"HTTP/1.1 200")
        connections[1].sendall(b"malformed\r\n\r\n")
        assert connections[1].recv(1000).startswith(b"HTTP/1.1 400")
    assert send_request(shared_cluster, "a.1", "/health", "HEAD") == (200, "")
    assert get_status_code(shared_cluster, "a.1", "/") == 404


def test_metrics_pass_promtool_and_cover_the_alert_rules_and_the_manual(start_cluster):
    cluster = start_cluster(instance_count=2, settings={"client_tls": True})
    with Backup(cluster).follow_redo():
        wait_until(lambda: "backup_lag_seconds" in send_request(cluster, "a.1", "/metrics")[1])
        texts = [send_request(cluster, instance, "/metrics")[1] for instance in ("a.1", "a.2")]
    for text in texts:
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    exported_names = set(re.findall(r"^# TYPE (redoguard_\w+)", "".join(texts), re.MULTILINE))
    rules = "".join((PACKAGING_DIRECTORY / name).read_text() for name in ("alerts.yml", "dashboard.json"))
    assert {name.removesuffix("_bucket") for name in re.findall(r"redoguard_\w+", rules)} <= exported_names
    manual = (REPOSITORY_DIRECTORY / "docs" / "monitoring.md").read_text()
    assert [name for name in exported_names if f"`{name.removeprefix('redoguard_')}`" not in manual] == []


def test_metrics_replace_invalid_utf8_in_a_backup_path(start_cluster):
    cluster = start_cluster(instance_count=1)
    backup_directory = cluster.directory.with_name(os.fsdecode(b"backup-\xff-\xc3\xa9"))
    with start_command(cluster.environment, "backup", backup_directory, "--follow"):
        wait_until(lambda: "backup_lag_seconds" in send_request(cluster, "a.1", "/metrics")[1], "the metric")
        assert '/backup-\ufffd-\u00e9"' in send_request(cluster, "a.1", "/metrics")[1]


def test_the_stages_of_commits_add_up_to_their_latency(shared_cluster):
    def read_samples():
        text = send_request(shared_cluster, "a.1", "/metrics")[1]
        samples = re.findall(r"^redoguard_commit_(\S+) (\S+)", text, re.MULTILINE)
        return {name: float(value) for name, value in samples}

    initial_samples = read_samples()
    with shared_cluster.connect() as connection:
        connection.execute("CREATE TABLE measured_rows (id int)")
        for _ in range(20):
            connection.execute("INSERT INTO measured_rows VALUES (1)")
    increases = {name: value - initial_samples[name] for name, value in read_samples().items()}
    with shared_cluster.connect() as connection:
        connection.execute("DROP TABLE measured_rows")
    assert increases["duration_seconds_count"] == increases['duration_seconds_bucket{le="+Inf"}'] == 21
    # No commit is faster than the round trip of 2 ms to the synchronous standby.
    assert increases['duration_seconds_bucket{le="0.001"}'] == 0
    stages = ("session", "execution", "protection")
    stage_times = [increases[f'stage_duration_seconds_sum{{stage="{stage}"}}'] for stage in stages]
    assert min(stage_times) > 0
    assert sum(stage_times) == pytest.approx(increases["duration_seconds_sum"], abs=1e-4)


def test_promtool_accepts_the_alert_rules():
    subprocess.run(["promtool", "check", "rules", PACKAGING_DIRECTORY / "alerts.yml"], check=True)
    subprocess.run(["promtool", "test", "rules", PACKAGING_DIRECTORY / "alerts_test.yml"], check=True)


def test_the_replication_view_lists_every_thread_of_every_site(shared_cluster):
    with shared_cluster.connect("b.2") as connection:
        rows = connection.execute("SELECT site, role, thread FROM redoguard_replication").fetchall()
    roles = {"a": "primary", "b": "synchronous", "c": "asynchronous"}
    assert sorted(rows) == [(site, role, thread) for site, role in roles.items() for thread in range(1, 5)]


def test_sigterm_drains_an_instance_without_a_failed_commit_on_the_others(cluster, output_directory):
    endpoints = [cluster.endpoints["a.1"], cluster.endpoints["a.2"]]
    arguments = ["--rate", 200, "--accounts", 100, "--connections", 8]
    with BenchRun(endpoints, cluster.environment, output_directory, arguments) as bench:
        for instance in ("a.3", "a.4"):
            bench.wait_for_progress()
            cluster.run_dev("stop", instance)
            assert "instance stopped" in cluster.read_log(instance)
        bench.wait_for_progress()
        report = bench.finish_run()
    assert report["passed"] and report["payments"]["refused"] == report["payments"]["unknown"] == 0


def test_promtool_accepts_the_queries_of_the_dashboard(tmp_path):
    panels = json.loads((PACKAGING_DIRECTORY / "dashboard.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel["targets"]]
    rules = [{"record": "panel", "expr": query.replace("$__rate_interval", "1m")} for query in queries]
    file = tmp_path / "rules.yml"
    file.write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    subprocess.run(["promtool", "check", "rules", "--lint=none", file], check=True)
