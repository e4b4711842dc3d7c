"""Deploys with the documented commands only, from the contents of the Debian package."""

import configparser
import contextlib
import json
import os
import re
import shlex
import subprocess

import psycopg
import pytest

from harness import Endpoint, get_binary_path, open_connection, run_redoguard, wait_until
from harness.ports import reserve_ports


@pytest.fixture
def package_root(output_directory):
    config_file = get_binary_path().parent / "CPackConfig.cmake"
    subprocess.run(["cpack", "--config", config_file, "-B", output_directory], check=True)
    (package,) = output_directory.glob("*.deb")
    assert "etcd-server" in subprocess.check_output(["dpkg-deb", "--field", package, "Depends"], text=True)
    subprocess.run(["dpkg-deb", "--extract", package, output_directory / "root"], check=True)
    return output_directory / "root"


def write_config(package_root, base_port):
    """The packaged example, with a loopback address and a directory for each of its hosts."""
    text = (package_root / "usr/share/redoguard/redoguard.toml").read_text()
    for index, host in enumerate(sorted(set(re.findall(r"[\w-]+\.example", text))), 1):
        text = text.replace(host, f"127.78.0.{index}")
    for index, port in enumerate(sorted(set(re.findall(r"port = \d+", text)))):
        text = text.replace(port, f"port = {base_port + index}")
    text = re.sub(r'(host = "([\d.]+)".*)/var/lib/redoguard', r"\1data/\2", text)
    text = text.replace("/etc/redoguard/", "").replace('"16GiB"', '"64MiB"')
    config_file = package_root / "redoguard.toml"
    config_file.write_text(text)
    return config_file


def get_unit_command(package_root, kind, name):
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(package_root / f"usr/lib/systemd/system/redoguard-{kind}@.service")
    return shlex.split(unit["Service"]["ExecStart"].replace("%i", name).replace("%%", "%").replace("$$", "$"))


def test_the_package_runs_three_sites_and_fails_over(package_root):
    with reserve_ports() as base_port, contextlib.ExitStack() as stack:
        environment = {
            "REDOGUARD_BINARY": str(package_root / "usr/bin/redoguard"),
            "REDOGUARD_CONFIG": str(write_config(package_root, base_port)),
            "PATH": f"{package_root}/usr/bin:{os.environ['PATH']}",
        }

        def run_command(*arguments, **options):
            return run_redoguard(*arguments, environment=environment, **options).stdout

        def start_unit(kind, name):
            log = stack.enter_context((package_root / f"{kind}-{name}.log").open("w"))
            command = get_unit_command(package_root, kind, name)
            process = subprocess.Popen(command, env=environment, cwd="/", stdout=log, stderr=log)
            stack.callback(process.wait)
            stack.callback(process.kill)
            return process

        def connect_to(name, user, password, **options):
            host, port = re.search(rf"^{name} ([\d.]+):\d+ postgres_port=(\d+)", listing, re.M).groups()
            credentials = {"PGUSER": user, "PGPASSWORD": password, "PGDATABASE": "redoguard"}
            options |= {"sslmode": "verify-full", "sslrootcert": package_root / "credentials/ca.crt"}
            endpoint = Endpoint(name, host, int(port))
            return wait_until(
                lambda: open_connection(endpoint, credentials, **options), ignored=(psycopg.OperationalError,)
            )

        listing = run_command("check-config")
        password = re.search(r"password: (\w+)", run_command("init", "--credentials-only")).group(1)
        run_command("renew-certificate")
        storage_processes = {}
        for site in "abc":
            start_unit("etcd", site)
            run_command("etcd", "--site", site, "--bootstrap")
            storage_processes[site] = start_unit("storage", site)
        for name in ("a.1", "a.2", "b.1", "b.2", "c.1"):
            start_unit("instance", name)
        assert "password" not in run_command("init")
        run_command("user", "add", "auditor", "--read-only", "--password-stdin", input_text="secret\r\n")
        assert "auditor read-only" in run_command("user", "list")

        with connect_to("a.2", "redoguard", password, target_session_attrs="read-write") as connection:
            connection.execute("CREATE TABLE ledger (id integer PRIMARY KEY); INSERT INTO ledger VALUES (1)")
        wait_until(lambda: "ready: to site b" in run_command("status", check=False))
        storage_processes["a"].kill()
        with connect_to("b.1", "redoguard", password, target_session_attrs="read-write") as connection:
            wait_until(lambda: json.loads(run_command("status", "--json", check=False))["accepts_commits"])
            connection.execute("INSERT INTO ledger VALUES (2)")
        with connect_to("b.2", "auditor", "secret") as connection:
            assert connection.execute("SELECT id FROM ledger ORDER BY id").fetchall() == [(1,), (2,)]
            with pytest.raises(psycopg.errors.Error) as error:
                connection.execute("INSERT INTO ledger VALUES (3)")
            assert error.value.sqlstate in ("25006", "42501")
