"""pgbench's built-in script tpcb-like."""

import re
import time

from suite.model import Report, Run
from suite.pgbench import ScriptLoad, run_pgbench, run_script

SCALE = 100
INITIALIZATION_TIMEOUT = 300


def measure_tpcb(run: Run) -> Report:
    """A closed loop."""
    system = run.system
    endpoints = system.get_endpoints("a")
    initialization_start_time = time.monotonic()
    # Adding the primary keys before the rows avoids a rewrite of the tables.
    initialization = f"--initialize --init-steps=dtpgv --quiet --scale={SCALE}"
    run_pgbench(run, "initialization", {endpoints[0]: initialization}, INITIALIZATION_TIMEOUT)
    initialization_time = time.monotonic() - initialization_start_time
    system.wait_until_idle()
    result = run_script(run, ScriptLoad("tpcb-like", None, run.connection_count))

    def sum_counts(label: str) -> int:
        return sum(map(int, re.findall(rf"{label}: (\d+)", result.output)))

    history_count, delta_sum = system.fetch_row("SELECT count(*), sum(delta) FROM pgbench_history")
    balance_sums = {
        system.fetch_row(f"SELECT sum({table[0]}balance) FROM pgbench_{table}")[0]
        for table in ("accounts", "tellers", "branches")
    }
    figures = result.format_figures() | {
        "clients": str(run.connection_count),
        "retried": str(sum_counts("number of transactions retried")),
        "failed": str(sum_counts("number of failed transactions")),
        "init_s": f"{initialization_time:.0f}",
    }
    is_passed = balance_sums == {delta_sum} and history_count == result.transaction_count
    return {"passed": is_passed, "figures": figures}
