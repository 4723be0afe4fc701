"""Scenarios in which all nodes have too little CPU time, disk capacity or bandwidth."""

import time
from contextlib import ExitStack

from scenarios.context import Context, Scenario
from scenarios.cpu_stalls import stall_cpus
from scenarios.monitor import fetch_metrics
from scenarios.report import Check, Recording
from scenarios.throttling import throttle_disk, throttle_packets

DEMAND_SAMPLE_S = 3
SERVED_DEMAND_SHARE = 0.88
SERVED_BANDWIDTH_SHARE = 0.5
# The mean of bid-lookup, with packet headers.
RESPONSE_BYTES_PER_OPERATION = 1450
CQL_PORT = 9042
# Also the shard-aware port.
FIRST_DATAGRAM_PORT = 19042


def measure_disk_read_rates(context: Context) -> list[float]:
    """Returns the reads/s of each node."""

    def count_reads() -> list[float]:
        return [fetch_metrics(node)["sstable_disk_reads_total"] for node in context.cluster.nodes]

    start_time, first_counts = time.monotonic(), count_reads()
    time.sleep(DEMAND_SAMPLE_S)
    duration_s, last_counts = time.monotonic() - start_time, count_reads()
    return [
        (last - first) / duration_s for first, last in zip(first_counts, last_counts, strict=True)
    ]


def stall_server_cpus(context: Context) -> None:
    healthy_rate = sum(measure_disk_read_rates(context))
    with stall_cpus(context.options.server_cpus):
        time.sleep(max(context.options.event_s - DEMAND_SAMPLE_S, 0))
        stalled_rate = sum(measure_disk_read_rates(context))
    context.notes["disk_read_ratio"] = round(stalled_rate / max(healthy_rate, 1), 2)


def limit_all_disks(context: Context) -> None:
    with ExitStack() as stack:
        for node, rate in zip(context.cluster.nodes, measure_disk_read_rates(context), strict=True):
            stack.enter_context(throttle_disk(node, max(round(SERVED_DEMAND_SHARE * rate), 1)))
        context.sleep_through_event()


def limit_client_bandwidth(context: Context) -> None:
    core_count = context.cluster.options.cores_per_node
    ports = [CQL_PORT, *range(FIRST_DATAGRAM_PORT, FIRST_DATAGRAM_PORT + core_count)]
    capacity = context.notes["capacity_rate"] = SERVED_BANDWIDTH_SHARE * context.options.rate
    megabits_per_second = capacity * RESPONSE_BYTES_PER_OPERATION * 8e-6
    with throttle_packets((f"sport {port} 0xffff" for port in ports), megabits_per_second):
        context.sleep_through_event()


def check_shortage(recording: Recording) -> list[Check]:
    """The share of late reads excludes the seconds in which the healthy demand was measured."""
    seconds = recording.select_event()[DEMAND_SAMPLE_S:]
    late_share = sum(each.late_reads for each in seconds) / sum(each.reads for each in seconds)
    return [
        Check("late %", 100 * late_share, 10),
        Check("recovery s", recording.compute_recovery_s(), 1),
    ]


def check_cpu_stalls(recording: Recording) -> list[Check]:
    return [
        *check_shortage(recording),
        Check("failed requests", recording.sum_event().errors.total(), 0),
        Check("disk_read_ratio", recording.notes["disk_read_ratio"], 1.1),
    ]


def check_disk_shortage(recording: Recording) -> list[Check]:
    total = recording.sum_event()
    return [
        *check_shortage(recording),
        Check("failed writes", sum(total.write_errors.values()), 0),
        Check("late writes %", 100 * total.late_write_share, 1),
    ]


def check_bandwidth_shortage(recording: Recording) -> list[Check]:
    """The first half of the event is left out, because the queues fill in it."""
    seconds = recording.select_event()
    seconds = seconds[len(seconds) // 2 :]
    rate = sum(each.successes for each in seconds) / len(seconds)
    return [
        Check("% of capacity", 100 * rate / recording.notes["capacity_rate"], 80, is_minimum=True),
        Check("recovery s", recording.compute_recovery_s(), 2),
    ]


SCENARIOS = {
    "bandwidth-shortage": Scenario(limit_client_bandwidth, check_targets=check_bandwidth_shortage),
    "cpu-stalls": Scenario(stall_server_cpus, check_targets=check_cpu_stalls),
    "disk-shortage": Scenario(limit_all_disks, check_targets=check_disk_shortage),
}
