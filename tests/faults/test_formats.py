"""Data directories that earlier versions wrote, and that later ones may write.

After a change of format, run scripts/update_format_fixture.sh.
"""

import re
import shutil
import sys
import tarfile
import tempfile
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from itertools import pairwise
from pathlib import Path

import pytest
from cassandra.cluster import Session

from faults.injection import run_tool
from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    Node,
    run_cluster,
    run_widecore,
    select_rows,
    wait_for_transition,
    wait_until,
)
from harness.formats import replace_checksummed_bytes
from harness.load import create_records_table, find_wrong_keys, write_records

ARCHIVES = sorted((Path(__file__).parent / "fixtures").glob("*.tar.xz"))
FIRST_ARCHIVE_WITH_COUNTERS = "version8"  # It also has an alias.
FIRST_ARCHIVE_WITH_BATCHES = "version9"
# The metadata holds the node's address. In a private network namespace it is always free.
NODE_ADDRESS = "127.0.18.11"
MAX_TTL_S = 20 * 365 * 86400
COMPRESSORS_BY_TABLE = {"lz4_texts": "LZ4Compressor", "zstd_texts": "ZstdCompressor"}
CREATE_DROPPED_TABLE = "CREATE TABLE dropped (key int PRIMARY KEY, embedding vector<float, 2>)"


def run_node(
    directory: Path, prepare: Callable[[LocalCluster], None] = lambda _: None, **settings: int
) -> AbstractContextManager[LocalCluster]:
    def assign_address(cluster: LocalCluster) -> None:
        cluster.set_address_prefix(NODE_ADDRESS[:-1])
        prepare(cluster)

    options = ClusterOptions(1, 2, "64M", settings=settings)
    return run_cluster(directory, options, assign_address)


def write_large_partition(session: Session) -> None:
    """It spans several blocks. Only the last of its 100 rows has not expired."""
    session.execute(
        "CREATE TABLE events (key int, event int, value text, PRIMARY KEY (key, event))"
        " WITH compression = {'enabled': false}"
    )
    insert = session.prepare("INSERT INTO events (key, event, value) VALUES (0, ?, ?) USING TTL ?")
    for event in range(100):
        session.execute(insert, (event, "x" * 4000, MAX_TTL_S if event == 99 else 1))
    time.sleep(3)


def make_text(key: int) -> str:
    return f"text of row {key}. " * 100


def write_compressed_tables(session: Session) -> None:
    """Each has a large partition, and small ones that share blocks."""
    for name, compressor in COMPRESSORS_BY_TABLE.items():
        session.execute(
            f"CREATE TABLE {name} (key int, row int, value text, PRIMARY KEY (key, row))"
            f" WITH compression = {{'class': '{compressor}'}}"
        )
        insert = session.prepare(f"INSERT INTO {name} (key, row, value) VALUES (?, ?, ?)")
        for row in range(40):
            session.execute(insert, (max(row - 20, 0), row, make_text(row)))


def write_batch_snapshot(session: Session, node: Node) -> None:
    """The hold of an earlier snapshot retains the batch, so this one has a batch file."""
    session.execute("CREATE TABLE pairs (key int PRIMARY KEY)")
    inserts = "".join(f"INSERT INTO pairs (key) VALUES ({key}); " for key in (1, 2))
    session.execute(f"BEGIN BATCH {inserts}APPLY BATCH")
    node.run_admin_command("snapshot", "--name=pairs", "--table=ks.pairs")
    assert any(path.stat().st_size for path in node.data_directory.glob("snapshots/*/*.batches"))


def write_archive(path: Path) -> None:
    """Leaves rows and tombstones both in SSTables and in the commit log."""
    with (
        tempfile.TemporaryDirectory() as directory,
        run_node(Path(directory), purge_margin_s=1) as cluster,
    ):
        node = cluster.nodes[0]
        session = create_records_table(cluster.open_session(), replication_factor=1)
        session.execute("CREATE ROLE reader")
        write_records(session, range(50))
        session.execute("DELETE FROM records WHERE key = 1")
        node.run_admin_command("snapshot", "--name=backup")
        node.run_admin_command("restore", "--name=backup")
        session.execute(CREATE_DROPPED_TABLE)
        session.execute("INSERT INTO dropped (key, embedding) VALUES (7, [1.5, 2.5])")
        session.execute("DROP TABLE dropped")
        node.wait_for_snapshots(2)
        # The original expires.
        [snapshot] = node.data_directory.glob("snapshots/dropped-*")
        shutil.copytree(snapshot, snapshot.with_name("copy"))
        write_large_partition(session)
        write_compressed_tables(session)
        session.execute("CREATE ALIAS current FOR records")
        session.execute("CREATE TABLE totals (key int PRIMARY KEY, total counter)")
        session.execute("UPDATE totals SET total = total + 5 WHERE key = 0")
        node.run_admin_command("repair")
        node.run_admin_command("flush")
        node.run_admin_command("compact")
        wait_until(
            lambda: node.sum_metric("widecore_lsm_data_bytes") < 200_000,
            "expired values are dropped",
        )
        assert node.sum_metric("widecore_sstable_compression_saved_bytes_total") > 100_000
        write_records(session, range(50, 100))
        session.execute("DELETE FROM records WHERE key = 2")
        session.execute("UPDATE totals SET total = total + 2 WHERE key = 0")
        write_batch_snapshot(session, node)
        node.kill_process()
        with tarfile.open(path, "w:xz") as archive:
            archive.add(node.data_directory, "data")


@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_node_reads_an_archived_data_directory(archive: Path, tmp_path: Path) -> None:
    with run_node(
        tmp_path, lambda _: shutil.unpack_archive(archive, tmp_path / "node1")
    ) as cluster:
        session = cluster.open_session()
        session.set_keyspace("ks")
        assert find_wrong_keys(session, range(100)) == [1, 2]
        assert select_rows(session, "LIST ROLES") == [("reader", False, False)]
        if archive.name >= FIRST_ARCHIVE_WITH_COUNTERS:
            session.execute("UPDATE totals SET total = total + 1 WHERE key = 0")
            assert select_rows(session, "SELECT total FROM totals") == [(8,)]
            assert select_rows(session, "SELECT count(*) FROM current") == [(98,)]
            session.execute("DROP ALIAS current")
        if archive.name >= FIRST_ARCHIVE_WITH_BATCHES:
            session.execute("TRUNCATE pairs")
            cluster.nodes[0].run_admin_command("restore", "--name=pairs")
            assert sorted(select_rows(session, "SELECT key FROM pairs")) == [(1,), (2,)]
        session.execute("TRUNCATE records")
        [table] = cluster.nodes[0].run_admin_command("restore", "--name=backup")["tables"]
        # A snapshot of version 1 does not record its ranges.
        assert table["state"] == ("unknown" if archive == ARCHIVES[0] else "complete")
        assert find_wrong_keys(session, range(51)) == [1, 50]
        if archive != ARCHIVES[0]:
            assert select_rows(session, "SELECT event FROM events WHERE key = 0") == [(99,)]
            session.execute(CREATE_DROPPED_TABLE)
            cluster.nodes[0].run_admin_command("restore", "--name=copy")
            rows = select_rows(session, "SELECT key, to_json(embedding) FROM dropped")
            assert rows == [(7, "[1.5, 2.5]")]
        for name in COMPRESSORS_BY_TABLE if archive not in ARCHIVES[:2] else []:
            rows = select_rows(session, f"SELECT row, value FROM {name}")
            assert sorted(rows) == [(row, make_text(row)) for row in range(40)]
        assert "ERROR" not in cluster.nodes[0].read_log()


@pytest.mark.usefixtures("private_namespaces")
def test_cluster_of_version_1_keeps_its_tokens_and_grows_without_groups(tmp_path: Path) -> None:
    def list_tokens(node: Node) -> list[str]:
        return sorted(
            cluster.open_session(node).execute("SELECT tokens FROM system.local").one()[0]
        )

    with run_node(
        tmp_path, lambda _: shutil.unpack_archive(ARCHIVES[0], tmp_path / "node1")
    ) as cluster:
        original_tokens = list_tokens(cluster.nodes[0])
        for _ in range(3):
            assert len(list_tokens(cluster.add_node())) == len(original_tokens) == 12
            wait_for_transition(cluster.nodes)
        assert list_tokens(cluster.nodes[0]) == original_tokens
        session = cluster.open_session()
        session.set_keyspace("ks")
        assert find_wrong_keys(session, range(100)) == [1, 2]
        ring = session.cluster.metadata.token_map
        shares = dict.fromkeys((node.address for node in cluster.nodes), 0.0)
        for previous, token in pairwise([ring.ring[-1], *ring.ring]):
            width = (token.value - previous.value) % 2**64
            shares[ring.token_to_host_owner[token].address] += width / 2**64
        assert list(shares.values()) == pytest.approx([0.25] * 4, rel=0.1)


@pytest.mark.usefixtures("private_namespaces")
def test_node_refuses_state_files_of_an_unknown_version(tmp_path: Path) -> None:
    """It must not mistake them for damage. Unit tests cover the commit log and the SSTables."""
    with run_node(
        tmp_path, lambda _: shutil.unpack_archive(ARCHIVES[-1], tmp_path / "node1")
    ) as cluster:
        node = cluster.nodes[0]
        cluster.run_cluster_command("stop")
        names = [
            "sharding",
            "clock_state",
            "purge_state",
            "recovery_state",
            "dropped_tables",
            "metadata/*",
        ]
        paths = [path for name in names for path in node.data_directory.glob(name)]
        for path in [path for path in paths if path.suffix != ".reserve"]:
            original = path.read_bytes()
            magic = re.match(rb"[A-Z]+", original)
            assert magic, path
            changed = replace_checksummed_bytes(original, magic.end(), bytes([100]))
            path.write_bytes(changed)
            # The position file would count each replaced file as a rollback.
            node.clear_runtime_directory()
            result = run_widecore(
                "server", "--config", node.directory / "widecore.yaml", check=False
            )
            assert f"{path}: format version 100" in result.stderr
            assert path.read_bytes() == changed
            path.write_bytes(original)
            node.clear_runtime_directory()
        cluster.start_node(node)
        session = cluster.open_session()
        session.set_keyspace("ks")
        assert find_wrong_keys(session, range(100)) == [1, 2]


if __name__ == "__main__":
    run_tool("ip", "link", "set", "lo", "up")
    write_archive(Path(sys.argv[1]))
