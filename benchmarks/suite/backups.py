"""The speed of backup and restore, and payments during a backup."""

import contextlib
import tempfile
import time
from pathlib import Path
from typing import Iterator

from operations.backups import Backup, start_command

from suite import documents
from suite.model import Report, Run, measure_disk_size
from suite.payments import add_load_figures, start_load
from suite.redoguard_system import get_redoguard_system

MAX_RATE = "100MiB"
QUERIES = ("SELECT count(*), sum(balance) FROM accounts", "SELECT count(*), sum(amount) FROM documents")


@contextlib.contextmanager
def prepare_backup(run: Run) -> Iterator[Backup]:
    """Adds 2 GB of large values to the accounts."""
    system = get_redoguard_system(run)
    documents.load_table(system, run.scale_count(500_000), 4000)
    system.wait_until_idle()
    backup = Backup(system.cluster)
    with tempfile.TemporaryDirectory(dir=run.backup_directory) as directory:
        backup.directory = Path(directory) / "backup"
        yield backup


def format_rate(size: int, start_time: float) -> str:
    return f"{size / 10**6 / (time.monotonic() - start_time):.0f}"


def measure_backup_and_restore(run: Run) -> Report:
    with prepare_backup(run) as backup, backup.start_target() as copy:
        start_time = time.monotonic()
        backup.run_command()
        listing = backup.get_listing()
        size = listing["size_bytes"]
        figures = {"mb": str(size // 10**6), "backup_mb_s": format_rate(size, start_time)}
        start_time = time.monotonic()
        copy.run_command("restore", backup.directory, "--to-scn", listing["series"][0]["last_scn"])
        figures["restore_mb_s"] = format_rate(size, start_time)
        copy.run_command("verify")
        rows = [(copy.execute_statement("a.1", query)[0], run.system.fetch_row(query)) for query in QUERIES]
    return {"passed": all(actual == expected for actual, expected in rows), "figures": figures}


def measure_payments_during_backup(run: Run) -> Report:
    with prepare_backup(run) as backup, start_load(run) as load:
        arguments = ["backup", backup.directory, "--follow", "--max-rate", MAX_RATE]
        start_time = time.monotonic()
        with start_command(run.system.environment, *arguments) as process:
            load.sleep_until(run.duration)
            rate = format_rate(measure_disk_size(backup.directory), start_time)
            (status,) = backup.cluster.get_status()["backups"]
            report = load.wait_for_report()
            report["passed"] &= process.poll() is None and not status["gap"]
    add_load_figures(report)
    report["figures"] |= {"backup_mb_s": rate, "backup_lag_ms": f"{status['lag_ms']:.0f}"}
    return report
