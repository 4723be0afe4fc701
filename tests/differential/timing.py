"""Times CQL features through scylla-driver, on a small and a large input, on each given server.

usage: PYTHONPATH=tests python -m differential.timing ADDRESS...
Prints the median milliseconds of alternating runs as a Markdown table. Use one-node clusters.
"""

import statistics
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

from cassandra.cluster import Cluster, Session
from cassandra.query import BatchStatement, BatchType

WARMUP_COUNT = 20
RUN_COUNT = 15
Operation = Callable[[], object]


@contextmanager
def open_session(address: str) -> Iterator[Session]:
    with Cluster([address], schema_metadata_enabled=False) as cluster:
        session = cluster.connect()
        session.default_timeout = 120
        session.execute(
            "CREATE KEYSPACE timing WITH replication = "
            "{'class': 'SimpleStrategy', 'replication_factor': 1}"
        )
        session.set_keyspace("timing")
        try:
            yield session
        finally:
            session.execute("DROP KEYSPACE timing")


def make_operations(session: Session, size: int) -> dict[str, Operation]:
    """Reads follow the writes that create their rows."""
    rows, maps = f"rows_{size}", f"maps_{size}"
    session.execute(f"CREATE TABLE {rows} (p int, c int, v text, PRIMARY KEY (p, c))")
    session.execute(f"CREATE TABLE {maps} (p int PRIMARY KEY, m map<int, int>)")
    insert = session.prepare(f"INSERT INTO {rows} (p, c, v) VALUES (?, ?, 'value')")
    keys = list(range(1, size + 1))

    def make_batch(batch_type: BatchType, primary_keys: list[tuple[int, int]]) -> Operation:
        batch = BatchStatement(batch_type)
        for primary_key in primary_keys:
            batch.add(insert, primary_key)
        return partial(session.execute, batch)

    def make_query(text: str, *values: object) -> Operation:
        bound = session.prepare(text).bind(values)
        return lambda: list(session.execute(bound))

    literal_query = f"SELECT v FROM {rows} WHERE p = 0 AND c IN ({', '.join(map(str, keys))})"
    elements = dict.fromkeys(range(10 * size), 1)
    return {
        f"Batch of {size} rows, one partition": make_batch(
            BatchType.LOGGED, [(0, c) for c in keys]
        ),
        f"Unlogged batch of {size} partitions": make_batch(
            BatchType.UNLOGGED, [(p, 0) for p in keys]
        ),
        f"Logged batch of {size} partitions": make_batch(BatchType.LOGGED, [(p, 0) for p in keys]),
        f"IN with {size} partitions": make_query(f"SELECT v FROM {rows} WHERE p IN ?", keys),
        f"Unprepared IN with {size} rows": lambda: list(session.execute(literal_query)),
        f"Reversed read of {size} rows": make_query(
            f"SELECT v FROM {rows} WHERE p = 0 ORDER BY c DESC"
        ),
        f"Scan of {2 * size} rows": make_query(f"SELECT v FROM {rows}"),
        f"count(*) of {2 * size} rows": make_query(f"SELECT count(*) FROM {rows}"),
        f"JSON of {size} rows": make_query(f"SELECT JSON * FROM {rows} WHERE p = 0"),
        f"Write of a map of {10 * size}": make_query(
            f"UPDATE {maps} SET m = ? WHERE p = 0", elements
        ),
        f"Size of a map of {10 * size}": make_query(
            f"SELECT collection_count(m) FROM {maps} WHERE p = 0"
        ),
    }


def measure_milliseconds(operation: Operation) -> float:
    start = time.perf_counter()
    operation()
    return 1000 * (time.perf_counter() - start)


def print_table(addresses: list[str], sessions: list[Session]) -> None:
    print(f"| Operation | {' | '.join(addresses)} |\n|---|{'---:|' * len(addresses)}")
    for size in (2, 1000):
        operation_sets = [make_operations(session, size) for session in sessions]
        for name in operation_sets[0]:
            runs = [
                [measure_milliseconds(operations[name]) for operations in operation_sets]
                for _ in range(WARMUP_COUNT + RUN_COUNT)
            ]
            medians = map(statistics.median, zip(*runs[WARMUP_COUNT:], strict=True))
            print(f"| {name} | {' | '.join(f'{median:.2f}' for median in medians)} |", flush=True)


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    with ExitStack() as stack:
        print_table(
            sys.argv[1:], [stack.enter_context(open_session(item)) for item in sys.argv[1:]]
        )
