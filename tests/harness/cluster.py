import contextlib
import json
import re
import shlex
import shutil
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any, Iterator, Mapping, Sequence

import psycopg

from harness.endpoint import Endpoint, open_connection, parse_endpoints
from harness.ports import reserve_ports
from harness.program import run_redoguard
from harness.waiting import wait_until

SITES = ("a", "b", "c")


class Cluster:
    """A `redoguard dev` cluster. A target is "a", "a.2", "a.storage", "a.etcd" or "b.receiver"."""

    def __init__(self, directory: Path, base_port: int, environment: Mapping[str, str]) -> None:
        self.directory = directory
        self.base_port = base_port
        # After start_processes it also has the variables of `dev env`, for psql, pgbench and other clients.
        self.environment = dict(environment)
        self.endpoints: dict[str, Endpoint] = {}

    def start_processes(self, *arguments: object) -> None:
        self.run_dev("up", "--base-port", self.base_port, *arguments)
        for word in shlex.split(self.run_dev("env").stdout, comments=True):
            name, separator, value = word.partition("=")
            if separator:
                self.environment[name] = value
        for site in (*SITES, "d") if "SITE_D" in self.environment else SITES:
            for endpoint in parse_endpoints(site, self.environment[f"SITE_{site.upper()}"]):
                self.endpoints[endpoint.name] = endpoint

    def run_command(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        """Runs `redoguard ARGUMENTS` against this cluster; `options` are those of run_redoguard."""
        return run_redoguard(*arguments, environment=self.environment, **options)

    def run_dev(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        """Runs `redoguard dev ARGUMENTS`, as in run_dev("kill", "a.2") or run_dev("link", "a", "b",
        "--cut").
        """
        self.log_event("dev " + " ".join(map(str, arguments)))
        return self.run_command("dev", *arguments, "--directory", self.directory, **options)

    def log_event(self, text: str) -> None:
        """Prints a line that pytest shows on failure, with the clocks of the server logs and of histories."""
        now = time.time()
        clock = time.strftime("%H:%M:%S", time.gmtime(now))
        print(f"{clock}.{int(now % 1 * 1000):03} monotonic={time.monotonic():.3f} {text}", flush=True)

    def get_status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.run_command("status", "--json", check=False).stdout)
        return status

    def list_processes(self) -> dict[str, dict[str, Any]]:
        """The entries of `dev list --json`, by name."""
        output = self.run_command("dev", "list", "--json", "--directory", self.directory).stdout
        return {entry["name"]: entry for entry in json.loads(output)}

    def get_endpoints(self, site: str) -> list[Endpoint]:
        return [endpoint for endpoint in self.endpoints.values() if endpoint.site == site]

    def connect(self, instance: str = "a.1", **options: Any) -> psycopg.Connection[Any]:
        """An autocommit psycopg connection; `options` go to psycopg.connect."""
        return open_connection(self.endpoints[instance], self.environment, **options)

    def wait_for_primary(self, site: str, timeout: float = 60.0) -> None:
        """Waits until status names `site` as the primary and each of its instances accepts a
        writing session.
        """
        wait_until(lambda: self.get_status()["primary"] == site, f"primary={site}", timeout)
        for endpoint in self.get_endpoints(site):
            wait_until(
                lambda: self.connect(endpoint.name, target_session_attrs="read-write"),
                f"a read-write session on {endpoint.name}",
                timeout,
                ignored=(psycopg.OperationalError,),
            ).close()

    def read_metrics(self, instance: str) -> str:
        port = self.list_processes()[instance]["http_port"]
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=10) as response:
            return str(response.read(), "utf-8")

    def read_metric(self, instance: str, name: str) -> float:
        """The value of the metric redoguard_`name`, which has no labels."""
        return float(re.findall(rf"^redoguard_{name} (\S+)$", self.read_metrics(instance), re.MULTILINE)[0])

    def read_log(self, process: str) -> str:
        return (self.directory / "logs" / f"{process}.log").read_text(errors="replace")


@contextlib.contextmanager
def run_cluster(
    directory: Path,
    instance_count: int = 4,
    cache_size: str = "64MiB",
    settings: Mapping[str, object] | None = None,
    arguments: Sequence[object] = (),
    environment: Mapping[str, str] | None = None,
) -> Iterator[Cluster]:
    """Runs a cluster in `directory`, and afterwards stops it and deletes its data files, leaving the logs.

    `settings` are keys of the configuration file, `arguments` further options of `dev up`, and `environment`
    further variables of every process.
    """
    all_settings: dict[str, object] = {"session_threads": 2, "apply_threads": 2}
    all_settings.update(settings or {})
    up_arguments = ["--instances", instance_count, "--cache-size", cache_size, "--share-cores", *arguments]
    for key, value in all_settings.items():
        up_arguments += ["--set", f"{key}={str(value).lower() if isinstance(value, bool) else value}"]
    with reserve_ports() as base_port:
        cluster = Cluster(directory, base_port, environment or {})
        try:
            cluster.start_processes(*up_arguments)
            yield cluster
        finally:
            cluster.run_dev("down", check=False)
            for data_directory in [*directory.glob("*.storage*"), *directory.glob("*.etcd*")]:
                shutil.rmtree(data_directory, ignore_errors=True)
