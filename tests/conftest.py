"""Fixtures for the tests that run real widecore processes."""

import uuid
from collections.abc import Callable, Iterator
from contextlib import ExitStack

import pytest
from cassandra.cluster import Session

from harness.cluster import ClusterOptions, LocalCluster, create_keyspace, run_cluster


@pytest.fixture
def start_cluster(
    tmp_path_factory: pytest.TempPathFactory,
) -> Iterator[Callable[[ClusterOptions], LocalCluster]]:
    """Returns a function that starts a cluster, which ends with the test."""
    with ExitStack() as stack:
        yield lambda options: stack.enter_context(
            run_cluster(tmp_path_factory.mktemp("cluster"), options)
        )


@pytest.fixture
def cluster(start_cluster: Callable[[ClusterOptions], LocalCluster]) -> LocalCluster:
    """Three nodes of two cores for one test, which may stop or damage them."""
    return start_cluster(ClusterOptions())


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """Three nodes of two cores for all tests of a file."""
    with run_cluster(tmp_path_factory.mktemp("cluster"), ClusterOptions()) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def shared_session(shared_cluster: LocalCluster) -> Session:
    return shared_cluster.open_session()


@pytest.fixture
def session(shared_session: Session) -> Session:
    """A session of `shared_cluster` in a new keyspace with three replicas."""
    create_keyspace(shared_session, f"test_{uuid.uuid4().hex}")
    return shared_session
