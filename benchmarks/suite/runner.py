"""The command line and the sequence of runs that run_suite.py and measure_costs.py share."""

import argparse
import contextlib
import itertools
import json
import math
import os
import shutil
import signal
import tempfile
import time
import traceback
from dataclasses import dataclass
from pathlib import Path
from typing import Callable, ContextManager, Iterator

from harness import get_binary_path
from harness.ports import reserve_ports
from harness.postgres import DEBIAN_BIN_DIRECTORY

from suite.cases import CASES
from suite.disk_probe import probe_disk
from suite.model import DEFAULT_ACCOUNT_COUNT, Case, Report, Run, System
from suite.payments import get_measured_intervals, run_preload
from suite.postgresql_system import start_postgresql
from suite.redoguard_system import RedoGuardLauncher
from suite.usage_monitor import read_steal_time

# Redo appends are slower until segments are recycled, which begins after about this many payments.
WARMUP_PAYMENT_COUNT = 480_000
PRELOAD_RATE = 60_000
MIN_WARMUP, CLOSED_LOOP_WARMUP = 2, 10
CLOSED_LOOP_CONNECTION_COUNT = 1000
POSTGRESQL_CONNECTION_COUNT = 256
CASE_TABLES = [
    *(f"payments{suffix}" for suffix in ("", "_uuid", "_text", "_composite")),
    *(f"pgbench_{name}" for name in ("accounts", "branches", "tellers", "history")),
    *(f"{prefix}documents" for prefix in ("", "batch_", "purge_")),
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
            return self.system_name, self.case.shared_buffers, self.case.account_divisor
        return self.get_template_key(), self.case.cluster_options


def parse_request(label: str) -> Request:
    system_name, _, rest = label.rpartition(":")
    name, _, rest = rest.partition("@")
    rate, _, duration = rest.partition("x")
    if not rate.isdigit() or not (duration or "1").isdigit():
        raise argparse.ArgumentTypeError(f"expected [SYSTEM:]CASE@RATE[xSECONDS], got {label}")
    if name not in CASES:
        raise argparse.ArgumentTypeError(f"unknown case {name}; --help lists the cases")
    if system_name == "postgresql" and not CASES[name].runs_on_postgresql:
        raise argparse.ArgumentTypeError(f"the case {name} does not apply to PostgreSQL")
    return Request(label, system_name or "redoguard", CASES[name], int(rate), int(duration or 0) or None)


def reset_tables(system: System) -> None:
    with system.connect() as connection:
        connection.execute(f"DROP TABLE IF EXISTS {', '.join(CASE_TABLES)}")
    system.wait_until_idle()


def format_verdict(report: Report) -> str:
    if "error" in report:
        return f"ERROR {report['error']}"
    if report["passed"]:
        return "PASS"
    return f"FAIL lost={report.get('payments_lost')} errors={','.join(report.get('errors', []))}"


def format_summary(report: Report) -> str:
    words = [f"{name}={value}" for name, value in report["figures"].items()]
    words += [format_verdict(report), f"{report['wall_seconds']:.0f}s"]
    if report["steal_seconds"] >= 1:
        words.append(f"steal={report['steal_seconds']:.0f}s")
    return " ".join(words)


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
            return start_postgresql(
                arguments.postgresql_directory,
                arguments.data_directory,
                account_count,
                request.case.shared_buffers,
            )
        binary = arguments.binaries[request.system_name]
        directory = self.directory / request.system_name
        launcher = RedoGuardLauncher(binary, directory, self.base_port, arguments.cluster_options)
        use_count = sum(
            other.get_template_key() == request.get_template_key() for other in arguments.requests
        )
        uses_template = use_count > 1 and not arguments.memory_volumes and not request.case.has_site_d
        return launcher.start_system(request.case, account_count, uses_template)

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
            request.duration or arguments.duration or max(case.duration, arguments.min_duration),
            arguments.connections or connection_count,
            f"--accounts {account_count} {case.bench_options} {arguments.bench_options}",
            output_stem,
            account_count,
            arguments.max_disk_gb * 1e9,
            arguments.backup_directory or self.directory,
        )
        if arguments.rest and arguments.has_preload and not is_warm:
            options = "--connections 1500 --max-queue-delay 1s"
            run_preload(run, PRELOAD_RATE, WARMUP_PAYMENT_COUNT / PRELOAD_RATE, options)
            reset_tables(self.system)
        time.sleep(arguments.rest)
        return run

    def run_request(self, request: Request) -> Report:
        name = request.label.replace(":", "-")
        names = itertools.chain([name], (f"{name}.{number}" for number in itertools.count(2)))
        output_directory = self.arguments.output_directory
        output_stem = output_directory / next(
            name for name in names if not (output_directory / f"{name}.json").exists()
        )
        start_time, start_steal_time = time.monotonic(), read_steal_time()
        try:
            report = request.case.measure(self.prepare_run(request, output_stem))
            if self.arguments.series and "time_series" in report:
                print(format_series(report))
            if self.arguments.disk_probe:
                probe = probe_disk(self.directory)
                report["figures"]["probe"] = f"{probe['mb_per_second']:.0f}/{probe['p99_ms']:.1f}"
        except Exception as error:  # The remaining cases still run.
            Path(f"{output_stem}.error").write_text(traceback.format_exc())
            message = f"{type(error).__name__}: {' '.join(str(error).split()):.200}"
            report = {"passed": False, "figures": {}, "error": message}
        if self.system and (self.system.directory / "logs").exists():
            shutil.copytree(self.system.directory / "logs", f"{output_stem}.servers", dirs_exist_ok=True)
        if not report["passed"]:
            self.cluster_key = None
        report["wall_seconds"] = time.monotonic() - start_time
        report["steal_seconds"] = read_steal_time() - start_steal_time
        Path(f"{output_stem}.json").write_text(json.dumps(report))
        return report


def parse_binary(text: str) -> tuple[str, Path]:
    name, _, path = text.partition("=")
    if not name.replace(".", "").isalnum() or not Path(path).is_file():
        raise argparse.ArgumentTypeError(f"expected SYSTEM=PATH with an existing file, got {text}")
    return name, Path(path).resolve()


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, epilog=f"Cases: {', '.join(CASES)}.")
    add_argument = parser.add_argument
    add_argument("output_directory", type=Path, help="receives summary.txt and the reports and logs")
    add_argument(
        "requests",
        nargs="+",
        type=parse_request,
        metavar="[SYSTEM:]CASE@RATE[xSECONDS]",
        help="SYSTEM is postgresql or a name from --binary; rate 0 is a closed loop",
    )
    add_argument(
        "--binary",
        action="append",
        default=[],
        type=parse_binary,
        metavar="SYSTEM=PATH",
        help="the redoguard program that runs the servers of SYSTEM",
    )
    add_argument(
        "--baseline-binary",
        action="append",
        dest="binary",
        type=lambda path: parse_binary(f"baseline={path}"),
        metavar="PATH",
        help="the same as --binary baseline=PATH",
    )
    add_argument("--repeat", type=int, default=1, help="how often the whole list runs; default: %(default)s")
    add_argument("--shared-cluster", action="store_true", help="reuse a cluster where cases allow it")
    add_argument("--data-directory", type=Path, default=Path("/var/tmp"), help="default: %(default)s")
    add_argument(
        "--memory-volumes",
        metavar="SIZE",
        help="give each site a volume of that size in memory; the servers are then redoguard_memory",
    )
    add_argument("--backup-directory", type=Path, help="default: the data directory")
    add_argument("--max-disk-gb", type=float, default=math.inf, help="ends the load; default: %(default)s")
    add_argument("--disk-probe", action="store_true", help="measure durable appends for 2 s after each case")
    add_argument(
        "--postgresql-directory", type=Path, default=DEBIAN_BIN_DIRECTORY, help="default: %(default)s"
    )
    add_argument("--accounts", type=int, default=DEFAULT_ACCOUNT_COUNT, help="default: %(default)s")
    add_argument("--duration", type=float, help="measured seconds; default: the case's")
    add_argument("--warmup", type=float, help="seconds of load before the measured time")
    add_argument("--rest", type=float, default=0, help="idle seconds before each case; default: %(default)s")
    add_argument("--connections", type=int, help="default: from the case and the rate")
    add_argument("--series", action="store_true", help="also print commits:p99_ms for each 100 ms")
    add_argument("--bench-options", default="", help="further NAME VALUE pairs for `redoguard bench`")
    add_argument("--cluster-options", default="", help="further options of `redoguard dev up`")
    parser.set_defaults(min_duration=0, has_preload=True)
    return parser


def parse_arguments(parser: argparse.ArgumentParser) -> argparse.Namespace:
    arguments = parser.parse_args()
    binary = get_binary_path()
    if arguments.memory_volumes:
        binary = binary.with_name("redoguard_memory")
        os.environ["REDOGUARD_VOLUME_SIZE"] = arguments.memory_volumes
    arguments.binaries = {"redoguard": binary} | dict(arguments.binary)
    if arguments.repeat < 1:
        parser.error(f"--repeat={arguments.repeat}: expected at least 1")
    arguments.requests *= arguments.repeat
    for request in arguments.requests:
        if request.system_name not in (*arguments.binaries, "postgresql"):
            parser.error(f"{request.label} needs --binary {request.system_name}=PATH")
    return arguments


def run_requests(
    arguments: argparse.Namespace, format_report: Callable[[Report], str]
) -> Iterator[tuple[str, Report]]:
    """Yields the line and the report of each run, and appends the line to summary.txt."""
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    # Unwinding stops the cluster, whose processes are detached.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with reserve_ports() as base_port, tempfile.TemporaryDirectory(dir=arguments.data_directory) as directory:
        suite = Suite(arguments, Path(directory), base_port)
        with suite.system_stack, (arguments.output_directory / "summary.txt").open("a") as summary_file:
            for request in arguments.requests:
                report = suite.run_request(request)
                line = f"{request.label} {format_report(report)}"
                print(line, file=summary_file, flush=True)
                yield line, report
