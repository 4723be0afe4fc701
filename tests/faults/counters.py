"""Checks that each increment of a counter counts as often as its response allows.

Each increment of a counter adds another power of 4, so each digit of the value in base 4 tells how
often one increment has counted. No driver is used, so nothing is retried. A read of a partition,
at any level, must show each statement or batch as a whole or not at all.
"""

import io
import itertools
import math
import random
import struct
import threading
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import NamedTuple, Self

from cassandra.cluster import Session

from faults.client import GLOBAL_TABLE_FLAG, classify_response, complete_handshake
from faults.final_scan import scan_at_all
from faults.history import Outcome
from harness.cluster import create_keyspace
from harness.frames import Frame, Opcode, RawConnection, make_query_frame

TABLE = "counters.totals"
DIGIT_COUNT = 31
PARTITION_COUNT = 8
# So many counters are in use at once that most outlive a restart.
ACTIVE_COUNTER_COUNT = 400
CLIENT_TIMEOUT_S = 15
ROW_COLUMNS = "id, total, row_marks, partition_marks"


@dataclass
class Request:
    start: float
    end: float = math.inf
    outcome: Outcome = Outcome.UNKNOWN
    error: str = ""


@dataclass(frozen=True)
class Read:
    counter: int
    value: int
    start: float
    end: float = math.inf


class Row(NamedTuple):
    """A statement that increments `row_marks` also increments the static `partition_marks`."""

    counter: int
    total: int
    row_marks: int
    partition_marks: int


def get_delta(index: int) -> int:
    """The deltas descend, so that a stale total is not hidden by a larger one."""
    return 1 << 2 * (DIGIT_COUNT - 1 - index)


def find_violation(increments: Sequence[Request], read: Read) -> str | None:
    if not 0 <= read.value < 4**DIGIT_COUNT or read.value % 4 ** (DIGIT_COUNT - len(increments)):
        return f"{read} has an increment that was never sent"
    for digit, request in enumerate(increments):
        count = read.value // get_delta(digit) % 4
        may_count = request.outcome != Outcome.REFUSED and request.start < read.end
        must_count = request.outcome == Outcome.OK and request.end < read.start
        if request.outcome == Outcome.UNEXPECTED or not must_count <= count <= may_count:
            return f"{read} counts increment {digit} {count} times: {request}"
    return None


def find_partial_statement(
    increments: Mapping[int, Sequence[Request]], bucket: int, rows: Sequence[Row]
) -> str | None:
    """`rows` are all that one read has returned of the partition `bucket`."""
    row_marks = sum(row.row_marks for row in rows)
    if rows and rows[0].partition_marks != row_marks:
        return f"partition {bucket} has {rows[0].partition_marks} marks, and its rows {row_marks}"
    totals = {row.counter: row.total for row in rows}
    first_parts: dict[int, tuple[int, int]] = {}
    for counter, requests in increments.items():
        if counter % PARTITION_COUNT != bucket:
            continue
        for digit, request in enumerate(requests):
            count = totals.get(counter, 0) // get_delta(digit) % 4
            other_counter, other_count = first_parts.setdefault(id(request), (counter, count))
            if count != other_count:
                return (
                    f"{request} counts {count} times in counter {counter}, "
                    f"and {other_count} times in counter {other_counter}"
                )
    return None


def decode_rows(response: Frame) -> list[Row]:
    """For an unpaged result with ROW_COLUMNS. A null is 0."""
    body = io.BytesIO(response.body)

    def read_integer(length_size: int) -> int:
        size = max(0, int.from_bytes(body.read(length_size), signed=True))
        return int.from_bytes(body.read(size), signed=True)

    assert struct.unpack(">iii", body.read(12)) == (2, GLOBAL_TABLE_FLAG, len(Row._fields))
    read_integer(2)  # Keyspace.
    read_integer(2)  # Table.
    for _ in Row._fields:
        read_integer(2)  # Name.
        body.read(2)  # Type.
    row_count = int.from_bytes(body.read(4))
    return [Row(*(read_integer(4) for _ in Row._fields)) for _ in range(row_count)]


def format_key(counter: int) -> str:
    return f"bucket = {counter % PARTITION_COUNT} AND id = {counter}"


class CounterLoad:
    """Sends increments, batches and reads to each of `hosts` for the duration of a `with` block."""

    def __init__(self, session: Session, hosts: Sequence[str]) -> None:
        self._hosts = hosts
        self._increments: dict[int, list[Request]] = {}
        self._reads: list[Read] = []
        self._partial_statements: list[str] = []
        self._partition_read_count = 0
        self._active_counters = list(range(ACTIVE_COUNTER_COUNT))
        self._lock, self._stop_event = threading.Lock(), threading.Event()
        self._executor = ThreadPoolExecutor(len(hosts))
        self._senders: list[Future[None]] = []
        create_keyspace(session, "counters")
        session.execute(
            f"CREATE TABLE {TABLE} (bucket int, id int, total counter, row_marks counter, "
            "partition_marks counter STATIC, PRIMARY KEY (bucket, id))"
        )

    def __enter__(self) -> Self:
        self._senders = [self._executor.submit(self._send_bursts, host) for host in self._hosts]
        return self

    def __exit__(self, *_: object) -> None:
        self._stop_event.set()
        for sender in self._senders:
            sender.result()

    def count_outcomes(self) -> Counter[Outcome]:
        with self._lock:
            return Counter(each.outcome for row in self._increments.values() for each in row)

    def list_violations(self, session: Session, final_time: float = math.inf) -> list[str]:
        """The table must have each increment that was acknowledged before `final_time`."""
        assert self.count_outcomes()[Outcome.OK] > 0 and self._reads and self._partition_read_count
        scanned_rows = scan_at_all(session, f"SELECT {ROW_COLUMNS} FROM {TABLE}")
        rows = [Row(*(value or 0 for value in row)) for row in scanned_rows]
        for bucket in range(PARTITION_COUNT):
            partition = [row for row in rows if row.counter % PARTITION_COUNT == bucket]
            self._check_partition("the final scan", bucket, partition)
        totals = {row.counter: row.total for row in rows}
        reads = self._reads + [
            Read(key, totals.get(key, 0), final_time) for key in self._increments
        ]
        violations = (find_violation(self._increments.get(r.counter, []), r) for r in reads)
        return self._partial_statements[:10] + list(itertools.islice(filter(None, violations), 10))

    def _check_partition(self, source: str, bucket: int, rows: Sequence[Row]) -> None:
        with self._lock:
            self._partition_read_count += 1
            if violation := find_partial_statement(self._increments, bucket, rows):
                self._partial_statements.append(f"{source}: {violation}")

    def _add_increment(self, request: Request, bucket: int) -> str:
        """The caller holds the lock, so that no check sees a part of a batch."""
        row_index = int(ACTIVE_COUNTER_COUNT // PARTITION_COUNT * random.random() ** 3)
        index = row_index * PARTITION_COUNT + bucket
        counter = self._active_counters[index]
        increments = self._increments.setdefault(counter, [])
        assignments = f"total = total + {get_delta(len(increments))}"
        increments.append(request)
        if len(increments) == DIGIT_COUNT:
            self._active_counters[index] += ACTIVE_COUNTER_COUNT
        if random.random() < 0.1:
            assignments += ", row_marks += 1, partition_marks += 1"
        return f"UPDATE {TABLE} SET {assignments} WHERE {format_key(counter)};"

    def _make_write_frame(self, request: Request, stream: int) -> Frame:
        bucket = random.randrange(PARTITION_COUNT)
        with self._lock:
            text = self._add_increment(request, bucket)
            if random.random() < 0.4:
                bucket = random.choice([bucket, random.randrange(PARTITION_COUNT)])
                second_text = self._add_increment(request, bucket)
                text = f"BEGIN COUNTER BATCH {text} {second_text} APPLY BATCH"
        return replace(make_query_frame(text, level="QUORUM"), stream=stream)

    def _send_burst(self, connection: RawConnection) -> None:
        requests = [Request(time.monotonic()) for _ in range(random.choice([1, 4, 16]))]
        frames = [self._make_write_frame(each, stream) for stream, each in enumerate(requests)]
        connection.socket.sendall(b"".join(frame.encode() for frame in frames))
        for _ in requests:
            response = connection.read_frame()
            request = requests[response.stream]
            request.end = time.monotonic()
            request.outcome, request.error = classify_response(response)

    def _read_counter(self, connection: RawConnection) -> None:
        counter, start = random.choice(self._active_counters), time.monotonic()
        # The sum is 0 without a row, so the value always ends the response.
        text = f"SELECT sum(total) FROM {TABLE} WHERE {format_key(counter)}"
        response = connection.exchange_frame(make_query_frame(text, level="QUORUM"))
        if response.opcode == Opcode.RESULT:
            value = int.from_bytes(response.body[-8:], signed=True)
            self._reads.append(Read(counter, value, start, time.monotonic()))

    def _read_partition(self, connection: RawConnection) -> None:
        bucket, level = random.randrange(PARTITION_COUNT), random.choice(["ONE", "ONE", "QUORUM"])
        text = f"SELECT {ROW_COLUMNS} FROM {TABLE} WHERE bucket = {bucket}"
        response = connection.exchange_frame(make_query_frame(text, level=level))
        if response.opcode == Opcode.RESULT:
            self._check_partition(f"a read at {level}", bucket, decode_rows(response))

    def _send_bursts(self, host: str) -> None:
        while not self._stop_event.wait(0.05):
            with suppress(OSError), RawConnection(host, timeout_s=CLIENT_TIMEOUT_S) as connection:
                complete_handshake(connection)
                while not self._stop_event.wait(random.uniform(0, 0.04)):
                    self._send_burst(connection)
                    self._read_counter(connection)
                    self._read_partition(connection)
