"""Each fault test runs in network and mount namespaces of the test process's own."""

import ctypes
import os
from collections.abc import Callable

import pytest

from faults.injection import run_tool
from faults.scenario import Scenario
from harness.cluster import ClusterOptions, LocalCluster

CLONE_NEWNS = 0x0002_0000
CLONE_NEWNET = 0x4000_0000


@pytest.fixture(scope="session")
def private_namespaces() -> None:
    """Keeps the packet filters and mounts of this process and its children from the machine's."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
        reason = os.strerror(ctypes.get_errno())
        pytest.fail(f"cannot create namespaces ({reason}); run under 'unshare --map-root-user'")
    run_tool("mount", "--make-rprivate", "/")
    run_tool("ip", "link", "set", "lo", "up")


@pytest.fixture
def scenario(
    private_namespaces: None, start_cluster: Callable[[ClusterOptions], LocalCluster]
) -> Scenario:
    """Three nodes, each a replica of every user."""
    settings = {"read_timeout_ms": 1000, "write_timeout_ms": 1000}
    return Scenario(start_cluster(ClusterOptions(memory_per_core="128M", settings=settings)))
