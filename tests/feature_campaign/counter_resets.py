"""Counter batches at any level, and deletions of their rows and partitions that overlap them."""

import math
import random
import threading
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property

from faults.history import Outcome
from feature_campaign.counter_batches import CELLS, DIGIT_COUNT, Batch, Cell, get_values, make_read
from feature_campaign.recording import Request

ACTIVE_KEY_COUNT = 4
# The request, and its item or None for the whole partition.
Deletion = tuple[Request, int | None]


class ResetCounterWorkload:
    """Batch N of a partition adds 4 ** N to its cells, so each digit in base 4 is a count."""

    write_fraction = 0.6

    def __init__(self, table: str, datacenter_count: int = 1) -> None:
        self.table = table
        # The checks need quorums that intersect.
        self._levels = ["QUORUM", "LOCAL_QUORUM" if datacenter_count == 1 else "QUORUM", "ONE"]
        self.reads: list[Request] = []
        self.batches: defaultdict[int, list[Batch]] = defaultdict(list)
        self.deletions: defaultdict[int, list[Deletion]] = defaultdict(list)
        self._active_keys = list(range(ACTIVE_KEY_COUNT))
        self._lock = threading.Lock()

    def draw_write(self) -> Request:
        request, index = (
            Request(level=random.choice(self._levels)),
            random.randrange(ACTIVE_KEY_COUNT),
        )
        with self._lock:
            key = self._active_keys[index]
            if random.random() < 0.15:
                item = random.choice([None, 0, 1])
                self.deletions[key].append((request, item))
                request.text = f"DELETE FROM {self.table} {format_condition(key, item)}"
                return request
            batch = Batch(request, random.sample(CELLS, random.choice([1, 2, 3, 5])))
            delta = 4 ** len(self.batches[key])
            self.batches[key].append(batch)
            if len(self.batches[key]) == DIGIT_COUNT:
                self._active_keys[index] += ACTIVE_KEY_COUNT
        statements = " ".join(
            f"UPDATE {self.table} SET {column} += {delta} {format_condition(key, item)};"
            for item, column in batch.cells
        )
        request.text = f"BEGIN COUNTER BATCH {statements} APPLY BATCH"
        return request

    def draw_read(self) -> Request:
        return make_read(
            self.table, [random.choice(self._active_keys)], random.choice(self._levels)
        )

    def list_full_reads(self) -> list[Request]:
        keys = list(self.batches)
        firsts = range(0, len(keys), 50)
        return [make_read(self.table, keys[first : first + 50], "ALL") for first in firsts]

    def list_problems(self, read: Request) -> Iterator[str]:
        for key in read.keys:
            values = get_values(read, key)
            for digit, batch in enumerate(self.batches[key]):
                counts = {cell: values.get(cell, 0) // 4**digit % 4 for cell in batch.cells}
                yield from self._list_batch_problems(read, key, digit, counts)

    def _list_batch_problems(
        self, read: Request, key: int, digit: int, counts: dict[Cell, int]
    ) -> Iterator[str]:
        request = self.batches[key][digit].request
        visible_items = {item for (item, _), count in counts.items() if count}
        for cell, count in counts.items():
            # Those that may remove the increment.
            deletions = [
                (deletion, item)
                for deletion, item in self.deletions[key]
                if item in (None, cell[0])
                and deletion.may_be_visible_to(read)
                and not (deletion.outcome == Outcome.OK and deletion.end < request.start)
            ]
            is_deleted = request.outcome == Outcome.OK and any(
                deletion.must_be_visible_to(read) and request.end < deletion.start
                for deletion, _ in deletions
            )
            is_durable = request.level != "ONE" and request.must_be_visible_to(read)
            was_read = self._first_read_times.get((key, digit, cell), math.inf) < read.start
            min_count = not deletions and (is_durable or (was_read and read.level != "ONE"))
            if not min_count <= count <= (request.may_be_visible_to(read) and not is_deleted):
                yield f"wrong count: {cell} of key {key} counts {request} {count} times"
            is_row_deleted = any(item is not None for _, item in deletions)
            if count == 0 and visible_items and (cell[0] in visible_items or not is_row_deleted):
                yield f"partial batch: key {key} shows {request} without {cell}"

    @cached_property
    def _first_read_times(self) -> dict[tuple[int, int, Cell], float]:
        """By key, digit and cell: when a quorum read had first returned that increment."""
        times: dict[tuple[int, int, Cell], float] = {}
        for read in sorted(self.reads, key=lambda each: each.end):
            [key] = read.keys
            for cell, value in get_values(read, key).items() if read.level != "ONE" else ():
                for digit in range(DIGIT_COUNT):
                    if value // 4**digit % 4:
                        times.setdefault((key, digit, cell), read.end)
        return times


def format_condition(key: int, item: int | None) -> str:
    return f"WHERE key = {key}" + ("" if item is None else f" AND item = {item}")
