"""A node misses schema changes that discard data, and then coordinates requests at once."""

import random
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from audit.context import FAILURE_DETECTION_S, Context, sleep_between
from faults.injection import block_links, list_links_between, pause_node
from faults.stale_metadata import StaleCoordinator
from harness.cluster import Node


@contextmanager
def check_stale_coordinator(
    context: Context, node: Node, healthy_node: Node
) -> Iterator[StaleCoordinator]:
    """The block must end its fault."""
    stale = StaleCoordinator(context.cluster, f"stale_{uuid.uuid4().hex}", node, healthy_node)
    yield stale
    stale.send_requests_until_successful()
    context.wait_until_healthy()
    context.add_violations(stale.find_violations())
    context.cluster.close_sessions()


def miss_changes_while_cut_off(context: Context) -> None:
    node, *others = context.draw_members()
    with check_stale_coordinator(context, node, others[0]) as stale, context.isolate_node(node):
        stale.change_schema()
        context.check_quorum_requests(*others)
        sleep_between(0, FAILURE_DETECTION_S)


def miss_changes_and_reach_one_peer(context: Context) -> None:
    """If the other peer leads the metadata log, the node gets no entry from it."""
    node, *others = context.draw_members()
    with (
        check_stale_coordinator(context, node, others[0]) as stale,
        block_links(list_links_between([node], [random.choice(others)]), "widecore_one_peer"),
    ):
        with context.isolate_node(node):
            stale.change_schema()
        stale.send_requests_until_successful()


def miss_changes_while_paused(context: Context) -> None:
    node, *others = context.draw_members()
    with check_stale_coordinator(context, node, others[0]) as stale, pause_node(node):
        stale.change_schema()
        context.check_quorum_requests(*others)
        sleep_between(0, FAILURE_DETECTION_S)
        stale.start_requests()


def miss_changes_while_down(context: Context) -> None:
    node, *others = context.draw_members()
    with check_stale_coordinator(context, node, others[0]) as stale:
        node.kill_process()
        stale.change_schema()
        context.check_quorum_requests(*others)
        with ThreadPoolExecutor() as executor:
            start = executor.submit(context.start_node, node)
            stale.send_requests_until_successful()
            start.result()


MISSED_CHANGE_FAULTS: list[Callable[[Context], None]] = [
    miss_changes_while_cut_off,
    miss_changes_and_reach_one_peer,
    miss_changes_while_paused,
    miss_changes_while_down,
]
