"""pgbench's built-in script tpcb-like, with one pgbench process for each primary instance."""

import contextlib
import math
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

import numpy
from harness import Endpoint
from harness.program import get_clean_environment

from suite.model import Report, Run
from suite.payments import OVERHEAD_TIMEOUT, format_milliseconds
from suite.redoguard_system import get_redoguard_system

SCALE = 100
THREAD_COUNT = 8
INITIALIZATION_TIMEOUT = 300


def get_client_cores(run: Run) -> set[int]:
    """The cores that are not dedicated to a polling thread of a server."""
    bench_cores = run.system.environment.get("REDOGUARD_BENCH_CORES")
    if not bench_cores:
        return os.sched_getaffinity(0)
    # etcd has no dedicated core, so it runs on all shared ones.
    etcd_pid = get_redoguard_system(run).cluster.list_processes()["a.etcd"]["pid"]
    return os.sched_getaffinity(etcd_pid) | set(map(int, bench_cores.split(",")))


def run_pgbench(run: Run, commands: dict[Endpoint, str], timeout: float) -> str:
    """Runs pgbench on each endpoint at once, and returns the output of all."""
    log_file = run.get_file(".log")
    launcher = ["taskset", "--cpu-list", ",".join(map(str, get_client_cores(run))), "pgbench"]
    with contextlib.ExitStack() as stack:
        log = stack.enter_context(log_file.open("w"))
        processes = []
        for endpoint, options in commands.items():
            command = [*launcher, f"--host={endpoint.host}", f"--port={endpoint.port}", *options.split()]
            environment = get_clean_environment() | run.system.environment
            processes.append(
                stack.enter_context(subprocess.Popen(command, env=environment, stdout=log, stderr=log))
            )
            stack.callback(processes[-1].kill)
        exit_statuses = [process.wait(timeout) for process in processes]
    if any(exit_statuses):
        raise RuntimeError(f"pgbench: exit statuses {exit_statuses}: {log_file.read_text()[-300:]}")
    return log_file.read_text()


def measure_tpcb(run: Run) -> Report:
    """A closed loop. The figures come from pgbench's transaction log, without the warm-up."""
    system = run.system
    endpoints = system.get_endpoints("a")
    initialization_start_time = time.monotonic()
    # Adding the primary keys before the rows avoids a rewrite of the tables.
    initialization = f"--initialize --init-steps=dtpgv --quiet --scale={SCALE}"
    run_pgbench(run, {endpoints[0]: initialization}, INITIALIZATION_TIMEOUT)
    initialization_time = time.monotonic() - initialization_start_time
    system.wait_until_idle()
    total_time = math.ceil(run.warmup + run.duration)
    with tempfile.TemporaryDirectory() as directory:
        options = (
            f"--builtin=tpcb-like --protocol=prepared --no-vacuum --max-tries=100 --time={total_time} "
            f"--client={math.ceil(run.connection_count / len(endpoints))} "
            f"--jobs={math.ceil(THREAD_COUNT / len(endpoints))} --log --log-prefix={directory}/log"
        )
        start_time = time.time() + total_time - run.duration
        output = run_pgbench(run, dict.fromkeys(endpoints, options), total_time + OVERHEAD_TIMEOUT)
        # Fields: client, transaction, latency in microseconds, script, end in seconds and microseconds.
        lines = (line.split() for file in Path(directory).iterdir() for line in file.read_text().splitlines())
        samples = numpy.array(
            [(int(line[2]), int(line[4]) + int(line[5]) / 1e6) for line in lines if line[2].isdigit()]
        )
    latencies = samples[(samples[:, 1] >= start_time) & (samples[:, 1] < start_time + run.duration), 0] / 1000
    if len(latencies) == 0:
        raise RuntimeError("pgbench finished no transaction after the warm-up")

    def sum_counts(label: str) -> int:
        return sum(map(int, re.findall(rf"{label}: (\d+)", output)))

    history_count, delta_sum = system.fetch_row("SELECT count(*), sum(delta) FROM pgbench_history")
    balance_sums = {
        system.fetch_row(f"SELECT sum({table[0]}balance) FROM pgbench_{table}")[0]
        for table in ("accounts", "tellers", "branches")
    }
    figures = {
        "tps": f"{len(latencies) / run.duration:.0f}",
        "ms": format_milliseconds(*numpy.percentile(latencies, [50, 99, 100])),
        "clients": str(run.connection_count),
        "retried": str(sum_counts("number of transactions retried")),
        "failed": str(sum_counts("number of failed transactions")),
        "init_s": f"{initialization_time:.0f}",
    }
    return {"passed": balance_sums == {delta_sum} and history_count == len(samples), "figures": figures}
