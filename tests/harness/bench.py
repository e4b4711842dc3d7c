import json
import signal
import subprocess
from pathlib import Path
from typing import Any, Iterable, Mapping, Sequence

import numpy
import numpy.typing

from harness.endpoint import Endpoint
from harness.program import get_binary_path, get_clean_environment
from harness.waiting import TIMEOUT_SCALE, wait_until

MAX_DURATION = 24 * 3600
# PaymentRecord in src/commands/bench/payment.h.
RECORD_TYPE = numpy.dtype(
    [
        ("payment_id", "<u8"),
        ("scheduled_time_ns", "<i8"),
        ("send_delay_us", "<u4"),
        ("latency_us", "<u4"),
        ("debtor_id", "<u4"),
        ("creditor_id", "<u4"),
        ("amount", "<u4"),
        ("generation", "<u2"),
        ("endpoint_index", "u1"),
        ("outcome", "u1"),
    ]
)


class BenchRun:
    """`redoguard bench` in the background, until finish_run or for `max_duration` seconds. Entering the
    context waits for the load to start.
    """

    def __init__(
        self,
        endpoints: Iterable[Endpoint],
        environment: Mapping[str, str],
        output_directory: Path,
        arguments: Sequence[object],
        max_duration: int = MAX_DURATION,
    ) -> None:
        self.endpoints = list(endpoints)
        self.log_file = output_directory / "bench.log"
        self.report_file = output_directory / "bench.json"
        self.record_file = output_directory / "bench.record"
        addresses = ",".join(endpoint.address for endpoint in self.endpoints)
        command = [
            get_binary_path(),
            "bench",
            "--endpoints",
            addresses,
            "--duration",
            f"{max_duration}s",
            "--json",
            "--record",
            self.record_file,
            *arguments,
        ]
        with self.log_file.open("w") as log, self.report_file.open("w") as report:
            self.process = subprocess.Popen(
                list(map(str, command)),
                env=get_clean_environment() | dict(environment),
                stdout=report,
                stderr=log,
                # As in run_redoguard. It also keeps a terminal's SIGINT away; a second one ends the process.
                start_new_session=True,
            )

    def __enter__(self) -> "BenchRun":
        try:
            wait_until(lambda: "load started" in self.read_log(), "the start of the load", timeout=600)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self.process.kill()
        self.process.wait()

    def read_log(self) -> str:
        """Raises if the process has ended."""
        log = self.log_file.read_text()
        if self.process.poll() is not None:
            raise RuntimeError(f"redoguard bench ended with exit status {self.process.returncode}\n{log}")
        return log

    def wait_for_progress(self, line_count: int = 2) -> None:
        """Waits for `line_count` further progress lines; two of them enclose a full second of load."""
        expected_count = self.read_log().count("payments/s") + line_count
        wait_until(lambda: self.read_log().count("payments/s") >= expected_count, "bench progress")

    def finish_run(self) -> dict[str, Any]:
        """Ends the load, waits for the verification and returns the JSON report."""
        self.process.send_signal(signal.SIGINT)
        self.process.wait(timeout=600 * TIMEOUT_SCALE)
        if not self.report_file.read_text():
            raise RuntimeError(f"redoguard bench printed no report\n{self.log_file.read_text()}")
        report: dict[str, Any] = json.loads(self.report_file.read_text())
        return report

    def read_record(self) -> numpy.typing.NDArray[numpy.void]:
        return numpy.fromfile(self.record_file, dtype=RECORD_TYPE)
