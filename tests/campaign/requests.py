"""The requests of the load that faults.client lacks: bids, increments and counter reads."""

import random
import threading
import time
from collections import defaultdict

from faults.client import classify_response, decode_cells, decode_row
from faults.counters import DIGIT_COUNT, Read, Request, find_violation, get_delta
from faults.history import Operation, Outcome, Row
from harness.frames import Opcode, RawConnection, make_query_frame

ALIAS = "faults.current"
COUNTER_TABLE = "faults.totals"
ACTIVE_COUNTER_COUNT = 200
ROW_COLUMNS = "user, feature, value, writetime(value)"


def format_table_creation(table: str) -> str:
    columns = "user bigint, feature int, value text, PRIMARY KEY (user, feature)"
    return f"CREATE TABLE IF NOT EXISTS {table} ({columns})"


def exchange_bid(
    rows_by_user: dict[int, list[Row]], connection: RawConnection, operation: Operation
) -> tuple[Outcome, str]:
    """Reads the keys of `rows_by_user` in one request, and fills in their rows."""
    users = ", ".join(map(str, rows_by_user))
    text = f"SELECT {ROW_COLUMNS} FROM {operation.table} WHERE user IN ({users})"
    response = connection.exchange_frame(make_query_frame(text, level=operation.level))
    if response.opcode == Opcode.RESULT:
        for user, *cells in decode_cells(response, 4)[0]:
            rows_by_user[int.from_bytes(user, signed=True)].append(decode_row(*cells))
    return classify_response(response)


class Counters:
    """One counter for each user, with the deltas of faults.counters. Any thread may call it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._increments: dict[int, list[Operation]] = defaultdict(list)
        self._reads: list[Read] = []
        self._first_active_user = 0

    def list_users(self) -> list[int]:
        with self._lock:
            return list(self._increments)

    def draw_user(self, generator: random.Random) -> int:
        return self._first_active_user + generator.randrange(ACTIVE_COUNTER_COUNT)

    def exchange_increment(
        self, connection: RawConnection, operation: Operation
    ) -> tuple[Outcome, str]:
        with self._lock:
            # Adding ACTIVE_COUNTER_COUNT, which is even, keeps the datacenter of a user.
            while len(self._increments[operation.user]) == DIGIT_COUNT:
                operation.user += ACTIVE_COUNTER_COUNT
                self._first_active_user = operation.user - operation.user % ACTIVE_COUNTER_COUNT
            delta = get_delta(len(self._increments[operation.user]))
            self._increments[operation.user].append(operation)
        text = f"UPDATE {COUNTER_TABLE} SET total = total + {delta} WHERE user = {operation.user}"
        frame = make_query_frame(text, level=operation.level)
        return classify_response(connection.exchange_frame(frame))

    def exchange_read(self, connection: RawConnection, operation: Operation) -> tuple[Outcome, str]:
        # The sum is 0 without a row, so the value always ends the response.
        text = f"SELECT sum(total) FROM {COUNTER_TABLE} WHERE user = {operation.user}"
        response = connection.exchange_frame(make_query_frame(text, level=operation.level))
        if response.opcode == Opcode.RESULT:
            value = int.from_bytes(response.body[-8:], signed=True)
            self._reads.append(Read(operation.user, value, operation.start, time.monotonic()))
        return classify_response(response)

    def list_violations(self) -> list[str]:
        """No request may be in progress."""
        increments = {
            user: [Request(each.start, each.end, each.outcome, each.error) for each in operations]
            for user, operations in self._increments.items()
        }
        violations = (find_violation(increments.get(r.counter, []), r) for r in self._reads)
        return list(filter(None, violations))
