"""DROP succeeds exactly when no quorum can serve the removed data. TRUNCATE needs all replicas."""

from collections.abc import Callable

import pytest
from cassandra import ConsistencyLevel
from cassandra.query import SimpleStatement

from faults.injection import block_links, list_links_between
from faults.scenario import Scenario
from harness.cluster import ClusterOptions, LocalCluster, create_keyspace, wait_until
from harness.load import create_records_table, write_records


def test_only_truncate_is_refused_with_one_dead_node_of_three(scenario: Scenario) -> None:
    session = create_records_table(scenario.cluster.open_session(scenario.nodes[0]))
    write_records(session, range(10))
    scenario.nodes[2].kill_process()
    scenario.wait_until_marked_down(scenario.nodes[0], [scenario.nodes[2]])
    with pytest.raises(Exception, match="TRUNCATE needs all replicas"):
        session.execute("TRUNCATE records")
    assert len(list(session.execute("SELECT * FROM records"))) == 10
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
        pytest.raises(Exception, match=f"have not confirmed it.*{stale_node.address}:7000"),
    ):
        session.execute("DROP TABLE records")
    cluster.open_session(cluster.nodes[0]).execute("DROP TABLE IF EXISTS ks.records")
    assert "applied schema change 3" in stale_node.read_log()


@pytest.mark.usefixtures("private_namespaces")
def test_write_of_an_isolated_node_to_a_dropped_table_is_in_its_snapshot(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(3, 1, "64M"))
    healthy_node, _, stale_node = cluster.nodes
    session = cluster.open_session(healthy_node)
    create_keyspace(session, "ks")
    create_table = "CREATE TABLE ks.t (key int PRIMARY KEY)"
    session.execute(create_table)
    stale_session = cluster.open_session(stale_node)
    session.cluster.max_schema_agreement_wait = 0
    with block_links(list_links_between([stale_node], cluster.nodes)):
        session.execute("DROP TABLE ks.t")
        with pytest.raises(Exception, match=f"saved the DROP.*{stale_node.address}"):
            session.execute(create_table)
        insert = "INSERT INTO ks.t (key) VALUES (1)"
        stale_session.execute(SimpleStatement(insert, consistency_level=ConsistencyLevel.ONE))
    [name] = stale_node.wait_for_snapshots(1)
    wait_until(
        lambda: all(
            member["is_up"] for member in healthy_node.run_admin_command("status")["nodes"]
        ),
        "the node is marked up",
    )
    session.execute(create_table)
    wait_until(lambda: "applied schema change 4" in stale_node.read_log(), "the table is created")
    stale_node.run_admin_command("restore", f"--name={name}")
    assert [row.key for row in session.execute("SELECT key FROM ks.t")] == [1]
