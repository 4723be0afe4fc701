"""Counters through the stock driver, and in snapshots."""

import shutil
import time
from collections.abc import Callable
from decimal import Decimal

import pytest
from cassandra import InvalidRequest, WriteTimeout, WriteType
from cassandra.cluster import Session
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.protocol import IsBootstrappingErrorMessage
from cassandra.query import UNSET_VALUE, BatchStatement, BatchType

from faults.injection import pause_node
from harness.cluster import ClusterOptions, LocalCluster, create_keyspace, select_rows

CREATE_TABLE = (
    "CREATE TABLE t (p int, c int, s counter STATIC, a counter, b counter, PRIMARY KEY (p, c))"
)
ADD = "UPDATE t SET a = a + ? WHERE p = ? AND c = ?"
ADD_ONE = "UPDATE t SET a = a + 1 WHERE p = 1 AND c = 1"


def test_statements_add_and_subtract(session: Session) -> None:
    session.execute(CREATE_TABLE)
    for change in ["a = a + 10", "a = a - 3", "a = a -1", "a += 4", "a -= -5", "b = b + 0"]:
        session.execute(f"UPDATE t SET {change} WHERE p = 1 AND c = 1")
    session.execute("UPDATE t SET s = s + 7, a = a - 2 WHERE p IN (1, 2) AND c IN (2, 2, 3)")
    session.execute("UPDATE t SET s = s + 1 WHERE p = 2")
    session.execute(session.prepare(ADD), (UNSET_VALUE, 1, 9))
    assert select_rows(session, "SELECT * FROM t WHERE p IN (1, 2)") == [
        *[(1, 1, 14, 15, 0), (1, 2, 14, -2, None), (1, 3, 14, -2, None)],
        *[(2, 2, 15, -2, None), (2, 3, 15, -2, None)],
    ]
    for query, expected in [
        ("SELECT sum(a), min(a), max(a), count(b) FROM t WHERE p = 1", (11, -2, 15, 1)),
        ("SELECT c FROM t WHERE a > -1 ALLOW FILTERING", (1,)),
        ("SELECT JSON a, b FROM t WHERE p = 1 AND c = 2", ('{"a": -2, "b": null}',)),
        ("SELECT cast(a AS text), cast(a AS double) FROM t WHERE p = 1 LIMIT 1", ("15", 15.0)),
    ]:
        assert select_rows(session, query) == [expected]


@pytest.mark.parametrize(
    ("terms", "values", "expected"),
    [
        ("- 30 + 10", (), 80),
        ("- 30 - 10", (), 60),
        ("-30 + 10", (), 80),
        ("+ 30 - 10 + 1", (), 121),
        ("- 3 * 4 + 5 - 2 * 3 - -1", (), 88),
        ("- ? + ? - ?", (30, 10, 4), 76),
    ],
)
def test_terms_apply_from_the_left(
    session: Session, terms: str, values: tuple[int, ...], expected: int
) -> None:
    session.execute(CREATE_TABLE)
    session.execute("UPDATE t SET a += 100 WHERE p = 1 AND c = 1")
    session.execute(session.prepare(f"UPDATE t SET a = a {terms} WHERE p = 1 AND c = 1"), values)
    assert select_rows(session, "SELECT a FROM t") == [(expected,)]


def test_static_counter_counts_once_for_each_row(session: Session) -> None:
    session.execute(CREATE_TABLE)
    session.execute("UPDATE t SET s += 5, a += 5 WHERE p = 1 AND c IN (1, 2, 3)")
    session.execute("UPDATE t SET s -= 1, a -= 1 WHERE p = 1 AND c IN (3, 4, 3)")
    session.execute("UPDATE t SET s += 100, a += 100 WHERE p = 1 AND c IN ()")
    assert select_rows(session, "SELECT max(s), sum(a) FROM t") == [(13, 13)]


def test_value_wraps_around(session: Session) -> None:
    session.execute(CREATE_TABLE)
    for delta in (2**63 - 1, 1):
        session.execute(session.prepare(ADD), (delta, 1, 1))
    assert select_rows(session, "SELECT a FROM t") == [(-(2**63),)]


def test_clustering_key_keeps_its_scale(session: Session) -> None:
    session.execute("CREATE TABLE t (p int, c decimal, a counter, PRIMARY KEY (p, c))")
    for key in ("1.5", "1.50"):
        session.execute(f"UPDATE t SET a = a + 1 WHERE p = 1 AND c = {key}")
    [(key, total)] = select_rows(session, "SELECT c, a FROM t")
    assert (Decimal(key).as_tuple().exponent, total) == (-2, 2)


def test_concurrent_increments_through_all_nodes_count(
    session: Session, shared_cluster: LocalCluster
) -> None:
    session.execute(CREATE_TABLE)
    execute_concurrent_with_args(session, session.prepare(ADD), [(3, 1, 1)] * 3000, concurrency=200)
    for host in session.cluster.metadata.all_hosts():
        session.execute(ADD_ONE, host=host)
    assert select_rows(session, "SELECT a FROM t") == [(9000 + len(shared_cluster.nodes),)]


@pytest.mark.parametrize("batch_type", [BatchType.COUNTER, BatchType.UNLOGGED])
def test_batch_adds_every_increment(session: Session, batch_type: BatchType) -> None:
    session.execute(CREATE_TABLE)
    session.execute("UPDATE t SET a = a + 5 WHERE p = 1 AND c = 9")
    add, batch = session.prepare(ADD), BatchStatement(batch_type)
    for values in [(1, 1, 1), (1, 1, 1), (4, 2, 1)]:
        batch.add(add, values)
    batch.add("DELETE FROM t WHERE p = 1 AND c > 5")
    session.execute(batch)
    session.execute(f"BEGIN {batch_type} BATCH {ADD_ONE}; {ADD_ONE} APPLY BATCH")
    assert select_rows(session, "SELECT p, c, a FROM t WHERE p IN (1, 2)") == [(1, 1, 4), (2, 1, 4)]


def test_batch_whose_counters_need_several_reads(session: Session) -> None:
    session.execute(CREATE_TABLE)
    add = session.prepare("UPDATE t SET a = a + 1, s = s + 1 WHERE p = 1 AND c IN ?")
    for _ in range(3):
        session.execute(add, (range(10_000),))
    assert select_rows(session, "SELECT count(*), min(a), max(a), max(s) FROM t WHERE p = 1") == [
        (10_000, 3, 3, 30_000)
    ]


@pytest.mark.parametrize(
    "deletion",
    [
        "DELETE a FROM t WHERE p = 1 AND c = 1",
        "DELETE FROM t WHERE p = 1 AND c = 1",
        "DELETE FROM t WHERE p = 1 AND c < 5",
        "DELETE FROM t WHERE p = 1",
        "TRUNCATE t",
    ],
)
def test_deleted_counter_starts_from_zero(session: Session, deletion: str) -> None:
    session.execute(CREATE_TABLE)
    hosts = session.cluster.metadata.all_hosts()
    for _ in range(3):
        for host in hosts:
            session.execute(ADD_ONE, host=host)
        assert select_rows(session, "SELECT a FROM t") == [(len(hosts),)]
        session.execute(deletion)
        assert select_rows(session, "SELECT a FROM t") == []


def test_invalid_statements_change_nothing(session: Session) -> None:
    session.execute(CREATE_TABLE)
    session.execute("CREATE TABLE plain (p int PRIMARY KEY, v bigint)")
    session.execute("CREATE TABLE keys (p int PRIMARY KEY)")
    session.execute("CREATE TABLE sets (p int PRIMARY KEY, v set<int>)")
    key, insert = "WHERE p = 1 AND c = 1", "INSERT INTO plain (p) VALUES (1)"
    for statement, message in [
        ("CREATE TABLE x (p counter PRIMARY KEY, a counter)", "cannot be a counter"),
        ("CREATE TABLE x (p int PRIMARY KEY, a counter, v text)", "created with counters"),
        ("CREATE TABLE x (p int PRIMARY KEY, a list<counter>)", "cannot be nested"),
        ("CREATE TABLE x (p int PRIMARY KEY, a tuple<counter>)", "cannot be nested"),
        ("CREATE TYPE x (a counter)", "cannot be a counter"),
        ("ALTER TABLE t WITH default_time_to_live = 5", "do not expire"),
        ("ALTER TABLE t ADD v int", "created with counters"),
        ("ALTER TABLE t DROP (s, a, b)", "last counter"),
        ("ALTER TABLE keys ADD a counter", "created without counters"),
        ("CREATE ALIAS x FOR t", "counter"),
        ("INSERT INTO t (p, c, a) VALUES (1, 1, 1)", "use UPDATE"),
        ("""INSERT INTO t JSON '{"p": 1, "c": 1}'""", "use UPDATE"),
        (f"UPDATE t SET a = 1 {key}", "cannot be set"),
        (f"UPDATE t SET a = null {key}", "cannot be set"),
        (f"UPDATE t SET a = 1 + a {key}", "cannot be set"),
        (f"UPDATE t SET a = b + 1 {key}", "another column"),
        (f"UPDATE t SET b = b + 1, a = a + null {key}", "is null"),
        (f"UPDATE t SET a = a + 1.5 {key}", "counter"),
        (f"UPDATE t SET a = a + {2**63} {key}", "counter"),
        (f"UPDATE t SET a = a - {-(2**63)} {key}", "overflows"),
        (f"UPDATE t USING TTL 5 SET a = a + 1 {key}", "USING TTL"),
        (f"UPDATE t USING TIMESTAMP 5 SET a = a + 1 {key}", "USING TIMESTAMP"),
        (f"DELETE FROM t USING TIMESTAMP 5 {key}", "USING TIMESTAMP"),
        ("UPDATE plain SET v = v + 1 WHERE p = 1", "invalid arithmetic"),
        ("UPDATE plain SET v = v -1 WHERE p = 1", "invalid arithmetic"),
        ("UPDATE sets SET v = v - {1} + {2} WHERE p = 1", "type"),
        ("SELECT writetime(a) FROM t", "counter column a"),
        ("SELECT ttl(a) FROM t", "counter column a"),
        (f"BEGIN BATCH {ADD_ONE} APPLY BATCH", "BEGIN COUNTER BATCH"),
        (f"BEGIN COUNTER BATCH USING TIMESTAMP 5 {ADD_ONE} APPLY BATCH", "USING TIMESTAMP"),
        (f"BEGIN COUNTER BATCH {insert} APPLY BATCH", "without counters"),
        (f"BEGIN UNLOGGED BATCH {ADD_ONE}; {insert} APPLY BATCH", "without counters"),
        (f"BEGIN UNLOGGED BATCH {insert}; {ADD_ONE} APPLY BATCH", "without counters"),
    ]:
        with pytest.raises(InvalidRequest, match=message):
            session.execute(statement)
    assert (
        select_rows(session, "SELECT * FROM t") + select_rows(session, "SELECT * FROM plain") == []
    )


def test_timeout_has_the_write_type_counter(cluster: LocalCluster) -> None:
    session = cluster.open_session(cluster.nodes[0])
    create_keyspace(session, "ks")
    session.execute(CREATE_TABLE)
    with (
        pause_node(cluster.nodes[1]),
        pause_node(cluster.nodes[2]),
        pytest.raises(WriteTimeout) as error,
    ):
        session.execute("UPDATE t USING TIMEOUT 50ms SET a = a + 1 WHERE p = 1 AND c = 1")
    assert error.value.write_type == WriteType.COUNTER


def test_restore_counts_each_increment_once(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    """The snapshots are from before and after a fold, and are restored twice."""
    source, target = (start_cluster(ClusterOptions(count, 1, "128M")) for count in (3, 1))
    session = source.open_session()
    create_keyspace(session, "ks")
    session.execute(CREATE_TABLE)
    for node in source.nodes:
        for coordinator in source.nodes:
            source.open_session(coordinator).execute(ADD_ONE.replace(" t ", " ks.t "))
        source.close_sessions()
        directory = node.run_admin_command("snapshot", "--name=daily")["directory"]
        shutil.copytree(directory, target.nodes[0].data_directory / f"snapshots/n{node.number}")
        source.stop_node_safely(node)
        source.start_node(node)

    session = target.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute(CREATE_TABLE)
    session.execute("UPDATE t SET a = a + 100 WHERE p = 1 AND c = 1")
    for node in [*reversed(source.nodes), *source.nodes]:
        target.nodes[0].run_admin_command("restore", f"--name=n{node.number}")
    session.execute("UPDATE t SET a = a + 1000 WHERE p = 1 AND c = 1")
    assert select_rows(session, "SELECT a FROM t") == [(1109,)]

    session = source.open_session()
    session.execute("UPDATE ks.t SET a = a + 100 WHERE p = 1 AND c = 1")
    for node in source.nodes:
        node.run_admin_command("restore", "--name=daily")
    assert select_rows(session, "SELECT a FROM ks.t") == [(109,)]


@pytest.mark.parametrize("purge_margin_s", [10, 4, 1])
def test_delayed_copy_of_a_deletion_removes_no_increment(
    start_cluster: Callable[[ClusterOptions], LocalCluster], purge_margin_s: int
) -> None:
    cluster = start_cluster(ClusterOptions(1, 1, "128M", {"purge_margin_s": purge_margin_s}))
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.set_keyspace("ks")
    session.execute(CREATE_TABLE)
    timestamp = int((time.time() - 12) * 1e6)
    session.cluster.timestamp_generator = lambda: timestamp

    def try_deletion() -> None:
        try:
            session.execute("DELETE FROM t WHERE p = 1")
        except IsBootstrappingErrorMessage as error:
            assert "purge_margin_s does not allow" in str(error)

    try_deletion()
    session.execute(ADD_ONE)
    try_deletion()
    assert select_rows(session, "SELECT a FROM t") == [(1,)]
