"""The writes of the campaign, and what a restored backup must have of them.

Each write has an item number of its own, so no write hides the loss of another.
"""

import itertools
import random
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from faults.history import Outcome
from feature_campaign.recording import Request

KEYSPACE = "saved"
ALIAS = "current"
PLAIN_TABLES = ("first", "second")
COUNTER_TABLE = "counters"
COLUMNS = "(key int, item int, value bigint, PRIMARY KEY (key, item))"
COUNTER_COLUMNS = (
    "(key int, item int, value counter, total counter STATIC, PRIMARY KEY (key, item))"
)
KEY_COUNT = 200


@dataclass(frozen=True)
class Row:
    table: str
    key: int
    item: int


@dataclass
class Write:
    request: Request
    rows: list[Row]
    # Only a write of one row is deleted, and only after its acknowledgement.
    deletion: Request | None = None


@dataclass(frozen=True)
class Content:
    values: dict[Row, int]
    # The static counter of each partition, which counts its batches.
    totals: dict[int, int]


def get_expected_value(row: Row) -> int:
    return 1 if row.table == COUNTER_TABLE else row.item * 1000 + row.key


def format_update(row: Row) -> str:
    value = "value + 1" if row.table == COUNTER_TABLE else get_expected_value(row)
    condition = f"key = {row.key} AND item = {row.item}"
    return f"UPDATE {KEYSPACE}.{row.table} SET value = {value} WHERE {condition};"


class Model:
    """Any thread may draw writes, also while violations are listed."""

    def __init__(self) -> None:
        self.writes: list[Write] = []
        self._items = itertools.count(step=2)

    def draw_request(self, generator: random.Random, own_writes: list[Write]) -> Request:
        """`own_writes` are those that the calling thread may delete."""
        kind = generator.choice(["row", "row", "deletion", "logged", "logged", "counter"])
        level = generator.choice(["QUORUM", "LOCAL_QUORUM"])
        if kind == "deletion" and own_writes:
            write = own_writes.pop(generator.randrange(len(own_writes)))
            if write.request.outcome == Outcome.OK:
                [row] = write.rows
                condition = f"key = {row.key} AND item = {row.item}"
                write.deletion = Request(
                    f"DELETE FROM {KEYSPACE}.{row.table} WHERE {condition}", level
                )
                return write.deletion
        item, keys = next(self._items), generator.sample(range(KEY_COUNT), 3)
        rows = [Row(generator.choice([*PLAIN_TABLES, ALIAS]), key, item) for key in keys]
        if kind == "logged":
            text = f"BEGIN BATCH {' '.join(map(format_update, rows))} APPLY BATCH"
        elif kind == "counter":
            rows = [Row(COUNTER_TABLE, keys[0], item + offset) for offset in (0, 1)]
            total = (
                f"UPDATE {KEYSPACE}.{COUNTER_TABLE} SET total = total + 1 WHERE key = {keys[0]};"
            )
            text = f"BEGIN COUNTER BATCH {' '.join(map(format_update, rows))} {total} APPLY BATCH"
        else:
            rows = rows[:1]
            text = format_update(rows[0])
        write = Write(Request(text, level), rows)
        self.writes.append(write)
        if len(rows) == 1:
            own_writes.append(write)
        return write.request

    def list_violations(self, content: Content, backup: Request) -> Iterator[str]:
        """`backup` spans its commands. Each text starts with the kind of violation and a colon."""
        unexplained_rows = set(content.values)
        for write in list(self.writes):
            request, deletion = write.request, write.deletion
            found_count = sum(row in content.values for row in write.rows)
            unexplained_rows.difference_update(write.rows)
            may_be_deleted = deletion is not None and deletion.may_be_visible_to(backup)
            if found_count == 0:
                if request.must_be_visible_to(backup) and not may_be_deleted:
                    yield f"lost write: {request}"
            elif found_count < len(write.rows):
                yield f"partial batch: {found_count} rows of {request}"
            elif not request.may_be_visible_to(backup):
                yield f"refused or later write: {request}"
            elif deletion is not None and deletion.must_be_visible_to(backup):
                yield f"deleted row: {deletion}"
        yield from self._list_omitted_predecessors(content)
        for row, value in content.values.items():
            if row in unexplained_rows or value != get_expected_value(row):
                yield f"wrong value: {value} in {row}"
        row_counts = Counter(row.key for row in content.values if row.table == COUNTER_TABLE)
        for key in row_counts.keys() | content.totals.keys():
            if 2 * (total := content.totals.get(key, 0)) != row_counts[key]:
                yield f"partial batch: total={total} beside {row_counts[key]} rows of key {key}"

    def _list_omitted_predecessors(self, content: Content) -> Iterator[str]:
        """A partition with a logged batch has all that was acknowledged before that batch began."""
        writes = list(self.writes)
        latest_batches: dict[tuple[str, int], Request] = {}
        for write in sorted(writes, key=lambda write: write.request.start):
            for row in write.rows if len(write.rows) > 1 else []:
                if row in content.values and row.table != COUNTER_TABLE:
                    latest_batches[row.table, row.key] = write.request
        for write in writes:
            for row in write.rows:
                if (batch := latest_batches.get((row.table, row.key))) is None:
                    continue
                is_missing = row not in content.values and write.deletion is None
                omitted = write.request if is_missing else None
                if row in content.values:
                    omitted = write.deletion
                if omitted is not None and omitted.must_be_visible_to(batch):
                    yield f"state that never existed: {batch} without {omitted}"
