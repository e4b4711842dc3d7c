"""Runs `redoguard bench`."""

import contextlib
import dataclasses
import itertools
import json
import signal
import subprocess
import time
from typing import Iterable, Iterator, Mapping

from harness import Endpoint, get_binary_path, wait_until
from harness.program import get_clean_environment

from suite.model import Report, Run
from suite.usage_monitor import UsageMonitor

# Seconds that connecting, or the last answers and the verification, may take.
OVERHEAD_TIMEOUT = 90
INTERVALS_PER_SECOND = 10

# bench uses an existing table only if its primary key has this name.
ACCOUNT_KEY_COLUMN = "account_id bigint CONSTRAINT accounts_redoguard_bench_key PRIMARY KEY"
ACCOUNT_HOLDER = "Example Trading Company, 12 Harbour Road, GB29NWBK60161331926819"


def make_bench_command(endpoints: Iterable[Endpoint], options: str) -> list[str]:
    """Of a repeated option, the last value counts."""
    words = options.replace("=", " ").split()
    values = dict(zip(words[::2], words[1::2]))
    addresses = ",".join(endpoint.address for endpoint in endpoints)
    return [str(get_binary_path()), "bench", "--endpoints", addresses, *map("=".join, values.items())]


def load_tables(endpoints: Iterable[Endpoint], environment: Mapping[str, str], options: str) -> None:
    command = [*make_bench_command(endpoints, options), "--load-only"]
    result = subprocess.run(command, env=get_clean_environment() | dict(environment), capture_output=True)
    if result.returncode != 0:
        raise RuntimeError(f"loading the tables failed: {result.stderr[-300:].decode()}")


def recreate_accounts(run: Run, columns: str) -> None:
    """Loads the accounts again into a table that has `columns` after the key."""
    with run.system.connect() as connection:
        connection.execute(f"DROP TABLE accounts; CREATE TABLE accounts ({ACCOUNT_KEY_COLUMN}, {columns})")
    load_tables(run.system.get_endpoints("a"), run.system.environment, run.bench_options)


class PaymentLoad:
    def __init__(self, run: Run, process: subprocess.Popen[bytes], initial_redo_sizes: list[int]) -> None:
        self.run = run
        self.process = process
        self.measured_start_time = time.monotonic() + run.warmup
        self.end_time = self.measured_start_time + run.duration
        self.initial_redo_sizes = initial_redo_sizes
        self.usage_monitor = UsageMonitor(run, self.measured_start_time, self.end_load)
        self.usage_monitor.start()

    def end_load(self) -> None:
        self.end_time = time.monotonic()
        self.process.send_signal(signal.SIGINT)

    def sleep_until(self, offset: float) -> None:
        """`offset` is in seconds after the warm-up. Does not sleep past the end of the load."""
        time.sleep(max(min(self.measured_start_time + offset, self.end_time) - time.monotonic(), 0))

    def wait_for_report(self, reads_metrics: bool = True) -> Report:
        """`reads_metrics` requires that every instance of site a still answers."""
        self.process.wait(timeout=self.end_time + OVERHEAD_TIMEOUT + self.run.duration - time.monotonic())
        text = self.run.get_file(".json").read_text()
        if not text:
            raise RuntimeError(f"bench printed no report: {self.run.get_file('.log').read_text()[-300:]}")
        report: Report = json.loads(text)
        names = {endpoint.address: endpoint.name for endpoint in self.run.system.endpoints}
        for endpoint in report["endpoints"]:
            endpoint["name"] = names[endpoint["address"]]
        self.usage_monitor.join()
        report["usage"] = self.usage_monitor.usage
        report["is_polling"] = "REDOGUARD_BENCH_CORES" in self.run.system.environment
        final_redo_sizes = self.run.system.list_redo_sizes() if reads_metrics else []
        report["redo_bytes"] = [end - start for start, end in zip(self.initial_redo_sizes, final_redo_sizes)]
        report["figures"] = format_common_figures(report)
        return report


@contextlib.contextmanager
def start_load(run: Run, options: str = "", endpoints: list[Endpoint] | None = None) -> Iterator[PaymentLoad]:
    """Enters when the warm-up begins. `options` override those of the run."""
    system = run.system
    all_options = (
        f"--rate {run.rate} --warmup {round(run.warmup * 1000)}ms --duration {round(run.duration * 1000)}ms "
        f"--connections {run.connection_count} --standby-connections 0 --recovery-timeout 15s "
        f"{run.bench_options} {options}"
    )
    load_tables(system.get_endpoints("a"), system.environment, all_options)
    system.prepare_payment_tables()
    log_file = run.get_file(".log")
    initial_redo_sizes = system.list_redo_sizes()
    command = make_bench_command(endpoints or system.endpoints, all_options)
    with run.get_file(".json").open("w") as report, log_file.open("w") as log:
        process = subprocess.Popen(
            [*system.make_client_launcher(), *command, "--json"],
            env=get_clean_environment() | system.environment,
            stdout=report,
            stderr=log,
        )
    try:
        wait_until(
            lambda: "load started" in log_file.read_text() or process.poll() is not None,
            "the start of the load",
            timeout=OVERHEAD_TIMEOUT,
            interval=0.01,
        )
        # The schedule begins this long after the message.
        time.sleep(0.05)
        yield PaymentLoad(run, process, initial_redo_sizes)
    finally:
        process.kill()
        process.wait()


def format_milliseconds(*values: float) -> str:
    return "/".join(f"{value:.1f}" if value < 100 else f"{value:.0f}" for value in values) or "-"


def get_endpoint_reports(report: Report, site: str) -> list[Report]:
    return [endpoint for endpoint in report["endpoints"] if endpoint["name"].partition(".")[0] == site]


def list_worst_lags(report: Report) -> list[float]:
    """The highest lag p99 of each standby site that has samples."""
    lags_by_site = (
        [
            entry["standby_lag_ms"]["p99"]
            for entry in get_endpoint_reports(report, site)
            if entry["standby_lag_ms"]
        ]
        for site in "bc"
    )
    return [max(lags) for lags in lags_by_site if lags]


def format_common_figures(report: Report) -> dict[str, str]:
    latency = report["latency_ms"] or {}
    figures = {
        "tps": f"{report['payments_per_second']:.0f}",
        "ms": format_milliseconds(*(latency[name] for name in ("p50", "p99", "max") if latency)),
        "lag": format_milliseconds(*list_worst_lags(report)),
        "gap": f"{report['longest_gap_ms']:.0f}",
    }
    if report["usage"]["reached_disk_limit"]:
        figures["disk_limit_s"] = str(report["usage"]["seconds"])
    if disk_rates := [size // 10**6 for size in report["usage"]["written_bytes"]]:
        figures["disk"] = f"{sum(disk_rates) // len(disk_rates)}/{min(disk_rates)}"
    counts = report["payments"]
    return figures | {name: str(counts[name]) for name in ("refused", "dropped", "unknown") if counts[name]}


def get_measured_intervals(report: Report) -> list[Report]:
    return [interval for interval in report["time_series"] if interval["time_s"] >= report["warmup_s"]]


def compute_window_rates(report: Report) -> list[int]:
    """The commits in the second that begins with each interval after the warm-up."""
    counts = [interval["committed"] for interval in get_measured_intervals(report)]
    totals = [0, *itertools.accumulate(counts)]
    return [end - start for start, end in zip(totals, totals[INTERVALS_PER_SECOND:])]


def run_preload(run: Run, rate: int, duration: float, options: str) -> None:
    """Runs and verifies a load that is not measured."""
    preload = dataclasses.replace(
        run, output_stem=run.get_file(".preload"), rate=rate, warmup=0, duration=duration
    )
    with start_load(preload, options) as load:
        if not load.wait_for_report()["passed"]:
            raise RuntimeError(f"the preload failed its checks; see {preload.get_file('.log')}")


def add_load_figures(report: Report) -> None:
    figures = report["figures"]
    if report["lookups"]["count"]:
        latency = report["lookups"]["latency_ms"]
        figures["lookup_ms"] = format_milliseconds(latency["p50"], latency["p99"])
    if report["payments"]["max_attempts"] > 1:
        figures["attempts"] = str(report["payments"]["max_attempts"])
    if report["send_delay_ms"]:
        figures["send_p99"] = format_milliseconds(report["send_delay_ms"]["p99"])


def measure_payments(run: Run) -> Report:
    with start_load(run) as load:
        report = load.wait_for_report()
    add_load_figures(report)
    return report


def measure_wide_accounts(run: Run) -> Report:
    """Disables the table rotation, also that of measure_headline.py."""
    run = dataclasses.replace(run, bench_options=f"{run.bench_options} --rotate-tables 0s")
    recreate_accounts(run, f"balance bigint NOT NULL, holder text NOT NULL DEFAULT '{ACCOUNT_HOLDER}'")
    run.system.wait_until_idle()
    return measure_payments(run)


def measure_bursts(run: Run) -> Report:
    report = measure_payments(run)
    report["figures"]["peak"] = str(max(compute_window_rates(report), default=0))
    return report
