"""Topology changes under load, with the commands that an operator runs."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cassandra import Unavailable, WriteTimeout

from harness.cluster import ClusterOptions, LocalCluster, Node, run_widecore, wait_until
from harness.load import WriteLoad, create_records_table, find_wrong_keys, write_records


def get_topology_change(node: Node) -> str:
    return str(node.run_admin_command("status").get("topology_change", ""))


def test_no_write_is_lost_when_all_original_replicas_leave(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(cores_per_node=1))
    first, second, third = cluster.nodes
    session = create_records_table(cluster.open_session(first))
    refusal = run_widecore("admin", "--host", third.address, "decommission", check=False)
    assert "too few nodes would remain" in refusal.stderr

    with WriteLoad(session) as load:
        load.wait_for_writes(1000)
        fourth = cluster.add_node()
        assert third.run_admin_command("decommission") == {"node_count": 3}
        load.wait_for_writes(1000)
        fifth = cluster.add_node()
        assert load.errors == []
        second.kill_process()

        def is_second_down() -> bool:
            members = first.run_admin_command("status")["nodes"]
            return not any(node["is_up"] for node in members if node["address"] == second.address)

        wait_until(is_second_down, "node 2 is marked down")
        assert first.run_admin_command("remove-node", "--node", second.address) == {"node_count": 3}
        load.wait_for_writes(1000)

    first.kill_process()
    session = cluster.open_session(fourth)
    session.set_keyspace("ks")
    assert find_wrong_keys(session, load.acknowledged_keys) == []
    peers = {str(row.peer) for row in session.execute("SELECT peer FROM system.peers")}
    assert peers == {first.address, fifth.address}


def test_erasure_on_a_decommissioned_node_names_the_remedy(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=4, cores_per_node=1))
    create_records_table(cluster.open_session(cluster.nodes[0]))
    leaving = cluster.nodes[3]
    leaving.run_admin_command("decommission")
    refusal = run_widecore("admin", "--host", leaving.address, "erase-deleted-data", check=False)
    assert refusal.returncode != 0
    assert "empty its data directory" in refusal.stderr


def test_decommissioned_node_completes_the_writes_that_it_has_accepted(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=4, cores_per_node=1))
    leaving = cluster.nodes[3]
    with WriteLoad(create_records_table(cluster.open_session(leaving))) as load:
        load.wait_for_writes(500)
        progress = run_widecore("admin", "--host", leaving.address, "decommission")
    assert "copying ranges" in progress.stdout + progress.stderr
    assert [error for error in load.errors if isinstance(error, WriteTimeout | Unavailable)] == []
    session = cluster.open_session(cluster.nodes[0])
    session.set_keyspace("ks")
    assert find_wrong_keys(session, load.acknowledged_keys) == []


def test_decommission_passes_the_vote_to_a_node_that_is_down(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=4, cores_per_node=1))
    first = cluster.nodes[0]
    create_records_table(cluster.open_session(first))

    def list_voters() -> list[Node]:
        members = first.run_admin_command("status")["nodes"]
        addresses = {each["address"] for each in members if each["metadata_role"] != "follower"}
        return [node for node in cluster.nodes if node.address in addresses]

    wait_until(lambda: len(list_voters()) == 3, "three nodes vote")
    leaving = list_voters()[-1]
    (successor,) = (node for node in cluster.nodes if node not in list_voters())
    successor.kill_process()
    leaving.run_admin_command("decommission")
    wait_until(lambda: get_topology_change(first) == "", "the change has ended")
    assert list_voters() == [node for node in cluster.nodes if node != leaving]


def test_two_decommissions_and_a_replication_change_run_together(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=5, cores_per_node=1))
    session = create_records_table(cluster.open_session(cluster.nodes[0]), replication_factor=2)
    with WriteLoad(session) as load, ThreadPoolExecutor() as executor:
        load.wait_for_writes(500)
        results = executor.map(
            lambda node: node.run_admin_command("decommission"), cluster.nodes[3:]
        )
        session.execute(
            "ALTER KEYSPACE ks WITH replication = "
            "{'class': 'NetworkTopologyStrategy', 'replication_factor': 3}"
        )
        assert min(result["node_count"] for result in results) == 3
        wait_until(lambda: get_topology_change(cluster.nodes[0]) == "", "all changes have ended")
        load.wait_for_writes(500)
    assert load.errors == []
    for node in cluster.nodes[2:]:
        node.kill_process()
    assert find_wrong_keys(session, load.acknowledged_keys) == []


def test_join_reports_the_node_that_it_needs_and_can_be_cancelled(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(cores_per_node=1))
    first, _, third = cluster.nodes
    session = create_records_table(cluster.open_session(first))
    write_records(session, range(200))
    third.kill_process()
    joining = cluster.declare_node()
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start_node, joining)
        reason = f"{third.address}:7000 is down, and is needed because it gives up a range"
        wait_until(lambda: reason in get_topology_change(first), "the join reports its reason")
        wait_until(lambda: reason in get_topology_change(joining), "the joining node reports it")
        assert first.run_admin_command("cancel-topology-change") == {"node_count": 3}
        assert "has been removed from the cluster" in str(start.exception())
    assert find_wrong_keys(session, range(200)) == []


def test_replication_factor_and_core_count_change(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(cores_per_node=1))
    first, _, third = cluster.nodes
    session = create_records_table(cluster.open_session(first), replication_factor=1)
    write_records(session, range(2000))
    for node in cluster.nodes:
        node.run_admin_command("flush")

    def change_replication_factor(factor: int) -> None:
        session.execute(
            "ALTER KEYSPACE ks WITH replication = "
            f"{{'class': 'NetworkTopologyStrategy', 'replication_factor': {factor}}}"
        )
        wait_until(lambda: get_topology_change(first) == "", "the change has ended")

    change_replication_factor(3)
    third.kill_process()
    assert len(third.list_stored_tokens()) == 2000
    cluster.start_node(third, "--cores-per-node=2")
    members = first.run_admin_command("status")["nodes"]
    assert {node["address"]: node["core_count"] for node in members}[third.address] == 2
    change_replication_factor(1)
    assert find_wrong_keys(session, range(2000)) == []
