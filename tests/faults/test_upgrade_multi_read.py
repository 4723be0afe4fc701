"""IN queries are right on every node at each step of a rolling upgrade."""

from pathlib import Path

from cassandra.cluster import Session
from cassandra.concurrent import execute_concurrent_with_args

from harness.cluster import ClusterOptions, LocalCluster, create_keyspace
from harness.releases import PREVIOUS_RELEASE, run_release_cluster, wait_until_upgraded

KEYS = list(range(100))
PARTS_METRIC = "widecore_coordinator_multi_read_parts_total"


def write_and_read_through_each_node(cluster: LocalCluster, version: int) -> None:
    session: Session = cluster.open_session()
    insert = session.prepare(f"INSERT INTO ks.t (k, version) VALUES (?, {version})")
    execute_concurrent_with_args(session, insert, [(key,) for key in KEYS])
    select = session.prepare("SELECT k, version FROM ks.t WHERE k IN ?")
    hosts = session.cluster.metadata.all_hosts()
    assert len(hosts) == len(cluster.nodes)
    for host in hosts:
        rows = session.execute(select, (KEYS,), host=host)
        assert [tuple(row) for row in rows] == [(key, version) for key in KEYS], host
    cluster.close_sessions()


def test_parts_are_sent_only_after_the_upgrade(tmp_path: Path) -> None:
    with run_release_cluster(PREVIOUS_RELEASE, tmp_path, ClusterOptions(4, 1, "128M")) as cluster:
        session = cluster.open_session()
        create_keyspace(session, "ks")
        session.execute("CREATE TABLE t (k int PRIMARY KEY, version int)")
        cluster.close_sessions()
        for index, node in enumerate(cluster.nodes):
            write_and_read_through_each_node(cluster, version=index)
            assert all(other.sum_metric(PARTS_METRIC) == 0 for other in cluster.nodes[:index])
            cluster.stop_node_safely(node)
            cluster.start_node(node)
        wait_until_upgraded(cluster)
        write_and_read_through_each_node(cluster, version=len(cluster.nodes))
        assert all(node.sum_metric(PARTS_METRIC) > 0 for node in cluster.nodes)
