"""A node has 0 free bytes, while the schema changes or nodes restart."""

import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from audit.context import Context, sleep_between
from audit.missed_changes import check_stale_coordinator
from faults.injection import (
    fill_filesystem,
    kill_nodes,
    mount_small_filesystem,
    replace_data_directory,
    run_tool,
)
from harness.cluster import Node

SPARE_BYTES = 2 << 30


@contextmanager
def use_own_filesystem(context: Context, node: Node) -> Iterator[None]:
    copy = node.directory / "data.copy"
    context.cluster.stop_node_safely(node)
    used_bytes = sum(path.stat().st_size for path in node.data_directory.rglob("*"))
    with mount_small_filesystem(node.data_directory, 2 * used_bytes + SPARE_BYTES):
        context.start_node(node)
        context.wait_until_healthy()
        yield
        context.cluster.stop_node_safely(node)
        run_tool("cp", "--archive", node.data_directory, copy)
    replace_data_directory(node, copy)
    context.start_node(node)


@contextmanager
def keep_disk_full(node: Node) -> Iterator[None]:
    """Also takes the space of the files that `node` deletes."""
    stop_event = threading.Event()
    with fill_filesystem(node.data_directory) as fill_again, ThreadPoolExecutor() as executor:

        def fill_repeatedly() -> None:
            while not stop_event.wait(0.02):
                fill_again()

        filler = executor.submit(fill_repeatedly)
        try:
            yield
        finally:
            stop_event.set()
        filler.result()


def miss_changes_with_full_disk(context: Context) -> None:
    node, *others = context.draw_members()
    with (
        use_own_filesystem(context, node),
        check_stale_coordinator(context, node, others[0]) as stale,
        keep_disk_full(node),
    ):
        stale.change_schema()
        for _ in range(10):
            stale.send_requests()
        context.check_quorum_requests(*others)


def restart_peers_of_full_disk(context: Context) -> None:
    node, *others = context.draw_members()
    with use_own_filesystem(context, node), keep_disk_full(node):
        for peer in others:
            sleep_between(1, 5)
            peer.kill_process()
            sleep_between(0, 5)
            context.start_node(peer)
        context.check_quorum_requests(*others)
        kill_nodes(others)
        context.start_nodes(*others)
        context.check_quorum_requests(*others)


def restart_with_full_disk(context: Context) -> None:
    """The node need not start without space, but it must not stop its peers or lose a write."""
    node, *others = context.draw_members()
    with use_own_filesystem(context, node):
        with keep_disk_full(node):
            sleep_between(1, 5)
            kill_nodes([node, others[0]])
            with suppress(subprocess.CalledProcessError):
                context.start_node(node, "--timeout=10")
            context.start_node(others[0])
            context.check_quorum_requests(*others)
        if not node.is_running():
            context.start_node(node)
        context.wait_until_healthy()


FULL_DISK_FAULTS: list[Callable[[Context], None]] = [
    miss_changes_with_full_disk,
    restart_peers_of_full_disk,
    restart_with_full_disk,
]
