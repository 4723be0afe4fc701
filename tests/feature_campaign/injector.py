"""One fault at a time. Each starts and ends with a cluster whose nodes are all ready."""

import random
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from faults.injection import (
    block_links,
    copy_data_directory,
    kill_nodes,
    list_links_between,
    pause_node,
    replace_data_directory,
)
from feature_campaign.procedures import RETRY_TIMEOUT_S
from harness.cluster import LocalCluster, Node, run_widecore, wait_for_transition, wait_until

# The names of the methods of Injector. One that is listed twice is drawn twice as often.
FAULT_NAMES = [
    *("kill_node", "reboot_node", "restart_cluster", "pause_node"),
    *("isolate_node", "isolate_node", "block_some_links"),
    *("empty_disk", "roll_back_disk", "maintain_node", "join_and_decommission"),
]
FAILURE_DETECTION_S = 5


def try_admin_command(node: Node, command: str) -> bool:
    return run_widecore("admin", "--host", node.address, command, check=False).returncode == 0


def repeat_admin_command(node: Node, command: str) -> None:
    description = f"{command} succeeds on node {node.number}"
    wait_until(partial(try_admin_command, node, command), description, RETRY_TIMEOUT_S)


def wait_until_ready(cluster: LocalCluster) -> None:
    for node in cluster.nodes:
        assert node.is_running(), f"node {node.number} has exited"
        repeat_admin_command(node, "check-ready")
        node.wait_until_recovered()


class Injector:
    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        self._cluster, self._random = cluster, random.Random(seed)

    def inject_fault(self, name: str) -> None:
        nodes = self._random.sample(self._cluster.nodes, len(self._cluster.nodes))
        duration_s = self._random.choice([0.3, 1, 3, 6, 15])
        print(f"{time.monotonic():.3f} {name} {[node.number for node in nodes]} {duration_s} s")
        fault: Callable[[list[Node], float], None] = getattr(self, name)
        fault(nodes, duration_s)
        wait_until_ready(self._cluster)
        time.sleep(self._random.choice([0.2, 1, 4]))

    def kill_node(self, nodes: list[Node], duration_s: float) -> None:
        nodes[0].kill_process()
        time.sleep(duration_s)
        self._cluster.start_node(nodes[0])

    def reboot_node(self, nodes: list[Node], duration_s: float) -> None:
        nodes[0].cut_power()
        time.sleep(duration_s)
        self._cluster.start_node(nodes[0])

    def restart_cluster(self, nodes: list[Node], _: float) -> None:
        kill_nodes(nodes)
        for node in nodes:
            if self._random.random() < 0.5:
                node.clear_runtime_directory()
        with ThreadPoolExecutor(len(nodes)) as executor:
            list(executor.map(self._cluster.start_node, nodes))

    def pause_node(self, nodes: list[Node], duration_s: float) -> None:
        with pause_node(nodes[0]):
            time.sleep(duration_s)

    def isolate_node(self, nodes: list[Node], duration_s: float) -> None:
        with block_links(list_links_between(nodes[:1], nodes)):
            time.sleep(duration_s)

    def block_some_links(self, nodes: list[Node], duration_s: float) -> None:
        links = list_links_between(nodes[:1], nodes)
        with block_links(self._random.sample(links, len(links) // 2)):
            time.sleep(duration_s)

    def empty_disk(self, nodes: list[Node], duration_s: float) -> None:
        self._lose_writes(nodes, duration_s, has_copy=False)

    def roll_back_disk(self, nodes: list[Node], duration_s: float) -> None:
        self._lose_writes(nodes, duration_s, has_copy=True)

    def maintain_node(self, nodes: list[Node], _: float) -> None:
        for command in ("flush", self._random.choice(["compact", "repair"])):
            repeat_admin_command(nodes[0], command)

    def join_and_decommission(self, nodes: list[Node], duration_s: float) -> None:
        """An isolation leaves a backlog for the decommission."""
        new_node = self._cluster.add_node()
        wait_for_transition(self._cluster.nodes)
        wait_until_ready(self._cluster)
        self.isolate_node([*nodes, new_node], duration_s)
        repeat_admin_command(new_node, "decommission")
        self._cluster.nodes.remove(new_node)
        kill_nodes([new_node] if new_node.is_running() else [])
        new_node.remove_runtime_directory()
        shutil.rmtree(new_node.directory)
        wait_for_transition(nodes)

    def _lose_writes(self, nodes: list[Node], duration_s: float, has_copy: bool) -> None:
        """One replica misses the lost writes, and their holder is unreachable at the restart."""
        node, lagging_node, holder, *_ = nodes
        with block_links(list_links_between([lagging_node], nodes)):
            copy = copy_data_directory(node) if has_copy else None
            time.sleep(max(duration_s, FAILURE_DETECTION_S))
            self._random.choice([node.kill_process, node.cut_power])()
        replace_data_directory(node, copy)
        with ThreadPoolExecutor() as executor:
            with block_links(list_links_between([holder], nodes)):
                start = executor.submit(self._cluster.start_node, node)
                time.sleep(FAILURE_DETECTION_S)
            start.result()
