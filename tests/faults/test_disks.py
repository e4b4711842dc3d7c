"""Old, empty, damaged and full disks."""

import json
import random
import time

import psycopg
import pytest

from faults.disk_images import flip_bit, restore_bit, restore_image, save_image
from faults.scenario import wait_for_etcd_leader
from harness import wait_until

FREQUENT_CHECKPOINTS = {"checkpoint_interval": "500ms"}
MARKER = "a marker that occurs nowhere else on the disk"


def save_old_image(scenario, process):
    """Copies the disk of `process` during a power failure of all sites, and commits more afterwards."""
    scenario.run_dev("down")
    image = save_image(scenario.cluster, process)
    scenario.run_dev("up")
    assert scenario.recover_sites() == "a"
    scenario.wait_for_commits("a", count=20)
    return image


def replace_disk(scenario, process, image):
    scenario.run_dev("destroy", process)
    if image:
        restore_image(scenario.cluster, process, image)
    scenario.run_dev("start", process)


def insert_marker(scenario):
    with scenario.cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE markers (marker_id bigint PRIMARY KEY, marker text)")
        connection.execute("INSERT INTO markers VALUES (1, %s)", [MARKER])


def read_marker(scenario, instance):
    with scenario.cluster.connect(instance) as connection:
        return connection.execute("SELECT marker FROM markers").fetchall()


def confirm_promotion(scenario, site):
    """A restarted site without its peer cannot prove that its disk is current, so the operator must accept a
    loss. The disk is current here, and the checker allows none.
    """
    arguments = ["failover", "--to", site, "--accept-data-loss"]
    wait_until(lambda: scenario.run_command(*arguments, check=False)[0] == 0, "the failover")
    scenario.run_command("rejoin", "c", "--export", scenario.get_export_file("c"))


def get_reasons(status, site):
    return " ".join(status["sites"][site]["reasons"]).lower()


@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.parametrize("site", ["a", "b", "c"])
def test_12_site_with_replaced_disk_catches_up_before_it_answers(scenario, site, disk):
    process = f"{site}.storage"
    replace_disk(scenario, process, save_old_image(scenario, process) if disk == "old" else None)
    scenario.keep_fault()
    scenario.check_recovery()


@pytest.mark.parametrize("primary_fault", ["pause", "kill"])
@pytest.mark.parametrize("disk", ["empty", "old"])
def test_12_standby_with_replaced_disk_is_not_promoted(scenario, disk, primary_fault):
    image = save_old_image(scenario, "b.storage") if disk == "old" else None
    epoch = scenario.cluster.get_status()["epoch"]
    scenario.run_dev("kill", "b.storage")
    scenario.run_dev(primary_fault, "a")
    replace_disk(scenario, "b.storage", image)
    scenario.keep_fault()
    assert scenario.run_command("failover", "--to", "b", "--timeout", "5s", check=False)[0] == 1
    status = scenario.cluster.get_status()
    assert (status["primary"], status["epoch"]) == ("a", epoch)
    assert status["sites"]["b"]["holds_all_commits"] is False
    scenario.run_dev("resume" if primary_fault == "pause" else "start", "a")
    if (disk, primary_fault) == ("empty", "kill"):
        confirm_promotion(scenario, "a")
    scenario.check_recovery()


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_12_etcd_member_with_replaced_disk_does_not_restore_an_old_primary(scenario, disk):
    image = save_old_image(scenario, "c.etcd") if disk == "old" else None
    # Member a misses the promotion, and with the replaced member c it could form a majority that lacks it.
    scenario.run_dev("pause", "a")
    scenario.wait_for_commits("b")
    promotion_time = time.monotonic()
    scenario.run_dev("link", "a", "b", "--cut")
    scenario.run_dev("link", "b", "c", "--cut")
    replace_disk(scenario, "c.etcd", image)
    scenario.run_dev("resume", "a")
    scenario.keep_fault()
    scenario.run_dev("link", "a", "b", "--reset")
    scenario.run_dev("link", "b", "c", "--reset")
    assert scenario.recover_sites() == "b"
    assert not scenario.get_acknowledged("a", since=promotion_time)
    scenario.check_promises("b", "ac")


def test_15_power_loss_on_standby_with_destroyed_primary_loses_nothing(start_scenario):
    scenario = start_scenario(rate=1000, settings=FREQUENT_CHECKPOINTS)
    scenario.keep_fault(2)
    scenario.cut_power("b")
    scenario.run_dev("destroy", "a")
    scenario.run_dev("start", "b")
    confirm_promotion(scenario, "b")
    scenario.check_promises("b", "c")


@pytest.mark.parametrize("site", ["a", "b"])
def test_15_failed_fsync_stops_storage_and_acknowledges_nothing(scenario, site):
    process = f"{site}.storage"
    scenario.set_disk_faults(site, "sync-error")
    wait_until(
        lambda: scenario.cluster.list_processes()[process]["state"] == "stopped", f"the exit of {process}"
    )
    assert "injected I/O error" in scenario.cluster.read_log(process)
    scenario.set_disk_faults(site)
    if site == "b":
        # Only b's disk remains, so every acknowledged commit must be on it.
        scenario.run_dev("destroy", "a")
        scenario.run_dev("start", process)
        confirm_promotion(scenario, "b")
        scenario.check_promises("b", "c")
    else:
        scenario.run_dev("start", process)
        scenario.check_recovery()


def test_15_torn_writes_are_repaired(start_scenario):
    scenario = start_scenario(rate=1000, cache_size="16MiB", settings={"checkpoint_interval": "100ms"})
    for site in "bcabca":
        scenario.keep_fault(1)
        scenario.cut_power(site)
        scenario.run_dev("start", site)
        scenario.wait_for_commits(scenario.recover_sites())
    scenario.check_recovery()


def test_15_flipped_bit_in_acknowledged_redo_is_named_and_not_replayed_until_repaired(start_scenario):
    scenario = start_scenario(settings={"checkpoint_interval": "1h"})
    insert_marker(scenario)
    scenario.wait_for_commits("a", count=20)
    scenario.wait_for_current_reads("c")
    scenario.run_dev("kill", "b")
    # With an intact copy on another site, storage would repair the frame at once.
    for site in "abc":
        assert flip_bit(scenario.cluster.directory / f"{site}.storage", "redo-*", MARKER.encode())
    scenario.run_dev("start", "b")
    status = scenario.wait_for_status(
        lambda status: "damaged" in get_reasons(status, "b"), "the damage in status"
    )
    assert "thread" in get_reasons(status, "b")
    assert not status["sites"]["b"]["holds_all_commits"]
    # Site b cannot apply past the damage, so nothing that it stores now would survive a failover.
    scenario.wait_for_status(lambda status: status["protection"]["actual"] == "blocked", "blocked commits")
    blocked_time = time.monotonic()
    scenario.keep_fault(1)
    assert not scenario.get_acknowledged("a", since=blocked_time)
    assert restore_bit(scenario.cluster.directory / "c.storage", "redo-*", MARKER.encode())
    scenario.wait_for_status(lambda status: status["sites"]["b"]["holds_all_commits"], "the repair")
    scenario.wait_for_commits("a")
    scenario.wait_for_current_reads("b")
    assert read_marker(scenario, "b.2") == [(MARKER,)]
    scenario.check_promises("a", "bc")


def test_15_lost_page_write_is_named_and_stops_apply(start_scenario):
    scenario = start_scenario(settings={"automatic_page_repair": False, **FREQUENT_CHECKPOINTS})
    scenario.expectations.allowed_sqlstates = {"XX001"}
    insert_marker(scenario)
    scenario.suspend_load()
    # With the load suspended and earlier pages written, the update causes the only page write.
    scenario.keep_fault()
    scenario.wait_for_checkpoint("c")
    scenario.set_disk_faults("c", "lose-page-write")
    scenario.wait_for_log("c.storage", "disk faults: lose-page-write")
    with scenario.cluster.connect("a.1") as connection:
        connection.execute("UPDATE markers SET marker = 'second'")
        scenario.wait_for_log("c.storage", "lost page write")
        # Later page writes replace the copy in the double-write file, and checkpoints pass the redo.
        scenario.resume_load()
        scenario.keep_fault()
        scenario.wait_for_checkpoint("c")
        scenario.run_dev("kill", "c")
        scenario.set_disk_faults("c")
        scenario.run_dev("start", "c")
        scenario.wait_for_commits("a")
        scenario.wait_for_current_reads("c")
        exit_status, output = scenario.run_command("verify", check=False)
        assert exit_status == 1 and "differs" in output
        connection.execute("UPDATE markers SET marker = 'third'")
    scenario.wait_for_status(lambda status: "page" in get_reasons(status, "c"), "the damage in status")
    with pytest.raises(psycopg.Error):
        read_marker(scenario, "c.1")
    scenario.run_command("seed", "c")
    scenario.wait_for_commits("a")
    scenario.wait_for_current_reads("c")
    assert read_marker(scenario, "c.1") == [("third",)]
    scenario.check_promises("a", "bc")


def test_15_write_to_a_damaged_page_names_the_damage(start_scenario):
    scenario = start_scenario(settings={"automatic_page_repair": False, **FREQUENT_CHECKPOINTS})
    insert_marker(scenario)
    directory = scenario.cluster.directory / "a.storage"
    # The marker's page is written, and the checkpoint passes its redo.
    scenario.keep_fault()
    scenario.wait_for_checkpoint("a")
    scenario.run_dev("down")
    assert flip_bit(directory, "data-*", MARKER.encode())
    (directory / "double-write").unlink()
    scenario.run_dev("up")
    assert scenario.recover_sites() == "a"
    scenario.wait_for_commits("a")
    for instance in ("a.1", "a.2", "a.1"):
        with scenario.cluster.connect(instance) as connection:
            with pytest.raises(psycopg.errors.DataCorrupted, match="damaged page: site=a page_id="):
                connection.execute("UPDATE markers SET marker = 'second' WHERE marker_id = 1")
    scenario.wait_for_commits("a", count=20)
    assert read_marker(scenario, "b.1") == [(MARKER,)]


@pytest.mark.slow
def test_16_absent_standby_is_sacrificed_past_retention(start_scenario):
    scenario = start_scenario(rate=1000, settings={"redo_retention": "64MiB", **FREQUENT_CHECKPOINTS})
    # A slow start can leave the leader on site c, whose loss would then pause commits for an election.
    wait_for_etcd_leader(scenario.cluster, "b", timeout=120)
    scenario.run_dev("kill", "c")
    kill_time = time.monotonic()
    # Incompressible, so that each row writes 1 MiB of redo.
    content = random.Random(16).randbytes(2**20)
    with scenario.cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE bulk (bulk_id bigint PRIMARY KEY, content bytea)")
        for _ in range(300):
            connection.execute("TRUNCATE bulk")
            connection.execute("INSERT INTO bulk VALUES (1, %b)", [content])
    assert scenario.get_write_sqlstates("a", since=kill_time) <= {"40001"}
    scenario.run_dev("start", "c")
    status = scenario.wait_for_status(lambda status: status["sites"]["c"]["needs_seed"], "needs_seed on c")
    assert "seed" in get_reasons(status, "c")
    assert status["accepts_commits"]
    scenario.run_command("seed", "c")
    scenario.check_promises("a", "bc")


@pytest.mark.parametrize("site", ["a", "b", "c"])
def test_16_work_resumes_after_a_full_disk(start_scenario, site):
    scenario = start_scenario(rate=1000, settings=FREQUENT_CHECKPOINTS)
    scenario.expectations.allowed_sqlstates = {"53100"}
    scenario.set_disk_faults(site, "full")
    scenario.wait_for_status(
        lambda status: "full" in json.dumps(status["sites"][site]["reasons"]), "the full disk"
    )
    scenario.keep_fault(8)
    if site == "c":
        scenario.wait_for_commits("a")
    scenario.set_disk_faults(site)
    scenario.wait_for_commits(scenario.wait_for_primary())
    scenario.check_recovery()
