"""The procedures of docs/manual/operations.md, whose shell commands run here as written."""

import re
import shutil
from collections.abc import Callable

import pytest
from cassandra.cluster import Session

from harness.cluster import ClusterOptions, LocalCluster, Node, run_widecore, wait_until
from harness.load import WriteLoad, create_records_table, find_wrong_keys, write_records
from harness.procedures import run_procedure


@pytest.fixture
def cluster(start_cluster: Callable[[ClusterOptions], LocalCluster]) -> LocalCluster:
    return start_cluster(ClusterOptions(cores_per_node=1))


@pytest.fixture
def session(cluster: LocalCluster) -> Session:
    return create_records_table(cluster.open_session(cluster.nodes[0]))


def assert_has_records(cluster: LocalCluster, node: Node, keys: list[int]) -> None:
    session = cluster.open_session(node)
    session.set_keyspace("ks")
    assert find_wrong_keys(session, keys) == []


@pytest.mark.parametrize("heading", ["Restart or upgrade", "Restart by hand"])
def test_upgrade_fails_no_write(cluster: LocalCluster, session: Session, heading: str) -> None:
    first, *others = cluster.nodes
    with WriteLoad(session) as load:
        for node in others:
            load.wait_for_writes(200)
            old_pid = node.get_pid()
            run_procedure(heading, node)
            assert node.get_pid() != old_pid
        load.wait_for_writes(200)
    assert load.errors == []
    run_procedure(heading, first)
    assert_has_records(cluster, others[0], load.acknowledged_keys)

    first.kill_process()
    check = run_widecore("admin", "--host", others[0].address, "check-safe-to-stop", check=False)
    assert check.returncode == 1
    assert "QUORUM requests in keyspace ks" in check.stderr


def test_replaced_machines_get_all_rows(cluster: LocalCluster, session: Session) -> None:
    write_records(session, range(1000))
    cluster.close_sessions()
    # After the last replacement, no original disk remains.
    for node in cluster.nodes:
        node.kill_process()
        shutil.rmtree(node.data_directory)
        run_procedure("Replace a machine or its disk", node)
    assert_has_records(cluster, cluster.nodes[0], list(range(1000)))


def test_added_node_takes_a_share(cluster: LocalCluster, session: Session) -> None:
    with WriteLoad(session) as load:
        load.wait_for_writes(1000)
        node = cluster.declare_node()
        assert node.address in run_procedure("Add capacity", node)
    assert load.errors == []
    assert_has_records(cluster, node, load.acknowledged_keys)
    node.kill_process()
    assert len(node.list_stored_tokens()) > len(load.acknowledged_keys) / 2


def test_truncated_table_is_restored(cluster: LocalCluster, session: Session) -> None:
    write_records(session, range(1000))
    session.execute("TRUNCATE records")
    for node in cluster.nodes:
        [name] = node.wait_for_snapshots(1)
        assert name in run_procedure("Restore", node, SNAPSHOT=name)
    assert find_wrong_keys(session, range(1000)) == []


def test_hot_key_is_named(cluster: LocalCluster, session: Session) -> None:
    select = session.prepare("SELECT * FROM records WHERE key = ?")

    def is_key_listed() -> bool:
        reads = [session.execute_async(select, [0xABCD]) for _ in range(1000)]
        output = run_procedure("Find a hot key", cluster.nodes[0])
        for read in reads:
            read.result()
        return re.search(r"ks\.records +0x0000abcd", output) is not None

    wait_until(is_key_listed, "the key is listed")
