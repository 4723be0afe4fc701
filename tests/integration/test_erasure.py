"""After `admin erase-deleted-data`, no file has the values that were deleted."""

import os
import shutil
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from cassandra.concurrent import execute_concurrent_with_args

from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    Node,
    create_keyspace,
    run_widecore,
    select_rows,
    wait_until,
)
from harness.known_issues import assert_promise, expect_failure

SECRET = b"value-of-the-erased-user"
USER_COUNT = 2000
ERASED_USERS = range(0, USER_COUNT, 50)


def find_files_with_secret(cluster: LocalCluster) -> list[Path]:
    paths = []
    for node in cluster.nodes:
        for path in node.data_directory.rglob("*"):
            with suppress(FileNotFoundError, IsADirectoryError):
                if SECRET in path.read_bytes():
                    paths.append(path)
    return paths


@pytest.mark.parametrize(
    "assignment",
    [
        "emails = {'kept'}",
        pytest.param(
            f"emails = emails - {{'{SECRET.decode()}'}}",
            marks=expect_failure("the tombstone of a set element has its value"),
        ),
    ],
)
def test_erasure_leaves_no_removed_set_element(
    assignment: str, start_cluster: Callable[[ClusterOptions], LocalCluster]
) -> None:
    cluster = start_cluster(ClusterOptions(1, 1))
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute(
        "CREATE TABLE users (id int PRIMARY KEY, emails set<text>) WITH compression = {}"
    )
    session.execute(f"INSERT INTO users (id, emails) VALUES (1, {{'kept', '{SECRET.decode()}'}})")
    session.execute(f"UPDATE users SET {assignment} WHERE id = 1")
    assert find_files_with_secret(cluster)
    cluster.nodes[0].run_admin_command("erase-deleted-data")
    assert select_rows(session, "SELECT emails FROM users") == [({"kept"},)]
    assert_promise(not find_files_with_secret(cluster), "a file has the removed element")


def test_erasure_leaves_no_deleted_value_and_loses_nothing(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(cores_per_node=1))
    session = cluster.open_session()
    create_keyspace(session, "ks")
    session.execute(
        "CREATE TABLE users (id int, version int, value blob, PRIMARY KEY (id, version))"
        " WITH compression = {'enabled': false}"  # It could hide the secret from the search.
    )
    insert = session.prepare("INSERT INTO users (id, version, value) VALUES (?, ?, ?)")
    for version in range(3):
        rows = [
            (user, version, SECRET * 20 if user in ERASED_USERS else os.urandom(480))
            for user in range(USER_COUNT)
        ]
        execute_concurrent_with_args(session, insert, rows)
        cluster.nodes[0].run_admin_command("compact")
        cluster.nodes[1].run_admin_command("flush")
    for user in ERASED_USERS:
        session.execute(f"DELETE FROM users WHERE id = {user}")
    cluster.nodes[0].run_admin_command("compact")
    assert find_files_with_secret(cluster)

    # One node erases under writes, and the others while idle.
    written_count = 0
    with ThreadPoolExecutor() as executor:
        erasure = executor.submit(cluster.nodes[0].run_admin_command, "erase-deleted-data")
        while not erasure.done():
            session.execute(insert, (-1, written_count, b"new"))
            written_count += 1
        erasure.result()
        list(
            executor.map(
                lambda node: node.run_admin_command("erase-deleted-data"), cluster.nodes[1:]
            )
        )
    assert find_files_with_secret(cluster) == []

    cluster.close_sessions()
    for node in cluster.nodes:
        node.kill_process()
    cluster.start_all_nodes()
    for node in cluster.nodes:
        node.wait_until_recovered()
        assert node.sum_metric("widecore_recovery_disk_losses_total") == 0
        assert node.sum_metric("widecore_catch_up_dropped_records_total") == 0
    session = cluster.open_session()
    session.execute("INSERT INTO ks.users (id, version) VALUES (-2, 0)")
    expected_count = 3 * (USER_COUNT - len(ERASED_USERS)) + written_count + 1
    assert select_rows(session, "SELECT count(*) FROM ks.users") == [(expected_count,)]


@pytest.mark.parametrize(
    "deletion", ["DELETE FROM users WHERE id = 0", "ALTER TABLE users DROP value"]
)
def test_erasure_covers_the_snapshot_of_a_later_truncate(
    start_cluster: Callable[[ClusterOptions], LocalCluster], deletion: str
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1, cores_per_node=1))
    [node] = cluster.nodes
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute("CREATE TABLE users (id int PRIMARY KEY, value blob) WITH compression = {}")
    session.execute(f"INSERT INTO users (id, value) VALUES (0, 0x{SECRET.hex()})")
    node.run_admin_command("flush")
    session.execute(deletion)
    session.execute("TRUNCATE users")
    node.wait_for_snapshots(1)
    node.run_admin_command("erase-deleted-data")
    assert find_files_with_secret(cluster) == []


def test_erasure_covers_a_snapshot_with_a_dot_in_its_name(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1, cores_per_node=1))
    [node] = cluster.nodes
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute("CREATE TABLE users (id int PRIMARY KEY, value blob) WITH compression = {}")
    session.execute(f"INSERT INTO users (id, value) VALUES (0, 0x{SECRET.hex()})")
    node.run_admin_command("flush")
    session.execute("DELETE FROM users WHERE id = 0")
    session.execute("TRUNCATE users")
    [name] = node.wait_for_snapshots(1)
    snapshots = node.data_directory / "snapshots"
    (snapshots / name).rename(snapshots / "users.keep")
    node.run_admin_command("erase-deleted-data")
    assert find_files_with_secret(cluster) == []
    assert list(node.wait_for_snapshots(1)) == ["users.keep"]


def test_snapshot_on_another_filesystem_has_no_dropped_column(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1, cores_per_node=1))
    [node] = cluster.nodes
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute("CREATE TABLE users (id int PRIMARY KEY, value blob) WITH compression = {}")
    session.execute(f"INSERT INTO users (id, value) VALUES (0, 0x{SECRET.hex()})")
    node.run_admin_command("flush")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        (node.data_directory / "snapshots").symlink_to(directory)
        session.execute("ALTER TABLE users DROP value")
        session.execute("TRUNCATE users")
        [name] = node.wait_for_snapshots(1)
        node.run_admin_command("erase-deleted-data")
        contents = Path(directory, name, "core0.data").read_bytes()
    assert contents and SECRET not in contents


def test_automatic_snapshot_keeps_no_key_of_a_deleted_range(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1, cores_per_node=1))
    [node] = cluster.nodes
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute(
        "CREATE TABLE contacts (id int, list int, email blob, note blob,"
        " PRIMARY KEY (id, list, email)) WITH compression = {}"
    )
    insert = session.prepare(
        "INSERT INTO contacts (id, list, email, note) VALUES (0, ?, ?, ?) USING TIMESTAMP ?"
    )
    # Every 40th row of the deleted list is newer than the deletion.
    rows = [
        (number, b"%04d" % index + (b"kept" if is_kept else SECRET), bytes(1000), 1 + 2 * is_kept)
        for number in range(3)
        for index in range(400)
        for is_kept in [number != 1 or index % 40 == 7]
    ]
    execute_concurrent_with_args(session, insert, rows)
    node.run_admin_command("flush")
    session.execute("DELETE FROM contacts USING TIMESTAMP 2 WHERE id = 0 AND list = 1")
    expected_rows = select_rows(session, "SELECT * FROM contacts")
    session.execute("TRUNCATE contacts")
    [name] = node.wait_for_snapshots(1)
    node.run_admin_command("erase-deleted-data")
    assert find_files_with_secret(cluster) == []
    node.run_admin_command("restore", "--name", name)
    execute_concurrent_with_args(session, insert, [row for row in rows if SECRET in row[1]])
    assert select_rows(session, "SELECT * FROM contacts") == expected_rows


def test_erasure_reports_a_snapshot_with_a_corrupt_manifest(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1, cores_per_node=1))
    [node] = cluster.nodes
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute("CREATE TABLE users (id int PRIMARY KEY)")
    session.execute("INSERT INTO users (id) VALUES (0)")
    session.execute("TRUNCATE users")
    [name] = node.wait_for_snapshots(1)
    snapshots = node.data_directory / "snapshots"
    shutil.copytree(snapshots / name, snapshots / "copy")
    (snapshots / "copy" / "manifest").write_bytes(b"corrupt")
    result = run_widecore("admin", "--host", node.address, "erase-deleted-data", check=False)
    assert result.returncode != 0 and "copy may still hold deleted values" in result.stderr
    node.run_admin_command("delete-snapshot", "--name=copy")
    node.run_admin_command("erase-deleted-data")


def test_new_core_count_of_a_peer_returns_no_erased_value(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(cores_per_node=1))
    first, second, third = cluster.nodes
    session = cluster.open_session(third)
    create_keyspace(session, "ks")
    session.execute("CREATE TABLE users (id int PRIMARY KEY, value blob)")
    session.execute(f"INSERT INTO users (id, value) VALUES (0, 0x{SECRET.hex()})")
    session.execute("DELETE FROM users WHERE id = 0")

    def erase_node(node: Node) -> None:
        wait_until(
            lambda: (
                not any(
                    peer.sum_metric("widecore_catch_up_pending_records") for peer in cluster.nodes
                )
            ),
            "no replica is catching up",
        )
        node.run_admin_command("erase-deleted-data")

    erase_node(first)
    for node, core_count in ((first, 1), (second, 2)):
        cluster.stop_node_safely(node)
        cluster.start_node(node, f"--cores-per-node={core_count}")
        node.wait_until_recovered()
    erase_node(second)
    erase_node(third)
    paths = find_files_with_secret(cluster)
    assert not paths, f"the deleted value is in {paths}"


def test_erasure_names_a_later_snapshot_with_a_purged_key(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(1, 1, settings={"purge_margin_s": 3}))
    [node] = cluster.nodes
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    # Purge rounds need a table.
    session.execute("CREATE TABLE other (id int PRIMARY KEY)")
    session.execute(
        "CREATE TABLE users (id blob PRIMARY KEY) WITH gc_grace_seconds = 0"
        " AND max_write_age_seconds = 0"
    )
    session.execute(f"DELETE FROM users WHERE id = 0x{SECRET.hex()}")
    node.run_admin_command("flush")
    wait_until(
        lambda: node.sum_metric("widecore_purge_floor_raises_total") > 0,
        "the timestamp floor covers the deletion",
    )
    floor_time = time.time()
    session.execute("TRUNCATE users")
    [name] = node.wait_for_snapshots(1)
    wait_until(
        lambda: (
            time.time() - node.sum_metric("widecore_purge_horizon_age_seconds") > floor_time + 1
        ),
        "the horizon has passed the rise of the floor",
    )
    result = run_widecore("admin", "--host", node.address, "erase-deleted-data", check=False)
    assert result.returncode != 0 and f"{name} may still hold deleted data" in result.stderr
    node.run_admin_command("delete-snapshot", "--name", name)
    node.run_admin_command("erase-deleted-data")
    assert find_files_with_secret(cluster) == []


@expect_failure("an automatic snapshot keeps the tombstones that were above the floor at its drop")
def test_erasure_covers_a_key_that_was_deleted_just_before_a_truncate(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(1, 1, settings={"purge_margin_s": 3}))
    [node] = cluster.nodes
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute(
        "CREATE TABLE users (id blob PRIMARY KEY) WITH gc_grace_seconds = 0 AND compression = {}"
    )
    session.execute(f"DELETE FROM users WHERE id = 0x{SECRET.hex()}")
    deletion_time = time.time()
    session.execute("TRUNCATE users")
    node.wait_for_snapshots(1)
    # The default max_write_age_seconds has kept the floor below the deletion until now.
    session.execute("ALTER TABLE users WITH max_write_age_seconds = 0")
    wait_until(
        lambda: (
            time.time() - node.sum_metric("widecore_purge_horizon_age_seconds") > deletion_time + 5
        ),
        "the horizon has passed the deletion",
    )
    result = run_widecore("admin", "--host", node.address, "erase-deleted-data", check=False)
    paths = find_files_with_secret(cluster)
    assert all("snapshots" in path.parts for path in paths)
    assert_promise(result.returncode != 0 or not paths, f"the deleted key is in {paths}")


@expect_failure("a tombstone contains its key until it is purged")
def test_erasure_removes_the_key_of_a_deleted_partition(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1, cores_per_node=1))
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute("CREATE TABLE users (id blob PRIMARY KEY) WITH compression = {}")
    session.execute(f"INSERT INTO users (id) VALUES (0x{SECRET.hex()})")
    session.execute(f"DELETE FROM users WHERE id = 0x{SECRET.hex()}")
    cluster.nodes[0].run_admin_command("erase-deleted-data")
    paths = find_files_with_secret(cluster)
    assert_promise(not paths, f"the deleted key is in {paths}")
