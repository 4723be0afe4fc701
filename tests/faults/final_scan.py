"""Reads the union of all replicas after the faults have ended."""

import time
from typing import Any

from cassandra import ConsistencyLevel, ReadFailure, ReadTimeout, Unavailable
from cassandra.cluster import NoHostAvailable, Session
from cassandra.query import SimpleStatement

from harness.cluster import select_rows


def scan_at_all(session: Session, text: str, timeout_s: float = 120) -> list[tuple[Any, ...]]:
    """Retries while nodes reconnect, or have not noticed that their disk has space again."""
    scan = SimpleStatement(text, consistency_level=ConsistencyLevel.ALL)
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            return select_rows(session, scan)
        except (Unavailable, ReadTimeout, ReadFailure, NoHostAvailable):
            if time.monotonic() > deadline:
                raise
        time.sleep(0.2)
