"""Records heavy traffic to a local cluster during random faults, and checks the history.

It needs root, and a new --directory, in which it leaves the history and the logs.
"""

import argparse
import multiprocessing
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

from cassandra import ConsistencyLevel

from audit.context import MAX_NODE_COUNT, Context, retry_admin_command
from audit.schedules import SCHEDULES
from audit.statements import execute_statement
from faults.counters import TABLE as COUNTER_TABLE
from faults.counters import CounterLoad
from faults.history import Outcome
from faults.injection import block_links, enter_private_namespaces, kill_nodes, list_links_between
from harness.cluster import BINARY, ClusterOptions, LocalCluster, Node, wait_until

CORES_PER_NODE = 2
# Longer than any TTL of the recorder, and than the batch log needs to complete a batch.
SETTLING_DELAY_S = 30
# The operations per second and host that one CPU sustains, the recorder included.
HOST_RATE_PER_CPU = 1000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    add = parser.add_argument
    add("schedules", nargs="+", choices=SCHEDULES)
    add("--directory", type=Path, required=True)
    add("--recorder", type=Path, required=True, help="the binary built from recorder/")
    add("--recorder-flag", action="append", default=[], metavar="FLAG")
    add("--old-binary", type=Path, default=BINARY, help="runs until an upgrade schedule")
    add("--backup", action="store_true", help="take a backup under load, and check its restore")
    add("--counters", action="store_true", help="also increment counters, and check them")
    add("--concurrent", action="store_true", help="run each schedule on a cluster of its own")
    add("--memory-per-core", default="128M")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="a server setting")
    arguments = parser.parse_args()
    if arguments.counters and any(name.startswith("upgrade") for name in arguments.schedules):
        parser.error("--counters cannot be combined with an upgrade, because 0.3.0 has no counters")
    if arguments.concurrent:
        return arguments
    if {"topology", "addresses"} & set(arguments.schedules[:-1]):
        parser.error("topology or addresses must be the last schedule, because it changes seeds")
    if "datacenters" in arguments.schedules and arguments.schedules[-1] in (
        "topology",
        "addresses",
    ):
        parser.error(f"the schedules datacenters and {arguments.schedules[-1]} cannot be combined")
    return arguments


def start_cluster(arguments: argparse.Namespace, first_cpu_index: int) -> Context:
    history_directory = arguments.directory / "history"
    history_directory.mkdir(parents=True)
    datacenter_count = 2 if "datacenters" in arguments.schedules else 1
    options = ClusterOptions(node_count=3 * datacenter_count)
    cluster = LocalCluster(arguments.directory.resolve(), slot=1, options=options)
    cpus = sorted(os.sched_getaffinity(0))
    subprocess.run(
        [
            *(arguments.old_binary, "cluster", "start", f"--cores-per-node={CORES_PER_NODE}"),
            f"--cpus={','.join(map(str, cpus[first_cpu_index:] + cpus[:first_cpu_index]))}",
            *(f"--nodes={len(cluster.nodes)}", f"--datacenters={datacenter_count}"),
            f"--directory={cluster.directory}",
            f"--memory-per-core={arguments.memory_per_core}",
            f"--address-prefix={cluster.address_prefix}",
            *(f"--set={setting}" for setting in arguments.set),
        ],
        check=True,
    )
    old_binaries = dict.fromkeys(cluster.nodes, arguments.old_binary)
    members = cluster.nodes[::datacenter_count]
    remote_nodes = [node for node in cluster.nodes if node not in members]
    command = [str(arguments.recorder), f"-history={history_directory}", *arguments.recorder_flag]
    if remote_nodes:
        command.append("-local-levels")
    context = Context(cluster, history_directory, command, members, remote_nodes, old_binaries)
    old_version = subprocess.check_output([arguments.old_binary, "--version"], text=True)
    if old_version.split()[1] == "0.1.0":
        context.upgrade_time_us = sys.maxsize
    return context


def inject_faults(context: Context, schedules: list[str]) -> None:
    for inject_fault in (fault for name in schedules for fault in SCHEDULES[name]):
        time.sleep(3)
        print(time.strftime("%T"), inject_fault.__name__, flush=True)
        keys = context.write_cold_keys(200, context.members[0], ConsistencyLevel.ALL)
        inject_fault(context)
        context.wait_until_healthy()
        context.read_own_copies(keys, *context.members)
    time.sleep(3)


def wait_for_catch_up(context: Context) -> None:
    names = ("widecore_catch_up_pending_records", "widecore_catch_up_peers_needing_repair")
    nodes = context.members + context.remote_nodes
    wait_until(
        lambda: not any(node.sum_metric(name) for node in nodes for name in names),
        f"{names} are 0",
        timeout_s=300,
    )


def read_isolated_replicas(context: Context, nodes: list[Node]) -> None:
    replicas = context.members + context.remote_nodes
    with block_links(list_links_between(replicas, replicas)):
        context.run_recorder("read-replica", nodes)


def rebuild_corrupt_blocks(context: Context) -> None:
    """A node that finds one only while it is isolated must refuse to read it."""
    numbers = {node.number for node in context.corrupted_nodes}
    intact_nodes = [node for node in context.members if node.number not in numbers]
    if numbers and intact_nodes:  # They must converge without an operator's command.
        wait_for_catch_up(context)
        read_isolated_replicas(context, intact_nodes)
    for node in context.members:
        if node.number in numbers:
            retry_admin_command(node, "scrub")
            context.wait_until_recovered(node)


def run_on_members(context: Context, *arguments: str) -> None:
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda node: retry_admin_command(node, *arguments), context.members))


def truncate_table(context: Context, table: str) -> None:
    wait_until(
        lambda: execute_statement(context.members[0], f"TRUNCATE {table}") == Outcome.OK,
        "TRUNCATE succeeds",
    )


def create_counter_load(context: Context, hosts: list[str]) -> CounterLoad:
    load = CounterLoad(context.cluster.open_session(context.members[0]), hosts)
    context.cluster.close_sessions()
    return load


def check_counters(context: Context, load: CounterLoad, final_time: float) -> None:
    session = context.cluster.open_session(context.members[0])
    print("counter outcomes", dict(load.count_outcomes()), flush=True)
    context.add_violations(load.list_violations(session, final_time))
    context.cluster.close_sessions()


def read_restored_backup(context: Context, backup_time_us: int) -> None:
    truncate_table(context, "audit.rows")
    run_on_members(context, "restore", "--name=audit")
    context.run_recorder("read-backup", context.members[:1], f"-backup-time={backup_time_us}")


def run_audit(arguments: argparse.Namespace, first_cpu_index: int = 0) -> int:
    enter_private_namespaces()
    context = start_cluster(arguments, first_cpu_index)
    command = context.recorder_command
    hosts = [f"{context.cluster.address_prefix}{index + 1}" for index in range(MAX_NODE_COUNT)]
    for node in context.remote_nodes:
        hosts.remove(node.address)
    try:
        context.run_recorder("load", context.members[:1])
        counters = create_counter_load(context, hosts) if arguments.counters else None
        with (
            counters or nullcontext(),
            (arguments.directory / "outcomes.log").open("w") as log,
            subprocess.Popen([*command, "run", *hosts], stdout=log) as traffic,
        ):
            try:
                inject_faults(context, arguments.schedules)
                backup_time, backup_time_us = time.monotonic(), time.time_ns() // 1000
                if arguments.backup:
                    run_on_members(context, "snapshot", "--name=audit")
            finally:
                traffic.terminate()
        assert traffic.returncode == 0, f"the recorder exited with status {traffic.returncode}"
        print(time.strftime("%T"), "the traffic has stopped", flush=True)
        time.sleep(SETTLING_DELAY_S)
        rebuild_corrupt_blocks(context)
        wait_for_catch_up(context)
        print(time.strftime("%T"), "catch-up has ended", flush=True)
        read_isolated_replicas(context, context.members + context.remote_nodes)
        if counters:
            check_counters(context, counters, time.monotonic())
            truncate_table(context, COUNTER_TABLE)
        if arguments.backup:
            read_restored_backup(context, backup_time_us)
            if counters:
                check_counters(context, counters, backup_time)
    finally:
        kill_nodes([node for node in context.cluster.nodes if node.is_running()])
        check = [*command, f"-upgrade-time={context.upgrade_time_us}", "check"]
        exit_status = subprocess.run(check, check=False).returncode
        print(f"{len(context.violations)} violations outside the recorder's history")
    if exit_status != 0 or context.violations:
        return 1
    for node in context.cluster.nodes:
        shutil.rmtree(node.data_directory, ignore_errors=True)
    return 0


def run_one_of_several(arguments: argparse.Namespace, index: int) -> None:
    """Runs in a child process. Only the first schedule takes the backup."""
    name, run_count = arguments.schedules[index], len(arguments.schedules)
    cpu_count = len(os.sched_getaffinity(0))
    with (arguments.directory / f"{name}.log").open("w") as log:
        for stream in (sys.stdout, sys.stderr):
            os.dup2(log.fileno(), stream.fileno())
    arguments.schedules, arguments.directory = [name], arguments.directory / name
    arguments.old_binary = arguments.old_binary if name.startswith("upgrade") else BINARY
    arguments.backup &= index == 0
    arguments.recorder_flag.insert(0, f"-rate={HOST_RATE_PER_CPU * cpu_count // run_count}")
    arguments.set.insert(0, "idle_poll_us=0")
    sys.exit(run_audit(arguments, first_cpu_index=index * cpu_count // run_count))


def run_concurrently(arguments: argparse.Namespace) -> int:
    arguments.directory.mkdir(parents=True)
    processes = [
        multiprocessing.get_context("fork").Process(
            target=run_one_of_several, args=(arguments, index), name=name
        )
        for index, name in enumerate(arguments.schedules)
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        result = "FAILED" if process.exitcode else "passed"
        print(f"{process.name} {result}; see {arguments.directory / process.name}.log", flush=True)
    return int(any(process.exitcode for process in processes))


parsed_arguments = parse_arguments()
sys.exit((run_concurrently if parsed_arguments.concurrent else run_audit)(parsed_arguments))
