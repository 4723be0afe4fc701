"""More SSTables than the process has file descriptors."""

import subprocess
from collections.abc import Callable

from harness.cluster import BINARY, ClusterOptions, LocalCluster, create_keyspace, select_rows

DESCRIPTOR_LIMIT = 128
TABLE_COUNT = 150


def test_node_flushes_and_restarts_with_more_sstables_than_descriptors(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1, cores_per_node=1))
    node = cluster.nodes[0]
    session = cluster.open_session(schema_metadata_enabled=False, max_schema_agreement_wait=0)
    create_keyspace(session, "ks", replication_factor=1)
    for index in range(TABLE_COUNT):
        session.execute(f"CREATE TABLE ks.t{index} (k int PRIMARY KEY)")
    for key in range(2):
        for index in range(TABLE_COUNT):
            session.execute(f"INSERT INTO ks.t{index} (k) VALUES ({key})")
        node.run_admin_command("flush")
        cluster.close_sessions()
        cluster.run_cluster_command("stop")
        start_command = [str(BINARY), "cluster", "start", "--directory", str(cluster.directory)]
        subprocess.run(["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", *start_command], check=True)
        session = cluster.open_session()
    node.run_admin_command("compact")
    for index in range(TABLE_COUNT):
        assert sorted(select_rows(session, f"SELECT k FROM ks.t{index}")) == [(0,), (1,)]
    assert node.sum_metric("widecore_sstable_reopens_total") > 0
    assert "ERROR" not in node.read_log()
