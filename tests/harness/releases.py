"""Clusters of the earlier releases that scripts/build_releases.sh builds."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from harness import cluster as cluster_module
from harness.cluster import REPOSITORY_ROOT, ClusterOptions, LocalCluster, run_cluster, wait_until

PREVIOUS_RELEASE = "0.3.0"  # The oldest one whose nodes upgrade one at a time.
ROLLING_UPGRADE_RELEASES = (PREVIOUS_RELEASE, "0.4.0")
LATEST_FEATURE_LEVEL = 6


@contextmanager
def use_release(version: str) -> Iterator[None]:
    """Nodes that start in this context run release `version`."""
    binary = REPOSITORY_ROOT / "build/releases" / version / "widecore"
    if not binary.exists():
        pytest.skip(f"scripts/build_releases.sh has not built release {version}")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cluster_module, "BINARY", binary)
        yield


@contextmanager
def run_release_cluster(
    version: str, directory: Path, options: ClusterOptions
) -> Iterator[LocalCluster]:
    """Starts the nodes with release `version`. Each later start upgrades a node."""
    with ExitStack() as stack:
        with use_release(version):
            cluster = stack.enter_context(run_cluster(directory, options))
        yield cluster


def upgrade_all_nodes(cluster: LocalCluster) -> None:
    """Stops all nodes, starts them with this version, and waits for the end of the upgrade."""
    cluster.close_sessions()
    cluster.run_cluster_command("stop")
    cluster.start_all_nodes()
    wait_until_upgraded(cluster)


def wait_until_upgraded(cluster: LocalCluster) -> None:
    def get_min_level() -> float:
        return min(node.sum_metric("widecore_feature_level") for node in cluster.nodes)

    wait_until(lambda: get_min_level() == LATEST_FEATURE_LEVEL, "the feature level has risen")
