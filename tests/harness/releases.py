"""Clusters of the earlier releases that scripts/build_releases.sh builds."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from harness import cluster as cluster_module
from harness.cluster import REPOSITORY_ROOT, ClusterOptions, LocalCluster, run_cluster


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
