"""Open bugs: requests allocate memory that admission does not count."""

import os
from collections.abc import Callable

import pytest

from harness.cluster import ClusterOptions, LocalCluster, Node
from harness.frames import make_execute_frame, prepare_statement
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


@expect_failure("a round allocates a state for each counter of each row")
def test_increment_of_many_rows_stays_within_the_memory_limit(node: Node) -> None:
    columns = ", ".join(f"n{index} counter" for index in range(48))
    create_tables(node, 1, f"t (k int, c int, {columns}, PRIMARY KEY (k, c))")
    keys, rows = (",".join(map(str, range(count))) for count in (70, 400))
    try_statements(node, [f"UPDATE ks.t SET n0 += 1 WHERE k IN ({keys}) AND c IN ({rows})"])
    assert_memory_promise(node)


@expect_failure("each request keeps all combinations of its key lists")
def test_queries_with_several_key_lists_stay_within_the_memory_limit(node: Node) -> None:
    create_tables(node, 1, "t (a text, b text, c text, d text, PRIMARY KEY ((a, b, c, d)))")
    values = ",".join(f"'{index:0350}'" for index in range(10))
    relations = " AND ".join(f"{column} IN ({values})" for column in "abcd")
    try_statements(node, [f"SELECT * FROM ks.t WHERE {relations}"] * 30, depth=30)
    assert_memory_promise(node)


@expect_failure("admission charges a read by the recent results of its statement")
def test_large_results_after_small_ones_stay_within_the_memory_limit(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    node = start_cluster(ClusterOptions(3, 1, "128M", LONG_TIMEOUTS)).nodes[0]
    create_tables(node, 3, "t (k int, c int, v blob, PRIMARY KEY (k, c))")
    value = os.urandom(1_000_000).hex()
    inserts = (
        f"INSERT INTO ks.t (k, c, v) VALUES ({key}, {row}, 0x{value})"
        for key in range(10)
        for row in range(2)
    )
    execute_statements(node, inserts)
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
        read_partitions(list(range(10)) * 20)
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
