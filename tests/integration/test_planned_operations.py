"""A planned restart must begin, and cause no needless repairs."""

import signal
import time
from collections.abc import Callable

import pytest

from harness.cluster import ClusterOptions, LocalCluster, Node, run_widecore, wait_until
from harness.known_issues import assert_promise, assert_promise_within
from harness.queries import (
    LONG_TIMEOUTS,
    create_tables,
    wait_for_statement,
)

StartCluster = Callable[[ClusterOptions], LocalCluster]

TABLE = "t (k int PRIMARY KEY)"


def assert_stop_becomes_safe(node: Node) -> None:
    command = ("admin", "--host", node.address, "check-safe-to-stop", "--allow-local-quorum-outage")
    assert_promise_within(
        5, lambda: run_widecore(*command, check=False).returncode == 0, "the check still fails"
    )


def test_keyspace_without_tables_prevents_no_restart(start_cluster: StartCluster) -> None:
    node = start_cluster(ClusterOptions(3, 1, "64M")).nodes[0]
    create_tables(node, 1)
    assert_stop_becomes_safe(node)


@pytest.mark.parametrize(("node_count", "replication_factor"), [(1, 1), (3, 2)])
def test_node_with_few_replicas_can_be_restarted(
    start_cluster: StartCluster, node_count: int, replication_factor: int
) -> None:
    node = start_cluster(ClusterOptions(node_count, 1, "64M")).nodes[0]
    create_tables(node, replication_factor, TABLE)
    assert_stop_becomes_safe(node)


def test_last_of_two_replicas_is_not_safe_to_stop(start_cluster: StartCluster) -> None:
    node, other_node, _ = start_cluster(ClusterOptions(3, 1, "64M")).nodes
    create_tables(node, 2, TABLE)
    other_node.kill_process()
    command = ("admin", "--host", node.address, "check-safe-to-stop", "--allow-local-quorum-outage")
    result = run_widecore(*command, check=False)
    assert result.returncode != 0
    assert "ONE requests in keyspace ks" in result.stderr


def test_only_member_restarts_on_request(start_cluster: StartCluster) -> None:
    [node] = start_cluster(ClusterOptions(1, 1, "64M")).nodes
    create_tables(node, 1, TABLE)
    node.send_signal(signal.SIGURG)
    wait_until(lambda: not node.is_running(), "the node exits")
    assert "node stopped for a restart" in node.read_log()


def test_change_of_the_core_count_drops_no_writes(start_cluster: StartCluster) -> None:
    cluster = start_cluster(ClusterOptions(3, 1, "128M", {**LONG_TIMEOUTS, "purge_margin_s": 4}))
    node = cluster.nodes[0]
    create_tables(node, 3, TABLE)
    for key in range(20):
        wait_for_statement(node, f"INSERT INTO ks.t (k) VALUES ({key})", "ALL")
    write_time = time.monotonic()
    wait_until(
        lambda: (
            node.sum_metric("widecore_purge_horizon_age_seconds")
            < time.monotonic() - write_time - 2
        ),
        "the purge horizon has passed the writes",
        timeout_s=120,
        interval_s=0.5,
    )
    cluster.stop_node_safely(node)
    cluster.start_node(node, "--cores-per-node=2")
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        dropped_count = node.sum_metric("widecore_catch_up_dropped_records_total")
        assert_promise(dropped_count == 0, f"{dropped_count} delivered records count as dropped")
        time.sleep(0.2)
