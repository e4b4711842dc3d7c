"""A pytest plugin that explains each failure in the last lines of the output. .ci/run repeats those lines."""

import re
import time
from pathlib import Path
from typing import Any, Generator

import pytest

from harness.machine_monitor import MachineMonitor

# A lapse of the write lease appears only at the level info.
WARNING_PREFIX = "warning |error |critical |info (?:acquired the write lease|moved the etcd leader)"
SERVER_WARNING = re.compile(rf"^\S+T(\S+)Z ((?:{WARNING_PREFIX}).*)$", re.MULTILINE)
SOURCE_LOCATION = re.compile(r"^tests/(\S+\.py:\d+):", re.MULTILINE)
EXCEPTION_LINE = re.compile(r"^E +(\S.*)$", re.MULTILINE)
MAX_FAILURE_COUNT = 10
# The failures share these lines, for each of the exception, the events and the warnings.
SECTION_LINE_COUNT = 24
MAX_LINE_LENGTH = 400


def list_server_warnings(output_directories: list[Path]) -> list[str]:
    """The warnings, errors, lease acquisitions and etcd leader transfers of all servers, ordered by time."""
    matches = (
        (match[0], f"{match[1]} {log.stem} {match[2]}")
        for directory in output_directories
        for log in directory.glob("*/logs/*.log")
        for match in SERVER_WARNING.finditer(log.read_text(errors="replace"))
    )
    return [line for _, line in sorted(matches)]


class FailureSummary:
    """Workers of pytest-xdist attach evidence to their reports, and the controller prints it."""

    def __init__(self, config: pytest.Config, output_directories: list[Path]) -> None:
        """The caller keeps `output_directories` equal to the directories of the active fixtures."""
        self.output_directories = output_directories
        self.monitor = None if hasattr(config, "workerinput") else MachineMonitor()
        self.failed_reports: list[pytest.TestReport] = []
        self.test_start_time = 0.0

    def pytest_runtest_logstart(self) -> None:
        self.test_start_time = time.monotonic()

    @pytest.hookimpl(hookwrapper=True)
    def pytest_runtest_makereport(self) -> Generator[None, Any, None]:
        report = (yield).get_result()
        if report.failed:
            report.time_interval = (self.test_start_time, time.monotonic())
            report.server_warnings = list_server_warnings(self.output_directories)[-SECTION_LINE_COUNT:]

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        if report.failed:
            self.failed_reports.append(report)

    def pytest_unconfigure(self) -> None:
        if not self.monitor or not self.failed_reports:
            return
        reports = self.failed_reports[:MAX_FAILURE_COUNT]
        print(f"== failure summary: {len(reports)} of {len(self.failed_reports)}")
        for report in reports:
            for line in format_failure(report, self.monitor, SECTION_LINE_COUNT // len(reports)):
                print(line[:MAX_LINE_LENGTH])
        print("== end of failure summary")


def format_failure(report: pytest.TestReport, monitor: MachineMonitor, section_line_count: int) -> list[str]:
    """The report of a crashed worker has neither a traceback nor the attached evidence."""
    exception_lines = EXCEPTION_LINE.findall(report.longreprtext) or report.longreprtext.splitlines()
    if len(exception_lines) > section_line_count:
        # The first line names the exception, and the output of a command ends with its error.
        del exception_lines[section_line_count // 2:-(section_line_count // 2)]
    return [
        f"FAILED {report.nodeid} ({report.when})",
        f"  traceback: {' > '.join(SOURCE_LOCATION.findall(report.longreprtext))}",
        *(f"  exception: {line}" for line in exception_lines),
        *(f"  event: {line}" for line in report.capstdout.splitlines()[-section_line_count:]),
        *(f"  server: {line}" for line in getattr(report, "server_warnings", [])[-section_line_count:]),
        f"  {monitor.format_maxima(*getattr(report, 'time_interval', ()))}",
    ]
