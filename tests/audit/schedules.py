"""Sequences of faults. Each function starts and ends with three healthy nodes."""

import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from faults.injection import (
    block_links,
    copy_data_directory,
    kill_nodes,
    list_links_between,
    pause_node,
    replace_data_directory,
)
from harness.cluster import BINARY, LocalCluster, Node, run_widecore, wait_until

RECOVERY_TIMEOUT_S = 300


@dataclass
class Context:
    cluster: LocalCluster
    history_directory: Path
    members: list[Node]
    # The nodes that run another binary than the one under test.
    old_binaries: dict[Node, Path] = field(default_factory=dict)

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

    def wait_until_healthy(self) -> None:
        for node in self.members:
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


def crash_repeatedly(context: Context) -> None:
    for node in context.draw_members():
        node.kill_process()
        sleep_between(0, 2)
        context.start_node(node)
        sleep_between(0, 2)


def pause_nodes(context: Context) -> None:
    for node in context.draw_members():
        with pause_node(node):
            sleep_between(0.2, 6)


def rotate_isolation(context: Context) -> None:
    for node in context.draw_members():
        with context.isolate_node(node):
            sleep_between(1, 8)


def block_single_links(context: Context) -> None:
    for _ in range(3):
        with block_links(random.sample(list_links_between(context.members, context.members), 2)):
            sleep_between(1, 6)


def crash_during_replay(context: Context) -> None:
    receiver, holder, other_holder = context.draw_members()
    with context.isolate_node(receiver):
        sleep_between(16, 22)
    for node in (holder, receiver, other_holder):
        sleep_between(0.2, 1.5)
        node.kill_process()
        sleep_between(0, 3)
        context.start_node(node)


def restart_cluster_with_backlog(context: Context) -> None:
    """One holder stays down, so each acknowledged write must come from the other."""
    receiver, holder, other_holder = context.draw_members()
    receiver.kill_process()
    sleep_between(3, 20)
    kill_nodes([holder, other_holder])
    context.start_nodes(receiver, holder)
    sleep_between(4, 8)
    context.start_node(other_holder)


def restart_cluster(context: Context) -> None:
    kill_nodes(context.members)
    context.start_nodes(*context.members)


def damage_one_of_two_copies(
    context: Context, nodes: list[Node], damage: Callable[[], None]
) -> None:
    """The intact holder is down when the damaged one returns, so only stale replicas are up."""
    damaged, intact, absent = nodes
    absent.kill_process()
    sleep_between(3, 6)
    kill_nodes([damaged, intact])
    damage()
    context.start_nodes(absent, intact)
    with ThreadPoolExecutor() as executor:
        with context.isolate_node(intact):
            start = executor.submit(context.start_node, damaged)
            sleep_between(4, 6)
        start.result()
    sleep_between(0, 3)
    victim = random.choice(nodes)
    victim.kill_process()
    context.start_node(victim)


def empty_disk(context: Context) -> None:
    nodes = context.draw_members()
    damage_one_of_two_copies(context, nodes, lambda: replace_data_directory(nodes[0], None))


def corrupt_files(context: Context) -> None:
    nodes = context.draw_members()
    pattern = random.choice(["core0/**/*.log", "core*/**/*.sst"])

    def overwrite_bytes() -> None:
        paths = list(nodes[0].data_directory.glob(pattern))
        assert paths, f"no file matches {pattern}"
        for path in random.sample(paths, min(len(paths), 20)):
            with path.open("r+b") as file:
                file.seek(random.randrange(max(path.stat().st_size - 8, 1)))
                file.write(random.randbytes(8))

    damage_one_of_two_copies(context, nodes, overwrite_bytes)


def roll_back_disk(context: Context) -> None:
    """The other holder stays up, because the guarantees need one witness of the lost writes."""
    node, _, absent = context.draw_members()
    with context.isolate_node(absent):
        sleep_between(4, 5)
        copy = copy_data_directory(node)
        time.sleep(random.choice([0.3, 1, 5]))
        node.kill_process()
    replace_data_directory(node, copy)
    context.start_node(node)


def roll_back_disk_during_replay(context: Context) -> None:
    node, witness, absent = context.draw_members()
    node.kill_process()
    copy = shutil.copytree(node.data_directory, node.directory / "data.copy")
    sleep_between(18, 40)
    context.start_node(node)
    with context.isolate_node(absent):
        if random.random() < 0.5:
            sleep_between(0, 1)
            shutil.rmtree(copy)
            copy = copy_data_directory(node)
        sleep_between(0.1, 1)
        node.kill_process()
    replace_data_directory(node, copy)
    context.start_node(node)
    with context.isolate_node(witness):
        sleep_between(5, 6)


def restart_nodes_safely(context: Context) -> None:
    for node in context.draw_members():
        context.cluster.stop_node_safely(node)
        context.start_node(node)


def upgrade_one_node(context: Context) -> None:
    node = next(iter(context.old_binaries), context.draw_members()[0])
    context.cluster.stop_node_safely(node)
    context.old_binaries.pop(node, None)
    context.start_node(node)


def upgrade_with_backlog(context: Context) -> None:
    """The new binary must recover and replay a log that the old one has retained and repacked."""
    node = next(iter(context.old_binaries), context.members[0])
    absent, holder = (each for each in context.draw_members() if each != node)
    absent.kill_process()
    sleep_between(20, 25)
    kill_nodes([node, holder])
    context.old_binaries.pop(node, None)
    context.start_nodes(node, absent)
    sleep_between(4, 8)
    context.start_node(holder)


def draw_with_non_seed_first(context: Context) -> list[Node]:
    """The first member must stay, because a new node needs one running seed."""
    nodes = context.draw_members()
    return nodes[::-1] if nodes[0] == context.members[0] else nodes


def add_member(context: Context, *arguments: str) -> None:
    node = context.cluster.declare_node()
    context.start_node(node, *arguments)
    context.members.append(node)


def forget_member(context: Context, node: Node) -> None:
    if node.is_running():
        node.send_signal(signal.SIGKILL)
    wait_until(lambda: not node.is_running(), f"node {node.number} has exited")
    context.members.remove(node)
    shutil.rmtree(node.data_directory)


def crash_during(context: Context, victim: Node, change_topology: Callable[[], None]) -> None:
    with ThreadPoolExecutor() as executor:
        change = executor.submit(change_topology)
        sleep_between(1, 8)
        victim.kill_process()
        sleep_between(0, 5)
        context.start_node(victim)
        change.result()


def join_and_decommission(context: Context) -> None:
    leaving, first, second = draw_with_non_seed_first(context)
    crash_during(context, first, lambda: add_member(context))
    context.wait_until_healthy()
    with context.isolate_node(first):  # Leaves a backlog for the transition.
        sleep_between(4, 8)
    crash_during(context, second, lambda: retry_admin_command(leaving, "decommission"))
    forget_member(context, leaving)


def join_and_remove(context: Context) -> None:
    dead, first, second = draw_with_non_seed_first(context)
    with context.isolate_node(first):
        sleep_between(4, 8)
    add_member(context)
    context.wait_until_healthy()
    with context.isolate_node(first):
        sleep_between(4, 8)
        forget_member(context, dead)
    retry_admin_command(second, "remove-node", f"--node={dead.address}")


def replace_node(context: Context) -> None:
    dead, first, _ = draw_with_non_seed_first(context)
    with context.isolate_node(first):
        sleep_between(4, 8)
        forget_member(context, dead)
    sleep_between(6, 7)
    add_member(context, f"--set=replace_address={dead.address}")


Fault = Callable[[Context], None]

PROCESS_FAULTS: list[Fault] = [
    crash_repeatedly,
    rotate_isolation,
    restart_cluster_with_backlog,
    restart_nodes_safely,
    pause_nodes,
    crash_during_replay,
    block_single_links,
    restart_cluster,
]
MIXED_VERSION_FAULTS = [rotate_isolation, restart_cluster_with_backlog, empty_disk]
SCHEDULES: dict[str, list[Fault]] = {
    "processes": PROCESS_FAULTS,
    "disks": [empty_disk, roll_back_disk, roll_back_disk_during_replay, corrupt_files],
    "topology": [join_and_decommission, join_and_remove, replace_node],
    "upgrade": [
        upgrade_one_node,
        *MIXED_VERSION_FAULTS,
        upgrade_with_backlog,
        *MIXED_VERSION_FAULTS,
        upgrade_one_node,
    ],
}
