"""Handshake, pipelining and malformed frames, without a driver."""

import random
import struct
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import replace

import lz4.block
import pytest

from harness.cluster import SHARD_AWARE_PORT, ClusterOptions, LocalCluster
from harness.frames import (
    HEADER,
    Frame,
    Opcode,
    RawConnection,
    encode_bytes,
    encode_string,
    make_query_frame,
)

PROTOCOL_ERROR = 0x000A
OVERLOADED_ERROR = 0x1001
INVALID_ERROR = 0x2200
UNPREPARED_ERROR = 0x2500
LOCAL_QUERY = "SELECT key FROM system.local"


@pytest.fixture
def address(shared_cluster: LocalCluster) -> Iterator[str]:
    """The address of a node, which must still answer after the test."""
    yield shared_cluster.nodes[0].address
    with RawConnection(shared_cluster.nodes[0].address) as connection:
        connection.send_startup()
        assert connection.exchange_frame(make_query_frame(LOCAL_QUERY)).body.endswith(b"local")


def get_shard(connection: RawConnection) -> int:
    body = connection.exchange_frame(Frame(Opcode.OPTIONS)).body
    return int(body.split(encode_string("SCYLLA_SHARD") + b"\x00\x01\x00\x01")[1][:1])


def test_source_port_selects_the_core_on_the_shard_aware_port(address: str) -> None:
    for _ in range(20):
        with RawConnection(address, SHARD_AWARE_PORT) as connection:
            assert get_shard(connection) == connection.socket.getsockname()[1] % 2


def test_plain_port_balances_connections(address: str) -> None:
    with ExitStack() as stack:
        shards = [get_shard(stack.enter_context(RawConnection(address))) for _ in range(20)]
    assert 8 <= shards.count(0) <= 12


@pytest.mark.parametrize("version", [2, 3, 5, 0x42, 0x84])
def test_other_protocol_versions_are_refused(address: str, version: int) -> None:
    with RawConnection(address) as connection:
        response = connection.exchange_frame(Frame(Opcode.OPTIONS, stream=3, version=version))
        assert (response.version, response.stream) == (0x84, 3)
        assert response.get_error_code() == PROTOCOL_ERROR
        assert b"Invalid or unsupported protocol version" in response.body
        assert connection.is_closed_by_server()


def test_oversized_frame_is_refused_from_its_header(address: str) -> None:
    with RawConnection(address) as connection:
        connection.send_startup()
        connection.socket.sendall(HEADER.pack(4, 0, 1, Opcode.QUERY, 2**32 - 1))
        assert connection.read_frame().get_error_code() == PROTOCOL_ERROR
        assert connection.is_closed_by_server()


def test_request_above_max_frame_size_is_invalid_and_keeps_the_connection(address: str) -> None:
    with RawConnection(address) as connection:
        connection.send_startup()
        response = connection.exchange_frame(make_query_frame(LOCAL_QUERY + " " * 2**25))
        assert response.get_error_code() == INVALID_ERROR
        assert b"max_frame_size" in response.body
        assert connection.exchange_frame(make_query_frame(LOCAL_QUERY)).opcode == Opcode.RESULT


def test_query_before_startup_is_refused(address: str) -> None:
    with RawConnection(address) as connection:
        response = connection.exchange_frame(make_query_frame(LOCAL_QUERY))
        assert response.get_error_code() == PROTOCOL_ERROR


def test_malformed_messages_get_a_protocol_error(address: str) -> None:
    query = make_query_frame(LOCAL_QUERY)
    frames = [
        *(replace(query, body=query.body[:size]) for size in range(len(query.body))),
        replace(query, flags=0x01),
        replace(query, stream=-2),
        Frame(0x7F),
        Frame(Opcode.RESULT),
        Frame(Opcode.STARTUP, b"\x00\x00"),
        Frame(Opcode.REGISTER, b"\x00\x01" + encode_string("UNKNOWN")),
        Frame(Opcode.PREPARE, b"\xff\xff\xff\xff"),
        Frame(Opcode.EXECUTE, b"\x00\x00\x00\x01\x01\xff\xff"),
        Frame(Opcode.BATCH, b"\x01\xff\xff"),
    ]
    with RawConnection(address) as connection:
        connection.send_startup()
        for frame in frames:
            assert connection.exchange_frame(frame).get_error_code() == PROTOCOL_ERROR, frame
        assert connection.exchange_frame(query).opcode == Opcode.RESULT


def test_every_corrupted_request_gets_a_response(address: str) -> None:
    generator = random.Random(1)
    query = make_query_frame("SELECT key, tokens FROM system.local WHERE key IN ('local') LIMIT 1")
    with RawConnection(address) as connection:
        connection.send_startup(COMPRESSION="lz4")
        for stream in range(3000):
            body = bytearray(query.body)
            for _ in range(generator.randint(1, 3)):
                body[generator.randrange(len(body))] = generator.randrange(256)
            opcode = generator.choice([Opcode.QUERY, Opcode.PREPARE, Opcode.EXECUTE, Opcode.BATCH])
            flags = generator.choice([0, 0, generator.randrange(256)])
            response = connection.exchange_frame(Frame(opcode, bytes(body), stream, flags))
            assert response.stream == stream
            assert response.opcode in (Opcode.ERROR, Opcode.RESULT)


def test_lz4_request(address: str) -> None:
    body = make_query_frame(LOCAL_QUERY + " " * 1000).body
    compressed_body = struct.pack(">i", len(body)) + lz4.block.compress(body, store_size=False)
    with RawConnection(address) as connection:
        connection.send_startup(COMPRESSION="lz4")
        response = connection.exchange_frame(Frame(Opcode.QUERY, compressed_body, flags=0x01))
        assert response.body.endswith(b"local")
        oversized = Frame(Opcode.QUERY, b"\x7f\xff\xff\xff" + compressed_body[4:], flags=0x01)
        assert connection.exchange_frame(oversized).get_error_code() == PROTOCOL_ERROR
        above_limit = Frame(Opcode.QUERY, b"\x02\x00\x00\x00" + compressed_body[4:], flags=0x01)
        assert connection.exchange_frame(above_limit).get_error_code() == INVALID_ERROR


def test_unknown_statement_id_is_reported_as_unprepared(address: str) -> None:
    with RawConnection(address) as connection:
        connection.send_startup()
        statement_id = encode_string("0123456789abcdef")
        response = connection.exchange_frame(Frame(Opcode.EXECUTE, statement_id + b"\x00\x01\x00"))
        assert response.get_error_code() == UNPREPARED_ERROR
        assert response.body.endswith(statement_id)


@pytest.mark.parametrize("has_shedding", [False, True])
def test_pipelined_requests_are_all_answered(
    start_cluster: Callable[[ClusterOptions], LocalCluster], has_shedding: bool
) -> None:
    options = ClusterOptions(
        node_count=1, settings={} if has_shedding else {"max_queue_delay_ms": 0}
    )
    address = start_cluster(options).nodes[0].address
    streams = range(20_000)
    requests = b"".join(
        make_query_frame("SELECT * FROM system.local", stream).encode() for stream in streams
    )
    with RawConnection(address) as connection:
        connection.send_startup()
        sender = threading.Thread(target=connection.socket.sendall, args=(requests,))
        sender.start()
        responses = [connection.read_frame() for _ in streams]
        sender.join()
    errors = [response for response in responses if response.opcode != Opcode.RESULT]
    assert has_shedding or not errors
    assert {error.get_error_code() for error in errors} <= {OVERLOADED_ERROR}
    assert sorted(response.stream for response in responses) == list(streams)


def create_and_use_keyspaces(connection: RawConnection, *keyspaces: str) -> None:
    for keyspace in keyspaces:
        for text in (
            f"CREATE KEYSPACE {keyspace} WITH replication = {{'class': 'SimpleStrategy'}}",
            f"USE {keyspace}",
            "CREATE TABLE t (k int, c int, PRIMARY KEY (k, c))",
        ):
            assert connection.exchange_frame(make_query_frame(text)).opcode == Opcode.RESULT


def test_pipelined_use_applies_only_to_later_large_queries(address: str) -> None:
    row_count = 20
    inserts = [f"INSERT INTO t (k, c) {' ' * 17_000} VALUES (1, {row})" for row in range(row_count)]
    texts = [*inserts, "USE after_use", *inserts]
    with RawConnection(address) as connection:
        connection.send_startup()
        create_and_use_keyspaces(connection, "after_use", "before_use")
        frames = [make_query_frame(text, stream=stream) for stream, text in enumerate(texts)]
        connection.socket.sendall(b"".join(frame.encode() for frame in frames))
        assert {connection.read_frame().opcode for _ in frames} == {Opcode.RESULT}
        for keyspace in ("before_use", "after_use"):
            query = make_query_frame(f"SELECT count(*) FROM {keyspace}.t", level="ALL")
            assert int.from_bytes(connection.exchange_frame(query).body[-8:]) == row_count


def test_pipelined_use_does_not_move_a_running_batch(address: str) -> None:
    row_count = 5000
    entries = b"".join(
        b"\0" + encode_bytes(f"INSERT INTO t (k, c) VALUES (1, {row})".encode()) + bytes(2)
        for row in range(row_count)
    )
    batch = Frame(Opcode.BATCH, b"\1" + row_count.to_bytes(2) + entries + b"\0\1\0", stream=1)
    with RawConnection(address) as connection:
        connection.send_startup()
        create_and_use_keyspaces(connection, "later_keyspace", "batch_keyspace")
        connection.socket.sendall(batch.encode() + make_query_frame("USE later_keyspace").encode())
        assert [connection.read_frame().opcode for _ in range(2)] == [Opcode.RESULT] * 2
        query = make_query_frame("SELECT count(*) FROM batch_keyspace.t", level="ALL")
        assert int.from_bytes(connection.exchange_frame(query).body[-8:]) == row_count


def test_disconnect_inside_a_frame_and_with_requests_in_flight(address: str) -> None:
    requests = make_query_frame(LOCAL_QUERY).encode() * 100
    for size in [1, HEADER.size, HEADER.size + 3, len(requests) - 1]:
        with RawConnection(address) as connection:
            connection.send_startup()
            connection.socket.sendall(requests[:size])
