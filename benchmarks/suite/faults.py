"""Payments through a fault."""

import shlex
from dataclasses import dataclass
from typing import Callable

from suite.model import Report, Run
from suite.payments import (
    INTERVALS_PER_SECOND,
    compute_window_rates,
    format_milliseconds,
    get_endpoint_reports,
    get_measured_intervals,
    start_load,
)
from suite.redoguard_system import get_redoguard_system

FULL_RATE_SHARE = 0.95
# The coordinator, which runs all payments under load.
BUSIEST_WRITER = "a.1"


def add_recovery_figures(report: Report, fault_offset: float) -> None:
    """`full_s` runs from the fault to the start of the first second after the gap at the offered rate."""
    gap_offset = report["longest_gap_start_monotonic_s"] - report["start_monotonic_s"] - report["warmup_s"]
    gap_end_offset = max(gap_offset + report["longest_gap_ms"] / 1000, fault_offset)
    offsets = [
        index / INTERVALS_PER_SECOND
        for index, rate in enumerate(compute_window_rates(report))
        if rate >= FULL_RATE_SHARE * report["target_rate"] and index / INTERVALS_PER_SECOND >= gap_end_offset
    ]
    last_intervals = get_measured_intervals(report)[-INTERVALS_PER_SECOND:]
    last_p99s = [interval["latency_ms"]["p99"] for interval in last_intervals if interval["latency_ms"]]
    report["figures"] |= {
        "full_s": f"{offsets[0] - fault_offset:.1f}" if offsets else "never",
        "end_p99": format_milliseconds(max(last_p99s)) if last_p99s else "-",
    }


def add_instance_figures(report: Report, _: str) -> None:
    del report["figures"]["full_s"], report["figures"]["end_p99"]
    instances = [instance for instance in get_endpoint_reports(report, "a") if instance["latency_ms"]]
    report["figures"] |= {
        "each_p99": format_milliseconds(*(instance["latency_ms"]["p99"] for instance in instances)),
        "gap": f"{max(instance['longest_gap_ms'] for instance in get_endpoint_reports(report, 'a')):.0f}",
    }


def add_survivor_figures(report: Report, target: str) -> None:
    survivors = [instance for instance in get_endpoint_reports(report, "a") if instance["name"] != target]
    report["figures"]["gap"] = f"{max(instance['longest_gap_ms'] for instance in survivors):.0f}"


def remove_recovery_time(report: Report, _: str) -> None:
    """For a fault that causes no gap, where the longest gap is unrelated to it."""
    del report["figures"]["full_s"]


def add_answer_figures(report: Report, _: str) -> None:
    del report["figures"]["lag"], report["figures"]["ms"]
    report["figures"]["answer_ms"] = format_milliseconds(
        report["longest_attempt_ms"], report["longest_first_answer_ms"]
    )


@dataclass(frozen=True)
class Fault:
    # Pairs of seconds after the warm-up and redoguard arguments. {target} is a primary instance. The step
    # "unsent SITE" records the age of the target's newest redo on that site.
    steps: tuple[tuple[float, str], ...]
    add_figures: Callable[[Report, str], None] | None = None
    targets_applier: bool = False
    moves_primary: bool = False

    def __call__(self, run: Run) -> Report:
        system = get_redoguard_system(run)
        cluster = system.cluster
        target = system.get_applier("a") if self.targets_applier else BUSIEST_WRITER
        # With all connections open in advance, the gap does not include the client's SCRAM.
        options = f"--standby-connections {run.connection_count // run.case.instance_count}"
        figures = {}
        with start_load(run, options if self.moves_primary else "") as load:
            for offset, step in self.steps:
                load.sleep_until(min(offset, run.duration))
                command, *arguments = shlex.split(step.format(target=target))
                if command == "unsent":
                    threads = cluster.get_status()["sites"][arguments[0]]["threads"]
                    figures["unsent_ms"] = f"{threads[int(target[2:]) - 1]['transport_lag_ms'] or 0:.0f}"
                elif command == "dev":
                    cluster.run_dev(*arguments)
                else:
                    cluster.run_command(command, *arguments)
            report = load.wait_for_report(reads_metrics=False)
        add_recovery_figures(report, max(self.steps[0][0], 0))
        if self.moves_primary:
            del report["figures"]["lag"]
        if self.add_figures:
            self.add_figures(report, target)
        report["figures"] |= figures
        return report
