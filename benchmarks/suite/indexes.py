"""Payments into a table with secondary indexes, and beside the build of one."""

import time

from suite.model import Report, Run
from suite.payments import load_tables, measure_payments, start_load

# Neither index has the order of the primary key, so their entries go to leaves all over their trees.
UNIQUE_INDEX = "CREATE UNIQUE INDEX CONCURRENTLY ON payments (debtor_id, payment_id)"
PLAIN_INDEX = "CREATE INDEX CONCURRENTLY ON payments (creditor_id, created_at)"


def measure_indexed_payments(run: Run) -> Report:
    system = run.system
    load_tables(system.get_endpoints("a"), system.environment, run.bench_options)
    with system.connect() as connection:
        for statement in (UNIQUE_INDEX, PLAIN_INDEX):
            connection.execute(statement)
    return measure_payments(run)


def measure_index_build(run: Run) -> Report:
    """Indexes the payments of the warm-up."""
    with start_load(run) as load, run.system.connect() as connection:
        load.sleep_until(0)
        start_time = time.monotonic()
        connection.execute(UNIQUE_INDEX)
        build_seconds = time.monotonic() - start_time
        report = load.wait_for_report()
    report["figures"]["build_s"] = f"{build_seconds:.1f}"
    return report
