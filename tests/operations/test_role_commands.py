"""Refusals, dry runs and output of the role commands."""

import json
import re
import subprocess
import time

import psycopg
import pytest

from faults.scenario import OBSERVATION_SECONDS
from harness import get_binary_path, wait_until


def list_epochs(cluster):
    return json.loads(cluster.run_command("history", "--json").stdout)["epochs"]


@pytest.mark.parametrize(
    "arguments, expected_status, expected_text",
    [
        (["failover"], 2, "--to"),
        (["set-protection", "maximum"], 2, "maximum-protection"),
        (["switchover", "--to", "b", "--timeout", "soon"], 2, "--timeout"),
        (["stop", ""], 2, "the value is empty"),
        (["set-protection", "maximum-protection", "--sync-standby", ""], 2, "the value is empty"),
        (["failover", "--to", "x"], 1, "no site named 'x'"),
        (["failover", "--to", "c"], 1, "--accept-data-loss"),
        (
            ["failover", "--to", "c", "--accept-data-loss", "--sites-off", "a,b"],
            1,
            "site a, which is running",
        ),
        (["set-protection", "maximum-protection", "--sync-standby", "a"], 1, "not a standby site"),
        (["seed", "a", "--discard-data"], 1, "is the primary"),
        (["rejoin", "a"], 1, "is the primary"),
        (["failover", "--to", "a"], 0, "site a is the primary in epoch 1"),
        (["rejoin", "b"], 0, "site b is a standby"),
        (["seed", "c"], 0, "site c is a standby"),
        (["failover", "--to", "b", "--dry-run"], 0, "no acknowledged commit is lost"),
        (["failover", "--to", "c", "--accept-data-loss", "--dry-run"], 0, "commits after SCN"),
        (["switchover", "--to", "b", "--dry-run"], 0, "site b would become the primary"),
        (["set-protection", "maximum-performance", "--dry-run"], 0, "would be maximum-performance"),
        (["seed", "c", "--discard-data", "--dry-run"], 0, "pages would be copied"),
    ],
    ids=lambda value: "_".join(value) if isinstance(value, list) else "",
)
def test_command_changes_nothing(shared_cluster, arguments, expected_status, expected_text):
    result = shared_cluster.run_command(*arguments, check=False)
    assert result.returncode == expected_status
    assert expected_text in result.stdout + result.stderr
    status = shared_cluster.get_status()
    assert (status["epoch"], status["protection"]["configured"]) == (1, "maximum-protection")
    assert [site["role"] for site in status["sites"].values()] == ["primary", "synchronous", "asynchronous"]


def test_status_reports_unknown_figures_as_null(start_cluster):
    cluster = start_cluster(instance_count=2)
    cluster.run_dev("pause", "c")
    sites = cluster.get_status()["sites"]
    assert sites["c"]["role"] == "unreachable"
    for field in ("receiver", "watermark_scn", "published_scn", "apply_lag_ms"):
        assert sites["c"][field] is None
        assert sites["b"][field] is not None
    assert sites["c"]["threads"][1] == {
        "thread": 2,
        "shipper": None,
        "durable_scn": None,
        "transport_lag_ms": None,
    }
    cluster.run_dev("resume", "c")


def test_restart_of_all_sites_keeps_the_roles(start_cluster):
    cluster = start_cluster(instance_count=2)
    for site in "cba":
        cluster.run_dev("kill", site)
    cluster.run_dev("up")
    wait_until(lambda: cluster.get_status()["sites"]["b"]["failover_ready"], "site b to be ready")
    epochs = list_epochs(cluster)
    assert [(epoch["primary"], epoch["reason"], epoch["loss"]) for epoch in epochs] == [
        ("a", "initialization", None),
        ("a", "restart", None),
    ]


def test_an_empty_site_cannot_become_the_synchronous_standby(start_cluster):
    cluster = start_cluster(instance_count=1)
    cluster.run_dev("destroy", "c.storage")
    cluster.run_dev("start", "c.storage")
    wait_until(lambda: cluster.get_status()["sites"]["c"]["role"] == "empty", "site c to be empty")
    change = ["set-protection", "maximum-protection", "--sync-standby", "c"]
    result = cluster.run_command(*change, check=False)
    assert result.returncode == 1 and "redoguard seed c" in result.stderr
    assert cluster.get_status()["sites"]["b"]["role"] == "synchronous"
    assert "and has caught up" in cluster.run_command("seed", "c").stdout
    assert "site c is the synchronous standby" in cluster.run_command(*change).stdout


def test_maximum_availability_degrades_and_recovers(start_cluster):
    cluster = start_cluster(instance_count=2)
    cluster.run_command("set-protection", "maximum-availability")
    # Site b has etcd's leader, so the write lease can lapse during the election.
    with cluster.connect("a.1") as connection:
        cluster.run_dev("pause", "b")
        wait_until(lambda: cluster.get_status()["protection"]["actual"] == "degraded", "the downgrade")
        connection.execute("CREATE TABLE receipts (receipt_id bigint PRIMARY KEY)")
    with wait_until(cluster.connect, "a new connection", ignored=(psycopg.OperationalError,)) as connection:
        connection.execute("INSERT INTO receipts VALUES (1)")
    cluster.run_dev("resume", "b")
    wait_until(lambda: cluster.get_status()["sites"]["b"]["failover_ready"], "site b to be ready")
    assert cluster.get_status()["protection"]["actual"] == "maximum-availability"


def test_maximum_performance_commits_without_standbys_and_needs_consent_to_fail_over(start_cluster):
    cluster = start_cluster(instance_count=1)
    cluster.run_command("set-protection", "maximum-performance")
    for site in "bc":
        cluster.run_dev("kill", f"{site}.1")
    with cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE receipts (receipt_id bigint PRIMARY KEY)")
        connection.execute("INSERT INTO receipts VALUES (1)")
    cluster.run_dev("kill", "a.1")
    for site in "bc":
        cluster.run_dev("start", f"{site}.1")
    result = cluster.run_command("failover", "--to", "b", "--dry-run", check=False)
    assert result.returncode == 1 and not cluster.get_status()["sites"]["b"]["holds_all_commits"]
    cluster.run_dev("kill", "a")
    failover = ["failover", "--to", "b"]
    wait_until(lambda: "--accept-data-loss" in cluster.run_command(*failover, check=False).stderr)
    cluster.run_command(*failover, "--accept-data-loss")

    cluster.run_dev("start", "a")
    cluster.run_command("rejoin", "a")
    assert '"receipt_id":"1"' in (cluster.directory / "dropped-a-epoch-2.jsonl").read_text()


def test_an_unreachable_site_cannot_become_the_synchronous_standby(start_cluster):
    cluster = start_cluster(instance_count=1)
    with cluster.connect("a.1") as connection:
        cluster.run_dev("kill", "c")
        arguments = ["set-protection", "maximum-protection", "--sync-standby", "c"]
        result = cluster.run_command(*arguments, check=False)
        assert result.returncode == 1 and "site c is unreachable" in result.stderr
        assert cluster.get_status()["sites"]["b"]["role"] == "synchronous"
        connection.execute("CREATE TABLE receipts (receipt_id bigint PRIMARY KEY)")


def test_sessions_of_the_old_primary_end_and_those_of_the_new_one_can_write(start_cluster):
    cluster = start_cluster(instance_count=1)
    with cluster.connect("a.1") as old_session, cluster.connect("b.1") as new_session:
        cluster.run_command("switchover", "--to", "b")
        new_session.execute("CREATE TABLE receipts (receipt_id bigint PRIMARY KEY)")
        with pytest.raises(psycopg.OperationalError):
            wait_until(lambda: not old_session.execute("SELECT 1"), "the end of the session")
        assert old_session.closed


def test_status_watch_repeats(shared_cluster):
    command = [get_binary_path(), "status", "--json", "--watch"]
    with subprocess.Popen(command, env=shared_cluster.environment, stdout=subprocess.PIPE) as process:
        lines = [process.stdout.readline() for _ in range(2)]
        process.kill()
    assert [json.loads(line)["primary"] for line in lines] == ["a", "a"]


def test_switchovers_succeed_without_a_pause_between_them(start_cluster):
    cluster = start_cluster(instance_count=1)
    for site in "ba" * 15:
        cluster.run_command("switchover", "--to", site)
    assert cluster.get_status()["epoch"] == 31


def test_sites_off_is_refused_while_any_process_answers_the_command(start_cluster):
    cluster = start_cluster(instance_count=1)
    for site in "ab":
        cluster.run_dev("link", site, "c", "--cut")
    cluster.run_dev("kill", "b")
    arguments = ["failover", "--to", "c", "--accept-data-loss", "--sites-off", "a,b"]
    for process in ("a.storage", "a.1", "a.etcd"):
        result = cluster.run_command(*arguments, check=False)
        assert result.returncode == 1 and f"{process} answers" in result.stderr
        cluster.run_dev("kill", process)
    assert "site c is the primary" in cluster.run_command(*arguments).stdout


def force_promotion(cluster, site, sites_off):
    arguments = f"--to {site} --sites-off {sites_off} --accept-data-loss --protection maximum-performance"
    cluster.run_command("failover", *arguments.split())
    cluster.wait_for_primary(site)


def read_configuration_version(cluster, instance):
    return int(re.findall(r"info configuration: version=(\d+)", cluster.read_log(instance))[-1])


def replace_primary_by_force(cluster, old_primary, new_primary, sites_off):
    cluster.run_dev("kill", old_primary)
    force_promotion(cluster, new_primary, sites_off)
    cluster.run_dev("start", old_primary)
    cluster.run_command("rejoin", old_primary)
    cluster.run_command("set-protection", "maximum-protection", "--sync-standby", old_primary)
    wait_until(
        lambda: cluster.get_status()["sites"][old_primary]["holds_all_commits"],
        f"holds_all_commits on {old_primary}",
    )
    wait_until(lambda: cluster.get_status()["etcd_majority"], "an etcd majority")


def fork_after_two_promotions_while_c_is_off(cluster):
    """The fork of sites a and b gets the higher configuration version."""
    cluster.run_dev("kill", "c")
    replace_primary_by_force(cluster, "a", "b", "a,c")
    replace_primary_by_force(cluster, "b", "a", "b,c")
    time.sleep(OBSERVATION_SECONDS)
    for site in "ba":
        cluster.run_dev("kill", site)
    cluster.run_dev("start", "c")
    wait_until(lambda: cluster.read_log("c.storage").count("member joined") > 1, "the restart of c.1")
    force_promotion(cluster, "c", "a,b")
    assert read_configuration_version(cluster, "a.1") > read_configuration_version(cluster, "c.1")


def fork_after_one_promotion_while_c_is_partitioned(cluster):
    """Site c never restarts. Only commands, which bypass the link proxy, tell it of the promotion."""
    for site in "ab":
        cluster.run_dev("link", site, "c", "--cut")
    replace_primary_by_force(cluster, "a", "b", "a")
    time.sleep(OBSERVATION_SECONDS)
    assert not cluster.get_status()["sites"]["a"]["failover_ready"]
    # The end of the proxy discards the bytes that the cut links hold.
    for target in ("a", "b", "proxy"):
        cluster.run_dev("kill", target)
    cluster.run_dev("start", "proxy")
    for site in "ab":
        cluster.run_dev("link", site, "c", "--reset")
    force_promotion(cluster, "c", "a,b")


@pytest.mark.parametrize(
    "fork_history, expected_primaries",
    [
        (fork_after_two_promotions_while_c_is_off, "ac"),
        (fork_after_one_promotion_while_c_is_partitioned, "abc"),
    ],
)
def test_serving_promoted_site_stays_the_primary_when_a_fork_returns(
    start_cluster, fork_history, expected_primaries
):
    cluster = start_cluster(instance_count=2)
    with cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY)")

    def read_payment_ids():
        with cluster.connect("c.1") as connection:
            return [row[0] for row in connection.execute("SELECT id FROM payments ORDER BY id")]

    def insert_payments(payment_ids):
        with cluster.connect("c.1") as connection:
            for payment_id in payment_ids:
                connection.execute("INSERT INTO payments VALUES (%s)", [payment_id])

    wait_until(lambda: read_payment_ids() == [], "the table on site c", ignored=(psycopg.Error,))
    fork_history(cluster)
    insert_payments(range(20))
    promoted_epoch = list_epochs(cluster)[-1]
    assert [epoch["primary"] for epoch in list_epochs(cluster)] == list(expected_primaries)

    for site in "ab":
        cluster.run_dev("start", site)

    def is_fork_deposed():
        status = cluster.get_status()
        return status["etcd_majority"] and all(status["sites"][site]["role"] == "deposed" for site in "ab")

    wait_until(is_fork_deposed, "an etcd majority and role=deposed on sites a and b")
    time.sleep(2 * OBSERVATION_SECONDS)
    assert cluster.get_status()["primary"] == "c"
    epochs = list_epochs(cluster)
    assert promoted_epoch in epochs
    assert {epoch["primary"] for epoch in epochs if epoch["epoch"] >= promoted_epoch["epoch"]} == {"c"}
    insert_payments([20])
    assert read_payment_ids() == list(range(21))
    for instance in ("a.1", "a.2", "b.1", "b.2"):
        with pytest.raises(psycopg.OperationalError):
            cluster.connect(instance, target_session_attrs="read-write")
