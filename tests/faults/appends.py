"""Checks what each error code promises about batches, large values, list appends and floods.

Each request appends one element to lists that no other request writes, and nothing is deleted. So
a final read at ALL shows every part that was ever applied, and how often.
"""

import itertools
import random
import struct
import threading
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from enum import StrEnum
from typing import Self

from cassandra.cluster import Session

from faults.client import classify_response, complete_handshake
from faults.final_scan import scan_at_all
from faults.history import Outcome
from harness.cluster import Node, create_keyspace
from harness.frames import (
    CONSISTENCY_CODES,
    Frame,
    Opcode,
    RawConnection,
    encode_bytes,
    encode_values,
)

CREATE_TABLE = (
    "CREATE TABLE parts"
    " (key bigint, number int, marks list<int>, payloads list<blob>, PRIMARY KEY (key, number))"
)
APPEND = (
    b"UPDATE appends.parts SET marks = marks + [1], payloads = payloads + [?]"
    b" WHERE key = ? AND number = ?"
)
HOT_KEY = -1
# With 128M per core, this is below the limit of a frame and above that of a partition.
OVERSIZED_PAYLOAD_SIZE = 3_000_000
CLIENT_TIMEOUT_S = 15
COMPLETION_TIMEOUT_S = 120


class Shape(StrEnum):
    SMALL = "small"
    LARGE_VALUE = "large value"
    LARGE_BATCH = "large batch"
    # The first part is in the hot partition.
    HOT = "hot"
    # The last part must be refused as Invalid.
    OVERSIZED = "oversized"
    # The last part must be refused as Unprepared.
    UNPREPARED = "unprepared"


@dataclass(frozen=True)
class Burst:
    """Requests that a client sends without waiting for a response."""

    weight: int
    request_count: int
    part_counts: Sequence[int]
    payload_size: int = 10
    # The prefix of an error that only this shape may get.
    expected_error: str | None = None


BURSTS = {
    Shape.SMALL: Burst(200, request_count=4, part_counts=[1, 2, 4]),
    Shape.LARGE_VALUE: Burst(1, request_count=100, part_counts=[1], payload_size=100_000),
    Shape.LARGE_BATCH: Burst(1, request_count=4, part_counts=[100], payload_size=30_000),
    Shape.HOT: Burst(1, request_count=3000, part_counts=[1, 2]),
    Shape.OVERSIZED: Burst(4, request_count=1, part_counts=[8], expected_error="0x2200"),
    Shape.UNPREPARED: Burst(4, request_count=1, part_counts=[8], expected_error="0x2500"),
}


@dataclass
class Request:
    number: int
    shape: Shape
    part_count: int
    is_logged: bool
    outcome: Outcome = Outcome.UNKNOWN
    error: str = ""

    def encode_batch(self, stream: int) -> bytes:
        body = struct.pack(">BH", 0 if self.is_logged else 1, self.part_count)
        body += b"".join(map(self._encode_part, range(self.part_count)))
        body += struct.pack(">HB", CONSISTENCY_CODES["QUORUM"], 0)
        return Frame(Opcode.BATCH, body, stream).encode()

    def record_response(self, response: Frame) -> None:
        self.outcome, self.error = classify_response(response)
        if self.error[:6] == BURSTS[self.shape].expected_error:
            self.outcome = Outcome.REFUSED

    def _encode_part(self, index: int) -> bytes:
        last_shape = self.shape if index == self.part_count - 1 else None
        if last_shape == Shape.UNPREPARED:
            return struct.pack(">BH16x", 1, 16) + encode_values([])  # An id of 16 zero bytes.
        is_oversized = last_shape == Shape.OVERSIZED
        payload = bytes(OVERSIZED_PAYLOAD_SIZE if is_oversized else BURSTS[self.shape].payload_size)
        key = HOT_KEY if (self.shape, index) == (Shape.HOT, 0) else self.number << 16 | index
        values = [payload, key.to_bytes(8, signed=True), self.number.to_bytes(4)]
        return b"\0" + encode_bytes(APPEND) + encode_values(values)


def find_violation(request: Request, mark_counts: Sequence[int]) -> str | None:
    """`mark_counts` has the length of the list of each stored part of `request`."""
    is_complete = len(mark_counts) == request.part_count
    if request.outcome == Outcome.UNEXPECTED:
        return "has an unexpected error"
    if any(count != 1 for count in mark_counts):
        return "is not appended exactly once"
    if request.outcome == Outcome.REFUSED:
        return "is refused but visible" if mark_counts else None
    if request.outcome == Outcome.OK and not is_complete:
        return "is acknowledged but incomplete"
    if request.outcome == Outcome.DEFERRED and not is_complete:
        return "has write type BATCH but is incomplete"
    if request.is_logged and mark_counts and not is_complete:
        return "is a logged batch but partial"
    return None


def find_violations(requests: Sequence[Request], parts: Mapping[int, Sequence[int]]) -> list[str]:
    """`parts` has the mark counts by request number. Returns one line for each kind."""
    requests_by_kind: dict[str, list[Request]] = {}
    for request in requests:
        if violation := find_violation(request, parts.get(request.number, [])):
            kind = f"a request ({request.shape}, {request.error[:6] or 'no error'}) {violation}"
            requests_by_kind.setdefault(kind, []).append(request)
    return [f"{kind}: {len(each)} like {each[0]}" for kind, each in requests_by_kind.items()]


class AppendLoad:
    """Sends bursts through each of `nodes` for the duration of a `with` block."""

    def __init__(self, session: Session, nodes: Sequence[Node]) -> None:
        self.requests: list[Request] = []
        self._session, self._nodes = session, nodes
        self._numbers = itertools.count()
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(2 * len(nodes))
        self._senders: list[Future[None]] = []
        create_keyspace(session, "appends")
        session.execute(CREATE_TABLE)

    def __enter__(self) -> Self:
        self._senders = [self._executor.submit(self._send_bursts, n) for n in [*self._nodes] * 2]
        return self

    def __exit__(self, *_: object) -> None:
        self._stop_event.set()
        for sender in self._senders:
            sender.result()

    def send_burst(self, node: Node, shape: Shape) -> list[Request]:
        """Returns no request if `node` accepts no connection."""
        burst, requests = BURSTS[shape], []
        with suppress(OSError), RawConnection(node.address, timeout_s=CLIENT_TIMEOUT_S) as client:
            complete_handshake(client)
            for number in itertools.islice(self._numbers, burst.request_count):
                part_count = random.choice(burst.part_counts)
                # The record of a large logged batch would exceed the limit of a partition.
                is_logged = shape != Shape.LARGE_BATCH and random.random() < 0.5
                requests.append(Request(number, shape, part_count, is_logged))
            frames = (request.encode_batch(stream) for stream, request in enumerate(requests))
            client.socket.sendall(b"".join(frames))
            for _ in requests:
                response = client.read_frame()
                requests[response.stream].record_response(response)
        self.requests += requests
        return requests

    def count_outcomes(self) -> Counter[str]:
        return Counter(f"{each.outcome} {each.error[:6]}".strip() for each in self.requests)

    def wait_for_violations(self) -> list[str]:
        """Returns those that remain once the batch log has had time to complete its batches."""
        assert any(request.outcome == Outcome.OK for request in self.requests)
        deadline = time.monotonic() + COMPLETION_TIMEOUT_S
        while True:
            violations = find_violations(self.requests, self._read_parts())
            may_change = any("incomplete" in each or "partial" in each for each in violations)
            if not may_change or time.monotonic() > deadline:
                return violations
            time.sleep(1)

    def _read_parts(self) -> dict[int, list[int]]:
        parts: dict[int, list[int]] = {}
        for number, marks in scan_at_all(self._session, "SELECT number, marks FROM parts"):
            parts.setdefault(number, []).append(len(marks or []))
        return parts

    def _send_bursts(self, node: Node) -> None:
        weights = [burst.weight for burst in BURSTS.values()]
        while not self._stop_event.wait(random.uniform(0, 0.1)):
            self.send_burst(node, random.choices(list(BURSTS), weights)[0])
