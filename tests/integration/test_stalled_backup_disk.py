"""A blocked system call under `snapshots` delays no file operation of the data directory."""

import shutil
import signal
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import contextmanager
from typing import Any

from harness.cluster import ClusterOptions, LocalCluster, Node, create_keyspace, wait_until
from harness.file_lease import block_opening


@contextmanager
def block_snapshot_listing(node: Node, executor: ThreadPoolExecutor) -> Iterator[Future[Any]]:
    """Yields the command list-snapshots, which waits in an open() until the context ends."""
    node.run_admin_command("snapshot", "--name=first")
    # A lease requires a file that the node does not have open.
    snapshots = node.data_directory / "snapshots"
    shutil.copytree(snapshots / "first", snapshots / "copy")
    with block_opening(snapshots / "copy/manifest") as wait_for_opener:
        listing = executor.submit(node.run_admin_command, "list-snapshots")
        wait_for_opener()
        yield listing


def test_blocked_snapshot_file_delays_no_flush(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1, cores_per_node=1))
    [node] = cluster.nodes
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute("CREATE TABLE ks.t (k int PRIMARY KEY)")
    with ThreadPoolExecutor() as executor, block_snapshot_listing(node, executor) as listing:
        session.execute("INSERT INTO ks.t (k) VALUES (1)")
        executor.submit(node.run_admin_command, "flush").result(timeout=30)
        assert not listing.done()
    assert sorted(listing.result()) == ["copy", "first"]


def test_blocked_snapshot_file_delays_no_exit(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    [node] = start_cluster(ClusterOptions(node_count=1, cores_per_node=1)).nodes
    with ThreadPoolExecutor() as executor, block_snapshot_listing(node, executor):
        node.send_signal(signal.SIGTERM)
        process_exit = executor.submit(wait_until, lambda: not node.is_running(), "the node exits")
        has_exited = process_exit in wait([process_exit], timeout=10).done
    process_exit.result()
    assert has_exited, "the exit waited for a file under snapshots"
