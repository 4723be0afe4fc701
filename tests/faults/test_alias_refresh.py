"""Switches and rollbacks of an alias beside a node that misses them."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from faults.alias_refresh import AliasRefresh
from faults.injection import block_links, list_links_between, pause_node
from harness.cluster import LocalCluster, Node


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
