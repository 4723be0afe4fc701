"""A row that separate writes have grown past the size of an internode message."""

from collections.abc import Callable
from typing import Any

import pytest
from cassandra import ConsistencyLevel, InvalidRequest
from cassandra.cluster import Session
from cassandra.query import SimpleStatement

from harness.cluster import ClusterOptions, LocalCluster, create_keyspace, wait_until

ELEMENT_COUNT = 130
ELEMENT = bytes(1 << 20)


def select_all(
    session: Session, text: str, consistency: int = ConsistencyLevel.ALL
) -> list[tuple[Any, ...]]:
    statement = SimpleStatement(f"{text} USING TIMEOUT 120s", consistency_level=consistency)
    return sorted(tuple(row) for row in session.execute(statement, timeout=120))


def write_table(session: Session) -> None:
    """Writes 10 partitions of 3 rows."""
    create_keyspace(session, "ks", replication_factor=2)
    session.set_keyspace("ks")
    session.execute(
        "CREATE TABLE t (k int, c int, v int, l list<blob>, s list<blob> STATIC,"
        " PRIMARY KEY (k, c))"
    )
    for key in range(10):
        for row in range(3):
            session.execute(f"UPDATE t SET v = {row}, l = [0x01] WHERE k = {key} AND c = {row}")


def grow_column(session: Session, column: str, consistency: int = ConsistencyLevel.ALL) -> None:
    """Appends to the row (4, 1), or to the static column of its partition."""
    condition = "k = 4 AND c = 1" if column == "l" else "k = 4"
    append = session.prepare(
        f"UPDATE t USING TIMEOUT 60s SET {column} = {column} + ? WHERE {condition}"
    )
    append.consistency_level = consistency
    for _ in range(ELEMENT_COUNT):
        session.execute(append, ([ELEMENT],), timeout=60)


def count_rows(session: Session, condition: str = "") -> int:
    return int(select_all(session, f"SELECT count(*) FROM t {condition}")[0][0])


def test_only_a_query_that_selects_the_oversized_column_fails(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=2, cores_per_node=1, memory_per_core="1G"))
    session = cluster.open_session()
    write_table(session)
    grow_column(session, "l")
    [(token,)] = select_all(session, "SELECT token(k) FROM t WHERE k = 4 AND c = 0")
    error = rf"k = 4, c = 1 \(token {token} and key 0x00000004\).* column l "

    assert select_all(session, "SELECT k, c, v FROM t") == [
        (key, row, row) for key in range(10) for row in range(3)
    ]
    assert len(select_all(session, "SELECT * FROM t WHERE v = 2 ALLOW FILTERING")) == 10
    assert select_all(session, "SELECT l FROM t WHERE k = 4 LIMIT 1") == [([b"\x01"],)]
    for text in [
        "SELECT * FROM t",
        "SELECT l FROM t WHERE k = 4 AND c = 1",
        "SELECT k FROM t WHERE l CONTAINS 0x02 ALLOW FILTERING",
    ]:
        with pytest.raises(InvalidRequest, match=error):
            select_all(session, text)
    with pytest.raises(InvalidRequest, match="list l is in a row above the limit"):
        session.execute(
            "UPDATE t USING TIMEOUT 60s SET l[0] = 0x02 WHERE k = 4 AND c = 1", timeout=60
        )
    assert (
        count_rows(session, f"WHERE token(k) < {token}")
        + count_rows(session, f"WHERE token(k) > {token}")
        == 27
    )

    # The row has no marker, so only the omitted elements keep it alive.
    session.execute("DELETE v FROM t WHERE k = 4 AND c = 1")
    assert count_rows(session) == 30
    session.execute("DELETE l FROM t WHERE k = 4 AND c = 1")
    assert len(select_all(session, "SELECT * FROM t")) == 29
    for node in cluster.nodes:
        node.run_admin_command("compact")
        assert node.sum_metric("widecore_lsm_data_bytes") < len(ELEMENT)


@pytest.mark.parametrize("column", ["l", "s"])
def test_oversized_row_is_compacted_and_repaired(
    start_cluster: Callable[[ClusterOptions], LocalCluster], column: str
) -> None:
    # Catch-up keeps too little of the log to deliver the row.
    cluster = start_cluster(ClusterOptions(2, 1, "1G", settings={"max_backlog_size": "16M"}))
    source, target = cluster.nodes
    session = cluster.open_session(source)
    write_table(session)
    target.kill_process()
    grow_column(session, column, ConsistencyLevel.ONE)
    source.run_admin_command("compact")

    cluster.start_node(target)
    wait_until(
        lambda: not target.run_admin_command("status")["is_recovering"],
        "the target has copied the row",
        timeout_s=300,
    )
    source.run_admin_command("repair")
    assert (
        target.sum_metric("widecore_repair_stored_bytes_total") > ELEMENT_COUNT * len(ELEMENT) / 2
    )
    assert source.run_admin_command("compare-replicas")["difference_count"] == 0

    assert count_rows(session) == 30
    with pytest.raises(InvalidRequest, match=f"k = 4.* column {column} "):
        select_all(session, "SELECT * FROM t")
    session.execute("DELETE FROM t WHERE k = 4")
    assert len(select_all(session, "SELECT * FROM t")) == 27
