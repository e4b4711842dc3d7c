import os
from typing import Iterator

import pytest

from harness import Cluster, PostgresServer
from sql.comparison import Comparison

SEED_COUNT = int(os.environ.get("REDOGUARD_SQL_SEED_COUNT", "4"))
FIRST_SEED = int(os.environ.get("REDOGUARD_SQL_FIRST_SEED", "1"))


@pytest.fixture(params=range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def seed(request: pytest.FixtureRequest) -> int:
    return request.param


@pytest.fixture
def comparison(shared_cluster: Cluster, postgres: PostgresServer) -> Iterator[Comparison]:
    """Neither server has a table named sample at the start."""
    with shared_cluster.connect("a.1") as actual, postgres.connect() as expected:
        comparison = Comparison(actual, expected)
        comparison.run_setup("DROP TABLE IF EXISTS sample, sample2")
        yield comparison
