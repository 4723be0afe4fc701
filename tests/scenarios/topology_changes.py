"""Scenarios in which a node copies its ranges from the others."""

import shutil
import time

from harness.cluster import Node, wait_until
from scenarios.context import Context, Scenario
from scenarios.monitor import fetch_metrics
from scenarios.node_failures import check_node_failure, list_options

COPY_TIMEOUT_S = 3600
LOST_DATA_NAME = "lost_data"


def start_empty_node(context: Context, node: Node) -> None:
    def has_copied_its_ranges() -> bool:
        time.sleep(0.2)
        return not node.run_admin_command("status")["is_recovering"]

    with context.measure_duration("copy_s"):
        context.cluster.start_node(node, f"--timeout={COPY_TIMEOUT_S}")
        wait_until(has_copied_its_ranges, f"node {node.number} has its ranges", COPY_TIMEOUT_S)
    context.notes["streamed_mb"] = round(
        fetch_metrics(node)["streaming_received_bytes_total"] / 1e6
    )
    # The new replicas are compared with their peers afterwards.
    context.sleep_through_event()


def join_node(context: Context) -> None:
    start_empty_node(context, context.cluster.declare_node())


def decommission_joined_node(context: Context) -> None:
    node = context.cluster.nodes.pop()
    with context.measure_duration("decommission_s"):
        node.run_admin_command("decommission")
    node.kill_process()
    shutil.rmtree(node.directory)

    def have_comparisons_ended() -> bool:
        nodes = context.cluster.nodes
        return not any(fetch_metrics(each)["catch_up_peers_needing_repair"] for each in nodes)

    wait_until(have_comparisons_ended, "the replicas have compared their ranges", COPY_TIMEOUT_S)


def replace_node(context: Context) -> None:
    node = context.cluster.nodes[-1]
    node.kill_process()
    # All nodes share a filesystem here, which the deletion of gigabytes would stall for seconds.
    node.data_directory.rename(node.directory / LOST_DATA_NAME)
    start_empty_node(context, node)


def remove_lost_data(context: Context) -> None:
    shutil.rmtree(context.cluster.nodes[-1].directory / LOST_DATA_NAME)


SCENARIOS = {
    "join": Scenario(join_node, finish=decommission_joined_node),
    "replacement": Scenario(
        replace_node,
        finish=remove_lost_data,
        check_targets=check_node_failure,
        list_bench_options=list_options,
    ),
}
