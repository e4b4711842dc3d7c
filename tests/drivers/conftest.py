import pytest

from drivers.clients import get_client_environment
from harness import Cluster


@pytest.fixture
def default_server(shared_cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    """Makes drivers connect to a.1 without any argument."""
    for name, value in get_client_environment(shared_cluster, "a.1").items():
        monkeypatch.setenv(name, value)
