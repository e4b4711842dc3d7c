"""Storage on a volume of its own. Mounting one needs privileges, without which these tests are skipped."""

import contextlib
import os
import shutil
import subprocess

import psycopg
import pytest

from faults.disk_images import save_image, write_bulk_redo
from faults.site_damage import wait_for_checkpoints
from harness import wait_until

FREQUENT_CHECKPOINTS = {"checkpoint_interval": "500ms"}


class Volume:
    """An XFS file system in a sparse file."""

    def __init__(self, image_file, size_mib=2600):
        self.image_file = image_file
        self.mount_point = None
        with image_file.open("wb") as file:
            file.truncate(size_mib * 2**20)
        subprocess.run(["mkfs.xfs", "-q", image_file], check=True)

    def mount_at(self, directory):
        directory.mkdir(exist_ok=True)
        subprocess.run(["mount", "-o", "loop", self.image_file, directory], check=True)
        self.mount_point = directory

    def remove_mount(self):
        if self.mount_point:
            subprocess.run(["umount", "--lazy", self.mount_point], check=True)
        self.mount_point = None

    def move_storage(self, cluster, process):
        cluster.run_dev("down")
        image = save_image(cluster, process)
        shutil.rmtree(cluster.directory / process)
        self.mount_at(cluster.directory / process)
        shutil.copytree(image, self.mount_point, dirs_exist_ok=True)
        cluster.run_dev("up")

    def fill_space(self):
        with (self.mount_point / "filler").open("wb") as file:
            for size in (2**26, 2**20, 2**12):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)


@pytest.fixture
def volume(output_directory):
    if os.geteuid() != 0 or not shutil.which("mkfs.xfs"):
        pytest.skip("needs root and mkfs.xfs")
    # The image is in memory, so that filling it does not delay the clusters of other tests.
    image_directory = output_directory / "image"
    image_directory.mkdir()
    with contextlib.ExitStack() as stack:
        try:
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", image_directory], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", image_directory], check=True)
            created_volume = Volume(image_directory / "volume.img")
            created_volume.mount_at(output_directory / "probe")
        except subprocess.CalledProcessError:
            pytest.skip("cannot mount XFS on a loop device")
        created_volume.remove_mount()
        yield created_volume
        created_volume.remove_mount()


@pytest.fixture
def large_volume(volume):
    created_volume = Volume(volume.image_file.with_name("large.img"), size_mib=64 * 2**10)
    yield created_volume
    created_volume.remove_mount()


def test_storage_never_stays_underneath_its_volume(start_scenario, volume):
    scenario = start_scenario(instance_count=1)
    directory = scenario.cluster.directory / "c.storage"
    scenario.run_dev("destroy", "c.storage")
    scenario.run_dev("start", "c.storage")
    scenario.wait_for_status(lambda status: status["sites"]["c"]["needs_seed"], "needs_seed on c")
    volume.mount_at(directory)
    wait_until(lambda: scenario.cluster.list_processes()["c.storage"]["state"] == "stopped", "the exit")
    scenario.wait_for_log("c.storage", "was replaced after storage opened it")
    scenario.run_dev("start", "c.storage")
    scenario.run_command("seed", "c")

    scenario.run_dev("kill", "c.storage")
    volume.remove_mount()
    shutil.rmtree(directory)
    scenario.run_dev("start", "c.storage")
    scenario.wait_for_log("c.storage", "waiting for a volume")
    assert scenario.run_command("seed", "c", "--timeout", "1s", check=False)[0] == 1
    assert not directory.exists()
    volume.mount_at(directory)
    scenario.check_promises("a", "bc")


def test_storage_refuses_an_empty_volume_that_hides_its_database(start_scenario, volume):
    scenario = start_scenario(instance_count=1)

    def is_storage_stopped():
        return scenario.cluster.list_processes()["c.storage"]["state"] == "stopped"

    volume.mount_at(scenario.cluster.directory / "c.storage")
    wait_until(is_storage_stopped, "the exit after the mount")
    scenario.cluster.run_dev("start", "c.storage", check=False)
    scenario.wait_for_log("c.storage", "held a database before mount_point=")
    wait_until(is_storage_stopped, "the exit after the refusal")
    assert list(volume.mount_point.iterdir()) == []
    volume.remove_mount()
    scenario.run_dev("start", "c.storage")
    scenario.check_promises("a", "bc")


@pytest.mark.slow
def test_absent_standby_does_not_fill_primary_disk(start_scenario, volume, large_volume):
    def move_storages(cluster):
        volume.move_storage(cluster, "a.storage")
        # On the shared disk, the redo of site b would delay the flushes of every etcd member.
        large_volume.move_storage(cluster, "b.storage")

    scenario = start_scenario(instance_count=1, settings=FREQUENT_CHECKPOINTS, prepare=move_storages)
    scenario.run_dev("kill", "c.1")
    # More than the volume holds above its reserve. A refused commit raises an exception.
    write_bulk_redo(scenario.cluster, 1700)
    site_status = scenario.get_site_status("a")
    assert 256 * 2**20 < site_status["retained_redo_bytes"] < 2**30
    assert "free disk space is below" not in scenario.cluster.read_log("a.storage")
    scenario.run_dev("start", "c.1")
    scenario.run_command("seed", "c")
    scenario.check_promises("a", "bc")


def test_storage_changes_no_file_without_hole_punching(start_cluster):
    cluster = start_cluster(instance_count=1)
    cluster.run_dev("kill", "c.storage")
    image = save_image(cluster, "c.storage")
    directory = cluster.directory / "c.storage"
    if subprocess.run(["mount", "-t", "ramfs", "ramfs", directory], check=False).returncode != 0:
        pytest.skip("cannot mount ramfs")
    try:
        shutil.copy(image / "control-0", directory)
        (cluster.directory / "credentials" / "c.database").unlink()
        cluster.run_dev("start", "c.storage", check=False)
        wait_until(lambda: cluster.list_processes()["c.storage"]["state"] == "stopped", "the refusal")
        assert "cannot punch holes" in cluster.read_log("c.storage")
        assert [file.name for file in directory.iterdir()] == ["control-0"]
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def test_storage_restarts_and_recycles_on_full_xfs(start_scenario, volume):
    scenario = start_scenario(
        instance_count=1,
        settings={"redo_retention": "128MiB", **FREQUENT_CHECKPOINTS},
        prepare=lambda cluster: volume.move_storage(cluster, "b.storage"),
    )
    scenario.run_dev("kill", "c.1")
    write_bulk_redo(scenario.cluster, 100)
    scenario.run_dev("kill", "b.storage")
    volume.fill_space()
    assert shutil.disk_usage(volume.mount_point).free < 2**20
    scenario.run_dev("start", "b.storage")
    wait_until(
        lambda: 0 < (scenario.get_site_status("b")["retained_redo_bytes"] or 0) < 80 * 2**20, "recycled redo"
    )
    (volume.mount_point / "filler").unlink()
    scenario.run_dev("start", "c.1")
    scenario.check_recovery()


def test_sql_frees_the_full_disk_of_the_synchronous_standby(start_cluster, volume):
    cluster = start_cluster(instance_count=1, settings=FREQUENT_CHECKPOINTS)
    volume.move_storage(cluster, "b.storage")
    with cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE archive (content text)")
        connection.execute("INSERT INTO archive VALUES " + ", ".join(["('x')"] * 20))
        connection.execute("UPDATE archive SET content = repeat(content, 1000000)")
        data_file = volume.mount_point / "data-000000"
        wait_until(lambda: data_file.stat().st_blocks * 512 > 20_000_000, "the pages of the archive")
        with (volume.mount_point / "filler").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(volume.mount_point).free - 700 * 2**20)
        expected_refusal = "the synchronous standby's disk is full"
        wait_until(lambda: cluster.get_status()["refusal"] == expected_refusal, "the refusal")
        with pytest.raises(psycopg.errors.CannotConnectNow, match=expected_refusal):
            connection.execute("INSERT INTO archive VALUES ('x')")
        connection.execute("DROP TABLE archive")
    wait_until(lambda: data_file.stat().st_blocks * 512 < 5_000_000, "the space of the archive")


def test_seed_keeps_a_site_on_which_the_database_does_not_fit(start_cluster, volume):
    cluster = start_cluster(instance_count=1, settings=FREQUENT_CHECKPOINTS)
    volume.move_storage(cluster, "c.storage")
    cluster.wait_for_primary("a")
    cluster.run_dev("kill", "c.1")
    volume.fill_space()
    with cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE archive (content text)")
        for _ in range(100):
            connection.execute("INSERT INTO archive VALUES (%s)", [os.urandom(400_000).hex()])
        result = cluster.run_command("seed", "c", "--discard-data", "--timeout", "10s", check=False)
        assert "the database does not fit on the volume of site c" in result.stderr
        assert cluster.get_status()["sites"]["c"]["role"] != "empty"
    (volume.mount_point / "filler").unlink()
    cluster.run_dev("start", "c.1")
    wait_until(lambda: cluster.get_status()["sites"]["c"]["free_disk_bytes"] > 2**30, "the free space")
    cluster.run_command("seed", "c", "--discard-data")


class SiteErased(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=SiteErased, reason="see docs/known-issues.md")
def test_seed_keeps_a_site_on_which_the_segments_of_deleted_values_do_not_fit(start_cluster, volume):
    cluster = start_cluster(instance_count=1, settings=FREQUENT_CHECKPOINTS)
    volume.move_storage(cluster, "c.storage")
    cluster.wait_for_primary("a")
    cluster.run_dev("kill", "c.1")
    volume.fill_space()
    with cluster.connect("a.1") as connection, cluster.connect("a.1") as reader:
        connection.execute("CREATE TABLE archive (content text)")
        for _ in range(800):
            connection.execute("INSERT INTO archive VALUES (%s)", [os.urandom(400_000).hex()])
        # Its snapshot delays the deletion of the segments.
        reader.execute("BEGIN READ ONLY; SELECT count(*) FROM archive")
        connection.execute("DELETE FROM archive")
        wait_for_checkpoints(cluster, "a", "a")
        filler = volume.mount_point / "filler"
        os.truncate(filler, filler.stat().st_size - 160 * 2**20)
        wait_until(lambda: cluster.get_status()["sites"]["c"]["free_disk_bytes"] > 2**27, "the free space")
        result = cluster.run_command("seed", "c", "--discard-data", "--timeout", "10s", check=False)
        if "no space" in result.stderr:
            wait_until(lambda: cluster.get_status()["sites"]["c"]["role"] == "empty", "the empty site c")
            raise SiteErased(result.stderr)
        if "does not fit" not in result.stderr:
            pytest.skip(f"the seed has neither filled the volume nor refused it: {result.stderr}")
