"""Expired data leaves the disk without any operator action."""

import itertools
import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import pytest
from cassandra import InvalidRequest, WriteFailure, WriteTimeout
from cassandra.cluster import Session
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.query import PreparedStatement

from harness.cluster import ClusterOptions, LocalCluster, create_keyspace, select_rows, wait_until
from harness.queries import SHORT_PURGE_MARGIN_S

VALUE_BYTES = 4096
ROWS_PER_SECOND = 250
DURATION_S = 60
# A larger purge_margin_s keeps more expired rows on disk.
STEADY_LOAD_MARGIN_S = 1


def measure_directory(directory: Path) -> int:
    size = 0
    for path in directory.rglob("*"):
        with suppress(FileNotFoundError):
            size += path.stat().st_size
    return size


def insert_rows(session: Session, insert: PreparedStatement, rows: list[tuple[int, bytes]]) -> None:
    """Repeats the rows if a stall may have delayed them by over `STEADY_LOAD_MARGIN_S`."""
    for remaining_count in reversed(range(3)):
        start_time = time.monotonic()
        try:
            execute_concurrent_with_args(session, insert, rows)
            return
        except (WriteFailure, WriteTimeout):
            if remaining_count == 0 or time.monotonic() - start_time < STEADY_LOAD_MARGIN_S:
                raise


def test_disk_use_levels_off_under_steady_ttl_load(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    settings = {"purge_margin_s": STEADY_LOAD_MARGIN_S, "storage_memory_percent": 4}
    cluster = start_cluster(ClusterOptions(cores_per_node=1, settings=settings))
    session = cluster.open_session()
    create_keyspace(session, "ks")
    session.execute(
        "CREATE TABLE events (key int PRIMARY KEY, value blob) "
        "WITH default_time_to_live = 2 AND gc_grace_seconds = 0"
    )
    permanent_insert = session.prepare("INSERT INTO events (key, value) VALUES (?, ?) USING TTL 0")
    insert_rows(session, permanent_insert, [(-1, b"\x01")])
    insert = session.prepare("INSERT INTO events (key, value) VALUES (?, ?)")
    keys = itertools.count()
    sizes = []
    for _ in range(DURATION_S):
        next_second = time.monotonic() + 1
        rows = [(next(keys), os.urandom(VALUE_BYTES)) for _ in range(ROWS_PER_SECOND)]
        insert_rows(session, insert, rows)
        sizes.append(max(measure_directory(node.directory / "data") for node in cluster.nodes))
        time.sleep(max(0, next_second - time.monotonic()))

    written_bytes = DURATION_S * ROWS_PER_SECOND * VALUE_BYTES
    print(f"MB on disk each second: {[round(size / 1e6) for size in sizes]}")
    assert max(sizes[DURATION_S * 2 // 3 :]) < written_bytes / 2
    assert select_rows(session, "SELECT value FROM events WHERE key = -1") == [(b"\x01",)]


def test_expired_values_leave_the_disk_within_the_grace_period(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    settings = {"purge_margin_s": SHORT_PURGE_MARGIN_S, "slow_request_threshold_ms": 1}
    cluster = start_cluster(ClusterOptions(cores_per_node=1, settings=settings))
    session = cluster.open_session()
    create_keyspace(session, "ks")
    session.execute("CREATE TABLE events (key int, id int, value blob, PRIMARY KEY (key, id))")
    insert = session.prepare("INSERT INTO events (key, id, value) VALUES (?, ?, ?) USING TTL 1")
    row_count = 2000
    rows = [(index % 20, index, os.urandom(VALUE_BYTES)) for index in range(row_count)]
    execute_concurrent_with_args(session, insert, rows)
    for node in cluster.nodes:
        node.run_admin_command("flush")

    def get_data_bytes() -> float:
        return max(node.sum_metric("widecore_lsm_data_bytes") for node in cluster.nodes)

    def count_dead_rows() -> float:
        return sum(node.sum_metric("widecore_cql_dead_rows_total") for node in cluster.nodes)

    wait_until(lambda: get_data_bytes() < row_count * 100, "the removal of the expired values")
    assert select_rows(session, "SELECT id FROM events WHERE key = 0") == []
    assert count_dead_rows() == row_count / 20
    wait_until(
        lambda: (
            select_rows(session, "SELECT id FROM events") == []
            and any(f"dead_rows={row_count} " in node.read_log() for node in cluster.nodes)
        ),
        "a slow scan",
    )


def test_write_below_a_purged_deletion_is_refused(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(settings={"purge_margin_s": 2}))
    session = cluster.open_session()
    create_keyspace(session, "ks")
    old_timestamp = int((time.time() - 3 * 3600) * 1e6)
    for table, max_write_age_s in (("purged", 3600), ("refreshed", 86400)):
        session.execute(
            f"CREATE TABLE {table} (k text PRIMARY KEY, v int) WITH compression = {{}} "
            f"AND gc_grace_seconds = 0 AND max_write_age_seconds = {max_write_age_s}"
        )
        session.execute(
            f"DELETE FROM {table} USING TIMESTAMP {old_timestamp} WHERE k = 'key of {table}'"
        )

    def has_tombstone(table: str) -> bool:
        for node in cluster.nodes:
            node.run_admin_command("erase-deleted-data")
        for node in cluster.nodes:
            for path in (node.directory / "data").rglob("*.sst"):
                with suppress(FileNotFoundError):
                    if f"key of {table}".encode() in path.read_bytes():
                        return True
        return False

    def insert_row(table: str, key: str) -> None:
        session.execute(
            f"INSERT INTO {table} (k, v) VALUES ('{key}', 1) USING TIMESTAMP {old_timestamp}"
        )

    wait_until(lambda: not has_tombstone("purged"), "the tombstone is purged")
    assert has_tombstone("refreshed")
    with pytest.raises(InvalidRequest, match="max_write_age_seconds=3600"):
        insert_row("purged", "key of purged")
    assert select_rows(session, "SELECT k FROM purged") == []
    for key in ("key of refreshed", "other"):
        insert_row("refreshed", key)
    assert select_rows(session, "SELECT k FROM refreshed") == [("other",)]
