#!/usr/bin/python3
"""Runs named benchmark cases on a fresh three-site cluster and prints one summary line per case."""

import argparse
import contextlib
import json
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterator

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

import numpy  # noqa: E402
from harness import get_binary_path, run_redoguard, wait_until  # noqa: E402
from harness.bench import RECORD_TYPE  # noqa: E402
from harness.ports import reserve_ports  # noqa: E402
from harness.program import get_clean_environment  # noqa: E402

Report = dict[str, Any]
Environment = dict[str, str]
ClusterAccess = tuple[Path, Environment]

# Redo appends are slower until segments are recycled, which begins after about this many payments.
WARMUP_PAYMENT_COUNT = 360_000
# Seconds that account loading and verification may add to a run.
OVERHEAD_TIMEOUT = 90


@dataclass(frozen=True)
class Case:
    bench_options: str = ""
    cluster_options: str = ""
    # Pairs of seconds after the warm-up and redoguard arguments.
    faults: tuple[tuple[float, str], ...] = ()
    duration: float = 5
    # By Little's law, the connections must cover rate * latency.
    rate_per_connection: int = 50


def make_failover_case(*commands: str) -> Case:
    """After a failover the synchronous standby is 30 ms away, so the same rate needs more connections."""
    return Case(faults=tuple((1, command) for command in commands), duration=11, rate_per_connection=20)


CASES = {
    "zipf": Case(),
    "uniform": Case("--distribution uniform"),
    "sustained": Case("--rotate-tables 10s", duration=600),
    "storage-killed": make_failover_case("dev kill a.storage"),
    "storage-paused": make_failover_case("dev pause a.storage"),
    "site-paused": Case(faults=((1, "dev pause a"), (11, "dev kill a")), duration=11, rate_per_connection=20),
    "site-cut": make_failover_case("dev link a b --cut", "dev link a c --cut"),
    "link-late": Case(faults=((1, "dev link a.4 b --rtt 300ms"),)),
    "instance-killed": Case(faults=((1, "dev kill a.2"),)),
    "applier-killed": Case(faults=((1, "dev kill a.4"),)),
    "late-instance-killed": Case(faults=((1, "dev link a.2 b --rtt 4s"), (3, "dev kill a.2")), duration=7),
    "instance-paused": Case(faults=((1, "dev pause a.2"), (4, "dev resume a.2"))),
    "receiver-killed": Case(faults=((1, "dev kill b.receiver"),)),
    "receiver-paused": Case(faults=((1, "dev pause b.receiver"),)),
    "standby-lost": Case(faults=((1, "dev kill b"), (5, "dev start b")), duration=10),
    "switchover": Case(faults=((1, "switchover --to b"),), duration=6),
    "uuid-keys": Case("--key uuid"),
    "text-keys": Case("--key text"),
    "composite-keys": Case("--key composite"),
    "increasing-keys": Case("--key increasing"),
    "hot-account": Case("--accounts 300 --distribution uniform --hot-account-share 0.45"),
    "moving-hot-set": Case("--hot-set-period 1s"),
    "interactive": Case("--style interactive"),
    "bursts": Case("--burst-factor 3 --burst-duration 1s --burst-period 4s", duration=8),
    "lookups": Case("--lookup-ratio 0.5"),
    "simple-protocol": Case("--style simple"),
    "small-messages": Case("--message-size 100"),
    "small-cache": Case("--distribution uniform", "--cache-size 128MiB"),
    "1-instance": Case(cluster_options="--instances 1"),
    "2-instances": Case(cluster_options="--instances 2"),
    "8-instances": Case(cluster_options="--instances 8"),
}


def run_command(command: str, directory: Path, environment: Environment) -> str:
    arguments = shlex.split(command)
    if arguments[0] == "dev":
        arguments += ["--directory", str(directory)]
    return run_redoguard(*arguments, environment=environment, timeout=30).stdout


@contextlib.contextmanager
def run_cluster(parent_directory: Path, options: str) -> Iterator[ClusterAccess]:
    with reserve_ports() as base_port, tempfile.TemporaryDirectory(dir=parent_directory) as temporary:
        directory = Path(temporary) / "cluster"
        try:
            run_command(f"dev up --base-port {base_port} {options}", directory, {})
            exports = shlex.split(run_command("dev env", directory, {}), comments=True)
            yield directory, dict(word.split("=", 1) for word in exports if "=" in word)
        finally:
            for site in "cba":
                run_redoguard("dev", "kill", site, "--directory", directory, check=False)
            run_redoguard("dev", "down", "--directory", directory, check=False)


def run_case(
    case: Case, rate: int, arguments: argparse.Namespace, report_file: Path, cluster: ClusterAccess | None
) -> Report:
    """A `rate` of 0 runs a closed loop. Without `cluster`, the case starts its own."""
    warmup = arguments.warmup or (min(WARMUP_PAYMENT_COUNT // rate, 20) if rate else 7)
    duration = arguments.duration or case.duration
    connection_count = arguments.connections or (max(rate // case.rate_per_connection, 64) if rate else 1000)
    thread_count = min(-(-rate // 10_000) if rate else 6, connection_count)
    log_file, record_file = report_file.with_suffix(".log"), report_file.with_suffix(".record")
    options = (
        f"bench --json --rate {rate} --warmup {warmup}s --duration {duration}s --threads {thread_count} "
        f"--connections {connection_count} {case.bench_options} {arguments.bench_options}"
    )
    with contextlib.ExitStack() as stack:
        directory, environment = cluster or stack.enter_context(
            run_cluster(arguments.data_directory, case.cluster_options)
        )
        process = subprocess.Popen(
            [str(get_binary_path()), *shlex.split(options), "--record", str(record_file)],
            env=get_clean_environment() | environment,
            stdout=stack.enter_context(report_file.open("w")),
            stderr=stack.enter_context(log_file.open("w")),
        )
        stack.callback(process.kill)
        wait_until(
            lambda: "load started" in log_file.read_text() or process.poll() is not None,
            "the start of the load",
            timeout=OVERHEAD_TIMEOUT,
        )
        measured_start_time = time.monotonic() + warmup
        for offset, command in case.faults:
            time.sleep(max(measured_start_time + offset - time.monotonic(), 0))
            run_command(command, directory, environment)
        process.wait(timeout=measured_start_time + duration + OVERHEAD_TIMEOUT - time.monotonic())
    if not report_file.read_text():
        raise RuntimeError(f"redoguard bench printed no report: {log_file.read_text()[-500:]}")
    report: Report = json.loads(report_file.read_text())
    record = numpy.fromfile(record_file, dtype=RECORD_TYPE)
    record_file.unlink()
    answer_times_us = record["latency_us"].astype(numpy.int64) - record["send_delay_us"]
    return report | {"longest_answer_ms": int(answer_times_us.max(initial=0)) // 1000}


def format_summary(report: Report) -> str:
    def join_values(values: list[float]) -> str:
        return "/".join(f"{value:.1f}" for value in values) or "-"

    latency = report["latency_ms"] or {}
    writers = [endpoint for endpoint in report["endpoints"] if endpoint["latency_ms"]]
    lags = [endpoint["standby_lag_ms"] for endpoint in report["endpoints"] if endpoint["standby_lag_ms"]]
    fields = {
        "payments/s": int(report["payments_per_second"]),
        "p50/p99/max_ms": join_values([latency[name] for name in ("p50", "p99", "max") if latency]),
        "gap_ms": round(report["longest_gap_ms"]),
        "endpoint_p99_ms": join_values([endpoint["latency_ms"]["p99"] for endpoint in writers]),
        "endpoint_gap_ms": join_values([endpoint["longest_gap_ms"] for endpoint in writers]),
        "lag_p99_ms": join_values([lag["p99"] for lag in lags]),
        "longest_answer_ms": report.get("longest_answer_ms"),
        **{name: report["payments"][name] for name in ("refused", "unknown", "dropped", "max_attempts")},
        "client_cores": report["client_cores"],
        "lost": report["payments_lost"],
        "passed": report["passed"],
    }
    if not report["passed"]:
        fields |= {"verification": report["verification"], "errors": report["errors"]}
    return " ".join(f"{name}={value}" for name, value in fields.items())


def format_series(report: Report) -> str:
    """Commits and p99 in milliseconds for each 100 ms after the warm-up."""
    return " ".join(
        f"{interval['committed']}:{(interval['latency_ms'] or {}).get('p99', 0):.0f}"
        for interval in report["time_series"]
        if interval["time_s"] >= report["warmup_s"]
    )


def parse_run(text: str) -> tuple[str, int]:
    name, _, rate = text.partition("@")
    if name not in CASES or not rate.isdigit():
        raise argparse.ArgumentTypeError(f"expected CASE@RATE with a case in {', '.join(CASES)}; got {text}")
    return name, int(rate)


def run_cases(arguments: argparse.Namespace, cluster: ClusterAccess | None) -> bool:
    failure_count = 0
    for name, rate in arguments.runs:
        label = f"{name}@{rate}"
        report_file = arguments.output_directory / f"{label}.json"
        try:
            report = run_case(CASES[name], rate, arguments, report_file, cluster)
        except (RuntimeError, OSError, subprocess.TimeoutExpired) as error:
            print(label, "failed:", error, flush=True)
            failure_count += 1
            continue
        if arguments.series:
            print(format_series(report))
        print(label, format_summary(report), flush=True)
        failure_count += not report["passed"]
    return failure_count == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"Cases: {', '.join(CASES)}.")
    parser.add_argument("output_directory", type=Path, help="receives CASE@RATE.json and CASE@RATE.log")
    parser.add_argument("runs", nargs="+", type=parse_run, metavar="CASE@RATE", help="rate 0: closed loop")
    parser.add_argument("--data-directory", type=Path, default=Path("/var/tmp"), help="default: %(default)s")
    parser.add_argument("--duration", type=int, help="measured seconds; default: the case's")
    parser.add_argument("--warmup", type=int, help="seconds; default: until redo is recycled, at most 20")
    parser.add_argument("--connections", type=int, help="default: from the rate, 1000 for a closed loop")
    parser.add_argument("--series", action="store_true", help="also print commits:p99_ms for each 100 ms")
    parser.add_argument("--bench-options", default="", help="further options of `redoguard bench`")
    parser.add_argument("--shared-cluster", action="store_true", help="run all cases on one default cluster")
    arguments = parser.parse_args()
    if arguments.shared_cluster and any(CASES[name].cluster_options for name, _ in arguments.runs):
        parser.error("--shared-cluster excludes the cases that change the cluster's configuration")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    # Unwinding stops the cluster, whose processes are detached.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    shared_cluster = run_cluster(arguments.data_directory, "") if arguments.shared_cluster else None
    with shared_cluster or contextlib.nullcontext() as cluster:
        return 0 if run_cases(arguments, cluster) else 1


if __name__ == "__main__":
    sys.exit(main())
