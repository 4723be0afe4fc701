"""Restarts beside absent nodes under load, with and without the operator."""

import dataclasses
import shutil
import subprocess
import urllib.error
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.checker import Promise, find_violations
from faults.injection import (
    block_links,
    copy_data_directory,
    kill_nodes,
    list_links_between,
    pause_node,
    replace_data_directory,
)
from faults.scenario import RECOVERY_TIMEOUT_S, Scenario
from harness.cluster import (
    HTTP_OPENER,
    HTTP_PORT,
    ClusterOptions,
    LocalCluster,
    Node,
    run_widecore,
    wait_until,
)
from harness.known_issues import assert_promise, expect_failure

ScenarioFactory = Callable[[int], Scenario]


@pytest.fixture
def start_scenario(
    private_namespaces: None, start_cluster: Callable[[ClusterOptions], LocalCluster]
) -> ScenarioFactory:
    """Returns a function that starts a number of nodes, three of which replicate each user."""
    settings = {"read_timeout_ms": 1000, "write_timeout_ms": 1000}
    options = ClusterOptions(cores_per_node=1, memory_per_core="128M", settings=settings)
    return lambda count: Scenario(start_cluster(dataclasses.replace(options, node_count=count)))


def start_nodes(scenario: Scenario, nodes: Sequence[Node]) -> None:
    def start_node(node: Node) -> None:
        scenario.cluster.start_node(node, f"--set=listen_address={node.address}")

    with ThreadPoolExecutor() as executor:
        list(executor.map(start_node, nodes))


def cut_power(nodes: Sequence[Node]) -> None:
    kill_nodes(nodes)
    for node in nodes:
        node.clear_runtime_directory()


def assign_new_address(scenario: Scenario, node: Node) -> Node:
    address = f"{scenario.cluster.address_prefix}{10 - node.number}"
    scenario.nodes[node.number - 1] = dataclasses.replace(node, address=address)
    return scenario.nodes[node.number - 1]


def try_admin_command(node: Node, command: str) -> subprocess.CompletedProcess[str]:
    return run_widecore("admin", "--host", node.address, command, check=False)


def get_readiness_code(node: Node) -> int:
    try:
        with HTTP_OPENER.open(f"http://{node.address}:{HTTP_PORT}/ready", timeout=30) as response:
            return int(response.status)
    except urllib.error.HTTPError as error:
        return error.code


def wait_until_status_names_confirmation(nodes: Sequence[Node], absent_node: Node) -> None:
    def is_waiting(node: Node) -> bool:
        lines = try_admin_command(node, "status").stdout.splitlines()
        return any(
            line.startswith(("Data", "Start"))
            and "confirm-disks" in line
            and absent_node.address in line
            for line in lines
        )

    wait_until(lambda: all(map(is_waiting, nodes)), "status names confirm-disks")


def wait_for_waivers(nodes: Sequence[Node]) -> None:
    wait_until(
        lambda: all(node.sum_metric("widecore_recovery_waived_exclusions") == 1 for node in nodes),
        "the absent node is suspended and waived",
    )


def wait_until_all_users_are_read(scenario: Scenario, coordinator: Node) -> None:
    wait_until(
        lambda: scenario.read_all_at_quorum(coordinator) == 1,
        "every user is read at QUORUM",
        RECOVERY_TIMEOUT_S,
    )


def check_all_users_are_served(scenario: Scenario, coordinator: Node) -> None:
    """The workload must have stopped, so that the history has all of its writes."""
    wait_until_all_users_are_read(scenario, coordinator)
    scenario.check_history()


def test_two_of_three_processes_are_killed_and_one_returns(scenario: Scenario) -> None:
    survivor, returning, dead = scenario.nodes
    with scenario.workload:
        scenario.wait_for_progress()
        kill_nodes([returning, dead])
        scenario.cluster.start_node(returning)
        scenario.wait_for_progress([survivor, returning])
    check_all_users_are_served(scenario, returning)


@pytest.mark.parametrize("node_count", [3, 5])
def test_all_processes_are_killed_and_all_but_one_return(
    start_scenario: ScenarioFactory, node_count: int
) -> None:
    scenario = start_scenario(node_count)
    returning = scenario.nodes[1:]
    with scenario.workload:
        scenario.wait_for_progress()
        kill_nodes(scenario.nodes)
        start_nodes(scenario, returning)
        scenario.wait_for_progress(returning)
    check_all_users_are_served(scenario, returning[0])


@pytest.mark.parametrize("node_count", [3, 5])
def test_pause_moves_from_node_to_node(start_scenario: ScenarioFactory, node_count: int) -> None:
    scenario = start_scenario(node_count)
    with scenario.workload:
        scenario.wait_for_progress()
        for node in scenario.nodes[:3]:
            others = scenario.get_other_nodes(node)
            with pause_node(node):
                scenario.wait_until_marked_down(others[0], [node])
                scenario.wait_for_progress(others)
                wait_until_all_users_are_read(scenario, others[0])
                if node_count == 5:
                    wait_for_waivers(others)
    scenario.check_final_state()


@pytest.mark.parametrize("event", ["neighbor_reboots", "neighbor_moves", "site_reboots"])
def test_reboot_beside_a_long_dead_node(start_scenario: ScenarioFactory, event: str) -> None:
    scenario = start_scenario(5)
    *survivors, dead = scenario.nodes
    with scenario.workload:
        scenario.wait_for_progress()
        dead.cut_power()
        wait_for_waivers(survivors)
        rebooted = list(survivors) if event == "site_reboots" else [survivors[1]]
        cut_power(rebooted)
        if event == "neighbor_moves":
            rebooted = [assign_new_address(scenario, survivors.pop(1))]
        start_nodes(scenario, rebooted)
        scenario.wait_for_progress(survivors)
    check_all_users_are_served(scenario, rebooted[0])


def test_long_dead_node_returns_after_another_has_died(start_scenario: ScenarioFactory) -> None:
    scenario = start_scenario(5)
    *survivors, returning, dead = scenario.nodes
    with scenario.workload:
        scenario.wait_for_progress()
        returning.cut_power()
        wait_for_waivers(scenario.get_other_nodes(returning))
        dead.cut_power()
        scenario.cluster.start_node(returning)
        scenario.wait_for_progress([*survivors, returning])
    check_all_users_are_served(scenario, returning)


@pytest.mark.parametrize(("node_count", "readiness_code"), [(3, 503), (5, 200)])
def test_confirmation_ends_the_waits_after_a_power_loss(
    start_scenario: ScenarioFactory, node_count: int, readiness_code: int
) -> None:
    scenario = start_scenario(node_count)
    *survivors, dead = scenario.nodes
    with scenario.workload:
        scenario.wait_for_progress()
        cut_power(scenario.nodes)
        start_nodes(scenario, survivors)
        wait_until_status_names_confirmation(survivors[:1], dead)
        assert get_readiness_code(survivors[0]) == readiness_code
        assert try_admin_command(survivors[0], "check-ready").returncode != 0
        assert try_admin_command(survivors[1], "check-safe-to-stop").returncode != 0

        result = survivors[-1].run_admin_command("confirm-disks")["nodes"]
        assert {entry["address"]: entry["is_confirmed"] for entry in result} == {
            node.address: node != dead for node in scenario.nodes
        }
        for node in survivors:
            node.run_admin_command("check-ready")
        scenario.wait_for_progress(survivors)
    check_all_users_are_served(scenario, survivors[0])
    scenario.cluster.open_session(survivors[0]).execute(
        "CREATE TABLE faults.later (key int PRIMARY KEY)"
    )


def test_confirmation_ends_the_waits_of_moved_nodes(scenario: Scenario) -> None:
    *survivors, dead = scenario.nodes
    with scenario.workload:
        scenario.wait_for_progress()
        cut_power(scenario.nodes)
    survivors = [assign_new_address(scenario, node) for node in survivors]
    seeds = ",".join(node.address for node in scenario.nodes)
    with ThreadPoolExecutor() as executor:
        starts = [
            executor.submit(
                scenario.cluster.start_node,
                node,
                f"--set=listen_address={node.address}",
                f"--set=seeds={seeds}",
            )
            for node in survivors
        ]
        wait_until_status_names_confirmation(survivors, dead)
        output = try_admin_command(survivors[0], "confirm-disks").stdout
        for start in starts:
            start.result()
    table, assertion = output.split("\n\n")
    assert "will start that node again before a reboot" in assertion
    assert {tuple(line.split(maxsplit=1)) for line in table.splitlines()[1:]} == {
        (node.address, "not reached" if node == dead else "confirmed") for node in scenario.nodes
    }
    check_all_users_are_served(scenario, survivors[1])


def test_assume_no_disk_rollback_needs_no_confirmation(scenario: Scenario) -> None:
    survivors = scenario.nodes[:2]
    with scenario.workload:
        scenario.wait_for_progress()
        cut_power(scenario.nodes)
        for node in survivors:
            scenario.cluster.start_node(node, "--set=assume_no_disk_rollback=true")
        scenario.wait_for_progress(survivors)
    check_all_users_are_served(scenario, survivors[0])


@pytest.mark.parametrize("keeps_position_file", [False, True])
def test_old_disk_waits_beside_a_replica_that_was_cut_off(
    scenario: Scenario, keeps_position_file: bool
) -> None:
    holder, restored, lagging = scenario.nodes
    with scenario.workload:
        scenario.wait_for_progress()
        with block_links(list_links_between([lagging], [holder, restored])):
            copy = copy_data_directory(restored)
            scenario.wait_for_progress([holder, restored])
            kill_nodes([holder, restored])
        if not keeps_position_file:
            restored.clear_runtime_directory()
        replace_data_directory(restored, copy)
        scenario.cluster.start_node(restored)
        scenario.wait_until_marked_down(restored, [holder])
        assert scenario.read_all_at_quorum(lagging) == 0
        scenario.cluster.start_node(holder)
        scenario.wait_for_progress()
    scenario.check_final_state()


@pytest.mark.parametrize(
    "change",
    [
        "address",
        "runtime_directory",
        pytest.param("machine", marks=expect_failure("the old machine keeps its position file")),
    ],
)
def test_return_to_the_location_before_a_confirmed_move(scenario: Scenario, change: str) -> None:
    """The node returns with the disk that it had there, and the only other holder is down."""
    holder, original, lagging = scenario.nodes
    with scenario.workload:
        scenario.wait_for_progress()
    kill_nodes([lagging, original])
    runtime_directory = original.directory / "run"
    (position_path,) = runtime_directory.iterdir()
    position = position_path.read_bytes()
    copy = original.directory / "data.copy"
    shutil.copytree(original.data_directory, copy)

    moved, setting = original, f"runtime_directory={runtime_directory}/other"
    if change == "runtime_directory":
        (runtime_directory / "other").mkdir()
    else:
        moved = assign_new_address(scenario, original)
        setting = f"listen_address={moved.address}"
    with ThreadPoolExecutor() as executor:
        start = executor.submit(scenario.cluster.start_node, moved, f"--set={setting}")
        wait_until_status_names_confirmation([moved], lagging)
        if moved != original:
            assert "again before a reboot" in try_admin_command(moved, "status").stdout
        moved.run_admin_command("confirm-disks")
        start.result()
    with scenario.workload:
        scenario.wait_for_progress([holder])
    kill_nodes([holder, moved])

    replace_data_directory(original, copy)
    if change == "machine":  # No start on another machine can remove the file.
        position_path.write_bytes(position)
    scenario.cluster.start_node(
        original,
        f"--set=listen_address={original.address}",
        f"--set=runtime_directory={runtime_directory}",
    )
    scenario.cluster.start_node(lagging)
    if change == "machine":
        # This violates what confirm-disks has stated, and looks like a crash of all processes.
        wait_until_all_users_are_read(scenario, lagging)
        promises = {each.promise for each in find_violations(scenario.history)}
        assert_promise(Promise.FRESH_READS not in promises, "QUORUM reads miss acknowledged writes")
    else:
        wait_until_status_names_confirmation([original], holder)
        assert scenario.read_all_at_quorum(lagging) == 0


def test_start_beside_a_hidden_position_file_waits_for_all_neighbors(scenario: Scenario) -> None:
    """The path of the runtime directory names another one, as in another mount namespace."""
    holder, node, lagging = scenario.nodes
    link = node.directory / "hidden"
    for name in ("first", "second"):
        (node.directory / "run" / name).mkdir()
    link.symlink_to(node.directory / "run" / "first")
    kill_nodes([node])
    scenario.cluster.start_node(node, f"--set=runtime_directory={link}")
    with scenario.workload:
        scenario.wait_for_progress()
    kill_nodes([lagging, node])

    link.unlink()
    link.symlink_to(node.directory / "run" / "second")
    with ThreadPoolExecutor() as executor:
        start = executor.submit(scenario.cluster.start_node, node)
        wait_until(
            lambda: (
                start.done() or "could form a quorum" in try_admin_command(node, "status").stdout
            ),
            "the node waits for the fence",
        )
        assert not start.done(), "the first position file stays valid for the lagging node"
        scenario.cluster.start_node(lagging)
        start.result()
    with scenario.workload:
        scenario.wait_for_progress([holder, node])
    scenario.check_final_state()
