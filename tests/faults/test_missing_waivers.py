"""A restarted node serves beside a down or unreachable replica where the manual says so."""

import signal
from collections.abc import Callable, Sequence

import pytest

from faults.injection import (
    IS_IN_USER_NAMESPACE,
    block_links,
    freeze_filesystem,
    list_links_between,
    move_to_small_filesystem,
    replace_data_directory,
)
from harness.cluster import ClusterOptions, LocalCluster, Node, wait_for_voters, wait_until
from harness.known_issues import assert_promise_within
from harness.queries import LONG_TIMEOUTS, create_tables, wait_for_statement

StartCluster = Callable[[ClusterOptions], LocalCluster]

pytestmark = pytest.mark.usefixtures("private_namespaces")


def start_nodes(start_cluster: StartCluster, node_count: int, factor: int) -> LocalCluster:
    cluster = start_cluster(ClusterOptions(node_count, 1, "64M", LONG_TIMEOUTS))
    create_tables(cluster.nodes[0], factor, "t (k int PRIMARY KEY)")
    for node in cluster.nodes:
        wait_for_statement(node, "INSERT INTO ks.t (k) VALUES (0)", "ALL")
    wait_for_voters(cluster.nodes, node_count)
    return cluster


def list_replicas(cluster: LocalCluster) -> list[Node]:
    """Returns the replicas of key 0."""
    replicas = cluster.open_session().cluster.metadata.get_replicas("ks", bytes(4))
    cluster.close_sessions()
    addresses = {host.address for host in replicas}
    return [node for node in cluster.nodes if node.address in addresses]


def wait_for_waivers(nodes: Sequence[Node], count: int) -> None:
    wait_until(
        lambda: all(n.sum_metric("widecore_recovery_waived_exclusions") >= count for n in nodes),
        f"all nodes have saved the waivers for {count} suspended nodes",
        timeout_s=120,
        interval_s=0.5,
    )


def assert_node_serves_after_start(cluster: LocalCluster, node: Node) -> None:
    def is_serving() -> bool:
        status = node.run_admin_command("status")
        return status["state"] == "serving" and not status["is_recovering"]

    with cluster.start_node_in_background(node):
        assert_promise_within(12, is_serving, f"node {node.number} has not verified its disk")


def test_reboot_ends_beside_a_broken_link_and_a_rebuilt_node(start_cluster: StartCluster) -> None:
    cluster = start_nodes(start_cluster, 3, factor=3)
    unreachable_node, node, rebuilt_node = cluster.nodes
    rebuilt_node.cut_power()
    replace_data_directory(rebuilt_node, None)
    cluster.start_node(rebuilt_node)
    rebuilt_node.wait_until_recovered()
    node.cut_power()
    with block_links(list_links_between([node], [unreachable_node])):
        assert_node_serves_after_start(cluster, node)


def test_reboot_ends_beside_two_suspended_nodes(start_cluster: StartCluster) -> None:
    cluster = start_nodes(start_cluster, 5, factor=5)
    for count in (1, 2):
        cluster.nodes[-count].kill_process()
        wait_for_waivers(cluster.nodes[:-count], count)
    cluster.nodes[2].cut_power()
    assert_node_serves_after_start(cluster, cluster.nodes[2])


def test_reboot_ends_beside_the_suspended_one_of_two_replicas(start_cluster: StartCluster) -> None:
    cluster = start_nodes(start_cluster, 5, factor=2)
    node, dead_node = list_replicas(cluster)
    dead_node.kill_process()
    wait_for_waivers([each for each in cluster.nodes if each != dead_node], 1)
    node.cut_power()
    assert_node_serves_after_start(cluster, node)


@pytest.mark.skipif(IS_IN_USER_NAMESPACE, reason="a user namespace cannot mount a loop device")
def test_process_that_was_killed_during_a_schema_change_serves(start_cluster: StartCluster) -> None:
    cluster = start_nodes(start_cluster, 3, factor=3)
    coordinator, node, dead_node = cluster.nodes
    with move_to_small_filesystem(cluster, node, 1 << 28):
        wait_for_statement(node, "INSERT INTO ks.t (k) VALUES (0)", "ALL")
        with freeze_filesystem(node.data_directory):
            create_tables(coordinator, 3, "added (k int PRIMARY KEY)")
            wait_for_statement(node, "SELECT * FROM ks.added WHERE k = 0 USING TIMEOUT 2s")
            dead_node.kill_process()
            node.send_signal(signal.SIGKILL)
        wait_until(lambda: not node.is_running(), "the node has exited")
        assert_node_serves_after_start(cluster, node)
