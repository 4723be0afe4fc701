"""A cluster whose disk limits also apply to restarted and added nodes. It needs real root."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import cache
from pathlib import Path

from faults.injection import run_tool
from harness.cluster import BINARY, LocalCluster, Node
from scenarios.throttling import create_disk_cgroup


class ThrottledCluster(LocalCluster):
    # Present while the limits apply. Returns the file cgroup.procs of a node.
    _get_process_list: Callable[[Node], Path] | None = None

    @contextmanager
    def throttle_disks(self, requests_per_second: int, mib_per_second: int) -> Iterator[None]:
        """Limits the reads and the writes of each node. 0 is unlimited."""
        with ExitStack() as cgroups:

            @cache
            def get_process_list(_node: Node) -> Path:
                cgroup = create_disk_cgroup(self.directory, requests_per_second, mib_per_second)
                return cgroups.enter_context(cgroup)

            for node in self.nodes:
                get_process_list(node).write_text(str(node.get_pid()))
            self._get_process_list = get_process_list
            try:
                yield
            finally:
                self._get_process_list = None

    def start_node(self, node: Node, *arguments: str) -> None:
        if self._get_process_list is None:
            super().start_node(node, *arguments)
            return
        # The node inherits the cgroup of its launcher, so its log replay is limited too.
        script = 'echo $$ > "$0" && exec "$@" > /dev/null'
        command = [BINARY, "cluster", "start-node", "--directory", self.directory, "--node"]
        run_tool(
            "sh", "-c", script, self._get_process_list(node), *command, node.number, *arguments
        )
