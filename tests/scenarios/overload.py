"""Scenarios in which clients send too much: for one key, for all keys, or connections."""

import json
import time
from collections.abc import Sequence

from harness.cluster import run_widecore, wait_until
from harness.connection_storm import open_connections
from scenarios.context import Context, Options, Scenario
from scenarios.report import Check, Recording, check_holds, check_reads
from scenarios.traffic import WORKLOAD_GROUPS, ExtraTraffic

# The first has the median number of features. The second gains millions of rows.
VIRAL_USER = 1030
FLOODED_USER = 1031
VIRAL_WRITE_RATE = 100
# The benchmark needs a rate of its own.
NEGLIGIBLE_RATE = 10
WORKLOAD_WRITE_FRACTION = 1 / 6
SATURATING_CONCURRENCY_PER_CORE = 256
REFRESH_CONCURRENCY = 2048
REFRESH_KEYSPACE = "fanwise_refresh"


def make_viral_traffic(read_rate: float) -> list[ExtraTraffic]:
    rate = read_rate + VIRAL_WRITE_RATE
    return [ExtraTraffic("viral", rate, VIRAL_WRITE_RATE / rate, VIRAL_USER)]


def list_single_core_options(options: Options) -> list[str]:
    return [f"--rate={options.rate}", "--no-spreading"]


def check_viral_key(recording: Recording) -> list[Check]:
    errors = recording.sum_event(["viral"]).errors
    return [*check_holds(recording, ["viral"]), Check("viral errors", errors.total(), 0)]


def check_viral_key_and_others(recording: Recording) -> list[Check]:
    others = check_holds(recording, ["same_core"]) + check_holds(recording, ["main"])
    return check_viral_key(recording) + others


def wait_for_top_partition(context: Context, user: int) -> None:
    def is_named() -> bool:
        top = context.cluster.nodes[0].run_admin_command("top-partitions")["partitions"][0]
        return bool(top["key"] == f"{user:016x}")

    end_time = time.monotonic() + context.options.event_s
    with context.measure_duration("detection_s"):
        wait_until(is_named, f"top-partitions names user {user}")
    time.sleep(max(end_time - time.monotonic(), 0))


def check_key_past_capacity(recording: Recording) -> list[Check]:
    errors = recording.sum_event(["viral"]).errors
    return [
        *check_holds(recording, ["same_core"]),
        *check_holds(recording, ["main"]),
        Check("viral rejections", errors["rate_limited"], 1, is_minimum=True),
        Check("other viral errors", errors.total() - errors["rate_limited"], 0),
        Check("errors of other keys", recording.sum_event().errors.total(), 0),
        Check("detection_s", recording.notes["detection_s"], 2),
    ]


def make_past_capacity_scenario(write_fraction: float, user: int) -> Scenario:
    return Scenario(
        run_event=lambda context: wait_for_top_partition(context, user),
        prepare=lambda context: [
            ExtraTraffic("viral", context.options.excess_rate, write_fraction, user)
        ],
        check_targets=check_key_past_capacity,
        list_bench_options=list_single_core_options,
    )


def make_write_surge(context: Context) -> list[ExtraTraffic]:
    return [ExtraTraffic("surge", 5 * WORKLOAD_WRITE_FRACTION * context.options.rate, 1)]


def check_write_surge(recording: Recording) -> list[Check]:
    errors = recording.sum_event(["surge"]).errors
    return [*check_reads(recording), Check("surge errors", errors.total(), 0)]


def run_refresh(context: Context) -> None:
    """Loads a new table from a process of its own. The scenario's rate is half the usual one."""
    output = run_widecore(
        "bench",
        "ingest",
        f"--hosts={context.cluster.get_host_list()}",
        f"--keyspace={REFRESH_KEYSPACE}",
        "--table-options=allow_auto_snapshot = false",
        "--threads=4",
        "--stock-routing",
        f"--concurrency={REFRESH_CONCURRENCY}",
        f"--duration={context.options.event_s}",
        "--warmup=0",
        "--json",
        check=False,
    ).stdout
    run = json.loads(output)["runs"][0]
    usual_write_rate = 2 * context.options.rate * WORKLOAD_WRITE_FRACTION
    context.notes["refresh_rate"] = round(run["rate"])
    context.notes["refresh_rate_factor"] = round(run["rate"] / usual_write_rate, 2)
    context.notes["refresh_errors"] = sum(run["errors"].values())


def drop_refreshed_table(context: Context) -> None:
    context.cluster.open_session().execute(f"DROP KEYSPACE {REFRESH_KEYSPACE}")


def check_refresh(recording: Recording) -> list[Check]:
    notes = recording.notes
    return [
        *check_reads(recording),
        Check("refresh errors", notes["refresh_errors"], 0),
        Check("times the usual write rate", notes["refresh_rate_factor"], 5, is_minimum=True),
    ]


def make_overload_traffic(context: Context) -> Sequence[ExtraTraffic]:
    """Measures the peak throughput in a closed loop."""
    core_count = len(context.cluster.nodes) * context.cluster.options.cores_per_node
    output = run_widecore(
        *context.bench_arguments,
        f"--concurrency={SATURATING_CONCURRENCY_PER_CORE * core_count}",
        f"--duration={context.options.control_s}",
        "--warmup=2",
        "--json",
    ).stdout
    peak_rate = context.notes["peak_rate"] = round(json.loads(output)["runs"][0]["rate"])
    return [ExtraTraffic("excess", 3 * peak_rate - context.options.rate)]


def check_overload(recording: Recording) -> list[Check]:
    total = recording.sum_event([*WORKLOAD_GROUPS, "excess"])
    rate = total.successes / (recording.event_end - recording.event_start)
    return [
        Check(
            "% of peak throughput", 100 * rate / recording.notes["peak_rate"], 80, is_minimum=True
        ),
        Check("errors other than overloaded", total.errors.total() - total.errors["overloaded"], 0),
        Check("failure p99 ms in the worst second", total.failure_p99_ms, 200),
        Check("recovery s", recording.compute_recovery_s(), 2),
    ]


def open_connection_storm(context: Context) -> None:
    start = time.monotonic()
    with open_connections(context.cluster.nodes[0].address, context.scale_size(10_000)):
        context.notes["all_connected_s"] = round(time.monotonic() - start, 2)
        time.sleep(2)
    time.sleep(1)


SCENARIOS = {
    "viral-key": Scenario(
        prepare=lambda context: make_viral_traffic(context.options.viral_rate),
        check_targets=check_viral_key_and_others,
        list_bench_options=list_single_core_options,
    ),
    "viral-key-spread": Scenario(
        prepare=lambda context: make_viral_traffic(context.options.spread_rate),
        check_targets=check_viral_key,
        list_bench_options=lambda _: [f"--rate={NEGLIGIBLE_RATE}"],
    ),
    "key-past-capacity-reads": make_past_capacity_scenario(0, VIRAL_USER),
    "key-past-capacity-writes": make_past_capacity_scenario(1, FLOODED_USER),
    "write-surge": Scenario(prepare=make_write_surge, check_targets=check_write_surge),
    "refresh": Scenario(run_refresh, finish=drop_refreshed_table, check_targets=check_refresh),
    "overload": Scenario(prepare=make_overload_traffic, check_targets=check_overload),
    "connection-storm": Scenario(open_connection_storm),
}
