"""An upgraded node cannot see the position file of its earlier release."""

from pathlib import Path

import pytest

from faults.injection import kill_nodes
from harness.cluster import ClusterOptions
from harness.releases import run_release_cluster

OPTIONS = ClusterOptions(3, 1, "128M")


@pytest.mark.parametrize("is_hidden", [False, True])
def test_upgrade_without_the_earlier_position_file_counts_as_a_move(
    is_hidden: bool, tmp_path: Path
) -> None:
    with run_release_cluster("0.4.0", tmp_path, OPTIONS) as cluster:
        node = cluster.nodes[0]
        kill_nodes([node])
        if is_hidden:
            node.clear_runtime_directory()
        cluster.start_node(node)
        assert ("counts as a move" in node.read_log()) == is_hidden
