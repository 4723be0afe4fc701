"""Logged batches on several partitions of the alias, which must end complete or absent."""

import itertools
import random
from collections import Counter
from collections.abc import Iterator

from feature_campaign.recording import Request, format_keys
from feature_campaign.registers import ALIAS_WRITE_LEVELS, KEY_COUNT

KEYS = range(KEY_COUNT, KEY_COUNT + 64)


class LoggedBatchWorkload:
    """Batch N writes the item N of its keys. Only a read at ALL must show whole batches."""

    # The rows accumulate, and each refresh copies them.
    write_fraction = 0.1

    def __init__(self, table: str, read_level: str = "QUORUM") -> None:
        self.table, self._read_level = table, read_level
        self.reads: list[Request] = []
        self.batches: dict[int, Request] = {}
        self._items = itertools.count()

    def draw_write(self) -> Request:
        item, keys = next(self._items), random.sample(KEYS, 3)
        # The short timeouts interrupt batches at each of their steps.
        update = f"UPDATE {self.table} USING TIMEOUT {random.choice([1, 2, 4, 10, 2000])}ms"
        parts = (f"{update} SET value = 1 WHERE key = {key} AND item = {item};" for key in keys)
        text = f"BEGIN BATCH {' '.join(parts)} APPLY BATCH"
        self.batches[item] = Request(text, random.choice(ALIAS_WRITE_LEVELS), keys)
        return self.batches[item]

    def draw_read(self) -> Request:
        item, batch = random.choice(list(self.batches.items())[-200:] or [(0, Request(keys=KEYS))])
        read = self._make_read(list(batch.keys), self._read_level)
        read.text += f" AND item = {item}"
        return read

    def list_full_reads(self) -> list[Request]:
        return [self._make_read(list(KEYS), "ALL")]

    def list_problems(self, read: Request) -> Iterator[str]:
        row_counts = Counter(item for _, item in read.rows)
        is_full_read = read.level == "ALL"
        items = self.batches if is_full_read else {int(read.text.split()[-1])} & self.batches.keys()
        for item in items:
            batch, row_count = self.batches[item], row_counts[item]
            if row_count > 0 and not batch.may_be_visible_to(read):
                yield f"refused or later write: {batch}"
            elif row_count != len(batch.keys) and batch.must_be_visible_to(read):
                yield f"lost write: {row_count} rows of {batch}"
            elif is_full_read and row_count not in (0, len(batch.keys)):
                yield f"partial batch: {row_count} rows of {batch}"

    def _make_read(self, keys: list[int], level: str) -> Request:
        return Request(f"SELECT key, item FROM {self.table} WHERE {format_keys(keys)}", level, keys)
