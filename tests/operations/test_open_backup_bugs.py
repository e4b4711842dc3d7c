"""The bugs of backups in docs/known-issues.md."""

import os
import signal
from pathlib import Path

import psycopg
import pytest

from compatibility.stored_database import run_archive
from harness import wait_until
from operations.backups import Backup, commit_statement


class BugFound(Exception):
    pass


pytestmark = pytest.mark.xfail(strict=True, raises=BugFound, reason="see docs/known-issues.md")


def test_directory_renamed_before_the_finalization_has_one_claim(output_directory):
    with run_archive(output_directory / "cluster", 6) as cluster:
        backup = Backup(cluster)

        def list_claimed_directories():
            return [Path(claim["directory"]) for claim in cluster.get_status()["backups"]]

        with backup.follow_redo():
            wait_until(lambda: backup.directory in list_claimed_directories(), "the claim")
        old_directory = backup.directory
        backup.directory = old_directory.rename(old_directory.with_name("renamed"))
        cluster.run_command("upgrade", "finalize")
        backup.run_command()
        directories = list_claimed_directories()
        assert backup.directory in directories
        if old_directory in directories:
            raise BugFound(directories)


def test_backup_has_the_last_commit_of_instances_that_were_killed_together(start_cluster):
    settings = {"automatic_failover": False}
    cluster = start_cluster(instance_count=2, settings=settings, arguments=["--proxy-local-links"])
    commit_statement(cluster, "CREATE TABLE payments (id bigint)")

    def kill_instances_after_a_commit():
        """Returns the commit's SCN if the thread of a.2 ends before it, which an eviction of a.2 prevents."""
        cluster.run_dev("link", "a.2", "a.storage", "--reset")
        cluster.run_dev("start", "a")
        cluster.wait_for_primary("a")
        process_ids = [cluster.list_processes()[name]["pid"] for name in ("a.1", "a.2")]
        with cluster.connect("a.1") as connection:
            connection.execute("INSERT INTO payments VALUES (1)")
            cluster.run_dev("link", "a.2", "a.storage", "--cut")
            connection.execute("INSERT INTO payments VALUES (2)")
            ((scn,),) = connection.execute("SELECT last_commit_scn()")
            for process_id in process_ids:
                os.kill(process_id, signal.SIGKILL)
        for name in ("a.1", "a.2"):
            cluster.run_dev("kill", name)  # Waits for the exit: `dev start` skips an exiting process.
        threads = cluster.get_status()["sites"]["a"]["threads"]
        return scn if min(thread["durable_scn"] for thread in threads) < scn else None

    try:
        scn = wait_until(kill_instances_after_a_commit, "different ends", ignored=(psycopg.Error,))
    except TimeoutError as error:
        if "different ends" not in str(error):
            raise
        pytest.skip("the eviction of a.2 preceded every commit")
    backup = Backup(cluster)
    result = backup.run_command("--timeout", "5s", check=False)
    if result.returncode != 0:
        raise BugFound(result.stderr)
    assert backup.get_listing()["series"][-1]["last_scn"] >= scn
