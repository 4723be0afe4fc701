"""Partitions with very many rows or tombstones."""

from collections.abc import Iterable
from itertools import islice

from cassandra.cluster import Session
from cassandra.concurrent import execute_concurrent
from cassandra.query import BatchStatement, BatchType

CREATE_TABLE = (
    "CREATE TABLE {table} (key int, position int, value blob, PRIMARY KEY (key, position))"
    " WITH CLUSTERING ORDER BY (position DESC)"
)
INSERT = "INSERT INTO {table} (key, position, value) VALUES (?, ?, ?)"
DELETE_ROW = "DELETE FROM {table} WHERE key = ? AND position = ?"
DELETE_RANGE = "DELETE FROM {table} WHERE key = ? AND position >= ? AND position < ?"


def execute_in_batches(
    session: Session, text: str, rows: Iterable[tuple[object, ...]], batch_size: int = 200
) -> None:
    statement = session.prepare(text)
    iterator = iter(rows)

    def make_batch() -> tuple[BatchStatement, None] | None:
        batch = BatchStatement(BatchType.UNLOGGED)
        for values in islice(iterator, batch_size):
            batch.add(statement, values)
        return (batch, None) if len(batch) else None

    execute_concurrent(session, iter(make_batch, None), concurrency=4)


def select_positions(session: Session, table: str, key: int, limit: int | None = None) -> list[int]:
    text = f"SELECT position FROM {table} WHERE key = {key}" + (f" LIMIT {limit}" if limit else "")
    return [row.position for row in session.execute(session.prepare(text))]
