"""Verify, seed, increments and the repair of a page: their cost, and payments beside them."""

import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg
from faults.disk_images import flip_bit
from harness import wait_until

from suite import documents
from suite.backups import prepare_backup
from suite.model import Case, Report, Run, measure_disk_size
from suite.payments import add_load_figures, start_load
from suite.redoguard_system import RedoGuardSystem, get_redoguard_system

VERIFY_ARGUMENTS = ("verify",)
SEED_ARGUMENTS = ("seed", "c", "--discard-data")


def load_random_documents(run: Run) -> RedoGuardSystem:
    """Adds 2 GB of large values whose keys are unrelated to their positions."""
    system = get_redoguard_system(run)
    documents.load_table(system, run.scale_count(500_000), 4000)
    system.wait_until_idle()
    return system


def read_disk_read_size(system: RedoGuardSystem, site: str) -> int:
    """The bytes that the storage process of `site` has read from its device; 0 on a memory file system."""
    counters = Path(f"/proc/{system.list_process_ids()[site + '.storage']}/io").read_text()
    return int(dict(line.split(": ") for line in counters.splitlines())["read_bytes"])


@dataclass(frozen=True)
class MaintenanceCommand:
    arguments: tuple[str, ...]

    def measure_rate(self, run: Run) -> Report:
        system = load_random_documents(run)
        size = measure_disk_size(system.cluster.directory / "a.storage")
        initial_read_size, start_time = read_disk_read_size(system, "a"), time.monotonic()
        system.cluster.run_command(*self.arguments)
        figures = {
            "mb_s": f"{size / 10**6 / (time.monotonic() - start_time):.0f}",
            "read_ratio": f"{(read_disk_read_size(system, 'a') - initial_read_size) / size:.2f}",
        }
        return {"passed": system.cluster.run_command("verify").returncode == 0, "figures": figures}

    def measure_payments(self, run: Run) -> Report:
        """Repeats the command for the whole duration."""
        system = load_random_documents(run)
        command_count = 0
        with start_load(run) as load:
            load.sleep_until(0)
            end_time = time.monotonic() + run.duration
            while time.monotonic() < end_time:
                system.cluster.run_command(*self.arguments)
                command_count += 1
            report = load.wait_for_report()
        add_load_figures(report)
        report["figures"]["commands"] = str(command_count)
        return report


def measure_increment(run: Run) -> Report:
    """The increment follows an update of 1% of the accounts, which are adjacent."""
    system = get_redoguard_system(run)
    figures = {}
    with prepare_backup(run) as backup:
        for name in ("full", "increment"):
            initial_size = measure_disk_size(backup.directory)
            initial_read_size, start_time = read_disk_read_size(system, "c"), time.monotonic()
            backup.run_command("--site", "c")
            figures[f"{name}_s"] = f"{time.monotonic() - start_time:.2f}"
            figures[f"{name}_read_mb"] = str((read_disk_read_size(system, "c") - initial_read_size) // 10**6)
            figures[f"{name}_mb"] = str((measure_disk_size(backup.directory) - initial_size) // 10**6)
            with system.connect() as connection:
                statement = "UPDATE accounts SET balance = balance + 1 WHERE account_id <= %s"
                connection.execute(statement, [run.account_count // 100])
            system.wait_until_idle()
        return {"passed": backup.run_command("--verify").returncode == 0, "figures": figures}


def measure_page_repair(run: Run) -> Report:
    """The time of the first read of a corrupt page, on a standby with an empty cache."""
    system, marker = get_redoguard_system(run), "marker-of-the-corrupt-page"
    with system.connect() as connection:
        connection.execute("CREATE TABLE repairs (note text)")
        connection.execute("INSERT INTO repairs VALUES (%s)", [marker])
    system.wait_until_idle()
    system.cluster.run_dev("stop", "c.1")
    is_corrupt = flip_bit(system.cluster.directory / "c.storage", "data-*", marker.encode())
    system.cluster.run_dev("start", "c.1")
    standby_connection: psycopg.Connection[Any] = wait_until(
        lambda: system.connect("c"), "a session on c", ignored=(psycopg.Error,)
    )
    with standby_connection as connection:
        start_time = time.monotonic()
        rows = connection.execute("SELECT note FROM repairs").fetchall()
        figures = {"read_ms": f"{1000 * (time.monotonic() - start_time):.1f}"}
    return {"passed": bool(is_corrupt) and rows == [(marker,)], "figures": figures}


MAINTENANCE_CASES = {
    name: Case(measure, can_share_cluster=False, runs_on_postgresql=False)
    for name, measure in {
        "verify": MaintenanceCommand(VERIFY_ARGUMENTS).measure_rate,
        "seed": MaintenanceCommand(SEED_ARGUMENTS).measure_rate,
        "during-verify": MaintenanceCommand(VERIFY_ARGUMENTS).measure_payments,
        "during-seed": MaintenanceCommand(SEED_ARGUMENTS).measure_payments,
        "increment": measure_increment,
        "page-repair": measure_page_repair,
    }.items()
}
