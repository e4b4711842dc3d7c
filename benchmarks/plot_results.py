#!/usr/bin/python3
"""Plots reports of `redoguard bench --json`."""

import argparse
import json
import math
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure
from matplotlib.ticker import NullFormatter, StrMethodFormatter

Report = dict[str, Any]
SERIES_INTERVAL = 0.1
GRID_COLUMN_COUNT = 3


def load_series(text: str) -> tuple[str, list[Report]]:
    label, separator, files = text.rpartition("=")
    if not separator:
        raise argparse.ArgumentTypeError(f"expected LABEL=FILE[,FILE...], got {text}")
    return label, [json.loads(Path(file).read_text()) for file in files.split(",")]


def plot_latency(series: list[tuple[str, list[Report]]]) -> Figure:
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    axes = figure.subplots()
    for index, (label, reports) in enumerate(series):
        reports = sorted(reports, key=lambda report: report["target_rate"] or math.inf)
        throughputs = [report["payments_per_second"] for report in reports]
        for percentile, style in (("p99", "o-"), ("p50", ".:")):
            latencies = [report["latency_ms"][percentile] for report in reports]
            axes.plot(throughputs, latencies, style, color=f"C{index}", label=f"{label}, {percentile}")
    axes.set(xlabel="acknowledged payments/s", ylabel="latency from the scheduled start (ms)", yscale="log")
    axes.set_xlim(left=0)
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter(StrMethodFormatter("{x:,g}"))
    axes.grid(alpha=0.3)
    axes.legend(loc="upper center", bbox_to_anchor=(0.5, -0.15), ncols=3, fontsize="small")
    return figure


def plot_timeline(series: list[tuple[str, list[Report]]]) -> Figure:
    figure = Figure(figsize=(11, 0.5 + 2 * len(series)), layout="constrained")
    rows = figure.subplots(len(series), 2, squeeze=False)
    for (throughput_axes, latency_axes), (label, reports) in zip(rows, series):
        for report in reports:
            intervals = report["time_series"]
            times = [interval["time_s"] for interval in intervals]
            throughputs = [interval["committed"] / SERIES_INTERVAL for interval in intervals]
            latencies = [(interval["latency_ms"] or {}).get("p99", math.nan) for interval in intervals]
            throughput_axes.step(times, throughputs, where="post", linewidth=1)
            latency_axes.step(times, latencies, where="post", linewidth=1)
        longest_gap = max(report["longest_gap_ms"] for report in reports)
        throughput_axes.set_title(f"{label}: longest gap {longest_gap:,.0f} ms", loc="left")
        throughput_axes.set(ylabel="payments/s", ylim=(0, None))
        latency_axes.set(ylabel="p99 per 100 ms (ms)", yscale="log", ylim=(1, None))
        for axes in (throughput_axes, latency_axes):
            axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,g}"))
            axes.yaxis.set_minor_formatter(NullFormatter())
            axes.grid(alpha=0.3)
    for axes in rows[-1]:
        axes.set_xlabel("seconds")
    return figure


def plot_throughput(series: list[tuple[str, list[Report]]]) -> Figure:
    row_count = math.ceil(len(series) / GRID_COLUMN_COUNT)
    figure = Figure(figsize=(11, 0.5 + 1.5 * row_count), layout="constrained")
    for index, (label, reports) in enumerate(series, start=1):
        axes = figure.add_subplot(row_count, GRID_COLUMN_COUNT, index)
        for report in reports:
            intervals = report["time_series"]
            times = [interval["time_s"] for interval in intervals]
            throughputs = [interval["committed"] / (times[1] - times[0]) for interval in intervals]
            axes.step(times, throughputs, where="post", linewidth=1)
        longest_gap = max(report["longest_gap_ms"] for report in reports)
        axes.set_title(f"{label}: gap {longest_gap:,.0f} ms", loc="left", fontsize="medium")
        axes.set_ylim(bottom=0)
        axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,g}"))
        axes.grid(alpha=0.3)
    figure.supxlabel("seconds", fontsize="medium")
    figure.supylabel("payments/s", fontsize="medium")
    return figure


def main() -> None:
    plots = {"latency": plot_latency, "timeline": plot_timeline, "throughput": plot_throughput}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "plot", choices=plots, help="latency against load; throughput over time, with or without latency"
    )
    parser.add_argument("output_file", type=Path, help="a .png or .svg file")
    parser.add_argument("series", nargs="+", type=load_series, metavar="LABEL=FILE[,FILE...]")
    arguments = parser.parse_args()
    plots[arguments.plot](arguments.series).savefig(arguments.output_file, dpi=110)


if __name__ == "__main__":
    main()
