"""Runs one scenario: warm-up, a healthy control phase, the event, and the recovery."""

import math

from scenarios import (
    background_work,
    differing_replicas,
    node_failures,
    overload,
    resource_shortages,
    topology_changes,
)
from scenarios.context import Context, Scenario
from scenarios.monitor import Monitor
from scenarios.report import Recording, is_on_time
from scenarios.traffic import WORKLOAD_GROUPS, Timeline, run_timeline, select_groups

SCENARIOS = {
    "healthy": Scenario(),
    **overload.SCENARIOS,
    **background_work.SCENARIOS,
    **node_failures.SCENARIOS,
    **resource_shortages.SCENARIOS,
    **differing_replicas.SCENARIOS,
    **topology_changes.SCENARIOS,
}

WARMUP_S = 2
MIN_RECOVERY_S = 3


def wait_for_recovery(timeline: Timeline, event_end: int, max_duration_s: int) -> None:
    for duration_s in range(MIN_RECOVERY_S, max(max_duration_s, MIN_RECOVERY_S) + 1):
        timeline.wait_for_seconds(event_end + duration_s)
        if is_on_time(select_groups(timeline.seconds[-1:], WORKLOAD_GROUPS)[0]):
            return


def record_scenario(name: str, context: Context) -> Recording:
    scenario, options = SCENARIOS[name], context.options
    event_start = WARMUP_S + options.control_s
    arguments = [*context.bench_arguments, *scenario.list_bench_options(options)]
    arguments += [
        each.format_option(event_start, options.event_s) for each in scenario.prepare(context)
    ]
    with run_timeline(arguments) as timeline:
        timeline.sleep_until(event_start - 0.5)
        with Monitor(context.cluster.nodes) as monitor:
            timeline.sleep_until(event_start)
            scenario.run_event(context)
            # An event of whole seconds overshoots by a few milliseconds.
            event_end = max(math.ceil(timeline.get_elapsed_s() - 0.05), event_start + 1)
        wait_for_recovery(timeline, event_end, options.control_s)
        seconds = timeline.seconds[WARMUP_S:]
    scenario.finish(context)
    context.cluster.close_sessions()
    return Recording(
        name,
        seconds,
        event_start - WARMUP_S,
        event_end - WARMUP_S,
        context.notes,
        monitor.increases,
        monitor.cumulative_increases,
        monitor.allocated_bytes,
        monitor.peak_resident_bytes,
    )
