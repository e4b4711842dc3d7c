"""Payments with figures on memory, disk space and data size."""

import time
from dataclasses import dataclass

from suite.faults import Fault
from suite.model import Report, Run, measure_disk_size
from suite.payments import compute_window_rates, measure_payments, run_preload, start_load
from suite.redoguard_system import RedoGuardSystem, get_redoguard_system

PRELOAD_MESSAGE_SIZE = 32_000
PRELOAD_RATE = 20_000
SURVIVING_SITES = ("b", "c")


def format_memory(system: RedoGuardSystem) -> str:
    return "/".join(str(size // 2**20) for size in system.measure_memory())


def measure_data_size(system: RedoGuardSystem) -> int:
    """Of the data files of site b."""
    return measure_disk_size(system.directory / "b.storage", "data-*")


def measure_memory(run: Run) -> Report:
    system = get_redoguard_system(run)
    report = measure_payments(run)
    report["figures"] |= {
        "rss_mib": format_memory(system),
        "data_mib": str(measure_data_size(system) // 2**20),
    }
    return report


def measure_idle_redo(run: Run) -> Report:
    """The growth of the primary's retained redo, without the seconds in which storage releases some."""
    cluster = get_redoguard_system(run).cluster
    samples = []
    for _ in range(int(run.duration) + 1):
        time.sleep(1)
        samples.append((time.monotonic(), cluster.get_status()["sites"]["a"]["retained_redo_bytes"]))
    steps = [(end[0] - start[0], end[1] - start[1]) for start, end in zip(samples, samples[1:])]
    durations, sizes = zip(*(step for step in steps if step[1] >= 0))
    return {"passed": True, "figures": {"redo_kib_s": f"{sum(sizes) / sum(durations) / 1024:.0f}"}}


def measure_sustained_load(run: Run) -> Report:
    """The peak memory after a quarter of the run and at its end differ if a process leaks."""
    system = run.system
    disk_sizes = []
    memory_samples = []
    with start_load(run) as load:
        for offset in (run.duration / 4, run.duration):
            load.sleep_until(offset)
            disk_sizes.append(measure_disk_size(system.directory))
            if isinstance(system, RedoGuardSystem):
                memory_samples.append(format_memory(system))
        report = load.wait_for_report()
    report["figures"] |= {
        "min_tps": str(min(compute_window_rates(report), default=0)),
        "disk_gb": ">".join(f"{size / 1e9:.0f}" for size in disk_sizes),
        "peak_gb": f"{report['usage']['peak_disk_bytes'] / 1e9:.0f}",
        "rss_mib": ">".join(memory_samples) or "-",
    }
    return report


@dataclass(frozen=True)
class TakeoverAtSize:
    """Stores `preload_size` bytes of payments, and then runs `fault`, which moves the primary to b."""

    preload_size: int
    fault: Fault

    def __call__(self, run: Run) -> Report:
        system = get_redoguard_system(run)
        preload_duration = self.preload_size / PRELOAD_MESSAGE_SIZE / PRELOAD_RATE
        options = f"--message-size {PRELOAD_MESSAGE_SIZE} --max-queue-delay 80s --recovery-timeout 80s"
        if self.preload_size:
            run_preload(run, PRELOAD_RATE, preload_duration, f"{options} --connections 256")
        system.wait_until_idle()
        # The peak memory must not include the buffers that the preload filled.
        system.cluster.run_dev("down")
        system.cluster.start_processes()
        system.warm_caches()
        system.wait_for_failover_target()
        report = self.fault(run)
        del report["figures"]["end_p99"]
        # The page writes after the load cause the peak, and a short verification would end before them.
        system.wait_for_checkpoints(SURVIVING_SITES)
        storage_sizes = system.read_peak_resident_sizes([f"{site}.storage" for site in SURVIVING_SITES])
        report["figures"] |= {
            "rss_mib": format_memory(system),
            "storage_mib": str(max(storage_sizes) // 2**20),
            "data_mib": str(measure_data_size(system) // 2**20),
        }
        return report
