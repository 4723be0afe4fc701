"""Nodes that restart at other addresses. The recorder sends to all addresses of the cluster."""

import dataclasses
import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait

from audit.context import MAX_NODE_COUNT, Context, sleep_between
from faults.injection import copy_data_directory, kill_nodes, replace_data_directory
from harness.cluster import Node, run_widecore, wait_until


def draw_unused_address(context: Context) -> str:
    addresses = {f"{context.cluster.address_prefix}{index + 1}" for index in range(MAX_NODE_COUNT)}
    return random.choice(sorted(addresses - {node.address for node in context.members}))


def get_host_id(node: Node) -> str:
    members = node.run_admin_command("status")["nodes"]
    [host_id] = (member["host_id"] for member in members if member["address"] == node.address)
    return str(host_id)


def set_address(context: Context, node: Node, address: str) -> Node:
    """Returns the replacement of `node`, which must be stopped."""
    print(f"  node {node.number} moves from {node.address} to {address}")
    moved = dataclasses.replace(node, address=address)
    for nodes in (context.members, context.cluster.nodes):
        nodes[nodes.index(node)] = moved
    return moved


def start_moved_node(context: Context, node: Node, *arguments: str) -> None:
    seeds = ",".join(member.address for member in context.members)
    settings = (f"--set=listen_address={node.address}", f"--set=seeds={seeds}")
    context.start_node(node, *settings, *arguments)


def start_moved_nodes(context: Context, *nodes: Node) -> None:
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda node: start_moved_node(context, node), nodes))


def start_beside_absent_node(context: Context, *nodes: Node) -> None:
    """Tells each node that waits for the absent one that its earlier process has stopped."""
    with ThreadPoolExecutor() as executor:
        start = executor.submit(start_moved_nodes, context, *nodes)
        while not wait([start], timeout=1).done:
            for node in nodes:
                command = ("admin", "--host", node.address)
                if "could form a quorum" in run_widecore(*command, "status", check=False).stdout:
                    run_widecore(*command, "accept-data-loss", check=False)
        start.result()


def move_during_replay(context: Context) -> None:
    receiver, holder, _ = context.draw_members()
    with context.isolate_node(receiver):
        sleep_between(6, 10)
    for node in (receiver, holder):
        sleep_between(0, 0.5)
        node.kill_process()
        start_moved_node(context, set_address(context, node, draw_unused_address(context)))


def swap_with_backlog(context: Context) -> None:
    """The stale replica takes the address of a holder, while the other holder keeps running."""
    stale, holder, other_holder = context.draw_members()
    stale.kill_process()
    sleep_between(3, 8)
    holder.kill_process()
    moved_stale = set_address(context, stale, holder.address)
    moved_holder = set_address(context, holder, stale.address)
    start_beside_absent_node(context, moved_stale)
    sleep_between(0, 2)
    other_holder.kill_process()
    start_moved_nodes(context, moved_holder, other_holder)


def rotate_all_addresses(context: Context) -> None:
    """One holder stays down, and the stale replica has the address that the other knows for it."""
    stale, holder, absent = nodes = context.draw_members()
    stale.kill_process()
    sleep_between(3, 8)
    kill_nodes([holder, absent])
    addresses = (absent.address, stale.address, holder.address)
    stale, holder, absent = (
        set_address(context, node, address) for node, address in zip(nodes, addresses, strict=True)
    )
    start_beside_absent_node(context, stale, holder)
    sleep_between(3, 6)
    start_moved_node(context, absent)


def move_with_empty_disk(context: Context) -> None:
    """A holder loses its disk, and takes the address of the stale replica.

    Only the lost disk could have recorded the move of that replica, which needs confirm-disks.
    """
    stale, holder, _ = context.draw_members()
    host_id = get_host_id(holder)
    stale.kill_process()
    sleep_between(3, 6)
    holder.kill_process()
    replace_data_directory(holder, None)
    moved_stale = set_address(context, stale, draw_unused_address(context))
    moved_holder = set_address(context, holder, stale.address)
    with ThreadPoolExecutor() as executor:
        starts = [
            executor.submit(start_moved_node, context, moved_stale),
            executor.submit(start_moved_node, context, moved_holder, f"--set=host_id={host_id}"),
        ]
        status = ("admin", "--host", moved_stale.address, "status")
        wait_until(
            lambda: "could form a quorum" in run_widecore(*status, check=False).stdout,
            f"node {moved_stale.number} waits for the emptied node",
        )
        moved_stale.run_admin_command("confirm-disks")
        for start in starts:
            start.result()


def roll_back_across_a_move(context: Context) -> None:
    """The restored disk has an older address claim than the peers."""
    node, _, absent = context.draw_members()
    copy = copy_data_directory(node)
    node.kill_process()
    moved = set_address(context, node, draw_unused_address(context))
    start_moved_node(context, moved)
    context.wait_until_healthy()
    with context.isolate_node(absent):
        sleep_between(4, 6)
        moved.kill_process()
    replace_data_directory(moved, copy)
    start_moved_node(context, set_address(context, moved, node.address))


ADDRESS_FAULTS: list[Callable[[Context], None]] = [
    move_during_replay,
    swap_with_backlog,
    rotate_all_addresses,
    move_with_empty_disk,
    roll_back_across_a_move,
]
