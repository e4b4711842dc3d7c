"""Runs each procedure under "Changing the topology" in docs/deployment.md, under verified load."""

import contextlib
import random
import re
import shlex
import signal

import pytest

from faults.disk_images import flip_bit
from harness import REPOSITORY_DIRECTORY, wait_until
from harness.bench import BenchRun
from harness.endpoint import open_connection
from operations.deployment import Deployment, kill_process_group

NEW_HOST = "127.79.0.1"


def read_procedures():
    """Maps the name of each test to the `redoguard` commands of its section, in their order."""
    text = (REPOSITORY_DIRECTORY / "docs" / "deployment.md").read_text()
    chapter = text.split("\n## Changing the topology\n")[1].split("\n## ")[0]
    procedures = {}
    for section in chapter.split("\n### ")[1:]:
        test_name = "test_" + section.splitlines()[0].lower().replace(" ", "_")
        procedures[test_name] = re.findall(r"`redoguard\s([^`]+)`", section)
    return procedures


class Procedure:
    def __init__(self, deployment, commands):
        self.deployment = deployment
        self.remaining_commands = commands
        self.primary = "a"
        self.row_count = 0

    def run_commands(self, *expected_names):
        for expected_name in expected_names:
            arguments = shlex.split(self.remaining_commands.pop(0))
            assert arguments[0] == expected_name
            self.deployment.run_command(*arguments)
            if expected_name in ("switchover", "maintenance"):
                self.primary = self.deployment.get_status()["primary"]

    def configure_new_host(self, *processes):
        self.deployment.hosts.update(dict.fromkeys(processes, NEW_HOST))
        self.deployment.write_config()
        self.run_commands("renew-certificate")

    def check_commit(self, *readers):
        """The primary commits a row, and each instance of `readers` returns it."""
        self.row_count += 1
        self.deployment.insert_row(f"{self.primary}.1", self.row_count)
        for instance in readers:
            self.deployment.wait_for_rows(instance, range(1, self.row_count + 1))

    def wait_for_etcd_members(self):
        wait_until(
            lambda: all(member["voting"] for member in self.deployment.get_status()["etcd_members"].values()),
            "all etcd members to vote",
        )

    def restart_processes(self, *names):
        for name in names:
            self.deployment.stop_processes(name)
            self.deployment.start_processes(name)
            site, kind = name.split(".")
            if kind == "etcd":
                self.wait_for_etcd_members()
            self.check_commit(name if kind.isdigit() else f"{site}.1")

    def restart_instances(self, sites):
        self.restart_processes(*self.deployment.list_instances(*sites))

    def add_fourth_site(self):
        deployment = self.deployment
        deployment.instance_counts["d"] = 1
        self.configure_new_host(*deployment.list_processes("d"))
        deployment.start_processes(*deployment.list_processes("d"))
        self.restart_instances("abc")
        self.run_commands("seed")

    def check_repair_from(self, site):
        """The primary repairs a value that only `site` has intact."""
        deployment = self.deployment
        value = random.Random(1).randbytes(4000)
        deployment.execute_statement("a.1", "CREATE TABLE messages (content bytea)")
        with open_connection(deployment.get_endpoint("a.1"), deployment.credentials) as connection:
            connection.execute("INSERT INTO messages VALUES (%b)", [value])
        self.check_commit(f"{site}.1")
        for other_site in deployment.instance_counts.keys() - {site}:
            process = f"{other_site}.storage"
            assert flip_bit(deployment.directory / deployment.hosts[process] / process, "redo-*", value[-32:])
        deployment.run_command("verify")
        assert "read damaged bytes from site" in deployment.read_log("a.storage")

    def check_takeover(self, *readers):
        """Site b takes over after the loss of a, which needs the votes of all other etcd members."""
        self.wait_for_etcd_members()
        wait_until(lambda: self.deployment.get_status()["sites"]["b"]["failover_ready"], "failover_ready")
        for name in self.deployment.list_processes("a"):
            kill_process_group(self.deployment.processes[name])
        self.primary = "b"
        self.check_commit(*readers)

    @contextlib.contextmanager
    def run_load(self, expected_epoch=1):
        """Afterwards all commands have run, no payment is lost, and no unplanned role change has happened."""
        deployment = self.deployment
        self.check_commit(*deployment.list_instances(*deployment.instance_counts))
        endpoints = map(deployment.get_endpoint, ("a.1", "a.2", "b.1"))
        arguments = ["--rate", 300, "--accounts", 20000, "--connections", 16, "--warmup", 0]
        with BenchRun(endpoints, deployment.credentials, deployment.directory, arguments) as bench:
            yield deployment
            self.run_commands("verify")
            self.check_commit(*deployment.list_instances(*deployment.instance_counts))
            report = bench.finish_run()
        print(f"longest_gap_ms={report['longest_gap_ms']} payments={report['payments']}")
        assert report["passed"], report["verification"]
        assert not self.remaining_commands
        assert deployment.get_status()["epoch"] == expected_epoch


@pytest.fixture
def start_procedure(request, output_directory):
    with contextlib.ExitStack() as stack:

        def start_deployment(test_name=request.node.originalname, **instance_counts):
            deployment = Deployment(stack, output_directory, {"a": 2, "b": 2, "c": 1} | instance_counts)
            (output_directory / "ca.key").rename(output_directory / "credentials" / "ca.key")
            return Procedure(deployment, read_procedures()[test_name])

        yield start_deployment


def test_every_procedure_has_a_test():
    assert [name for name in read_procedures() if name not in globals()] == []


def test_rolling_restart(start_procedure):
    procedure = start_procedure()
    with procedure.run_load(expected_epoch=3):
        procedure.restart_instances("abc")
        procedure.restart_processes("a.etcd", "b.etcd", "c.etcd", "c.storage")
        for site in "ba":
            procedure.run_commands("maintenance")
            procedure.restart_processes(f"{site}.storage")
            procedure.run_commands("maintenance")
    status = procedure.deployment.get_status()
    assert (status["primary"], status["synchronous_standby"]) == ("a", "b")
    assert status["standby_sites"] == ["a", "b"]


@pytest.mark.parametrize(
    "new_instance, order",
    [
        ("a.3", "a.1 a.2 b.1 b.2 b.3 c.1 a.3"),
        # Not the documented order: the new instance runs before the others have read its address.
        ("a.3", "a.3 b.1 b.2 b.3 c.1 a.2 a.1"),
        ("b.3", "b.3 b.1 b.2 a.1 b.2 b.1 a.2 a.3 c.1"),
    ],
)
def test_adding_an_instance(start_procedure, new_instance, order):
    site = new_instance[0]
    procedure = start_procedure(**{"a": 3, "b": 3, site: 2})
    with procedure.run_load() as deployment:
        deployment.instance_counts[site] = 3
        procedure.configure_new_host(new_instance)
        for instance in order.split():
            if instance == new_instance:
                deployment.start_processes(instance)
                wait_until(lambda: "join" in deployment.read_log(new_instance), "an attempt to join the site")
                procedure.check_commit()
            else:
                procedure.restart_processes(instance)


def test_moving_an_instance(start_procedure):
    procedure = start_procedure(b=3)
    with procedure.run_load() as deployment:
        deployment.stop_processes("b.2")
        procedure.configure_new_host("b.2")
        procedure.restart_processes("a.1", "a.2", "b.1", "b.3", "c.1")
        deployment.start_processes("b.2")
    deployment.stop_processes("b.1", "b.3")
    procedure.check_commit("b.2")


def test_removing_an_instance(start_procedure):
    procedure = start_procedure(a=3)
    with procedure.run_load() as deployment:
        deployment.stop_processes("a.3")
        deployment.instance_counts["a"] = 2
        deployment.write_config()
        procedure.restart_instances("abc")
    procedure.check_takeover("c.1")


def test_adding_a_site(start_procedure):
    procedure = start_procedure()
    with procedure.run_load():
        procedure.add_fourth_site()
    procedure.check_takeover("c.1", "d.1")


def test_old_primary_rejoins_after_a_failover_to_an_added_site(start_procedure):
    procedure = start_procedure("test_adding_a_site")
    deployment = procedure.deployment
    procedure.check_commit("b.1", "c.1")
    procedure.add_fourth_site()
    deployment.run_command("set-protection", "maximum-protection", "--sync-standby", "d")
    procedure.wait_for_etcd_members()
    wait_until(lambda: deployment.get_status()["sites"]["d"]["failover_ready"], "failover_ready")
    deployment.execute_statement("a.1", "CREATE TABLE IF NOT EXISTS messages (content text)")
    statement = "INSERT INTO messages VALUES ('message')"
    deployment.execute_statement("a.1", statement)

    # The paused storage stores a transaction after the failover, so the site needs the automatic export.
    storage = deployment.processes["a.storage"]
    endpoint = deployment.get_endpoint("a.1")
    with contextlib.closing(open_connection(endpoint, deployment.credentials)) as connection:
        storage.send_signal(signal.SIGSTOP)
        try:
            connection.pgconn.send_query(statement.encode())
            wait_until(lambda: deployment.get_status()["primary"] == "d", "the failover to site d")
            procedure.primary = "d"
            procedure.check_commit()
        finally:
            storage.send_signal(signal.SIGCONT)
    procedure.check_commit("a.1")


def test_moving_a_site(start_procedure):
    procedure = start_procedure()
    with procedure.run_load() as deployment:
        processes = deployment.list_processes("c")
        deployment.stop_processes("c.1", "c.storage")
        old_member = deployment.processes["c.etcd"]
        procedure.configure_new_host(*processes)
        deployment.start_processes(*processes)
        assert deployment.processes["c.etcd"].wait(60) == 1
        assert "stop it before it moves" in deployment.read_log("c.etcd")
        kill_process_group(old_member)
        deployment.start_processes("c.etcd")
        procedure.restart_instances("ab")
        procedure.run_commands("seed")
    procedure.check_repair_from("c")
    procedure.check_takeover("c.1")


def test_removing_a_site(start_procedure):
    procedure = start_procedure(d=1)
    with procedure.run_load() as deployment:
        procedure.run_commands("etcd")
        # systemd restarts the member, which exits after its removal.
        deployment.crash_and_restart("d.etcd")
        assert deployment.processes["d.etcd"].wait(60) == 1
        assert "was removed from the cluster" in deployment.read_log("d.etcd")
        deployment.stop_processes(*deployment.list_processes("d"))
        del deployment.instance_counts["d"]
        deployment.write_config()
        procedure.restart_instances("abc")
    procedure.check_takeover("c.1")
