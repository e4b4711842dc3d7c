"""Overload and CPU starvation slow a site down, and must cause no eviction and no failover."""

import contextlib
import json
import os
import subprocess
import time

import pytest

from faults.test_partial_failures import EVICTION_MESSAGE
from harness.cluster import SITES

OVERLOAD_FACTOR = 4.5
BUSY_LOOP_COUNT = 40
WARMUP_SECONDS = 1


def set_affinity(cluster, name_prefix, cores):
    """Confines every thread of the processes whose names start with `name_prefix` to `cores`."""
    for name, process in cluster.list_processes().items():
        if name.startswith(name_prefix):
            for thread_id in os.listdir(f"/proc/{process['pid']}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread_id), cores)


@contextlib.contextmanager
def starve_processes(cluster, name_prefix):
    """Makes the processes whose names start with `name_prefix` share one core with busy loops."""
    allowed_cores = os.sched_getaffinity(0)
    core = max(allowed_cores)
    # A busy loop also ends when its parent process is killed.
    command = ["taskset", "--cpu-list", str(core), "sh", "-c", "while kill -0 $PPID; do :; done"]
    with contextlib.ExitStack() as stack:
        busy_loops = []
        try:
            for _ in range(BUSY_LOOP_COUNT):
                # Linux shares the CPU equally between sessions, so each busy loop needs its own.
                busy_loops.append(stack.enter_context(subprocess.Popen(command, start_new_session=True)))
            set_affinity(cluster, name_prefix, {core})
            cluster.log_event(f"starving processes: name_prefix={name_prefix} core={core}")
            yield
        finally:
            for busy_loop in busy_loops:
                busy_loop.kill()
    set_affinity(cluster, name_prefix, allowed_cores)


@contextlib.contextmanager
def assert_no_eviction_or_failover(cluster):
    def count_site_evictions():
        return {site: cluster.read_log(f"{site}.storage").count(EVICTION_MESSAGE) for site in SITES}

    expected_counts = count_site_evictions()
    expected_epoch = cluster.get_status()["epoch"]
    yield
    assert count_site_evictions() == expected_counts
    cluster.wait_for_primary("a")
    assert cluster.get_status()["epoch"] == expected_epoch


def run_bench(cluster, rate, seconds):
    """Returns the report of a verified run; rate=0 is a closed loop."""
    arguments = f"--rate {rate} --connections 1000 --duration {seconds}s --warmup {WARMUP_SECONDS}s"
    arguments += " --accounts 20000 --max-queue-delay 1s --json"
    report = json.loads(cluster.run_command("bench", *arguments.split(), check=False).stdout)
    cluster.log_event(
        f"rate={rate} payments_per_second={report['payments_per_second']} "
        f"latency_ms={report['latency_ms']} payments={report['payments']} errors={report['errors']}"
    )
    assert report["passed"], report["verification"]
    return report


def measure_capacity(cluster, seconds=2):
    """Returns an upper estimate of the payments per second of a closed loop.

    It includes the payments that commit after `seconds`: on a slow core, the first ones of 1,000 connections
    can take that long, because they start together without routes, plans or cached pages.
    """
    report = run_bench(cluster, 0, seconds)
    committed_count = report["payments"]["acknowledged"] + report["payments"]["resolved_as_duplicate"]
    assert committed_count > 0
    return max(report["payments_per_second"], committed_count / (WARMUP_SECONDS + seconds))


def measure_rates(cluster, rate, seconds):
    """Returns the offered and committed payments per second of an open loop."""
    report = run_bench(cluster, rate, seconds)
    outcomes = "acknowledged", "resolved_as_duplicate", "refused", "unknown", "dropped"
    offered_count = sum(report["payments"][outcome] for outcome in outcomes)
    return offered_count / (WARMUP_SECONDS + seconds), report["payments_per_second"]


@pytest.mark.exclusive
def test_overload_on_two_cores_causes_no_eviction_or_failover(cluster):
    set_affinity(cluster, "", sorted(os.sched_getaffinity(0))[:2])
    with assert_no_eviction_or_failover(cluster):
        capacity = measure_capacity(cluster)
        assert measure_rates(cluster, OVERLOAD_FACTOR * capacity, seconds=4)[1] > 0


@pytest.mark.exclusive
def test_overload_causes_no_eviction_or_failover(cluster):
    set_affinity(cluster, "", {min(os.sched_getaffinity(0))})
    with assert_no_eviction_or_failover(cluster):
        capacity = measure_capacity(cluster)
        offered_rate = 0
        # The capacity is the highest rate of any run, because caches and placement improve under load.
        while offered_rate < OVERLOAD_FACTOR * capacity:
            offered_rate, committed_rate = measure_rates(cluster, 1.5 * OVERLOAD_FACTOR * capacity, seconds=4)
            assert offered_rate >= OVERLOAD_FACTOR * capacity
            assert committed_rate > 0
            capacity = max(capacity, committed_rate)


@pytest.mark.exclusive
@pytest.mark.parametrize("site", ["a", "b"])
def test_cpu_starvation_causes_no_eviction_or_failover(scenario, site):
    with assert_no_eviction_or_failover(scenario.cluster):
        with starve_processes(scenario.cluster, f"{site}."):
            since = time.monotonic()
            scenario.keep_fault()
            commit_count = len(scenario.get_acknowledged("a", since=since))
            sqlstates = scenario.get_write_sqlstates("a", since=since)
            scenario.cluster.log_event(f"starvation ends: commit_count={commit_count} sqlstates={sqlstates}")
        scenario.wait_for_commits(scenario.wait_for_primary())
    scenario.check_promises("a", "bc")
