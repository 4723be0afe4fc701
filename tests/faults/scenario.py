"""A cluster, its recorded workload, and the steps that all fault tests share."""

import os
import time
from collections.abc import Callable, Sequence

from faults.checker import find_violations
from faults.client import create_table
from faults.history import Kind, Operation, Outcome, append_history
from faults.injection import block_links, list_links_between
from faults.workload import Workload, read_all_users
from harness.cluster import LocalCluster, Node, wait_until

# The successes of each kind and coordinator that a step waits for. Raise it for a longer run.
STEP_OPERATION_COUNT = int(os.environ.get("WIDECORE_FAULT_STEP_OPERATIONS", "100"))
RECOVERY_TIMEOUT_S = 120


class Scenario:
    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self.nodes = cluster.nodes
        create_table(self.nodes[0].address, replication_factor=3)
        self.workload = Workload([node.address for node in self.nodes])
        self.history = self.workload.history

    def get_other_nodes(self, node: Node) -> list[Node]:
        return [other for other in self.nodes if other != node]

    def wait_for_operations(
        self, count: int, description: str, predicate: Callable[[Operation], bool]
    ) -> None:
        """Waits for `count` operations that start after this call and satisfy `predicate`."""
        start, checked_count, match_count = time.monotonic(), len(self.history), 0

        def count_matches() -> int:
            nonlocal checked_count, match_count
            operations = self.history[checked_count:]
            checked_count += len(operations)
            match_count += sum(each.start > start and predicate(each) for each in operations)
            return match_count

        wait_until(lambda: count_matches() >= count, f"{count} {description}", RECOVERY_TIMEOUT_S)

    def wait_for_progress(self, coordinators: Sequence[Node] | None = None) -> None:
        """Waits until quorum reads and writes succeed through each of `coordinators`."""
        for node in coordinators or self.nodes:
            for kind in (Kind.READ, Kind.PUT):
                self._wait_for_successes(node, kind, STEP_OPERATION_COUNT)

    def _wait_for_successes(self, node: Node, kind: Kind, count: int) -> None:
        self.wait_for_operations(
            count,
            f"successes of {kind} through node {node.number}",
            lambda each: (
                (each.host, each.kind) == (node.address, kind) and each.has_quorum_result()
            ),
        )

    def wait_until_marked_down(self, observer: Node, nodes: Sequence[Node]) -> None:
        def get_down_addresses() -> set[str]:
            members = observer.run_admin_command("status")["nodes"]
            return {member["address"] for member in members if not member["is_up"]}

        addresses = {node.address for node in nodes}
        wait_until(lambda: addresses <= get_down_addresses(), f"{addresses} are marked down")

    def wait_until_healthy(self) -> None:
        """Waits until every node sees all nodes, and none is recovering data."""

        def is_healthy(node: Node) -> bool:
            status = node.run_admin_command("status")
            return all(member["is_serving"] for member in status["nodes"]) and not status.get(
                "is_recovering"
            )

        wait_until(lambda: all(map(is_healthy, self.nodes)), "recovery ends", RECOVERY_TIMEOUT_S)

    def record_outage(self, node: Node) -> None:
        """Records that `node` reaches no quorum, until it has marked its peers down."""
        outage = Operation(Kind.OUTAGE, node.address, start=time.monotonic())
        self.wait_until_marked_down(node, self.get_other_nodes(node))
        self.wait_for_operations(
            20,
            f"explicit errors from node {node.number}",
            lambda each: each.host == node.address and each.error.startswith("0x"),
        )
        outage.end = time.monotonic()
        self.history.append(outage)

    def check_history(self) -> None:
        path = self.cluster.directory / "history.jsonl"
        violations = find_violations(self.history)
        if violations:
            append_history(path, self.history)
        assert violations[:5] == [], f"{len(violations)} violations; the history is in {path}"

    def check_final_state(self) -> None:
        """Repairs, reads each replica alone, and checks the history."""
        self.wait_until_healthy()
        self.nodes[0].run_admin_command("repair")
        links = list_links_between(self.nodes, self.nodes)
        with block_links(links):
            for node in self.nodes:
                self.wait_until_marked_down(node, self.get_other_nodes(node))
                self.history += read_all_users(self.history, node.address, Kind.REPLICA_READ)
        self.check_history()

    def read_all_at_quorum(self, coordinator: Node) -> float:
        """Records a read of every user, and returns the fraction that succeeded."""
        reads = read_all_users(self.history[:], coordinator.address, Kind.READ)
        self.history += reads
        return sum(read.outcome == Outcome.OK for read in reads) / len(reads)
