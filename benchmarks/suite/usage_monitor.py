"""Samples what the machine and the servers use during the measured time."""

import collections
import contextlib
import itertools
import json
import os
import threading
import time
from pathlib import Path
from typing import Callable

from suite.model import Report, Run, measure_disk_size

SECTOR_SIZE = 512
WRITTEN_SECTORS_INDEX = 6
RUN_QUEUE_INDEX = 1


def read_steal_time() -> float:
    """The seconds that all virtual CPUs have waited for their host."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def read_thread_times(process_ids: dict[str, int], field_index: int = 0) -> collections.Counter[str]:
    """Nanoseconds by "PROCESS/THREAD": of CPU time, or with RUN_QUEUE_INDEX of waiting for a core."""
    times: collections.Counter[str] = collections.Counter()
    for process_name, process_id in process_ids.items():
        for task in Path(f"/proc/{process_id}/task").glob("*"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                thread_name = (task / "comm").read_text().strip()
                fields = (task / "schedstat").read_text().split()
                times[f"{process_name}/{thread_name}"] += int(fields[field_index])
    return times


def read_volume_statistics(directory: Path) -> list[Report]:
    """The counters of each volume in memory; see src/testing/memory_volume/README.md."""
    return [json.loads(file.read_text()) for file in sorted(directory.glob("*.volume"))]


def compute_volume_latency(initial_volumes: list[Report], final_volumes: list[Report]) -> list[float]:
    """Upper bounds in milliseconds of the p50, p99 and p99.9 of the durable writes of sites a and b."""
    counts: collections.Counter[int] = collections.Counter()
    for initial, final in zip(initial_volumes, final_volumes[:2]):
        for index, (start, end) in enumerate(zip(*(v["durable_write_counts"] for v in (initial, final)))):
            counts[(index + 1) * final["bucket_us"]] += end - start
    totals = list(zip(counts, itertools.accumulate(counts.values())))
    return [
        next(limit / 1000 for limit, total in totals if total >= share * counts.total())
        for share in (0.5, 0.99, 0.999)
        if counts
    ]


class UsageMonitor(threading.Thread):
    """Calls `end_load` once if the system's files would exceed `run.max_disk_size` within two seconds."""

    def __init__(self, run: Run, start_time: float, end_load: Callable[[], None]) -> None:
        super().__init__(daemon=True)
        self.case_run = run
        self.start_time = start_time
        self.end_load = end_load
        self.usage: Report = {}

    def read_written_size(self) -> int:
        """0 for a file system in memory, which has no device."""
        if volumes := read_volume_statistics(self.case_run.system.directory):
            return sum(volume["written_bytes"] for volume in volumes)
        device = self.case_run.system.directory.stat().st_dev
        file = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        return int(file.read_text().split()[WRITTEN_SECTORS_INDEX]) * SECTOR_SIZE if file.exists() else 0

    def run(self) -> None:
        run = self.case_run
        process_ids, proxy_ids = run.system.list_process_ids(), run.system.list_proxy_process_ids()
        time.sleep(max(self.start_time - time.monotonic(), 0))
        initial_steal_time, initial_thread_times = read_steal_time(), read_thread_times(process_ids)
        initial_queue_times = read_thread_times(process_ids, RUN_QUEUE_INDEX)
        initial_proxy_time = read_thread_times(proxy_ids).total()
        initial_volumes = read_volume_statistics(run.system.directory)
        written_sizes, disk_sizes = [self.read_written_size()], [measure_disk_size(run.system.directory)]
        has_reached_limit = False
        while len(disk_sizes) <= run.duration and not has_reached_limit:
            time.sleep(max(self.start_time + len(disk_sizes) - time.monotonic(), 0))
            written_sizes.append(self.read_written_size())
            disk_sizes.append(measure_disk_size(run.system.directory))
            has_reached_limit = disk_sizes[-1] + 2 * (disk_sizes[-1] - disk_sizes[-2]) > run.max_disk_size
        if has_reached_limit:
            self.end_load()
        self.usage = {
            "seconds": len(disk_sizes) - 1,
            "steal_seconds": read_steal_time() - initial_steal_time,
            "thread_nanoseconds": dict(read_thread_times(process_ids) - initial_thread_times),
            "run_queue_nanoseconds": dict(
                read_thread_times(process_ids, RUN_QUEUE_INDEX) - initial_queue_times
            ),
            "proxy_nanoseconds": read_thread_times(proxy_ids).total() - initial_proxy_time,
            "volume_latency_ms": compute_volume_latency(
                initial_volumes, read_volume_statistics(run.system.directory)
            ),
            "written_bytes": [end - start for start, end in zip(written_sizes, written_sizes[1:]) if end],
            "peak_disk_bytes": max(disk_sizes),
            "reached_disk_limit": has_reached_limit,
        }
