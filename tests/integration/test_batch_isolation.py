"""A page shows a batch as a whole, in a partition that takes many reads."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from cassandra import ConsistencyLevel
from cassandra.cluster import Session
from cassandra.query import SimpleStatement

from harness.cluster import LocalCluster, select_rows, wait_until

ROW_COUNT = 2000
ROWS_PER_WRITE = 100
READ_COUNT = 20


def write_batches(session: Session, is_stopped: threading.Event) -> None:
    """Gives the first and the last row the same new value, until `is_stopped` is set."""
    update = session.prepare(f"UPDATE t SET v = ? WHERE k = 1 AND n IN (0, {ROW_COUNT - 1})")
    values = itertools.count(1)
    while not is_stopped.is_set():
        session.execute(update, [next(values)])


@pytest.mark.parametrize("level", ["ONE", "QUORUM", "ALL"])
def test_page_of_a_large_partition_shows_whole_batches(
    shared_cluster: LocalCluster, session: Session, level: str
) -> None:
    session.execute("CREATE TABLE t (k int, n int, v int, padding text, PRIMARY KEY (k, n))")
    load = session.prepare("UPDATE t SET v = 0, padding = ? WHERE k = 1 AND n IN ?")
    load.consistency_level = ConsistencyLevel.ALL
    for start in range(0, ROW_COUNT, ROWS_PER_WRITE):
        session.execute(load, ["x" * 1024, list(range(start, start + ROWS_PER_WRITE))])

    is_stopped = threading.Event()
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_batches, session, is_stopped)
        try:
            for clauses in ("WHERE k = 1", "WHERE k = 1 ORDER BY n DESC", ""):
                statement = SimpleStatement(
                    f"SELECT v FROM t {clauses}",
                    consistency_level=ConsistencyLevel.name_to_value[level],
                )
                observed_values: set[object] = set()
                while len(observed_values) < READ_COUNT and not writer.done():
                    rows = select_rows(session, statement)
                    assert len(rows) == ROW_COUNT
                    assert rows[0] == rows[-1]
                    observed_values.add(rows[0])
        finally:
            is_stopped.set()
        writer.result()
    wait_until(
        lambda: (
            not any(node.sum_metric("widecore_replica_read_views") for node in shared_cluster.nodes)
        ),
        "the replicas have closed their snapshots",
    )
