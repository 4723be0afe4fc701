"""An alias is refreshed, and rolled back, while one node after another misses its changes."""

import uuid
from collections.abc import Iterator
from contextlib import contextmanager

from audit.context import Context
from faults.alias_refresh import AliasRefresh
from faults.injection import pause_node
from harness.cluster import Node


def refresh_alias(context: Context) -> None:
    @contextmanager
    def crash_node(node: Node) -> Iterator[None]:
        node.kill_process()
        yield
        context.start_node(node)

    refresh = AliasRefresh(context.cluster, context.members, f"aliases_{uuid.uuid4().hex}")
    with refresh.run_traffic():
        for fault in (pause_node, context.isolate_node, crash_node):
            refresh.refresh_alias(fault)
    context.add_violations(refresh.violations)
    context.cluster.close_sessions()
