"""Measures stalls of the machine, as evidence beside a failure. No verdict depends on it.

As a program, it measures until its standard input ends, and then prints the maxima.
"""

import os
import re
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Callable

BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build"
SAMPLE_SECONDS = 0.5
SLEEP_SECONDS = 0.01


def measure_fdatasync_milliseconds() -> float:
    time.sleep(SAMPLE_SECONDS)
    with tempfile.TemporaryFile(dir=BUILD_DIRECTORY, buffering=0) as file:
        start_time = time.monotonic()
        file.write(bytes(4096))
        os.fdatasync(file)
        return (time.monotonic() - start_time) * 1000


def measure_sleep_overshoot_milliseconds() -> float:
    start_time = time.monotonic()
    time.sleep(SLEEP_SECONDS)
    return (time.monotonic() - start_time - SLEEP_SECONDS) * 1000


def measure_rate(read_counter: Callable[[], float]) -> float:
    start_time, start_value = time.monotonic(), read_counter()
    time.sleep(SAMPLE_SECONDS)
    return (read_counter() - start_value) / (time.monotonic() - start_time)


def read_steal_seconds_per_core() -> float:
    tick_count = int(Path("/proc/stat").read_text().split()[8])
    return tick_count / os.sysconf("SC_CLK_TCK") / os.sysconf("SC_NPROCESSORS_ONLN")


def read_written_mebibytes() -> float:
    return int(re.findall(r"pgpgout (\d+)", Path("/proc/vmstat").read_text())[0]) / 1024


MEASUREMENTS: dict[str, Callable[[], float]] = {
    "fdatasync_ms": measure_fdatasync_milliseconds,
    "sleep_overshoot_ms": measure_sleep_overshoot_milliseconds,
    "steal_percent": lambda: 100 * measure_rate(read_steal_seconds_per_core),
    "disk_write_mib_per_s": lambda: measure_rate(read_written_mebibytes),
}


class MachineMonitor:
    """Repeats each of MEASUREMENTS in a thread until the process exits."""

    def __init__(self) -> None:
        BUILD_DIRECTORY.mkdir(exist_ok=True)
        self.initial_written_mebibytes = read_written_mebibytes()
        # Each sample has its start and end on the monotonic clock, and its value.
        self.samples: dict[str, list[tuple[float, float, float]]] = {name: [] for name in MEASUREMENTS}
        for name in MEASUREMENTS:
            threading.Thread(target=self.record_samples, args=[name], daemon=True).start()

    def record_samples(self, name: str) -> None:
        while True:
            start_time = time.monotonic()
            value = MEASUREMENTS[name]()
            self.samples[name].append((start_time, time.monotonic(), value))

    def format_maxima(self, start_time: float = 0, end_time: float = float("inf")) -> str:
        """Considers the samples that overlap the interval. The total counts from the monitor's start."""
        words = []
        for name, samples in self.samples.items():
            values = (value for start, end, value in samples if start <= end_time and end >= start_time)
            words.append(f"{name}={max(values, default=float('nan')):.0f}")
        total_mebibytes = read_written_mebibytes() - self.initial_written_mebibytes
        return f"machine maxima: {' '.join(words)}; total_disk_write_mib={total_mebibytes:.0f}"


if __name__ == "__main__":
    monitor = MachineMonitor()
    sys.stdin.read()
    print(monitor.format_maxima())
