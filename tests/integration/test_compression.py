"""The `compression` table option, on a running cluster."""

import random
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import pytest
from cassandra.cluster import Session
from cassandra.protocol import ConfigurationException

from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    Node,
    create_keyspace,
    select_rows,
    wait_until,
)
from harness.releases import run_release_cluster, upgrade_all_nodes

ROW_COUNT = 300
WORDS = [f"category:{random.Random(index).getrandbits(24)}" for index in range(100)]
DISABLED = "{'enabled': 'false'}"
LZ4 = "{'class': 'org.apache.cassandra.io.compress.LZ4Compressor'}"
ZSTD = "{'class': 'ZstdCompressor'}"


def make_text(key: int) -> str:
    return " ".join(random.Random(key).choices(WORDS, k=400))


TEXT_BYTES = sum(len(make_text(key)) for key in range(ROW_COUNT))


def write_texts(cluster: LocalCluster) -> Session:
    session = cluster.open_session()
    create_keyspace(session, "ks", len(cluster.nodes))
    session.set_keyspace("ks")
    session.execute("CREATE TABLE t (k int PRIMARY KEY, v text)")
    insert = session.prepare("INSERT INTO t (k, v) VALUES (?, ?)")
    for key in range(ROW_COUNT):
        session.execute(insert, (key, make_text(key)))
    return session


def check_texts(session: Session) -> None:
    expected = [(key, make_text(key)) for key in range(ROW_COUNT)]
    assert sorted(select_rows(session, "SELECT k, v FROM ks.t")) == expected
    assert select_rows(session, "SELECT k, v FROM ks.t WHERE k = 7 BYPASS CACHE") == [expected[7]]


def measure_compacted_size(node: Node) -> float:
    node.run_admin_command("compact")
    return node.sum_metric("widecore_lsm_data_bytes")


def test_option_selects_the_codec_of_compacted_files(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1))
    [node] = cluster.nodes
    session = write_texts(cluster)
    default_size = measure_compacted_size(node)
    sizes = {}
    for option in [DISABLED, ZSTD, "{'sstable_compression': ''}", LZ4, "{}"]:
        assert not session.execute(
            f"ALTER TABLE t WITH compression = {option}"
        ).response_future.warnings
        assert f"compression = {option}" in select_rows(session, "DESCRIBE TABLE t")[0][-1]
        sizes[option] = measure_compacted_size(node)
        check_texts(session)
    assert sizes[ZSTD] < sizes[LZ4] == default_size < TEXT_BYTES / 2
    assert sizes["{}"] == sizes["{'sstable_compression': ''}"] == sizes[DISABLED] > TEXT_BYTES

    with pytest.raises(ConfigurationException, match="class 'Zstd' must be"):
        session.execute("ALTER TABLE t WITH compression = {'class': 'Zstd'}")
    with pytest.raises(ConfigurationException, match="enabled='no'"):
        session.execute("ALTER TABLE t WITH compression = {'enabled': 'no'}")


def test_compressed_table_survives_a_restart_with_other_cores_and_a_drop(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1))
    [node] = cluster.nodes
    write_texts(cluster)
    node.run_admin_command("flush")
    node.kill_process()
    cluster.start_node(node, "--cores-per-node=1")
    assert 0 < node.sum_metric("widecore_lsm_data_bytes") < TEXT_BYTES / 2
    session = cluster.open_session()
    check_texts(session)
    session.execute("TRUNCATE ks.t")
    [name] = node.wait_for_snapshots(1)
    node.run_admin_command("restore", f"--name={name}")
    check_texts(session)


def test_compression_starts_after_an_upgrade_from_the_first_release(tmp_path: Path) -> None:
    with ExitStack() as stack:
        cluster = stack.enter_context(run_release_cluster("0.1.0", tmp_path, ClusterOptions()))
        session = write_texts(cluster)
        first_node = cluster.nodes[0]
        assert measure_compacted_size(first_node) > TEXT_BYTES
        upgrade_all_nodes(cluster)
        wait_until(lambda: measure_compacted_size(first_node) < TEXT_BYTES / 2, "it is compressed")
        cluster.close_sessions()
        session = cluster.open_session()
        check_texts(session)
