"""A recorded load through all members, and the check of which of its requests may fail."""

import itertools
import random
import re
import threading
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass, replace
from functools import partial
from typing import Self

from cassandra.murmur3 import murmur3

from campaign.fleet import Fleet, Interval, Member, Ring
from campaign.requests import ALIAS, COUNTER_TABLE, Counters, exchange_bid, format_table_creation
from faults.client import Exchange, NodeClient, create_table, exchange_pages
from faults.history import Kind, Operation, Outcome, Row
from faults.workload import CLIENT_TIMEOUT_S, OperationSource
from harness.frames import Opcode, RawConnection, make_query_frame

# The other members need this long to notice that a node serves again.
PROPAGATION_DELAY_S = 2
THREAD_COUNT = 12
VALUE_SIZE = 100
BID_USER_COUNT = 10
# The users of the alias are -1 to minus this, so that a refresh copies few rows.
ALIAS_USER_COUNT = 60
# A coordinator forwards increments to a silent replica for at most this long.
DETECTION_DELAY_S = 1
DEFAULT_WEIGHTS = {"table": 45, "alias": 20, "bid": 10, "increment": 17, "counter read": 8}
LOCAL_LEVELS = {"QUORUM": "LOCAL_QUORUM", "ONE": "LOCAL_ONE", "ALL": "ALL"}


@dataclass(frozen=True)
class Failure:
    request_kind: str
    coordinator: Member
    operation: Operation
    users: Sequence[int]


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
    """Sends about `rate` requests per second for the duration of a `with` block.

    With two datacenters, each serves every second user, at the local consistency levels.
    """

    def __init__(
        self, fleet: Fleet, rate: int, weights: Mapping[str, int] = DEFAULT_WEIGHTS
    ) -> None:
        self.history: list[Operation] = []
        # Each lasts from the first attempt of an ALTER ALIAS with a new read table to its success.
        self.alias_switches: list[Interval] = []
        self.counters = Counters()
        self.request_counts: Counter[str] = Counter()
        # Failed increments that a replica may have been executing when it failed.
        self.interrupted_increment_count = 0
        # They get requests only once they have joined, and none after a decommission has begun.
        self.coordinators = list(fleet.members)
        self._fleet = fleet
        self._datacenters = fleet.list_datacenters()
        self._weights = weights
        self._period_s = THREAD_COUNT / rate
        self._source = OperationSource()
        self._failures: list[Failure] = []
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(THREAD_COUNT)
        self._clients: list[Future[None]] = []

    def __enter__(self) -> Self:
        member = self._fleet.members[0]
        execute_query(
            member,
            "CREATE KEYSPACE faults WITH replication = "
            "{'class': 'NetworkTopologyStrategy', 'replication_factor': 3}",
        )
        create_table(member.node.address, replication_factor=3)
        for statement in (
            f"CREATE TABLE {COUNTER_TABLE} (user bigint PRIMARY KEY, total counter)",
            format_table_creation("faults.version0"),
            f"CREATE ALIAS {ALIAS} FOR version0",
        ):
            execute_query(member, statement)
        fetch_missing_tokens(self._fleet)
        self._clients = [self._executor.submit(self._run_client) for _ in range(THREAD_COUNT)]
        return self

    def __exit__(self, *_: object) -> None:
        self._stop_event.set()
        for client in self._clients:
            client.result()

    def read_users(self, max_count: int | None = None) -> None:
        """Reads a sample of the users and counters that were written, or all, at a quorum."""
        keys = list({(each.table, each.user) for each in self.history[:] if each.is_write()})
        keys += [(COUNTER_TABLE, user) for user in self.counters.list_users()]
        keys = random.sample(keys, min(len(keys), max_count or len(keys)))
        for datacenter in self._datacenters:
            member = random.choice(
                [each for each in self._fleet.list_healthy() if each.datacenter == datacenter]
            )
            with closing(NodeClient(member.node.address, CLIENT_TIMEOUT_S)) as client:
                for table, user in keys:
                    if self._localize_user(user, member) == user:
                        self._send_read(
                            client, member, Operation(Kind.READ, user=user, table=table)
                        )

    def take_unexpected_failures(self) -> list[Failure]:
        """Returns the new failures of requests whose coordinator and quorums were healthy."""
        fetch_missing_tokens(self._fleet)
        failures = []
        for failure in reversed([self._failures.pop() for _ in range(len(self._failures))]):
            if overlaps_operation(failure.coordinator.outages, failure.operation) or not all(
                self._has_healthy_quorum(failure, user) for user in failure.users
            ):
                continue
            if self._is_interrupted_increment(failure):
                self.interrupted_increment_count += 1
            else:
                failures.append(failure)
        return failures

    def _find_replicas(self, operation: Operation, user: int) -> set[Member]:
        """During a topology change, these are the old and the new replicas."""
        token = murmur3(user.to_bytes(8, signed=True))
        members = self._fleet.members + self._fleet.former_members
        old_ring = Ring(
            each for each in members if each.join_time <= operation.start <= each.removal_time
        )
        return old_ring.find_replicas(token) | Ring(self._fleet.members).find_replicas(token)

    def _has_healthy_quorum(self, failure: Failure, user: int) -> bool:
        """The racks of the quorum and of the coordinator must all reach each other."""
        operation, coordinator = failure.operation, failure.coordinator
        replicas = self._find_replicas(operation, user)
        if operation.level != "ALL":
            replicas = {each for each in replicas if each.datacenter == coordinator.datacenter}
        racks = {each.rack for each in replicas}
        faulty_racks = {
            each.rack for each in replicas if overlaps_operation(each.outages, operation)
        }
        quorum_size = len(racks) if operation.level == "ALL" else 2
        return any(
            not any(
                overlaps_operation(self._fleet.link_outages[frozenset(link)], operation)
                for link in itertools.combinations({coordinator.rack, *quorum}, 2)
            )
            for quorum in itertools.combinations(racks - faulty_racks, quorum_size)
        )

    def _is_interrupted_increment(self, failure: Failure) -> bool:
        """No coordinator may repeat an increment that a replica may have received.

        A planned stop interrupts none, because the replica drains first.
        """
        operation = failure.operation
        if failure.request_kind != "increment" or operation.outcome != Outcome.UNKNOWN:
            return False
        return any(
            not outage.is_planned
            and operation.start - DETECTION_DELAY_S <= outage.start <= operation.end
            for replica in self._find_replicas(operation, operation.user)
            for outage in replica.outages
            + self._fleet.link_outages[frozenset((replica.rack, failure.coordinator.rack))]
        )

    def _localize_user(self, user: int, member: Member) -> int:
        """Returns the user next to `user` that the datacenter of `member` serves."""
        return user - user % len(self._datacenters) + self._datacenters.index(member.datacenter)

    def _execute_request(
        self,
        request_kind: str,
        client: NodeClient,
        member: Member,
        operation: Operation,
        exchange: Exchange = exchange_pages,
        users: Sequence[int] = (),
    ) -> None:
        if len(self._datacenters) > 1:
            operation.level = LOCAL_LEVELS[operation.level]
        client.execute_operation(operation, exchange)
        self.request_counts[request_kind] += 1
        if operation.outcome != Outcome.OK:
            failure = Failure(request_kind, member, operation, users or [operation.user])
            self._failures.append(failure)

    def _send_operation(self, client: NodeClient, member: Member, operation: Operation) -> None:
        prefix = "alias " if operation.table == ALIAS else ""
        self._execute_request(prefix + operation.kind, client, member, operation)
        self.history.append(operation)

    def _send_read(self, client: NodeClient, member: Member, operation: Operation) -> None:
        if operation.table != COUNTER_TABLE:
            self._send_operation(client, member, operation)
            return
        self._execute_request(
            "counter read", client, member, operation, self.counters.exchange_read
        )

    def _send_bid(self, client: NodeClient, member: Member, generator: random.Random) -> None:
        """A bid is one IN query. The history has it as one read of each user."""
        drawn_users = (self._source.generate_user(generator) for _ in range(BID_USER_COUNT))
        users = list({self._localize_user(user, member) for user in drawn_users})
        bid, rows_by_user = Operation(Kind.READ), {user: list[Row]() for user in users}
        self._execute_request(
            "bid", client, member, bid, partial(exchange_bid, rows_by_user), users
        )
        self.history += [replace(bid, user=user, rows=rows) for user, rows in rows_by_user.items()]

    def _send_request(self, client: NodeClient, member: Member, generator: random.Random) -> None:
        kind = generator.choices(list(self._weights), list(self._weights.values()))[0]
        if kind == "bid":
            self._send_bid(client, member, generator)
        elif kind in ("increment", "counter read"):
            user = self._localize_user(self.counters.draw_user(generator), member)
            operation = Operation(Kind.READ, user=user, table=COUNTER_TABLE)
            if kind == "increment":
                operation.kind = Kind.PUT
                self._execute_request(
                    kind, client, member, operation, self.counters.exchange_increment
                )
            else:
                self._send_read(client, member, operation)
        else:
            operation = self._source.generate_operation(generator, VALUE_SIZE)
            if kind == "alias":
                operation.table, operation.user = ALIAS, -1 - operation.user % ALIAS_USER_COUNT
            operation.user = self._localize_user(operation.user, member)
            self._send_operation(client, member, operation)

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
            self._send_request(clients[key], member, generator)
        for client in clients.values():
            client.close()
