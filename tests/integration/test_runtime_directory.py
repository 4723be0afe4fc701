"""The position file and the runtime directories of the launcher."""

import shutil
from pathlib import Path

from harness.cluster import ClusterOptions, create_keyspace, run_cluster, run_widecore, select_rows

ROLLBACK_MESSAGE = "the data directory is an old copy"
SINGLE_NODE = ClusterOptions(node_count=1, cores_per_node=1)


def test_position_file_tells_a_crash_from_a_rollback(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ClusterOptions(cores_per_node=1)) as cluster:
        node = cluster.nodes[1]
        session = cluster.open_session(cluster.nodes[0])
        create_keyspace(session, "ks")
        session.execute("CREATE TABLE t (p int PRIMARY KEY)")
        node.kill_process()
        shutil.copytree(node.data_directory, tmp_path / "copy")
        cluster.start_node(node)
        session.execute("INSERT INTO t (p) VALUES (1)")
        assert ROLLBACK_MESSAGE not in node.read_log()

        node.kill_process()
        shutil.rmtree(node.data_directory)
        (tmp_path / "copy").rename(node.data_directory)
        cluster.start_node(node)
        assert ROLLBACK_MESSAGE in node.read_log()
        node.wait_until_recovered()
        assert select_rows(cluster.open_session(node), "SELECT p FROM ks.t") == [(1,)]


def test_runtime_directory_outlives_a_stop_but_not_its_node(tmp_path: Path) -> None:
    with run_cluster(tmp_path / "first", SINGLE_NODE) as cluster:
        runtime_directory = (cluster.nodes[0].directory / "run").resolve()
        cluster.run_cluster_command("stop")
        with run_cluster(tmp_path / "second", SINGLE_NODE) as other_cluster:
            assert len(list(runtime_directory.iterdir())) == 1
            shutil.rmtree(cluster.directory)
            other_cluster.start_all_nodes()
            assert not runtime_directory.parent.exists()


def test_node_serves_without_a_usable_runtime_directory(tmp_path: Path) -> None:
    options = ClusterOptions(node_count=1, settings={"runtime_directory": tmp_path / "missing"})
    with run_cluster(tmp_path, options) as cluster:
        node = cluster.nodes[0]
        assert "every restart of this node counts as a reboot" in node.read_log()
        run_widecore("admin", "--host", node.address, "check-ready")
