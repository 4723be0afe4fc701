"""Switches and rollbacks of an alias beside a node that misses them."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from cassandra import ConsistencyLevel
from cassandra.query import SimpleStatement

from faults.alias_refresh import AliasRefresh, repeat_statement
from faults.injection import block_links, list_links_between, pause_node
from harness.cluster import LocalCluster, Node, create_keyspace, select_rows, wait_until
from harness.known_issues import assert_promise, expect_failure


@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("fault_name", ["pause", "isolation", "crash"])
def test_refresh_loses_nothing_and_reads_follow_it(cluster: LocalCluster, fault_name: str) -> None:
    @contextmanager
    def inject_fault(node: Node) -> Iterator[None]:
        if fault_name == "crash":
            node.kill_process()
            yield
            cluster.start_node(node)
            return
        links = list_links_between([node], cluster.nodes)
        with pause_node(node) if fault_name == "pause" else block_links(links):
            yield

    refresh = AliasRefresh(cluster, cluster.nodes, "ks")
    with refresh.run_traffic():
        refresh.refresh_alias(inject_fault)
    assert refresh.violations == []


@pytest.mark.usefixtures("private_namespaces")
@expect_failure("a write that names the table and is only on an unreachable replica is missed")
def test_late_write_loses_to_a_weak_deletion_that_bypassed_the_alias(cluster: LocalCluster) -> None:
    isolated_node = cluster.nodes[2]
    session = cluster.open_session(cluster.nodes[0])
    create_keyspace(session, "ks")
    for table in ("v1", "v2"):
        session.execute(f"CREATE TABLE {table} (k int PRIMARY KEY)")
    session.execute("CREATE ALIAS current FOR v1")
    isolated_session = cluster.open_session(isolated_node)
    with block_links(list_links_between([isolated_node], cluster.nodes)):
        deletion = "DELETE FROM ks.v1 USING TIMESTAMP 30 WHERE k = 1"
        isolated_session.execute(SimpleStatement(deletion, consistency_level=ConsistencyLevel.ONE))
        repeat_statement(session, "ALTER ALIAS current FOR v1 ALSO WRITE v2")
        repeat_statement(session, "INSERT INTO current (k) VALUES (1) USING TIMESTAMP 20")
    wait_until(lambda: not select_rows(session, "SELECT k FROM v1"), "the deletion is delivered")
    repeat_statement(session, "ALTER ALIAS current FOR v2 ALSO WRITE v1")
    assert_promise(not select_rows(session, "SELECT k FROM current"), "the deleted row is back")
