"""Schema changes that discard data, and checked requests through a node that may have missed them.

Each table first gets rows with OLD_VALUE. Once its change is acknowledged or observed, no quorum
read may return that value, and each acknowledged write belongs to the new table or column. Their
creation is refused until the node has saved the DROP, so it is repeated between the requests.
"""

import itertools
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field

from cassandra import ConsistencyLevel, InvalidRequest, Unavailable
from cassandra.cluster import NoHostAvailable, ResponseFuture, Session
from cassandra.protocol import IsBootstrappingErrorMessage, OverloadedErrorMessage, TruncateError
from cassandra.query import BatchStatement, BatchType, SimpleStatement, Statement

from faults.final_scan import scan_at_all
from harness.cluster import LocalCluster, Node, create_keyspace, select_rows

CREATE_TABLE = "CREATE TABLE {table} (key int PRIMARY KEY, value text)"
# TRUNCATE is first, because it may be refused once a replica is marked down.
CHANGES = {
    "truncate": ["TRUNCATE {table}"],
    "recreate": ["DROP TABLE {table}", CREATE_TABLE],
    "readd_column": ["ALTER TABLE {table} DROP value", "ALTER TABLE {table} ADD value text"],
}
WRITE_KINDS = ("write", "prepared_write", "unlogged_batch", "logged_batch")
READ_KINDS = ("read", "prepared_read", "scan")
OLD_VALUE, NEW_VALUE = "old", "new"
OLD_KEYS = range(20)
KEYS_PER_BATCH = 4
REFUSALS = (Unavailable, OverloadedErrorMessage, IsBootstrappingErrorMessage)


@dataclass
class Request:
    kind: str
    # The keys that a write sets. No other request writes them.
    keys: Sequence[int] = ()
    # The values that a read returned, by key.
    values: dict[int, str | None] = field(default_factory=dict)
    error: Exception | None = None
    # The table or column was dropped, and its creation had not succeeded yet.
    precedes_creation: bool = False


def find_violations(requests: Sequence[Request], final_values: dict[int, str | None]) -> list[str]:
    """All `requests` started after the change. `final_values` is the table's content after them."""
    counts: Counter[str] = Counter()
    for request in [*requests, Request("final scan", values=final_values)]:
        stored_count = sum(final_values.get(key) == NEW_VALUE for key in request.keys)
        if OLD_VALUE in request.values.values():
            counts[f"{request.kind} returned dropped data"] += 1
        if request.error is None and stored_count < len(request.keys):
            counts[f"acknowledged {request.kind} is lost"] += 1
        # Each statement is valid both before and after the change.
        if isinstance(request.error, InvalidRequest) and not request.precedes_creation:
            counts[f"{request.kind} is refused as invalid"] += 1
        if isinstance(request.error, REFUSALS) and stored_count > 0:
            counts[f"{request.kind} is applied after {type(request.error).__name__}"] += 1
    return [f"{description} (count: {count})" for description, count in sorted(counts.items())]


class ChangedTable:
    """`session` is bound to a healthy node, and `stale_session` to the one that misses `change`."""

    def __init__(self, session: Session, stale_session: Session, name: str, change: str) -> None:
        self.name, self.change = name, change
        self.requests: list[Request] = []
        self._session, self._stale_session = session, stale_session
        self._pending_creation: str | None = None
        self._new_keys = itertools.count(OLD_KEYS.stop)
        self._insert_text = f"INSERT INTO {name} (key, value) VALUES ({{}}, {{}})"
        self._scan_text = f"SELECT key, value FROM {name}"
        session.execute(CREATE_TABLE.format(table=name))
        for key in OLD_KEYS:
            text = self._insert_text.format(key, repr(OLD_VALUE))
            session.execute(SimpleStatement(text, consistency_level=ConsistencyLevel.ALL))
        self._insert = stale_session.prepare(self._insert_text.format("?", "?"))
        self._select = stale_session.prepare(f"{self._scan_text} WHERE key = ?")
        # This also creates the batch log, and fills the caches.
        batch = BatchStatement(BatchType.LOGGED)
        for key in OLD_KEYS:
            batch.add(self._insert, (key, OLD_VALUE))
            stale_session.execute(self._select, (key,))
        stale_session.execute(batch)

    def apply_change(self) -> bool:
        """Returns False if it is a TRUNCATE that failed and that a quorum read does not observe."""
        removal, *creations = (text.format(table=self.name) for text in CHANGES[self.change])
        try:
            self._session.execute(removal)
        except (Unavailable, TruncateError) as error:
            if self.change != "truncate":
                raise
            row_count = len(select_rows(self._session, self._scan_text))
            is_refused = isinstance(error, Unavailable)
            assert not is_refused or row_count == len(OLD_KEYS), f"{row_count} rows after {error}"
            return row_count == 0
        self._pending_creation = next(iter(creations), None)
        self.try_pending_creation()
        return True

    def try_pending_creation(self) -> None:
        if self._pending_creation is not None:
            with suppress(Unavailable):
                self._session.execute(self._pending_creation)
                self._pending_creation = None

    def start_requests(self) -> Iterator[tuple[Request, ResponseFuture]]:
        """Sends one request of each kind through the stale node."""
        for kind in (*WRITE_KINDS, *READ_KINDS):
            key_count = KEYS_PER_BATCH if kind.endswith("batch") else int(kind in WRITE_KINDS)
            request = Request(kind, list(itertools.islice(self._new_keys, key_count)))
            request.precedes_creation = self._pending_creation is not None
            self.requests.append(request)
            yield request, self._stale_session.execute_async(self._make_statement(request))

    def find_violations(self) -> list[str]:
        violations = find_violations(
            self.requests, dict(scan_at_all(self._session, self._scan_text))
        )
        return [f"{self.change}: {violation}" for violation in violations]

    def _make_statement(self, request: Request) -> Statement:
        old_key = len(self.requests) % len(OLD_KEYS)
        match request.kind:
            case "write":
                return SimpleStatement(self._insert_text.format(request.keys[0], repr(NEW_VALUE)))
            case "prepared_write":
                return self._insert.bind((request.keys[0], NEW_VALUE))
            case "read":
                return SimpleStatement(f"{self._scan_text} WHERE key = {old_key}")
            case "prepared_read":
                return self._select.bind((old_key,))
            case "scan":
                return SimpleStatement(self._scan_text, fetch_size=None)
        is_logged = request.kind == "logged_batch"
        batch = BatchStatement(BatchType.LOGGED if is_logged else BatchType.UNLOGGED)
        for key in request.keys:
            batch.add(self._insert_text.format(key, repr(NEW_VALUE)))
        return batch


class StaleCoordinator:
    """One table in `keyspace` for each kind of change, which `healthy_node` applies."""

    def __init__(
        self, cluster: LocalCluster, keyspace: str, node: Node, healthy_node: Node
    ) -> None:
        session, stale_session = (
            cluster.open_session(each, schema_metadata_enabled=False)
            for each in (healthy_node, node)
        )
        create_keyspace(session, keyspace)
        self._tables = [
            ChangedTable(session, stale_session, f"{keyspace}.{change}_table", change)
            for change in CHANGES
        ]
        self._pending: list[tuple[Request, ResponseFuture]] = []
        # The driver would wait for the stale node after each change.
        session.cluster.max_schema_agreement_wait = 0

    def change_schema(self) -> None:
        self._tables = [table for table in self._tables if table.apply_change()]
        print("  applied changes", [table.change for table in self._tables])

    def start_requests(self) -> None:
        self._pending += [pair for table in self._tables for pair in table.start_requests()]

    def finish_requests(self) -> list[Exception]:
        """Returns the errors."""
        pending, self._pending = self._pending, []
        for request, future in pending:
            try:
                request.values = {row.key: row.value for row in future.result()}
            except NoHostAvailable as error:
                request.error = next(iter(error.errors.values()), error)
            except Exception as error:
                request.error = error
        return [request.error for request, _ in pending if request.error is not None]

    def send_requests(self) -> list[Exception]:
        self.start_requests()
        return self.finish_requests()

    def send_requests_until_successful(self, timeout_s: float = 120) -> None:
        """Repeats after 1 ms, because the node may be stale only for milliseconds."""
        deadline, successful_round_count = time.monotonic() + timeout_s, 0
        while successful_round_count < 10:
            errors = self.send_requests()
            successful_round_count += not errors
            assert time.monotonic() < deadline, f"requests fail after {timeout_s} s: {errors}"
            for table in self._tables:
                table.try_pending_creation()
            time.sleep(0.001)

    def find_violations(self) -> list[str]:
        """Needs all nodes."""
        return [violation for table in self._tables for violation in table.find_violations()]
