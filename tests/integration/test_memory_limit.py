"""Peak resident memory stays within 105% of memory_per_core plus 32 MiB."""

import os
import resource
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import pytest
from cassandra import InvalidRequest
from cassandra.cluster import Session
from cassandra.query import BatchStatement, BatchType

from faults.injection import pause_node
from harness.certificates import write_secret
from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    Node,
    create_keyspace,
    run_cluster,
)
from harness.frames import (
    Frame,
    Opcode,
    RawConnection,
    encode_bytes,
    make_execute_frame,
    make_query_frame,
    make_startup_frame,
    prepare_statement,
)
from harness.known_issues import assert_promise, expect_failure
from harness.memory import assert_memory_promise, check_peak_memory

StartCluster = Callable[[ClusterOptions], LocalCluster]

BUDGET_MIB = 512
OPTIONS = ClusterOptions(
    1,
    1,
    f"{BUDGET_MIB}M",
    {"read_timeout_ms": 50_000, "write_timeout_ms": 50_000, "max_queue_delay_ms": 0},
)
ABSENT_KEY = 999
INVALID_ERROR = 0x2200
OVERLOADED_ERROR = 0x1001


def raise_descriptor_limit() -> None:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def encode_keys(keys: Sequence[int]) -> bytes:
    return len(keys).to_bytes(4) + b"".join(encode_bytes(key.to_bytes(4)) for key in keys)


def open_connection(stack: ExitStack, node: Node) -> RawConnection:
    connection = stack.enter_context(RawConnection(node.address))
    connection.send_startup()
    return connection


def write_values(node: Node, keys: Sequence[int], size: int) -> None:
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


@pytest.fixture
def empty_node(start_cluster: StartCluster) -> Iterator[Node]:
    """Beside a full cache, the peak with large buffers depends on fragmentation."""
    cluster = start_cluster(replace(OPTIONS, memory_per_core="256M"))
    create_table(cluster)
    yield cluster.nodes[0]
    check_peak_memory(cluster.nodes[0])


def send_frames(connections: list[RawConnection], frames: list[Frame]) -> None:
    for connection in connections:
        connection.socket.sendall(b"".join(frame.encode() for frame in frames))


def exchange_burst(
    node: Node, connections: list[RawConnection], frames: list[Frame], min_size: int
) -> None:
    """All requests arrive, and all reader threads start, before the first response.

    A node without output memory disconnects a client that reads nothing for 1 s.
    """

    def read_responses(connection: RawConnection) -> None:
        for _ in frames:
            response = connection.read_frame()
            assert response.opcode == Opcode.RESULT, response
            assert len(response.body) > min_size

    with ThreadPoolExecutor(len(connections)) as executor:
        with pause_node(node):
            send_frames(connections, frames)
            results = executor.map(read_responses, connections)
        list(results)


@pytest.mark.parametrize("small_read_count", [0, 100])
def test_many_large_uncached_reads(node: Node, small_read_count: int) -> None:
    """Earlier small results of the statement make the node underestimate the large ones."""
    connection_count, depth, size = 100, 16, 1_000_000
    write_values(node, range(depth), size)
    # The newest run stays in memory, unless it is merged.
    node.run_admin_command("flush")
    node.run_admin_command("compact")
    with ExitStack() as stack:
        connections = [open_connection(stack, node) for _ in range(connection_count)]
        select = prepare_statement(connections[0], "SELECT v FROM ks.t WHERE k = ? BYPASS CACHE")
        for _ in range(small_read_count):
            connections[0].exchange_frame(make_execute_frame(select, [ABSENT_KEY.to_bytes(4)]))
        frames = [make_execute_frame(select, [key.to_bytes(4)], key) for key in range(depth)]
        exchange_burst(node, connections, frames, size)


def read_unpaged_results(node: Node, connection_count: int, key_count: int) -> None:
    size = 120_000
    write_values(node, range(key_count), size)
    node.run_admin_command("flush")
    with ExitStack() as stack:
        connections = [open_connection(stack, node) for _ in range(connection_count)]
        select = prepare_statement(connections[0], "SELECT v FROM ks.t WHERE k IN ? BYPASS CACHE")
        for _ in range(100):
            connections[0].exchange_frame(make_execute_frame(select, [encode_keys([ABSENT_KEY])]))
        frame = make_execute_frame(select, [encode_keys(range(key_count))])
        exchange_burst(node, connections, [frame], key_count * size)


def test_many_large_unpaged_results(node: Node) -> None:
    read_unpaged_results(node, connection_count=100, key_count=20)


def test_many_small_selections_from_large_listed_partitions(empty_node: Node) -> None:
    node, key_count, depth = empty_node, 30, 100
    write_values(node, range(key_count), 1_000_000)
    with ExitStack() as stack:
        connection = open_connection(stack, node)
        select = prepare_statement(connection, "SELECT k FROM ks.t WHERE k IN ?")
        keys = [encode_keys(range(key_count))]
        connection.exchange_frame(make_execute_frame(select, keys))
        frames = [make_execute_frame(select, keys, stream) for stream in range(depth)]
        exchange_burst(node, [connection], frames, key_count * 8)


def test_many_connections_with_full_socket_buffers(node: Node) -> None:
    raise_descriptor_limit()
    with ExitStack() as stack:
        connections = [open_connection(stack, node) for _ in range(2000)]
        query = f"SELECT v FROM ks.t WHERE k = {ABSENT_KEY}".ljust(10_000)
        frames = [make_query_frame(query, stream) for stream in range(12)]
        with pause_node(node):
            send_frames(connections, frames)
        for connection in connections:
            assert {connection.read_frame().opcode for _ in frames} == {Opcode.RESULT}


@pytest.mark.parametrize("is_truncated", [True, False])
def test_large_startup_frames_without_a_login(
    is_truncated: bool, start_cluster: StartCluster
) -> None:
    [node] = start_cluster(ClusterOptions(1, 1, "64M")).nodes
    raise_descriptor_limit()
    frame = make_startup_frame(DRIVER_NAME="x" * 65_000)
    with ExitStack() as stack:
        connections = [stack.enter_context(RawConnection(node.address)) for _ in range(2000)]
        for connection in connections:
            if is_truncated:
                connection.socket.sendall(frame.encode()[:-1])
            else:
                assert connection.exchange_frame(frame).opcode == Opcode.READY
        open_connection(stack, node)
        check_peak_memory(node)
        if is_truncated:
            assert connections[0].read_frame().get_error_code() == OVERLOADED_ERROR
    check_peak_memory(node)


@pytest.mark.parametrize("trigger", ["byte_after_frame", "pending_login", "byte_in_spare_buffer"])
def test_buffers_of_large_handshake_frames_are_freed(
    trigger: str, start_cluster: StartCluster, tmp_path: Path
) -> None:
    settings = {"superuser_password_file": write_secret(tmp_path / "password", "password")}
    [node] = start_cluster(ClusterOptions(1, 1, "64M", settings)).nodes
    raise_descriptor_limit()
    large_startup = make_startup_frame(OTHER="x" * 60_000)
    with ExitStack() as stack:
        for index in range(2000):
            connection = stack.enter_context(RawConnection(node.address))
            if trigger == "byte_after_frame":
                connection.socket.sendall(large_startup.encode() + b"\x04")
            elif trigger == "pending_login":
                token = encode_bytes(f"\0admin\0{index}{'x' * 60_000}".encode())
                frames = (make_startup_frame(), Frame(Opcode.AUTH_RESPONSE, token))
                connection.socket.sendall(b"".join(frame.encode() for frame in frames))
            else:
                with RawConnection(node.address) as other:
                    assert other.exchange_frame(large_startup).opcode == Opcode.AUTHENTICATE
                    # The buffers of the request and of the response are both spare now.
                    for idle in (connection, stack.enter_context(RawConnection(node.address))):
                        idle.socket.sendall(b"\x04")
                continue
            assert connection.read_frame().opcode == Opcode.AUTHENTICATE
        check_peak_memory(node)


@pytest.mark.parametrize("sent_bytes", [1, 20])
def test_partial_frames_retain_no_spare_buffer(sent_bytes: int, node: Node) -> None:
    raise_descriptor_limit()
    size = 400_000
    write_values(node, range(1), size)
    query = make_query_frame("SELECT v FROM ks.t WHERE k = 0")
    with ExitStack() as stack:
        reader, *connections = (open_connection(stack, node) for _ in range(2500))
        for connection in connections:
            assert len(reader.exchange_frame(query).body) > size
            connection.socket.sendall(query.encode()[:sent_bytes])


def test_idle_connections_that_have_read_a_large_value(node: Node) -> None:
    size = 400_000
    raise_descriptor_limit()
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


def test_slow_readers_stay_connected_while_output_memory_is_full(
    start_cluster: StartCluster,
) -> None:
    """Each client reads less in a second than the kernel needs to accept more output."""
    cluster = start_cluster(replace(OPTIONS, memory_per_core="128M"))
    [node] = cluster.nodes
    create_table(cluster)
    size, depth, chunk_size = 1_000_000, 8, 2**16
    write_values(node, range(1), size)
    query = "SELECT v FROM ks.t WHERE k = 0"
    with ExitStack() as stack:
        connections = [open_connection(stack, node) for _ in range(10)]
        send_frames(connections, [make_query_frame(query, stream) for stream in range(depth)])
        slow_phase_end = time.monotonic() + 5

        def read_responses(connection: RawConnection) -> None:
            unread_size = depth * size
            while unread_size > 0:
                chunk = connection.socket.recv(chunk_size)
                assert chunk, "the node has closed the connection"
                unread_size -= len(chunk)
                time.sleep(0.12 if time.monotonic() < slow_phase_end else 0)

        with ThreadPoolExecutor(len(connections)) as executor:
            list(executor.map(read_responses, connections))


def check_many_selectors_are_refused(node: Node, value_size: int) -> None:
    write_values(node, range(1), value_size)
    with ExitStack() as stack:
        connection = open_connection(stack, node)
        lists = [", ".join([each] * 500) for each in ("v", "max(v)", "toJson(v)", "(v, v)")]
        for selectors in (*lists, f"({lists[2]})"):
            query = make_query_frame(f"SELECT {selectors} FROM ks.t WHERE k = 0")
            response = connection.exchange_frame(query)
            assert response.get_error_code() == INVALID_ERROR
            assert b"limit" in response.body


def test_many_selectors_beside_a_full_cache(node: Node) -> None:
    check_many_selectors_are_refused(node, 3_000_000)


def test_many_unpaged_results_near_the_size_limit(empty_node: Node) -> None:
    read_unpaged_results(empty_node, connection_count=100, key_count=60)


def test_statement_near_the_term_limit(start_cluster: StartCluster) -> None:
    cluster = start_cluster(replace(OPTIONS, memory_per_core="128M"))
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    fields = ", ".join(f"{'f' * 150}{index} int" for index in range(1000))
    session.execute(f"CREATE TYPE wide ({fields})")
    session.execute("CREATE TABLE t (k int PRIMARY KEY, v frozen<wide>)")
    with pytest.raises(InvalidRequest, match="terms"):
        session.execute(f"SELECT {', '.join(['v'] * 1000)} FROM t", timeout=120)
    assert_memory_promise(cluster.nodes[0])


@expect_failure("the limits of the schema do not depend on memory_per_core")
def test_schema_within_its_size_limit(start_cluster: StartCluster) -> None:
    cluster = start_cluster(replace(OPTIONS, memory_per_core="64M"))
    session = cluster.open_session(schema_metadata_enabled=False)
    create_keyspace(session, "ks", replication_factor=1)

    def join_definitions(count: int, type_name: str) -> str:
        return ", ".join(f"f{index} {type_name}" for index in range(count))

    session.execute(f"CREATE TYPE inner_type ({join_definitions(30, 'int')})")
    session.execute(f"CREATE TYPE outer_type ({join_definitions(32, 'frozen<inner_type>')})")
    columns = join_definitions(100, "frozen<outer_type>")
    for index in range(4):
        session.execute(f"CREATE TABLE t{index} (k int PRIMARY KEY, {columns})", timeout=120)
    assert_memory_promise(cluster.nodes[0])


def grow_row(cluster: LocalCluster, size_mib: int) -> Session:
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute("CREATE TABLE t (k int PRIMARY KEY, v list<blob>)")
    append = session.prepare("UPDATE t SET v = v + ? WHERE k = 0")
    for _ in range(size_mib):
        session.execute(append, ([os.urandom(2**20)],), timeout=120)
    return session


@expect_failure("compaction loads a whole row, and appends do not check its size")
def test_compaction_of_a_row_grown_by_appends(start_cluster: StartCluster) -> None:
    cluster = start_cluster(replace(OPTIONS, memory_per_core="128M"))
    grow_row(cluster, 90)
    cluster.nodes[0].run_admin_command("compact")
    assert_memory_promise(cluster.nodes[0])


def test_row_near_the_stored_size_limit_is_readable(start_cluster: StartCluster) -> None:
    session = grow_row(start_cluster(OPTIONS), 126)
    [(elements,)] = session.execute("SELECT v FROM t WHERE k = 0", timeout=120)
    assert [len(element) for element in elements] == [2**20] * 126


@expect_failure("a result has whole rows of limited size, and appends do not check that size")
def test_row_grown_by_appends_is_readable(start_cluster: StartCluster) -> None:
    session = grow_row(start_cluster(OPTIONS), 128)
    try:
        [(elements,)] = session.execute("SELECT v FROM t WHERE k = 0", timeout=120)
    except InvalidRequest as error:
        assert_promise(str(127 * 2**20) not in str(error), str(error))
        raise
    assert len(elements) == 128


def test_many_selectors_of_a_large_value(start_cluster: StartCluster) -> None:
    cluster = start_cluster(OPTIONS)
    [node] = cluster.nodes
    create_table(cluster)
    check_many_selectors_are_refused(node, 6_000_000)
    check_peak_memory(node)


def test_batch_of_many_unprepared_statements_on_a_wide_table(start_cluster: StartCluster) -> None:
    statement_count = 8000
    cluster = start_cluster(OPTIONS)
    [node] = cluster.nodes
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    columns = ", ".join(f"c{index} int" for index in range(300))
    session.execute(f"CREATE TABLE wide (k int, c int, {columns}, PRIMARY KEY (k, c))")
    batch = BatchStatement(BatchType.UNLOGGED)
    for index in range(statement_count):
        batch.add(f"""INSERT INTO wide JSON '{{"k": 0, "c": {index}}}' DEFAULT UNSET""")
    session.execute(batch, timeout=120)
    assert session.execute("SELECT count(*) FROM wide WHERE k = 0").one()[0] == statement_count
    check_peak_memory(node)


def test_cached_values_that_change_in_size(start_cluster: StartCluster) -> None:
    """Every eighth value stays, so that no page of the former sizes becomes empty by itself."""
    cluster = start_cluster(replace(OPTIONS, memory_per_core="256M"))
    [node] = cluster.nodes
    create_table(cluster)
    keys = list(range(30_000))
    for size in (5_000, 7_000, 10_000, 14_000):
        keys = keys[: 150_000_000 // size]
        write_values(node, keys, size)
        del keys[::8]
    check_peak_memory(node)


def test_stored_row_above_the_limit_of_computed_rows_is_readable(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(replace(OPTIONS, memory_per_core="128M"))
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute("CREATE TABLE maps (k int PRIMARY KEY, m map<int, blob>)")
    update = session.prepare("UPDATE maps SET m[?] = ? WHERE k = 0")
    for index in range(6):
        session.execute(update, (index, bytes(1_000_000)))
    assert len(session.execute("SELECT token(k), m, k FROM maps").one().m) == 6
    with pytest.raises(InvalidRequest, match="exceeds the limit"):
        session.execute("SELECT m, m FROM maps")
