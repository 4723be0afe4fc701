"""DROP and TRUNCATE succeed exactly when no quorum can serve the removed data."""

from collections.abc import Callable

import pytest

from faults.injection import block_links, list_links_between
from faults.scenario import Scenario
from harness.cluster import ClusterOptions, LocalCluster
from harness.load import create_records_table, write_records


def test_removals_succeed_with_one_dead_node_of_three(scenario: Scenario) -> None:
    session = create_records_table(scenario.cluster.open_session(scenario.nodes[0]))
    write_records(session, range(10))
    scenario.nodes[2].kill_process()
    session.execute("TRUNCATE records")
    assert list(session.execute("SELECT * FROM records")) == []
    for statement in ("ALTER TABLE records DROP value", "DROP TABLE records", "DROP KEYSPACE ks"):
        session.execute(statement)


@pytest.mark.usefixtures("private_namespaces")
def test_drop_times_out_while_a_quorum_lacks_it(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(3, 1, "64M"))
    session = create_records_table(cluster.open_session(cluster.nodes[0]), replication_factor=1)
    stale_node = cluster.nodes[2]
    with (
        block_links(list_links_between([stale_node], cluster.nodes)),
        pytest.raises(Exception, match=f"{stale_node.address}:7000 .has not confirmed"),
    ):
        session.execute("DROP TABLE records")
    cluster.open_session(cluster.nodes[0]).execute("DROP TABLE IF EXISTS ks.records")
    assert "applied schema change 3" in stale_node.read_log()
