"""An error that means "not applied" follows no partial write, because drivers retry after it."""

import signal
from collections import Counter
from collections.abc import Callable
from typing import Any

import pytest
from cassandra import ConsistencyLevel, InvalidRequest, WriteTimeout, WriteType
from cassandra.cluster import Session
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.policies import RetryPolicy
from cassandra.query import BatchStatement, BatchType, SimpleStatement

from faults.injection import pause_node
from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    Node,
    create_keyspace,
    select_rows,
)
from harness.frames import (
    Opcode,
    RawConnection,
    make_execute_frame,
    make_query_frame,
    prepare_statement,
)

StartCluster = Callable[[ClusterOptions], LocalCluster]

CREATE_TABLE = "CREATE TABLE records (key int PRIMARY KEY, value blob, elements list<blob>)"
# The tests of large writes must not depend on the speed of the disk.
LONG_TIMEOUT = "USING TIMEOUT 50s"
RATE_LIMIT_CODE = 0x2300
OVERLOADED_CODE = 0x1001
BATCH_TYPES = pytest.mark.parametrize("batch_type", [BatchType.UNLOGGED, BatchType.LOGGED], ids=str)


def open_table(cluster: LocalCluster, coordinator: Node | None = None) -> Session:
    session = cluster.open_session(coordinator)
    create_keyspace(session, "ks")
    session.execute(CREATE_TABLE)
    return session


def select_at_all(session: Session, columns: str) -> list[tuple[Any, ...]]:
    text = f"SELECT {columns} FROM records {LONG_TIMEOUT}"
    return select_rows(session, SimpleStatement(text, consistency_level=ConsistencyLevel.ALL))


def make_batch(session: Session, batch_type: BatchType, values: list[bytes]) -> BatchStatement:
    insert = session.prepare("INSERT INTO records (key, value) VALUES (?, ?)")
    batch = BatchStatement(batch_type)
    for key, value in enumerate(values):
        batch.add(insert, (key, value))
    return batch


def test_large_batch_of_list_appends_is_applied_once(start_cluster: StartCluster) -> None:
    """The batch exceeds a core's log queue, and the default policy retries Overloaded."""
    session = open_table(start_cluster(ClusterOptions(cores_per_node=1)))
    append = session.prepare(
        f"UPDATE records {LONG_TIMEOUT} SET elements = elements + ? WHERE key = ?"
    )
    batch = BatchStatement(BatchType.UNLOGGED, retry_policy=RetryPolicy())
    element = bytes(30_000)
    for key in range(200):
        batch.add(append, ([element], key))
    try:
        session.execute(batch)
    finally:
        rows = select_at_all(session, "elements")
        assert Counter(elements.count(element) for (elements,) in rows) == {1: 200}


def test_large_writes_in_flight_all_succeed(session: Session) -> None:
    session.execute(CREATE_TABLE)
    insert = session.prepare(f"INSERT INTO records (key, value) VALUES (?, ?) {LONG_TIMEOUT}")
    value = bytes(100_000)
    results = execute_concurrent_with_args(
        session,
        insert,
        [(key, value) for key in range(500)],
        concurrency=100,
        raise_on_first_error=False,
    )
    assert [result for is_success, result in results if not is_success] == []
    assert [row == (value,) for row in select_at_all(session, "value")] == [True] * 500


@BATCH_TYPES
def test_batch_with_an_oversized_mutation_stores_nothing(
    session: Session, batch_type: BatchType
) -> None:
    """With 256M per core, 5 MB is below the limit of a frame and above that of a partition."""
    session.execute(CREATE_TABLE)
    values = [b"small"] * 25 + [bytes(5_000_000)] + [b"small"] * 25
    with pytest.raises(InvalidRequest, match=r"\d+ bytes"):
        session.execute(make_batch(session, batch_type, values))
    assert select_at_all(session, "key") == []


@pytest.mark.parametrize("is_one_partition", [True, False])
def test_rejected_writes_store_nothing(start_cluster: StartCluster, is_one_partition: bool) -> None:
    """While the peers are paused, writes occupy all request memory, and a long queue forms."""
    settings = {"hot_key_rate": 100, "write_timeout_ms": 50_000}
    cluster = start_cluster(ClusterOptions(cores_per_node=1, settings=settings))
    session = open_table(cluster)
    session.execute("CREATE TABLE rows (key int, position int, PRIMARY KEY (key, position))")
    coordinator, *peers = cluster.nodes
    error_codes: dict[int, int | None] = {}  # By position, which is also the stream id.

    def send_writes(positions: range) -> None:
        for position in positions:
            values = [(0 if is_one_partition else position).to_bytes(4), position.to_bytes(4)]
            connection.socket.sendall(make_execute_frame(insert, values, position).encode())

    def read_responses(total_count: int) -> None:
        while len(error_codes) < total_count:
            frame = connection.read_frame()
            is_result = frame.opcode == Opcode.RESULT
            error_codes[frame.stream] = None if is_result else frame.get_error_code()

    with RawConnection(coordinator.address) as connection:
        connection.send_startup()
        insert = prepare_statement(connection, "INSERT INTO ks.rows (key, position) VALUES (?, ?)")
        send_writes(range(2000))
        read_responses(2000)
        # A connection without recent reads is a bulk load, which waits instead of being shed.
        read = make_query_frame("SELECT key FROM system.local")
        assert connection.exchange_frame(read).opcode == Opcode.RESULT
        with pause_node(peers[0]), pause_node(peers[1]):
            send_writes(range(2000, 12_000))
            read_responses(2001)
            # Wait for a rejection.
            while next(reversed(error_codes.values())) is None:
                read_responses(len(error_codes) + 1)
        read_responses(12_000)
    assert set(error_codes.values()) == {
        None,
        RATE_LIMIT_CODE if is_one_partition else OVERLOADED_CODE,
    }
    query = SimpleStatement("SELECT position FROM rows", consistency_level=ConsistencyLevel.ALL)
    stored_positions = {position for (position,) in select_rows(session, query)}
    assert stored_positions == {position for position, code in error_codes.items() if code is None}


def test_single_partition_logged_batch_does_not_time_out_as_batch(cluster: LocalCluster) -> None:
    """The write type BATCH promises completion from the batch log, which this batch bypasses."""
    session = open_table(cluster, cluster.nodes[0])
    for node in cluster.nodes[1:]:
        node.send_signal(signal.SIGSTOP)
    with pytest.raises(WriteTimeout) as timeout:
        session.execute(
            "BEGIN BATCH USING TIMEOUT 100ms UPDATE records SET value = 0x01 WHERE key = 1;"
            " UPDATE records SET elements = [0x02] WHERE key = 1 APPLY BATCH"
        )
    assert timeout.value.write_type in (WriteType.SIMPLE, WriteType.UNLOGGED_BATCH)
