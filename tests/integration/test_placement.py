"""Racks, datacenters and topology events, as the Python driver sees them."""

from collections.abc import Callable, Sequence

import pytest
from cassandra import ConsistencyLevel, Unavailable
from cassandra.cluster import NoHostAvailable, Session
from cassandra.query import SimpleStatement

from harness.cluster import ClusterOptions, LocalCluster, Node, run_widecore, wait_until
from harness.load import (
    CREATE_TABLE,
    create_records_table,
    find_wrong_keys,
    make_value,
    write_records,
)

StartCluster = Callable[[ClusterOptions], LocalCluster]


def kill_nodes(cluster: LocalCluster, nodes: Sequence[Node]) -> None:
    """Returns once every running node has marked all stopped nodes down."""
    for node in nodes:
        node.kill_process()
    survivors = [node for node in cluster.nodes if node.is_running()]
    down_count = len(cluster.nodes) - len(survivors)
    wait_until(
        lambda: all(node.sum_metric("widecore_nodes_down") == down_count for node in survivors),
        f"{down_count} nodes are marked down",
    )


def open_keyspace_session(cluster: LocalCluster, coordinator: Node | None = None) -> Session:
    session = cluster.open_session(coordinator)
    session.set_keyspace("ks")
    return session


def write_record(session: Session, key: int, level: int) -> None:
    text = "INSERT INTO records (key, value) VALUES (%s, %s)"
    session.execute(SimpleStatement(text, consistency_level=level), (key, make_value(key)))


def read_record(session: Session, key: int, level: int) -> list[str]:
    text = "SELECT value FROM records WHERE key = %s"
    rows = session.execute(SimpleStatement(text, consistency_level=level), (key,))
    return [row.value for row in rows]


def expect_unavailable(session: Session, level: int) -> None:
    for access in (write_record, read_record):
        with pytest.raises((Unavailable, NoHostAvailable), match="Unavailable"):
            access(session, 0, level)


def test_quorum_and_schema_changes_survive_the_loss_of_any_rack(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=6, cores_per_node=1, rack_count=3))
    session = create_records_table(cluster.open_session())
    write_records(session, range(500))
    cluster.add_node()
    cluster.close_sessions()

    for rack_index in range(3):
        rack = cluster.nodes[rack_index::3]
        kill_nodes(cluster, rack)
        session = open_keyspace_session(cluster)
        key_count = 500 * (rack_index + 2)
        write_records(session, range(key_count - 500, key_count))
        assert find_wrong_keys(session, range(key_count)) == []
        session.execute(f"CREATE TABLE without_rack{rack_index} (key int PRIMARY KEY)")
        cluster.close_sessions()
        for node in rack:
            cluster.start_node(node)
            node.wait_until_recovered()


def test_consistency_levels_of_two_datacenters(start_cluster: StartCluster) -> None:
    cluster = start_cluster(
        ClusterOptions(node_count=6, cores_per_node=1, datacenter_count=2, rack_count=3)
    )
    local_nodes, remote_nodes = cluster.nodes[0::2], cluster.nodes[1::2]
    local = cluster.open_session(local_nodes[0])
    replication = "WITH replication = {'class': 'NetworkTopologyStrategy', 'datacenter1': 3"
    local.execute(f"CREATE KEYSPACE ks {replication}}}")
    local.set_keyspace("ks")
    local.execute(CREATE_TABLE)
    write_records(local, range(100))

    local.execute(f"ALTER KEYSPACE ks {replication}, 'datacenter2': 3}}")
    wait_until(
        lambda: (
            not any(
                node.run_admin_command("status").get("topology_change") for node in cluster.nodes
            )
        ),
        "datacenter2 has its replicas",
    )
    remote = open_keyspace_session(cluster, remote_nodes[0])
    write_record(local, 100, ConsistencyLevel.EACH_QUORUM)
    for key in range(101):
        assert read_record(remote, key, ConsistencyLevel.LOCAL_QUORUM) == [make_value(key)]

    kill_nodes(cluster, remote_nodes[2:])
    write_record(remote, 101, ConsistencyLevel.LOCAL_QUORUM)
    assert read_record(local, 101, ConsistencyLevel.EACH_QUORUM) == [make_value(101)]

    kill_nodes(cluster, remote_nodes[1:2])
    expect_unavailable(remote, ConsistencyLevel.LOCAL_QUORUM)
    expect_unavailable(local, ConsistencyLevel.EACH_QUORUM)
    write_record(remote, 102, ConsistencyLevel.QUORUM)

    remote.cluster.shutdown()
    kill_nodes(cluster, remote_nodes[:1])
    expect_unavailable(local, ConsistencyLevel.QUORUM)
    write_record(local, 103, ConsistencyLevel.LOCAL_QUORUM)
    assert read_record(local, 102, ConsistencyLevel.LOCAL_QUORUM) == [make_value(102)]

    for node in remote_nodes:
        cluster.start_node(node)
    for node in remote_nodes:
        node.wait_until_recovered()
    remote = open_keyspace_session(cluster, remote_nodes[0])
    wait_until(
        lambda: read_record(remote, 103, ConsistencyLevel.LOCAL_QUORUM) == [make_value(103)],
        "datacenter2 has caught up",
    )


def test_driver_follows_the_ring_and_a_removed_node_is_refused(start_cluster: StartCluster) -> None:
    cluster = start_cluster(ClusterOptions(cores_per_node=1))
    session = create_records_table(
        cluster.open_session(topology_event_refresh_window=0.1, status_event_refresh_window=0.1)
    )

    def list_driver_hosts() -> set[str]:
        return {host.address for host in session.cluster.metadata.all_hosts()}

    added = cluster.add_node()
    wait_until(lambda: added.address in list_driver_hosts(), "the driver knows the new node")
    kill_nodes(cluster, [added])
    cluster.nodes[0].run_admin_command("remove-node", "--node", added.address)
    wait_until(lambda: added.address not in list_driver_hosts(), "the driver drops the node")

    restart = run_widecore(
        "cluster", "start-node", "--directory", cluster.directory, "--node", 4, check=False
    )
    assert restart.returncode != 0
    assert "has been removed" in added.read_log()
    assert list_driver_hosts() == {node.address for node in cluster.nodes[:3]}
