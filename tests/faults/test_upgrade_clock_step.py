"""Joins and upgrades of a cluster of an earlier release after a forward step of all clocks."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from faults.injection import block_links, list_links_between
from faults.test_upgrade import SMALL_CLUSTER, set_clock_offset, upgrade_node
from harness.cluster import ClusterOptions, LocalCluster, Node, wait_for_transition, wait_until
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


def count_live_members(node: Node) -> int:
    """Returns 0 if `node` lists no members yet."""
    try:
        return sum(member["is_up"] for member in node.run_admin_command("status")["nodes"])
    except (AssertionError, KeyError):
        return 0


def wait_for_clock_measurement(node: Node) -> None:
    """A whole measurement lies between the second and the third version of `clock_state`."""
    path = node.data_directory / "clock_state"
    wait_until(path.exists, "the node has a confirmed time")
    versions = set()

    def count_versions() -> int:
        versions.add(path.read_bytes())
        return len(versions)

    wait_until(lambda: count_versions() >= 3, "the node has compared its clock")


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
def test_member_that_was_down_during_the_upgrade_confirms_no_step(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
    # Without a repair, no purge fence supplies the confirmed time.
    options = ClusterOptions(3, 1, "128M", settings={"purge_margin_s": 2, "repair_interval_s": 0})
    with run_release_cluster("0.1.0", tmp_path / "cluster", options) as cluster:
        *upgraded_nodes, returning_node = cluster.nodes
        returning_node.kill_process()
        for node in upgraded_nodes:
            upgrade_node(cluster, node)
            wait_for_clock_measurement(node)
        set_clock_offset(tmp_path / "clock_offset", STEP_SECONDS, monkeypatch)
        cluster.start_node(returning_node)
        assert measure_unconfirmed_seconds(returning_node) > STEP_SECONDS / 2


@pytest.mark.usefixtures("private_namespaces")
def test_upgrade_beside_a_down_member_adopts_no_time_of_a_fast_peer(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
    options = ClusterOptions(3, 1, "128M", settings={"purge_margin_s": 2, "repair_interval_s": 0})
    with run_release_cluster("0.1.0", tmp_path / "cluster", options) as cluster:
        node, fast_node, down_node = cluster.nodes
        fast_node.kill_process()
        with monkeypatch.context() as patch, use_release("0.1.0"):
            set_clock_offset(tmp_path / "fast_clock_offset", STEP_SECONDS, patch)
            cluster.start_node(fast_node)
        down_node.kill_process()
        upgrade_node(cluster, node)
        wait_for_clock_measurement(node)
        set_clock_offset(tmp_path / "clock_offset", STEP_SECONDS, monkeypatch)
        wait_for_clock_measurement(node)
        assert measure_unconfirmed_seconds(node) > STEP_SECONDS / 2


@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("upgraded_index", [0, 3])
def test_upgrade_spreads_no_step_that_an_old_node_trusted_at_its_join(
    upgraded_index: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
    with run_release_cluster("0.2.0", tmp_path / "cluster", SMALL_CLUSTER) as cluster:
        set_clock_offset(tmp_path / "clock_offset", STEP_SECONDS, monkeypatch)
        with use_release("0.2.0"):
            cluster.add_node()
        wait_for_transition(cluster.nodes)
        upgrade_node(cluster, cluster.nodes[upgraded_index])
        assert measure_unconfirmed_seconds(cluster.nodes[upgraded_index]) > STEP_SECONDS / 2


@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("version", ["0.1.0", "0.2.0"])
def test_upgraded_node_confirms_no_step_that_all_old_peers_trust_later(
    version: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
    options = ClusterOptions(3, 1, "128M", settings={"purge_margin_s": 2})
    with run_release_cluster(version, tmp_path / "cluster", options) as cluster:
        node, *old_nodes = cluster.nodes
        upgrade_node(cluster, node)
        wait_for_clock_measurement(node)
        set_clock_offset(tmp_path / "clock_offset", STEP_SECONDS, monkeypatch)
        with use_release(version):
            for old_node in old_nodes:
                old_node.kill_process()
                cluster.start_node(old_node)
        wait_for_clock_measurement(node)
        assert measure_unconfirmed_seconds(node) > STEP_SECONDS / 2


@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("version", ["0.1.0", "0.2.0"])
@expect_failure("an upgraded node adopts a time that all of its peers trust")
def test_upgrade_confirms_no_step_that_all_old_peers_trust(
    version: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
    options = ClusterOptions(3, 1, "128M", settings={"purge_margin_s": 2})
    with run_release_cluster(version, tmp_path / "cluster", options) as cluster:
        node, *old_nodes = cluster.nodes
        set_clock_offset(tmp_path / "clock_offset", STEP_SECONDS, monkeypatch)
        # 0.1.0 needs no restart to trust the step, but libfaketime caches the earlier offset.
        with use_release(version):
            for old_node in old_nodes:
                old_node.kill_process()
                cluster.start_node(old_node)
        upgrade_node(cluster, node)
        wait_for_clock_measurement(node)
        seconds = measure_unconfirmed_seconds(node)
        assert_promise(seconds > STEP_SECONDS / 2, "the step was confirmed")


@pytest.mark.usefixtures("private_namespaces")
@expect_failure("nodes that are upgraded together have no confirmed time until all members answer")
def test_member_that_was_down_during_a_simultaneous_upgrade_confirms_no_step(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
    options = ClusterOptions(3, 1, "128M", settings={"purge_margin_s": 2, "repair_interval_s": 0})
    with run_release_cluster("0.1.0", tmp_path / "cluster", options) as cluster:
        *upgraded_nodes, returning_node = cluster.nodes
        for node in reversed(cluster.nodes):
            node.kill_process()
        # The upgraded nodes may not serve until the third one returns.
        with ThreadPoolExecutor() as executor:
            for node in upgraded_nodes:
                executor.submit(cluster.start_node, node)
            wait_until(
                lambda: all(count_live_members(node) == 2 for node in upgraded_nodes),
                "the upgraded nodes reach each other",
            )
            # Without this restart, the outcome depends on which node first measures all peers.
            for node in upgraded_nodes:
                node.kill_process()
        set_clock_offset(tmp_path / "clock_offset", STEP_SECONDS, monkeypatch)
        cluster.start_all_nodes()
        seconds = measure_unconfirmed_seconds(returning_node)
        assert_promise(seconds > STEP_SECONDS / 2, "the step was confirmed")


def upgrade_two_nodes_during_join(cluster: LocalCluster) -> None:
    """A blocked link between the joining node and a replica, both of 0.1.0, stalls the join."""

    def list_member_addresses(field: str, value: object) -> list[str]:
        members = cluster.nodes[0].run_admin_command("status")["nodes"]
        return [member["address"] for member in members if member[field] == value]

    def has_topology_change(node: Node) -> bool:
        return bool(node.run_admin_command("status").get("topology_change"))

    first_node, second_node, old_node = cluster.nodes
    # The admission of a node of 0.1.0 needs its link to the leader.
    if old_node.address in list_member_addresses("metadata_role", "leader"):
        second_node, old_node = old_node, second_node
    new_node = cluster.declare_node()
    with ThreadPoolExecutor() as executor:
        with block_links(list_links_between([old_node], [new_node])):
            with use_release("0.1.0"):
                join = executor.submit(cluster.start_node, new_node)
                wait_until(lambda: has_topology_change(old_node), "the join has started")
            wait_until(
                lambda: new_node.address in list_member_addresses("is_up", True),
                "the joining node is up",
            )
            for node in (first_node, second_node):
                upgrade_node(cluster, node)
                wait_for_clock_measurement(node)
            assert has_topology_change(old_node)
        join.result()
    wait_for_transition(cluster.nodes)


@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize(
    "mode",
    [
        "rolling",
        pytest.param("simultaneous", marks=expect_failure("only a repair of 0.1.0 saves the time")),
        pytest.param("member_down", marks=expect_failure("all peers must confirm the time")),
        pytest.param("join", marks=expect_failure("0.1.0 reports no time in a topology change")),
    ],
)
def test_upgrade_long_after_a_repair_delays_no_purging(
    mode: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_clock_offset(tmp_path / "clock_offset", -STEP_SECONDS, monkeypatch)
    options = ClusterOptions(3, 1, "128M", settings={"purge_margin_s": 2, "repair_interval_s": 0})
    with run_release_cluster("0.1.0", tmp_path / "cluster", options) as cluster:
        create_records_table(cluster.open_session())
        cluster.close_sessions()
        cluster.nodes[0].run_admin_command("repair")
        # For 0.1.0 this step is the same as two days without a repair.
        set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
        wait_until(
            lambda: all(
                node.sum_metric("widecore_purge_horizon_age_seconds") > STEP_SECONDS / 2
                for node in cluster.nodes
            ),
            "all clocks have stepped",
        )
        if mode == "rolling":
            for node in cluster.nodes:
                upgrade_node(cluster, node)
                node.wait_until_recovered()
                wait_for_clock_measurement(node)
        elif mode == "member_down":
            cluster.nodes[2].kill_process()
            for node in cluster.nodes[:2]:
                upgrade_node(cluster, node)
                wait_for_clock_measurement(node)
            cluster.start_node(cluster.nodes[2])
            wait_for_clock_measurement(cluster.nodes[0])
        elif mode == "join":
            upgrade_two_nodes_during_join(cluster)
            wait_for_clock_measurement(cluster.nodes[0])
        else:
            for node in cluster.nodes:
                node.kill_process()
            cluster.start_all_nodes()
            wait_for_clock_measurement(cluster.nodes[0])
        seconds = measure_unconfirmed_seconds(cluster.nodes[0])
        assert_promise(seconds < STEP_SECONDS / 2, f"purging lags by {seconds} s")
