import os
import threading
import time
from pathlib import Path

SECTOR_SIZE = 512
WRITTEN_SECTORS_INDEX = 6


class DiskMonitor(threading.Thread):
    """Samples the bytes written to the device of `directory` in each second from `start_time` on."""

    def __init__(self, directory: Path, start_time: float, duration: float) -> None:
        super().__init__(daemon=True)
        device = directory.stat().st_dev
        self.statistics_file = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        self.sample_times = [start_time + second for second in range(int(duration) + 1)]
        self.written_sizes: list[int] = []

    def run(self) -> None:
        # A file system in memory has no device.
        for sample_time in self.sample_times if self.statistics_file.exists() else []:
            time.sleep(max(sample_time - time.monotonic(), 0))
            sector_count = int(self.statistics_file.read_text().split()[WRITTEN_SECTORS_INDEX])
            self.written_sizes.append(sector_count * SECTOR_SIZE)

    def get_rates(self) -> list[int]:
        """In MB/s."""
        return [(end - start) // 10**6 for start, end in zip(self.written_sizes, self.written_sizes[1:])]
