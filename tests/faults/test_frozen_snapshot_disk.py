"""A node whose `snapshots` is on a frozen filesystem."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial

import pytest

from faults.injection import IS_IN_USER_NAMESPACE, freeze_filesystem, mount_small_filesystem
from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    Node,
    create_keyspace,
    select_rows,
    wait_until,
)
from harness.file_lease import block_opening

pytestmark = pytest.mark.skipif(
    IS_IN_USER_NAMESPACE, reason="a user namespace cannot mount a loop device"
)

ROW_COUNT = 1000
VALUE = bytes(range(256)) * 256
COMMAND_TIMEOUT_S = 120


def is_stall_reported(node: Node) -> bool:
    problems = node.run_admin_command("status")["problems"]
    return any("for the filesystem of its snapshots" in problem for problem in problems)


@pytest.mark.parametrize("stalled_operation", ["mkdir", "write"])
def test_frozen_snapshot_filesystem_delays_only_snapshots(
    private_namespaces: None,
    start_cluster: Callable[[ClusterOptions], LocalCluster],
    stalled_operation: str,
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1))
    [node] = cluster.nodes
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute("CREATE TABLE t (k int PRIMARY KEY, v blob)")
    node.run_admin_command("snapshot", "--name=base")
    insert = session.prepare("INSERT INTO t (k, v) VALUES (?, ?)")
    for key in range(ROW_COUNT):
        session.execute(insert, (key, VALUE))
    snapshots = node.data_directory / "snapshots"

    def use_node() -> None:
        wait_until(lambda: is_stall_reported(node), "status reports the stall")
        for key in range(ROW_COUNT, 2 * ROW_COUNT):
            session.execute(insert, (key, VALUE))
        node.run_admin_command("flush")
        node.run_admin_command("compact")
        session.execute("CREATE TABLE dropped (k int PRIMARY KEY)")
        session.execute("INSERT INTO dropped (k) VALUES (1)")
        session.execute("DROP TABLE dropped")
        assert select_rows(session, "SELECT count(*) FROM t") == [(2 * ROW_COUNT,)]

    with mount_small_filesystem(snapshots, 1 << 29), ThreadPoolExecutor() as executor:
        (snapshots / "lost+found").rmdir()  # list-snapshots would show it.
        create_snapshot = partial(node.run_admin_command, "snapshot", "--name=first", "--base=base")
        with ExitStack() as freeze:
            if stalled_operation == "mkdir":
                freeze.enter_context(freeze_filesystem(snapshots))
                snapshot = executor.submit(create_snapshot)
            else:
                # A core opens the index of the base after it has created its files.
                with block_opening(snapshots / "base/core0.index") as wait_for_opener:
                    snapshot = executor.submit(create_snapshot)
                    wait_for_opener()
                    freeze.enter_context(freeze_filesystem(snapshots))
            executor.submit(use_node).result(COMMAND_TIMEOUT_S)
            assert not snapshot.done()
        snapshot.result()
        node.wait_for_snapshots(3)
        assert not is_stall_reported(node)
        session.execute("DROP TABLE t")
        session.execute("CREATE TABLE t (k int PRIMARY KEY, v blob)")
        node.run_admin_command("restore", "--name=first")
        rows = dict(select_rows(session, "SELECT k, v FROM t"))
        assert all(rows.get(key) == VALUE for key in range(ROW_COUNT))
