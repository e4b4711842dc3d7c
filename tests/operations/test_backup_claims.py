"""The sites retain redo for a followed backup, also after they have been replaced, until it is released."""

import re
import shutil
from pathlib import Path

from faults.site_damage import SETTINGS, replace_with_empty_disk
from harness import wait_until
from operations.backups import Backup


def list_claimed_directories(cluster):
    return [Path(claim["directory"]) for claim in cluster.get_status()["backups"]]


def test_copy_of_a_backup_has_its_own_claim(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup, copy = Backup(cluster), Backup(cluster)
    with backup.follow_redo():
        wait_until(lambda: list_claimed_directories(cluster), "the claim")
    copy.directory = shutil.copytree(backup.directory, backup.directory.with_name("copy"))
    assert "no site was retaining" in copy.run_command("--release").stdout
    copy.run_command()
    assert list_claimed_directories(cluster) == [backup.directory, copy.directory]
    copy.run_command("--release")
    assert list_claimed_directories(cluster) == [backup.directory]

    backup.directory = backup.directory.rename(backup.directory.with_name("renamed"))
    backup.run_command()
    assert list_claimed_directories(cluster) == [backup.directory]


def test_seed_copies_the_claim(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    with backup.follow_redo():
        pass
    backup.run_command()  # It waits until the sites have stored the claim.
    replace_with_empty_disk(cluster, "c")
    cluster.run_command("seed", "c")
    for site in "ab":
        cluster.run_dev("kill", f"{site}.storage")
    assert list_claimed_directories(cluster) == [backup.directory]


def test_following_adopts_a_site_that_is_added_to_its_configuration_file(start_cluster):
    cluster = start_cluster(instance_count=1, settings=SETTINGS)
    backup = Backup(cluster)
    cluster_file = Path(cluster.environment["REDOGUARD_CONFIG"])
    backup_file = cluster_file.with_name("backup.toml")
    text = cluster_file.read_text()
    backup_file.write_text(re.sub(r"(?m)^routes = \[(?s:.*?)^\]", "", text.split("[sites.c]")[0]))

    def is_source(site):
        return [claim["source"] for claim in cluster.get_status()["backups"]] == [site]

    with backup.follow_redo("--config", backup_file):
        wait_until(lambda: is_source("b"), "a backup from site b")
        backup_file.write_text(text)
        wait_until(lambda: is_source("c"), "a backup from site c")
