"""The cluster and the recorder of one run, and the steps that its schedules share."""

import random
import subprocess
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from cassandra import ConsistencyLevel

from faults.injection import block_links, list_links_between
from harness.cluster import BINARY, LocalCluster, Node, run_widecore, wait_until

MAX_NODE_COUNT = 9
# After this time, peers have closed their connections to an isolated node.
FAILURE_DETECTION_S = 5
RECOVERY_TIMEOUT_S = 300


@dataclass
class Context:
    cluster: LocalCluster
    history_directory: Path
    recorder_command: list[str]
    members: list[Node]
    # The nodes of a second datacenter, which get no client traffic.
    remote_nodes: list[Node]
    # The nodes that run another binary than the one under test.
    old_binaries: dict[Node, Path] = field(default_factory=dict)
    # Until then, a node of 0.1.0 was running.
    upgrade_time_us: int = 0
    # Found by the checks that are not the recorder's.
    violations: list[str] = field(default_factory=list)
    # They may have corrupt blocks that no request has read yet.
    corrupted_nodes: list[Node] = field(default_factory=list)
    next_cold_key: int = 1 << 32

    def record_upgrade_end(self) -> None:
        self.upgrade_time_us = min(self.upgrade_time_us, time.time_ns() // 1000)

    def run_recorder(self, step: str, nodes: Sequence[Node], *flags: str) -> None:
        command = [*self.recorder_command, *flags, step, *(node.address for node in nodes)]
        subprocess.run(command, check=True)

    def allocate_cold_keys(self, key_count: int) -> range:
        self.next_cold_key += key_count
        return range(self.next_cold_key - key_count, self.next_cold_key)

    def access_cold_keys(
        self, step: str, keys: range, *nodes: Node, level: int = ConsistencyLevel.QUORUM
    ) -> None:
        flags = [f"-first-cold-key={keys.start}", f"-cold-keys={len(keys)}", f"-level={level}"]
        self.run_recorder(step, nodes, *flags)

    def write_cold_keys(
        self, key_count: int, node: Node, level: int = ConsistencyLevel.QUORUM
    ) -> range:
        """No other request touches these keys, so no write or read repair hides a missing copy."""
        keys = self.allocate_cold_keys(key_count)
        self.access_cold_keys("write-cold", keys, node, level=level)
        return keys

    def read_own_copies(self, keys: range, *nodes: Node) -> None:
        """Each of `nodes` must by itself have every acknowledged write of `keys`."""
        with block_links(list_links_between(nodes, self.cluster.nodes), "widecore_own_copies"):
            self.access_cold_keys("read-cold-replica", keys, *nodes)

    def check_quorum_requests(self, *nodes: Node) -> None:
        """Quorum writes and reads must succeed through each of `nodes` within 100 attempts."""
        for node in nodes:
            self.access_cold_keys("read-cold", self.write_cold_keys(50, node), *nodes)

    def add_violations(self, violations: Sequence[str]) -> None:
        for violation in violations:
            print("  violated:", violation)
        self.violations += violations

    def draw_members(self) -> list[Node]:
        nodes = random.sample(self.members, len(self.members))
        print("  node order", [node.number for node in nodes])
        return nodes

    def start_node(self, node: Node, *arguments: str) -> None:
        command = [self.old_binaries.get(node, BINARY), "cluster", "start-node", *arguments]
        command += [f"--directory={self.cluster.directory}", f"--node={node.number}"]
        subprocess.run(
            list(map(str, command)),
            check=True,
            stdout=subprocess.DEVNULL,
            timeout=RECOVERY_TIMEOUT_S,
        )

    def start_nodes(self, *nodes: Node) -> None:
        with ThreadPoolExecutor() as executor:
            list(executor.map(self.start_node, nodes))

    def wait_until_recovered(self, node: Node) -> None:
        wait_until(
            lambda: not node.run_admin_command("status")["is_recovering"],
            f"node {node.number} has all of its data",
            RECOVERY_TIMEOUT_S,
        )

    def wait_until_healthy(self) -> None:
        for node in self.members + self.remote_nodes:
            retry_admin_command(node, "check-ready")

    @contextmanager
    def isolate_node(self, node: Node) -> Iterator[None]:
        with block_links(list_links_between([node], self.cluster.nodes)):
            start_us = time.time_ns() // 1000
            yield
            with (self.history_directory / "isolations").open("a") as file:
                print(node.address, start_us, time.time_ns() // 1000, file=file)


def retry_admin_command(node: Node, *arguments: str) -> None:
    wait_until(
        lambda: (
            run_widecore("admin", "--host", node.address, *arguments, check=False).returncode == 0
        ),
        f"{arguments} succeeds on node {node.number}",
        RECOVERY_TIMEOUT_S,
    )


def sleep_between(min_s: float, max_s: float) -> None:
    time.sleep(random.uniform(min_s, max_s))
