"""Refreshes an alias while a stock driver inserts, deletes and reads through it on every node.

Each table is loaded from a QUORUM read of the previous one, and has a row with its version. A read
must return the table of the last successful switch or a later one, every acknowledged insertion,
and no row whose deletion was acknowledged. Late writes are dated before the last acknowledged write
of their row, so they must have no effect.
"""

import itertools
import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager

from cassandra import DriverException, RequestExecutionException
from cassandra.cluster import NoHostAvailable, Session
from cassandra.connection import ConnectionException
from cassandra.protocol import ErrorMessage
from cassandra.query import BatchStatement, BatchType

from harness.cluster import LocalCluster, Node, create_keyspace, wait_until

PARTITION_COUNT = 16
# The clustering key of the row whose value is the version of its table.
VERSION_ITEM = -1
# Insertions pause at this number of rows, so that a read has one page.
MAX_ROW_COUNT = 2000
REQUEST_TIMEOUT_S = 5
REQUEST_ERRORS = (ConnectionException, DriverException, ErrorMessage, NoHostAvailable)

# The fault lasts for the block, and affects the node.
Fault = Callable[[Node], AbstractContextManager[None]]


class AliasRefresh:
    def __init__(self, cluster: LocalCluster, nodes: list[Node], keyspace: str) -> None:
        self.violations: list[str] = []
        self._nodes = nodes
        # A driver would wait for the schema of a stale node.
        self._sessions = {
            node: cluster.open_session(node, max_schema_agreement_wait=0) for node in nodes
        }
        self._lock = threading.Lock()
        self._items = itertools.count()
        self._timestamps: dict[int, int] = {}  # Of the insertion of each item.
        self._present_items: set[int] = set()
        self._deleted_items: set[int] = set()
        # What the started changes select. Those before the index are no longer allowed.
        self._selected_versions = [0]
        self._confirmed_index = 0
        self._success_counts: Counter[tuple[Node, str]] = Counter()
        self._version = 0
        self._load_timestamp = time.time_ns() // 1000
        session = self._sessions[nodes[0]]
        create_keyspace(session, keyspace)
        for other_session in self._sessions.values():
            other_session.set_keyspace(keyspace)
        self._create_table(session, 0)
        self._load_table(session, 0, [])
        session.execute("CREATE ALIAS current FOR version0")

    @contextmanager
    def run_traffic(self) -> Iterator[None]:
        is_stopping = threading.Event()
        with ThreadPoolExecutor(2 * len(self._nodes)) as executor:
            clients = [
                executor.submit(self._run_client, node, is_stopping) for node in self._nodes * 2
            ]
            try:
                self._wait_for_requests(self._nodes)
                yield
            finally:
                is_stopping.set()
        for client in clients:
            client.result()

    def refresh_alias(self, fault: Fault) -> None:
        """Loads a new version, switches to it, back and to it again, and drops the old one."""
        old, new = self._version, self._version + 1
        self._create_table(self._sessions[self._nodes[0]], new)
        for read_version, other_version in ((old, new), (new, old), (old, new), (new, old)):
            with self._inject_fault(fault) as session:
                self._alter_alias(session, read_version, f" ALSO WRITE version{other_version}")
                if self._version == old:
                    rows = session.execute(f"SELECT key, item, value FROM version{old}")
                    self._load_table(session, new, [tuple(row) for row in rows])
                    self._version = new
        with self._inject_fault(fault) as session:
            self._alter_alias(session, new, "")
            repeat_statement(session, f"DROP TABLE IF EXISTS version{old}")

    @contextmanager
    def _inject_fault(self, fault: Fault) -> Iterator[Session]:
        node, *others = random.sample(self._nodes, len(self._nodes))
        with fault(node):
            yield self._sessions[others[0]]
            self._wait_for_requests(others)
        self._wait_for_requests(self._nodes)

    def _wait_for_requests(self, nodes: list[Node]) -> None:
        keys = list(itertools.product(nodes, ("read", "write")))
        min_counts = {key: self._success_counts[key] + 20 for key in keys}
        wait_until(
            lambda: all(self._success_counts[key] >= min_counts[key] for key in keys),
            f"nodes {[node.number for node in nodes]} serve reads and writes through the alias",
        )

    def _create_table(self, session: Session, version: int) -> None:
        """Every second table has other column ids."""
        table, other_column = f"version{version}", "other int, " * (version % 2)
        columns = f"key int, item int, value int, {other_column}PRIMARY KEY (key, item)"
        repeat_statement(session, f"CREATE TABLE IF NOT EXISTS {table} ({columns})")
        repeat_statement(session, f"ALTER TABLE {table} ADD IF NOT EXISTS other int")

    def _load_table(self, session: Session, version: int, rows: list[tuple[int, ...]]) -> None:
        insert = session.prepare(
            f"INSERT INTO version{version} (key, item, value) VALUES (?, ?, ?) "
            f"USING TIMESTAMP {self._load_timestamp}"
        )
        for key in range(PARTITION_COUNT):
            batch = BatchStatement(BatchType.UNLOGGED).add(insert, (key, VERSION_ITEM, version))
            for row in rows:
                if row[0] == key and row[1] != VERSION_ITEM:
                    batch.add(insert, row)
            repeat_statement(session, batch)

    def _alter_alias(self, session: Session, read_version: int, suffix: str) -> None:
        self._selected_versions.append(read_version)
        repeat_statement(session, f"ALTER ALIAS current FOR version{read_version}{suffix}")
        self._confirmed_index = len(self._selected_versions) - 1

    def _run_client(self, node: Node, is_stopping: threading.Event) -> None:
        session = self._sessions[node]
        insert, delete, lookup, multi_lookup = map(
            session.prepare,
            (
                "INSERT INTO current (key, item, value) VALUES (?, ?, ?) USING TIMESTAMP ?",
                "DELETE FROM current USING TIMESTAMP ? WHERE key = ? AND item = ?",
                "SELECT key, item, value FROM current WHERE key = ?",
                "SELECT key, item, value FROM current WHERE key IN ?",
            ),
        )

        def insert_rows() -> None:
            items = [next(self._items) for _ in range(random.choice((1, 2)))]
            timestamp = max(time.time_ns() // 1000, self._load_timestamp + 2)
            rows = [(item % PARTITION_COUNT, item, item, timestamp) for item in items]
            if len(rows) == 1:
                session.execute(insert, rows[0], timeout=REQUEST_TIMEOUT_S)
            else:
                batch = BatchStatement(random.choice((BatchType.LOGGED, BatchType.UNLOGGED)))
                batch.add(insert, rows[0]).add(insert, rows[1])
                session.execute(batch, timeout=REQUEST_TIMEOUT_S)
            with self._lock:
                self._timestamps.update(dict.fromkeys(items, timestamp))
                self._present_items.update(items)

        def delete_row() -> None:
            with self._lock:
                item = self._present_items.pop()
            timestamp = max(time.time_ns() // 1000, self._timestamps[item] + 1)
            values = (timestamp, item % PARTITION_COUNT, item)
            session.execute(delete, values, timeout=REQUEST_TIMEOUT_S)
            with self._lock:
                self._deleted_items.add(item)

        def send_late_write() -> None:
            with self._lock:
                item, timestamp = random.choice(list(self._timestamps.items()))
                is_deleted = item in self._deleted_items
            key = item % PARTITION_COUNT
            statement, values = random.choice(
                (
                    (insert, (key, item, item if is_deleted else -1, timestamp - 1)),
                    (delete, (timestamp - 1, key, item)),
                )
            )
            session.execute(statement, values, timeout=REQUEST_TIMEOUT_S)

        def read_rows() -> None:
            keys = random.sample(range(PARTITION_COUNT), random.choice((1, 3)))
            with self._lock:
                present_items, deleted_items = set(self._present_items), set(self._deleted_items)
            first_index = self._confirmed_index
            statement, value = (lookup, keys[0]) if len(keys) == 1 else (multi_lookup, keys)
            rows = list(session.execute(statement, [value], timeout=REQUEST_TIMEOUT_S))
            with self._lock:
                present_items &= self._present_items
            versions = [row.value for row in rows if row.item == VERSION_ITEM]
            items = {row.item for row in rows if row.value == row.item}
            expected_items = {item for item in present_items if item % PARTITION_COUNT in keys}
            prefix = f"a read of versions {versions} through node {node.number}"
            allowed_versions = self._selected_versions[first_index:]
            if not any(versions == [version] * len(keys) for version in allowed_versions):
                self.violations.append(f"{prefix} must have one of {allowed_versions}")
            if expected_items - items:
                self.violations.append(f"{prefix} lacks {expected_items - items}")
            if items & deleted_items:
                self.violations.append(f"{prefix} has the deleted {items & deleted_items}")

        while not is_stopping.is_set():
            row_count = len(self._present_items)
            is_deletion = row_count > MAX_ROW_COUNT or (row_count > 100 and random.random() < 0.3)
            requests = [("read", read_rows), ("write", delete_row if is_deletion else insert_rows)]
            if self._timestamps:
                requests.append(("late write", send_late_write))
            kind, send_request = random.choice(requests)
            try:
                send_request()
                self._success_counts[node, kind] += 1
            except REQUEST_ERRORS:
                time.sleep(0.01)


def repeat_statement(session: Session, statement: object) -> None:
    def execute_statement() -> bool:
        try:
            session.execute(statement)
        except (RequestExecutionException, ErrorMessage, NoHostAvailable) as error:
            print(f"  repeating {statement} after: {error}")
            return False
        return True

    wait_until(execute_statement, f"{statement} succeeds")
