"""Payments beside large transactions and long standby scans."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, Literal

import psycopg

from suite.model import Report, Run
from suite.payments import PaymentLoad, format_milliseconds, start_load

PAYLOAD_SIZE = 100
FIRST_OFFSET = 0.5


def generate_rows(first_id: int, row_count: int, row_format: str) -> list[str]:
    row_ids = range(first_id, first_id + row_count)
    return [row_format % (row_id, random.randbytes(PAYLOAD_SIZE // 2).hex()) for row_id in row_ids]


def generate_copy_data(first_id: int, row_count: int) -> bytes:
    return "".join(generate_rows(first_id, row_count, "%d\t%s\n")).encode()


def copy_rows(connection: psycopg.Connection[Any], data: bytes) -> None:
    with connection.cursor().copy("COPY batch_rows FROM STDIN") as copy:
        copy.write(data)


@dataclass(frozen=True)
class BatchWork:
    """Every `period` seconds, one statement on the next primary instance changes `row_count` rows."""

    kind: Literal["insert", "copy", "purge"]
    row_count: int
    period: float = 1

    def prepare_request(self, connection: psycopg.Connection[Any], first_id: int) -> bytes:
        if self.kind == "insert":
            values = ",".join(generate_rows(first_id, self.row_count, "(%d,'%s')"))
            return f"INSERT INTO batch_rows VALUES {values}".encode()
        data = generate_copy_data(first_id, self.row_count)
        if self.kind == "copy":
            return data
        copy_rows(connection, data)
        last_id = first_id + self.row_count - 1
        return f"DELETE FROM batch_rows WHERE row_id BETWEEN {first_id} AND {last_id}".encode()

    def __call__(self, run: Run) -> Report:
        system = run.system
        statement_count = int((run.duration - FIRST_OFFSET) / self.period) + 1
        with system.connect() as connection:
            connection.execute("CREATE TABLE batch_rows (row_id bigint PRIMARY KEY, payload text NOT NULL)")
            requests = [
                self.prepare_request(connection, index * self.row_count) for index in range(statement_count)
            ]
        if self.kind == "purge":
            system.wait_until_idle()
        durations = []
        with start_load(run) as load:
            for index, request in enumerate(requests):
                with system.connect("a", index) as connection:
                    load.sleep_until(FIRST_OFFSET + index * self.period)
                    start_time = time.monotonic()
                    if start_time >= load.end_time:
                        break
                    if self.kind == "copy":
                        copy_rows(connection, request)
                    else:
                        connection.execute(request)
                    durations.append(time.monotonic() - start_time)
            report = load.wait_for_report()
        stored_count = statement_count - len(durations) if self.kind == "purge" else len(durations)
        report["passed"] &= system.fetch_row("SELECT count(*) FROM batch_rows") == (
            stored_count * self.row_count,
        )
        report["figures"] |= {
            "batches": f"{len(durations)}x{self.row_count}",
            "batch_ms": format_milliseconds(min(durations) * 1000, max(durations) * 1000),
        }
        return report


@dataclass(frozen=True)
class LargeCopy:
    """One COPY of `row_count` payments with ascending keys, which precede those of the load."""

    table: Literal["payments", "batch_payments"]
    row_count: int

    def __call__(self, run: Run) -> Report:
        data = "".join(generate_rows(-self.row_count, self.row_count, "%d\t1\t2\t1\t%s\n")).encode()
        columns = "payment_id, debtor_id, creditor_id, amount, message"
        with start_load(run) as load, run.system.connect() as connection:
            connection.execute(
                "CREATE TABLE batch_payments (payment_id bigint PRIMARY KEY, debtor_id bigint, "
                "creditor_id bigint, amount bigint, message text)"
            )
            load.sleep_until(FIRST_OFFSET)
            start_time = time.monotonic()
            with connection.cursor().copy(f"COPY {self.table} ({columns}) FROM STDIN") as copy:
                copy.write(data)
            end_time = time.monotonic()
            report = load.wait_for_report()
            query = f"SELECT count(*) FROM {self.table} WHERE payment_id < 0"
            actual_rows = connection.execute(query).fetchall()
            connection.execute("DROP TABLE batch_payments")
        report["passed"] &= actual_rows == [(self.row_count,)]
        report["figures"]["batch_ms"] = format_milliseconds((end_time - start_time) * 1000)
        if end_time > load.end_time:
            report["figures"]["after_load_ms"] = format_milliseconds((end_time - load.end_time) * 1000)
        return report


def repeat_scan(
    run: Run, load: PaymentLoad, site: str, index: int, query: str
) -> list[tuple[int | None, float]]:
    """Returns the value and duration of each scan. The value is None if the standby cancelled the scan."""
    results: list[tuple[int | None, float]] = []
    with run.system.connect(site, index) as connection:
        load.sleep_until(0)
        while (start_time := time.monotonic()) < load.end_time or not results:
            try:
                value = connection.execute(query).fetchall()[0][0]
            except psycopg.Error as error:
                if error.sqlstate not in ("72000", "40001"):
                    raise
                value = None
            results.append((value, time.monotonic() - start_time))
    return results


def measure_standby_scans(run: Run) -> Report:
    """In every snapshot the balances sum to 0, and the number of payments never decreases."""
    queries = ("SELECT sum(balance) FROM accounts", "SELECT count(*) FROM payments WHERE amount > 0")
    with start_load(run) as load, ThreadPoolExecutor() as executor:
        futures = [
            executor.submit(repeat_scan, run, load, "b", index, query) for index, query in enumerate(queries)
        ]
        results = [future.result() for future in futures]
        report = load.wait_for_report()
    sums, counts = ([value for value, _ in scans if value is not None] for scans in results)
    report["passed"] &= not any(sums) and counts == sorted(counts)
    report["figures"] |= {
        "scans": f"{len(sums)}/{len(counts)}",
        "scan_ms": format_milliseconds(*(max(duration for _, duration in scans) * 1000 for scans in results)),
        "cancelled": str(sum(value is None for scans in results for value, _ in scans)),
    }
    return report
