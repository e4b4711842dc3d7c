"""Runs the commands of each runbook in docs/incidents.md on a cluster with that failure."""

import contextlib
import json
import re
import shlex
import urllib.request

import psycopg
import pytest
from psycopg.errors import TransactionResolutionUnknown

from faults.disk_images import fill_data_pages, restore_image, save_image
from harness import REPOSITORY_DIRECTORY, get_binary_path, wait_until

ORIGINAL_ROLES = {"a": "primary", "b": "synchronous", "c": "asynchronous"}
FAULTY_DISK = {"REDOGUARD_BINARY": str(get_binary_path().with_name("redoguard_faulty"))}


def read_runbooks():
    """Maps each heading to its `sh` blocks."""
    text = (REPOSITORY_DIRECTORY / "docs" / "incidents.md").read_text()
    sections = re.split(r"^#+ (.*)$", text, flags=re.MULTILINE)[1:]
    blocks = {
        heading: re.findall(r"^```sh\n(.*?)^```", body, flags=re.MULTILINE | re.DOTALL)
        for heading, body in zip(sections[::2], sections[1::2])
    }
    return {heading: section_blocks for heading, section_blocks in blocks.items() if section_blocks}


def get_test_name(heading):
    return "test_" + re.sub(r"\W+", "_", heading.lower())


class Runbook:
    """Runs one runbook block by block, and keeps the rows that clients have seen acknowledged."""

    def __init__(self, cluster, blocks):
        self.cluster = cluster
        self.remaining_blocks = list(blocks)
        self.expected_ids = set()
        self.last_id = 0
        with cluster.connect("a.1") as connection:
            connection.execute("CREATE TABLE receipts (receipt_id bigint PRIMARY KEY)")
        self.insert_row("a")

    def run_next_block(self):
        """Returns the standard output of the block's commands."""
        output = ""
        for line in self.remaining_blocks.pop(0).splitlines():
            program, *arguments = shlex.split(line)
            assert program == "redoguard"
            arguments = [
                self.cluster.directory / word if word.endswith(".jsonl") else word for word in arguments
            ]
            output += self.cluster.run_command(*arguments).stdout
        return output

    def insert_row(self, site):
        self.last_id += 1

        def try_insert():
            with self.cluster.connect(f"{site}.1") as connection:
                return connection.execute(
                    "INSERT INTO receipts VALUES (%s) ON CONFLICT DO NOTHING", [self.last_id]
                )

        wait_until(try_insert, f"a commit on site {site}", ignored=(psycopg.Error,))
        self.expected_ids.add(self.last_id)
        return self.last_id

    def wait_for_rows(self, site):
        def read_ids():
            with self.cluster.connect(f"{site}.1") as connection:
                return {row[0] for row in connection.execute("SELECT receipt_id FROM receipts")}

        wait_until(
            lambda: read_ids() == self.expected_ids,
            f"{self.expected_ids} on site {site}",
            ignored=(psycopg.Error,),
        )

    def wait_for_status(self, condition, description):
        wait_until(lambda: condition(self.cluster.get_status()), description)

    def wait_for_reason(self, site, text):
        self.wait_for_status(
            lambda status: any(text in reason for reason in status["sites"][site]["reasons"]),
            f"site {site} to report {text}",
        )

    def restart_sites(self, sites):
        """Stops every site, the standbys first, and starts only `sites`."""
        for site in "cba":
            self.cluster.run_dev("kill", site)
        for site in sites:
            self.cluster.run_dev("start", site)

    def run_advised_failover(self, site, sites_off):
        command = f"failover --to {site} --accept-data-loss --sites-off {sites_off}"
        self.wait_for_reason(site, f"`redoguard {command}`")
        self.cluster.run_command(*command.split())

    def assert_closed(self, sites):
        for site in sites:
            with pytest.raises(psycopg.OperationalError), self.cluster.connect(f"{site}.1") as connection:
                connection.execute("SELECT receipt_id FROM receipts")

    def read_exported_ids(self, site):
        lines = (self.cluster.directory / f"lost-{site}.jsonl").read_text().splitlines()
        return [int(change["key"]["receipt_id"]) for line in lines for change in json.loads(line)["changes"]]

    def assert_recovered(self, expected_roles):
        """Every listed site has its role and all acknowledged rows, and commits are protected."""
        assert not self.remaining_blocks
        primary = next(site for site, role in expected_roles.items() if role == "primary")
        self.insert_row(primary)
        for site in expected_roles:
            self.wait_for_rows(site)
        status = self.cluster.get_status()
        assert {site: status["sites"][site]["role"] for site in expected_roles} == expected_roles
        assert status["protection"]["configured"] == "maximum-protection"


def commit_and_wait_for_checkpoint(cluster, statement):
    with cluster.connect("a.1") as connection:
        connection.execute(statement)
        (commit_scn,) = connection.execute("SELECT last_commit_scn()").fetchone()
    ports = [entry.get("http_port") for name, entry in cluster.list_processes().items() if name[0] == "a"]

    def has_passed(port):
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://127.0.0.1:{port}/metrics"
        ) as response:
            scns = re.findall(rb"^redoguard_applier_checkpoint_scn (.*)$", response.read(), re.MULTILINE)
        return any(float(scn) >= commit_scn for scn in scns)

    wait_until(lambda: any(has_passed(port) for port in ports if port), f"a checkpoint past SCN {commit_scn}")


def lose_page_write(cluster):
    """Raises a balance from 100 to 110, which the data file of site a misses."""
    commit_and_wait_for_checkpoint(
        cluster, "CREATE TABLE accounts (balance int); INSERT INTO accounts VALUES (100)"
    )
    (cluster.directory / "a.storage.faults").write_text("lose-page-write\n")
    wait_until(lambda: "disk faults: lose-page-write" in cluster.read_log("a.storage"), "the fault")
    commit_and_wait_for_checkpoint(cluster, "UPDATE accounts SET balance = balance + 10")
    assert "lost page write" in cluster.read_log("a.storage")


def stall_apply(runbook, site):
    """Hangs the data files of `site`, and writes on site a until its unwritten pages fill the cache."""
    cluster = runbook.cluster
    (cluster.directory / f"{site}.storage.faults").write_text("hang-data\n")
    with cluster.connect("a.1") as connection, pytest.raises(psycopg.errors.CannotConnectNow):
        connection.execute("CREATE TABLE IF NOT EXISTS documents (content bytea)")
        for _ in range(1000):
            fill_data_pages(connection, 1024)
    runbook.wait_for_status(
        lambda status: status["refusal"] == "redo apply is slower than the commits", "refused commits"
    )
    sites = cluster.get_status()["sites"]
    assert max(sites, key=lambda name: sites[name]["apply_lag_ms"]) == site


def restart_without_files(cluster, *file_patterns):
    """Restarts all sites, with site a's disk working again and without those of its files."""
    cluster.run_dev("down")
    for pattern in file_patterns:
        for file in (cluster.directory / "a.storage").glob(pattern):
            file.unlink()
    (cluster.directory / "a.storage.faults").write_text("")
    cluster.run_dev("up")


@pytest.fixture
def start_runbook(request, start_cluster):
    blocks = {get_test_name(heading): blocks for heading, blocks in read_runbooks().items()}[
        request.node.name
    ]
    return lambda **options: Runbook(start_cluster(instance_count=2, **options), blocks)


@pytest.fixture
def runbook(start_runbook):
    return start_runbook()


def test_every_runbook_has_a_test():
    assert [heading for heading in read_runbooks() if get_test_name(heading) not in globals()] == []


def test_lost_primary_storage(start_runbook):
    runbook = start_runbook(settings={"automatic_failover": False})
    runbook.cluster.run_dev("destroy", "a.storage")
    assert "no acknowledged commit is lost" in runbook.run_next_block()
    runbook.insert_row("b")
    runbook.cluster.run_dev("start", "a.storage")
    runbook.run_next_block()
    runbook.wait_for_status(lambda status: status["sites"]["a"]["holds_all_commits"], "the return of site a")
    runbook.assert_recovered({"a": "synchronous", "b": "primary", "c": "asynchronous"})


def test_lost_standby(runbook):
    runbook.cluster.run_dev("destroy", "b")
    runbook.wait_for_status(lambda status: status["protection"]["actual"] == "blocked", "refused commits")
    assert "not ready: the storage of site b is unreachable" in runbook.run_next_block()
    runbook.insert_row("a")
    runbook.cluster.run_dev("start", "b")
    runbook.run_next_block()
    runbook.assert_recovered(ORIGINAL_ROLES)


def test_lost_city(runbook):
    cluster = runbook.cluster
    runbook.wait_for_rows("c")
    cluster.run_dev("link", "a", "c", "--cut")
    lost_id = runbook.insert_row("a")
    cluster.run_dev("kill", "b")
    cluster.run_dev("kill", "a")
    assert re.search(r"commits after SCN \d+ \(.*\) are lost", runbook.run_next_block())
    runbook.expected_ids.remove(lost_id)
    runbook.insert_row("c")

    cluster.run_dev("link", "a", "c", "--reset")
    cluster.run_dev("start", "a")
    cluster.run_dev("start", "b")
    runbook.wait_for_status(lambda status: status["etcd_majority"], "an etcd majority")
    runbook.run_next_block()
    runbook.assert_recovered(ORIGINAL_ROLES)
    for site in "ab":
        assert runbook.read_exported_ids(site) == [lost_id]


def test_destroyed_city(runbook):
    cluster = runbook.cluster
    runbook.wait_for_rows("c")
    for site in "ba":
        cluster.run_dev("destroy", site)
    runbook.run_next_block()
    runbook.insert_row("c")

    cluster.run_dev("kill", "c.etcd")
    for site in "ab":
        cluster.run_dev("start", site)
    runbook.wait_for_status(
        lambda status: all(status["sites"][site]["role"] == "empty" for site in "ab"), "the new sites"
    )
    runbook.run_next_block()
    runbook.wait_for_status(lambda status: status["etcd_majority"], "an etcd majority")
    cluster.run_dev("start", "c.etcd")
    runbook.run_next_block()
    runbook.wait_for_status(lambda status: status["sites"]["b"]["failover_ready"], "site b to be ready")
    runbook.assert_recovered(ORIGINAL_ROLES)

    # This failover needs the vote of the member of site c.
    wait_until(lambda: "rejoins as a new member" in cluster.read_log("c.etcd"), "the member of site c")
    cluster.run_dev("kill", "a")
    runbook.insert_row("b")


def test_rejoin_and_failback(runbook):
    runbook.cluster.run_dev("kill", "a")
    runbook.insert_row("b")
    runbook.cluster.run_dev("start", "a")
    runbook.run_next_block()
    runbook.assert_recovered(ORIGINAL_ROLES)


def test_restarted_primary_without_its_standby(runbook):
    runbook.cluster.run_dev("destroy", "b")
    runbook.cluster.run_dev("kill", "a.storage")
    runbook.cluster.run_dev("start", "a.storage")
    runbook.wait_for_reason("a", "cannot be compared")
    runbook.run_next_block()
    runbook.assert_recovered({"a": "primary", "c": "synchronous"})


def test_restart_without_a_site(runbook):
    runbook.restart_sites("ab")
    runbook.wait_for_reason("a", "may have been promoted")
    runbook.assert_closed("ab")
    result = runbook.cluster.run_command("failover", "--to", "a", "--accept-data-loss", check=False)
    assert result.returncode == 1 and "--sites-off" in result.stderr
    runbook.run_next_block()
    runbook.insert_row("a")
    runbook.cluster.run_dev("start", "c")
    runbook.assert_recovered(ORIGINAL_ROLES)


def test_two_old_disks(runbook):
    cluster = runbook.cluster
    images = {}
    for process in ("b.storage", "a.storage"):
        cluster.run_dev("down")
        images[process] = save_image(cluster, process)
        cluster.run_dev("up")
        runbook.insert_row("a")
    runbook.wait_for_rows("c")
    for site in "ba":
        cluster.run_dev("kill", f"{site}.storage")
    for process, image in images.items():
        restore_image(cluster, process, image)
        cluster.run_dev("start", process)
    runbook.wait_for_reason("a", "has an old disk")
    runbook.assert_closed("ab")
    runbook.run_next_block()
    runbook.assert_recovered(ORIGINAL_ROLES)


def test_forked_history(runbook):
    runbook.wait_for_rows("c")
    for site in "ba":
        runbook.cluster.run_dev("kill", site)
    arguments = "--to c --accept-data-loss --sites-off a,b --protection maximum-performance"
    runbook.cluster.run_command("failover", *arguments.split())
    lost_ids = [runbook.insert_row("c")]
    runbook.restart_sites("c")
    runbook.run_advised_failover("c", "a,b")
    lost_ids.append(runbook.insert_row("c"))
    runbook.wait_for_rows("c")

    runbook.restart_sites("ab")
    runbook.run_advised_failover("a", "c")
    runbook.expected_ids -= set(lost_ids)
    runbook.insert_row("a")
    runbook.restart_sites("abc")
    for site in "ac":
        runbook.wait_for_reason(site, "the history has forked")
    runbook.assert_closed("abc")
    runbook.run_next_block()
    runbook.assert_recovered(ORIGINAL_ROLES)
    assert runbook.read_exported_ids("c") == lost_ids


def test_full_disk(start_runbook):
    runbook = start_runbook(environment=FAULTY_DISK)
    fault_file = runbook.cluster.directory / "a.storage.faults"
    fault_file.write_text("full\n")
    runbook.wait_for_status(lambda status: not status["accepts_commits"], "refused commits")
    assert "the disk of site a is full" in runbook.run_next_block()
    fault_file.write_text("")
    runbook.insert_row("a")
    runbook.run_next_block()
    runbook.assert_recovered(ORIGINAL_ROLES)


def test_stalled_apply(start_runbook):
    runbook = start_runbook(environment=FAULTY_DISK, cache_size="16MiB")
    for stalled_site, next_primary in (("b", "a"), ("a", "b")):
        stall_apply(runbook, stalled_site)
        runbook.run_next_block()
        runbook.insert_row(next_primary)
        (runbook.cluster.directory / f"{stalled_site}.storage.faults").write_text("")
        runbook.wait_for_rows(stalled_site)
    runbook.run_next_block()
    runbook.assert_recovered(ORIGINAL_ROLES)


def test_commit_on_an_outdated_page(start_runbook):
    runbook = start_runbook(environment=FAULTY_DISK, settings={"checkpoint_interval": "500ms"})
    cluster = runbook.cluster
    lose_page_write(cluster)
    (cluster.directory / "a.storage" / "discard-page-scns").touch()
    restart_without_files(cluster, "double-write")
    with cluster.connect("a.1") as connection, contextlib.suppress(TransactionResolutionUnknown):
        connection.execute("UPDATE accounts SET balance = balance + 1")
    runbook.wait_for_status(
        lambda status: all("outdated page" in str(status["sites"][site]["reasons"]) for site in "bc"),
        "both standbys to name the page",
    )
    assert not any(site["needs_seed"] for site in cluster.get_status()["sites"].values())
    assert "redo dump" in cluster.run_command("seed", "b", check=False).stderr
    assert '"balance":"101"' in runbook.run_next_block()
    runbook.run_next_block()
    runbook.assert_recovered(ORIGINAL_ROLES)


def test_primary_serves_no_old_page_after_losing_its_page_scn(start_cluster):
    settings = {"checkpoint_interval": "500ms", "automatic_failover": False}
    cluster = start_cluster(instance_count=1, environment=FAULTY_DISK, settings=settings)
    lose_page_write(cluster)
    restart_without_files(cluster, "double-write", "page-scn*")
    with cluster.connect("a.1") as connection, pytest.raises(psycopg.errors.DataCorrupted):
        connection.execute("SELECT balance FROM accounts")


def test_lost_page_write(start_runbook):
    runbook = start_runbook(environment=FAULTY_DISK, settings={"checkpoint_interval": "500ms"})
    cluster = runbook.cluster
    lose_page_write(cluster)
    restart_without_files(cluster, "double-write", "page-scn*")
    with cluster.connect("a.1") as connection, pytest.raises(psycopg.errors.DataCorrupted):
        connection.execute("UPDATE accounts SET balance = balance + 1")
    assert cluster.run_command("seed", "b", "--discard-data", check=False).returncode == 1
    runbook.wait_for_status(lambda status: status["sites"]["b"]["failover_ready"], "site b to be ready")
    assert "the disk lost page SCNs" in runbook.run_next_block()
    runbook.wait_for_rows("a")
    with cluster.connect("a.1") as connection:
        assert connection.execute("SELECT balance FROM accounts").fetchall() == [(110,)]
    runbook.assert_recovered({"a": "synchronous", "b": "primary", "c": "asynchronous"})


@pytest.mark.parametrize("restarts_storage", [False, True])
def test_storage_detects_its_lost_page_write(start_cluster, restarts_storage):
    settings = {"checkpoint_interval": "500ms", "automatic_failover": False, "automatic_page_repair": False}
    cluster = start_cluster(instance_count=1, environment=FAULTY_DISK, settings=settings)
    lose_page_write(cluster)
    if restarts_storage:
        # The double-write file would repair the page.
        restart_without_files(cluster, "double-write")
    else:
        cluster.run_dev("kill", "a.1")
        cluster.run_dev("start", "a.1")
    cluster.wait_for_primary("a")
    with cluster.connect("a.1") as connection, pytest.raises(psycopg.errors.DataCorrupted):
        connection.execute("SELECT balance FROM accounts")
    assert "the disk lost a page write" in cluster.run_command("status").stdout
    wait_until(lambda: cluster.get_status()["sites"]["b"]["failover_ready"], "site b to be ready")
    cluster.run_command("switchover", "--to", "b")
    wait_until(lambda: cluster.run_command("seed", "a", check=False).returncode == 0, "the seed")
    cluster.run_command("switchover", "--to", "a")
    with cluster.connect("a.1") as connection:
        assert connection.execute("SELECT balance FROM accounts").fetchall() == [(110,)]


def test_disaster_recovery_drill(runbook):
    output = runbook.run_next_block()
    assert "Primary     site c, epoch 2" in output
    assert "epoch 3: primary a, switchover" in output
    assert "ended before its opening was recorded" not in output
    runbook.assert_recovered(ORIGINAL_ROLES)
