"""Topology changes under load, with the commands that an operator runs."""

from collections.abc import Callable

from harness.cluster import ClusterOptions, LocalCluster, run_widecore, wait_until
from harness.load import WriteLoad, create_records_table, find_wrong_keys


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
