"""Scenarios in which a node returns after its backlog was dropped, so that replicas differ."""

import time

from cassandra import ConsistencyLevel, ReadTimeout, Unavailable
from cassandra.query import SimpleStatement

from faults.injection import pause_node
from harness import wide_partitions
from harness.cluster import wait_until
from harness.wide_partitions import execute_in_batches
from scenarios.background_work import (
    KEYSPACE,
    TABLE,
    create_wide_table,
    drop_keyspace,
)
from scenarios.context import Context, Scenario
from scenarios.monitor import fetch_metrics
from scenarios.node_failures import CATCH_UP_TIMEOUT_S, compare_replicas, list_options, start_node
from scenarios.report import Check, Recording, check_holds

# With the default, a replay would remove the differences within seconds.
SERVER_SETTINGS = ["max_backlog_size=32M"]
DELETED_ROW_COUNT = 1_000_000
QUALIFIED_TABLE = f"{KEYSPACE}.{TABLE}"


def wait_for_dropped_backlogs(context: Context) -> None:
    """Waits until the other nodes have dropped as many records as the last node lacks now."""
    nodes = context.cluster.nodes[:-1]
    expected_counts = [
        metrics["catch_up_dropped_records_total"] + metrics["catch_up_pending_records"]
        for metrics in map(fetch_metrics, nodes)
    ]

    def are_backlogs_dropped() -> bool:
        time.sleep(1)
        return all(
            metrics["catch_up_dropped_records_total"] >= count
            and metrics["catch_up_peers_needing_repair"] >= context.cluster.options.cores_per_node
            for metrics, count in zip(map(fetch_metrics, nodes), expected_counts, strict=True)
        )

    wait_until(are_backlogs_dropped, "the backlogs are dropped", CATCH_UP_TIMEOUT_S)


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
    wait_for_dropped_backlogs(context)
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


def write_partition(context: Context) -> tuple[()]:
    create_wide_table(context)
    rows = ((0, row, b"") for row in range(context.scale_size(DELETED_ROW_COUNT) + 1))
    insert = wide_partitions.INSERT.format(table=QUALIFIED_TABLE)
    execute_in_batches(context.cluster.open_session(), insert, rows)
    return ()


def read_missed_deletions(context: Context) -> None:
    """The node is frozen, because a restarted one refuses reads until its repair has ended."""
    session = context.cluster.open_session(context.cluster.nodes[0])
    delete = wide_partitions.DELETE_ROW.format(table=QUALIFIED_TABLE)
    rows = ((0, row + 1) for row in range(context.scale_size(DELETED_ROW_COUNT)))
    with pause_node(context.cluster.nodes[-1]):
        execute_in_batches(session, delete, rows)
        wait_for_dropped_backlogs(context)
    select = SimpleStatement(
        f"SELECT position FROM {QUALIFIED_TABLE} WHERE key = 0",
        consistency_level=ConsistencyLevel.ALL,
    )
    context.notes["read_timeouts"] = 0

    def try_read_partition() -> bool:
        try:
            with context.measure_duration("read_s"):
                positions = [row.position for row in session.execute(select)]
        except (Unavailable, ReadTimeout) as error:
            context.notes["read_timeouts"] += isinstance(error, ReadTimeout)
            return False
        assert positions == [0], f"{len(positions)} rows are live, expected 1"
        return True

    wait_until(try_read_partition, "a read at ALL succeeds", CATCH_UP_TIMEOUT_S)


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
        read_missed_deletions, write_partition, drop_keyspace, check_reconciliation
    ),
}
