"""Each kind of CQL statement, through the unchanged Python driver."""

import datetime
import decimal
import random
import uuid

import pytest
from cassandra import AlreadyExists, ConsistencyLevel, InvalidRequest
from cassandra.cluster import Session
from cassandra.metadata import Murmur3Token
from cassandra.protocol import SyntaxException
from cassandra.query import UNSET_VALUE, BatchStatement, BatchType, SimpleStatement
from cassandra.util import Date, Time

from harness.cluster import LocalCluster, select_rows, wait_until

# (user, feature, time, value), in clustering order within each user.
FEATURE_ROWS = [
    (user, feature, time, user * 100 + feature * 10 + time)
    for user in range(6)
    for feature in range(3)
    for time in reversed(range(4))
]


def compute_token(user: int) -> int:
    return int(Murmur3Token.hash_fn(user.to_bytes(4)))


@pytest.fixture
def features(session: Session) -> Session:
    session.execute(
        "CREATE TABLE features (user int, feature int, time int, value int,"
        " PRIMARY KEY (user, feature, time)) WITH CLUSTERING ORDER BY (feature ASC, time DESC)"
    )
    insert = session.prepare("INSERT INTO features (user, feature, time, value) VALUES (?,?,?,?)")
    for row in FEATURE_ROWS:
        session.execute(insert, row)
    return session


def select_values(session: Session, clauses: str) -> list[int]:
    return [row.value for row in session.execute(f"SELECT value FROM features {clauses}")]


def test_schema_statements_update_driver_metadata(session: Session) -> None:
    keyspace = session.keyspace
    metadata = session.cluster.metadata
    create = (
        "CREATE TABLE {} t (a int, b text, c int, s int STATIC, v blob, PRIMARY KEY ((a, b), c))"
        " WITH CLUSTERING ORDER BY (c DESC) AND comment = 'it''s' AND default_time_to_live = 500"
    )
    session.execute(create.format(""))
    table = metadata.keyspaces[keyspace].tables["t"]
    assert [column.name for column in table.partition_key] == ["a", "b"]
    assert table.clustering_key[0].is_reversed
    assert table.columns["s"].is_static
    assert (table.options["comment"], table.options["default_time_to_live"]) == ("it's", 500)

    session.execute(create.format("IF NOT EXISTS"))
    with pytest.raises(AlreadyExists) as error:
        session.execute(create.format(""))
    assert (error.value.keyspace, error.value.table) == (keyspace, "t")

    session.execute("DROP TABLE t")
    session.execute("DROP TABLE IF EXISTS t")
    assert "t" not in metadata.keyspaces[keyspace].tables
    with pytest.raises(InvalidRequest):
        session.execute("SELECT * FROM t")
    session.execute(f"DROP KEYSPACE {keyspace}")
    session.execute(f"DROP KEYSPACE IF EXISTS {keyspace}")
    assert keyspace not in metadata.keyspaces
    with pytest.raises(InvalidRequest):
        session.execute(f"USE {keyspace}")


def test_another_client_learns_of_a_table_from_events(
    shared_cluster: LocalCluster, session: Session
) -> None:
    metadata = shared_cluster.open_session(schema_event_refresh_window=0).cluster.metadata
    session.execute("CREATE TABLE announced (k int PRIMARY KEY)")
    wait_until(lambda: "announced" in metadata.keyspaces[session.keyspace].tables, "event arrives")


def test_truncate_and_drop_remove_rows(features: Session) -> None:
    features.execute("TRUNCATE features")
    assert select_values(features, "") == []
    features.execute("INSERT INTO features (user, feature, time, value) VALUES (1, 1, 1, 7)")
    assert select_values(features, "") == [7]
    features.execute("DROP TABLE features")
    features.execute("CREATE TABLE features (user int PRIMARY KEY, value int)")
    assert select_values(features, "") == []


def test_select_clauses(features: Session) -> None:
    expected_values = {
        "WHERE user = 1 AND feature = 2": [123, 122, 121, 120],
        "WHERE user = 1 AND feature = 2 AND time > 0 AND time <= 2": [122, 121],
        "WHERE user = 1 AND feature > 0 LIMIT 5": [113, 112, 111, 110, 123],
        "WHERE user = 1 AND feature IN (2, 0) AND time IN (1, 3)": [103, 101, 123, 121],
        "WHERE user IN (1, 2) AND feature = 0 AND time = 3": [103, 203],
        "WHERE user = 1 ORDER BY feature DESC, time ASC LIMIT 5": [120, 121, 122, 123, 110],
        "WHERE user IN (1, 2) PER PARTITION LIMIT 2": [103, 102, 203, 202],
        "WHERE user = 1 GROUP BY user, feature": [103, 113, 123],
        "WHERE user = 1 LIMIT 1 BYPASS CACHE USING TIMEOUT 30s": [103],
        "WHERE user = 99": [],
    }
    assert {clauses: select_values(features, clauses) for clauses in expected_values} == (
        expected_values
    )


@pytest.mark.parametrize("page_size", [1, 5, 1000])
def test_paged_scans_follow_token_order(features: Session, page_size: int) -> None:
    def scan_rows(clauses: str) -> list[tuple[int, ...]]:
        text = f"SELECT user, feature, time, value FROM features {clauses}"
        return select_rows(features, SimpleStatement(text, fetch_size=page_size))

    rows = sorted(FEATURE_ROWS, key=lambda row: compute_token(row[0]))
    assert scan_rows("") == rows
    assert scan_rows("LIMIT 17") == rows[:17]
    assert scan_rows("GROUP BY user, feature") == rows[::4]
    assert scan_rows("PER PARTITION LIMIT 1") == rows[::12]
    low, high = compute_token(rows[12][0]), compute_token(rows[36][0])
    assert scan_rows(f"WHERE token(user) > {low} AND token(user) <= {high}") == rows[24:48]
    assert select_rows(features, "SELECT token(user) FROM features WHERE user = 1 LIMIT 1") == [
        (-4069959284402364209,)
    ]


def test_paging_state_resumes_on_another_node(
    shared_cluster: LocalCluster, features: Session
) -> None:
    statement = SimpleStatement(
        f"SELECT value FROM {features.keyspace}.features WHERE user = 0", fetch_size=4
    )
    values: list[int] = []
    paging_state = None
    for node in shared_cluster.nodes:
        page = shared_cluster.open_session(node).execute(statement, paging_state=paging_state)
        values += [row.value for row in page.current_rows]
        paging_state = page.paging_state
    assert values == [row[3] for row in FEATURE_ROWS[:12]]


def test_update_and_each_kind_of_delete(features: Session) -> None:
    features.execute("UPDATE features SET value = 1 WHERE user = 1 AND feature = 0 AND time = 3")
    features.execute("DELETE value FROM features WHERE user = 1 AND feature = 0 AND time = 2")
    features.execute("DELETE FROM features WHERE user = 1 AND feature = 0 AND time = 1")
    features.execute("DELETE FROM features WHERE user = 1 AND feature = 1")
    features.execute("DELETE FROM features WHERE user = 1 AND feature = 2 AND time >= 2")
    features.execute("DELETE FROM features WHERE user = 2")
    assert select_values(features, "WHERE user IN (1, 2)") == [1, None, 100, 121, 120]


def test_timestamps_and_ttl(session: Session) -> None:
    session.execute("CREATE TABLE t (k int PRIMARY KEY, v text)")
    session.execute("INSERT INTO t (k, v) VALUES (1, 'newer') USING TIMESTAMP 20 AND TTL 1000")
    session.execute("UPDATE t USING TIMESTAMP 10 AND TIMEOUT 30s SET v = 'older' WHERE k = 1")
    session.execute("DELETE FROM t USING TIMESTAMP 19 WHERE k = 1")
    [(value, timestamp, ttl)] = select_rows(session, "SELECT v, writetime(v), ttl(v) FROM t")
    assert (value, timestamp) == ("newer", 20)
    assert 0 < ttl <= 1000
    session.execute("INSERT INTO t (k, v) VALUES (1, 'expiring') USING TTL 1")
    wait_until(lambda: not select_rows(session, "SELECT * FROM t WHERE k = 1"), "the row expires")


def test_unlogged_batch_with_null_and_unset_values(session: Session) -> None:
    session.execute("CREATE TABLE t (k int PRIMARY KEY, a int, b int)")
    insert = session.prepare("INSERT INTO t (k, a, b) VALUES (?, ?, ?)")
    session.execute(
        "BEGIN UNLOGGED BATCH INSERT INTO t (k, a, b) VALUES (1, 1, 1);"
        " UPDATE t SET a = 2 WHERE k = 2; APPLY BATCH"
    )
    batch = BatchStatement(BatchType.UNLOGGED)
    batch.add(insert, (1, None, UNSET_VALUE))
    batch.add(insert, (3, 3, 3))
    batch.add("DELETE FROM t WHERE k = 2")
    session.execute(batch)
    assert sorted(select_rows(session, "SELECT * FROM t")) == [(1, None, 1), (3, 3, 3)]


def test_scalar_types_round_trip(session: Session) -> None:
    values = {
        "ascii": "plain",
        "bigint": -(2**63),
        "blob": b"\x00\xff",
        "boolean": True,
        "date": Date("2024-02-29"),
        "decimal": decimal.Decimal("-12.3400"),
        "double": 1e-300,
        "float": 0.5,
        "inet": "2001:db8::1",
        "int": -7,
        "smallint": 32767,
        "text": "naïve 'quoted' ✓",
        "time": Time("23:59:59.000000001"),
        "timestamp": datetime.datetime(2024, 1, 2, 3, 4, 5, 6000),
        "timeuuid": uuid.UUID("a747d9c0-d3a1-11ee-8000-000000000001"),
        "tinyint": -128,
        "uuid": uuid.UUID("8e14e760-7fa8-41a6-9f0e-26d8b5c1f6a2"),
        "varint": -(10**30),
    }
    columns = ", ".join(f"c_{name}" for name in values)
    definitions = ", ".join(f"c_{name} {name}" for name in values)
    session.execute(f"CREATE TABLE t (k int PRIMARY KEY, {definitions})")
    insert = f"INSERT INTO t (k, {columns}) VALUES (?{', ?' * len(values)})"
    session.execute(session.prepare(insert), (1, *values.values()))
    # For a statement that is not prepared, the driver formats the values as literals.
    session.execute(insert.replace("?", "%s"), (2, *values.values()))
    assert select_rows(session, f"SELECT {columns} FROM t") == [tuple(values.values())] * 2


@pytest.mark.parametrize(
    "level_name", ["ONE", "TWO", "THREE", "QUORUM", "ALL", "LOCAL_ONE", "LOCAL_QUORUM"]
)
def test_consistency_level(session: Session, level_name: str) -> None:
    def run_statement(text: str, name: str) -> list[tuple[int, ...]]:
        level = ConsistencyLevel.name_to_value[name]
        return select_rows(session, SimpleStatement(text, consistency_level=level))

    session.execute("CREATE TABLE t (k int PRIMARY KEY, v int)")
    run_statement("INSERT INTO t (k, v) VALUES (1, 1)", level_name)
    assert run_statement("SELECT v FROM t WHERE k = 1", "ALL") == [(1,)]
    run_statement("INSERT INTO t (k, v) VALUES (1, 2)", "ALL")
    assert run_statement("SELECT v FROM t WHERE k = 1", level_name) == [(2,)]


def test_large_value_round_trips(session: Session) -> None:
    session.execute("CREATE TABLE t (k int PRIMARY KEY, v blob)")
    value = random.Random(1).randbytes(900_000)
    session.execute(session.prepare("INSERT INTO t (k, v) VALUES (1, ?)"), (value,))
    assert select_rows(session, "SELECT v FROM t WHERE k = 1") == [(value,)]


def test_syntax_error_names_its_position(session: Session) -> None:
    with pytest.raises(SyntaxException, match=r"line 2\D+\d+"):
        session.execute("SELECT *\nFORM t")
