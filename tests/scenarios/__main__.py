"""Runs failure scenarios against a local cluster, in a network namespace of its own.

It starts the cluster in --directory, loads the missing users, and leaves the data for the next run.
Each scenario prints a report, and writes NAME.json and NAME.svg to --output-directory. The exit
status is 1 if a target was missed.
"""

import argparse
import json
import os
import sys
from contextlib import ExitStack
from dataclasses import asdict, fields
from pathlib import Path

from faults.injection import enter_private_namespaces
from harness.cluster import ClusterOptions, LocalCluster, Node, run_widecore, wait_until
from scenarios import differing_replicas, soak
from scenarios.context import Context, Options
from scenarios.monitor import fetch_metrics
from scenarios.plot import draw_recording
from scenarios.report import check_answers, format_report
from scenarios.runner import SCENARIOS, record_scenario
from scenarios.throttled_cluster import ThrottledCluster


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="scripts/scenarios.sh",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    names = [*SCENARIOS, "soak"]
    add("scenarios", nargs="+", choices=names, metavar="SCENARIO", help=", ".join(names))
    add("--directory", type=Path, default=Path("/var/tmp/widecore-scenarios"), help="cluster data")
    add("--output-directory", type=Path, default=Path("build/scenarios"), help="results")
    add("--nodes", type=int, default=3, help="node count")
    add("--cores-per-node", type=int, default=2, help="core count")
    add("--memory-per-core", default="1G", help="memory budget")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="a server setting")
    add("--server-cpus", type=parse_cpu_list, default="0-5", help="one for each core")
    add(
        "--client-cpus",
        type=parse_cpu_list,
        default="8-15",
        help="one for each thread of the benchmark",
    )
    add("--connections", type=int, default=1, help="of each benchmark thread to each core")
    add("--stock-routing", action="store_true", help="use a random replica, and never hedge")
    add("--users", type=int, default=2_200_000, help="users of bid-lookup")
    add("--rate", type=float, default=36_000, help="operations/s: half of the healthy maximum")
    add("--fill-s", type=int, default=30, help="seconds of traffic that fill the caches first")
    add("--control-s", type=int, default=10, help="healthy seconds before the event")
    add("--event-s", type=int, default=60, help="seconds of a fault or of extra traffic")
    add("--kill-count", type=int, default=10, help="kills of repeated-kills")
    add("--outage-s", type=int, default=900, help="seconds of the outage")
    add("--outage-rate", type=float, default=97_500, help="operations/s of the outage")
    add("--viral-rate", type=float, default=60_000, help="reads/s of viral-key")
    add("--spread-rate", type=float, default=600_000, help="reads/s of viral-key-spread")
    add("--excess-rate", type=float, default=400_000, help="operations/s of key-past-capacity-*")
    add("--size-factor", type=float, default=1, help="scales partitions and connection counts")
    add("--disk-iops", type=int, default=0, help="limits each node's disk, after the load")
    add("--disk-mib-s", type=int, default=0, help="limits each node's disk, after the load")
    add("--soak-s", type=int, default=3600, help="seconds of the soak")
    arguments = parser.parse_args()
    if "soak" in arguments.scenarios:
        if len(arguments.scenarios) > 1:
            parser.error("soak has its own table and settings, and must be the only scenario")
        arguments.set = [*soak.SERVER_SETTINGS, *arguments.set]
    if differing_replicas.SCENARIOS.keys() & arguments.scenarios:
        if set(arguments.scenarios) - differing_replicas.SCENARIOS.keys():
            parser.error("the missed-* scenarios have their own settings, and must run alone")
        arguments.set = [*differing_replicas.SERVER_SETTINGS, *arguments.set]
    return arguments


def parse_cpu_list(text: str) -> frozenset[int]:
    ranges = [part.split("-") for part in text.split(",")]
    return frozenset(cpu for bounds in ranges for cpu in range(int(bounds[0]), int(bounds[-1]) + 1))


def format_cpu_list(cpus: frozenset[int]) -> str:
    return ",".join(map(str, sorted(cpus)))


def leave_measured_cpus(arguments: argparse.Namespace) -> None:
    """This process and its admin commands would otherwise preempt the pinned threads."""
    measured_cpus = arguments.server_cpus | arguments.client_cpus
    if spare_cpus := os.sched_getaffinity(0) - measured_cpus:
        os.sched_setaffinity(0, spare_cpus)


def start_cluster(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    cluster.run_cluster_command(
        "start",
        f"--nodes={arguments.nodes}",
        f"--cores-per-node={arguments.cores_per_node}",
        f"--memory-per-core={arguments.memory_per_core}",
        f"--address-prefix={cluster.address_prefix}",
        f"--cpus={format_cpu_list(arguments.server_cpus)}",
        *(f"--set={setting}" for setting in arguments.set),
    )


def wait_for_backlogs(cluster: LocalCluster) -> None:
    """A closed-loop load outruns compaction and the slowest replica, unlike production traffic."""

    def has_backlog(node: Node) -> bool:
        metrics = fetch_metrics(node)
        mean_ratio = metrics["compaction_backlog_ratio"] / cluster.options.cores_per_node
        return mean_ratio > 1 or metrics["catch_up_pending_records"] > 0

    wait_until(lambda: not any(map(has_backlog, cluster.nodes)), "the backlogs have drained", 900)


def run_scenario(name: str, context: Context, output_directory: Path) -> bool:
    """Returns whether all targets were met."""
    recording = record_scenario(name, context)
    checks = [check_answers(recording), *SCENARIOS[name].check_targets(recording)]
    print(format_report(recording, checks), flush=True)
    result = json.dumps({**vars(recording), "checks": checks}, default=asdict)
    (output_directory / f"{name}.json").write_text(result + "\n")
    (output_directory / f"{name}.svg").write_text(draw_recording(recording))
    return all(check.has_passed for check in checks)


def run_scenarios(arguments: argparse.Namespace) -> bool:
    enter_private_namespaces()
    leave_measured_cpus(arguments)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    options = Options(**{each.name: getattr(arguments, each.name) for each in fields(Options)})
    layout = ClusterOptions(arguments.nodes, arguments.cores_per_node)
    cluster = ThrottledCluster(arguments.directory.resolve(), slot=1, options=layout)
    cluster.set_address_prefix(os.environ.get("WIDECORE_ADDRESS_PREFIX", "127.0.1."))
    bench_arguments = [
        "bench",
        "bid-lookup",
        f"--hosts={cluster.get_host_list()}",
        f"--users={arguments.users}",
        f"--cpus={format_cpu_list(arguments.client_cpus)}",
        f"--connections={arguments.connections}",
        *(["--stock-routing"] if arguments.stock_routing else []),
    ]
    if arguments.scenarios == ["soak"]:
        bench_arguments += soak.DATASET_OPTIONS
    disk_limits = ExitStack()
    try:
        start_cluster(cluster, arguments)
        run_widecore(
            *bench_arguments, "--rate=100", "--warmup=0", "--duration=1"
        )  # Loads the users.
        wait_for_backlogs(cluster)
        if arguments.disk_iops or arguments.disk_mib_s:
            disk_limits.enter_context(
                cluster.throttle_disks(arguments.disk_iops, arguments.disk_mib_s)
            )
        # Fills the caches.
        run_widecore(
            *bench_arguments,
            f"--rate={options.rate}",
            "--warmup=0",
            f"--duration={arguments.fill_s}",
        )
        if arguments.scenarios == ["soak"]:
            context = Context(cluster, options, bench_arguments)
            return soak.run_soak(context, arguments.soak_s, arguments.output_directory)
        outcomes = [
            run_scenario(
                name, Context(cluster, options, bench_arguments), arguments.output_directory
            )
            for name in arguments.scenarios
        ]
    finally:
        disk_limits.close()
        cluster.close_sessions()
        cluster.run_cluster_command("stop")
    return all(outcomes)


sys.exit(0 if run_scenarios(parse_arguments()) else 1)
