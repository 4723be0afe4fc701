"""ALLOW PARTIAL RESULTS omits only the partitions that it names."""

import re
import signal
from collections.abc import Callable

import pytest
from cassandra import InvalidRequest, ReadTimeout, Unavailable
from cassandra.cluster import NoHostAvailable, Session
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.query import SimpleStatement

from harness.cluster import ClusterOptions, LocalCluster, create_keyspace, select_rows

KEYS = list(range(60))
ROW_COUNT = 3
WARNING_PATTERN = re.compile(r"missing partitions \((timeout|unavailable)\):((?: 0x[0-9a-f]+)+)")


def create_table(session: Session, keyspace: str) -> None:
    create_keyspace(session, keyspace)
    session.execute("CREATE TABLE t (k int, c int, PRIMARY KEY (k, c))")
    insert = session.prepare("INSERT INTO t (k, c) VALUES (?, ?)")
    execute_concurrent_with_args(session, insert, [(k, c) for k in KEYS for c in range(ROW_COUNT)])


def parse_missing_keys(warnings: list[str]) -> list[int]:
    keys: list[int] = []
    for warning in warnings:
        match = WARNING_PATTERN.fullmatch(warning)
        assert match, warning
        keys += (int(key, 16) for key in match[2].split())
    return sorted(keys)


def test_partitions_without_a_quorum_are_named(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(5, 1, "128M"))
    session = cluster.open_session()
    create_table(session, "ks")
    metadata = session.cluster.metadata
    replicas = {
        key: {host.address for host in metadata.get_replicas("ks", key.to_bytes(4, "big"))}
        for key in KEYS
    }
    failed_addresses = set(sorted(replicas[0])[:2])
    lost_keys = [key for key in KEYS if failed_addresses <= replicas[key]]
    assert len(lost_keys) < len(KEYS)
    expected_rows = [(k, c) for k in KEYS if k not in lost_keys for c in range(ROW_COUNT)]
    query = "SELECT k, c FROM t WHERE k IN ? USING TIMEOUT 2s"
    strict, partial = session.prepare(query), session.prepare(f"{query} ALLOW PARTIAL RESULTS")
    partial.fetch_size = 2
    host = next(host for host in metadata.all_hosts() if host.address not in failed_addresses)
    result = session.execute(partial, (KEYS,), host=host)
    assert len(result.current_rows) == len(KEYS) * ROW_COUNT and not result.response_future.warnings

    failed_nodes = [node for node in cluster.nodes if node.address in failed_addresses]
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for node in failed_nodes:
            node.send_signal(signal_number)
        result = session.execute(partial, (KEYS,), host=host)
        assert not result.has_more_pages
        assert [tuple(row) for row in result.current_rows] == expected_rows
        assert parse_missing_keys(result.response_future.warnings) == lost_keys
        result = session.execute(partial, ([0],), host=host)
        assert not result.current_rows and parse_missing_keys(result.response_future.warnings) == [
            0
        ]
    with pytest.raises((ReadTimeout, Unavailable, NoHostAvailable)):
        session.execute(strict, (KEYS,), host=host)


def test_clause_is_refused_if_partitions_depend_on_each_other(shared_cluster: LocalCluster) -> None:
    session = shared_cluster.open_session()
    create_table(session, "partial_results")
    for query in (
        "SELECT k FROM t",
        "SELECT count(*) FROM t WHERE k IN (1, 2)",
        "SELECT k FROM t WHERE k IN (1, 2) LIMIT 1",
        "SELECT k FROM t WHERE k IN (1, 2) ORDER BY c",
    ):
        with pytest.raises(InvalidRequest, match="ALLOW PARTIAL RESULTS"):
            session.execute(SimpleStatement(f"{query} ALLOW PARTIAL RESULTS", fetch_size=None))
    query = "SELECT k, c FROM t WHERE k IN (1, 2) AND c > 0 PER PARTITION LIMIT 1 ALLOW FILTERING"
    assert select_rows(session, f"{query} ALLOW PARTIAL RESULTS") == [(1, 1), (2, 1)]
