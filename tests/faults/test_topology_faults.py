"""Joins, a decommission, a replacement, a removal and a new core count, under load and faults."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from faults.injection import block_links, list_links_between, pause_node
from faults.scenario import Scenario
from harness.cluster import ClusterOptions, LocalCluster, Node, wait_until


def count_members(observer: Node, ring_state: str) -> int:
    members = observer.run_admin_command("status")["nodes"]
    return sum(member["ring_state"] == ring_state for member in members)


def test_history_is_correct_while_the_cluster_changes(
    private_namespaces: None, start_cluster: Callable[[ClusterOptions], LocalCluster]
) -> None:
    settings = {"read_timeout_ms": 1000, "write_timeout_ms": 1000}
    cluster = start_cluster(
        ClusterOptions(cores_per_node=1, memory_per_core="128M", settings=settings)
    )
    first, second, third = cluster.nodes
    fourth, fifth, sixth = (cluster.declare_node() for _ in range(3))
    scenario = Scenario(cluster)
    with scenario.workload, ThreadPoolExecutor() as executor:
        scenario.wait_for_progress([first, second, third])
        for node in (first, second, third):
            node.run_admin_command("flush")

        # The join needs node 3, so it cannot end before its other participants have crashed.
        third.kill_process()
        for node in (fourth, fifth):
            executor.submit(cluster.start_node, node)
        wait_until(lambda: count_members(first, "joining") == 2, "both nodes are admitted")
        fourth.kill_process()
        second.kill_process()
        for start in [
            executor.submit(cluster.start_node, node) for node in (second, third, fourth)
        ]:
            start.result()
        scenario.wait_for_progress([first, second, third, fourth, fifth])

        with block_links(list_links_between([third], cluster.nodes)):
            scenario.wait_until_marked_down(fourth, [third])
            assert fourth.run_admin_command("decommission") == {"node_count": 4}
            scenario.wait_for_progress([first])
        fourth.kill_process()
        scenario.wait_for_progress([third])
        wait_until(
            lambda: not third.run_admin_command("status")["is_recovering"], "node 3 recovers"
        )

        fifth.kill_process()
        for node in (first, second, third):
            scenario.wait_until_marked_down(node, [fifth])
        cluster.start_node(sixth, f"--set=replace_address={fifth.address}")
        with pause_node(second):
            scenario.wait_for_progress([first, sixth])

        sixth.kill_process()
        for node in (second, third):
            scenario.wait_for_progress([node])
        scenario.wait_until_marked_down(first, [sixth])
        assert first.run_admin_command("remove-node", "--node", sixth.address) == {"node_count": 3}

        second.kill_process()
        cluster.start_node(second, "--cores-per-node=2")
        scenario.wait_for_progress([first, second, third])
    scenario.nodes = [first, second, third]
    scenario.check_final_state()
