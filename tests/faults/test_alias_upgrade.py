"""An alias that has two tables during the upgrade from 0.4.0."""

import time
from pathlib import Path

import pytest
from cassandra import InvalidRequest
from cassandra.cluster import Session

from harness.cluster import ClusterOptions, LocalCluster, create_keyspace, select_rows
from harness.known_issues import assert_promise, expect_failure
from harness.releases import run_release_cluster, upgrade_all_nodes


def drop_column_from_read_table(cluster: LocalCluster) -> Session:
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
    return session


def test_column_dropped_before_the_upgrade_does_not_return(tmp_path: Path) -> None:
    with run_release_cluster("0.4.0", tmp_path, ClusterOptions(1, 1, "128M")) as cluster:
        drop_column_from_read_table(cluster)
        upgrade_all_nodes(cluster)
        session = cluster.open_session()
        with pytest.raises(InvalidRequest, match="still has the values"):
            session.execute("ALTER TABLE ks.tuesday ADD old int")
        for text in (
            "ALTER TABLE ks.monday DROP old",
            "ALTER TABLE ks.monday ADD old int",
            "ALTER TABLE ks.tuesday ADD old int",
            "ALTER ALIAS ks.features FOR monday ALSO WRITE tuesday",
        ):
            session.execute(text)
        assert select_rows(session, "SELECT v, old FROM ks.features") == [(1, None)]


def test_column_added_again_before_the_upgrade_has_no_old_values(tmp_path: Path) -> None:
    with run_release_cluster("0.4.0", tmp_path, ClusterOptions(1, 1, "128M")) as cluster:
        drop_column_from_read_table(cluster).execute("ALTER TABLE ks.tuesday ADD old int")
        upgrade_all_nodes(cluster)
        session = cluster.open_session()
        with pytest.raises(InvalidRequest, match="may have dropped values"):
            session.execute("ALTER ALIAS ks.features FOR monday ALSO WRITE tuesday")
        rows = select_rows(session, "SELECT old FROM ks.features")
        assert rows == [(None,)]
        for text in (
            "ALTER ALIAS ks.features FOR tuesday",
            "TRUNCATE ks.monday",
            "ALTER ALIAS ks.features FOR tuesday ALSO WRITE monday",
            "INSERT INTO ks.monday (k, v) VALUES (1, 1)",
            "ALTER TABLE ks.monday ADD new int",
            "ALTER TABLE ks.tuesday ADD new int",
            "ALTER ALIAS ks.features FOR monday ALSO WRITE tuesday",
        ):
            session.execute(text)
        assert select_rows(session, "SELECT v, old FROM ks.features") == [(1, None)]


def test_repeated_alias_statement_does_not_permit_a_switch_to_old_values(tmp_path: Path) -> None:
    with run_release_cluster("0.4.0", tmp_path, ClusterOptions(1, 1, "128M")) as cluster:
        drop_column_from_read_table(cluster).execute("ALTER TABLE ks.tuesday ADD old int")
        upgrade_all_nodes(cluster)
        session = cluster.open_session()
        session.execute("ALTER ALIAS ks.features FOR tuesday ALSO WRITE monday")
        session.execute("CREATE TABLE ks.wednesday (k int PRIMARY KEY, v int, old int)")
        session.execute("ALTER ALIAS ks.features FOR tuesday ALSO WRITE monday, wednesday")
        for tables in ("monday ALSO WRITE tuesday", "wednesday ALSO WRITE tuesday, monday"):
            with pytest.raises(InvalidRequest, match="table monday may have dropped values"):
                session.execute(f"ALTER ALIAS ks.features FOR {tables}")


@pytest.mark.parametrize("tables", [("monday", "tuesday"), ("tuesday", "monday")])
def test_alias_switches_to_a_table_added_after_the_upgrade(
    tmp_path: Path, tables: tuple[str, str]
) -> None:
    with run_release_cluster("0.4.0", tmp_path, ClusterOptions(1, 1, "128M")) as cluster:
        session = cluster.open_session()
        create_keyspace(session, "ks", replication_factor=1)
        for table in tables:
            session.execute(f"CREATE TABLE ks.{table} (k int PRIMARY KEY, v int, old int)")
        session.execute("CREATE ALIAS ks.features FOR monday")
        for table in tables:
            session.execute(f"ALTER TABLE ks.{table} DROP old")
            session.execute(f"ALTER TABLE ks.{table} ADD new int")
        upgrade_all_nodes(cluster)
        session = cluster.open_session()
        for text in (
            "ALTER ALIAS ks.features FOR monday ALSO WRITE tuesday",
            "INSERT INTO ks.features (k, v, new) VALUES (1, 1, 2)",
            "ALTER ALIAS ks.features FOR tuesday ALSO WRITE monday",
            "ALTER ALIAS ks.features FOR monday ALSO WRITE tuesday",
        ):
            session.execute(text)
        assert select_rows(session, "SELECT v, new FROM ks.features") == [(1, 2)]


@expect_failure("a gap in the column ids does not tell when its column was dropped")
def test_alias_switches_after_a_later_drop_of_another_column(tmp_path: Path) -> None:
    with run_release_cluster("0.4.0", tmp_path, ClusterOptions(1, 1, "128M")) as cluster:
        session = cluster.open_session()
        create_keyspace(session, "ks", replication_factor=1)
        for text in (
            "CREATE TABLE ks.monday (k int PRIMARY KEY, v int, old int)",
            "CREATE TABLE ks.tuesday (k int PRIMARY KEY, v int, old int)",
            "CREATE ALIAS ks.features FOR monday ALSO WRITE tuesday",
            "ALTER TABLE ks.tuesday ADD new int",
            "ALTER TABLE ks.monday ADD new int",
        ):
            session.execute(text)
        upgrade_all_nodes(cluster)
        session = cluster.open_session()
        session.execute("ALTER TABLE ks.monday DROP old")
        session.execute("ALTER TABLE ks.tuesday DROP old")
        try:
            session.execute("ALTER ALIAS ks.features FOR tuesday ALSO WRITE monday")
        except InvalidRequest as error:
            assert_promise("may have dropped values" not in str(error), str(error))
            raise


@expect_failure("a late write copies the newer cells of the other table by their column names")
def test_late_write_copies_no_value_that_was_dropped_before_the_upgrade(tmp_path: Path) -> None:
    with run_release_cluster("0.4.0", tmp_path, ClusterOptions(1, 1, "128M")) as cluster:
        session = cluster.open_session()
        create_keyspace(session, "ks", replication_factor=1)
        for text in (
            "CREATE TABLE ks.monday (k int PRIMARY KEY, old int)",
            "CREATE TABLE ks.tuesday (k int PRIMARY KEY, old int)",
            "CREATE ALIAS ks.features FOR monday",
        ):
            session.execute(text)
        timestamp = time.time_ns() // 1000
        for text in (
            f"INSERT INTO ks.features (k, old) VALUES (1, 42) USING TIMESTAMP {timestamp}",
            "ALTER ALIAS ks.features FOR monday ALSO WRITE tuesday",
            "ALTER ALIAS ks.features FOR tuesday ALSO WRITE monday",
            "ALTER TABLE ks.tuesday DROP old",
            "ALTER TABLE ks.tuesday ADD old int",
        ):
            session.execute(text)
        upgrade_all_nodes(cluster)
        session = cluster.open_session()
        session.execute(f"DELETE FROM ks.features USING TIMESTAMP {timestamp - 1} WHERE k = 1")
        rows = select_rows(session, "SELECT old FROM ks.features")
        assert_promise((42,) not in rows, f"the dropped column has {rows}")
