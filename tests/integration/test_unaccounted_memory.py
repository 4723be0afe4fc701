"""Requests that need far more memory than their size suggests."""

import os
import signal
import threading
from collections.abc import Callable

import pytest

from harness.cluster import ClusterOptions, LocalCluster, Node, wait_until
from harness.frames import make_execute_frame, make_query_frame, prepare_statement
from harness.known_issues import assert_promise, expect_failure
from harness.memory import assert_memory_promise
from harness.queries import (
    LONG_TIMEOUTS,
    connect_to_core,
    create_tables,
    exchange_frames,
    execute_statements,
    try_statements,
    wait_for_statement,
)


@pytest.fixture
def node(start_cluster: Callable[[ClusterOptions], LocalCluster]) -> Node:
    return start_cluster(ClusterOptions(1, 1, "128M", LONG_TIMEOUTS)).nodes[0]


def test_increment_of_many_rows_stays_within_the_memory_limit(node: Node) -> None:
    columns = ", ".join(f"n{index} counter" for index in range(48))
    create_tables(node, 1, f"t (k int, c int, {columns}, PRIMARY KEY (k, c))")
    keys, rows = (",".join(map(str, range(count))) for count in (70, 400))
    execute_statements(node, [f"UPDATE ks.t SET n0 += 1 WHERE k IN ({keys}) AND c IN ({rows})"])
    assert_memory_promise(node)


def test_increments_of_many_counters_stay_within_the_memory_limit(node: Node) -> None:
    columns = ", ".join(f"n{index} counter" for index in range(48))
    create_tables(node, 1, f"t (k int, c int, {columns}, PRIMARY KEY (k, c))")
    assignments = ", ".join(f"n{index} += 1" for index in range(48))

    def make_update(key_count: int, row_count: int) -> str:
        keys, rows = (",".join(map(str, range(count))) for count in (key_count, row_count))
        return f"UPDATE ks.t SET {assignments} WHERE k IN ({keys}) AND c IN ({rows})"

    execute_statements(node, [make_update(25, 200)])
    [error] = try_statements(node, [make_update(1, 1400)])
    assert error.startswith("0x2200 the request changes 67200 counters of one partition")
    assert_memory_promise(node)


def test_queries_with_several_key_lists_stay_within_the_memory_limit(node: Node) -> None:
    create_tables(node, 1, "t (a text, b text, c text, d text, PRIMARY KEY ((a, b, c, d)))")
    values = ",".join(f"'{index:0350}'" for index in range(10))
    relations = " AND ".join(f"{column} IN ({values})" for column in "abcd")
    execute_statements(node, [f"SELECT * FROM ks.t WHERE {relations}"] * 30, depth=30)
    assert_memory_promise(node)


def test_writes_that_return_to_the_queue_are_applied_once(node: Node) -> None:
    create_tables(node, 1, "t (k int, c int, l list<blob>, PRIMARY KEY (k, c))")
    rows = ",".join(map(str, range(500)))
    update = f"UPDATE ks.t SET l += [0x{'00' * 2000}] WHERE c IN ({rows}) AND k = "
    execute_statements(node, (f"{update}{key}" for key in range(200)), depth=200)
    assert node.sum_metric("widecore_cql_requeued_reads_total") > 0
    assert_memory_promise(node)
    with connect_to_core(node) as connection:
        for key in range(200):
            query = make_query_frame(f"SELECT l FROM ks.t WHERE k = {key} AND c = 499")
            assert 2000 < len(connection.exchange_frame(query).body) < 4000


def create_large_partitions(node: Node) -> None:
    """Keys 0 to 9 have 2 MB each."""
    create_tables(node, 3, "t (k int, c int, v blob, PRIMARY KEY (k, c))")
    value = os.urandom(1_000_000).hex()
    inserts = (
        f"INSERT INTO ks.t (k, c, v) VALUES ({key}, {row}, 0x{value})"
        for key in range(10)
        for row in range(2)
    )
    execute_statements(node, inserts)


def test_responses_for_a_paused_coordinator_stay_within_the_memory_limit(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    node, _, replica = start_cluster(ClusterOptions(3, 1, "128M", LONG_TIMEOUTS)).nodes
    create_large_partitions(node)
    read_count = 300
    with connect_to_core(node) as connection:
        select = prepare_statement(connection, "SELECT v FROM ks.t WHERE k = ? BYPASS CACHE")
        for key in range(1000, 1100):
            frame = make_execute_frame(select, [key.to_bytes(4)], level="ALL")
            assert exchange_frames(connection, [frame]) == []
        initial_count = replica.sum_metric("widecore_replica_requests_total", operation="read")
        replica.send_signal(signal.SIGSTOP)
        frames = (
            make_execute_frame(select, [(stream % 10).to_bytes(4)], stream, "ALL").encode()
            for stream in range(read_count)
        )
        connection.socket.sendall(b"".join(frames))
        wait_until(
            lambda: node.sum_metric("widecore_cql_requests_in_flight") > 0, "the reads have started"
        )
        node.send_signal(signal.SIGSTOP)
        replica.send_signal(signal.SIGCONT)
        wait_until(
            lambda: (
                replica.sum_metric("widecore_replica_requests_total", operation="read")
                > initial_count
            ),
            "the replica has received reads",
        )
        wait_until(
            lambda: not replica.describe_member(node)["is_up"], "the coordinator counts as down"
        )
    assert_memory_promise(replica)


@pytest.mark.parametrize("pauses_peers", [False, True])
def test_large_results_after_small_ones_stay_within_the_memory_limit(
    start_cluster: Callable[[ClusterOptions], LocalCluster], pauses_peers: bool
) -> None:
    node, *peers = start_cluster(ClusterOptions(3, 1, "128M", LONG_TIMEOUTS)).nodes
    create_large_partitions(node)
    with connect_to_core(node) as connection:
        select = prepare_statement(connection, "SELECT v FROM ks.t WHERE k = ?")

        def read_partitions(keys: list[int]) -> list[str]:
            frames = [
                make_execute_frame(select, [key.to_bytes(4)], stream)
                for stream, key in enumerate(keys)
            ]
            return exchange_frames(connection, frames)

        for key in range(10):
            assert read_partitions([key]) == []
        for key in range(1000, 3000):
            assert read_partitions([key]) == []
        if pauses_peers:
            for peer in peers:
                peer.send_signal(signal.SIGSTOP)
                threading.Timer(2, peer.send_signal, [signal.SIGCONT]).start()
        errors = read_partitions(list(range(10)) * 20)
        assert pauses_peers or errors == []
    assert_memory_promise(node)


@expect_failure("each deletion of a row starts new shards, and no fold runs")
def test_static_counter_stays_small_beside_a_dead_replica(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    node, _, dead_node = start_cluster(ClusterOptions(3, 1, "128M", LONG_TIMEOUTS)).nodes
    columns = "k int, c int, total counter static, n counter"
    create_tables(node, 3, f"t ({columns}, PRIMARY KEY (k, c)) WITH compression = {{}}")
    dead_node.kill_process()
    wait_for_statement(node, "DELETE FROM ks.t WHERE k = 0")
    row_count = 1500
    statements = (
        f"{operation} WHERE k = 1 AND c = {row}"
        for row in range(row_count)
        for operation in ("UPDATE ks.t SET total += 1, n += 1", "DELETE FROM ks.t")
    )
    execute_statements(node, statements)
    execute_statements(node, ["DELETE FROM ks.t WHERE k = 1 AND c >= 0"])
    node.run_admin_command("compact")
    stored_bytes = node.sum_metric("widecore_lsm_data_bytes")
    # docs/internals/counters.md expects sqrt(2 * row_count) shards of 55 bytes, or 3 KB.
    assert_promise(stored_bytes < 20_000, f"one counter takes {stored_bytes} bytes")
