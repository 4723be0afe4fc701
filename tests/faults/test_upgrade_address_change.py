"""A node that changes its address during a rolling upgrade."""

import dataclasses
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from harness.cluster import (
    BINARY,
    ClusterOptions,
    Node,
    create_keyspace,
    run_widecore,
    select_rows,
    wait_until,
)
from harness.releases import PREVIOUS_RELEASE, run_release_cluster


@contextmanager
def run_node(node: Node) -> Iterator[None]:
    """Runs `node` at `node.address` with its existing settings, and does not wait for its start."""
    command = [str(BINARY), "server", f"--config={node.directory / 'widecore.yaml'}"]
    with (node.directory / "widecore.log").open("a") as log:
        process = subprocess.Popen([*command, f"--listen-address={node.address}"], stderr=log)
    try:
        yield
    finally:
        process.kill()
        process.wait()


def is_ready(node: Node) -> bool:
    return run_widecore("admin", "--host", node.address, "check-ready", check=False).returncode == 0


def test_moved_voter_beside_an_empty_one_waits_for_confirm_disks(tmp_path: Path) -> None:
    """Only the lost disk could have shown that the moved voter's disk is an old copy."""
    with run_release_cluster(PREVIOUS_RELEASE, tmp_path, ClusterOptions(3, 1, "128M")) as cluster:
        moved_node, old_node, empty_node = cluster.nodes
        session = cluster.open_session(old_node)
        create_keyspace(session, "ks")
        session.execute("CREATE TABLE first (key int PRIMARY KEY)")
        for node in (moved_node, empty_node):
            cluster.stop_node_safely(node)
            cluster.start_node(node)
        cluster.stop_node_safely(moved_node)
        session.execute("CREATE TABLE missed (key int PRIMARY KEY)")
        cluster.close_sessions()
        empty_node.kill_process()
        shutil.rmtree(empty_node.data_directory)
        wait_until(
            lambda: old_node.sum_metric("widecore_metadata_leader") == 0,
            "the metadata log has no leader",
        )
        moved_node = dataclasses.replace(moved_node, address=f"{cluster.address_prefix}4")
        with run_node(moved_node), run_node(empty_node):
            wait_until(lambda: "could form a quorum" in moved_node.read_log(), "node 1 waits")
            deadline = time.monotonic() + 12
            while time.monotonic() < deadline:
                assert not is_ready(empty_node) and not is_ready(moved_node)
                time.sleep(0.2)
            moved_node.run_admin_command("confirm-disks")
            for node in (moved_node, empty_node):
                wait_until(partial(is_ready, node), f"node {node.number} is ready")
                assert select_rows(cluster.open_session(node), "SELECT * FROM ks.missed") == []
