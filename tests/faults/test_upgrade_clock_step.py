"""Upgrades and joins during a forward step of all clocks."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cassandra import ConsistencyLevel
from cassandra.query import SimpleStatement

from faults.test_upgrade import set_clock_offset, upgrade_node
from harness.cluster import ClusterOptions, LocalCluster, Node, create_keyspace, wait_until
from harness.releases import run_release_cluster, use_release

pytestmark = pytest.mark.usefixtures("private_namespaces")

STEP_SECONDS = 2 * 86400
ROW_COUNT = 20
FAST_PURGING = ClusterOptions(3, 1, "128M", settings={"purge_margin_s": 2, "repair_interval_s": 0})


def get_purge_time_lag(node: Node) -> float:
    return node.sum_metric("widecore_purge_time_lag_seconds")


def get_horizon_age(node: Node) -> float:
    return node.sum_metric("widecore_purge_horizon_age_seconds")


def has_problem(node: Node, text: str) -> bool:
    return text in str(node.run_admin_command("status"))


def write_expiring_rows(cluster: LocalCluster) -> None:
    session = cluster.open_session()
    create_keyspace(session, "ks")
    session.execute("CREATE TABLE t (k int PRIMARY KEY, v int) WITH gc_grace_seconds = 0")
    for key in range(ROW_COUNT):
        text = f"INSERT INTO t (k, v) VALUES ({key}, 1) USING TTL {STEP_SECONDS // 2}"
        session.execute(SimpleStatement(text, consistency_level=ConsistencyLevel.ALL))
    cluster.close_sessions()


def count_values(cluster: LocalCluster) -> int:
    statement = SimpleStatement("SELECT v FROM ks.t", consistency_level=ConsistencyLevel.ALL)
    value_count = sum(row.v == 1 for row in cluster.open_session().execute(statement))
    cluster.close_sessions()
    return value_count


def compact_after_purge_rounds(cluster: LocalCluster) -> None:
    """A whole round of each node lies between its second and its third count of rounds."""
    counts_by_node: dict[int, set[float]] = {node.number: set() for node in cluster.nodes}

    def have_rounds_ended() -> bool:
        for node in cluster.nodes:
            counts_by_node[node.number].add(node.sum_metric("widecore_purge_rounds_total"))
        return all(len(counts) >= 3 for counts in counts_by_node.values())

    wait_until(have_rounds_ended, "each node has led purge rounds")
    for node in cluster.nodes:
        node.run_admin_command("compact")


def test_rolling_upgrade_during_a_step_purges_no_unexpired_value(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
    with run_release_cluster("0.3.0", tmp_path / "cluster", FAST_PURGING) as cluster:
        write_expiring_rows(cluster)
        set_clock_offset(tmp_path / "clock_offset", STEP_SECONDS, monkeypatch)
        for node in cluster.nodes:
            upgrade_node(cluster, node)
            compact_after_purge_rounds(cluster)
            assert STEP_SECONDS - 5 < get_purge_time_lag(node) < STEP_SECONDS + 600
        set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
        wait_until(lambda: count_values(cluster) == ROW_COUNT, "all values are live again")


def check_step_purges_no_value(
    cluster: LocalCluster, node: Node, offset_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """`node` is upgraded, and the offset in `offset_path` is STEP_SECONDS."""
    compact_after_purge_rounds(cluster)
    assert STEP_SECONDS / 2 < get_purge_time_lag(node) < 2 * STEP_SECONDS
    set_clock_offset(offset_path, 0, monkeypatch)
    wait_until(lambda: count_values(cluster) == ROW_COUNT, "all values are live again")


def test_upgraded_node_confirms_no_step_in_which_its_old_peers_restart(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
    with run_release_cluster("0.3.0", tmp_path / "cluster", FAST_PURGING) as cluster:
        node, *old_nodes = cluster.nodes
        write_expiring_rows(cluster)
        upgrade_node(cluster, node)
        compact_after_purge_rounds(cluster)
        set_clock_offset(tmp_path / "clock_offset", STEP_SECONDS, monkeypatch)
        with use_release("0.3.0"):
            for old_node in old_nodes:
                old_node.kill_process()
                cluster.start_node(old_node)
        check_step_purges_no_value(cluster, node, tmp_path / "clock_offset", monkeypatch)


def test_member_that_was_down_during_a_rolling_upgrade_confirms_no_step(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
    with run_release_cluster("0.3.0", tmp_path / "cluster", FAST_PURGING) as cluster:
        *upgraded_nodes, returning_node = cluster.nodes
        write_expiring_rows(cluster)
        returning_node.kill_process()
        for node in upgraded_nodes:
            upgrade_node(cluster, node)
        set_clock_offset(tmp_path / "clock_offset", STEP_SECONDS, monkeypatch)
        cluster.start_node(returning_node)
        check_step_purges_no_value(cluster, returning_node, tmp_path / "clock_offset", monkeypatch)


def test_upgrade_beside_a_down_member_adopts_no_time_of_a_fast_peer(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
    with run_release_cluster("0.3.0", tmp_path / "cluster", FAST_PURGING) as cluster:
        node, fast_node, down_node = cluster.nodes
        write_expiring_rows(cluster)
        fast_node.kill_process()
        with monkeypatch.context() as patch, use_release("0.3.0"):
            set_clock_offset(tmp_path / "fast_clock_offset", STEP_SECONDS, patch)
            cluster.start_node(fast_node)
        down_node.kill_process()
        upgrade_node(cluster, node)
        wait_until(lambda: has_problem(node, "clock"), "the node has compared its clock")
        set_clock_offset(tmp_path / "clock_offset", STEP_SECONDS, monkeypatch)
        cluster.start_node(down_node)
        upgrade_node(cluster, fast_node)
        check_step_purges_no_value(cluster, node, tmp_path / "clock_offset", monkeypatch)


def test_new_node_takes_the_purge_time_from_peers_of_the_last_release(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
    with run_release_cluster("0.3.0", tmp_path / "cluster", FAST_PURGING) as cluster:
        write_expiring_rows(cluster)
        set_clock_offset(tmp_path / "clock_offset", STEP_SECONDS, monkeypatch)
        node = cluster.add_node()
        wait_until(lambda: get_purge_time_lag(node) < 2 * STEP_SECONDS, "it has a purge time")
        assert get_purge_time_lag(node) > STEP_SECONDS - 5
        node.run_admin_command("confirm-clock")
        wait_until(lambda: get_horizon_age(node) < 600, "the old nodes purge by that clock too")


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0"])
def test_data_of_an_older_release_is_not_purged_until_the_clock_is_confirmed(
    version: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
    with run_release_cluster(version, tmp_path / "cluster", FAST_PURGING) as cluster:
        write_expiring_rows(cluster)
        set_clock_offset(tmp_path / "clock_offset", STEP_SECONDS, monkeypatch)
        if version == "0.1.0":
            # Its repair stores horizons by the fast clocks.
            def has_fast_horizons() -> bool:
                has_stepped = count_values(cluster) == 0
                cluster.nodes[0].run_admin_command("repair")
                return has_stepped and all(get_horizon_age(node) < 600 for node in cluster.nodes)

            wait_until(has_fast_horizons, "all horizons are in the future")
        for node in cluster.nodes:
            node.kill_process()
        cluster.start_all_nodes()
        compact_after_purge_rounds(cluster)
        assert has_problem(cluster.nodes[0], "no purge time")

        set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
        for node in cluster.nodes:
            node.kill_process()
        cluster.start_all_nodes()
        assert not cluster.nodes[0].run_admin_command("confirm-clock")["had_purge_time"]
        wait_until(lambda: not has_problem(cluster.nodes[0], "confirm-clock"), "all have the time")
        is_lowered = cluster.nodes[0].run_admin_command("reset-purge-fence")["lowered"]
        assert is_lowered == (version == "0.1.0")
        wait_until(lambda: 0 < get_horizon_age(cluster.nodes[0]) < 600, "the horizon is current")
        compact_after_purge_rounds(cluster)
        assert count_values(cluster) == ROW_COUNT


def count_live_members(node: Node) -> int:
    """Returns 0 if `node` lists no members yet."""
    try:
        return sum(member["is_up"] for member in node.run_admin_command("status")["nodes"])
    except (AssertionError, KeyError):
        return 0


def test_member_that_was_down_during_a_simultaneous_upgrade_confirms_no_step(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
    with run_release_cluster("0.1.0", tmp_path / "cluster", FAST_PURGING) as cluster:
        write_expiring_rows(cluster)
        upgraded_nodes = cluster.nodes[:2]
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
            for node in upgraded_nodes:
                node.kill_process()
        set_clock_offset(tmp_path / "clock_offset", STEP_SECONDS, monkeypatch)
        cluster.start_all_nodes()
        compact_after_purge_rounds(cluster)
        assert all(get_purge_time_lag(node) > STEP_SECONDS / 2 for node in cluster.nodes)
        set_clock_offset(tmp_path / "clock_offset", 0, monkeypatch)
        wait_until(lambda: count_values(cluster) == ROW_COUNT, "all values are live again")
