"""Sequences of faults. Each function starts and ends with three healthy nodes."""

import random
import shutil
import signal
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from audit.addresses import ADDRESS_FAULTS, get_host_id
from audit.aliases import refresh_alias
from audit.backlogs import BACKLOG_FAULTS
from audit.cluster_backups import restore_cluster_backup
from audit.context import FAILURE_DETECTION_S, Context, retry_admin_command, sleep_between
from audit.full_disks import FULL_DISK_FAULTS
from audit.missed_changes import MISSED_CHANGE_FAULTS, miss_changes_while_paused
from audit.statements import change_schema_during, send_appends_during
from faults.injection import (
    block_links,
    copy_data_directory,
    kill_nodes,
    list_links_between,
    pause_node,
    replace_data_directory,
)
from harness.cluster import BINARY, Node, wait_until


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
    for node in (receiver, holder):  # Neither can rule out that the other's disk is an old copy.
        retry_admin_command(node, "accept-data-loss")
    sleep_between(4, 8)
    context.start_node(other_holder)


def restart_cluster(context: Context) -> None:
    kill_nodes(context.members)
    context.start_nodes(*context.members)


def damage_one_of_two_copies(
    context: Context, nodes: list[Node], damage: Callable[[], None], *start_arguments: str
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
            start = executor.submit(context.start_node, damaged, *start_arguments)
            sleep_between(4, 6)
        start.result()
    sleep_between(0, 3)
    victim = random.choice(nodes)
    victim.kill_process()
    context.start_node(victim)


def empty_disk(context: Context) -> None:
    nodes = context.draw_members()
    arguments = []
    # Until all members are upgraded, none is recognized by its machine and data directory.
    is_mixed_cluster = any(context.old_binaries.get(node, BINARY) != BINARY for node in nodes)
    # Release 0.1.0 has no setting host_id.
    runs_first_release = nodes[0] in context.old_binaries and context.upgrade_time_us == sys.maxsize
    if is_mixed_cluster and not runs_first_release:
        arguments.append(f"--set=host_id={get_host_id(nodes[0])}")
    damage_one_of_two_copies(
        context, nodes, lambda: replace_data_directory(nodes[0], None), *arguments
    )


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
    context.corrupted_nodes.append(nodes[0])


def roll_back_disk(context: Context) -> None:
    """The other holder stays up, because the guarantees need one witness of the lost writes."""
    node, _, absent = context.draw_members()
    with context.isolate_node(absent):
        sleep_between(4, 5)
        copy = copy_data_directory(node)
        time.sleep(random.choice([0.3, 1, 5]))
        random.choice([node.kill_process, node.cut_power])()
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
        random.choice([node.kill_process, node.cut_power])()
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


def finish_upgrade(context: Context) -> None:
    """The faults that follow check all promises of the binary under test."""
    upgrade_one_node(context)
    context.record_upgrade_end()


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


def repair_after_isolation(context: Context) -> None:
    """Each node leads a repair that overlaps a replay, and compacts with the new horizon."""
    for node in context.draw_members():
        with context.isolate_node(random.choice(context.members)):
            sleep_between(1, 6)
        retry_admin_command(node, "repair")
        retry_admin_command(node, "compact")


def upgrade_all_nodes(context: Context) -> None:
    for node in context.members:
        if context.old_binaries.pop(node, None):
            context.cluster.stop_node_safely(node)
            context.start_node(node)
    context.record_upgrade_end()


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


def decommission_without_one_node(context: Context) -> None:
    """The transition suspends the absent node, so the other two need every write when it ends."""
    leaving, absent, other = draw_with_non_seed_first(context)
    add_member(context)
    context.wait_until_healthy()
    with context.isolate_node(absent):
        time.sleep(FAILURE_DETECTION_S)
        keys = context.write_cold_keys(200, other)
        retry_admin_command(leaving, "decommission")
        forget_member(context, leaving)
        context.read_own_copies(keys, other, context.members[-1])
    context.access_cold_keys("read-cold", keys, absent)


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


def overload_nodes(context: Context) -> None:
    """The pauses let requests accumulate, because the recorder is slower than a node."""
    for node in context.draw_members():
        keys = context.allocate_cold_keys(60_000)
        with ThreadPoolExecutor() as executor:
            flood = executor.submit(context.access_cold_keys, "flood-cold", keys, node)
            while not flood.done():
                with pause_node(node):
                    time.sleep(0.5)
                time.sleep(0.1)
            flood.result()


def interrupt_nodes(context: Context) -> None:
    for inject_fault in (crash_repeatedly, rotate_isolation, restart_cluster):
        inject_fault(context)
    context.wait_until_healthy()


def change_schema(context: Context) -> None:
    change_schema_during(context, interrupt_nodes)


def send_appends(context: Context) -> None:
    def inject_faults(context: Context) -> None:
        pause_nodes(context)
        block_single_links(context)
        interrupt_nodes(context)

    send_appends_during(context, inject_faults)


def partition_datacenters(context: Context) -> None:
    """Local quorums must succeed meanwhile. A holder and a receiver crash during the replay."""
    with block_links(list_links_between(context.members, context.remote_nodes)):
        sleep_between(10, 20)
        context.write_cold_keys(1000, context.members[0])
    sleep_between(0.5, 3)
    victims = [random.choice(context.members), random.choice(context.remote_nodes)]
    kill_nodes(victims)
    context.start_nodes(*victims)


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
    "backlogs": BACKLOG_FAULTS,
    "requests": [overload_nodes, change_schema, send_appends],
    # Twice, because the result depends on which node leads the metadata log.
    "schemas": MISSED_CHANGE_FAULTS * 2,
    "aliases": [refresh_alias],
    "cluster-backups": [restore_cluster_backup],
    "full-disks": FULL_DISK_FAULTS,
    "datacenters": [partition_datacenters],
    "addresses": ADDRESS_FAULTS,
    "topology": [
        decommission_without_one_node,
        join_and_decommission,
        join_and_remove,
        replace_node,
    ],
    "upgrade": [
        upgrade_one_node,
        *MIXED_VERSION_FAULTS,
        upgrade_with_backlog,
        *MIXED_VERSION_FAULTS,
        finish_upgrade,
        miss_changes_while_paused,
    ],
    "upgrade-topology": [
        upgrade_one_node,
        repair_after_isolation,
        join_and_decommission,
        repair_after_isolation,
        upgrade_all_nodes,
        empty_disk,
    ],
}
