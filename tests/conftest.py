"""Fixtures for tests on real processes. tests/README.md lists the environment variables."""

import contextlib
import itertools
import os
import re
import shutil
import tempfile
from pathlib import Path
from typing import Any, Callable, Generator, Iterator

import pytest

from harness import REPOSITORY_DIRECTORY, Cluster, PostgresServer
from harness.cluster import run_cluster
from harness.failure_summary import FailureSummary
from harness.postgres import run_postgres

CRASH_REPORT = re.compile(
    r"^.*(?:ERROR: \w+Sanitizer|WARNING: ThreadSanitizer|runtime error:|check failed:).*$", re.MULTILINE
)
CORES_PER_CLUSTER = 5
DISK_DIRECTORY = REPOSITORY_DIRECTORY / "build" / "test-output"
TEST_DIRECTORY = Path(os.environ.get("REDOGUARD_TEST_DIRECTORY", DISK_DIRECTORY))
failed_tests: list[str] = []
active_output_directories: list[Path] = []


def pytest_configure(config: pytest.Config) -> None:
    set_scheduling_policy()
    config.pluginmanager.register(FailureSummary(config, active_output_directories))


def set_scheduling_policy() -> None:
    """With too few cores, a cluster's 200 threads spend most of the time preempting each other. Under
    SCHED_BATCH, which child processes inherit, a woken thread waits for the running one instead.
    """
    if len(os.sched_getaffinity(0)) < CORES_PER_CLUSTER and os.sched_getscheduler(0) == os.SCHED_OTHER:
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items: list[pytest.Function]) -> None:
    """Slow tests and fault scenarios run early, so that all jobs end together. The slow ones need the most
    CPU time and memory, so they are spread over the first quarter. Tests of shared_cluster run last, because
    that cluster uses CPU time until its job exits.
    """
    items.sort(
        key=lambda item: (
            "shared_cluster" in item.fixturenames,
            item.get_closest_marker("slow") is None,
            item.path.parent.name != "faults",
            item.path.parent.name != "operations",
        )
    )
    slow_test_count = len(list(itertools.takewhile(lambda item: item.get_closest_marker("slow"), items)))
    for index in reversed(range(slow_test_count)):
        items.insert(max(index, index * len(items) // (4 * slow_test_count)), items.pop(index))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, Any, None]:
    if (yield).get_result().failed:
        failed_tests.append(item.nodeid)


@contextlib.contextmanager
def create_output_directory(name: str, parent: Path = TEST_DIRECTORY) -> Iterator[Path]:
    """A new directory in `parent`, kept only if a test fails while it exists."""
    parent.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix=re.sub(r"\W+", "_", name)[:60] + "-", dir=parent.resolve()))
    print(f"output directory: {directory}")
    initial_failure_count = len(failed_tests)
    active_output_directories.append(directory)
    try:
        yield directory
    finally:
        active_output_directories.remove(directory)
    reports = [
        f"{log}: {line}"
        for log in directory.glob("*/logs/*.log")
        for line in CRASH_REPORT.findall(log.read_text(errors="replace"))
    ]
    assert not reports
    if len(failed_tests) == initial_failure_count:
        shutil.rmtree(directory)


@pytest.fixture
def output_directory(request: pytest.FixtureRequest) -> Iterator[Path]:
    parent = DISK_DIRECTORY if request.node.get_closest_marker("real_disk") else TEST_DIRECTORY
    with create_output_directory(request.node.name, parent) as directory:
        yield directory


@pytest.fixture
def start_cluster(output_directory: Path) -> Iterator[Callable[..., Cluster]]:
    """A function that takes the keyword arguments of run_cluster; its clusters stop when the test ends."""
    with contextlib.ExitStack() as stack:

        def start_next_cluster(**options: Any) -> Cluster:
            directory = output_directory / f"cluster{len(list(output_directory.glob('cluster*')))}"
            return stack.enter_context(run_cluster(directory, **options))

        yield start_next_cluster


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """A cluster for one test, which may damage it."""
    return start_cluster()


@pytest.fixture(scope="session")
def shared_cluster() -> Iterator[Cluster]:
    """One cluster per pytest process, for tests that inject no fault and use their own table names."""
    with create_output_directory("shared") as directory, run_cluster(
        directory / "cluster0"
    ) as started_cluster:
        yield started_cluster


@pytest.fixture(scope="session")
def postgres() -> Iterator[PostgresServer]:
    """One PostgreSQL 15 server per pytest process."""
    with run_postgres() as servers:
        yield servers[0]
