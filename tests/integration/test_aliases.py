"""Aliases as a stock driver and the admin commands see them."""

import re
import struct
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from cassandra import AlreadyExists, InvalidRequest, Unauthorized
from cassandra.auth import PlainTextAuthProvider
from cassandra.cluster import Session
from cassandra.concurrent import execute_concurrent_with_args

from harness.certificates import write_secret
from harness.cluster import (
    REPOSITORY_ROOT,
    ClusterOptions,
    LocalCluster,
    create_keyspace,
    run_widecore,
    select_rows,
    wait_until,
)
from harness.frames import RawConnection, make_execute_frame, prepare_statement
from integration.test_datagrams import RawChannel

COLUMNS = "(user bigint, feature text, value text, PRIMARY KEY (user, feature))"


def create_alias(session: Session) -> None:
    for table in ("v1", "v2"):
        session.execute(f"CREATE TABLE {table} {COLUMNS}")
    session.execute("CREATE ALIAS features FOR v1")


def load_table(session: Session, table: str, users: range) -> None:
    """Each value is the name of the table, with a timestamp of an hour ago."""
    insert = session.prepare(
        f"INSERT INTO {table} (user, feature, value) VALUES (?, 'f', '{table}') "
        f"USING TIMESTAMP {(int(time.time()) - 3600) * 10**6}"
    )
    execute_concurrent_with_args(session, insert, [(user,) for user in users])


def sum_metric(cluster: LocalCluster, name: str, **labels: str) -> float:
    return sum(node.sum_metric(name, **labels) for node in cluster.nodes)


def test_switch_and_rollback_keep_later_writes_and_erasures(
    shared_cluster: LocalCluster, session: Session
) -> None:
    create_alias(session)
    load_table(session, "v1", range(3))
    select = session.prepare("SELECT user, value FROM features WHERE user IN ?")
    update = session.prepare("UPDATE features SET value = ? WHERE user = ? AND feature = 'f'")
    erase = session.prepare("DELETE FROM features WHERE user = ?")

    session.execute("ALTER ALIAS features FOR v1 ALSO WRITE v2")
    session.execute(update, ("streamed", 0))
    session.execute(erase, [1])
    load_table(session, "v2", range(4))
    users = [list(range(5))]
    assert select_rows(session, select, users) == [(0, "streamed"), (2, "v1")]

    unprepared_count = sum_metric(shared_cluster, "widecore_cql_unknown_statement_ids_total")
    session.execute("ALTER ALIAS features FOR v2 ALSO WRITE v1")
    assert select_rows(session, select, users) == [(0, "streamed"), (2, "v2"), (3, "v2")]
    session.execute(update, ("later", 4))
    session.execute(erase, [2])

    session.execute("ALTER ALIAS features FOR v1 ALSO WRITE v2")
    assert select_rows(session, select, users) == [(0, "streamed"), (4, "later")]
    assert unprepared_count == sum_metric(
        shared_cluster, "widecore_cql_unknown_statement_ids_total"
    )
    for statement in ("DROP TABLE v2", "TRUNCATE v1", "ALTER ALIAS features FOR v2"):
        with pytest.raises(InvalidRequest):
            session.execute(statement)
    with pytest.raises(AlreadyExists):
        session.execute("CREATE ALIAS features FOR v2")
    session.execute("ALTER ALIAS features FOR v1")
    session.execute("DROP TABLE v2")


def test_recipes_of_the_manual_run(shared_cluster: LocalCluster, session: Session) -> None:
    manual = REPOSITORY_ROOT / "docs/manual"
    last_events = (manual / "modelling.md").read_text().split("## The last N")[1].split("\n## ")[0]
    text = (manual / "refresh.md").read_text() + last_events
    for language, block in re.findall(r"```(sql|sh)\n(.*?)```", text, re.DOTALL):
        if language == "sh":
            command = block.replace("NODE", shared_cluster.nodes[0].address)
            run_widecore(*command.replace("bidding", session.keyspace).split()[1:])
            continue
        for statement in block.split(";")[:-1]:
            session.execute(statement)
    assert select_rows(session, "SELECT * FROM features") == [(42, "interest", b"\x01")]
    assert select_rows(session, "SELECT ad_id FROM recent_clicks") == [(7,)]


def test_driver_sees_a_table_and_routes_to_the_owning_core(
    shared_cluster: LocalCluster, session: Session
) -> None:
    observer = shared_cluster.open_session()
    create_alias(session)

    def get_tables() -> dict[str, object]:
        return dict(observer.cluster.metadata.keyspaces[session.keyspace].tables)

    wait_until(lambda: "features" in get_tables(), "another client has the alias")
    table = session.cluster.metadata.keyspaces[session.keyspace].tables["features"]
    assert [column.name for column in table.primary_key] == ["user", "feature"]
    select = session.prepare("SELECT value FROM features WHERE user = ?")
    assert select.routing_key_indexes == [0]

    def count_requests() -> list[float]:
        name = "widecore_coordinator_requests_total"
        return [sum_metric(shared_cluster, name, route=route) for route in routes]

    wait_until(
        lambda: all(pool.get_state()["open_count"] == 2 for pool in session.get_pools()),
        "the driver has a connection to every core",
    )
    routes = ("owning_core", "other_core", "non_replica_node")
    initial_counts = count_requests()
    for user in range(100):
        session.execute(select, [user])
    assert count_requests() == [initial_counts[0] + 100, *initial_counts[1:]]
    session.execute("DROP ALIAS features")
    wait_until(lambda: "features" not in get_tables(), "the other client has lost the alias")


def test_datagram_lookup_follows_a_switch(shared_cluster: LocalCluster, session: Session) -> None:
    create_alias(session)
    session.execute("ALTER ALIAS features FOR v1 ALSO WRITE v2")
    for table in ("v1", "v2"):
        load_table(session, table, range(1))
    with RawConnection(shared_cluster.nodes[0].address) as connection:
        connection.send_startup()
        text = f"SELECT value FROM {session.keyspace}.features WHERE user = ?"
        lookup = make_execute_frame(prepare_statement(connection, text), [struct.pack(">q", 0)])
        channel = RawChannel(connection)
        with channel.socket:
            assert channel.exchange_message(lookup.encode()).endswith(b"v1")
            session.execute("ALTER ALIAS features FOR v2 ALSO WRITE v1")
            assert channel.exchange_message(lookup.encode()).endswith(b"v2")


def test_prepare_switch_compacts_and_warms_beside_a_dead_node(cluster: LocalCluster) -> None:
    session = cluster.open_session(cluster.nodes[0])
    create_keyspace(session, "ks")
    create_alias(session)
    host = cluster.nodes[0].address
    for name, message in [
        ("ks.v2", "not in the ALSO WRITE clause"),
        ("ks.v1", "not in the ALSO WRITE clause"),
        ("ks.features", "is an alias"),
        ("ks.missing", "does not exist"),
        ("v2", "KEYSPACE.TABLE"),
    ]:
        result = run_widecore(
            "admin", "--host", host, "prepare-switch", "--table", name, check=False
        )
        assert result.returncode != 0
        assert message in result.stderr
    session.execute("ALTER ALIAS features FOR v1 ALSO WRITE v2")
    for table in ("v1", "v2"):
        load_table(session, table, range(1000))
    cluster.nodes[2].kill_process()
    nodes = cluster.nodes[:2]
    select = session.prepare("SELECT value FROM features WHERE user = ?")

    def count_misses(users: range, expected_value: str) -> float:
        initial_count = sum(node.sum_metric("widecore_cache_misses_total") for node in nodes)
        for user in users:
            assert select_rows(session, select, [user]) == [(expected_value,)]
        return sum(node.sum_metric("widecore_cache_misses_total") for node in nodes) - initial_count

    wait_until(lambda: count_misses(range(100), "v1") == 0, "the read keys are cached")
    result = nodes[0].run_admin_command("prepare-switch", "--table", "ks.v2")
    assert result["node_count"] == 2
    assert [entry["node"] for entry in result["missing_nodes"]] == [cluster.nodes[2].address]
    assert 100 <= result["loaded_key_count"] <= 200
    for node in nodes:
        tables = node.run_admin_command("table-stats", "--table", "ks.features")["tables"]
        assert [table["table"] for table in tables] == ["ks.v1", "ks.v2"]
        assert tables[1]["sstable_bytes"] > 0
    session.execute("ALTER ALIAS features FOR v2 ALSO WRITE v1")
    # A hedged read may reach a replica that has never had its key.
    assert count_misses(range(100), "v2") < 50
    assert count_misses(range(100, 200), "v2") >= 100


def test_snapshot_of_an_alias_has_its_tables_and_its_definition(cluster: LocalCluster) -> None:
    session = cluster.open_session()
    create_keyspace(session, "ks")
    create_alias(session)
    session.execute(f"CREATE TABLE other {COLUMNS}")
    session.execute("ALTER ALIAS features FOR v1 ALSO WRITE v2")
    for table in ("v1", "v2"):
        load_table(session, table, range(10))
    session.execute("ALTER ALIAS features FOR v2 ALSO WRITE v1")

    def take_snapshot(name: str, table: str) -> str:
        for node in cluster.nodes:
            node.run_admin_command("snapshot", "--name", name, "--table", table)
        return (cluster.nodes[0].data_directory / "snapshots" / name / "schema.cql").read_text()

    assert "ALIAS" not in take_snapshot("one_table", "ks.v2")
    script = take_snapshot("alias", "ks.features")
    assert "ks.other" not in script
    session.execute("DROP KEYSPACE ks")
    for statement in script.split(";")[:-1]:
        session.execute(statement)
    for node in cluster.nodes:
        node.run_admin_command("restore", "--name", "alias", "--table", "ks.features")
    assert select_rows(session, "SELECT value FROM ks.features") == [("v2",)] * 10
    assert select_rows(session, "SELECT value FROM ks.v1") == [("v1",)] * 10
    with pytest.raises(InvalidRequest, match="may lack writes"):
        session.execute("ALTER ALIAS ks.features FOR v1 ALSO WRITE v2")


@pytest.mark.parametrize("is_cluster_backup", [False, True], ids=["snapshot", "cluster_backup"])
def test_restored_alias_refuses_the_same_late_writes(
    cluster: LocalCluster, tmp_path: Path, is_cluster_backup: bool
) -> None:
    session = cluster.open_session()
    create_keyspace(session, "ks")
    create_alias(session)
    session.execute("DELETE FROM features USING TIMESTAMP 30 WHERE user = 1")
    for tables in ("v1 ALSO WRITE v2", "v2 ALSO WRITE v1", "v2"):
        session.execute(f"ALTER ALIAS features FOR {tables}")
    first_node = cluster.nodes[0]
    if is_cluster_backup:
        flags = ("--host", first_node.address, f"--location=file://{tmp_path}", "--name=saved")
        run_widecore("backup", "create", *flags)
        session.execute("DROP KEYSPACE ks")
        run_widecore("backup", "restore", *flags)
    else:
        for node in cluster.nodes:
            node.run_admin_command("snapshot", "--name", "saved", "--table", "ks.features")
        session.execute("DROP KEYSPACE ks")
        script = (first_node.data_directory / "snapshots/saved/schema.cql").read_text()
        for statement in script.split(";")[:-1]:
            session.execute(statement)
        for node in cluster.nodes:
            node.run_admin_command("restore", "--name", "saved")
    insert = "INSERT INTO ks.features (user, feature) VALUES (1, 'f') USING TIMESTAMP {}"
    with pytest.raises(InvalidRequest, match="is not above 30"):
        session.execute(insert.format(30))
    session.execute(insert.format(31))


def test_grants_on_an_alias_outlast_its_tables(
    start_cluster: Callable[[ClusterOptions], LocalCluster], tmp_path: Path
) -> None:
    settings = {"superuser_password_file": write_secret(tmp_path / "password", "password")}
    cluster = start_cluster(ClusterOptions(node_count=1, settings=settings))
    admin = cluster.open_session(auth_provider=PlainTextAuthProvider("admin", "password"))
    create_keyspace(admin, "ks", replication_factor=1)
    create_alias(admin)
    admin.execute("CREATE ROLE bidder WITH PASSWORD = 'secret' AND LOGIN = true")
    bidder = cluster.open_session(auth_provider=PlainTextAuthProvider("bidder", "secret"))
    bidder.set_keyspace("ks")

    def assert_unauthorized(*statements: str) -> None:
        for statement in statements:
            with pytest.raises(Unauthorized):
                bidder.execute(statement)

    select, delete = "SELECT * FROM features", "DELETE FROM features WHERE user = 1"
    add_table = "ALTER ALIAS features FOR v1 ALSO WRITE v2"
    admin.execute("GRANT ALL ON v1 TO bidder")
    assert_unauthorized(select, delete, "ALTER ALIAS features FOR v1", "DROP ALIAS features")
    admin.execute("GRANT SELECT, MODIFY, ALTER ON features TO bidder")
    admin.execute("GRANT CREATE ON KEYSPACE ks TO bidder")
    assert_unauthorized(add_table, "CREATE ALIAS other FOR v2")
    admin.execute("GRANT SELECT, MODIFY, ALTER ON v2 TO bidder")
    bidder.execute(add_table)
    bidder.execute("ALTER ALIAS features FOR v2 ALSO WRITE v1")
    bidder.execute("ALTER ALIAS features FOR v2")
    admin.execute("DROP TABLE v1")
    admin.execute("REVOKE ALL ON v2 FROM bidder")
    bidder.execute(delete)
    assert select_rows(bidder, select) == []
    assert_unauthorized("SELECT * FROM v2")
    admin.execute("DROP ALIAS features")
    admin.execute("CREATE ALIAS features FOR v2")
    assert_unauthorized(select, delete)


def test_switch_returns_no_row_under_an_earlier_deletion(session: Session) -> None:
    create_alias(session)
    timestamp = time.time_ns() // 1000
    session.execute(f"DELETE FROM features USING TIMESTAMP {timestamp} WHERE user = 1")
    session.execute("ALTER ALIAS features FOR v1 ALSO WRITE v2")
    session.execute(
        f"INSERT INTO features (user, feature) VALUES (1, 'f') USING TIMESTAMP {timestamp - 1000}"
    )
    assert select_rows(session, "SELECT user FROM features") == []
    session.execute("ALTER ALIAS features FOR v2 ALSO WRITE v1")
    assert select_rows(session, "SELECT user FROM features") == []


@pytest.mark.parametrize(
    "late_write",
    [
        "UPDATE features USING TIMESTAMP {} SET value = 'late' WHERE user = 1 AND feature = 'f'",
        "DELETE FROM features USING TIMESTAMP {} WHERE user = 1",
    ],
    ids=["value", "deletion"],
)
def test_late_write_does_not_override_a_loaded_value(session: Session, late_write: str) -> None:
    create_alias(session)
    statement = late_write.format(time.time_ns() // 1000 - 60 * 10**6)
    session.execute("INSERT INTO features (user, feature, value) VALUES (1, 'f', 'v2')")
    session.execute("ALTER ALIAS features FOR v1 ALSO WRITE v2")
    load_table(session, "v2", range(1, 2))
    session.execute(statement)
    session.execute("ALTER ALIAS features FOR v2 ALSO WRITE v1")
    assert select_rows(session, "SELECT value FROM features") == [("v2",)]
    session.execute("ALTER ALIAS features FOR v2")
    with pytest.raises(InvalidRequest, match="use a later timestamp"):
        session.execute(statement)
    assert select_rows(session, "SELECT value FROM features") == [("v2",)]
