"""Steps the wall clock of a test's own processes with libfaketime. etcd does not use libc for it."""

import time
from pathlib import Path

from harness import Cluster, get_binary_path, wait_until


class WallClock:
    """The clock of the processes that start with `environment`."""

    def __init__(self, directory: Path) -> None:
        self._offset_file = directory / "clock-offset"
        self.environment = {
            # Only this program keeps libfaketime from changing its monotonic timers.
            "REDOGUARD_BINARY": str(get_binary_path().with_name("redoguard_faulty")),
            "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
            "FAKETIME_TIMESTAMP_FILE": str(self._offset_file),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
        self._write_offset(0)

    def set_offset(self, cluster: Cluster, offset_hours: int) -> None:
        """Returns once a.1 has the new time. Certificates are not valid yet if `offset_hours` is negative."""
        self._write_offset(offset_hours)

        def has_clock_stepped() -> bool:
            with cluster.connect("a.1") as connection:
                server_time: float = connection.execute("SELECT now()").fetchall()[0][0].timestamp()
            return round((server_time - time.time()) / 3600) == offset_hours

        wait_until(has_clock_stepped, "the clock step")

    def _write_offset(self, offset_hours: int) -> None:
        new_file = self._offset_file.with_suffix(".new")
        new_file.write_text(f"+{offset_hours}h")
        new_file.rename(self._offset_file)
