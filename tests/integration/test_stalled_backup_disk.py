"""A blocked system call under `snapshots` delays no file operation of the data directory."""

import fcntl
import shutil
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait

from harness.cluster import ClusterOptions, LocalCluster, create_keyspace, wait_until
from harness.known_issues import assert_promise, expect_failure


@expect_failure("snapshots share the file thread of the commit log and of flushes")
def test_blocked_snapshot_file_delays_no_flush(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1, cores_per_node=1))
    [node] = cluster.nodes
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute("CREATE TABLE ks.t (k int PRIMARY KEY)")
    node.run_admin_command("snapshot", "--name=first")
    session.execute("INSERT INTO ks.t (k) VALUES (1)")
    # A lease requires a file that the node does not have open.
    snapshots = node.data_directory / "snapshots"
    shutil.copytree(snapshots / "first", snapshots / "copy")
    with ThreadPoolExecutor() as executor, (snapshots / "copy/manifest").open("r+b") as manifest:
        # A write lease blocks the node's open(). SIGURG, which reports that, is ignored by default.
        fcntl.fcntl(manifest, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(manifest, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        listing = executor.submit(node.run_admin_command, "list-snapshots")
        wait_until(
            lambda: fcntl.fcntl(manifest, fcntl.F_GETLEASE) != fcntl.F_WRLCK,
            "the node opens the manifest",
        )
        flush = executor.submit(node.run_admin_command, "flush")
        is_flushed = flush in wait([flush], timeout=3).done
    flush.result()
    assert sorted(listing.result()) == ["copy", "first"]
    assert_promise(is_flushed, "the flush waited for a file under snapshots")
