"""Stops a process of redoguard_faulty at a request to storage; see src/testing/fault_injection/README.md."""

import re
from dataclasses import dataclass
from pathlib import Path

from harness import wait_until


@dataclass(frozen=True)
class PausePoint:
    """`phase` is "before" the request is sent or "after" it has succeeded, for the `count`-th `request`."""

    phase: str
    request: str
    count: int = 1

    def __str__(self) -> str:
        return f"{self.phase}-{self.request}-{self.count}"


class PausePoints:
    """The pause points of the processes that have `environment`."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(exist_ok=True)
        self.directory = directory
        self.environment = {"REDOGUARD_PAUSE_POINTS": str(directory)}

    def get_file(self, site: str, point: PausePoint) -> Path:
        return self.directory / f"{site}-{point.phase}-{point.request}"

    def enable_point(self, site: str, point: PausePoint) -> None:
        """Counts the requests to the storage of `site` from now on, and stops one process."""
        new_file = self.directory / "new"
        new_file.write_text(str(point.count))
        new_file.rename(self.get_file(site, point))

    def wait_for_pause(self, site: str, point: PausePoint) -> int:
        """Returns the identifier of the stopped process."""
        file = self.get_file(site, point)
        match = wait_until(
            lambda: re.fullmatch(r"0 (\d+)\n", file.read_text()), f"{point} on site {site}", interval=0.005
        )
        file.unlink()
        return int(match[1])
