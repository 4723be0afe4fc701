"""Scenarios in which a node returns after its backlog was dropped, so that replicas differ."""

import time
from concurrent.futures import ThreadPoolExecutor

from cassandra import ConsistencyLevel, ReadFailure, ReadTimeout, Unavailable
from cassandra.cluster import NoHostAvailable
from cassandra.query import SimpleStatement

from harness import wide_partitions
from harness.cluster import wait_until
from harness.wide_partitions import execute_in_batches
from scenarios.background_work import (
    KEYSPACE,
    TABLE,
    create_wide_table,
    drop_keyspace,
    write_large_rows,
)
from scenarios.context import Context, Scenario
from scenarios.monitor import fetch_metrics
from scenarios.node_failures import CATCH_UP_TIMEOUT_S, compare_replicas, list_options, start_node
from scenarios.report import Check, Recording, check_holds

# With the default, a replay would remove the differences within seconds.
SERVER_SETTINGS = ["max_backlog_size=32M"]
DELETED_ROW_COUNT = 1_000_000
# No key of write_large_rows() is negative.
KEY = -1


def are_backlogs_dropped(context: Context) -> bool:
    core_count = context.cluster.options.cores_per_node
    return all(
        fetch_metrics(node)["catch_up_peers_needing_repair"] >= core_count
        for node in context.cluster.nodes[:-1]
    )


def wait_for_repair(context: Context) -> None:
    def has_repair_ended() -> bool:
        time.sleep(1)
        nodes = context.cluster.nodes
        return not any(fetch_metrics(node)["catch_up_peers_needing_repair"] for node in nodes)

    with context.measure_duration("repair_s"):
        wait_until(has_repair_ended, "the automatic repair has ended", CATCH_UP_TIMEOUT_S)


def repair_missed_writes(context: Context) -> None:
    node = context.cluster.nodes[-1]
    node.kill_process()
    while not are_backlogs_dropped(context):
        context.sleep_through_event()
    start_node(context, node)
    wait_for_repair(context)


def check_repair(recording: Recording) -> list[Check]:
    increases = recording.increases
    compared_bytes = max(increases["repair_compared_bytes_total"], 1)
    transferred_share = increases["repair_transferred_bytes_total"] / compared_bytes
    return [
        *check_holds(recording),
        Check("repaired differences", increases["repair_differences_total"], 1, is_minimum=True),
        Check("% of compared bytes transferred", 100 * transferred_share, 25),
        Check("replica_differences", recording.notes["replica_differences"], 0),
    ]


def delete_rows_without_last_node(context: Context) -> tuple[()]:
    create_wide_table(context)
    session = context.cluster.open_session(context.cluster.nodes[0])
    session.set_keyspace(KEYSPACE)
    positions = range(context.scale_size(DELETED_ROW_COUNT) + 1)
    insert, delete = wide_partitions.INSERT, wide_partitions.DELETE_ROW
    execute_in_batches(session, insert.format(table=TABLE), ((KEY, row, b"") for row in positions))
    context.cluster.nodes[-1].kill_process()
    execute_in_batches(session, delete.format(table=TABLE), ((KEY, row) for row in positions[1:]))
    while not are_backlogs_dropped(context):
        write_large_rows(context, 10**8, rows_per_partition=8)
    return ()


def read_with_stale_replica(context: Context) -> None:
    """The read does not wait for the node's ready signal, which follows its automatic repair."""
    session = context.cluster.open_session(context.cluster.nodes[0])
    select = SimpleStatement(
        f"SELECT position FROM {KEYSPACE}.{TABLE} WHERE key = {KEY}",
        consistency_level=ConsistencyLevel.ALL,
    )
    context.notes["read_timeouts"] = 0

    def try_read_partition() -> bool:
        try:
            with context.measure_duration("read_s"):
                positions = [row.position for row in session.execute(select)]
        except (NoHostAvailable, Unavailable, ReadFailure, ReadTimeout) as error:
            context.notes["read_timeouts"] += isinstance(error, ReadTimeout)
            return False
        assert positions == [0], f"{len(positions)} rows are live, expected 1"
        return True

    with ThreadPoolExecutor() as executor:
        start = executor.submit(start_node, context, context.cluster.nodes[-1])
        wait_until(try_read_partition, "a read at ALL succeeds", CATCH_UP_TIMEOUT_S)
        start.result()


def check_reconciliation(recording: Recording) -> list[Check]:
    return [*check_holds(recording), Check("read_timeouts", recording.notes["read_timeouts"], 0)]


SCENARIOS = {
    "missed-writes": Scenario(
        repair_missed_writes,
        finish=compare_replicas,
        check_targets=check_repair,
        list_bench_options=list_options,
    ),
    "missed-deletions": Scenario(
        read_with_stale_replica, delete_rows_without_last_node, drop_keyspace, check_reconciliation
    ),
}
