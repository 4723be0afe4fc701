"""The snapshot of a dropped table has links to its SSTables, or else a copy of its rows."""

import os
import shutil
import tempfile
from collections.abc import Callable
from pathlib import Path

from cassandra.cluster import Session

from harness.cluster import ClusterOptions, LocalCluster, create_keyspace, run_widecore, select_rows

StartCluster = Callable[[ClusterOptions], LocalCluster]
SELECT_ALL = "SELECT k, c, s, v FROM ks.t"


def fill_table(cluster: LocalCluster, session: Session) -> None:
    """Writes three runs and a memtable, with deletions and one partition of many blocks."""
    insert = session.prepare("INSERT INTO ks.t (k, c, s, v) VALUES (?, ?, ?, ?)")
    for version in range(3):
        for index in range(200):
            session.execute(insert, (index, version, version, os.urandom(2000)))
            session.execute(insert, (-1, 3 * index + version, index, os.urandom(500)))
        cluster.nodes[0].run_admin_command("flush")
        session.execute(f"DELETE FROM ks.t WHERE k = {version}")
        session.execute(f"DELETE FROM ks.t WHERE k = -1 AND c > {100 * version} AND c < 250")


def start_with_table(start_cluster: StartCluster, core_count: int) -> tuple[LocalCluster, Session]:
    cluster = start_cluster(ClusterOptions(node_count=1, cores_per_node=core_count))
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute("CREATE TABLE ks.t (k int, c int, s int STATIC, v blob, PRIMARY KEY (k, c))")
    return cluster, session


def test_files_are_kept_not_recycled_and_restored_elsewhere(start_cluster: StartCluster) -> None:
    source, session = start_with_table(start_cluster, core_count=2)
    node = source.nodes[0]
    fill_table(source, session)
    expected_rows = select_rows(session, SELECT_ALL)
    node.run_admin_command("flush")
    inodes = {path.stat().st_ino for path in node.data_directory.rglob("*.sst")}
    session.execute("TRUNCATE ks.t")
    [name] = node.wait_for_snapshots(1)
    directory = node.data_directory / "snapshots" / name
    assert inodes & {path.stat().st_ino for path in directory.glob("*.sst")}
    assert list(directory.glob("*.data")) == []
    # These flushes find free files of their size.
    fill_table(source, session)
    node.run_admin_command("compact")

    target, session = start_with_table(start_cluster, core_count=1)
    node = target.nodes[0]
    copy = Path(shutil.copytree(directory, node.data_directory / "snapshots/copy"))
    node.run_admin_command("restore", "--name=copy")
    assert select_rows(session, SELECT_ALL) == expected_rows

    session.execute("TRUNCATE ks.t")
    damaged_file = max(copy.glob("*.sst"), key=lambda path: path.stat().st_size)
    contents = bytearray(damaged_file.read_bytes())
    contents[len(contents) // 2] ^= 1
    damaged_file.write_bytes(contents)
    [table] = node.run_admin_command("restore", "--name=copy")["tables"]
    assert (table["state"], table["damaged_nodes"]) == ("incomplete", [source.nodes[0].address])
    rows = set(select_rows(session, SELECT_ALL))
    assert rows < set(expected_rows)
    assert len({row[0] for row in rows}) > 180
    damaged_file.write_bytes(contents[:4096])
    restore_command = ["admin", "--host", node.address, "restore", "--name=copy"]
    assert "expected at least" in run_widecore(*restore_command, check=False).stderr


def test_rows_are_copied_to_another_filesystem(start_cluster: StartCluster) -> None:
    cluster, session = start_with_table(start_cluster, core_count=1)
    node = cluster.nodes[0]
    fill_table(cluster, session)
    expected_rows = select_rows(session, SELECT_ALL)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        (node.data_directory / "snapshots").symlink_to(directory)
        session.execute("TRUNCATE ks.t")
        [name] = node.wait_for_snapshots(1)
        is_same_filesystem = Path(directory).stat().st_dev == node.data_directory.stat().st_dev
        assert Path(directory, name, "core0.data").exists() != is_same_filesystem
        node.run_admin_command("restore", f"--name={name}")
    assert select_rows(session, SELECT_ALL) == expected_rows
