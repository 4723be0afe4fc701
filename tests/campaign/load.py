"""A recorded load through all members, and the check of which of its requests may fail."""

import random
import re
import threading
from collections.abc import Iterable
from contextlib import closing
from typing import Self

from cassandra.murmur3 import murmur3

from campaign.fleet import Fleet, Interval, Member, Ring
from faults.client import NodeClient, create_table
from faults.history import Kind, Operation, Outcome
from faults.workload import CLIENT_TIMEOUT_S, OperationSource
from harness.frames import Opcode, RawConnection, make_query_frame

# The other members need this long to notice that a node serves again.
PROPAGATION_DELAY_S = 2
THREAD_COUNT = 12
VALUE_SIZE = 100


def execute_query(member: Member, text: str) -> bytes:
    """Returns the body of the result."""
    with RawConnection(member.node.address) as connection:
        connection.send_startup(Opcode.READY)
        response = connection.exchange_frame(make_query_frame(text))
    assert response.opcode == Opcode.RESULT, f"{text} through {member}: {response}"
    return response.body


def fetch_missing_tokens(fleet: Fleet) -> None:
    for member in fleet.list_healthy():
        if not member.tokens:
            body = execute_query(member, "SELECT tokens FROM system.local")
            member.tokens = [int(token) for token in re.findall(rb"-?\d{6,}", body)]


def overlaps_operation(intervals: Iterable[Interval], operation: Operation) -> bool:
    return any(
        interval.start <= operation.end and operation.start <= interval.end + PROPAGATION_DELAY_S
        for interval in intervals
    )


class Load:
    """Sends about `rate` requests per second for the duration of a `with` block."""

    def __init__(self, fleet: Fleet, rate: int) -> None:
        self.history: list[Operation] = []
        # They get requests only once they have joined, and none after a decommission has begun.
        self.coordinators = list(fleet.members)
        self._fleet = fleet
        self._period_s = THREAD_COUNT / rate
        self._source = OperationSource()
        self._failures: list[tuple[Member, Operation]] = []
        self._stop_event = threading.Event()
        self._threads = [threading.Thread(target=self._run_client) for _ in range(THREAD_COUNT)]

    def __enter__(self) -> Self:
        execute_query(
            self._fleet.members[0],
            "CREATE KEYSPACE faults WITH replication = "
            "{'class': 'NetworkTopologyStrategy', 'replication_factor': 3}",
        )
        create_table(self._fleet.members[0].node.address, replication_factor=3)
        fetch_missing_tokens(self._fleet)
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop_event.set()
        for thread in self._threads:
            thread.join()

    def read_users(self, max_count: int | None = None) -> None:
        """Reads a sample of the users that were written, or all, at QUORUM."""
        users = list({operation.user for operation in self.history[:] if operation.is_write()})
        coordinator = random.choice(self._fleet.list_healthy())
        with closing(NodeClient(coordinator.node.address, CLIENT_TIMEOUT_S)) as client:
            for user in random.sample(users, min(len(users), max_count or len(users))):
                self._execute_operation(client, coordinator, Operation(Kind.READ, user=user))

    def take_unexpected_failures(self) -> list[Operation]:
        """Returns the new failures of requests whose coordinator and quorum were healthy."""
        fetch_missing_tokens(self._fleet)
        failures = [self._failures.pop() for _ in range(len(self._failures))]
        return [
            operation
            for coordinator, operation in reversed(failures)
            if not overlaps_operation(coordinator.outages, operation)
            and self._count_faulty_replicas(operation) <= (0 if operation.level == "ALL" else 1)
        ]

    def _count_faulty_replicas(self, operation: Operation) -> int:
        """During a topology change, the old and the new replicas count together."""
        token = murmur3(operation.user.to_bytes(8))
        members = self._fleet.members + self._fleet.former_members
        old_ring = Ring(
            each for each in members if each.join_time <= operation.start <= each.removal_time
        )
        replicas = old_ring.find_replicas(token) | Ring(self._fleet.members).find_replicas(token)
        return sum(overlaps_operation(replica.outages, operation) for replica in replicas)

    def _execute_operation(self, client: NodeClient, member: Member, operation: Operation) -> None:
        client.execute_operation(operation)
        self.history.append(operation)
        if operation.outcome != Outcome.OK:
            self._failures.append((member, operation))

    def _run_client(self) -> None:
        generator = random.Random()
        clients: dict[tuple[Member, int], NodeClient] = {}
        while not self._stop_event.wait(generator.expovariate(1 / self._period_s)):
            member = generator.choice(self.coordinators[:])
            # A few requests go to a faulty node, to check its answers. They may block the thread.
            if member.is_in_outage() and generator.random() > 0.05:
                continue
            # A connection does not outlive an outage.
            key = (member, 2 * len(member.outages) - member.is_in_outage())
            if key not in clients:
                for old_key in [other for other in clients if other[0] is member]:
                    clients.pop(old_key).close()
                clients[key] = NodeClient(member.node.address, CLIENT_TIMEOUT_S)
            operation = self._source.generate_operation(generator, VALUE_SIZE)
            self._execute_operation(clients[key], member, operation)
        for client in clients.values():
            client.close()
