"""Repair on a real cluster."""

import os
import signal
from collections.abc import Callable
from pathlib import Path

import pytest
from cassandra import ConsistencyLevel

from harness.cluster import ClusterOptions, LocalCluster, create_keyspace, wait_until
from harness.load import create_records_table, write_records
from harness.releases import run_release_cluster
from harness.wide_partitions import CREATE_TABLE, INSERT, execute_in_batches

LARGE_PARTITION_ROW_COUNT = 12_000


def test_repair_needs_all_replicas_and_leaves_no_difference(cluster: LocalCluster) -> None:
    first, second, third = cluster.nodes
    session = create_records_table(cluster.open_session(first))
    third.kill_process()
    write_records(session, range(500))
    with pytest.raises(AssertionError, match="ranges failed"):
        first.run_admin_command("repair")

    cluster.start_node(third)
    third.wait_until_recovered()
    assert first.run_admin_command("repair")["compared_bytes"] > 0
    comparison = second.run_admin_command("compare-replicas", "--keyspace", "ks", "--local")
    assert comparison["compared_bytes"] > 0
    assert (comparison["difference_count"], comparison["differences"]) == (0, [])
    with pytest.raises(AssertionError, match="no matching table"):
        first.run_admin_command("compare-replicas", "--keyspace", "ks", "--table", "absent")


def test_copy_of_a_large_partition_shows_only_whole_batches(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(cores_per_node=1, settings={"max_backlog_size": "1M"}))
    first, second, third = cluster.nodes
    session = cluster.open_session(first)
    create_keyspace(session, "ks")
    session.execute(CREATE_TABLE.format(table="ks.t"))
    stale_session = cluster.open_session(third)
    last_position = LARGE_PARTITION_ROW_COUNT - 1
    select = stale_session.prepare(
        f"SELECT value FROM ks.t WHERE key = 1 AND position IN (0, {last_position})"
    )
    select.consistency_level = ConsistencyLevel.ONE
    insert = INSERT.format(table="ks.t")

    # The paused node misses 120 MB, which its peers drop from their backlogs.
    third.send_signal(signal.SIGSTOP)
    value = os.urandom(10_000)
    execute_in_batches(session, insert, [(1, 0, value), (1, last_position, value)])
    rows = ((1, position, os.urandom(10_000)) for position in range(1, last_position))
    execute_in_batches(session, insert, rows, batch_size=5)
    execute_in_batches(session, insert, [(1, 0, b"last"), (1, last_position, b"last")])
    rows = ((1, position, value) for position in range(1, 2000))
    execute_in_batches(session, insert, rows, batch_size=5)
    wait_until(
        lambda: all(
            node.sum_metric("widecore_catch_up_retained_log_bytes") < 10_000_000
            for node in (first, second)
        ),
        "the backlog with the last batch is dropped",
    )
    third.send_signal(signal.SIGCONT)

    def has_last_batch() -> bool:
        values = [row.value for row in stale_session.execute(select)]
        assert len(values) != 1 and len(set(values)) <= 1
        return third.sum_metric("widecore_repair_staged_sstables_total") > 0 and b"last" in values

    wait_until(has_last_batch, "the stale replica has the partition", timeout_s=300)
    wait_until(
        lambda: (
            not any(
                node.sum_metric("widecore_catch_up_peers_needing_repair") for node in cluster.nodes
            )
        ),
        "no replica needs a repair",
        timeout_s=300,
    )
    assert first.run_admin_command("compare-replicas")["difference_count"] == 0


def test_upgraded_node_recovers_a_large_partition_from_earlier_peers(tmp_path: Path) -> None:
    options = ClusterOptions(cores_per_node=1, settings={"max_backlog_size": "1M"})
    with run_release_cluster("0.3.0", tmp_path, options) as cluster:
        first, second, third = cluster.nodes
        session = cluster.open_session(first)
        create_keyspace(session, "ks")
        session.execute(CREATE_TABLE.format(table="ks.t"))
        cluster.stop_node_safely(third)
        rows = ((1, position, os.urandom(10_000)) for position in range(3000))
        execute_in_batches(session, INSERT.format(table="ks.t"), rows, batch_size=5)
        wait_until(
            lambda: all("exceeds the quota" in node.read_log() for node in (first, second)),
            "the backlogs are dropped",
        )

        cluster.start_node(third)
        third.wait_until_recovered()
        assert third.sum_metric("widecore_repair_transferred_bytes_total") > 0
        assert third.run_admin_command("compare-replicas")["difference_count"] == 0
        assert third.run_admin_command("repair")["compared_bytes"] > 0
