"""Transfers that are calls of the PL/pgSQL function of workloads/ledger.sql."""

from harness import REPOSITORY_DIRECTORY

from suite import documents
from suite.model import Report, Run
from suite.pgbench import ScriptLoad, run_script

MEMBER_COUNT = 100
WALLETS_PER_INSERT = 10_000
DOCUMENT_SIZE = 2000


def load_wallets(run: Run) -> None:
    """Every 40th wallet has no credit, so some transfers are rejected."""
    with run.system.connect() as connection:
        connection.execute((REPOSITORY_DIRECTORY / "workloads" / "ledger.sql").read_bytes())
        connection.execute(f"INSERT INTO ledger.members SELECT generate_series(0, {MEMBER_COUNT - 1})")
        for first_id in range(0, run.account_count, WALLETS_PER_INSERT):
            last_id = min(first_id + WALLETS_PER_INSERT, run.account_count) - 1
            connection.execute(
                f"INSERT INTO ledger.wallets SELECT id, id % {MEMBER_COUNT}, (id % 40 > 0)::int * 1e12"
                f" FROM generate_series({first_id}, {last_id}) AS id"
            )
        connection.execute("ANALYZE ledger.members, ledger.wallets")


def measure_ledger_function(run: Run) -> Report:
    """The payers are uniform, and the busiest payee gets about a tenth of the transfers."""
    load_wallets(run)
    run.system.wait_until_idle()
    script = f"""\\set key random(1, {2**62})
        \\set payer random(0, {run.account_count - 1})
        \\set payee permute(random_zipfian(0, {run.account_count - 1}, 1.05), {run.account_count}, 1)
        \\set amount random(1, 100000)
        SELECT ledger.make_transfer(md5(:key)::uuid, :payer, :payee, :amount, :key || :body);"""
    options = f"--define=body={documents.generate_body(DOCUMENT_SIZE)}"
    result = run_script(run, ScriptLoad("transfers", script, run.connection_count, run.rate, options=options))
    (transfer_count,) = run.system.fetch_row("SELECT count(*) FROM ledger.transfers")
    violation_counts = run.system.fetch_row("SELECT * FROM ledger.violations")
    with run.system.connect() as connection:
        connection.execute("DROP SCHEMA ledger CASCADE")
    return {
        "passed": transfer_count == result.transaction_count and not any(violation_counts),
        "figures": result.format_figures(),
    }
