"""Peak resident memory stays within 105% of memory_per_core plus 32 MiB."""

import os
import re
import resource
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from faults.injection import pause_node
from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    Node,
    create_keyspace,
    run_cluster,
)
from harness.frames import (
    Opcode,
    RawConnection,
    make_execute_frame,
    make_query_frame,
    prepare_statement,
)

StartCluster = Callable[[ClusterOptions], LocalCluster]

BUDGET_MIB = 512
OPTIONS = ClusterOptions(
    1,
    1,
    f"{BUDGET_MIB}M",
    {"read_timeout_ms": 50_000, "write_timeout_ms": 50_000, "max_queue_delay_ms": 0},
)
INVALID_ERROR = 0x2200


def check_peak_memory(node: Node) -> None:
    if node.sum_metric("widecore_process_allocated_bytes") == 0:
        return  # A sanitizer build uses the system allocator.
    status = Path(f"/proc/{node.get_pid()}/status").read_text()
    [peak_kib] = re.findall(r"VmHWM:\s*(\d+)", status)
    print(f"peak resident memory: {int(peak_kib) // 1024} MiB")
    assert int(peak_kib) / 1024 <= 1.05 * BUDGET_MIB + 32


def open_connection(stack: ExitStack, node: Node) -> RawConnection:
    connection = stack.enter_context(RawConnection(node.address))
    connection.send_startup()
    return connection


def write_values(node: Node, keys: range, size: int) -> None:
    """Reads each value too, which puts it into the cache."""
    value = os.urandom(size)
    with ExitStack() as stack:
        connection = open_connection(stack, node)
        insert = prepare_statement(connection, "INSERT INTO ks.t (k, v) VALUES (?, ?)")
        select = prepare_statement(connection, "SELECT writetime(v) FROM ks.t WHERE k = ?")
        for start in range(0, len(keys), 50):
            batch = [key.to_bytes(4) for key in keys[start : start + 50]]
            for statement, values in ((insert, [value]), (select, [])):
                for stream, key in enumerate(batch):
                    frame = make_execute_frame(statement, [key, *values], stream)
                    connection.socket.sendall(frame.encode())
                assert {connection.read_frame().opcode for _ in batch} == {Opcode.RESULT}


def create_table(cluster: LocalCluster) -> None:
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute("CREATE TABLE t (k int PRIMARY KEY, v blob)")


@pytest.fixture(scope="module")
def full_node(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Node]:
    """A node whose storage uses its share of the memory."""
    with run_cluster(tmp_path_factory.mktemp("cluster"), OPTIONS) as cluster:
        create_table(cluster)
        write_values(cluster.nodes[0], range(1000, 1000 + BUDGET_MIB * 50), 20_000)
        yield cluster.nodes[0]


@pytest.fixture
def node(full_node: Node) -> Iterator[Node]:
    yield full_node
    check_peak_memory(full_node)


def test_many_large_uncached_reads(node: Node) -> None:
    connection_count, depth, size = 100, 16, 1_000_000
    write_values(node, range(depth), size)
    node.run_admin_command("flush")

    def read_values(connection: RawConnection) -> None:
        assert all(len(connection.read_frame().body) > size for _ in range(depth))

    with ExitStack() as stack, ThreadPoolExecutor(connection_count) as executor:
        connections = [open_connection(stack, node) for _ in range(connection_count)]
        select = prepare_statement(connections[0], "SELECT v FROM ks.t WHERE k = ? BYPASS CACHE")
        frames = [make_execute_frame(select, [key.to_bytes(4)], key) for key in range(depth)]
        # All requests arrive before the first response.
        with pause_node(node):
            for connection in connections:
                connection.socket.sendall(b"".join(frame.encode() for frame in frames))
        list(executor.map(read_values, connections))


def test_idle_connections_that_have_read_a_large_value(node: Node) -> None:
    size = 400_000
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    write_values(node, range(1), size)
    query = make_query_frame("SELECT v FROM ks.t WHERE k = 0")
    with ExitStack() as stack:
        for _ in range(2000):
            assert len(open_connection(stack, node).exchange_frame(query).body) > size


def test_clients_that_do_not_read_their_responses(node: Node) -> None:
    size = 1_000_000
    write_values(node, range(1), size)
    query = "SELECT v FROM ks.t WHERE k = 0"
    requests = b"".join(make_query_frame(query, stream).encode() for stream in range(16))
    with ExitStack() as stack:
        for _ in range(40):
            open_connection(stack, node).socket.sendall(requests)
        assert len(open_connection(stack, node).exchange_frame(make_query_frame(query)).body) > size


def test_many_selectors_of_a_large_value(start_cluster: StartCluster) -> None:
    cluster = start_cluster(OPTIONS)
    [node] = cluster.nodes
    create_table(cluster)
    write_values(node, range(1), 6_000_000)
    with ExitStack() as stack:
        connection = open_connection(stack, node)
        for selector in ("v", "max(v)", "toJson(v)", "(v, v)"):
            query = make_query_frame(f"SELECT {', '.join([selector] * 500)} FROM ks.t WHERE k = 0")
            response = connection.exchange_frame(query)
            assert response.get_error_code() == INVALID_ERROR
            assert b"limit" in response.body
    check_peak_memory(node)
