"""Scenarios in which maintenance or an expensive statement runs beside the workload."""

import random
import socket
from concurrent.futures import ThreadPoolExecutor

from cassandra.cluster import Session

from harness import wide_partitions
from harness.cluster import create_keyspace, wait_until
from harness.frames import Opcode, RawConnection, make_query_frame
from harness.wide_partitions import execute_in_batches, select_positions
from scenarios.context import Context, Scenario, Step
from scenarios.monitor import fetch_metrics
from scenarios.report import (
    Check,
    Recording,
    check_holds,
    compute_long_slice_share,
    count_long_stalls,
)

KEYSPACE = "scenarios"
TABLE = "wide"
LARGE_ROW_BYTES = 4000
LARGE_ROW_CONCURRENCY = 8
SCAN_RANGE_COUNT = 256
WIDE_USER_COUNT = 100
WIDE_USER_ROWS = 1000


def run_on_all_nodes(context: Context, *command: str) -> None:
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda node: node.run_admin_command(*command), context.cluster.nodes))


def open_session(context: Context) -> Session:
    session = context.cluster.open_session()
    session.set_keyspace(KEYSPACE)
    return session


def create_wide_table(context: Context, has_snapshot: bool = False) -> tuple[()]:
    drop_keyspace(context)
    session = context.cluster.open_session()
    create_keyspace(session, KEYSPACE)
    options = f" AND allow_auto_snapshot = {has_snapshot}"
    session.execute(wide_partitions.CREATE_TABLE.format(table=TABLE) + options)
    return ()


def drop_keyspace(context: Context) -> None:
    context.cluster.open_session().execute(f"DROP KEYSPACE IF EXISTS {KEYSPACE}")


def write_large_rows(context: Context, total_bytes: int, rows_per_partition: int) -> int:
    """Returns the row count. It uses no driver, which would be ten times slower."""
    row_count = context.scale_size(total_bytes) // LARGE_ROW_BYTES
    insert = wide_partitions.INSERT.format(table=f"{KEYSPACE}.{TABLE}")
    with RawConnection(context.cluster.nodes[0].address) as connection:
        connection.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.send_startup()
        for first in range(0, row_count, LARGE_ROW_CONCURRENCY):
            indexes = range(first, min(first + LARGE_ROW_CONCURRENCY, row_count))
            for index in indexes:
                values = [number.to_bytes(4) for number in divmod(index, rows_per_partition)]
                values.append(random.randbytes(LARGE_ROW_BYTES))
                connection.socket.sendall(
                    make_query_frame(insert, index - first, "QUORUM", values).encode()
                )
            for _ in indexes:
                response = connection.read_frame()
                assert response.opcode == Opcode.RESULT, response
    return row_count


def scan_workload_table(context: Context) -> None:
    session = context.cluster.open_session()
    count = session.prepare(
        "SELECT count(*) FROM fanwise.user_features"
        " WHERE token(user_id) >= ? AND token(user_id) <= ?"
    )
    span = 2**64 // SCAN_RANGE_COUNT

    def count_rows(first_token: int) -> int:
        return int(session.execute(count, (first_token, first_token + span - 1)).one()[0])

    with ThreadPoolExecutor(4) as executor:
        context.notes["rows"] = sum(executor.map(count_rows, range(-(2**63), 2**63, span)))


def use_large_partition(context: Context) -> None:
    row_count = write_large_rows(context, 10**9, rows_per_partition=10**9)
    session = open_session(context)
    run_on_all_nodes(context, "compact")
    with context.measure_duration("newest_rows_s"):
        newest = select_positions(session, TABLE, 0, limit=10)
    assert newest == list(range(row_count))[::-1][:10], newest
    assert len(select_positions(session, TABLE, 0)) == row_count


def write_wide_users(context: Context) -> tuple[()]:
    create_wide_table(context)
    write_large_rows(context, WIDE_USER_COUNT * WIDE_USER_ROWS * LARGE_ROW_BYTES, WIDE_USER_ROWS)
    return ()


def evict_wide_users(context: Context) -> None:
    """Repeated reads admit each user to the cache, from which the workload evicts it again."""
    session = open_session(context)
    for user in range(context.scale_size(WIDE_USER_COUNT)):
        for _ in range(3):
            assert len(select_positions(session, TABLE, user)) == WIDE_USER_ROWS
    run_on_all_nodes(context, "flush")


def use_tombstones(context: Context) -> None:
    session = open_session(context)
    last = context.scale_size(1_000_000) + 1
    insert, delete = wide_partitions.INSERT, wide_partitions.DELETE_ROW
    execute_in_batches(session, insert.format(table=TABLE), [(0, 0, b""), (0, last, b"")])
    execute_in_batches(session, delete.format(table=TABLE), ((0, row) for row in range(1, last)))
    assert select_positions(session, TABLE, 0) == [last, 0]
    run_on_all_nodes(context, "flush")
    with context.measure_duration("read_s"):
        assert select_positions(session, TABLE, 0) == [last, 0]


def fill_table(context: Context) -> tuple[()]:
    create_wide_table(context, has_snapshot=True)
    write_large_rows(context, 5 * 10**8, rows_per_partition=8)
    return ()


def drop_table(context: Context) -> None:
    open_session(context).execute(f"DROP TABLE {TABLE}")
    context.sleep_through_event()
    wait_until(
        lambda: not any(fetch_metrics(node)["pending_snapshots"] for node in context.cluster.nodes),
        "the automatic snapshots are written",
    )
    context.sleep_through_event()  # The table's files are removed only now.


def check_background_work(recording: Recording) -> list[Check]:
    return [
        *check_holds(recording),
        Check("slices over 150 us %", 100 * compute_long_slice_share(recording.increases), 0.1),
        Check("stalls over 1 ms", count_long_stalls(recording.increases), 0),
    ]


def make_scenario(run_event: Step) -> Scenario:
    return Scenario(run_event, check_targets=check_background_work)


SCENARIOS = {
    "flush": make_scenario(lambda context: run_on_all_nodes(context, "flush")),
    "compaction": make_scenario(lambda context: run_on_all_nodes(context, "compact")),
    "repair": make_scenario(lambda context: context.cluster.nodes[0].run_admin_command("repair")),
    "scan": make_scenario(scan_workload_table),
    "large-partition": Scenario(
        use_large_partition, create_wide_table, drop_keyspace, check_background_work
    ),
    "wide-users": Scenario(
        evict_wide_users, write_wide_users, drop_keyspace, check_background_work
    ),
    "tombstones": Scenario(use_tombstones, create_wide_table, drop_keyspace, check_background_work),
    "drop-table": Scenario(drop_table, fill_table, drop_keyspace, check_background_work),
}
