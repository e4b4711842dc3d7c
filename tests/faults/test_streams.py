"""Late, slow and orphaned redo threads, and the receiver."""

import mmap
import random
import statistics
import time
from pathlib import Path

import pytest

from faults.pause_points import PausePoint
from harness import wait_until

UNASSISTED = {"assisted_shipping": False}
DELAY = 0.3
MAX_MEMORY_GROWTH = 512 * 2**20
# kMaxStreamCount in src/common/base/identifiers.h. An SCN modulo this value is the index of its redo thread.
MAX_THREAD_COUNT = 8


def get_resident_sizes(scenario):
    processes = scenario.cluster.list_processes()
    return {
        name: int(Path(f"/proc/{processes[name]['pid']}/statm").read_text().split()[1]) * mmap.PAGESIZE
        for name in scenario.cluster.endpoints
    }


def assert_not_delayed(scenario, instances, is_shared):
    since = time.monotonic()
    scenario.wait_for_commits(*instances, count=30, is_shared=is_shared)
    for instance in instances:
        assert (
            scenario.get_median_latency(scenario.recorder.get_writer(instance, is_shared), since) < DELAY / 2
        )


def get_thread_latencies(scenario, thread, since, origin="a"):
    """The latencies of the commits in redo thread `thread`. A payment that needs a contended page is
    forwarded, so its thread may differ from the instance that received it.
    """
    return [
        payment.finish_time - payment.send_time
        for payment in scenario.get_acknowledged(origin, since=since)
        if payment.scn is not None and payment.scn % MAX_THREAD_COUNT == thread - 1
    ]


def runs_private_payments(scenario, number):
    """Whether the next 30 payments between the own accounts of instance `number` are in its redo thread."""
    since = time.monotonic()
    scenario.wait_for_commits(f"a.{number}", count=30, is_shared=False)
    writer = scenario.recorder.get_writer(f"a.{number}", is_shared=False)
    return all(
        payment.scn % MAX_THREAD_COUNT == number - 1
        for payment in scenario.get_acknowledged("a", since=since)
        if payment.writer == writer and payment.scn is not None
    )


def test_01_late_link_is_routed_around(scenario):
    initial_sizes = get_resident_sizes(scenario)
    for round_trip, duration in (("300ms", 2), ("30s", 35)):
        scenario.run_dev("link", "a.4", "b", "--rtt", round_trip)
        wait_until(lambda: scenario.get_shipper("b", 4) in {1, 2, 3}, "an assisting shipper")
        assert_not_delayed(scenario, scenario.get_instances("a"), is_shared=True)
        since = time.monotonic()
        scenario.keep_fault(duration)
        assert scenario.get_write_sqlstates("a", since=since) <= {"40001"}
        # A relay instance whose thread waits for a core is replaced. LateLinkTest checks the other case.
        assert scenario.get_shipper("b", 4) in {1, 2, 3}
        scenario.wait_for_current_reads("b")
    for name, size in get_resident_sizes(scenario).items():
        assert size - initial_sizes[name] < MAX_MEMORY_GROWTH, name
    scenario.run_dev("link", "a.4", "b", "--reset")
    wait_until(lambda: scenario.get_shipper("b", 4) == 4, "direct shipping", timeout=120)
    scenario.check_promises("a", "bc")


def test_02_failover_with_unassisted_late_link_loses_nothing(start_scenario):
    scenario = start_scenario(settings=UNASSISTED)
    # While the payment table has only a few leaves, all payments conflict and run on one instance.
    wait_until(lambda: runs_private_payments(scenario, 4), "a.4 to run its own payments")
    scenario.run_dev("link", "a.4", "b", "--rtt", "300ms")
    since = time.monotonic()
    assert_not_delayed(scenario, ["a.1", "a.2", "a.3"], is_shared=False)
    scenario.wait_for_commits("a.4", count=3)
    wait_until(lambda: len(get_thread_latencies(scenario, 4, since, "a.4")) >= 3, "3 commits in thread 4")
    assert min(get_thread_latencies(scenario, 4, since, "a.4")) >= DELAY
    # An instance that has forwarded a payment to a.4 gets the acknowledgement over its own, fast link.
    assert min(get_thread_latencies(scenario, 4, since)) >= DELAY / 2
    assert scenario.get_shipper("b", 4) == 4
    assert scenario.get_site_status("b")["apply_lag_ms"] >= DELAY / 2 * 1000
    scenario.run_dev("destroy", "a.storage")
    scenario.check_promises("b", "c")


@pytest.mark.parametrize("cause", ["link", "disk"])
def test_03_slow_redo_writes_of_one_instance_do_not_delay_others(start_scenario, cause):
    scenario = start_scenario(arguments=["--proxy-local-links"])
    since = time.monotonic()
    if cause == "link":
        scenario.run_dev("link", "a.4", "a.storage", "--rtt", "300ms")
    else:
        scenario.set_disk_faults("a", "slow-redo 4 300")
    assert_not_delayed(scenario, ["a.1", "a.2", "a.3"], is_shared=False)

    def is_drained_or_evicted():
        finish_times = [payment.finish_time for payment in scenario.get_acknowledged("a.4", since=since)]
        return time.monotonic() - max(finish_times, default=since) > 5 * DELAY

    wait_until(is_drained_or_evicted, "a.4 to stop committing")
    scenario.wait_for_commits("a.1", "a.2", "a.3")
    scenario.run_dev("link", "a.4", "a.storage", "--reset")
    scenario.set_disk_faults("a")
    scenario.check_promises("a", "bc")


def test_04_unsent_redo_survives_its_owner_and_its_adopter(start_scenario):
    scenario = start_scenario(settings=UNASSISTED)
    # At this bandwidth a frame takes hundreds of milliseconds, so the kill interrupts one.
    for standby in "bc":
        scenario.run_dev("link", "a.4", standby, "--bandwidth", "16KB")
    scenario.keep_fault(2)
    for instance in ("a.1", "a.2", "a.3"):
        scenario.run_dev("link", instance, "c", "--bandwidth", "64KB")
    scenario.run_dev("kill", "a.4")
    adopter = wait_until(
        lambda: {scenario.get_shipper("b", 4)} - {None, 4}, "an adopter", interval=0.01
    ).pop()
    scenario.run_dev("kill", f"a.{adopter}")
    survivors = set(scenario.get_instances("a")) - {"a.4", f"a.{adopter}"}
    for instance in scenario.get_instances("a"):
        for standby in "bc":
            scenario.run_dev("link", instance, standby, "--reset")
    scenario.wait_for_commits(*survivors)
    scenario.wait_for_current_reads("b", "c")
    scenario.run_dev("start", "a.4")
    scenario.wait_for_commits("a.4")
    scenario.run_dev("start", f"a.{adopter}")
    scenario.check_promises("a", "bc")


@pytest.mark.parametrize("fault, recovery", [("kill", "start"), ("pause", "resume")])
def test_05_receiver_is_replaced(start_scenario, fault, recovery):
    """The fault comes at random times. A small cache and a slow storage link lengthen every step of
    the receiver.
    """
    scenario = start_scenario(rate=1000, cache_size="16MiB", arguments=["--proxy-local-links"])
    scenario.run_dev("link", "b", "b.storage", "--rtt", "10ms")
    generator = random.Random(5)
    for _ in range(8):
        scenario.keep_fault(generator.uniform(0, 1))
        receiver = scenario.wait_for_receiver("b")
        scenario.run_dev(fault, receiver)
        wait_until(lambda: scenario.wait_for_receiver("b") != receiver, f"a successor of {receiver}")
        scenario.wait_for_commits("a", count=1)
        scenario.run_dev(recovery, receiver)
        scenario.wait_for_current_reads("b")
    scenario.check_promises("a", "bc")


@pytest.mark.parametrize("fault, recovery", [("kill", "start"), ("pause", "resume")])
@pytest.mark.parametrize("phase", ["before", "after"])
def test_05_receiver_is_replaced_at_each_step(start_scenario, phase, fault, recovery):
    """The receiver stops while redo is written for it, at a page write or at a checkpoint. The other
    requests are those of a successor that opens the threads and applies from the checkpoint, so a third
    instance takes over.
    """
    scenario = start_scenario(rate=1000, cache_size="16MiB", settings={"checkpoint_interval": "2s"})
    takeover_requests = ("OpenIngest", "ReadFrames", "ReadPages")
    for request in ("RenewIngest", "WritePages", "WriteCheckpoint", *takeover_requests):
        point = PausePoint(phase, request)
        process_names = scenario.get_process_names()
        scenario.pause_points.enable_point("b", point)
        receivers = [scenario.wait_for_receiver("b")] if request in takeover_requests else []
        for receiver in receivers:
            scenario.run_dev(fault, receiver)
        receivers.append(process_names[scenario.pause_points.wait_for_pause("b", point)])
        scenario.run_dev(fault, receivers[-1])
        wait_until(lambda: scenario.wait_for_receiver("b") not in receivers, f"a successor of {receivers}")
        scenario.wait_for_commits("a", count=1)
        for receiver in receivers:
            scenario.run_dev(recovery, receiver)
        scenario.wait_for_current_reads("b")
    scenario.check_promises("a", "bc")


def test_05_restarted_receiver_does_not_serve_an_older_commit_point(start_scenario):
    """Site c has one instance, so no surviving reader remembers its last commit point."""
    scenario = start_scenario(rate=1000, settings={"checkpoint_interval": "2s"})
    for _ in range(12):
        scenario.keep_fault(0.7)
        scenario.run_dev("kill", "c.1")
        scenario.run_dev("start", "c.1")
        scenario.wait_for_current_reads("c")
    scenario.run_dev("link", "a", "c", "--cut")
    scenario.run_dev("kill", "c.1")
    scenario.run_dev("start", "c.1")
    scenario.keep_fault(2)
    scenario.run_dev("link", "a", "c", "--reset")
    scenario.check_promises("a", "bc")


def test_10_evicted_instance_is_fenced_after_it_resumes(scenario):
    instances = scenario.get_instances("a")
    for instance in instances:
        scenario.run_dev("pause", instance)
        scenario.wait_for_commits(*set(instances) - {instance})
        scenario.run_dev("resume", instance)
        scenario.wait_for_commits(instance)
    scenario.check_promises("a", "bc")


def test_idle_cluster_writes_little_redo_and_its_lag_grows_only_when_cut_off(cluster):
    def get_lags_ms():
        site = cluster.get_status()["sites"]["b"]
        return [site["apply_lag_ms"], *(thread["transport_lag_ms"] for thread in site["threads"])]

    def get_redo_size():
        return cluster.get_status()["sites"]["a"]["retained_redo_bytes"]

    wait_until(lambda: None not in get_lags_ms(), "a commit point on site b")
    start_time, initial_size = time.monotonic(), get_redo_size()
    lags_ms = []
    while time.monotonic() - start_time < 3:
        lags_ms.append(max(get_lags_ms()))
    assert (get_redo_size() - initial_size) / (time.monotonic() - start_time) < 50 * 2**10
    assert statistics.median(lags_ms) < 100
    cluster.run_dev("link", "a", "b", "--cut")
    wait_until(lambda: min(get_lags_ms()) > 1000, "a growing lag on site b")
