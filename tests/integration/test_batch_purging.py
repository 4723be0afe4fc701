"""A logged batch is completed however long its replicas were down, and resurrects nothing."""

import time
from collections.abc import Callable
from contextlib import suppress

from cassandra import Unavailable, WriteTimeout, WriteType

from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    create_keyspace,
    select_rows,
    wait_until,
)
from harness.queries import SHORT_PURGE_MARGIN_S

PARTITION_COUNT = 40
BATCH_COUNT = 30


def format_batch(batch_id: int) -> str:
    inserts = (f"INSERT INTO t (p, b) VALUES ({key}, {batch_id})" for key in range(PARTITION_COUNT))
    return f"BEGIN BATCH {' '.join(inserts)} APPLY BATCH"


def test_timed_out_batches_complete_after_an_outage_and_a_repair(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    settings = {"purge_margin_s": SHORT_PURGE_MARGIN_S, "repair_interval_s": 2}
    cluster = start_cluster(ClusterOptions(node_count=5, cores_per_node=1, settings=settings))
    coordinator, stopped_nodes = cluster.nodes[0], cluster.nodes[3:]
    session = cluster.open_session(coordinator)
    create_keyspace(session, "ks")
    session.execute(
        "CREATE TABLE t (p int, b int, PRIMARY KEY (p, b)) "
        "WITH gc_grace_seconds = 0 AND max_write_age_seconds = 0"
    )
    session.execute(format_batch(0))
    for node in stopped_nodes:
        node.kill_process()
    wait_until(lambda: coordinator.sum_metric("widecore_nodes_down") == 2, "two nodes are down")

    promised_batch_ids = []
    for batch_id in range(1, BATCH_COUNT + 1):
        try:
            session.execute(format_batch(batch_id))
        except WriteTimeout as error:
            if error.write_type == WriteType.BATCH:
                promised_batch_ids.append(batch_id)
        except Unavailable:
            continue
    assert promised_batch_ids
    live_keys = set(range(PARTITION_COUNT))
    for key in range(0, PARTITION_COUNT, 2):
        with suppress(Unavailable):
            session.execute(f"DELETE FROM t WHERE p = {key}")
            live_keys.remove(key)
    time.sleep(5 * SHORT_PURGE_MARGIN_S)  # For the rounds of the ranges that are up.

    for node in stopped_nodes:
        cluster.start_node(node)
    wait_until(
        lambda: all(node.sum_metric("widecore_nodes_down") == 0 for node in cluster.nodes),
        "all nodes are up",
    )
    for node in cluster.nodes:
        node.wait_until_recovered()
    coordinator.run_admin_command("repair")

    expected_rows = {(key, batch_id) for key in live_keys for batch_id in [0, *promised_batch_ids]}
    wait_until(
        lambda: expected_rows <= set(select_rows(session, "SELECT p, b FROM t")),
        "all batches are complete",
    )
    assert {key for (key,) in select_rows(session, "SELECT p FROM t")} == live_keys
    wait_until(
        lambda: coordinator.sum_metric("widecore_purge_horizon_age_seconds") < 60,
        "the purge horizon advances",
    )
