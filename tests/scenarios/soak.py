"""bid-lookup with TTLs, deletes and recurring faults, for long enough to expose growth.

Disk use can level off only if every write is removed and purged within the run. So all writes
either expire or are deleted, and purge rounds run every two minutes instead of once a day.
"""

import json
import statistics
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import asdict, dataclass
from http.client import HTTPException
from pathlib import Path

from faults.injection import block_links, list_links_between, pause_node, replace_data_directory
from harness.cluster import LocalCluster, Node, wait_until
from scenarios.context import Context
from scenarios.levelling import (
    CYCLE_COUNT,
    Quantity,
    check_levelling,
    draw_quantities,
    format_quantity,
)
from scenarios.monitor import fetch_metrics, read_resident_bytes
from scenarios.node_failures import compare_replicas
from scenarios.report import Check
from scenarios.traffic import (
    WORKLOAD_GROUPS,
    Counts,
    Timeline,
    add_counts,
    run_timeline,
    select_groups,
)

SERVER_SETTINGS = ("repair_interval_s=120", "purge_margin_s=30")
DATASET_OPTIONS = (
    "--deleted-fraction=0.125",
    "--expiring-fraction=0.875",
    "--ttl=60",
    "--table-options=gc_grace_seconds = 30 AND max_write_age_seconds = 30",
)
SAMPLE_INTERVAL_S = 10
LATENCY_WINDOW_S = 60
# The share of the time between two faults for which one lasts.
FAULT_TIME_SHARE = 0.15
# Below gc_grace_seconds plus purge_margin_s, the longest pause that resurrects no row.
MAX_FAULT_S = 30
RECOVERY_TIMEOUT_S = 600


@dataclass(frozen=True)
class Sample:
    elapsed_s: float
    node_number: int
    resident_bytes: int
    disk_bytes: int
    descriptor_count: int
    metrics: dict[str, float]


@contextmanager
def crash_node(cluster: LocalCluster, node: Node, loses_disk: bool = False) -> Iterator[None]:
    node.kill_process()
    if loses_disk:
        replace_data_directory(node, None)
    yield
    cluster.start_node(node)


@contextmanager
def drain_node(cluster: LocalCluster, node: Node) -> Iterator[None]:
    cluster.stop_node_safely(node)
    yield
    cluster.start_node(node)


def list_cycle_faults(cluster: LocalCluster) -> list[AbstractContextManager[None]]:
    """The first node never restarts, so that a leak accumulates there."""
    first, second, third = cluster.nodes[:3]
    return [
        crash_node(cluster, third),
        pause_node(first),
        block_links(list_links_between([second], cluster.nodes)),
        crash_node(cluster, third, loses_disk=True),
        drain_node(cluster, second),
        block_links(list_links_between([first], cluster.nodes)),
    ]


def inject_faults(cluster: LocalCluster, timeline: Timeline, duration_s: int) -> None:
    def is_recovered() -> bool:
        return not any(node.run_admin_command("status")["is_recovering"] for node in cluster.nodes)

    faults = [fault for _ in range(CYCLE_COUNT) for fault in list_cycle_faults(cluster)]
    interval_s = duration_s / len(faults)
    for index, fault in enumerate(faults):
        timeline.sleep_until((index + FAULT_TIME_SHARE) * interval_s)
        with fault:
            time.sleep(min(FAULT_TIME_SHARE * interval_s, MAX_FAULT_S))
        wait_until(is_recovered, f"the nodes recover from fault {index}", RECOVERY_TIMEOUT_S)
    timeline.wait_for_seconds(duration_s)


def sample_node(node: Node, elapsed_s: float) -> Sample:
    metrics = fetch_metrics(node, timeout_s=1)
    return Sample(
        elapsed_s,
        node.number,
        read_resident_bytes(node),
        sum(path.stat().st_blocks * 512 for path in node.data_directory.rglob("*")),
        len(list(Path(f"/proc/{node.get_pid()}/fd").iterdir())),
        {name: value for name, value in metrics.items() if "_bucket:" not in name},
    )


def record_soak(context: Context, duration_s: int) -> tuple[list[Sample], list[Counts]]:
    # A write with a TTL is not idempotent: a duplicate that waits at a paused node expires later.
    arguments = [*context.bench_arguments, f"--rate={context.options.rate}"]
    samples = []
    with run_timeline(arguments) as timeline, ThreadPoolExecutor(1) as executor:
        injection = executor.submit(inject_faults, context.cluster, timeline, duration_s)
        while not injection.done():
            for node in context.cluster.nodes:
                with suppress(OSError, HTTPException):  # The node is down, or removed a file.
                    samples.append(sample_node(node, timeline.get_elapsed_s()))
            time.sleep(SAMPLE_INTERVAL_S)
        injection.result()
        return samples, select_groups(timeline.seconds[:duration_s], WORKLOAD_GROUPS)


def list_quantities(samples: Sequence[Sample], seconds: Sequence[Counts]) -> list[Quantity]:
    def group_by_node(get_value: Callable[[Sample], float]) -> dict[str, list[tuple[float, float]]]:
        series: dict[str, list[tuple[float, float]]] = {}
        for sample in samples:
            point = (sample.elapsed_s, get_value(sample))
            series.setdefault(f"node {sample.node_number}", []).append(point)
        return series

    def compute_window_medians(values: list[float]) -> list[tuple[float, float]]:
        return [
            (start + LATENCY_WINDOW_S / 2, statistics.median(values[start:][:LATENCY_WINDOW_S]))
            for start in range(0, len(values), LATENCY_WINDOW_S)
        ]

    heap = group_by_node(lambda each: each.metrics["process_allocated_bytes"] / 2**20)
    latencies = {
        "reads": compute_window_medians([counts.read_p99_ms for counts in seconds]),
        "writes": compute_window_medians([counts.write_p99_ms for counts in seconds]),
    }
    return [
        Quantity("resident MiB", 3, group_by_node(lambda each: each.resident_bytes / 2**20)),
        Quantity("heap MiB", 3, heap),
        Quantity("disk MiB", 5, group_by_node(lambda each: each.disk_bytes / 2**20)),
        Quantity("file descriptors", 10, group_by_node(lambda each: each.descriptor_count)),
        Quantity("p99 ms of a minute's median second", 25, latencies),
    ]


def run_soak(context: Context, duration_s: int, output_directory: Path) -> bool:
    """Writes soak.json and soak.svg, and returns whether all checks have passed."""
    samples, seconds = record_soak(context, duration_s)
    result = json.dumps({"samples": samples, "seconds": seconds}, default=asdict)
    (output_directory / "soak.json").write_text(result + "\n")
    quantities = list_quantities(samples, seconds)
    (output_directory / "soak.svg").write_text(draw_quantities(quantities, duration_s))
    total = add_counts(seconds)
    print(
        f"soak: {total.successes} successful operations, late reads"
        f" {100 * total.late_read_share:.2f}%, failed reads {total.read_errors},"
        f" failed writes {total.write_errors}",
        *(format_quantity(quantity, duration_s) for quantity in quantities),
        sep="\n",
        flush=True,
    )
    compare_replicas(context)
    checks = [
        Check("wrong answers", total.wrong_answers, 0),
        # Latency is that of successful requests, so it would not show a cluster that only fails.
        Check("failed %", 100 * total.errors.total() / (total.reads + total.writes), 1),
        Check("replica_differences", context.notes["replica_differences"], 0),
        *(check for quantity in quantities for check in check_levelling(quantity, duration_s)),
    ]
    misses = "; ".join(str(check) for check in checks if not check.has_passed)
    print(f"soak: MISSED {misses}" if misses else "soak: passed", flush=True)
    return not misses
