"""Measures the disk without a database: one thread per site appends to a file and flushes it."""

import mmap
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy

SITE_COUNT = 3
# What a site appends in 1.2 ms at 120,000 payments/s.
APPEND_SIZE = 512 * 1024
PROBE_DURATION = 2


def append_blocks(file: Path) -> list[float]:
    """Returns the seconds that each durable append took."""
    descriptor = os.open(file, os.O_WRONLY | os.O_CREAT | os.O_DIRECT, 0o600)
    with open(descriptor, "wb", buffering=0) as output, mmap.mmap(-1, APPEND_SIZE) as aligned_block:
        aligned_block.write(os.urandom(APPEND_SIZE))
        times = [time.monotonic()]
        while times[-1] < times[0] + PROBE_DURATION:
            output.write(aligned_block)
            os.fdatasync(descriptor)
            times.append(time.monotonic())
    return [end - start for start, end in zip(times, times[1:])]


def probe_disk(parent_directory: Path) -> dict[str, float]:
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory, ThreadPoolExecutor() as executor:
        files = [Path(directory, str(index)) for index in range(SITE_COUNT)]
        durations = numpy.concatenate(list(executor.map(append_blocks, files)))
    return {
        "mb_per_second": len(durations) * APPEND_SIZE / (durations.sum() / SITE_COUNT) / 1e6,
        "p99_ms": float(numpy.percentile(durations, 99)) * 1000,
    }
