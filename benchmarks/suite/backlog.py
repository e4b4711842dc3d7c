"""The rate at which the asynchronous standby applies redo that waits on its disk."""

import dataclasses
import time

from suite.model import Report, Run
from suite.payments import start_load

APPLY_TIMEOUT = 120
POLL_INTERVAL = 0.005
# Every payment changes this value, unless both of its accounts have the same remainder.
DIGEST_QUERY = "SELECT sum(balance * (account_id % 9973)) FROM accounts"


def measure_apply(run: Run, cache_size: int | None = None) -> Report:
    """The time runs from the last poll before the standby's position moves until it is complete.

    With `cache_size`, the figure `backlog_per_cache` shows whether the records exceeded that many bytes.
    """
    system = run.system
    primary_query, standby_query = system.get_position_queries()
    with system.connect("c") as standby:

        def fetch_position() -> int:
            return int(standby.execute(standby_query).fetchall()[0][0])

        with system.hold_apply() as endpoints:
            with start_load(dataclasses.replace(run, warmup=0), endpoints=endpoints) as load:
                report = load.wait_for_report()
            (final_position,) = system.fetch_row(primary_query)
            initial_size = system.get_applied_size()
            position = initial_position = fetch_position()
            start_time = time.monotonic()
        deadline = start_time + APPLY_TIMEOUT
        while position < final_position:
            poll_time = time.monotonic()
            if poll_time > deadline:
                raise TimeoutError(f"site c is at position {position}, expected {final_position}")
            position = fetch_position()
            if position == initial_position:
                start_time = poll_time
            time.sleep(POLL_INTERVAL if position < final_position else 0)
        apply_time = time.monotonic() - start_time
    redo_size = system.get_applied_size() - initial_size
    payment_count = report["payments"]["acknowledged"] + report["payments"]["resolved_as_duplicate"]
    report["passed"] &= system.fetch_row(DIGEST_QUERY, "c") == system.fetch_row(DIGEST_QUERY, "a")
    report["figures"] = {
        "apply_tps": f"{payment_count / apply_time:.0f}",
        "mb_s": f"{redo_size / apply_time / 1e6:.0f}",
        "backlog_mb": f"{redo_size / 1e6:.0f}",
        "seconds": f"{apply_time:.2f}",
        "primary_tps": report["figures"]["tps"],
    }
    if cache_size:
        report["figures"]["backlog_per_cache"] = f"{redo_size / cache_size:.1f}"
    return report
