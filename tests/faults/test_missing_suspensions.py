"""The cluster suspends a down node in time, whatever its racks and its topology changes."""

import time
from collections.abc import Callable

import pytest

from faults.injection import block_links, list_links_between
from faults.test_missing_waivers import assert_node_serves_after_start, list_replicas, start_nodes
from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    wait_for_transition,
    wait_for_voters,
    wait_until,
)
from harness.known_issues import assert_promise_within
from harness.queries import LONG_TIMEOUTS, create_tables

StartCluster = Callable[[ClusterOptions], LocalCluster]

pytestmark = pytest.mark.usefixtures("private_namespaces")

TABLE = "t (k int PRIMARY KEY)"
# The manual promises 10 s.
SUSPENSION_TIMEOUT_S = 20


def test_five_nodes_in_uneven_racks_suspend_a_dead_one(start_cluster: StartCluster) -> None:
    cluster = start_cluster(ClusterOptions(3, 1, "64M", LONG_TIMEOUTS, rack_count=3))
    for _ in range(2):
        cluster.start_node(cluster.declare_node(), "--set=rack=rack1")
    wait_for_transition(cluster.nodes)
    observer, dead_node = cluster.nodes[0], cluster.nodes[-1]
    create_tables(observer, 3, TABLE)
    dead_node.kill_process()
    assert_promise_within(
        SUSPENSION_TIMEOUT_S,
        lambda: observer.describe_member(dead_node)["is_suspended"],
        "the dead node is not suspended",
    )


def test_node_that_dies_during_a_join_is_suspended(start_cluster: StartCluster) -> None:
    cluster = start_cluster(ClusterOptions(5, 1, "64M", LONG_TIMEOUTS))
    observer, *_, unreachable_node, dead_node = cluster.nodes
    create_tables(observer, 5, TABLE)
    wait_for_voters(cluster.nodes, 5)
    joining_node = cluster.declare_node()
    # The broken link stalls the join.
    links = list_links_between([joining_node], [unreachable_node, dead_node])
    with block_links(links), cluster.start_node_in_background(joining_node):
        wait_until(
            lambda: observer.describe_member(joining_node).get("ring_state") == "joining",
            "the join has begun",
        )
        dead_node.kill_process()
        assert_promise_within(
            SUSPENSION_TIMEOUT_S,
            lambda: observer.describe_member(dead_node)["is_suspended"],
            "the dead node is not suspended",
        )


def test_planned_reboot_ends_beside_a_suspended_node(start_cluster: StartCluster) -> None:
    cluster = start_nodes(start_cluster, 5, factor=3)
    node, dead_node, witness = list_replicas(cluster)
    cluster.stop_node_safely(node)
    node.clear_runtime_directory()
    # The manual excepts two failures within about 15 s.
    time.sleep(16)
    dead_node.kill_process()
    witness.wait_until_suspended(dead_node)
    assert_node_serves_after_start(cluster, node)
