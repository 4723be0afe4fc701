"""Each fault test runs in network and mount namespaces of the test process's own."""

from collections.abc import Callable

import pytest

from faults.injection import enter_private_namespaces
from faults.scenario import Scenario
from harness.cluster import ClusterOptions, LocalCluster


@pytest.fixture(scope="session")
def private_namespaces() -> None:
    enter_private_namespaces()


@pytest.fixture
def scenario(
    private_namespaces: None, start_cluster: Callable[[ClusterOptions], LocalCluster]
) -> Scenario:
    """Three nodes, each a replica of every user."""
    settings = {"read_timeout_ms": 1000, "write_timeout_ms": 1000}
    return Scenario(start_cluster(ClusterOptions(memory_per_core="128M", settings=settings)))
