"""Uneven reads, writes and deletes through every node, all recorded."""

import random
import threading
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from typing import Self

from faults.client import NodeClient
from faults.history import FEATURE_COUNT, Kind, Operation, Outcome

CLIENTS_PER_HOST = 4
# Longer than the server's timeout, so that a live node's explicit error is recorded.
CLIENT_TIMEOUT_S = 5
# The frequency of user N is proportional to 1/N.
RECURRING_USER_COUNT = 2000
# These puts go to a user that is never written again, so no later write can hide their loss.
NEW_USER_FRACTION = 0.15
# Timestamps deviate from real time by up to this, so that older writes also arrive later.
MAX_TIMESTAMP_JITTER_US = 20_000


class OperationSource:
    """Generates operations with unique timestamps. Any thread may call it."""

    def __init__(self) -> None:
        self._new_users: list[int] = []
        self._used_timestamps: dict[int, object] = {}

    def generate_user(self, generator: random.Random) -> int:
        return int(RECURRING_USER_COUNT ** generator.random())

    def generate_operation(self, generator: random.Random, value_size: int) -> Operation:
        operation = Operation(
            kind=generator.choices([Kind.READ, Kind.PUT, Kind.DELETE], [55, 38, 7])[0],
            level=generator.choices(["QUORUM", "ONE", "ALL"], [80, 17, 3])[0],
            user=self.generate_user(generator),
        )
        if operation.kind == Kind.PUT or generator.random() < 0.5:
            first = generator.randrange(FEATURE_COUNT)
            last = (
                first if operation.kind == Kind.PUT else generator.randrange(first, FEATURE_COUNT)
            )
            operation.first_feature, operation.last_feature = first, last
        if operation.is_write():
            operation.timestamp = self._generate_timestamp(generator)
        if operation.kind == Kind.PUT:
            operation.value = generator.randbytes(value_size // 2).hex()
            if generator.random() < NEW_USER_FRACTION:
                operation.user = operation.timestamp
                self._new_users.append(operation.user)
        elif operation.kind == Kind.READ:
            operation.limit = generator.choice([1, 2, FEATURE_COUNT])
            operation.page_size = generator.choice([0, 0, 2, 5000])
            if self._new_users and generator.random() < 0.3:
                operation.user = generator.choice(self._new_users)
        return operation

    def _generate_timestamp(self, generator: random.Random) -> int:
        owner = object()
        timestamp = time.time_ns() // 1000 - generator.randrange(MAX_TIMESTAMP_JITTER_US)
        while self._used_timestamps.setdefault(timestamp, owner) is not owner:
            timestamp += 1
        return timestamp


class Workload:
    """Runs for the duration of a `with` block. Each client is bound to one host."""

    def __init__(self, hosts: Sequence[str], value_size: int = 100) -> None:
        self.history: list[Operation] = []
        self._hosts = hosts
        self.value_size = value_size
        self._source = OperationSource()
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(len(hosts) * CLIENTS_PER_HOST)
        self._clients: list[Future[None]] = []

    def __enter__(self) -> Self:
        self._stop_event.clear()
        self._clients = [
            self._executor.submit(self._run_client, host)
            for host in self._hosts
            for _ in range(CLIENTS_PER_HOST)
        ]
        return self

    def __exit__(self, *_: object) -> None:
        self._stop_event.set()
        for client in self._clients:
            client.result()

    def _run_client(self, host: str) -> None:
        generator = random.Random()
        with closing(NodeClient(host, CLIENT_TIMEOUT_S)) as client:
            while not self._stop_event.is_set():
                operation = self._source.generate_operation(generator, self.value_size)
                client.execute_operation(operation)
                self.history.append(operation)
                if operation.outcome != Outcome.OK:
                    self._stop_event.wait(0.005)


def read_all_users(history: Iterable[Operation], host: str, kind: Kind) -> list[Operation]:
    """Reads each user of `history` through `host`: a READ at QUORUM, or a REPLICA_READ."""
    level = "ONE" if kind == Kind.REPLICA_READ else "QUORUM"
    users = {operation.user for operation in history if operation.kind != Kind.OUTAGE}
    reads = [Operation(kind, level=level, user=user) for user in users]

    def execute_reads(first_index: int) -> None:
        with closing(NodeClient(host, CLIENT_TIMEOUT_S)) as client:
            for read in reads[first_index::CLIENTS_PER_HOST]:
                client.execute_operation(read)

    with ThreadPoolExecutor(CLIENTS_PER_HOST) as executor:
        list(executor.map(execute_reads, range(CLIENTS_PER_HOST)))
    return reads
