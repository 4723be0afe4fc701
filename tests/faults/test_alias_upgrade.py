"""Open bug: an alias that has two tables during the upgrade from 0.4.0."""

from pathlib import Path

from cassandra import InvalidRequest

from harness.cluster import ClusterOptions, create_keyspace, select_rows
from harness.known_issues import assert_promise, expect_failure
from harness.releases import run_release_cluster, upgrade_all_nodes


@expect_failure("a column is marked as outdated only if its drop follows feature level 6")
def test_column_dropped_before_the_upgrade_does_not_return(tmp_path: Path) -> None:
    with run_release_cluster("0.4.0", tmp_path, ClusterOptions(1, 1, "128M")) as cluster:
        session = cluster.open_session()
        create_keyspace(session, "ks", replication_factor=1)
        for text in (
            "CREATE TABLE ks.monday (k int PRIMARY KEY, v int, old int)",
            "CREATE TABLE ks.tuesday (k int PRIMARY KEY, v int, old int)",
            "CREATE ALIAS ks.features FOR monday ALSO WRITE tuesday",
            "INSERT INTO ks.features (k, v, old) VALUES (1, 1, 42)",
            "ALTER ALIAS ks.features FOR tuesday ALSO WRITE monday",
            "ALTER TABLE ks.tuesday DROP old",
        ):
            session.execute(text)
        upgrade_all_nodes(cluster)
        session = cluster.open_session()
        try:
            session.execute("ALTER TABLE ks.tuesday ADD old int")
        except InvalidRequest as error:
            assert "still has the values" in str(error)
            return
        session.execute("ALTER ALIAS ks.features FOR monday ALSO WRITE tuesday")
        rows = select_rows(session, "SELECT old FROM ks.features")
        assert_promise(rows == [(None,)], f"the dropped column has {rows}")
