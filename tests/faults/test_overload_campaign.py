"""Every kind of request at three times the cluster's capacity, beside faults.

WIDECORE_OVERLOAD_SEED selects the requests and the faults, WIDECORE_OVERLOAD_ROUNDS sets how often
each fault occurs, and WIDECORE_OVERLOAD_MEMORY_MIB sets memory_per_core and the size of the data.
The kernel's record of the peak resident memory shows whether a hard limit would have been reached.
"""

import asyncio
import itertools
import os
import random
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext

import pytest

from faults.overload import (
    COUNTER_PARTITION_COUNT,
    MEMORY_MIB,
    Client,
    RequestKind,
    create_request_kinds,
    create_schema,
    fill_row_cache,
    load_data,
)
from harness.cluster import ClusterOptions, LocalCluster, Node, wait_until
from harness.frames import Opcode, RawConnection, make_query_frame
from harness.memory import assert_memory_promise, check_peak_memory
from harness.queries import connect_to_core
from scenarios.throttling import throttle_link

SEED = int(os.environ.get("WIDECORE_OVERLOAD_SEED", "1"))
ROUND_COUNT = int(os.environ.get("WIDECORE_OVERLOAD_ROUNDS", "1"))
OVERLOAD_FACTOR = 3
PHASE_DURATION_S = 4
# With this many requests on each connection, the nodes are busy and reject nothing.
SATURATING_DEPTH = 8
RESPONSE_TIMEOUT_S = 600
SLOW_LINK_MEGABITS_PER_SECOND = 50


@contextmanager
def pause_node(node: Node) -> Iterator[None]:
    node.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        node.send_signal(signal.SIGCONT)


FAULTS: dict[str, Callable[[Node], AbstractContextManager[None]]] = {
    "no fault": lambda _: nullcontext(),
    "pause": pause_node,
    "slow link": lambda node: throttle_link(node, SLOW_LINK_MEGABITS_PER_SECOND),
}


def inject_faults(schedule: list[tuple[str, Node]]) -> None:
    for name, node in schedule:
        print(f"{name} on node {node.number}")
        with FAULTS[name](node):
            time.sleep(PHASE_DURATION_S)


async def run_overload(clients: list[Client], schedule: list[tuple[str, Node]]) -> None:
    """Measures the rate of each client at saturation, and then offers a multiple of it."""
    duration_s = PHASE_DURATION_S * len(schedule)
    async with asyncio.timeout(duration_s + RESPONSE_TIMEOUT_S):
        await asyncio.gather(
            *(client.run_load(PHASE_DURATION_S, 1e9, SATURATING_DEPTH) for client in clients)
        )
        # A slow reader has not waited for its responses.
        rates = [max(each.response_count, SATURATING_DEPTH) / PHASE_DURATION_S for each in clients]
        print(f"capacity: {sum(rates):.0f} requests/s")
        await asyncio.gather(
            asyncio.to_thread(inject_faults, schedule),
            *(
                client.run_load(duration_s, OVERLOAD_FACTOR * rate, client.kind.max_in_flight)
                for client, rate in zip(clients, rates, strict=True)
            ),
        )


def wait_for_recovery(node: Node, kind: RequestKind, numbers: Iterator[int]) -> None:
    with connect_to_core(node) as connection:

        def try_request() -> bool:
            number = next(numbers)
            kind.record_response(number, connection.exchange_frame(kind.make_frame(number)))
            return number in kind.succeeded

        wait_until(try_request, f"node {node.number} serves '{kind.name}'", timeout_s=180)


def select_numbers(connection: RawConnection, query: str) -> list[int]:
    """`query` selects one bigint column. A null is 0."""
    frame = make_query_frame(query, level="ALL")
    responses = []

    def try_query() -> bool:
        responses.append(connection.exchange_frame(frame))
        return responses[-1].opcode == Opcode.RESULT

    wait_until(try_query, f"{query[:80]} succeeds", timeout_s=180)
    body = responses[-1].body
    offset = 12  # The kind of the result, its flags and its column count.
    for _ in ("keyspace", "table", "column"):
        offset += 2 + int.from_bytes(body[offset : offset + 2])
    offset += 2 + 4  # The column's type and the row count.
    numbers = []
    while offset < len(body):
        size = max(int.from_bytes(body[offset : offset + 4], signed=True), 0)
        numbers.append(int.from_bytes(body[offset + 4 : offset + 4 + size], signed=True))
        offset += 4 + size
    return numbers


def find_stored_numbers(connection: RawConnection, numbers: set[int]) -> set[int]:
    stored: set[int] = set()
    remaining = iter(numbers)
    while window := ",".join(map(str, itertools.islice(remaining, 100))):
        stored.update(
            select_numbers(connection, f"SELECT k FROM ks.written WHERE k IN ({window}) AND c = 0")
        )
    return stored


def check_increments(connection: RawConnection, kind: RequestKind) -> None:
    column = kind.name.removeprefix("increment ")
    for key in range(COUNTER_PARTITION_COUNT):
        query = f"SELECT {column} FROM ks.counters WHERE k = {key} AND c = 0"
        succeeded_count, unknown_count = (
            sum(number % COUNTER_PARTITION_COUNT == key for number in numbers)
            for numbers in (kind.succeeded, kind.unknown)
        )
        total = sum(select_numbers(connection, query))
        assert succeeded_count <= total <= succeeded_count + unknown_count, (kind.name, key)


def run_campaign(nodes: list[Node]) -> None:
    """Checks everything but the peak memory."""
    generator = random.Random(SEED)
    create_schema(nodes[0])
    load_data(nodes[0], generator)
    fill_row_cache(nodes[0])
    kinds = create_request_kinds(nodes, generator)
    numbers = itertools.count(1)
    schedule = [(name, generator.choice(nodes)) for name in list(FAULTS) * ROUND_COUNT]
    generator.shuffle(schedule)

    clients = [Client(node, kind, numbers) for node in nodes for kind in kinds]
    asyncio.run(run_overload(clients, schedule))
    assert all(node.is_running() for node in nodes)
    end_time = time.monotonic()
    for client in clients:
        wait_for_recovery(client.node, client.kind, numbers)
    print(f"every node has served every kind after {time.monotonic() - end_time:.1f} s")
    for kind in kinds:
        print(
            f"{kind.name}: {len(kind.succeeded)} succeeded, {len(kind.refused)} refused, "
            f"{len(kind.unknown)} with an unknown outcome"
        )
    assert {kind.name: kind.errors for kind in kinds if kind.errors} == {}

    with connect_to_core(nodes[0]) as connection:
        for kind in kinds:
            if kind.name.startswith("increment"):
                check_increments(connection, kind)
            elif "write" in kind.name:
                stored = find_stored_numbers(connection, kind.succeeded | kind.refused)
                assert stored == kind.succeeded, kind.name


@pytest.mark.usefixtures("private_namespaces")
def test_requests_stay_within_the_memory_limit_and_refusals_apply_nothing(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    """The allocator's unused memory fits beside storage with this share."""
    settings = {"storage_memory_percent": 50}
    nodes = start_cluster(ClusterOptions(3, 1, f"{MEMORY_MIB}M", settings)).nodes
    run_campaign(nodes)
    for node in nodes:
        check_peak_memory(node)


@pytest.mark.usefixtures("private_namespaces")
def test_overload_beside_the_default_cache_stays_within_the_memory_limit(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    nodes = start_cluster(ClusterOptions(3, 1, "128M")).nodes
    run_campaign(nodes)
    for node in nodes:
        assert_memory_promise(node)
