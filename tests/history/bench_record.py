"""Checks the record of a `redoguard bench` run with the default key and without table rotation."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterator

import numpy

from harness.bench import BenchRun
from history.analysis import Array, Expectations
from history.checks import CLOCK_TOLERANCE, check_history, summarize_violations
from history.model import History
from history.recorder import Recorder

# Outcome in src/commands/bench/payment.h.
ACKNOWLEDGED, DUPLICATE, REFUSED = 1, 2, 3
QUERY_ROW_COUNT = 50_000
PARALLEL_QUERY_COUNT = 8


@dataclass
class BenchRecord:
    """One element per payment."""

    payments: Array  # Of harness.bench.RECORD_TYPE.
    sites: Array
    is_stored: Array

    def get_times(self, offset_column: str) -> Array:
        return numpy.asarray(self.payments["scheduled_time_ns"] / 1e9 + self.payments[offset_column] / 1e6)

    def get_acknowledgements(self) -> dict[str, Array]:
        times = numpy.stack([self.get_times("send_delay_us"), self.get_times("latency_us")])
        is_acknowledged = self.payments["outcome"] == ACKNOWLEDGED
        return {
            str(site): times[:, is_acknowledged & (self.sites == site)] for site in numpy.unique(self.sites)
        }

    def save_record(self, file: Path) -> None:
        numpy.savez(file, **vars(self))


def load_bench_record(file: Path) -> BenchRecord:
    return BenchRecord(**numpy.load(file))


def read_bench_record(run: BenchRun, recorder: Recorder) -> BenchRecord:
    """Reads the record of the finished `run`, and from the primary which of its payments exist."""
    payments = run.read_record()
    payment_ids = numpy.sort(payments["payment_id"])

    def read_stored_ids(offset: int) -> Array:
        first_id, last_id = payment_ids[offset:][:QUERY_ROW_COUNT][[0, -1]]
        query = f"SELECT payment_id FROM payments WHERE payment_id BETWEEN {first_id} AND {last_id}"
        rows = recorder.run_on_primary(lambda session: session.execute_query(query, timeout=120)[0])
        return numpy.array([int(str(row[0])) for row in rows], dtype=numpy.uint64)

    with ThreadPoolExecutor(PARALLEL_QUERY_COUNT) as executor:
        offsets = range(0, len(payment_ids), QUERY_ROW_COUNT)
        stored_ids = [payment_ids[:0], *executor.map(read_stored_ids, offsets)]
    sites = numpy.array([endpoint.site for endpoint in run.endpoints])[payments["endpoint_index"]]
    return BenchRecord(payments, sites, numpy.isin(payments["payment_id"], numpy.concatenate(stored_ids)))


def check_bench_record(record: BenchRecord, expectations: Expectations) -> Iterator[str]:
    outcomes = record.payments["outcome"]
    is_lost = ((outcomes == ACKNOWLEDGED) | (outcomes == DUPLICATE)) & ~record.is_stored
    findings = {"refused but stored": (outcomes == REFUSED) & record.is_stored, "lost": is_lost}
    if report := expectations.loss_report:
        is_old = record.sites != report.promoted_site
        finish_times = record.get_times("latency_us")
        is_in_tail = is_old & (finish_times >= (report.time or -numpy.inf) - CLOCK_TOLERANCE)
        findings["lost"] = is_lost & ~is_in_tail
        first_lost_time = finish_times[is_lost].min(initial=numpy.inf)
        findings["kept although an earlier payment is lost"] = (
            is_old
            & record.is_stored
            & (outcomes == ACKNOWLEDGED)
            & (record.get_times("send_delay_us") > first_lost_time)
        )
    for finding, is_affected in findings.items():
        if is_affected.any():
            first = dict(zip(record.payments.dtype.names or (), record.payments[is_affected][0]))
            site = record.sites[is_affected][0]
            yield f"{is_affected.sum()} payments {finding}; the first, on site {site}: {first}"


def check_bench_report(report: dict[str, Any], expectations: Expectations) -> Iterator[str]:
    """The benchmark's own verification of its rows and balances. After a forced promotion,
    check_bench_record judges the lost payments.
    """
    verification = report["verification"]
    if expectations.loss_report:
        counters = ("refused_but_present", "unsent_rows", "wrong_rows", "wrong_balances")
        has_passed = all(verification.get(counter) == 0 for counter in counters)
    else:
        has_passed = report["passed"]
    if not has_passed or not verification["checked_payments"]:
        yield f"verification={verification} errors={report['errors']}"


def check_combined_history(
    history: History, record: BenchRecord | None, report: dict[str, Any] | None, expectations: Expectations
) -> dict[str, list[str]]:
    """check_history, and the checks of the benchmark's record and JSON report if it ran."""
    violations = check_history(history, expectations, record.get_acknowledgements() if record else None)
    if record and (bench_violations := summarize_violations(check_bench_record(record, expectations))):
        violations[check_bench_record.__name__] = bench_violations
    if report and (report_violations := list(check_bench_report(report, expectations))):
        violations[check_bench_report.__name__] = report_violations
    return violations
