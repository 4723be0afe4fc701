"""One node's filesystem fails, which must not fail the requests that have a healthy quorum."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack

import pytest

from faults.injection import IS_IN_USER_NAMESPACE, abort_filesystem, move_to_small_filesystem
from harness.cluster import ClusterOptions, LocalCluster, wait_for_voters
from harness.known_issues import assert_promise_within
from harness.queries import (
    LONG_TIMEOUTS,
    create_tables,
    try_statements,
    wait_for_statement,
)

pytestmark = pytest.mark.skipif(
    IS_IN_USER_NAMESPACE, reason="a user namespace cannot mount a loop device"
)


@pytest.fixture
def start_nodes(
    private_namespaces: None, start_cluster: Callable[[ClusterOptions], LocalCluster]
) -> Iterator[Callable[[int], LocalCluster]]:
    """Returns a function that starts a cluster whose last node has a filesystem of its own."""
    with ExitStack() as stack:

        def start(node_count: int) -> LocalCluster:
            cluster = start_cluster(ClusterOptions(node_count, 1, "128M", LONG_TIMEOUTS))
            stack.enter_context(move_to_small_filesystem(cluster, cluster.nodes[-1], 1 << 28))
            return cluster

        yield start


def test_increments_continue_after_the_log_of_their_leader_fails(
    start_nodes: Callable[[int], LocalCluster],
) -> None:
    node = start_nodes(3).nodes[-1]
    create_tables(node, 3, "t (k int PRIMARY KEY, n counter)")
    increment = "UPDATE ks.t USING TIMEOUT 2s SET n += 1 WHERE k = 0"
    wait_for_statement(node, increment, "ALL")
    abort_filesystem(node.data_directory)
    try_statements(node, [increment])
    assert_promise_within(
        8, lambda: not try_statements(node, [increment]), "increments of that counter fail"
    )


def test_node_with_a_read_only_disk_serves_or_refuses_connections(
    start_nodes: Callable[[int], LocalCluster],
) -> None:
    nodes = start_nodes(5).nodes
    node = nodes[-1]
    create_tables(nodes[0], 5, "t (k int PRIMARY KEY)")
    insert = "INSERT INTO ks.t (k) VALUES (0)"
    wait_for_statement(node, insert, "ALL")
    wait_for_voters(nodes, 5)
    abort_filesystem(node.data_directory)
    wait_for_statement(nodes[0], insert)
    for each in nodes:
        each.wait_until_suspended(node)

    def is_promise_kept() -> bool:
        try:
            return not try_statements(node, ["SELECT * FROM ks.t WHERE k = 0 USING TIMEOUT 2s"])
        except ConnectionError:
            return True

    assert_promise_within(5, is_promise_kept, "the node accepts connections and fails their reads")
    # A crash would refuse connections too.
    assert node.describe_member(node)["is_suspended"]
