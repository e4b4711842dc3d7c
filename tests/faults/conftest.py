import contextlib
from pathlib import Path
from typing import Any, Callable, Iterator, Sequence

import pytest

from faults.scenario import Scenario, run_faulty_cluster, run_load
from harness import Cluster


@pytest.fixture
def start_scenario(output_directory: Path) -> Iterator[Callable[..., Scenario]]:
    """A function that starts a loaded cluster; `prepare` runs before the load, and `options` go to
    run_cluster.
    """
    with contextlib.ExitStack() as stack:

        def start_loaded_cluster(
            rate: int = 300,
            prepare: Callable[[Cluster], None] | None = None,
            bench_instances: Sequence[str] = (),
            **options: Any
        ) -> Scenario:
            cluster = stack.enter_context(run_faulty_cluster(output_directory / "cluster", **options))
            if prepare:
                prepare(cluster)
            scenario = stack.enter_context(
                run_load(cluster, output_directory, rate, bench_instances=bench_instances)
            )
            scenario.wait_for_failover_readiness("b")
            return scenario

        yield start_loaded_cluster


@pytest.fixture
def scenario(start_scenario: Callable[..., Scenario]) -> Scenario:
    return start_scenario()
