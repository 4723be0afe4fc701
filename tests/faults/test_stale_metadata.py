"""A coordinator that missed a schema change loses no write and returns no dropped data."""

from collections.abc import Callable

import pytest
from cassandra import InvalidRequest, Unavailable, WriteTimeout, WriteType

from faults.injection import (
    IS_IN_USER_NAMESPACE,
    block_links,
    fill_filesystem,
    list_links_between,
    mount_small_filesystem,
    pause_node,
)
from faults.stale_metadata import NEW_VALUE, OLD_VALUE, Request, StaleCoordinator, find_violations
from harness.cluster import ClusterOptions, LocalCluster, Node, run_widecore, wait_until


@pytest.fixture
def cluster(
    private_namespaces: None, start_cluster: Callable[[ClusterOptions], LocalCluster]
) -> LocalCluster:
    return start_cluster(ClusterOptions(memory_per_core="128M"))


def count_serving_nodes(observer: Node) -> int:
    members = observer.run_admin_command("status")["nodes"]
    return sum(member["is_up"] and member["is_serving"] for member in members)


def check_requests(stale: StaleCoordinator, healthy_node: Node) -> None:
    stale.send_requests_until_successful()
    wait_until(lambda: count_serving_nodes(healthy_node) == 3, "all nodes serve")
    # A node refuses repair until it has noticed that its disk has space again.
    repair = ("admin", "--host", healthy_node.address, "repair")
    wait_until(lambda: run_widecore(*repair, check=False).returncode == 0, "repair succeeds")
    violations = stale.find_violations()
    assert not violations, "\n".join(violations)


def test_coordinator_that_was_cut_off(cluster: LocalCluster) -> None:
    healthy_node, _, node = cluster.nodes
    stale = StaleCoordinator(cluster, "ks", node, healthy_node)
    with block_links(list_links_between([node], cluster.nodes)):
        stale.change_schema()
        wait_until(lambda: count_serving_nodes(healthy_node) == 2, "the node is marked down")
    check_requests(stale, healthy_node)


def test_coordinator_that_was_paused(cluster: LocalCluster) -> None:
    healthy_node, _, node = cluster.nodes
    stale = StaleCoordinator(cluster, "ks", node, healthy_node)
    with pause_node(node):
        stale.change_schema()
        stale.start_requests()
    check_requests(stale, healthy_node)


@pytest.mark.skipif(IS_IN_USER_NAMESPACE, reason="a user namespace cannot mount a loop device")
def test_coordinator_with_no_free_bytes(cluster: LocalCluster) -> None:
    healthy_node, _, node = cluster.nodes
    node.kill_process()
    with mount_small_filesystem(node.data_directory, 1 << 30):
        cluster.start_node(node)
        stale = StaleCoordinator(cluster, "ks", node, healthy_node)
        with fill_filesystem(node.data_directory):
            stale.change_schema()
            for _ in range(5):
                stale.send_requests()
        check_requests(stale, healthy_node)


@pytest.mark.parametrize(
    ("request_record", "final_values", "expected"),
    [
        (Request("write", [1]), {1: NEW_VALUE}, None),
        (Request("write", [1], error=WriteTimeout("", WriteType.SIMPLE)), {1: NEW_VALUE}, None),
        (Request("read", values={1: None}), {1: None}, None),
        (Request("batch", [1, 2]), {1: NEW_VALUE, 2: None}, "acknowledged batch is lost"),
        (Request("scan", values={1: OLD_VALUE}), {}, "scan returned dropped data"),
        (Request("read", error=InvalidRequest()), {}, "read is refused as invalid"),
        (Request("read"), {1: OLD_VALUE}, "final scan returned dropped data"),
        (
            Request("batch", [1, 2], error=Unavailable("")),
            {2: NEW_VALUE},
            "batch is applied after Unavailable",
        ),
    ],
)
def test_checker_reports_each_violation(
    request_record: Request, final_values: dict[int, str | None], expected: str | None
) -> None:
    violations = find_violations([request_record], final_values)
    assert violations == ([f"{expected} (count: 1)"] if expected else [])
