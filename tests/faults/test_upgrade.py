"""Upgrades from the earlier releases, under load and with stored data."""

import signal
from pathlib import Path

import pytest
from cassandra import ConsistencyLevel, InvalidRequest, Unavailable
from cassandra.cluster import Session
from cassandra.protocol import IsBootstrappingErrorMessage
from cassandra.query import SimpleStatement

from faults.injection import list_links_between
from faults.link_delay import delay_links
from faults.scenario import Scenario
from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    Node,
    create_keyspace,
    run_widecore,
    wait_until,
)
from harness.known_issues import assert_promise
from harness.load import create_records_table, find_wrong_keys, write_records
from harness.releases import (
    PREVIOUS_RELEASE,
    ROLLING_UPGRADE_RELEASES,
    run_release_cluster,
    upgrade_all_nodes,
    use_release,
    wait_until_upgraded,
)

SMALL_CLUSTER = ClusterOptions(3, 1, "128M")


def upgrade_node(cluster: LocalCluster, node: Node) -> None:
    """Does not wait until the other nodes can serve without `node`."""
    node.send_signal(signal.SIGTERM)
    wait_until(lambda: not node.is_running(), "the node stops")
    cluster.start_node(node)


def count_live_nodes(node: Node) -> int:
    return sum(member["is_up"] for member in node.run_admin_command("status")["nodes"])


def is_refused(session: Session, statement: str) -> bool:
    try:
        session.execute(statement)
    except (InvalidRequest, Unavailable):
        return True
    return False


@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("version", ROLLING_UPGRADE_RELEASES)
def test_rolling_upgrade_keeps_every_write(version: str, tmp_path: Path) -> None:
    with run_release_cluster(version, tmp_path, ClusterOptions(memory_per_core="128M")) as cluster:
        scenario = Scenario(cluster)
        with scenario.workload:
            scenario.wait_for_progress()
            scenario.wait_until_healthy()
            cluster.nodes[0].run_admin_command("repair")
            for node in cluster.nodes:
                node.run_admin_command("flush")
            for node in cluster.nodes:
                cluster.stop_node_safely(node)
                scenario.wait_for_progress(scenario.get_other_nodes(node))
                cluster.start_node(node)
                scenario.wait_for_progress()
            wait_until_upgraded(cluster)
            scenario.wait_for_progress()
        scenario.check_final_state()


@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("node_count", [3, 5])
@pytest.mark.parametrize("version", ROLLING_UPGRADE_RELEASES)
def test_rolling_upgrade_serves_beside_a_dead_node(
    version: str, node_count: int, tmp_path: Path
) -> None:
    options = ClusterOptions(node_count, 1, "128M")
    with run_release_cluster(version, tmp_path, options) as cluster:
        *live_nodes, dead_node = cluster.nodes
        scenario = Scenario(cluster)
        with scenario.workload:
            scenario.wait_for_progress()
            scenario.wait_until_healthy()
            dead_node.kill_process()
            for node in live_nodes:
                scenario.wait_until_marked_down(node, [dead_node])
            for node in live_nodes:
                upgrade_node(cluster, node)
                node.wait_until_recovered()
                scenario.wait_for_progress(live_nodes)
            assert scenario.read_all_at_quorum(live_nodes[0]) == 1
            cluster.start_node(dead_node)
            wait_until_upgraded(cluster)
            scenario.wait_for_progress()
        scenario.wait_until_healthy()
        assert scenario.read_all_at_quorum(dead_node) == 1
        scenario.check_history()


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", *ROLLING_UPGRADE_RELEASES])
def test_data_and_snapshots_open_after_a_stop_of_all_nodes(version: str, tmp_path: Path) -> None:
    with run_release_cluster(version, tmp_path, ClusterOptions(memory_per_core="128M")) as cluster:
        session = create_records_table(cluster.open_session())
        write_records(session, range(100))
        session.execute("DELETE FROM records WHERE key = 1")
        for node in cluster.nodes:
            node.wait_until_recovered()
            node.run_admin_command("snapshot", "--name=backup")
            node.run_admin_command("flush")
        write_records(session, range(100, 200))
        session.execute("DELETE FROM records WHERE key = 2")
        upgrade_all_nodes(cluster)
        for node in cluster.nodes:
            node.wait_until_recovered()
        session = cluster.open_session()
        session.set_keyspace("ks")
        assert find_wrong_keys(session, range(200)) == [1, 2]
        session.execute("TRUNCATE records")
        # A snapshot of 0.1.0 records no time, so it may lack any purged deletion.
        flags = ["--allow-purged-deletions"] if version == "0.1.0" else []
        for node in cluster.nodes:
            if flags:
                with pytest.raises(AssertionError, match="nothing was restored"):
                    node.run_admin_command("restore", "--name=backup")
            node.run_admin_command("restore", "--name=backup", *flags)
        assert find_wrong_keys(session, range(101)) == [1, 100]


def test_node_of_an_unsupported_release_is_told_how_to_upgrade(tmp_path: Path) -> None:
    with run_release_cluster("0.2.0", tmp_path, SMALL_CLUSTER) as cluster:
        *upgraded_nodes, old_node = cluster.nodes
        write_records(create_records_table(cluster.open_session()), range(10))
        cluster.close_sessions()
        for node in upgraded_nodes:
            upgrade_node(cluster, node)
        wait_until(
            lambda: "upgrade them together" in old_node.read_log(), "the old node is refused"
        )
        upgrade_node(cluster, old_node)
        wait_until_upgraded(cluster)
        for node in cluster.nodes:
            node.wait_until_recovered()
        session = cluster.open_session()
        session.set_keyspace("ks")
        assert find_wrong_keys(session, range(10)) == []


def set_clock_offset(offset_path: Path, seconds: int, monkeypatch: pytest.MonkeyPatch) -> None:
    """Processes that start later read the offset of their wall clock from `offset_path`."""
    offset_path.write_text(f"{seconds:+}\n")
    [library] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("FAKETIME_TIMESTAMP_FILE", str(offset_path))
    monkeypatch.setenv("FAKETIME_CACHE_DURATION", "1")
    monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")


@pytest.mark.usefixtures("private_namespaces")
def test_old_peers_outvote_the_fast_clock_of_an_upgraded_node(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with run_release_cluster(PREVIOUS_RELEASE, tmp_path / "cluster", SMALL_CLUSTER) as cluster:
        node = cluster.nodes[0]
        session = cluster.open_session(node)
        create_keyspace(session, "ks")
        session.execute("CREATE TABLE t (k int PRIMARY KEY)")
        cluster.close_sessions()
        cluster.stop_node_safely(node)
        with monkeypatch.context() as patch:
            set_clock_offset(tmp_path / "clock_offset", 3600, patch)
            cluster.start_node(node)
        wait_until(
            lambda: "not within purge_margin_s" in str(node.run_admin_command("status")),
            "the clock is reported as wrong",
        )
        statement = SimpleStatement(
            "INSERT INTO ks.t (k) VALUES (1)", consistency_level=ConsistencyLevel.ONE
        )
        with pytest.raises(IsBootstrappingErrorMessage, match="not within purge_margin_s"):
            cluster.open_session(node).execute(statement)


@pytest.mark.usefixtures("private_namespaces")
def test_upgraded_node_reads_the_clocks_of_distant_old_peers(tmp_path: Path) -> None:
    with run_release_cluster(PREVIOUS_RELEASE, tmp_path, SMALL_CLUSTER) as cluster:
        node, *peers = cluster.nodes
        session = cluster.open_session(node)
        create_keyspace(session, "ks")
        session.execute("CREATE TABLE t (k int PRIMARY KEY)")
        cluster.close_sessions()
        cluster.stop_node_safely(node)
        with delay_links(list_links_between([node], peers), delay_s=0.1):
            cluster.start_node(node)
            wait_until(
                lambda: "compared its clock" not in str(node.run_admin_command("status")),
                "the node has read a peer's clock",
            )
            node.wait_until_recovered()
            cluster.open_session(node).execute("INSERT INTO ks.t (k) VALUES (1)")


def test_old_witness_that_has_restarted_verifies_no_disk(tmp_path: Path) -> None:
    with run_release_cluster(PREVIOUS_RELEASE, tmp_path, SMALL_CLUSTER) as cluster:
        upgraded_node, old_node, dead_node = cluster.nodes
        create_records_table(cluster.open_session())
        cluster.close_sessions()
        cluster.stop_node_safely(dead_node)
        upgrade_node(cluster, upgraded_node)
        upgraded_node.wait_until_recovered()
        for node in (upgraded_node, old_node):
            node.cut_power()
        with use_release(PREVIOUS_RELEASE):
            cluster.start_node(old_node)
        cluster.start_node(upgraded_node)
        wait_until(lambda: count_live_nodes(upgraded_node) == 2, "the old node is up")
        wait_until(
            lambda: "confirm-disks" in str(upgraded_node.run_admin_command("status")),
            "the upgraded node waits for the dead one",
        )
        cluster.start_node(dead_node)
        upgraded_node.wait_until_recovered()


@pytest.mark.usefixtures("private_namespaces")
def test_corrected_clocks_of_old_peers_stop_no_write(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    offset_path = tmp_path / "clock_offset"
    set_clock_offset(offset_path, -3600, monkeypatch)
    with run_release_cluster(PREVIOUS_RELEASE, tmp_path / "cluster", SMALL_CLUSTER) as cluster:
        node = cluster.nodes[0]
        session = cluster.open_session(node)
        create_keyspace(session, "ks")
        session.execute("CREATE TABLE t (k int PRIMARY KEY)")
        cluster.close_sessions()
        monkeypatch.undo()
        (tmp_path / "new_offset").write_text("+0\n")
        (tmp_path / "new_offset").replace(offset_path)
        cluster.stop_node_safely(node)
        cluster.start_node(node)
        wait_until(
            lambda: (
                not any("clock" in text for text in node.run_admin_command("status")["problems"])
            ),
            "no clock is reported as wrong",
        )
        node.wait_until_recovered()
        session = cluster.open_session(node)
        session.execute("INSERT INTO ks.t (k) VALUES (1)")
        assert session.execute("SELECT k FROM ks.t").one().k == 1


def test_erasure_reports_a_dropped_column_in_a_snapshot_of_the_first_release(
    tmp_path: Path,
) -> None:
    options = ClusterOptions(node_count=1, cores_per_node=1)
    with run_release_cluster("0.1.0", tmp_path, options) as cluster:
        [node] = cluster.nodes
        session = cluster.open_session()
        create_keyspace(session, "ks", replication_factor=1)
        session.execute("CREATE TABLE users (id int PRIMARY KEY, value text)")
        session.execute("INSERT INTO users (id, value) VALUES (0, 'secret')")
        session.execute("ALTER TABLE users DROP value")
        session.execute("DROP TABLE users")
        snapshots = node.data_directory / "snapshots"
        wait_until(lambda: any(snapshots.glob("*/manifest")), "the snapshot is complete")
        [data_file] = snapshots.glob("*/core0.data")
        assert b"secret" in data_file.read_bytes()
        upgrade_node(cluster, node)
        result = run_widecore("admin", "--host", node.address, "erase-deleted-data", check=False)
        assert result.returncode != 0 and "values of dropped columns" in result.stderr
        node.run_admin_command("delete-snapshot", f"--name={data_file.parent.name}")
        node.run_admin_command("erase-deleted-data")


def test_column_dropped_before_the_upgrade_needs_all_replicas_to_be_added(tmp_path: Path) -> None:
    with run_release_cluster("0.2.0", tmp_path, SMALL_CLUSTER) as cluster:
        session = create_records_table(cluster.open_session(cluster.nodes[0]))
        cluster.stop_node_safely(cluster.nodes[2])
        session.cluster.max_schema_agreement_wait = 0
        session.execute("ALTER TABLE records DROP value")
        for node in cluster.nodes[:2]:
            upgrade_node(cluster, node)
        cluster.nodes[0].run_admin_command("confirm-disks")
        session = cluster.open_session(cluster.nodes[0])
        wait_until(
            lambda: not is_refused(session, "ALTER TABLE ks.records ADD other blob"),
            "there is a metadata quorum",
        )
        assert_promise(
            is_refused(session, "ALTER TABLE ks.records ADD value blob"),
            "the column was added while a replica lacks its DROP",
        )
