"""A background write load that records which writes were acknowledged."""

import itertools
import threading
from collections.abc import Sequence
from typing import Self

from cassandra.cluster import Session
from cassandra.concurrent import execute_concurrent_with_args

from harness.cluster import create_keyspace, wait_until

CREATE_TABLE = "CREATE TABLE records (key int PRIMARY KEY, value text)"
INSERT = "INSERT INTO records (key, value) VALUES (?, ?)"
SELECT = "SELECT value FROM records WHERE key = ?"


def create_records_table(session: Session, replication_factor: int = 3) -> Session:
    """Creates the keyspace `ks` with the table `records`, and returns `session`."""
    create_keyspace(session, "ks", replication_factor)
    session.execute(CREATE_TABLE)
    return session


def make_value(key: int) -> str:
    return f"value-{key}-" * (1 + key % 20)


def write_records(session: Session, keys: range) -> None:
    arguments = [(key, make_value(key)) for key in keys]
    execute_concurrent_with_args(session, session.prepare(INSERT), arguments)


def find_wrong_keys(session: Session, keys: Sequence[int]) -> list[int]:
    """Returns the keys whose record is missing or differs from make_value."""
    results = execute_concurrent_with_args(
        session, session.prepare(SELECT), [(key,) for key in keys]
    )
    return [
        key
        for key, (_, rows) in zip(keys, results, strict=True)
        if [row.value for row in rows] != [make_value(key)]
    ]


class WriteLoad:
    """Inserts new keys from 16 threads for the duration of a `with` block."""

    def __init__(self, session: Session) -> None:
        self.acknowledged_keys: list[int] = []
        self.errors: list[Exception] = []
        self._session = session
        self._insert = session.prepare(INSERT)
        self._keys = itertools.count()
        self._stop_event = threading.Event()
        self._threads = [threading.Thread(target=self._write_records) for _ in range(16)]

    def __enter__(self) -> Self:
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop_event.set()
        for thread in self._threads:
            thread.join()

    def wait_for_writes(self, count: int) -> None:
        """Waits for `count` further acknowledgements."""
        target = len(self.acknowledged_keys) + count
        wait_until(lambda: len(self.acknowledged_keys) >= target, f"{count} writes succeed", 120)

    def _write_records(self) -> None:
        while not self._stop_event.is_set():
            key = next(self._keys)
            try:
                self._session.execute(self._insert, (key, make_value(key)))
                self.acknowledged_keys.append(key)
            except Exception as error:
                self.errors.append(error)
                self._stop_event.wait(0.05)
