"""Killed, stopped and paused processes under load."""

import signal
from collections import Counter

from cassandra.metadata import Murmur3Token

from faults.history import Kind
from faults.injection import kill_nodes, pause_node
from faults.scenario import Scenario
from harness.cluster import wait_until


def test_each_node_is_killed_paused_and_terminated(scenario: Scenario) -> None:
    with scenario.workload:
        for node in scenario.nodes:
            others = scenario.get_other_nodes(node)
            node.kill_process()
            scenario.wait_for_progress(others)
            scenario.cluster.start_node(node)
            scenario.wait_for_progress()
            with pause_node(others[0]):
                scenario.wait_for_progress(scenario.get_other_nodes(others[0]))
            scenario.wait_for_progress()
        node.send_signal(signal.SIGTERM)
        wait_until(lambda: not node.is_running(), "the node exits")
        scenario.cluster.start_node(node)
        scenario.wait_for_progress()
    scenario.check_final_state()


def test_quorum_moves_to_a_node_that_missed_writes(scenario: Scenario) -> None:
    first, second, third = scenario.nodes
    with scenario.workload:
        scenario.wait_for_progress()
        third.kill_process()
        scenario.wait_for_progress([first, second])
        second.kill_process()
        scenario.record_outage(first)
        scenario.cluster.start_node(third)
        scenario.wait_for_progress([first, third])
        first.kill_process()
        scenario.cluster.start_node(second)
        scenario.wait_for_progress([second, third])
        scenario.cluster.start_node(first)
    scenario.check_final_state()


def test_acknowledged_writes_are_in_the_files_of_two_nodes(scenario: Scenario) -> None:
    for _ in range(3):
        with scenario.workload:
            scenario.wait_for_progress()
            kill_nodes(scenario.nodes)
        copy_counts = Counter(
            token for node in scenario.nodes for _, token in node.list_stored_tokens()
        )
        users = {
            operation.user
            for operation in scenario.history
            if operation.kind == Kind.PUT and operation.has_quorum_result()
        }
        assert len(users) > 100
        assert {
            user for user in users if copy_counts[Murmur3Token.hash_fn(user.to_bytes(8))] < 2
        } == set()
        scenario.cluster.start_all_nodes()
    scenario.check_final_state()
