"""Runs one case of each kind of benchmarks/run_suite.py at a small size."""

import re
import subprocess

import pytest

from harness import REPOSITORY_DIRECTORY
from harness.waiting import TIMEOUT_SCALE

SMALL_CLUSTER = "--share-cores --cache-size 64MiB --set session_threads=1 --set apply_threads=1"


def run_suite(output_directory, *arguments, program="run_suite.py"):
    command = [REPOSITORY_DIRECTORY / "benchmarks" / program, output_directory, *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=600 * TIMEOUT_SCALE)


@pytest.mark.slow
def test_cases_print_one_passing_line_each(output_directory):
    labels = ["batch-inserts@200x1", "standby-scans@200x1", "apply-100@200x1", "instance-killed@200x3"]
    options = ["--accounts=1000", "--warmup=0", "--shared-cluster", f"--cluster-options={SMALL_CLUSTER}"]
    result = run_suite(output_directory, *options, *labels)
    lines = [line.split() for line in result.stdout.splitlines()]
    assert [words[0] for words in lines] == labels, result.stderr
    assert all("PASS" in words for words in lines), result.stdout
    assert (output_directory / "summary.txt").read_text() == result.stdout
    assert result.returncode == 0


@pytest.mark.slow
def test_cost_lines_cover_threads_and_streams(output_directory):
    # The duration of a pgbench run includes opening its connections, so the cases have only a few.
    labels = ["read-then-write@100x3", "pipeline@0x1", "mixed@200x3"]
    options = ["--accounts=1000", "--warmup=0", "--shared-cluster", f"--cluster-options={SMALL_CLUSTER}"]
    options += ["--rest=0", "--connections=8"]
    result = run_suite(output_directory, *options, *labels, program="measure_costs.py")
    lines = result.stdout.splitlines()
    assert [(line.split()[0], line.split()[-1]) for line in lines] == [(label, "PASS") for label in labels]
    assert re.search(r" cpu=[\d.]+/\d+ .*\d+/\d+/\d+/\d+% ", lines[-1])


@pytest.mark.parametrize("label", ["zipf", "absent@100", "postgresql:switchover@100", "baseline:zipf@100"])
def test_invalid_request_is_a_usage_error(output_directory, label):
    assert run_suite(output_directory, label).returncode == 2
