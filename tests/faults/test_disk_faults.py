"""Empty, old, damaged and full disks under load. The operator only runs `cluster start-node`."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.history import TABLE, Kind
from faults.injection import (
    IS_IN_USER_NAMESPACE,
    block_links,
    copy_data_directory,
    corrupt_stored_text,
    fill_filesystem,
    kill_nodes,
    list_links_between,
    mount_small_filesystem,
    replace_data_directory,
)
from faults.scenario import Scenario
from harness.cluster import Node, wait_until
from harness.load import create_records_table, find_wrong_keys, write_records


def damage_files(scenario: Scenario, node: Node, pattern: str) -> None:
    """Damages some of the values that were acknowledged last, but not the very last ones."""
    values = [each.value for each in scenario.history if each.value and each.has_quorum_result()]
    damaged_file_count = sum(
        corrupt_stored_text(node.data_directory, pattern, value) for value in values[-100:-50:10]
    )
    assert damaged_file_count > 0


DAMAGE_FUNCTIONS: dict[str, Callable[[Scenario, Node], None]] = {
    "empty_disk": lambda _, node: replace_data_directory(node, None),
    "commit_log": lambda scenario, node: damage_files(scenario, node, LOG_PATTERN),
    "sstable": lambda scenario, node: damage_files(scenario, node, SSTABLE_PATTERN),
}
LOG_PATTERN = "*.log"
SSTABLE_PATTERN = "*.sst"


@pytest.mark.parametrize("damage", DAMAGE_FUNCTIONS)
def test_node_that_lost_data_does_not_form_a_stale_quorum(scenario: Scenario, damage: str) -> None:
    """Only `holder` and `victim` have the last writes, and `victim` loses some of them."""
    holder, lagging, victim = scenario.nodes
    if damage == "sstable":
        # damage_files() searches the files for values.
        scenario.cluster.open_session().execute(f"ALTER TABLE {TABLE} WITH compression = {{}}")
        scenario.cluster.close_sessions()
    with scenario.workload, ThreadPoolExecutor() as executor:
        scenario.wait_for_progress()
        lagging.kill_process()
        scenario.wait_for_progress([holder, victim])
        with block_links(list_links_between([holder], [lagging, victim])):
            if damage == "sstable":
                victim.run_admin_command("flush")
            victim.kill_process()
            DAMAGE_FUNCTIONS[damage](scenario, victim)
            scenario.cluster.start_node(lagging)
            # This may wait until `holder` is reachable.
            restart = executor.submit(scenario.cluster.start_node, victim)
            scenario.wait_for_operations(
                2000, "requests to the lagging node", lambda each: each.host == lagging.address
            )
            scenario.read_all_at_quorum(lagging)
        restart.result()
        scenario.wait_for_progress()
    # The victim now has the only other copy of those writes.
    scenario.wait_until_healthy()
    with block_links(list_links_between([holder], [lagging, victim])):
        assert scenario.read_all_at_quorum(victim) > 0.99
    if damage == "sstable":
        # A tracked read uses the storage of one replica, so a corrupt block may still be unread.
        # The final repair would fail for its range.
        victim.run_admin_command("scrub")
    scenario.check_final_state()


def test_damage_to_the_last_log_record_is_not_hidden(scenario: Scenario) -> None:
    """No witness of the damaged write is reachable, and no later record follows it."""
    holder, lagging, victim = scenario.nodes
    create_records_table(scenario.cluster.open_session())
    lagging.kill_process()
    scenario.wait_until_marked_down(holder, [lagging])
    session = scenario.cluster.open_session(holder)
    session.set_keyspace("ks")
    write_records(session, range(19))
    write_records(session, range(19, 20))
    kill_nodes([holder, victim])
    assert corrupt_stored_text(victim.data_directory, LOG_PATTERN, "value-19-") > 0
    with ThreadPoolExecutor() as executor:
        list(executor.map(scenario.cluster.start_node, [lagging, victim]))
    wait_until(
        lambda: f"{holder.address}:7000 is down" in victim.read_log(),
        "the victim waits for the other holder",
    )
    scenario.cluster.start_node(holder)
    scenario.wait_until_healthy()
    holder.kill_process()
    session = scenario.cluster.open_session(victim)
    session.set_keyspace("ks")
    assert find_wrong_keys(session, range(20)) == []


def test_sparse_copy_of_a_log_segment_has_no_hole(scenario: Scenario) -> None:
    """A log write into a hole would fail on a full disk, and stop the node."""
    paths = list(copy_data_directory(scenario.nodes[0]).rglob(LOG_PATTERN))
    assert paths
    for path in paths:
        with path.open("rb") as file:
            assert file.seek(0, os.SEEK_HOLE) == path.stat().st_size


@pytest.mark.parametrize("is_reboot", [False, True])
def test_node_restored_from_a_copy_catches_up(scenario: Scenario, is_reboot: bool) -> None:
    holder, lagging, victim = scenario.nodes
    with scenario.workload:
        scenario.wait_for_progress()
        copy = copy_data_directory(victim)
        with block_links(list_links_between([lagging], [holder, victim])):
            scenario.wait_for_progress([holder, victim])
            victim.kill_process()
            if is_reboot:
                victim.clear_runtime_directory()
            replace_data_directory(victim, copy)
        # `lagging` cannot get the missed writes, but `victim` reaches a witness of them.
        with block_links(list_links_between([lagging], [holder])):
            scenario.cluster.start_node(victim)
            scenario.read_all_at_quorum(lagging)
        scenario.wait_for_progress()
    scenario.wait_until_healthy()
    with block_links(list_links_between([holder], [lagging, victim])):
        assert scenario.read_all_at_quorum(victim) > 0.99
    scenario.check_final_state()


@pytest.mark.skipif(IS_IN_USER_NAMESPACE, reason="a user namespace cannot mount a loop device")
def test_full_disk_refuses_writes_and_serves_reads(scenario: Scenario) -> None:
    first, second, full = scenario.nodes
    full.kill_process()
    with mount_small_filesystem(full.data_directory, 1 << 30):
        scenario.cluster.start_node(full)
        scenario.workload.value_size = 20_000
        with scenario.workload:
            scenario.wait_for_progress()
            # From here on, every quorum includes the node whose disk fills up.
            second.kill_process()
            with fill_filesystem(full.data_directory):
                scenario.wait_for_operations(
                    50, "write failures", lambda each: each.error.startswith("0x1500")
                )
                scenario.wait_for_operations(
                    100,
                    "quorum reads",
                    lambda each: each.kind == Kind.READ and each.has_quorum_result(),
                )
                assert full.is_running()
            scenario.workload.value_size = 100
            scenario.wait_for_progress([first, full])
        full.kill_process()
        scenario.cluster.start_node(full)
        full.wait_until_recovered()
        first.kill_process()
        scenario.cluster.start_node(second)
        scenario.read_all_at_quorum(full)
        scenario.cluster.start_node(first)
        scenario.check_final_state()
