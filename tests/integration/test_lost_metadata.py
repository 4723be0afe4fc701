"""Nodes that have lost their metadata, and the operator's commands that bring them back."""

import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
from cassandra import InvalidRequest

from harness.cluster import ClusterOptions, LocalCluster, Node, run_widecore, wait_until
from harness.load import create_records_table, find_wrong_keys, write_records

StartCluster = Callable[[ClusterOptions], LocalCluster]


def erase_disk(node: Node) -> None:
    node.kill_process()
    shutil.rmtree(node.data_directory)


def wait_for_status_text(node: Node, text: str) -> None:
    wait_until(
        lambda: text in run_widecore("admin", "--host", node.address, "status", check=False).stdout,
        f"the status of node {node.number} has '{text}'",
    )


def test_survivor_of_two_lost_disks_recovers_the_quorum(start_cluster: StartCluster) -> None:
    cluster = start_cluster(ClusterOptions(3, 1))
    survivor, *lost_nodes = cluster.nodes
    write_records(create_records_table(cluster.open_session(survivor)), range(100))
    cluster.close_sessions()
    for node in lost_nodes:
        erase_disk(node)
    wait_until(lambda: survivor.sum_metric("widecore_nodes_down") == 2, "two nodes are down")
    addresses = ",".join(node.address for node in lost_nodes)
    survivor.run_admin_command("recover-metadata-quorum", "--lost-nodes", addresses)
    with ThreadPoolExecutor() as executor:
        list(executor.map(cluster.start_node, lost_nodes))
    wait_until(
        lambda: "a quorum has lost its data" in lost_nodes[0].read_log(),
        "the rebuild waits for the operator",
    )
    lost_nodes[0].run_admin_command("accept-data-loss")
    for node in lost_nodes:
        node.wait_until_recovered()
    wait_until(
        lambda: all(node.sum_metric("widecore_metadata_group_complete") for node in cluster.nodes),
        "all nodes vote",
    )
    survivor.kill_process()
    session = cluster.open_session(lost_nodes[0])
    session.set_keyspace("ks")
    assert find_wrong_keys(session, range(100)) == []
    session.execute("CREATE TABLE other (key int PRIMARY KEY)")


def test_field_after_a_recovery_needs_the_setting(start_cluster: StartCluster) -> None:
    cluster = start_cluster(ClusterOptions(2, 1))
    survivor, lost_node = cluster.nodes
    session = create_records_table(cluster.open_session(survivor), replication_factor=1)
    session.execute("CREATE TYPE point (x int)")
    session.execute("CREATE TABLE shapes (key int PRIMARY KEY, corner frozen<point>)")
    cluster.close_sessions()
    lost_node.kill_process()
    survivor.kill_process()
    (survivor.data_directory / "metadata/raft").unlink()
    cluster.start_node(survivor)
    survivor.run_admin_command("recover-metadata-quorum", "--lost-nodes", lost_node.address)
    cluster.start_node(lost_node, "--set=allow_fields_after_recovery=true")
    with pytest.raises(InvalidRequest, match="allow_fields_after_recovery"):
        cluster.open_session(survivor).execute("ALTER TYPE ks.point ADD y int")
    cluster.open_session(lost_node).execute("ALTER TYPE ks.point ADD y int")


def test_empty_node_replaces_a_sole_replica_only_on_command(start_cluster: StartCluster) -> None:
    cluster = start_cluster(ClusterOptions(3, 1))
    session = create_records_table(cluster.open_session(cluster.nodes[0]), replication_factor=1)
    node = cluster.nodes[2]
    erase_disk(node)
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start_node, node)
        wait_for_status_text(node, "the only replica")
        assert node.run_admin_command("accept-data-loss")["incomplete_span_count"] > 0
        start.result()
    node.wait_until_recovered()
    write_records(session, range(100))
    assert find_wrong_keys(session, range(100)) == []


def test_node_founds_no_cluster_over_its_old_data(start_cluster: StartCluster) -> None:
    cluster = start_cluster(ClusterOptions(1, 1))
    write_records(create_records_table(cluster.open_session(), replication_factor=1), range(10))
    cluster.close_sessions()
    [node] = cluster.nodes
    node.kill_process()
    shutil.rmtree(node.data_directory / "metadata")
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start_node, node)
        wait_for_status_text(node, "has no metadata")
        node.kill_process()
        assert start.exception() is not None
    assert node.read_log().count("founding cluster") == 1
