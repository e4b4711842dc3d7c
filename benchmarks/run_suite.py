#!/usr/bin/python3
"""Runs named benchmark cases on three sites and prints one summary line per case."""

import argparse
import contextlib
import itertools
import json
import shutil
import signal
import sys
import tempfile
import time
import traceback
from dataclasses import dataclass
from pathlib import Path
from typing import ContextManager

from suite.cases import CASES  # Importing the package makes `harness` importable.
from suite.model import Case, Report, Run, System
from suite.payments import get_measured_intervals, run_preload
from suite.postgresql_system import start_postgresql
from suite.redoguard_system import RedoGuardLauncher

from harness import get_binary_path
from harness.ports import reserve_ports
from harness.postgres import DEBIAN_BIN_DIRECTORY

SYSTEM_NAMES = ("redoguard", "baseline", "postgresql")
# Redo appends are slower until segments are recycled, which begins after about this many payments.
WARMUP_PAYMENT_COUNT = 480_000
PRELOAD_RATE = 60_000
MIN_WARMUP, CLOSED_LOOP_WARMUP = 2, 10
CLOSED_LOOP_CONNECTION_COUNT = 1000
POSTGRESQL_CONNECTION_COUNT = 256
CASE_TABLES = [
    *(f"payments{suffix}" for suffix in ("", "_uuid", "_text", "_composite")),
    *(f"pgbench_{name}" for name in ("accounts", "branches", "tellers", "history")),
    "batch_rows",
]


@dataclass(frozen=True)
class Request:
    label: str
    system_name: str
    case: Case
    rate: int
    duration: float | None

    def get_template_key(self) -> tuple[str, int, int]:
        return self.system_name, self.case.instance_count, self.case.account_divisor

    def get_cluster_key(self) -> object:
        """Cases with equal keys can run on one cluster."""
        if self.system_name == "postgresql":
            return self.system_name
        return self.get_template_key(), self.case.cluster_options


def parse_request(label: str) -> Request:
    system_name, _, rest = label.rpartition(":")
    name, _, rest = rest.partition("@")
    rate, _, duration = rest.partition("x")
    if (
        (system_name or "redoguard") not in SYSTEM_NAMES
        or not rate.isdigit()
        or not (duration or "1").isdigit()
    ):
        raise argparse.ArgumentTypeError(f"expected [baseline:|postgresql:]CASE@RATE[xSECONDS], got {label}")
    if name not in CASES:
        raise argparse.ArgumentTypeError(f"unknown case {name}; --help lists the cases")
    if system_name == "postgresql" and not CASES[name].runs_on_postgresql:
        raise argparse.ArgumentTypeError(f"the case {name} does not apply to PostgreSQL")
    return Request(label, system_name or "redoguard", CASES[name], int(rate), int(duration or 0) or None)


def reset_tables(system: System) -> None:
    with system.connect() as connection:
        connection.execute(f"DROP TABLE IF EXISTS {', '.join(CASE_TABLES)}")
    system.wait_until_idle()


def read_steal_time() -> float:
    """The seconds that all virtual CPUs have waited for their host."""
    return int(Path("/proc/stat").read_text().split()[8]) / 100


def format_summary(report: Report) -> str:
    figures = " ".join(f"{name}={value}" for name, value in report["figures"].items())
    if report["passed"]:
        return f"{figures} PASS"
    return f"{figures} FAIL lost={report.get('payments_lost')} errors={','.join(report.get('errors', []))}"


def format_series(report: Report) -> str:
    """Commits and p99 in milliseconds for each 100 ms after the warm-up."""
    return " ".join(
        f"{interval['committed']}:{(interval['latency_ms'] or {}).get('p99', 0):.0f}"
        for interval in get_measured_intervals(report)
    )


class Suite:
    def __init__(self, arguments: argparse.Namespace, directory: Path, base_port: int) -> None:
        self.arguments = arguments
        self.directory = directory
        self.base_port = base_port
        # Holds the running system; `cluster_key` is not None while the next case may use it.
        self.system_stack = contextlib.ExitStack()
        self.system: System | None = None
        self.cluster_key: object = None

    def start_system(self, request: Request) -> ContextManager[System]:
        arguments = self.arguments
        account_count = arguments.accounts // request.case.account_divisor
        if request.system_name == "postgresql":
            return start_postgresql(arguments.postgresql_directory, arguments.data_directory, account_count)
        binary = (
            arguments.baseline_binary.resolve() if request.system_name == "baseline" else get_binary_path()
        )
        directory = self.directory / request.system_name
        launcher = RedoGuardLauncher(binary, directory, self.base_port, arguments.cluster_options)
        use_count = sum(
            other.get_template_key() == request.get_template_key() for other in arguments.requests
        )
        return launcher.start_system(request.case, account_count, uses_template=use_count > 1)

    def prepare_run(self, request: Request, output_stem: Path) -> Run:
        arguments, case, rate = self.arguments, request.case, request.rate
        is_postgresql = request.system_name == "postgresql"
        can_share = case.can_share_cluster and (arguments.shared_cluster or is_postgresql)
        if self.system and can_share and self.cluster_key == request.get_cluster_key():
            is_warm = True
            reset_tables(self.system)
        else:
            is_warm = is_postgresql
            self.system = None
            self.system_stack.close()
            self.system = self.system_stack.enter_context(self.start_system(request))
        recycling_time = WARMUP_PAYMENT_COUNT // rate if rate else CLOSED_LOOP_WARMUP
        warmup = (
            MIN_WARMUP if is_warm or arguments.rest else max(min(recycling_time, case.max_warmup), MIN_WARMUP)
        )
        self.cluster_key = request.get_cluster_key() if can_share else None
        if is_postgresql:
            connection_count = min(
                case.connection_count or POSTGRESQL_CONNECTION_COUNT, POSTGRESQL_CONNECTION_COUNT
            )
        else:
            connection_count = case.connection_count or (
                max(rate // case.rate_per_connection, 64) if rate else CLOSED_LOOP_CONNECTION_COUNT
            )
        account_count = arguments.accounts // case.account_divisor
        run = Run(
            case,
            self.system,
            rate,
            warmup if arguments.warmup is None else arguments.warmup,
            request.duration or arguments.duration or case.duration,
            arguments.connections or connection_count,
            f"--accounts {account_count} {case.bench_options} {arguments.bench_options}",
            output_stem,
        )
        if arguments.rest and not is_warm:
            options = "--connections 1500 --max-queue-delay 1s"
            run_preload(run, PRELOAD_RATE, WARMUP_PAYMENT_COUNT / PRELOAD_RATE, options)
            reset_tables(self.system)
        time.sleep(arguments.rest)
        return run

    def run_request(self, request: Request) -> bool:
        """Prints the summary line, and returns whether the case passed its checks."""
        name = request.label.replace(":", "-")
        names = itertools.chain([name], (f"{name}.{number}" for number in itertools.count(2)))
        output_directory = self.arguments.output_directory
        output_stem = output_directory / next(
            name for name in names if not (output_directory / f"{name}.log").exists()
        )
        start_time, start_steal_time = time.monotonic(), read_steal_time()
        is_passed = False
        try:
            run = self.prepare_run(request, output_stem)
            report = request.case.measure(run)
            run.get_file(".json").write_text(json.dumps(report))
            if self.arguments.series and "time_series" in report:
                print(format_series(report))
            summary, is_passed = format_summary(report), report["passed"]
        except Exception as error:  # The remaining cases still run.
            Path(f"{output_stem}.error").write_text(traceback.format_exc())
            summary = f"ERROR {type(error).__name__}: {' '.join(str(error).split()):.200}"
        if self.system and (self.system.directory / "logs").exists():
            shutil.copytree(self.system.directory / "logs", f"{output_stem}.servers", dirs_exist_ok=True)
        if not is_passed:
            self.cluster_key = None
        steal_time = read_steal_time() - start_steal_time
        line = f"{request.label} {summary} {time.monotonic() - start_time:.0f}s"
        line += f" steal={steal_time:.0f}s" if steal_time >= 1 else ""
        print(line, flush=True)
        with (output_directory / "summary.txt").open("a") as file:
            print(line, file=file)
        return is_passed


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"Cases: {', '.join(CASES)}.")
    parser.add_argument("output_directory", type=Path, help="receives summary.txt and the reports and logs")
    parser.add_argument(
        "requests",
        nargs="+",
        type=parse_request,
        metavar="[SYSTEM:]CASE@RATE[xSECONDS]",
        help="SYSTEM is baseline or postgresql; rate 0 is a closed loop",
    )
    parser.add_argument("--shared-cluster", action="store_true", help="reuse a cluster where cases allow it")
    parser.add_argument("--data-directory", type=Path, default=Path("/var/tmp"), help="default: %(default)s")
    parser.add_argument("--baseline-binary", type=Path, help="the redoguard program of the system baseline")
    parser.add_argument(
        "--postgresql-directory", type=Path, default=DEBIAN_BIN_DIRECTORY, help="default: %(default)s"
    )
    parser.add_argument("--accounts", type=int, default=10_000_000, help="default: %(default)s")
    parser.add_argument("--duration", type=float, help="measured seconds; default: the case's")
    parser.add_argument("--warmup", type=float, help="seconds; default: 2 to 15")
    parser.add_argument(
        "--rest", type=float, default=0, help="idle seconds before each case, after a preload"
    )
    parser.add_argument("--connections", type=int, help="default: from the case and the rate")
    parser.add_argument("--series", action="store_true", help="also print commits:p99_ms for each 100 ms")
    parser.add_argument("--bench-options", default="", help="further NAME VALUE pairs for `redoguard bench`")
    parser.add_argument("--cluster-options", default="", help="further options of `redoguard dev up`")
    arguments = parser.parse_args()
    if not arguments.baseline_binary and any(
        request.system_name == "baseline" for request in arguments.requests
    ):
        parser.error("the system baseline needs --baseline-binary")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    # Unwinding stops the cluster, whose processes are detached.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with reserve_ports() as base_port, tempfile.TemporaryDirectory(dir=arguments.data_directory) as directory:
        suite = Suite(arguments, Path(directory), base_port)
        with suite.system_stack:
            results = [suite.run_request(request) for request in arguments.requests]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
