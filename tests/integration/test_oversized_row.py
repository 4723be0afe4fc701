"""A row that separate writes have grown past the size of an internode message."""

from collections.abc import Callable

import pytest
from cassandra import ConsistencyLevel, InvalidRequest
from cassandra.query import SimpleStatement

from harness.cluster import ClusterOptions, LocalCluster, create_keyspace


def test_scan_names_the_partition_of_an_oversized_row(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=2, cores_per_node=1, memory_per_core="1G"))
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=2)
    session.execute("CREATE TABLE ks.t (k int PRIMARY KEY, m map<int, blob>)")
    update = session.prepare("UPDATE ks.t SET m[?] = ? WHERE k = ?")
    for key in range(10):
        session.execute(update, (0, b"x", key))
    [(token,)] = session.execute("SELECT token(k) FROM ks.t WHERE k = 4")
    for index in range(130):
        session.execute(update, (index, bytes(1 << 20), 4))

    def count_rows(condition: str = "") -> int:
        text = f"SELECT count(*) FROM ks.t {condition} USING TIMEOUT 60s"
        statement = SimpleStatement(text, consistency_level=ConsistencyLevel.ALL)
        return int(session.execute(statement, timeout=60).one()[0])

    with pytest.raises(InvalidRequest, match=f"token {token} and key 0x00000004"):
        count_rows()
    assert count_rows(f"WHERE token(k) < {token}") + count_rows(f"WHERE token(k) > {token}") == 9
    session.execute("DELETE FROM ks.t WHERE k = 4")
    assert count_rows() == 9
