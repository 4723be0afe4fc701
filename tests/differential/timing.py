"""Times CQL features through scylla-driver, on a small and a large input, on each given server.

usage: PYTHONPATH=tests python -m differential.timing ADDRESS...
Prints the median milliseconds of alternating runs as a Markdown table. Use one-node clusters.
"""

import itertools
import statistics
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

from cassandra.cluster import Cluster, Session
from cassandra.query import BatchStatement, BatchType

RUN_COUNT = 15
# By input size. A JVM compiles a method only after thousands of calls.
WARMUP_COUNTS = {2: 2000, 1000: 20}
TABLE_COUNT = 1000
SCHEMA_WARMUP_COUNT = 3
Operation = Callable[[], object]


@contextmanager
def open_session(address: str) -> Iterator[Session]:
    with Cluster([address], schema_metadata_enabled=False, max_schema_agreement_wait=0) as cluster:
        session = cluster.connect()
        session.default_timeout = 600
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


def make_schema_operations(address: str, session: Session) -> dict[str, Operation]:
    """The first operation creates one table in each run."""
    table_names = (f"features_{index}" for index in itertools.count())
    columns = ", ".join(f"v{index} text" for index in range(8))

    def create_table() -> None:
        session.execute(
            f"CREATE TABLE {next(table_names)} (p int, c int, {columns}, PRIMARY KEY (p, c))"
        )

    def connect_driver() -> None:
        with Cluster([address], control_connection_timeout=120) as cluster:
            cluster.connect()

    def make_query(text: str) -> Operation:
        return lambda: list(session.execute(text))

    return {
        "CREATE TABLE": create_table,
        "Connect and load the schema": connect_driver,
        "DESCRIBE KEYSPACE": make_query("DESCRIBE KEYSPACE timing"),
        "Count system_schema.columns": make_query("SELECT count(*) FROM system_schema.columns"),
        "Unprepared read of one row": make_query("SELECT * FROM features_0 WHERE p = 0 AND c = 0"),
    }


def measure_milliseconds(operation: Operation) -> float:
    start = time.perf_counter()
    operation()
    return 1000 * (time.perf_counter() - start)


def print_rows(operation_sets: list[dict[str, Operation]], warmup_count: int, suffix: str) -> None:
    for name in operation_sets[0]:
        runs = [
            [measure_milliseconds(operations[name]) for operations in operation_sets]
            for _ in range(warmup_count + RUN_COUNT)
        ]
        medians = map(statistics.median, zip(*runs[warmup_count:], strict=True))
        cells = " | ".join(f"{median:.2f}" for median in medians)
        print(f"| {name}{suffix} | {cells} |", flush=True)


def print_table(addresses: list[str], sessions: list[Session]) -> None:
    print(f"| Operation | {' | '.join(addresses)} |\n|---|{'---:|' * len(addresses)}")
    for size, warmup_count in WARMUP_COUNTS.items():
        print_rows([make_operations(session, size) for session in sessions], warmup_count, "")
    operation_sets = list(map(make_schema_operations, addresses, sessions))
    print_rows(operation_sets, SCHEMA_WARMUP_COUNT, ", 20 tables")
    for operations in operation_sets:
        for _ in range(TABLE_COUNT - SCHEMA_WARMUP_COUNT - RUN_COUNT):
            operations["CREATE TABLE"]()
    print_rows(operation_sets, SCHEMA_WARMUP_COUNT, f", {TABLE_COUNT} tables")


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    with ExitStack() as stack:
        print_table(
            sys.argv[1:], [stack.enter_context(open_session(item)) for item in sys.argv[1:]]
        )
