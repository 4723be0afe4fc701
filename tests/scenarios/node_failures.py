"""Scenarios in which a node is killed, frozen, slow, restarted or cut off."""

import itertools
import math
import sys
import time
from collections.abc import Callable
from contextlib import AbstractContextManager

from faults.injection import block_links, list_links_between, pause_node
from harness.cluster import Node, run_widecore, wait_until
from scenarios.context import Context, Options, Scenario
from scenarios.monitor import Metrics, fetch_metrics
from scenarios.report import MAX_LATE_SHARE, Check, Recording, check_holds, find_worst_share
from scenarios.stock_driver import compare_driver_settings
from scenarios.throttling import throttle_disk, throttle_link
from scenarios.traffic import add_counts

SLOW_DISK_REQUESTS_PER_SECOND = 200
SLOW_LINK_MEGABITS_PER_SECOND = 10
OUTAGE_WRITE_FRACTION = 37_500 / 97_500
MAX_LATE_SHARE_AFTER_KILL = 0.02  # In any second.
MIN_DRAIN_SPEEDUP = 5  # 180 s after an outage of 900 s.
# The pending records of a healthy node include those whose delivery is not yet confirmed.
CONFIRMATION_DELAY_S = 8
CATCH_UP_TIMEOUT_S = 1800
READY_TIMEOUT_S = 300
PROGRESS_INTERVAL_S = 20
PROGRESS_COUNTERS = {
    "replayed": "catch_up_replayed_writes_total",
    "missed": "coordinator_unacknowledged_replica_writes_total",
    "repairs": "coordinator_read_repairs_total",
    "disk reads": "sstable_disk_reads_total",
    "syncs": "log_sync_seconds_count",
    "shed": "cql_shed_requests_total",
}


def print_progress(old: list[Metrics], new: list[Metrics]) -> None:
    """Prints each node's pending records, and the increases of its counters."""
    parts = ["pending " + "/".join(f"{each['catch_up_pending_records']:.0f}" for each in new)]
    for label, name in PROGRESS_COUNTERS.items():
        increases = (after[name] - before[name] for before, after in zip(old, new, strict=True))
        parts.append(f"{label} " + "/".join(f"{increase:.0f}" for increase in increases))
    print(", ".join(parts), file=sys.stderr)


def wait_for_catch_up(context: Context, timeout_s: float = CATCH_UP_TIMEOUT_S) -> None:
    """Waits for a second without replay, and with no more pending records than are normal."""
    previous = [fetch_metrics(node) for node in context.cluster.nodes]
    poll_counts = itertools.count(1)

    def is_replay_finished(old: Metrics, new: Metrics) -> bool:
        write_count = new["storage_writes_total"] - old["storage_writes_total"]
        return (
            new["catch_up_replayed_writes_total"] == old["catch_up_replayed_writes_total"]
            and new["catch_up_pending_records"] <= CONFIRMATION_DELAY_S * write_count
        )

    def has_caught_up() -> bool:
        nonlocal previous
        time.sleep(1)
        old, previous = previous, [fetch_metrics(node) for node in context.cluster.nodes]
        if next(poll_counts) % PROGRESS_INTERVAL_S == PROGRESS_INTERVAL_S // 2:
            print_progress(old, previous)
        return all(map(is_replay_finished, old, previous))

    with context.measure_duration("catch_up_s"):
        wait_until(has_caught_up, "the backlog of missed writes has drained", timeout_s)


def start_node(context: Context, node: Node) -> None:
    with context.measure_duration("start_s"):
        context.cluster.start_node(node)


def kill_node(context: Context) -> None:
    node = context.cluster.nodes[-1]
    node.kill_process()
    context.sleep_through_event()
    start_node(context, node)
    wait_for_catch_up(context)


def kill_nodes_in_turn(context: Context) -> None:
    """Each node is down for `event_s`. The next kill follows `control_s` after it is ready."""
    nodes = context.cluster.nodes
    start_time = time.monotonic()
    for index in range(context.options.kill_count):
        time.sleep(context.options.control_s if index else 0)
        node = nodes[-1 - index % len(nodes)]
        context.notes[f"kill_{index}_s"] = math.floor(time.monotonic() - start_time)
        node.kill_process()
        context.sleep_through_event()
        context.notes[f"start_{index}_s"] = math.floor(time.monotonic() - start_time)
        start_node(context, node)
        wait_until_ready(context, node)
    wait_for_catch_up(context)


def check_repeated_kills(recording: Recording) -> list[Check]:
    """Adds a check for the seconds in which each node was down."""
    checks, seconds = check_node_failure(recording), recording.select_event()
    for index in itertools.count():
        if f"kill_{index}_s" not in recording.notes:
            break
        first, last = (int(recording.notes[f"{step}_{index}_s"]) for step in ("kill", "start"))
        worst_share = find_worst_share(seconds[first : last + 1])
        name = f"worst second % of kill {index}"
        checks.append(Check(name, 100 * worst_share, 100 * MAX_LATE_SHARE_AFTER_KILL))
    return checks


def list_options(options: Options) -> list[str]:
    return [f"--rate={options.rate}", "--idempotent-writes"]


def check_node_failure(recording: Recording) -> list[Check]:
    failed_count = sum(recording.sum_event().read_errors.values())
    return [*check_holds(recording), Check("failed reads", failed_count, 0)]


def make_fault_scenario(inject: Callable[[Node], AbstractContextManager[None]]) -> Scenario:
    def run_event(context: Context) -> None:
        with inject(context.cluster.nodes[-1]):
            context.sleep_through_event()
        wait_for_catch_up(context)

    return Scenario(run_event, check_targets=check_node_failure, list_bench_options=list_options)


def wait_until_ready(context: Context, node: Node) -> None:
    def is_ready() -> bool:
        return not run_widecore(
            "admin", "--host", node.address, "check-ready", check=False
        ).returncode

    with context.measure_duration("start_to_ready_s"):
        wait_until(is_ready, f"node {node.number} is ready", READY_TIMEOUT_S)


def restart_all_nodes(context: Context) -> None:
    """Follows "Restart by hand" of the manual."""
    for node in context.cluster.nodes:
        context.cluster.stop_node_safely(node)
        start_node(context, node)
        wait_until_ready(context, node)
    wait_for_catch_up(context)


def check_rolling_restart(recording: Recording) -> list[Check]:
    return [
        *check_holds(recording),
        Check("failed requests", recording.sum_event().errors.total(), 0),
        Check("start_s", recording.notes["start_s"], 10),
    ]


def cut_off_node(context: Context) -> None:
    nodes = context.cluster.nodes

    def is_serving_reads() -> bool:
        time.sleep(1)
        return not fetch_metrics(nodes[-1])["catch_up_is_behind"]

    start = fetch_metrics(nodes[0])
    with block_links(list_links_between(nodes[-1:], nodes)):
        time.sleep(context.options.outage_s)
        end = fetch_metrics(nodes[0])
    payload_bytes = end["log_record_bytes_total"] - start["log_record_bytes_total"]
    backlog_bytes = end["catch_up_retained_log_bytes"] - start["catch_up_retained_log_bytes"]
    context.notes |= {
        "outage_s": context.options.outage_s,
        "missed_writes": end["storage_writes_total"] - start["storage_writes_total"],
        "backlog_to_payload": round(backlog_bytes / max(payload_bytes, 1), 2),
    }
    try:
        wait_for_catch_up(context, timeout_s=60 + context.options.outage_s / 4)
    except AssertionError:
        context.notes["catch_up_s"] = math.inf  # The report then shows why.
        return
    # The event includes the compaction after the replay, and the node's first reads.
    with context.measure_duration("compaction_s"):
        wait_until(is_serving_reads, "the node serves reads again", CATCH_UP_TIMEOUT_S)
    time.sleep(context.options.control_s)


def compare_replicas(context: Context) -> None:
    wait_until(
        lambda: (
            not any(
                fetch_metrics(node)["catch_up_pending_records"] for node in context.cluster.nodes
            )
        ),
        "no write is pending",
        CATCH_UP_TIMEOUT_S,
    )
    comparison = context.cluster.nodes[0].run_admin_command("compare-replicas")
    context.notes["replica_differences"] = comparison["difference_count"]


def check_outage(recording: Recording) -> list[Check]:
    """The replay must hold by itself, since the much longer cut would hide its late reads."""
    notes, heap = recording.notes, recording.allocated_bytes
    replay = add_counts(recording.select_event()[int(notes["outage_s"]) :])
    replayed_count = recording.increases["catch_up_replayed_writes_total"]
    return [
        *check_holds(recording),
        Check("late % during replay", 100 * replay.late_read_share, 100 * MAX_LATE_SHARE),
        Check("failed writes", sum(recording.sum_event().write_errors.values()), 0),
        Check("replayed per missed write", replayed_count / notes["missed_writes"], 1.1),
        Check("backlog_to_payload", notes["backlog_to_payload"], 2),
        Check("heap growth ratio", max(heap) / max(heap[: len(heap) // 4 + 1]), 1.15),
        Check("catch_up_s", notes["catch_up_s"], notes["outage_s"] / MIN_DRAIN_SPEEDUP),
        Check("dropped records", recording.increases["catch_up_dropped_records_total"], 0),
        Check("replica_differences", recording.notes["replica_differences"], 0),
    ]


SCENARIOS = {
    "killed-node": Scenario(
        kill_node, check_targets=check_node_failure, list_bench_options=list_options
    ),
    "repeated-kills": Scenario(
        kill_nodes_in_turn, check_targets=check_repeated_kills, list_bench_options=list_options
    ),
    "frozen-node": make_fault_scenario(pause_node),
    "slow-disk": make_fault_scenario(
        lambda node: throttle_disk(node, SLOW_DISK_REQUESTS_PER_SECOND)
    ),
    "slow-link": make_fault_scenario(
        lambda node: throttle_link(node, SLOW_LINK_MEGABITS_PER_SECOND)
    ),
    "frozen-node-stock-driver": Scenario(compare_driver_settings, list_bench_options=list_options),
    "rolling-restart": Scenario(restart_all_nodes, check_targets=check_rolling_restart),
    "outage": Scenario(
        cut_off_node,
        finish=compare_replicas,
        check_targets=check_outage,
        list_bench_options=lambda options: [
            f"--rate={options.outage_rate}",
            f"--write-fraction={OUTAGE_WRITE_FRACTION}",
            "--idempotent-writes",
        ],
    ),
}
