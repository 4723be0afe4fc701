"""Offers every kind of request to a cluster, and records the outcome of each one.

The clients send frames without waiting for responses, so they can exceed the cluster's capacity.
"""

import asyncio
import itertools
import os
import random
import socket
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field, replace

from harness.cluster import Node, wait_until
from harness.frames import (
    CQL_PORT,
    HEADER,
    Frame,
    Opcode,
    RawConnection,
    encode_bytes,
    make_execute_frame,
    make_query_frame,
    make_startup_frame,
    prepare_statement,
)
from harness.queries import connect_to_core, create_tables, describe_error, exchange_frames

# Unavailable, Overloaded, IsBootstrapping, and the rate limit for a driver without its extension.
REFUSAL_CODES = {0x1000, 0x1001, 0x1002, 0x2300}
# The timeouts and failures of replicas, after which a write may be applied.
UNKNOWN_OUTCOME_CODES = {0x1100, 0x1200, 0x1300, 0x1500}
MEMORY_MIB = int(os.environ.get("WIDECORE_OVERLOAD_MEMORY_MIB", "256"))
# Each range of keys of the table `blobs`, with the sizes of the rows of its partitions.
SMALL_KEYS, LARGE_KEYS = range(2000), range(10_000, 10_012)
MEDIUM_KEYS = range(20_000, 20_000 + 8 * MEMORY_MIB)
ROW_SIZES = {SMALL_KEYS: [200], MEDIUM_KEYS: [20_000] * 4, LARGE_KEYS: [700_000] * 2}
COUNTER_COLUMN_COUNT = 48
COUNTER_PARTITION_COUNT = 50
SLOW_READER_BYTES_PER_SECOND = 200_000


@dataclass
class RequestKind:
    """`make_frame` takes a number that no other request has. A write stores that number."""

    name: str
    make_frame: Callable[[int], Frame]
    # For each connection. It bounds the backlog that remains when the load ends.
    max_in_flight: int = 1000
    is_slow_reader: bool = False
    succeeded: set[int] = field(default_factory=set)
    refused: set[int] = field(default_factory=set)
    unknown: set[int] = field(default_factory=set)
    errors: Counter[str] = field(default_factory=Counter)  # Those that no overload explains.

    def record_response(self, number: int, response: Frame) -> None:
        if response.opcode == Opcode.RESULT:
            self.succeeded.add(number)
        elif response.get_error_code() in REFUSAL_CODES:
            self.refused.add(number)
        elif response.get_error_code() in UNKNOWN_OUTCOME_CODES:
            self.unknown.add(number)
        else:
            self.errors[describe_error(response)] += 1


def join_numbers(numbers: range) -> str:
    return ",".join(map(str, numbers))


def create_schema(node: Node) -> None:
    counters = ", ".join(f"n{index} counter" for index in range(COUNTER_COLUMN_COUNT))
    create_tables(
        node,
        3,
        "blobs (k int, c int, v blob, PRIMARY KEY (k, c))",
        "versions (k int, g int, t int, v int, PRIMARY KEY (k, g, t))",
        "composite (a text, b text, c text, v int, PRIMARY KEY ((a, b, c)))",
        "written (k bigint, c int, v blob, l list<int>, PRIMARY KEY (k, c))",
        f"counters (k int, c int, {counters}, PRIMARY KEY (k, c))",
    )


def repeat_until_success(connection: RawConnection, frames: list[Frame]) -> None:
    wait_until(lambda: not exchange_frames(connection, frames), "the requests succeed")


def load_data(node: Node, generator: random.Random) -> None:
    """The data exceeds the row cache."""
    with connect_to_core(node) as connection:
        insert = prepare_statement(connection, "INSERT INTO ks.blobs (k, c, v) VALUES (?, ?, ?)")
        for keys, sizes in ROW_SIZES.items():
            rows = ((key, *row) for key in keys for row in enumerate(sizes))
            while window := list(itertools.islice(rows, 1 + 1_000_000 // (sizes[0] + 5000))):
                frames = [
                    make_execute_frame(
                        insert,
                        [key.to_bytes(4), row.to_bytes(4), generator.randbytes(size)],
                        stream,
                    )
                    for stream, (key, row, size) in enumerate(window)
                ]
                repeat_until_success(connection, frames)
        for group in range(300):
            text = f"UPDATE ks.versions SET v = 0 WHERE k = 0 AND g = {group} AND t IN "
            frames = [make_query_frame(f"{text}({join_numbers(range(100))})", level="QUORUM")]
            repeat_until_success(connection, frames)


def fill_row_cache(node: Node) -> None:
    with connect_to_core(node) as connection:
        select = prepare_statement(connection, "SELECT c FROM ks.blobs WHERE k = ?")
        for first in range(0, len(MEDIUM_KEYS), 8):
            frames = [
                make_execute_frame(select, [key.to_bytes(4)], stream, "ALL")
                for stream, key in enumerate(MEDIUM_KEYS[first : first + 8])
            ]
            repeat_until_success(connection, frames)


def create_request_kinds(nodes: list[Node], generator: random.Random) -> list[RequestKind]:
    def prepare(text: str) -> Callable[..., Frame]:
        for node in nodes:
            with connect_to_core(node) as connection:
                statement_id = prepare_statement(connection, text)
        return lambda *values: make_execute_frame(statement_id, values)

    def make_query(text: str, page_size: int = 0) -> Frame:
        return make_query_frame(text, level="QUORUM", page_size=page_size)

    def pick_key(keys: range) -> bytes:
        return generator.choice(keys).to_bytes(4)

    select_row = prepare("SELECT v FROM ks.blobs WHERE k = ? AND c = 0")
    select_partition = prepare("SELECT v FROM ks.blobs WHERE k = ?")
    select_varying = prepare("SELECT c, v FROM ks.blobs WHERE k = ?")
    insert = prepare("INSERT INTO ks.written (k, c, v) VALUES (?, 0, ?)")
    large_value = generator.randbytes(300_000)
    key_list = ",".join(f"'{index:0300}'" for index in range(16))
    key_product = " AND ".join(f"{column} IN ({key_list})" for column in "abc")

    def read_varying_partition(number: int) -> Frame:
        """The statement returns small results for long enough to be admitted by their size."""
        keys = (SMALL_KEYS, LARGE_KEYS, SMALL_KEYS, MEDIUM_KEYS)[int(2 * time.monotonic()) % 4]
        return select_varying(keys[number % len(keys)].to_bytes(4))

    def make_batch(number: int) -> Frame:
        inserts = (f"INSERT INTO ks.written (k, c) VALUES ({key}, 0);" for key in (number, -number))
        return make_query(f"BEGIN BATCH {''.join(inserts)} APPLY BATCH")

    def update_written(assignment: str, rows: str) -> Callable[[int], Frame]:
        return lambda number: make_query(
            f"UPDATE ks.written SET {assignment} WHERE k = {number} AND c IN ({rows})"
        )

    def increment_counters(column: str, row_count: int) -> Callable[[int], Frame]:
        return lambda number: make_query(
            f"UPDATE ks.counters SET {column} += 1 WHERE k = {number % COUNTER_PARTITION_COUNT} "
            f"AND c IN ({join_numbers(range(row_count))})"
        )

    def read_key_list(_: int) -> Frame:
        first = generator.choice(MEDIUM_KEYS)
        keys = join_numbers(range(first, first + 20))
        return make_query(f"SELECT v FROM ks.blobs WHERE k IN ({keys})")

    def scan_page(_: int) -> Frame:
        token = generator.getrandbits(63) - 2**62
        return make_query(f"SELECT * FROM ks.blobs WHERE token(k) > {token}", page_size=5000)

    def read_or_append_versions(number: int) -> Frame:
        if generator.random() < 0.5:
            return make_query("SELECT g, v FROM ks.versions WHERE k = 0 GROUP BY k, g")
        row = f"k = 0 AND g = {number % 300} AND t = {-number}"
        return make_query(f"UPDATE ks.versions SET v = 1 WHERE {row}")

    def prepare_new_statement(number: int) -> Frame:
        text = f"SELECT v FROM ks.blobs WHERE k = ? LIMIT {1 + number % 200}"
        return Frame(Opcode.PREPARE, encode_bytes(text.encode()))

    return [
        RequestKind("lookup", lambda _: select_row(pick_key(SMALL_KEYS)), 4000),
        RequestKind("hot lookup", lambda _: select_row(bytes(4)), 4000),
        RequestKind("partition", lambda _: select_partition(pick_key(MEDIUM_KEYS)), 300),
        RequestKind("varying partition", read_varying_partition, 300),
        RequestKind("slow reader", lambda _: select_partition(pick_key(LARGE_KEYS)), 100, True),
        RequestKind("key list", read_key_list, 30),
        RequestKind(
            "key product",
            lambda _: make_query(f"SELECT v FROM ks.composite WHERE {key_product}"),
            50,
        ),
        RequestKind("scan", scan_page, 30),
        RequestKind("groups", read_or_append_versions, 100),
        RequestKind(
            "system table", lambda _: make_query("SELECT * FROM system_schema.columns"), 100
        ),
        RequestKind("prepare", prepare_new_statement, 100),
        RequestKind("write", lambda number: insert(number.to_bytes(8), bytes(100)), 4000),
        RequestKind("large write", lambda number: insert(number.to_bytes(8), large_value), 30),
        RequestKind(
            "write of many rows",
            update_written(f"v = 0x{'00' * 1000}", join_numbers(range(300))),
            100,
        ),
        RequestKind("write after a read", update_written("l = l - [1], v = 0x00", "0"), 300),
        RequestKind("logged batch write", make_batch, 300),
        RequestKind("increment n0", increment_counters("n0", 1)),
        RequestKind("increment n1", increment_counters("n1", 200), 100),
    ]


class Client:
    """Sends one kind of request to one node. It connects again after a disconnection."""

    def __init__(self, node: Node, kind: RequestKind, numbers: Iterator[int]) -> None:
        self.node = node
        self.kind = kind
        self.response_count = 0
        self._numbers = numbers
        self._numbers_by_stream: dict[int, int] = {}
        self._streams = itertools.cycle(range(2**15))

    async def run_load(self, duration_s: float, rate: float, max_in_flight: int) -> None:
        """Returns once every request has an outcome. A slow reader does not wait for them."""
        start_time = time.monotonic()
        sent_count = 0
        while time.monotonic() < start_time + duration_s:
            reader, writer = await self._open_connection()
            receiver = asyncio.create_task(self._receive_responses(reader))
            while not receiver.done() and (now := time.monotonic()) < start_time + duration_s:
                due_count = 1 + int(rate * (now - start_time)) - sent_count
                for _ in range(min(due_count, max_in_flight - len(self._numbers_by_stream))):
                    writer.write(self._encode_request())
                    sent_count += 1
                await asyncio.sleep(0.005)
            while self._numbers_by_stream and not (receiver.done() or self.kind.is_slow_reader):
                await asyncio.sleep(0.05)
            receiver.cancel()
            with suppress(asyncio.CancelledError):
                await receiver
            writer.transport.abort()
            self.kind.unknown.update(self._numbers_by_stream.values())
            self._numbers_by_stream.clear()

    async def _open_connection(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        limit_bytes = 2**14 if self.kind.is_slow_reader else 2**22
        reader, writer = await asyncio.open_connection(
            self.node.address, CQL_PORT, limit=limit_bytes
        )
        if self.kind.is_slow_reader:
            writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**17)
        writer.write(make_startup_frame().encode())
        assert HEADER.unpack(await reader.readexactly(HEADER.size))[3] == Opcode.READY
        return reader, writer

    def _encode_request(self) -> bytes:
        stream = next(each for each in self._streams if each not in self._numbers_by_stream)
        number = self._numbers_by_stream[stream] = next(self._numbers)
        return replace(self.kind.make_frame(number), stream=stream).encode()

    async def _receive_responses(self, reader: asyncio.StreamReader) -> None:
        """A node disconnects a client that stalls while the memory for responses is full."""
        with suppress(ConnectionError, asyncio.IncompleteReadError):
            while True:
                _, _, stream, opcode, size = HEADER.unpack(await reader.readexactly(HEADER.size))
                while self.kind.is_slow_reader and size > 2**14:
                    size -= len(await reader.readexactly(2**14))
                    await asyncio.sleep(2**14 / SLOW_READER_BYTES_PER_SECOND)
                response = Frame(opcode, await reader.readexactly(size))
                self.kind.record_response(self._numbers_by_stream.pop(stream), response)
                self.response_count += 1
