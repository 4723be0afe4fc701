"""Joins of a cluster of an earlier release after a forward step of all clocks."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from faults.test_upgrade import SMALL_CLUSTER, set_clock_offset, upgrade_node
from harness.cluster import ClusterOptions, Node, wait_for_transition, wait_until
from harness.known_issues import assert_promise, expect_failure
from harness.load import create_records_table
from harness.releases import run_release_cluster, use_release

STEP_SECONDS = 2 * 86400


def measure_unconfirmed_seconds(node: Node) -> int:
    wait_until((node.data_directory / "clock_state").exists, "the node has a confirmed time")
    wait_until(
        lambda: "purge_margin_s" not in str(node.run_admin_command("status")),
        "the clocks agree",
    )
    return int(node.run_admin_command("confirm-clock")["step_seconds"])


@pytest.mark.usefixtures("private_namespaces")
def test_new_node_confirms_no_step_while_old_peers_refuse_probes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
    # A node saves clock_state at intervals of half the margin.
    options = ClusterOptions(3, 1, "128M", settings={"purge_margin_s": 10})
    with run_release_cluster("0.2.0", tmp_path / "cluster", options) as cluster:
        create_records_table(cluster.open_session())
        cluster.close_sessions()
        set_clock_offset(tmp_path / "clock_offset", STEP_SECONDS, monkeypatch)
        node = cluster.declare_node()
        # The second process has no confirmed time, and first measures during the topology change.
        with ThreadPoolExecutor() as executor:
            executor.submit(cluster.start_node, node)
            wait_until((node.data_directory / "metadata/metadata").exists, "the node is admitted")
            node.kill_process()
        (node.data_directory / "clock_state").unlink(missing_ok=True)
        cluster.start_node(node)
        wait_for_transition(cluster.nodes)
        assert measure_unconfirmed_seconds(node) > STEP_SECONDS / 2


@pytest.mark.usefixtures("private_namespaces")
@expect_failure("an upgraded node adopts the highest confirmed time of its old peers")
def test_upgrade_spreads_no_step_that_an_old_node_trusted_at_its_join(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
    with run_release_cluster("0.2.0", tmp_path / "cluster", SMALL_CLUSTER) as cluster:
        set_clock_offset(tmp_path / "clock_offset", STEP_SECONDS, monkeypatch)
        with use_release("0.2.0"):
            cluster.add_node()
        wait_for_transition(cluster.nodes)
        upgrade_node(cluster, cluster.nodes[0])
        seconds = measure_unconfirmed_seconds(cluster.nodes[0])
        assert_promise(seconds > STEP_SECONDS / 2, "the step was confirmed")
