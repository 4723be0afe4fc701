"""A restore of counters adds what the table lacks, and removes no increment of the table."""

import shutil
import time
import uuid
from collections.abc import Callable
from pathlib import Path

import pytest
from cassandra import ConsistencyLevel, Unavailable, WriteTimeout
from cassandra.query import SimpleStatement

from faults.injection import copy_data_directory, kill_nodes, replace_data_directory
from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    Node,
    create_keyspace,
    run_widecore,
    select_rows,
    wait_until,
)
from harness.releases import run_release_cluster, upgrade_all_nodes, use_release

StartCluster = Callable[[ClusterOptions], LocalCluster]
COLUMNS = "(p int, c int, s counter STATIC, a counter, PRIMARY KEY (p, c))"
FAST_PURGING = {"purge_margin_s": 2}


def execute(cluster: LocalCluster, *texts: str, level: str = "QUORUM", index: int = 0) -> None:
    wait_until(
        lambda: "compared its clock" not in str(cluster.nodes[index].run_admin_command("status")),
        "the coordinator can assign timestamps",
    )
    session = cluster.open_session(cluster.nodes[index])
    # With the margin of FAST_PURGING, the client timestamp of every deletion is too old.
    session.use_client_timestamp = cluster.options.settings != FAST_PURGING
    try:
        for text in texts:
            consistency = ConsistencyLevel.name_to_value[level]
            session.execute(SimpleStatement(text, consistency_level=consistency))
    finally:
        cluster.close_sessions()


def create_table(cluster: LocalCluster) -> None:
    create_keyspace(cluster.open_session(), "ks", replication_factor=len(cluster.nodes))
    execute(cluster, f"CREATE TABLE ks.t {COLUMNS}")


def format_increment(delta: int, rows: str = "0", partition: int = 0) -> str:
    return f"UPDATE ks.t SET a += {delta} WHERE p = {partition} AND c IN ({rows})"


def read_totals(cluster: LocalCluster, column: str = "a", partition: int = 0) -> list[int]:
    rows = select_rows(cluster.open_session(), f"SELECT {column} FROM ks.t WHERE p = {partition}")
    cluster.close_sessions()
    return [total for (total,) in rows]


def export_snapshot(node: Node, name: str, *flags: str) -> Path:
    directory = node.run_admin_command("snapshot", f"--name={name}", *flags)["directory"]
    return Path(shutil.move(directory, node.directory / name))


def restore_snapshot(node: Node, snapshot: Path) -> None:
    shutil.copytree(snapshot, node.data_directory / "snapshots" / snapshot.name, dirs_exist_ok=True)
    node.run_admin_command("restore", f"--name={snapshot.name}")


def wait_for_fold(cluster: LocalCluster) -> None:
    """Node 1 leads statements of so many row sets that it folds row 0. They add nothing to it."""
    node, session = cluster.nodes[0], cluster.open_session(cluster.nodes[0])
    fold_count = node.sum_metric("widecore_counter_folds_total")

    def has_folded() -> bool:
        for row in range(100, 112):
            session.execute(format_increment(0, f"0, {row}"))
        return node.sum_metric("widecore_counter_folds_total") > fold_count

    wait_until(has_folded, "node 1 folds")
    cluster.close_sessions()


def test_restored_deletion_removes_no_later_increment(start_cluster: StartCluster) -> None:
    cluster = start_cluster(ClusterOptions(1, 1, "128M"))
    [node] = cluster.nodes
    create_table(cluster)
    execute(cluster, format_increment(1000, "0, 1"))
    first = export_snapshot(node, "first")
    execute(cluster, "DELETE FROM ks.t WHERE p = 0 AND c = 0")
    second = export_snapshot(node, "second")
    execute(cluster, "TRUNCATE ks.t", format_increment(1, "1"))
    restore_snapshot(node, first)
    execute(cluster, format_increment(10, "0, 1"))
    restore_snapshot(node, second)
    assert read_totals(cluster) == [10, 1011]

    # The restored table has restored data of its own.
    third = export_snapshot(node, "third")
    execute(cluster, "TRUNCATE ks.t", "DELETE FROM ks.t WHERE p = 0 AND c = 1")
    restore_snapshot(node, third)
    assert read_totals(cluster) == [10]


def test_restore_into_a_rebuilt_cluster_hides_no_increment(start_cluster: StartCluster) -> None:
    options = ClusterOptions(1, 1, "128M", {**FAST_PURGING, "host_id": uuid.uuid4()})
    source, target = start_cluster(options), start_cluster(options)
    for cluster in (source, target):
        create_table(cluster)
    execute(source, format_increment(1000))
    first = export_snapshot(source.nodes[0], "first")
    for _ in range(2):
        wait_for_fold(source)
    second = export_snapshot(source.nodes[0], "second")
    restore_snapshot(target.nodes[0], first)
    execute(target, format_increment(1))
    restore_snapshot(target.nodes[0], second)
    assert read_totals(target)[0] == 1001


def test_snapshot_that_follows_a_deletion_in_the_target_is_refused(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(ClusterOptions(1, 1, "128M"))
    [node] = cluster.nodes
    create_table(cluster)
    # The partition needs several reads, of which the last finds the deletion.
    wide_rows = ", ".join(map(str, range(10_000)))
    execute(
        cluster,
        *(f"CREATE TABLE ks.{name} {COLUMNS}" for name in ("used", "reset")),
        "UPDATE ks.used SET a += 1 WHERE p = 0 AND c = 0",
        f"UPDATE ks.reset USING TIMEOUT 50s SET a += 1 WHERE p = 0 AND c IN ({wide_rows})",
        "DELETE a FROM ks.reset WHERE p = 0 AND c = 9999",
        format_increment(10, "0, 9999"),
    )
    node.run_admin_command("snapshot", "--name=daily", "--table=ks.t")
    execute(cluster, "DELETE FROM ks.used WHERE p = 0 AND c = 9999")
    node.run_admin_command("restore", "--name=daily", "--into=used")
    command = ("admin", "--host", node.address, "restore", "--name=daily", "--into=reset")
    assert "has deletions from before the snapshot" in run_widecore(*command, check=False).stderr
    session = cluster.open_session()
    assert select_rows(session, "SELECT a FROM ks.used") == [(11,)]
    assert select_rows(session, "SELECT a FROM ks.reset WHERE p = 0 AND c = 0") == [(1,)]


def restore_into_table(node: Node, name: str, table: str) -> str:
    """Returns the error message, which is empty after a success."""
    command = ("admin", "--host", node.address, "restore", f"--name={name}", f"--into={table}")
    result = run_widecore(*command, check=False)
    return result.stderr if result.returncode else ""


def test_restore_of_an_earlier_snapshot_does_not_admit_a_later_one(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(ClusterOptions(1, 1, "128M"))
    [node] = cluster.nodes
    create_table(cluster)
    execute(cluster, f"CREATE TABLE ks.reset {COLUMNS}", format_increment(1))
    node.run_admin_command("snapshot", "--name=early", "--table=ks.t")
    execute(cluster, "DELETE FROM ks.reset WHERE p = 1", format_increment(150, partition=1))
    node.run_admin_command("snapshot", "--name=late", "--table=ks.t")
    time.sleep(2)  # The purge hold of the restore has a resolution of one second.
    assert restore_into_table(node, "early", "reset") == ""
    assert "has deletions from before the snapshot" in restore_into_table(node, "late", "reset")


def test_snapshots_from_before_and_after_a_restore_are_not_merged(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(ClusterOptions(1, 1, "128M"))
    [node] = cluster.nodes
    create_table(cluster)
    execute(cluster, *(f"CREATE TABLE ks.{name} {COLUMNS}" for name in ("u", "v", "w")))
    for name, delta in (("early", 100), ("middle", 50)):
        execute(cluster, format_increment(delta))
        node.run_admin_command("snapshot", f"--name={name}", "--table=ks.t")
    execute(cluster, "TRUNCATE ks.t", format_increment(1))
    node.run_admin_command("snapshot", "--name=unrelated", "--table=ks.t")
    node.run_admin_command("restore", "--name=middle")
    node.run_admin_command("snapshot", "--name=late", "--table=ks.t")

    for table, first, second in (("u", "early", "late"), ("v", "late", "early")):
        for _ in range(2):
            assert restore_into_table(node, first, table) == ""
        assert "contains restored data itself" in restore_into_table(node, second, table)
    for name in ("early", "unrelated", "middle"):
        assert restore_into_table(node, name, "w") == ""
    session = cluster.open_session()
    totals = [select_rows(session, f"SELECT a FROM ks.{table}") for table in "uvw"]
    assert totals == [[(100,)], [(151,)], [(151,)]]


def test_restore_of_an_earlier_release_is_not_continued(tmp_path: Path) -> None:
    with run_release_cluster("0.4.0", tmp_path, ClusterOptions(1, 1, "128M")) as cluster:
        [node] = cluster.nodes
        create_table(cluster)
        execute(cluster, *(f"CREATE TABLE ks.{name} {COLUMNS}" for name in ("used", "merged")))
        for name, delta in (("early", 100), ("late", 50)):
            execute(cluster, format_increment(delta))
            node.run_admin_command("snapshot", f"--name={name}", "--table=ks.t")
        assert restore_into_table(node, "early", "used") == ""
        upgrade_all_nodes(cluster)
        execute(cluster, "UPDATE ks.used SET a += 1 WHERE p = 0 AND c = 0")
        assert "restored before feature level 6" in restore_into_table(node, "late", "used")

        node.run_admin_command("snapshot", "--name=used", "--table=ks.used")
        for name in ("used", "late"):
            assert restore_into_table(node, name, "merged") == ""
        assert select_rows(cluster.open_session(), "SELECT a FROM ks.merged") == [(151,)]


def test_snapshot_after_a_cluster_restore_of_an_earlier_release(tmp_path: Path) -> None:
    with run_release_cluster(
        "0.4.0", tmp_path / "cluster", ClusterOptions(1, 1, "128M")
    ) as cluster:
        [node] = cluster.nodes
        create_table(cluster)
        execute(cluster, format_increment(100))
        flags = ("--host", node.address, f"--location=file://{tmp_path}/backups", "--name=early")
        with use_release("0.4.0"):
            run_widecore("backup", "create", *flags)
            execute(cluster, format_increment(50))
            node.run_admin_command("snapshot", "--name=late", "--table=ks.t")
            execute(cluster, "TRUNCATE ks.t")
            run_widecore("backup", "restore", *flags)
        assert read_totals(cluster) == [100]
        upgrade_all_nodes(cluster)
        assert "restored before feature level 6" in restore_into_table(node, "late", "t")

        # The receipt of its own snapshot does not account for the earlier restore.
        node.run_admin_command("snapshot", "--name=own", "--table=ks.t")
        node.run_admin_command("restore", "--name=own", "--allow-purged-deletions")
        assert "restored before feature level 6" in restore_into_table(node, "late", "t")

        execute(cluster, "TRUNCATE ks.t")
        for name in ("own", "late"):
            assert restore_into_table(node, name, "t") == ""
        assert read_totals(cluster) == [150]


def test_restore_after_all_disks_return_to_images(start_cluster: StartCluster) -> None:
    """The snapshots have a fold and a deletion that the images lack."""
    cluster = start_cluster(ClusterOptions(3, 1, "128M", FAST_PURGING))
    create_table(cluster)
    execute(cluster, format_increment(1000), format_increment(1000, partition=1), level="ALL")
    kill_nodes(cluster.nodes)
    images = [copy_data_directory(node) for node in cluster.nodes]
    cluster.start_all_nodes()
    for node in cluster.nodes:
        node.wait_until_recovered()
    execute(cluster, format_increment(100), "DELETE FROM ks.t WHERE p = 1", level="ALL")
    for _ in range(2):
        wait_for_fold(cluster)
    snapshots = [export_snapshot(node, "later") for node in cluster.nodes]
    for node in cluster.nodes:
        node.cut_power()
    for node, image in zip(cluster.nodes, images, strict=True):
        replace_data_directory(node, image)
    cluster.start_all_nodes()
    for node in cluster.nodes:
        node.wait_until_recovered()
    execute(cluster, format_increment(1), format_increment(1, partition=1))
    wait_for_fold(cluster)
    for node, snapshot in zip(cluster.nodes, snapshots, strict=True):
        restore_snapshot(node, snapshot)
    assert (read_totals(cluster)[0], read_totals(cluster, partition=1)) == (1101, [1])


def test_restore_into_the_rolled_back_origin_is_refused(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(ClusterOptions(1, 1, "128M"))
    [node] = cluster.nodes
    create_table(cluster)
    execute(cluster, f"CREATE TABLE ks.copied {COLUMNS}", format_increment(100))
    location = ("--host", node.address, f"--location=file://{tmp_path}/backups", "--name=copied")
    image = copy_data_directory(node)
    execute(cluster, format_increment(50))
    node.run_admin_command("snapshot", "--name=origin", "--table=ks.t")
    assert restore_into_table(node, "origin", "copied") == ""
    execute(cluster, "UPDATE ks.copied SET a += 1 WHERE p = 0 AND c = 0")
    snapshot = export_snapshot(node, "copied", "--table=ks.copied")
    run_widecore("backup", "create", *location, "--table=ks.copied")

    def restore_copy() -> str:
        shutil.copytree(snapshot, node.data_directory / "snapshots/copied")
        return restore_into_table(node, "copied", "t")

    # The origin has the latest totals, so it hides nothing.
    assert restore_copy() == ""
    assert read_totals(cluster) == [151]

    node.cut_power()
    replace_data_directory(node, image)
    cluster.start_all_nodes()
    assert "earlier totals would hide it" in restore_copy()
    merge = ("backup", "restore", *location, "--into=ks.t", "--allow-purged-deletions")
    assert "earlier totals would hide it" in run_widecore(*merge, check=False).stderr
    assert read_totals(cluster) == [100]


def start_datacenters(start_cluster: StartCluster) -> LocalCluster:
    """Each node is the only replica of its datacenter."""
    cluster = start_cluster(ClusterOptions(3, 1, "128M", FAST_PURGING, datacenter_count=3))
    create_keyspace(cluster.open_session(), "ks", replication_factor=1)
    execute(cluster, f"CREATE TABLE ks.t {COLUMNS}")
    return cluster


def test_restore_returns_a_whole_batch_that_a_disk_had_lost(start_cluster: StartCluster) -> None:
    cluster = start_datacenters(start_cluster)
    leader, *others = cluster.nodes
    execute(cluster, format_increment(1, "0, 1"), level="ALL")
    # A snapshot that precedes the first purge round counts as older than any deletion.
    metric = "widecore_purge_horizon_age_seconds"
    wait_until(lambda: 0 < leader.sum_metric(metric) < 60, "all ranges have had a purge round")
    kill_nodes(others)
    execute(cluster, format_increment(100, "0, 1"), level="ONE")
    snapshot = export_snapshot(leader, "last", "--allow-stale-schema")
    leader.cut_power()
    replace_data_directory(leader, None)
    cluster.start_all_nodes()
    leader.wait_until_recovered()
    wait_for_fold(cluster)
    assert read_totals(cluster)[:2] == [1, 1]
    restore_snapshot(leader, snapshot)
    assert read_totals(cluster)[:2] == [101, 101]


def test_deletion_needs_every_datacenter_unlike_an_increment(start_cluster: StartCluster) -> None:
    cluster = start_datacenters(start_cluster)
    execute(cluster, format_increment(1000), level="ALL")
    cluster.nodes[2].kill_process()
    with pytest.raises((Unavailable, WriteTimeout), match="EACH_QUORUM"):
        execute(cluster, "DELETE FROM ks.t WHERE p = 1")
    execute(cluster, format_increment(1), level="LOCAL_ONE")
    assert read_totals(cluster) == [1001]
