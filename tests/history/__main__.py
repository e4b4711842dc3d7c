"""Records and checks a client history on any cluster, given only its endpoints and the PG* variables."""

import argparse
import collections
import contextlib
import datetime
import json
import os
import shlex
import signal
import sys
import threading
from pathlib import Path

from harness.bench import BenchRun
from harness.endpoint import parse_endpoints
from history.analysis import Expectations
from history.bench_record import check_combined_history, load_bench_record, read_bench_record
from history.checks import format_violations
from history.model import LossReport, load_history
from history.recorder import Recorder


def record_history(arguments: argparse.Namespace) -> int:
    endpoints = [endpoint for site in arguments.site for endpoint in parse_endpoints(*site.split("=", 1))]
    environment = {name: value for name, value in os.environ.items() if name.startswith("PG")}
    arguments.directory.mkdir(parents=True)
    stop_event = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: stop_event.set())
    with contextlib.ExitStack() as stack:
        bench = None
        if arguments.bench:
            bench = BenchRun(endpoints, environment, arguments.directory, shlex.split(arguments.bench))
            stack.enter_context(bench)
        recorder = Recorder(
            endpoints, environment, arguments.seed, has_scn_functions=not arguments.postgresql
        )
        stack.enter_context(recorder)
        print("recording", flush=True)
        stop_event.wait(arguments.duration)
        recorder.finish_history().save_history(arguments.directory / "history.json")
        if bench:
            bench.finish_run()
            read_bench_record(bench, recorder).save_record(arguments.directory / "bench.npz")
    return 0


def check_recorded_history(arguments: argparse.Namespace) -> int:
    history = load_history(arguments.directory / "history.json")
    bench_file = arguments.directory / "bench.npz"
    record = load_bench_record(bench_file) if bench_file.exists() else None
    report = json.loads((arguments.directory / "bench.json").read_text()) if record else None
    expectations = Expectations(arguments.promotions, allowed_sqlstates=set(arguments.allow_sqlstate))
    if arguments.loss:
        site, scn, time_text = arguments.loss
        cut_time = datetime.datetime.fromisoformat(time_text).timestamp() - history.wall_clock_offset
        expectations.loss_report = LossReport(site, int(scn), cut_time)
    counts = collections.Counter(f"{payment.outcome} on {payment.site}" for payment in history.payments)
    counts.update(f"reads on {read.site}" for read in history.reads)
    counts["bench payments"] = len(record.payments) if record else 0
    print(", ".join(f"{count} {name}" for name, count in sorted(counts.items())))
    violations = check_combined_history(history, record, report, expectations)
    if not history.reads or not history.final_payments:
        violations["empty_history"] = ["no read succeeded or no payment is stored"]
    print(format_violations(violations) or "no violation")
    return 1 if violations else 0


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="scripts/check-history", description=__doc__)
    commands = parser.add_subparsers(required=True)
    record = commands.add_parser(
        "record", help="run clients until --duration or SIGINT, and save their history"
    )
    record.set_defaults(action=record_history)
    record.add_argument("directory", type=Path, help="a new directory for the history")
    record.add_argument("--site", action="append", required=True, metavar="NAME=HOST:PORT,...")
    record.add_argument("--duration", type=float, default=60, metavar="SECONDS")
    record.add_argument("--seed", type=int, default=1)
    record.add_argument(
        "--bench", metavar="OPTIONS", help="also run redoguard bench, as in --bench='--rate 60000'"
    )
    record.add_argument(
        "--postgresql", action="store_true", help="do not use SCN functions or max_standby_lag"
    )
    check = commands.add_parser("check", help="check a saved history; the exit status is 1 after a violation")
    check.set_defaults(action=check_recorded_history)
    check.add_argument("directory", type=Path)
    check.add_argument(
        "--promotions", type=int, default=0, help="the number of promotions during the history"
    )
    check.add_argument(
        "--loss", nargs=3, metavar=("SITE", "SCN", "TIME"), help="the report of a forced promotion"
    )
    check.add_argument(
        "--allow-sqlstate", action="append", default=[], help="such as 53100 if a disk was full"
    )
    return parser


if __name__ == "__main__":
    parsed_arguments = create_parser().parse_args()
    sys.exit(parsed_arguments.action(parsed_arguments))
