"""Payments beside any combination of batches, purges, status updates, lookups and reconciliations."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Callable

from suite import documents
from suite.concurrent_work import repeat_scan
from suite.model import Report, Run
from suite.payments import PaymentLoad, add_load_figures, format_milliseconds, recreate_accounts, start_load
from suite.pgbench import ScriptLoad, run_script

# Runs beside the load. Returns its figures, and whether its results were correct.
Activity = Callable[[PaymentLoad], tuple[dict[str, str], bool]]

LOOKUP_CLIENT_COUNT = 64
MAX_UPDATE_CLIENT_COUNT = 512


def prepare_batches(run: Run) -> Activity:
    return documents.prepare_batches(run).run_statements


def prepare_purges(run: Run) -> Activity:
    return documents.prepare_purges(run).run_statements


def prepare_status_updates(run: Run) -> Activity:
    """One update for two payments."""
    row_count = run.scale_count(200_000)
    documents.load_table(run.system, row_count, 3000)
    client_count = min(run.connection_count // 2, MAX_UPDATE_CLIENT_COUNT)
    load = ScriptLoad("updates", documents.format_status_update(row_count), client_count, run.rate / 2)

    def run_updates(_: PaymentLoad) -> tuple[dict[str, str], bool]:
        result = run_script(run, load)
        (status_sum,) = run.system.fetch_row("SELECT sum(status) FROM documents")
        return result.format_figures("update_"), status_sum == result.transaction_count

    return run_updates


def prepare_lookups(site: str, run: Run) -> Activity:
    """A closed loop on the accounts, which the payments change. \\gset fails unless there is one row."""
    script = (
        f"\\set account random(1, {run.account_count})\n"
        "SELECT balance FROM accounts WHERE account_id = :account \\gset"
    )
    load = ScriptLoad("lookups", script, LOOKUP_CLIENT_COUNT, site=site)
    return lambda _: (run_script(run, load).format_figures("lookup_"), True)


def prepare_reader(run: Run) -> Activity:
    """One session on the primary that sums a range of accounts on a new snapshot, without a pause."""
    script = (
        f"\\set first random(1, {run.account_count})\n\\set last :first + 99\n"
        "SELECT sum(balance) FROM accounts WHERE account_id BETWEEN :first AND :last;"
    )
    return lambda _: ({"reads": f"{run_script(run, ScriptLoad('reader', script, 1)).rate:.0f}"}, True)


def prepare_reconciliation(site: str, run: Run) -> Activity:
    """In every snapshot the balances sum to 0."""

    def run_scans(load: PaymentLoad) -> tuple[dict[str, str], bool]:
        scans = repeat_scan(run, load, site, 0, "SELECT sum(balance) FROM accounts")
        figures = {f"scan_{site}_ms": format_milliseconds(max(duration for _, duration in scans) * 1000)}
        return figures, all(value == 0 for value, _ in scans)

    return run_scans


@dataclass(frozen=True)
class MixedWork:
    preparations: tuple[Callable[[Run], Activity], ...]
    has_balance_check: bool = False

    def __call__(self, run: Run) -> Report:
        if self.has_balance_check:
            recreate_accounts(run, f"balance bigint NOT NULL CHECK (balance > {-10**15})")
        activities = [prepare_activity(run) for prepare_activity in self.preparations]
        with start_load(run) as load, ThreadPoolExecutor(len(activities)) as executor:
            results = list(executor.map(lambda run_activity: run_activity(load), activities))
            report = load.wait_for_report()
        add_load_figures(report)
        for figures, is_correct in results:
            report["figures"] |= figures
            report["passed"] &= is_correct
        return report
