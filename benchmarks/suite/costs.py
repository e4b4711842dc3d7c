"""The lines of measure_costs.py and measure_headline.py: limits, CPU time and disk bytes per payment."""

import argparse
import collections
import re
import sys

from suite.model import Report
from suite.payments import format_milliseconds, list_worst_lags
from suite.runner import format_verdict, run_requests

MAX_LATENCY_P99_MS, MAX_LAG_P99_MS = 10, 100
BUSIEST_THREAD_COUNT = 8
# The line has the first two in another form. All are in the JSON report.
OMITTED_FIGURES = ("tps", "ms", "gap", "disk", "send_p99")


def has_met_limits(report: Report) -> bool:
    lags = list_worst_lags(report)
    return (
        bool(report["rate_met"])
        and not report["usage"]["reached_disk_limit"]
        and report["latency_ms"]["p99"] <= MAX_LATENCY_P99_MS
        and len(lags) == 2
        and max(lags) <= MAX_LAG_P99_MS
    )


def compute_thread_costs(report: Report) -> dict[str, float]:
    """Microseconds per payment by "PROCESS/THREAD"."""
    payment_count = report["payments_per_second"] * report["usage"]["seconds"]
    return {name: time / 1000 / payment_count for name, time in report["usage"]["thread_nanoseconds"].items()}


def format_costs(report: Report) -> list[str]:
    usage, costs = report["usage"], compute_thread_costs(report)
    words = [f"steal={usage['steal_seconds']:.1f}"]
    if costs:
        writer_cost = max(cost for name, cost in costs.items() if name.endswith("/writer"))
        words.append(f"cpu={writer_cost:.1f}/{sum(costs.values()):.0f}{'*' if report['is_polling'] else ''}")
    if written_sizes := usage["written_bytes"]:
        words.append(f"{sum(written_sizes) / usage['seconds'] / report['payments_per_second'] / 1000:.1f}KB")
    if volume_latency := usage["volume_latency_ms"]:
        words.append("memory_volume=" + "/".join(f"{value:.2f}" for value in volume_latency) + "ms")
    if len(redo_sizes := report["redo_bytes"]) > 1:
        words.append("/".join(f"{100 * size / sum(redo_sizes):.0f}" for size in redo_sizes) + "%")
    return words


def has_payment_costs(report: Report) -> bool:
    return "gap" in report["figures"] and bool(report["payments_per_second"] and report["usage"]["seconds"])


def format_line(report: Report) -> str:
    words = [f"{name}={value}" for name, value in report["figures"].items()]
    if has_payment_costs(report) and (latency := report["latency_ms"]):
        words = [
            f"{report['payments_per_second']:.0f}/s",
            format_milliseconds(latency["p50"], latency["p99"]) + "ms",
            *(word for word in words if word.partition("=")[0] not in OMITTED_FIGURES),
            *format_costs(report),
        ]
        if report["target_rate"]:
            words.append("MET" if has_met_limits(report) else "MISSED")
    else:
        words.append(f"steal={report['steal_seconds']:.1f}")
    return " ".join([*words, format_verdict(report)])


def format_threads(report: Report) -> str:
    """Microseconds per payment of each kind of thread on each site, and the load of the busiest threads."""
    costs = compute_thread_costs(report)
    costs_by_kind: dict[str, dict[str, float]] = collections.defaultdict(lambda: dict.fromkeys("abc", 0.0))
    for name, cost in costs.items():
        costs_by_kind[re.sub(r"-\d+$", "-*", name.partition("/")[2])][name[0]] += cost
    words = [
        f"{kind}={'/'.join(f'{cost:.1f}' for cost in site_costs.values())}"
        for kind, site_costs in sorted(costs_by_kind.items(), key=lambda entry: -sum(entry[1].values()))
        if sum(site_costs.values()) >= 0.005 * sum(costs.values())
    ]
    busiest_names = sorted(costs, key=lambda name: -costs[name])[:BUSIEST_THREAD_COUNT]
    usage = report["usage"]
    for name in busiest_names:
        times = (usage[key].get(name, 0) for key in ("thread_nanoseconds", "run_queue_nanoseconds"))
        words.append(f"{name}=" + "+".join(f"{time / usage['seconds'] / 1e7:.0f}" for time in times) + "%")
    words.append(f"proxy_cores={usage['proxy_nanoseconds'] / usage['seconds'] / 1e9:.2f}")
    return "  " + " ".join([*words, f"client_cores={report['client_cores']}"])


def print_costs(arguments: argparse.Namespace, shows_threads: bool) -> bool:
    """Runs the requests of `arguments`. Returns whether all results were correct."""
    lines = []
    is_passed = True
    for line, report in run_requests(arguments, format_line):
        print(f"finished in {report['wall_seconds']:.0f} s: {line}", file=sys.stderr, flush=True)
        lines += [line, format_threads(report)] if shows_threads and has_payment_costs(report) else [line]
        is_passed &= report["passed"]
    print(*lines, sep="\n")
    return is_passed
