"""Stops a process of redoguard_faulty at a request to storage; see src/testing/fault_injection/README.md."""

import contextlib
import os
import re
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterator

from harness import Cluster, get_binary_path, wait_until
from harness.program import get_clean_environment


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

    def wait_for_pause(
        self, site: str, point: PausePoint, process: subprocess.Popen[Any] | None = None
    ) -> int:
        """Returns the identifier of the stopped process. Raises ChildProcessError once `process` exits."""
        file = self.get_file(site, point)

        def match_paused_pid() -> re.Match[str] | None:
            if process and process.poll() is not None:
                raise ChildProcessError(
                    f"{process.args!r}: exit status {process.returncode} without a pause at {point}"
                )
            return re.fullmatch(r"0 (\d+)\n", file.read_text())

        match = wait_until(match_paused_pid, f"{point} on site {site}", interval=0.005)
        file.unlink()
        return int(match[1])


@contextlib.contextmanager
def pause_command(
    cluster: Cluster, site: str, point: PausePoint, *arguments: object
) -> Iterator[subprocess.Popen[bytes]]:
    """Yields the command's process once it has stopped at `point`, and kills it afterwards."""
    pause_points = PausePoints(cluster.directory / "command-pause-points")
    pause_points.enable_point(site, point)
    environment = get_clean_environment() | cluster.environment | pause_points.environment
    command = [str(get_binary_path().with_name("redoguard_faulty")), *map(str, arguments)]
    cluster.log_event(f"{' '.join(command[1:])} until {point}")
    with (
        tempfile.NamedTemporaryFile(dir=pause_points.directory) as output_file,
        subprocess.Popen(command, env=environment, stdout=output_file, stderr=output_file) as process,
    ):
        try:
            pause_points.wait_for_pause(site, point, process)
            os.waitid(os.P_PID, process.pid, os.WSTOPPED)
            yield process
        except Exception as error:
            error.add_note(f"output of {arguments[0]}:\n{Path(output_file.name).read_text(errors='replace')}")
            raise
        finally:
            process.kill()
