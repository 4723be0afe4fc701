"""A page has a row, or is the last, or the request times out."""

import contextlib

import pytest
from cassandra import ReadTimeout
from cassandra.cluster import Session
from cassandra.query import SimpleStatement

from harness.cluster import LocalCluster, create_keyspace, select_rows, wait_until

ROW_COUNT = 12_000
BATCH_SIZE = 200
WIDE_KEY = -1
LISTED_KEYS = ", ".join(map(str, range(3000)))
# Each has few results, behind or between many rows that it skips.
QUERIES = [
    "SELECT p FROM live WHERE v = 1 ALLOW FILTERING",
    "SELECT p FROM live WHERE v = 2 ALLOW FILTERING",
    f"SELECT c FROM live WHERE p = {WIDE_KEY} AND v = 1 ALLOW FILTERING",
    f"SELECT c FROM live WHERE p = {WIDE_KEY} AND v = 1 ORDER BY c DESC ALLOW FILTERING",
    f"SELECT p FROM live WHERE p IN ({LISTED_KEYS}) AND v = 1 ALLOW FILTERING",
    "SELECT p, count(*) FROM live WHERE v = 1 GROUP BY p, c ALLOW FILTERING",
    "SELECT p FROM live WHERE v = 1 PER PARTITION LIMIT 1 ALLOW FILTERING",
    "SELECT count(*) FROM live",
    *(
        query.format(table)
        for table in ("expired", "deleted")
        for query in (
            f"SELECT c FROM {{}} WHERE p = {WIDE_KEY}",
            f"SELECT c FROM {{}} WHERE p = {WIDE_KEY} GROUP BY c LIMIT 1",
            "SELECT DISTINCT p FROM {}",
        )
    ),
    "SELECT table_name FROM system_schema.columns WHERE column_name = 'peer' ALLOW FILTERING",
]


@pytest.fixture(scope="module")
def sparse_session(shared_cluster: LocalCluster) -> Session:
    session = shared_cluster.open_session()
    create_keyspace(session, "short_pages")
    keys = [(p, c) for index in range(ROW_COUNT) for p, c in ((WIDE_KEY, index), (index, 0))]
    for table, write in {
        "live": "UPDATE live SET v = 0",
        "expired": "UPDATE expired USING TTL 1 SET v = 0",
        "deleted": "DELETE FROM deleted",
    }.items():
        session.execute(f"CREATE TABLE {table} (p int, c int, v int, PRIMARY KEY (p, c))")
        writes = f"{write} WHERE p = ? AND c = ?;" * BATCH_SIZE
        batch = session.prepare(f"BEGIN UNLOGGED BATCH {writes} APPLY BATCH")
        for start in range(0, len(keys), BATCH_SIZE):
            session.execute(
                batch, [part for key in keys[start : start + BATCH_SIZE] for part in key]
            )
        for p, c in ((WIDE_KEY, ROW_COUNT - 50), (1500, 0), (2999, 0)):
            session.execute(f"INSERT INTO {table} (p, c, v) VALUES ({p}, {c}, 1)")
    count_query = "SELECT count(*) FROM expired"
    wait_until(lambda: select_rows(session, count_query) == [(3,)], "the rows have expired")
    return session


@pytest.mark.parametrize("query", QUERIES, ids=lambda query: query[:80])
def test_page_with_a_paging_state_has_a_row(sparse_session: Session, query: str) -> None:
    expected_rows = select_rows(sparse_session, SimpleStatement(query, fetch_size=None))
    # The timeout grows until the query completes, so it passes the range in which pages end early.
    timeout_us = 100
    while True:
        statement = SimpleStatement(f"{query} USING TIMEOUT {timeout_us}us")
        rows: list[tuple[object, ...]] = []
        paging_state = None
        with contextlib.suppress(ReadTimeout):
            while True:
                page = sparse_session.execute(statement, paging_state=paging_state)
                rows += map(tuple, page.current_rows)
                paging_state = page.paging_state
                if paging_state is None:
                    assert rows == expected_rows
                    return
                assert page.current_rows
        assert rows == expected_rows[: len(rows)]
        timeout_us = timeout_us * 3 // 2
