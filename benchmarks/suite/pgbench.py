"""Runs pgbench, with one process for each instance of a site."""

import contextlib
import math
import os
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import numpy
from harness import Endpoint, wait_until
from harness.program import get_clean_environment

from suite.model import Run
from suite.payments import OVERHEAD_TIMEOUT, format_milliseconds

THREAD_COUNT = 8


@dataclass(frozen=True)
class ScriptLoad:
    name: str
    script: str | None  # None for pgbench's built-in script `name`.
    client_count: int
    rate: float = 0  # 0: a closed loop. Otherwise latency counts from the scheduled start.
    site: str = "a"
    options: str = ""


@dataclass(frozen=True)
class ScriptResult:
    rate: float
    latency: str  # p50/p99/max in milliseconds.
    transaction_count: int  # With the warm-up.
    output: str
    client_utilization: float  # The CPU time of pgbench per thread and second. Near 1 it limits the rate.

    def format_figures(self, prefix: str = "") -> dict[str, str]:
        return {
            f"{prefix}tps": f"{self.rate:.0f}",
            f"{prefix}ms": self.latency,
            f"{prefix}client": f"{self.client_utilization:.0%}",
        }


def wait_for_cpu_time(process: subprocess.Popen[bytes], timeout: float) -> float:
    """Returns the seconds of CPU time once `process` has ended, and leaves its exit status to Popen."""
    flags = os.WEXITED | os.WNOHANG | os.WNOWAIT
    wait_until(lambda: os.waitid(os.P_PID, process.pid, flags), "the end of pgbench", timeout)
    user_ticks, system_ticks = Path(f"/proc/{process.pid}/stat").read_text().split()[13:15]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def run_pgbench(run: Run, name: str, commands: dict[Endpoint, str], timeout: float) -> tuple[str, float]:
    """Runs pgbench on each endpoint at once, and returns the output and the CPU time of all."""
    log_file = run.get_file(f".{name}.log")
    launcher = [*run.system.make_client_launcher(), "pgbench"]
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
        cpu_time = sum(wait_for_cpu_time(process, timeout) for process in processes)
        exit_statuses = [process.wait() for process in processes]
    if any(exit_statuses):
        raise RuntimeError(f"pgbench: exit statuses {exit_statuses}: {log_file.read_text()[:300]}")
    return log_file.read_text(), cpu_time


def run_script(run: Run, load: ScriptLoad) -> ScriptResult:
    """Runs for the warm-up and the duration of `run`. The figures come from pgbench's transaction log."""
    endpoints = run.system.get_endpoints(load.site)[: load.client_count]
    total_time = math.ceil(run.warmup + run.duration)
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "script").write_text(load.script or "")
        options = (
            f"{f'--file={directory}/script' if load.script else f'--builtin={load.name}'} {load.options} "
            f"--protocol=prepared --no-vacuum --max-tries=100 --random-seed=rand --time={total_time} "
            f"--client={math.ceil(load.client_count / len(endpoints))} "
            f"--jobs={math.ceil(THREAD_COUNT / len(endpoints))} --log --log-prefix={directory}/log "
            + (f"--rate={load.rate / len(endpoints)}" if load.rate else "")
        )
        start_time = time.time() + total_time - run.duration
        commands = dict.fromkeys(endpoints, options)
        output, cpu_time = run_pgbench(run, load.name, commands, total_time + OVERHEAD_TIMEOUT)
        # Fields: client, transaction, latency in microseconds, script, end in seconds and microseconds.
        log_files = Path(directory).glob("log.*")
        lines = (line.split() for file in log_files for line in file.read_text().splitlines())
        samples = numpy.array(
            [(int(line[2]), int(line[4]) + int(line[5]) / 1e6) for line in lines if line[2].isdigit()]
        ).reshape(-1, 2)
    is_measured = (samples[:, 1] >= start_time) & (samples[:, 1] < start_time + run.duration)
    # pgbench starts its own timer only after its first connection. Without a warm-up, its whole run counts.
    latencies = samples[is_measured | (total_time == run.duration), 0] / 1000
    if len(latencies) == 0:
        raise RuntimeError(f"pgbench finished no transaction of {load.name} after the warm-up")
    latency = format_milliseconds(*numpy.percentile(latencies, [50, 99, 100]))
    utilization = cpu_time / total_time / min(THREAD_COUNT, load.client_count)
    return ScriptResult(len(latencies) / run.duration, latency, len(samples), output, utilization)
