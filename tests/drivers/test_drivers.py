"""Unchanged stock drivers and Feast."""

import signal
import subprocess
from collections.abc import Callable

import pytest

from drivers.client_program import BUILD, CLIENTS, SHARD_AWARE_CLIENTS, ClientProgram, run_client
from harness.cluster import (
    REPOSITORY_ROOT,
    ClusterOptions,
    LocalCluster,
    create_keyspace,
    wait_until,
)


def count_requests(cluster: LocalCluster, **labels: str) -> float:
    metric = "widecore_coordinator_requests_total"
    return sum(node.sum_metric(metric, **labels) for node in cluster.nodes)


def measure_routed_share(cluster: LocalCluster, client: ClientProgram) -> float:
    """Returns the share of the client's requests that arrive on the core that owns their key."""
    counts = [count_requests(cluster, route="owning_core"), count_requests(cluster)]
    assert client.run_scenario(40) == []
    routed_count = count_requests(cluster, route="owning_core") - counts[0]
    return routed_count / (count_requests(cluster) - counts[1])


@pytest.mark.parametrize("name", CLIENTS)
def test_driver_pages_and_survives_changes(cluster: LocalCluster, name: str) -> None:
    session = cluster.open_session(coordinator=cluster.nodes[2])
    create_keyspace(session, "drivers")
    session.execute("CREATE TABLE rows (p int, c int, v text, PRIMARY KEY (p, c))")
    with run_client(name, cluster.nodes[0]) as client:
        assert client.run_scenario(10) == []
        if name in SHARD_AWARE_CLIENTS:
            # Drivers open their connections to the other cores in the background.
            wait_until(lambda: measure_routed_share(cluster, client) >= 0.99, "99% are routed")

        session.execute("ALTER TABLE rows ADD added int")
        assert client.run_scenario(10) == []

        cluster.nodes[0].kill_process()
        wait_until(lambda: not client.run_scenario(10), "the driver avoids the dead node")
        cluster.start_node(cluster.nodes[0])
        metric = "widecore_cql_request_latency_seconds_count"
        wait_until(
            lambda: (
                not client.run_scenario(10)
                and cluster.nodes[0].sum_metric(metric, operation="write") > 0
            ),
            "the driver uses the restarted node",
            timeout_s=120,
        )


@pytest.mark.parametrize(
    ("node_count", "datacenter_count", "replication"),
    [
        (8, 1, "'class': 'NetworkTopologyStrategy', 'datacenter1': 3"),
        (7, 1, "'class': 'SimpleStrategy', 'replication_factor': 5"),
        (9, 2, "'class': 'NetworkTopologyStrategy', 'datacenter1': 2, 'datacenter2': 3"),
    ],
    ids=["three_racks", "five_replicas", "two_datacenters"],
)
def test_drivers_route_to_replica_groups(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
    node_count: int,
    datacenter_count: int,
    replication: str,
) -> None:
    cluster = start_cluster(
        ClusterOptions(node_count, 1, "128M", datacenter_count=datacenter_count, rack_count=3)
    )
    session = cluster.open_session()
    # With the replicas of this keyspace, a driver would send requests to other nodes.
    create_keyspace(session, "all_nodes", node_count // datacenter_count)
    session.execute(f"CREATE KEYSPACE drivers WITH replication = {{{replication}}}")
    session.execute("CREATE TABLE drivers.rows (p int, c int, v text, PRIMARY KEY (p, c))")
    for name in CLIENTS:
        with run_client(name, cluster.nodes[0]) as client:
            wait_until(lambda: measure_routed_share(cluster, client) == 1, f"{name} routes all")


def test_feast_applies_materializes_and_serves_features(cluster: LocalCluster) -> None:
    example = REPOSITORY_ROOT / "examples/feast/example.py"
    command = [BUILD / "python/bin/python", example, cluster.nodes[0].address]
    output = subprocess.check_output(list(map(str, command)), text=True)
    assert "{'click_rate': [0.25, None], 'clicks': [21, None], 'user_id': [7, 100]}" in output


def test_planned_stop_refuses_no_request_of_gocql(cluster: LocalCluster) -> None:
    """gocql does not retry IsBootstrapping. A request in transit may still lose its connection."""
    session = cluster.open_session(coordinator=cluster.nodes[2])
    create_keyspace(session, "drivers")
    session.execute("CREATE TABLE rows (p int, c int, v text, PRIMARY KEY (p, c))")
    stopped_node = cluster.nodes[1]
    with run_client("gocql", cluster.nodes[0]) as client:
        assert client.run_scenario(20) == []
        stopped_node.send_signal(signal.SIGTERM)
        errors = []
        while stopped_node.is_running():
            errors += client.run_scenario(1)
    assert [error for error in errors if "draining" in error] == []
