"""Faults after which replicas stay different, because each node accepts replay only slowly.

At the default rate, catch-up hides a wrong tracked read or rebuild before a client can observe it.
"""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from cassandra import ConsistencyLevel

from audit.context import FAILURE_DETECTION_S, Context
from faults.injection import kill_nodes, replace_data_directory
from harness.cluster import Node

# The rate limit applies only to a backlog of over 2,048 records on a core.
BACKLOG_KEY_COUNT = 12_000
SAMPLE_KEY_COUNT = 2000


@contextmanager
def limit_replay_rate(context: Context) -> Iterator[None]:
    paths = [node.directory / "widecore.yaml" for node in context.members]
    configurations = {path: path.read_text() for path in paths}
    for node in context.members:
        context.cluster.stop_node_safely(node)
        context.start_node(node, "--set=max_replay_rate=64K")
    context.wait_until_healthy()
    yield
    kill_nodes(context.members)
    for path, configuration in configurations.items():
        path.write_text(configuration)
    context.start_nodes(*context.members)


def write_backlog(context: Context, node: Node, level: int = ConsistencyLevel.QUORUM) -> range:
    """Returns the keys that will be replayed last."""
    time.sleep(FAILURE_DETECTION_S)
    return context.write_cold_keys(BACKLOG_KEY_COUNT, node, level)[-SAMPLE_KEY_COUNT:]


def restart_holder_after_flush(context: Context) -> None:
    stale, holder, other_holder = context.draw_members()
    with limit_replay_rate(context):
        with context.isolate_node(stale):
            keys = write_backlog(context, holder)
            time.sleep(FAILURE_DETECTION_S)  # A witness replays the last writes before a restart.
            holder.run_admin_command("flush")
            holder.kill_process()
            context.start_node(holder)
            context.wait_until_recovered(holder)
        with context.isolate_node(other_holder):
            context.access_cold_keys("read-cold", keys, stale)


def read_writes_of_one_replica(context: Context) -> None:
    """A write that a quorum read has returned must not disappear with its first holder."""
    holder, other, _ = context.draw_members()
    with limit_replay_rate(context):
        with context.isolate_node(holder):
            keys = write_backlog(context, holder, ConsistencyLevel.ONE)
        # The holder coordinates its own reads only when it has caught up.
        holder.kill_process()
        context.start_node(holder, "--set=max_replay_rate=0")
        time.sleep(10)
        for level in (ConsistencyLevel.ONE, ConsistencyLevel.ONE, ConsistencyLevel.QUORUM):
            context.access_cold_keys("read-cold", keys, holder, level=level)  # ONE fills the cache.
        with context.isolate_node(holder):
            context.access_cold_keys("read-cold", keys, other)


def rebuild_beside_stale_replica(context: Context) -> None:
    stale, emptied, holder = context.draw_members()
    with limit_replay_rate(context):
        with context.isolate_node(stale):
            keys = write_backlog(context, holder)
            time.sleep(FAILURE_DETECTION_S)
        emptied.kill_process()
        replace_data_directory(emptied, None)
        context.start_node(emptied)
        context.wait_until_recovered(emptied)
        context.read_own_copies(keys, emptied)


BACKLOG_FAULTS: list[Callable[[Context], None]] = [
    restart_holder_after_flush,
    read_writes_of_one_replica,
    rebuild_beside_stale_replica,
]
