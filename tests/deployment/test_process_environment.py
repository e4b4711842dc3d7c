"""Single processes and commands under another owner, environment or file system. No test needs a database."""

import contextlib
import os
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import get_binary_path, run_redoguard, wait_until
from harness.ports import reserve_ports
from harness.program import get_clean_environment

SERVICE_USER_ID = 65534
READY_MESSAGES = {"storage": "storage recovered", "etcd": "serving client traffic"}


class SingleSite:
    """The configuration file of a cluster with one site. Its processes end with `stack`."""

    def __init__(self, stack, directory, base_port):
        self.stack = stack
        self.directory = directory
        self.config_file = directory / "redoguard.toml"
        directory.mkdir()
        self.config_file.write_text(
            f"""initial_primary = "a"
            cache_size = "16MiB"
            [sites.a.storage]
            host = "127.0.0.1"
            port = {base_port}
            data_directory = "storage"
            [sites.a.etcd]
            host = "127.0.0.1"
            client_port = {base_port + 1}
            peer_port = {base_port + 2}
            data_directory = "etcd"
            [[sites.a.instances]]
            host = "127.0.0.1"
            port = {base_port + 3}
            postgres_port = {base_port + 4}
            http_port = {base_port + 5}
            """
        )

    def run_command(self, *arguments, **options):
        return run_redoguard(*arguments, "--config", self.config_file, **options)

    def prepare_files(self):
        self.run_command("init", "--credentials-only")
        self.run_command("etcd", "--site", "a", "--bootstrap")

    def read_log(self, kind):
        return (self.directory / f"{kind}.log").read_text()

    def start_process(self, kind, environment=None):
        """Returns the process when it is ready or has exited."""
        with (self.directory / f"{kind}.log").open("w") as log:
            process = subprocess.Popen(
                [get_binary_path(), kind, "--site", "a", "--config", self.config_file],
                env=get_clean_environment() | (environment or {}),
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self.stack.callback(kill_process_group, process)
        wait_until(lambda: process.poll() is not None or READY_MESSAGES[kind] in self.read_log(kind), kind)
        return process


def kill_process_group(process):
    """Includes etcd's monitor, which would otherwise leave an exit record."""
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


@pytest.fixture
def sites():
    """Two independent sites. Unlike output_directory, their parent is accessible to the service user."""
    with reserve_ports() as base_port, tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        os.chmod(name, 0o711)
        yield [SingleSite(stack, Path(name) / str(index), base_port + 10 * index) for index in range(2)]


@pytest.mark.parametrize("kind", ["storage", "etcd"])
def test_second_process_is_refused_although_only_file_locks_are_shared(sites, kind):
    """Like two clients of NFS, two directories of hard links share only the locks of their files."""
    first_site, second_site = sites
    first_site.prepare_files()
    second_site.prepare_files()
    assert first_site.start_process(kind).poll() is None, first_site.read_log(kind)
    (second_site.directory / kind).mkdir(exist_ok=True)
    for file in (first_site.directory / kind).glob("lock*"):
        os.link(file, second_site.directory / kind / file.name)
    assert second_site.start_process(kind).poll() == 1, second_site.read_log(kind)
    assert "process uses directory=" in second_site.read_log(kind)


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the owner needs root")
def test_commands_of_root_leave_every_file_to_the_service_user(sites):
    site = sites[0]
    os.chown(site.directory, SERVICE_USER_ID, SERVICE_USER_ID)
    site.prepare_files()
    site.run_command("user", "add", "auditor")
    site.run_command("renew-certificate")
    for kind in READY_MESSAGES:
        process = site.start_process(kind)
        assert process.poll() is None, site.read_log(kind)
        kill_process_group(process)
    directories = ["credentials", "storage", "etcd"]
    command = ["find", *directories, "-ignore_readdir_race", "!", "-uid", str(SERVICE_USER_ID)]
    assert subprocess.check_output(command, cwd=site.directory, text=True) == ""


def test_etcd_gets_no_settings_from_the_environment(sites):
    site = sites[0]
    site.prepare_files()
    environment = {"ETCD_NAME": "other", "ETCD_CONFIG_FILE": "absent.yml", "ETCD_UNSUPPORTED_ARCH": "arm64"}
    process = site.start_process("etcd", environment)
    assert process.poll() is None, site.read_log("etcd")
    variables = Path(f"/proc/{process.pid}/environ").read_text().split("\0")
    assert [text for text in variables if text.startswith("ETCD_")] == ["ETCD_UNSUPPORTED_ARCH=arm64"]
    assert "does not get the environment variable ETCD_NAME" in site.read_log("etcd")


def test_user_keeps_its_role_unless_a_flag_names_another(sites):
    site = sites[0]
    site.run_command("init", "--credentials-only")
    for role in ("read-only", "rows-only", "read-write"):
        site.run_command("user", "add", "auditor", f"--{role}")
        site.run_command("user", "add", "auditor")
        assert f"auditor {role}\n" in site.run_command("user", "list").stdout
    result = site.run_command("user", "add", "auditor", "--read-only", "--read-write", check=False)
    assert result.returncode == 2
