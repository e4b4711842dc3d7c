"""Stalled loops and failed links of processes that keep renewing their leases."""

import contextlib
import http.client
import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import psycopg
import pytest

from faults.scenario import get_pause_points, run_faulty_cluster
from harness import wait_until

# kMaxRecoveryTime in src/common/protocol/failure_timing.h, which the simulator enforces, plus the same
# again for a machine whose few cores are shared by all processes.
MAX_COMMIT_GAP = 3.0
EVICTION_MESSAGE = "member evicted"


@contextlib.contextmanager
def stall_loop(scenario, instance, loop, mode="block"):
    process_id = scenario.cluster.list_processes()[instance]["pid"]
    file = scenario.pause_points.directory / f"stall-{process_id}-{loop}"
    scenario.cluster.log_event(f"stalling loop {loop} of {instance}: mode={mode}")
    file.write_text(mode)
    try:
        yield
    finally:
        file.unlink()


def send_http_request(scenario, instance, path):
    """Returns the status code and the body."""
    port = scenario.cluster.list_processes()[instance]["http_port"]
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=10)) as connection:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def get_health_code(scenario, instance):
    return send_http_request(scenario, instance, "/primary" if instance.startswith("a.") else "/standby")[0]


def check_commit_gap(scenario, since, excluded_instance=None):
    """Keeps the fault, and then checks the longest time after `since` in which an instance of site a
    acknowledged no commit.
    """
    instances = [instance for instance in scenario.get_instances("a") if instance != excluded_instance]
    scenario.keep_fault(MAX_COMMIT_GAP)
    scenario.wait_for_commits(*instances)
    gap = 0.0
    for instance in instances:
        finish_times = [payment.finish_time for payment in scenario.get_acknowledged(instance, since=0)]
        times = [since, *sorted(finish_time for finish_time in finish_times if finish_time > since)]
        gap = max(gap, *(end - start for start, end in itertools.pairwise(times)))
    scenario.cluster.log_event(f"commit_gap_ms={gap * 1000:.0f}")
    assert gap < MAX_COMMIT_GAP


def count_evictions(scenario, site):
    return scenario.cluster.read_log(f"{site}.storage").count(EVICTION_MESSAGE)


def get_applier(scenario, site):
    return next(
        instance
        for instance in scenario.get_instances(site)
        if "redoguard_applier_records_total" in send_http_request(scenario, instance, "/metrics")[1]
    )


@pytest.mark.parametrize(
    "site, stalls",
    [
        ("a", [("writer", "block"), ("writer", "spin"), ("apply", "block"), ("apply-2", "block")]),
        ("a", [("log", "block")]),
        ("b", [("receiver", "block"), ("apply", "block"), ("apply-1", "block")]),
    ],
    ids=["primary", "primary-log", "standby"],
)
def test_instance_with_a_stalled_loop_is_evicted_and_returns(scenario, site, stalls):
    for loop, mode in stalls:
        instance = "a.1" if loop in ("writer", "log") else get_applier(scenario, site)
        eviction_count = count_evictions(scenario, site)
        since = time.monotonic()
        with stall_loop(scenario, instance, loop, mode):
            check_commit_gap(scenario, since, instance)
            assert get_health_code(scenario, instance) == 503
            assert count_evictions(scenario, site) == eviction_count + 1
        wait_until(lambda: get_health_code(scenario, instance) == 200, f"{instance} to be healthy")
        scenario.wait_for_commits("a")
    scenario.check_promises("a", "bc")


def test_stalled_snapshot_loop_fails_the_health_check_and_max_standby_lag(start_scenario):
    scenario = start_scenario(instance_count=1, settings={"automatic_failover": False})
    wait_until(lambda: send_http_request(scenario, "b.1", "/standby?max_lag=60s")[0] == 200, "a commit point")
    with stall_loop(scenario, "b.1", "snapshot"):
        wait_until(lambda: get_health_code(scenario, "b.1") == 503, "b.1 to be unhealthy")

        def has_lag_error():
            try:
                with scenario.cluster.connect("b.1") as connection:
                    connection.execute("SET max_standby_lag = '1s'; SET statement_timeout = '10s'")
                    connection.execute("SELECT current_scn()")
            except psycopg.OperationalError as error:
                return error.sqlstate == "55000"
            return False

        wait_until(has_lag_error, "SQLSTATE 55000")
    wait_until(lambda: get_health_code(scenario, "b.1") == 200, "b.1 to be healthy")


def test_read_fails_while_the_snapshot_loop_is_stalled(output_directory):
    """Has no load, whose registered snapshots a new transaction could share without that loop."""
    directory = output_directory / "cluster"
    with run_faulty_cluster(directory, instance_count=1, settings={"automatic_failover": False}) as cluster:
        with cluster.connect("a.1") as writer, cluster.connect("b.1") as old, cluster.connect("b.1") as new:

            def commit_and_wait(statement):
                writer.execute(statement)
                new.execute("SELECT wait_for_scn(%s)", writer.execute("SELECT current_scn()").fetchone())

            commit_and_wait("CREATE TABLE notes (note_id int PRIMARY KEY)")
            old.execute("BEGIN READ ONLY; SELECT current_scn()")
            commit_and_wait("INSERT INTO notes VALUES (1)")
            scenario = SimpleNamespace(cluster=cluster, pause_points=get_pause_points(directory))
            with stall_loop(scenario, "b.1", "snapshot"):
                # The first query waits until the stall has begun. The others need a snapshot and a page.
                for connection, query, timeout in (
                    (new, f"SELECT wait_for_scn({2**62})", "30s"),
                    (new, "SELECT current_scn()", "12s"),
                    (old, "SELECT * FROM notes", "12s"),
                ):
                    connection.execute(f"SET statement_timeout = '{timeout}'")
                    with pytest.raises(psycopg.errors.CannotConnectNow, match="snapshot thread"):
                        connection.execute(query)


def test_standby_takes_over_soon_after_the_only_instance_stalls(start_scenario):
    scenario = start_scenario(instance_count=1)
    with stall_loop(scenario, "a.1", "log"):
        scenario.wait_for_commits("b")
        scenario.wait_for_log("a.1", "released the write lease")
    scenario.check_recovery()


def test_only_instance_stays_a_member_while_its_writer_stalls(start_scenario):
    scenario = start_scenario(instance_count=1, settings={"automatic_failover": False})
    with stall_loop(scenario, "a.1", "writer"):
        wait_until(lambda: get_health_code(scenario, "a.1") == 503, "a.1 to be unhealthy")
        scenario.keep_fault(1)
        assert not scenario.cluster.get_status()["accepts_commits"]
    assert count_evictions(scenario, "a") == 0
    scenario.check_promises("a", "bc")


def test_one_end_of_a_failed_link_is_evicted_until_the_link_heals(start_scenario):
    scenario = start_scenario(arguments=["--proxy-local-links"])
    cuts = [("a.1", ["a.2", "a.3", "a.4"], []), ("a.3", ["a.1"], ["--one-way"])]
    for source, destinations, options in cuts:
        eviction_count = count_evictions(scenario, "a")
        since = time.monotonic()
        scenario.run_dev("link", source, *destinations, "--cut", *options)
        evicted_instances = wait_until(
            lambda: [name for name in (source, *destinations) if get_health_code(scenario, name) != 200],
            "an eviction",
        )
        check_commit_gap(scenario, since, evicted_instances[0])
        assert count_evictions(scenario, "a") == eviction_count + 1
        scenario.run_dev("link", source, *destinations, "--reset")
        scenario.wait_for_commits("a")
    scenario.check_promises("a", "bc")


def test_receiver_role_leaves_an_instance_that_is_cut_off_from_the_primary(scenario):
    for direction in ("both", "to-primary", "from-primary"):
        receiver = scenario.wait_for_receiver("b")
        ends = ("a", receiver) if direction == "from-primary" else (receiver, "a")
        since = time.monotonic()
        scenario.run_dev("link", *ends, "--cut", *([] if direction == "both" else ["--one-way"]))
        check_commit_gap(scenario, since)
        assert scenario.wait_for_receiver("b") != receiver
        scenario.run_dev("link", *ends, "--reset")
    assert count_evictions(scenario, "b") == 0
    scenario.check_promises("a", "bc")


def test_maximum_availability_degrades_while_apply_stalls_on_the_standby(start_scenario):
    scenario = start_scenario(instance_count=1)
    scenario.run_command("set-protection", "maximum-availability")
    since = time.monotonic()
    with stall_loop(scenario, "b.1", "apply-1"):
        check_commit_gap(scenario, since)
        log = scenario.cluster.read_log("a.1")
        assert "maximum availability stops" in log
        assert "maximum availability resumes" not in log
    scenario.wait_for_failover_readiness("b")
    scenario.check_promises("a", "bc")


def test_commit_is_answered_while_the_log_loop_is_stalled(start_scenario):
    scenario = start_scenario(instance_count=2)
    with scenario.cluster.connect("a.2") as connection, ThreadPoolExecutor(1) as executor:
        connection.execute("CREATE TABLE stall_probes (id int)")
        connection.execute("INSERT INTO stall_probes VALUES (1)")
        with stall_loop(scenario, "a.2", "log"):
            # The stall begins asynchronously, so the first INSERTs may succeed.
            deadline = time.monotonic() + MAX_COMMIT_GAP
            while time.monotonic() < deadline:
                insert = executor.submit(connection.execute, "INSERT INTO stall_probes VALUES (1)")
                if insert.exception(timeout=MAX_COMMIT_GAP):
                    return
            pytest.fail("the stall did not begin")
