"""Starts `redoguard dev` clusters from a copy of one whose accounts are already loaded."""

import contextlib
import os
import re
import shlex
import shutil
import statistics
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator

from harness import Cluster, Endpoint, wait_until

from suite.model import Case, Run, System
from suite.payments import load_tables

SITES = ("a", "b", "c")


class SilentCluster(Cluster):
    def log_event(self, text: str) -> None:
        """Standard output has only the summary lines."""


class RedoGuardSystem(System):
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.endpoints = list(cluster.endpoints.values())
        self.environment = cluster.environment
        self.directory = cluster.directory

    def get_applier(self, site: str) -> str:
        """The name of the instance that applies the redo of `site`."""
        names = [endpoint.name for endpoint in self.get_endpoints(site)]
        return wait_until(
            lambda: next((name for name in names if self.read_metric(name, "applier_checkpoint_scn")), None),
            f"an applier with a checkpoint on site {site}",
        )

    def read_metric(self, instance: str, name: str) -> float:
        """0 if the instance has no such sample."""
        port = self.cluster.list_processes()[instance]["http_port"]
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=10) as response:
            match = re.search(rf"^redoguard_{name} (\S+)$", response.read().decode(), re.MULTILINE)
        return float(match[1]) if match else 0

    def list_process_ids(self) -> dict[str, int]:
        processes = self.cluster.list_processes().items()
        return {name: entry["pid"] for name, entry in processes if entry["pid"] and name[0] in SITES}

    def list_proxy_process_ids(self) -> dict[str, int]:
        return {"proxy": self.cluster.list_processes()["proxy"]["pid"]}

    def make_client_launcher(self) -> list[str]:
        bench_cores = self.environment.get("REDOGUARD_BENCH_CORES")
        if not bench_cores:
            return []
        # etcd has no dedicated core, so it runs on all shared ones.
        shared_cores = os.sched_getaffinity(self.list_process_ids()["c.etcd"])
        return ["taskset", "--cpu-list", ",".join([bench_cores, *map(str, shared_cores)])]

    def list_redo_sizes(self) -> list[int]:
        names = [endpoint.name for endpoint in self.get_endpoints("a")]
        return [int(self.read_metric(name, "writer_redo_bytes_total")) for name in names]

    def read_peak_resident_sizes(self, names: list[str]) -> list[int]:
        """In bytes, of those processes in `names` that are running."""
        processes = self.cluster.list_processes()
        pids = [processes[name]["pid"] for name in names]
        statuses = (Path(f"/proc/{pid}/status").read_text() for pid in pids if pid)
        return [int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) * 1024 for status in statuses]

    def measure_memory(self) -> tuple[int, int]:
        """The highest and the median peak resident size of the running instances, in bytes.

        The highest is an applier's.
        """
        sizes = self.read_peak_resident_sizes([endpoint.name for endpoint in self.endpoints])
        return max(sizes), statistics.median_low(sizes)

    def wait_until_idle(self) -> None:
        self.wait_for_checkpoints(SITES)

    def wait_for_checkpoints(self, sites: tuple[str, ...]) -> None:
        """Returns when each of `sites` has checkpointed every earlier commit; the first is the primary."""
        (scn,) = self.fetch_row("SELECT current_scn()", sites[0])
        for applier in map(self.get_applier, sites):
            wait_until(
                lambda: self.read_metric(applier, "applier_checkpoint_scn") >= scn,
                f"a checkpoint on {applier}",
            )

    def wait_for_failover_target(self) -> None:
        wait_until(lambda: self.cluster.get_status()["sites"]["b"]["failover_ready"], "failover_ready on b")

    def warm_caches(self) -> None:
        """Reads the accounts on every site, as the appliers of a running cluster have them cached."""
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda site: self.fetch_row("SELECT count(*) FROM accounts", site), SITES))

    @contextlib.contextmanager
    def hold_apply(self) -> Iterator[list[Endpoint]]:
        """Site c cannot merge while one thread is missing. Needs assisted_shipping=false."""
        writer = "a.3" if self.get_applier("a") == "a.2" else "a.2"
        self.cluster.run_dev("link", writer, "c", "--cut")
        yield [endpoint for endpoint in self.get_endpoints("a") if endpoint.name != writer]
        self.cluster.run_dev("link", writer, "c", "--reset")

    def get_position_queries(self) -> tuple[str, str]:
        return "SELECT current_scn()", "SELECT current_scn()"

    def get_applied_size(self) -> int:
        return int(self.read_metric("c.1", "applier_redo_bytes_total"))


def get_redoguard_system(run: Run) -> RedoGuardSystem:
    assert isinstance(run.system, RedoGuardSystem), "the case must have runs_on_postgresql=False"
    return run.system


class RedoGuardLauncher:
    """Runs one cluster at a time, always in the same directory and on the same ports."""

    def __init__(self, binary: Path, directory: Path, base_port: int, cluster_options: str) -> None:
        self.binary = binary
        self.directory = directory
        self.base_port = base_port
        self.cluster_options = cluster_options

    @contextlib.contextmanager
    def start_cluster(self, options: str) -> Iterator[RedoGuardSystem]:
        cluster = SilentCluster(
            self.directory / "cluster", self.base_port, {"REDOGUARD_BINARY": str(self.binary)}
        )
        arguments = shlex.split(f"{options} {self.cluster_options}")
        try:
            cluster.start_processes(*arguments)
            yield RedoGuardSystem(cluster)
        finally:
            cluster.run_dev("down", check=False)

    def get_template(self, instance_count: int, account_count: int) -> Path:
        template = self.directory / f"template-{instance_count}-{account_count}"
        if not template.exists():
            with self.start_cluster(f"--instances {instance_count}") as system:
                load_tables(system.get_endpoints("a"), system.environment, f"--accounts {account_count}")
                system.wait_until_idle()
            shutil.rmtree(system.directory / "logs")
            (system.directory / "logs").mkdir(mode=0o700)
            system.directory.rename(template)
        return template

    @contextlib.contextmanager
    def start_system(self, case: Case, account_count: int, uses_template: bool) -> Iterator[RedoGuardSystem]:
        """A template repays its cost from its second use."""
        directory = self.directory / "cluster"
        try:
            if uses_template:
                template = self.get_template(case.instance_count, account_count)
                subprocess.run(["cp", "--archive", "--sparse=never", template, directory], check=True)
            # Neither the copy nor the deletion of the previous cluster may be written during the measurement.
            os.sync()
            topology = f"--instances {case.instance_count} {'--site-d full' if case.has_site_d else ''}"
            with self.start_cluster(f"{topology} {case.cluster_options}") as system:
                if uses_template:
                    system.warm_caches()
                else:
                    load_tables(system.get_endpoints("a"), system.environment, f"--accounts {account_count}")
                    system.wait_until_idle()
                system.wait_for_failover_target()
                yield system
        finally:
            shutil.rmtree(directory, ignore_errors=True)
