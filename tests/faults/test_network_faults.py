"""Partitions under load. Clients keep reaching every node."""

from faults.injection import block_links, list_links_between
from faults.scenario import Scenario


def test_each_node_is_cut_off(scenario: Scenario) -> None:
    with scenario.workload:
        for node in scenario.nodes:
            scenario.wait_for_progress()
            others = scenario.get_other_nodes(node)
            with block_links(list_links_between([node], others)):
                scenario.wait_for_progress(others)
                scenario.record_outage(node)
        scenario.wait_for_progress()
    scenario.check_final_state()


def test_one_way_and_partial_partitions(scenario: Scenario) -> None:
    first, second, third = scenario.nodes
    with scenario.workload:
        scenario.wait_for_progress()
        with block_links([(first, second), (first, third)]):
            scenario.wait_for_progress([second, third])
            scenario.record_outage(first)
        scenario.wait_for_progress()
        with block_links([(first, second), (third, second)]):
            scenario.wait_for_progress([first, third])
            scenario.record_outage(second)
        scenario.wait_for_progress()
        # Every node still reaches a quorum, through the second node.
        with block_links(list_links_between([first], [third])):
            scenario.wait_for_progress()
    scenario.check_final_state()
