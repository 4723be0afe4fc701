"""Records heavy traffic to a local cluster during random faults, and checks the history.

It needs root, and a new --directory, in which it leaves the history and the logs.
"""

import argparse
import subprocess
import sys
import time
from pathlib import Path

from audit.schedules import SCHEDULES, Context
from faults.injection import block_links, enter_private_namespaces, kill_nodes, list_links_between
from harness.cluster import BINARY, ClusterOptions, LocalCluster, wait_until

MAX_NODE_COUNT = 9
# Longer than any TTL of the recorder.
EXPIRY_DELAY_S = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    add = parser.add_argument
    add("schedules", nargs="+", choices=SCHEDULES)
    add("--directory", type=Path, required=True)
    add("--recorder", type=Path, required=True, help="the binary built from recorder/")
    add("--recorder-flag", action="append", default=[], metavar="FLAG")
    add("--old-binary", type=Path, default=BINARY, help="runs until the schedule 'upgrade'")
    add("--memory-per-core", default="128M")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="a server setting")
    arguments = parser.parse_args()
    if "topology" in arguments.schedules[:-1]:
        parser.error("topology must be the last schedule, because it removes seeds")
    return arguments


def start_cluster(arguments: argparse.Namespace) -> Context:
    history_directory = arguments.directory / "history"
    history_directory.mkdir(parents=True)
    cluster = LocalCluster(arguments.directory.resolve(), slot=1, options=ClusterOptions())
    subprocess.run(
        [
            *(arguments.old_binary, "cluster", "start", "--nodes=3", "--cores-per-node=2"),
            f"--directory={cluster.directory}",
            f"--memory-per-core={arguments.memory_per_core}",
            f"--address-prefix={cluster.address_prefix}",
            *(f"--set={setting}" for setting in arguments.set),
        ],
        check=True,
    )
    old_binaries = dict.fromkeys(cluster.nodes, arguments.old_binary)
    return Context(cluster, history_directory, list(cluster.nodes), old_binaries)


def inject_faults(context: Context, schedules: list[str]) -> None:
    for inject_fault in (fault for name in schedules for fault in SCHEDULES[name]):
        time.sleep(3)
        print(time.strftime("%T"), inject_fault.__name__, flush=True)
        inject_fault(context)
        context.wait_until_healthy()
    time.sleep(3)


def wait_for_catch_up(context: Context) -> None:
    names = ("widecore_catch_up_pending_records", "widecore_catch_up_peers_needing_repair")
    wait_until(
        lambda: not any(node.sum_metric(name) for node in context.members for name in names),
        f"{names} are 0",
        timeout_s=300,
    )


def run_audit(arguments: argparse.Namespace) -> int:
    enter_private_namespaces()
    context = start_cluster(arguments)
    command = [
        arguments.recorder,
        f"-history={context.history_directory}",
        *arguments.recorder_flag,
    ]
    hosts = [f"{context.cluster.address_prefix}{index + 1}" for index in range(MAX_NODE_COUNT)]
    try:
        subprocess.run([*command, "load", hosts[0]], check=True)
        with (
            (arguments.directory / "outcomes.log").open("w") as log,
            subprocess.Popen([*command, "run", *hosts], stdout=log) as traffic,
        ):
            try:
                inject_faults(context, arguments.schedules)
            finally:
                traffic.terminate()
        assert traffic.returncode == 0, f"the recorder exited with status {traffic.returncode}"
        print(time.strftime("%T"), "the traffic has stopped", flush=True)
        time.sleep(EXPIRY_DELAY_S)
        wait_for_catch_up(context)
        print(time.strftime("%T"), "catch-up has ended", flush=True)
        with block_links(list_links_between(context.members, context.members)):
            addresses = [node.address for node in context.members]
            subprocess.run([*command, "read-replica", *addresses], check=True)
    finally:
        kill_nodes([node for node in context.cluster.nodes if node.is_running()])
        exit_status = subprocess.run([*command, "check"], check=False).returncode
    return exit_status


sys.exit(run_audit(parse_arguments()))
