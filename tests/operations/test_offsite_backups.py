"""Encrypted backups in a real object store, taken with the backup credentials."""

import json
import re
import shutil

import pytest

from faults.scenario import wait_for_writable_primary
from harness import run_redoguard, wait_until
from harness.bench import BenchRun
from operations.backups import commit_statement, start_command
from operations.deployment import kill_process_group
from operations.object_store import BUCKET, run_object_store

URL = f"s3://{BUCKET}/clearing house/été"
CARD_NUMBER = "4111111111111111"


@pytest.fixture
def object_store(output_directory):
    with run_object_store(output_directory / "ceph") as store:
        yield store


def create_backup_machine(cluster, directory):
    """Returns the variables of a machine that has only the backup credentials and a key."""
    directory.mkdir()
    shutil.copy(cluster.environment["REDOGUARD_CONFIG"], directory / "redoguard.toml")
    cluster.run_command("backup-credentials", directory / "credentials")
    (directory / "backup.key").touch(0o600)
    (directory / "backup.key").write_text("0123456789abcdef" * 4 + "\n")
    return {
        "REDOGUARD_CONFIG": str(directory / "redoguard.toml"),
        "REDOGUARD_BACKUP_KEY_FILE": str(directory / "backup.key"),
    }


@pytest.mark.slow
def test_backup_survives_a_failover_and_an_outage_of_the_store(start_cluster, object_store, output_directory):
    cluster = start_cluster(instance_count=1)
    environment = object_store.environment | create_backup_machine(cluster, output_directory / "machine")

    def run_command(*arguments):
        return run_redoguard(*arguments, environment=environment).stdout

    def read_refusal(*arguments, **variables):
        result = run_redoguard(*arguments, environment=environment | variables, check=False)
        assert result.returncode == 1, result.stdout
        return result.stderr

    def wait_for_archive(statement, instance):
        scn = commit_statement(cluster, statement, instance)

        def is_archived():
            series = json.loads(run_command("backup", URL, "--list", "--json"))["series"][-1]
            return series["bases"][0]["restorable"] and series["last_scn"] >= scn

        wait_until(is_archived, f"a backup up to SCN {scn}", interval=0.3, ignored=(RuntimeError, IndexError))
        return scn

    assert "do not permit this command" in read_refusal("failover", "--to", "b")
    assert "SignatureDoesNotMatch" in read_refusal("backup", URL, AWS_SECRET_ACCESS_KEY="wrong")
    assert "NoSuchBucket" in read_refusal("backup", "s3://absent/prefix")
    assert "no site was retaining" in run_command("backup", "s3://absent/prefix", "--release")

    endpoints = cluster.get_endpoints("a") + cluster.get_endpoints("b")
    arguments = ["--rate", 300, "--accounts", 2000, "--connections", 8, "--warmup", 0]
    with BenchRun(endpoints, cluster.environment, output_directory, arguments) as bench:
        with start_command(environment, "backup", URL, "--follow") as follower:
            wait_for_archive("CREATE TABLE cards (number text PRIMARY KEY)", "a.1")
            assert "another command is writing" in read_refusal("backup", URL)
            kill_process_group(object_store.gateway)
            cluster.run_dev("kill", "a")
            wait_for_writable_primary(cluster, "b")
            object_store.start_gateway()
            scn = wait_for_archive(f"INSERT INTO cards VALUES ('{CARD_NUMBER}')", "b.1")
            assert follower.poll() is None
        report = bench.finish_run()
    print(f"longest_gap_ms={report['longest_gap_ms']} payments={report['payments']}")
    assert report["passed"], report["verification"]

    run_command("backup", URL, "--full")
    assert "are intact" in run_command("backup", URL, "--verify")
    assert CARD_NUMBER in run_command("redo", "dump", "--backup", URL, "--from-scn", scn, "--to-scn", scn)
    work_directory = output_directory / "trial"
    work_directory.mkdir()
    summary = run_command("restore", URL, "--test", "--to-scn", scn, "--work-directory", work_directory)
    assert f"restored to SCN {scn} " in summary and "verified in" in summary
    assert "verified in" in run_command("restore", URL, "--test", "--work-directory", work_directory)
    assert list(work_directory.iterdir()) == []
    assert "is encrypted" in read_refusal("backup", URL, "--list", REDOGUARD_BACKUP_KEY_FILE="")

    listing = object_store.send_request("GET", "").decode()
    # A large part may have replaced the first small one, which then stays for a while.
    first_parts = re.findall(r"<Key>[^<]*/(blocks-\d+/0+-\d+)</Key>", listing)
    file_name = first_parts[0].split("/")[0]
    for part in [part for part in first_parts if part.startswith(f"{file_name}/")]:
        object_store.send_request("DELETE", f"/clearing%20house/%C3%A9t%C3%A9/{part}")
    assert file_name in read_refusal("backup", URL, "--verify")
