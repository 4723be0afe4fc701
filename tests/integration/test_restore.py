"""What a restore reports as missing, restores of single tables, and incremental snapshots."""

import random
import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from cassandra.cluster import Session

from faults.injection import corrupt_stored_text
from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    Node,
    create_keyspace,
    run_widecore,
    select_rows,
    wait_until,
)
from harness.load import create_records_table, find_wrong_keys, write_records
from harness.queries import SHORT_PURGE_MARGIN_S

StartCluster = Callable[[ClusterOptions], LocalCluster]
SELECT_TOKENS = "SELECT token(key) FROM ks.records"


def get_admin_output(node: Node, *arguments: object) -> str:
    return run_widecore("admin", "--host", node.address, *arguments).stdout


def get_admin_error(node: Node, *arguments: object) -> str:
    result = run_widecore("admin", "--host", node.address, *arguments, check=False)
    assert result.returncode != 0, result.stdout
    return result.stderr


def restore_table(node: Node, name: str, *arguments: str) -> Any:
    """Returns the state of the only table."""
    result = node.run_admin_command("restore", f"--name={name}", *arguments)
    [table] = result["tables"]
    assert result["is_complete"] == (table["state"] == "complete")
    return table


def get_snapshot_path(node: Node, name: str) -> Path:
    return node.data_directory / "snapshots" / name


def select_tokens(session: Session) -> set[int]:
    return {token for (token,) in select_rows(session, SELECT_TOKENS)}


def test_restore_names_exactly_the_missing_ranges(start_cluster: StartCluster) -> None:
    source = start_cluster(ClusterOptions(node_count=4, cores_per_node=1))
    session = create_records_table(source.open_session())
    write_records(session, range(2000))
    source.nodes[0].run_admin_command("repair")
    all_tokens = select_tokens(session)
    target = start_cluster(ClusterOptions(node_count=2, cores_per_node=2))
    for index, node in enumerate(source.nodes):
        directory = node.run_admin_command("snapshot", "--name=monday")["directory"]
        shutil.copytree(directory, get_snapshot_path(target.nodes[index % 2], f"part{index}"))
    session = create_records_table(target.open_session(), replication_factor=2)
    first, second = target.nodes

    output = get_admin_output(first, "restore", "--name=part2")
    assert "ks.records: INCOMPLETE" in output
    assert "Complete" not in output
    table = restore_table(first, "part2")  # A repetition counts once.
    assert table["state"] == "incomplete"
    assert table["missing_nodes"] == [source.nodes[index].address for index in (0, 1, 3)]
    ranges = table["missing_ranges"]
    assert all(f"[{low}, {high}]" in output for low, high in ranges)
    missing_tokens = {t for t in all_tokens if any(low <= t <= high for low, high in ranges)}
    assert missing_tokens == all_tokens - select_tokens(session) != set()

    table = restore_table(second, "part1")
    assert (table["state"], table["missing_ranges"]) == ("incomplete", [])
    assert table["partial_ranges"]
    first.kill_process()
    assert first.address in get_admin_error(second, "check-restore")
    target.start_node(first)
    assert restore_table(second, "part3")["state"] == "quorum"
    assert source.nodes[0].address in get_admin_error(second, "check-restore")
    assert restore_table(first, "part0")["state"] == "complete"
    assert "ks.records: complete" in get_admin_output(second, "check-restore")
    assert select_tokens(session) == all_tokens

    session.execute("TRUNCATE records")
    assert "no restore" in get_admin_error(first, "check-restore")
    assert restore_table(first, "part0")["missing_ranges"]


def test_other_backups_and_failed_restores_do_not_complete_a_table(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=2))
    first, second = cluster.nodes
    session = create_records_table(cluster.open_session(), replication_factor=1)
    for name, keys in (("monday", range(300)), ("tuesday", range(300, 600))):
        write_records(session, keys)
        for node in cluster.nodes:
            node.run_admin_command("snapshot", f"--name={name}")
    session.execute("TRUNCATE records")
    assert [restore_table(node, "monday")["state"] for node in cluster.nodes][1] == "complete"
    assert restore_table(first, "tuesday")["missing_nodes"] == [second.address]

    directory = get_snapshot_path(second, "tuesday")
    shutil.copytree(directory, get_snapshot_path(second, "intact"))
    # An equal size does not hide that the file is another core's.
    contents = (directory / "core1.data").read_bytes()
    foreign = (directory / "core0.data").read_bytes().ljust(len(contents), b"\0")[: len(contents)]
    (directory / "core1.data").write_bytes(foreign)
    assert "core1.data" in get_admin_error(second, "restore", "--name=tuesday")
    assert second.address in get_admin_error(first, "check-restore")
    for name, expected_error in (("core0.data", "core0.data"), ("manifest", "has no manifest")):
        (directory / name).unlink()
        assert expected_error in get_admin_error(second, "restore", "--name=tuesday")
        assert second.run_admin_command("list-snapshots")["tuesday"]["state"] == "incomplete"
    assert restore_table(second, "intact")["state"] == "complete"
    assert find_wrong_keys(session, range(600)) == []

    # The automatic snapshots of the TRUNCATE are a later backup.
    for node, expected_state in zip(cluster.nodes, ("incomplete", "complete"), strict=True):
        name = wait_for_dropped_snapshot(node)
        tables = node.run_admin_command("restore", f"--name={name}")["tables"]
        assert {table["state"] for table in tables} == {expected_state}


def wait_for_dropped_snapshot(node: Node) -> str:
    def list_names() -> list[str]:
        return [
            name
            for name, snapshot in node.run_admin_command("list-snapshots").items()
            if name.startswith("dropped") and snapshot["state"] == "complete"
        ]

    wait_until(list_names, "the automatic snapshot is written")
    return list_names()[0]


@pytest.mark.parametrize("is_found_by_scrub", [False, True])
def test_automatic_snapshot_of_corrupt_data_is_never_complete(
    start_cluster: StartCluster, is_found_by_scrub: bool
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1))
    [node] = cluster.nodes
    session = create_records_table(cluster.open_session(), replication_factor=1)
    session.execute("ALTER TABLE records WITH compression = {}")  # The value is searched for.
    write_records(session, range(2000))
    node.run_admin_command("compact")
    cluster.close_sessions()
    node.kill_process()
    assert corrupt_stored_text(node.data_directory, "*.sst", "value-1000-")
    cluster.start_node(node)
    session = cluster.open_session()
    if is_found_by_scrub:
        (node.data_directory / "snapshots").touch()  # The file keeps the snapshot pending.
    session.execute("TRUNCATE ks.records")
    if is_found_by_scrub:
        run_widecore("admin", "--host", node.address, "scrub", check=False)
        wait_until(lambda: "recovery is complete" in node.read_log(), "the loss is discarded")
        (node.data_directory / "snapshots").unlink()
        # Another drop makes the node retry at once.
        session.execute("CREATE TABLE ks.unused (k int PRIMARY KEY)")
        session.execute("DROP TABLE ks.unused")
    table = restore_table(node, wait_for_dropped_snapshot(node))
    assert 0 < len(select_tokens(session)) < 2000
    assert (table["state"], table["damaged_nodes"]) == ("incomplete", [node.address])
    node.wait_until_recovered()


def test_large_cells_are_restored(start_cluster: StartCluster) -> None:
    cluster = start_cluster(ClusterOptions())
    session = cluster.open_session()
    create_keyspace(session, "ks")
    session.execute("CREATE TABLE blobs (k int PRIMARY KEY, parts map<int, blob>)")
    update = session.prepare("UPDATE blobs SET parts[?] = ? WHERE k = 0")
    parts = {index: random.Random(index).randbytes(700_000) for index in range(32)}
    for index, value in parts.items():
        session.execute(update, (index, value))
    for node in cluster.nodes:
        node.run_admin_command("snapshot", "--name=large")
    session.execute("TRUNCATE blobs")
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda n: n.run_admin_command("restore", "--name=large"), cluster.nodes))
    assert session.execute("SELECT parts FROM blobs WHERE k = 0").one()[0] == parts
    cluster.nodes[0].run_admin_command("check-restore")


def test_concurrent_restores_show_only_whole_partitions(start_cluster: StartCluster) -> None:
    cluster = start_cluster(ClusterOptions())
    session = cluster.open_session()
    create_keyspace(session, "ks")
    session.execute("CREATE TABLE wide (k int, c int, v blob, PRIMARY KEY (k, c))")
    insert = session.prepare("INSERT INTO wide (k, c, v) VALUES (?, ?, ?)")
    keys, row_count = range(8), 60
    for key in keys:
        for row in range(row_count):
            session.execute(insert, (key, row, random.Random(row).randbytes(50_000)))
    for node in cluster.nodes:
        node.run_admin_command("snapshot", "--name=wide")
    session.execute("TRUNCATE wide")
    select = f"SELECT c FROM wide WHERE k = {{}} AND c IN (0, {row_count - 1})"
    with ThreadPoolExecutor() as executor:
        restores = [executor.submit(restore_table, node, "wide") for node in cluster.nodes]
        while not all(restore.done() for restore in restores):
            for key in keys:
                assert len(select_rows(session, select.format(key))) in (0, 2)
        for restore in restores:
            restore.result()
    assert select_rows(session, "SELECT count(*) FROM wide") == [(len(keys) * row_count,)]
    cluster.nodes[0].run_admin_command("check-restore")


def test_partition_with_an_oversized_value_is_omitted(start_cluster: StartCluster) -> None:
    schema = "CREATE TABLE wide (k int, c int, v blob, PRIMARY KEY (k, c))"
    source = start_cluster(ClusterOptions(node_count=1, cores_per_node=1, memory_per_core="2G"))
    target = start_cluster(ClusterOptions(node_count=1))
    source_session, target_session = source.open_session(), target.open_session()
    for session in source_session, target_session:
        create_keyspace(session, "ks", replication_factor=1)
        session.execute(schema)
    insert = source_session.prepare("INSERT INTO wide (k, c, v) VALUES (?, ?, ?)")
    for key in range(4):
        source_session.execute(insert, (key, 0, b"small"))
    source_session.execute(insert, (1, 1, bytes(10_000_000)))
    source.nodes[0].run_admin_command("snapshot", "--name=wide")
    shutil.copytree(
        source.nodes[0].data_directory / "snapshots/wide",
        target.nodes[0].data_directory / "snapshots/wide",
    )
    assert "too large" in get_admin_error(target.nodes[0], "restore", "--name=wide")
    assert sorted(select_rows(target_session, "SELECT k FROM wide")) == [(0,), (2,), (3,)]


@pytest.fixture
def single_node(start_cluster: StartCluster) -> tuple[Node, Session]:
    cluster = start_cluster(ClusterOptions(node_count=1))
    return cluster.nodes[0], create_records_table(cluster.open_session(), replication_factor=1)


def test_one_table_is_saved_and_restored_into_another(single_node: tuple[Node, Session]) -> None:
    node, session = single_node
    session.execute("CREATE TABLE other (k int PRIMARY KEY)")
    session.execute("INSERT INTO other (k) VALUES (1)")
    write_records(session, range(100))
    node.run_admin_command("snapshot", "--name=all")
    node.run_admin_command("snapshot", "--name=one", "--table=ks.records")
    assert "other" not in (get_snapshot_path(node, "one") / "schema.cql").read_text()
    assert "no table ks.typo" in get_admin_error(node, "snapshot", "--table=ks.typo")
    assert "KEYSPACE.TABLE" in get_admin_error(node, "snapshot", "--table=records")
    assert "no table ks.other" in get_admin_error(node, "restore", "--name=one", "--table=ks.other")

    session.execute("TRUNCATE records")
    session.execute("TRUNCATE other")
    restore_table(node, "all", "--keyspace=ks", "--table=other")
    assert select_rows(session, "SELECT * FROM other") == [(1,)]
    create_keyspace(session, "copy", replication_factor=1)
    session.execute("CREATE TABLE records (key int PRIMARY KEY, added int, value text)")
    assert "--table" in get_admin_error(node, "restore", "--name=all", "--into=copy.records")
    assert restore_table(node, "one", "--into=copy.records")["table"] == "copy.records"
    assert find_wrong_keys(session, range(100)) == []
    assert select_tokens(session) == set()

    session.execute("CREATE TABLE keys (key int PRIMARY KEY, value int)")
    assert "column value" in get_admin_error(node, "restore", "--name=one", "--into=copy.keys")
    restore_table(node, "one", "--into=copy.keys", "--skip-missing-columns")
    assert sorted(select_rows(session, "SELECT * FROM keys")) == [(k, None) for k in range(100)]


def test_restore_tolerates_later_schema_changes(single_node: tuple[Node, Session]) -> None:
    node, session = single_node
    session.execute("CREATE TYPE point (x int)")
    session.execute("CREATE TABLE t (k int PRIMARY KEY, gone int, retyped int, p frozen<point>)")
    session.execute("INSERT INTO t (k, gone, retyped, p) VALUES (1, 2, 3, {x: 4})")
    node.run_admin_command("snapshot", "--name=before")
    for statement in (
        "DROP TABLE records",
        "TRUNCATE t",
        "ALTER TABLE t DROP (gone, retyped)",
        "ALTER TABLE t ADD retyped text",
        "ALTER TABLE t RENAME k TO id",
        "ALTER TYPE point ADD y int",
    ):
        session.execute(statement)
    result = node.run_admin_command("restore", "--name=before")
    assert result["skipped_tables"] == ["ks.records"]
    assert result["skipped_columns"] == ["ks.t.gone", "ks.t.retyped"]
    assert select_rows(session, "SELECT id, retyped, p.x, p.y FROM t") == [(1, None, 4, None)]
    assert "schema.cql" in get_admin_error(node, "restore", "--name=before", "--table=ks.records")

    session.execute("ALTER TABLE t ADD gone int")
    assert "INCOMPLETE" in get_admin_error(node, "check-restore")
    assert restore_table(node, "before", "--table=ks.t")["state"] == "complete"
    assert select_rows(session, "SELECT gone FROM t") == [(2,)]


def test_incremental_snapshot_equals_a_full_one(start_cluster: StartCluster) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1))
    [node] = cluster.nodes
    session = create_records_table(cluster.open_session(), replication_factor=1)
    session.execute("CREATE TABLE wide (k int, c int, v text, PRIMARY KEY (k, c))")
    write_records(session, range(10_000))
    for row in range(100):
        session.execute(f"INSERT INTO wide (k, c, v) VALUES (0, {row}, '{row:10000}')")
    full = node.run_admin_command("snapshot", "--name=full")
    write_records(session, range(10_000, 10_100))
    session.execute("DELETE FROM records WHERE key = 1")
    session.execute("DELETE FROM wide WHERE k = 0 AND c = 99")
    second = node.run_admin_command("snapshot", "--name=second", "--base=full")
    assert second["byte_count"] < full["byte_count"] / 4
    # A backfill has old timestamps.
    session.execute("INSERT INTO records (key, value) VALUES (-1, 'old') USING TIMESTAMP 1")
    node.run_admin_command("snapshot", "--name=third", "--base=second")
    queries = ["SELECT key, value, writetime(value) FROM records", "SELECT * FROM wide"]
    expected_rows = [select_rows(session, query) for query in queries]

    session.execute("TRUNCATE records")
    session.execute("TRUNCATE wide")
    assert "base of" in get_admin_error(node, "delete-snapshot", "--name=full")
    assert "does not exist" in get_admin_error(node, "snapshot", "--base=absent")
    moved = get_snapshot_path(node, "full").rename(node.directory / "moved")
    assert "snapshot 'full'" in get_admin_error(node, "restore", "--name=third")
    assert select_tokens(session) == set()
    moved.rename(get_snapshot_path(node, "renamed"))
    assert node.run_admin_command("restore", "--name=third")["is_complete"]
    assert [select_rows(session, query) for query in queries] == expected_rows


def test_incremental_snapshot_omits_rows_that_left_no_tombstone(
    start_cluster: StartCluster,
) -> None:
    settings = {"purge_margin_s": SHORT_PURGE_MARGIN_S, "repair_interval_s": 1}
    cluster = start_cluster(ClusterOptions(node_count=1, settings=settings))
    [node] = cluster.nodes
    session = create_records_table(cluster.open_session(), replication_factor=1)
    session.execute("ALTER TABLE records WITH gc_grace_seconds = 0 AND max_write_age_seconds = 0")
    write_records(session, range(10))
    node.run_admin_command("snapshot", "--name=full")
    session.execute("DELETE FROM records WHERE key = 1")

    def is_tombstone_purged() -> bool:
        shutil.rmtree(get_snapshot_path(node, "later"), ignore_errors=True)
        node.run_admin_command("repair")
        node.run_admin_command("compact")
        node.run_admin_command("snapshot", "--name=later", "--base=full")
        return not any(p.stat().st_size for p in get_snapshot_path(node, "later").glob("*.data"))

    wait_until(is_tombstone_purged, "the increment has no data")
    session.execute("TRUNCATE records")
    restore_table(node, "later")
    assert find_wrong_keys(session, range(10)) == [1]
