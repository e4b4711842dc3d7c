"""Samples what the machine and the servers use during the measured time."""

import collections
import contextlib
import os
import threading
import time
from pathlib import Path
from typing import Callable

from suite.model import Report, Run, measure_disk_size

SECTOR_SIZE = 512
WRITTEN_SECTORS_INDEX = 6


def read_steal_time() -> float:
    """The seconds that all virtual CPUs have waited for their host."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def read_thread_times(process_ids: dict[str, int]) -> collections.Counter[str]:
    """Nanoseconds of CPU time by "PROCESS/THREAD"."""
    times: collections.Counter[str] = collections.Counter()
    for process_name, process_id in process_ids.items():
        for task in Path(f"/proc/{process_id}/task").glob("*"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                thread_name = (task / "comm").read_text().strip()
                times[f"{process_name}/{thread_name}"] += int((task / "schedstat").read_text().split()[0])
    return times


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
        device = self.case_run.system.directory.stat().st_dev
        file = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        return int(file.read_text().split()[WRITTEN_SECTORS_INDEX]) * SECTOR_SIZE if file.exists() else 0

    def run(self) -> None:
        run = self.case_run
        process_ids = run.system.list_process_ids()
        time.sleep(max(self.start_time - time.monotonic(), 0))
        initial_steal_time, initial_thread_times = read_steal_time(), read_thread_times(process_ids)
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
            "written_bytes": [end - start for start, end in zip(written_sizes, written_sizes[1:]) if end],
            "peak_disk_bytes": max(disk_sizes),
            "reached_disk_limit": has_reached_limit,
        }
