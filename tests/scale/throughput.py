"""One machine's part of a comparison of the throughput of several cluster sizes.

A layout divides the same servers and clients into clusters of equal size, so all layouts have the
same hardware, total load and client capacity for each server. Servers that
fill no cluster stay idle. The layouts run side by side, on different
ports. Every machine runs the same phases, with its own index; those after --servers are clients.

start:   starts a node of each layout.
load:    fills the table of each layout.
settle:  waits until the backlogs of the load have drained.
measure: runs each of --steps, from --start-time.
replace: runs one step, in which the last server freezes and then returns with an empty disk.
stop:    kills the nodes.
report:  prints a table from the output of all machines; for one machine only.
"""

import argparse
import json
import os
import shutil
import signal
import statistics
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from scale.node import SEED_COUNT, fetch_metrics, found_cluster, sleep_until

FIRST_PORT = 10000
# Each core has a datagram port, so the ports of a layout end with a range.
PORTS_PER_LAYOUT = 100
PORT_NAMES = ("cql", "shard-aware", "internode", "http", "cql-datagram")
WAIT_TIMEOUT_S = 60
# The clients connect, and warm up, in the first seconds of each step.
SETUP_S = 3
WARMUP_S = 1
# In seconds from the start of the step of the replace phase.
FREEZE_TIME_S = 12
REPLACEMENT_TIME_S = 24


@dataclass(frozen=True)
class Layout:
    index: int
    node_count: int
    settings: list[str]

    def get_port(self, name: str) -> int:
        return FIRST_PORT + PORTS_PER_LAYOUT * self.index + PORT_NAMES.index(name)


class Machine:
    def __init__(self, options: argparse.Namespace, layout: Layout) -> None:
        self.options = options
        self.layout = layout
        self.directory = options.directory / f"layout{layout.index}-node{options.index}"
        self.is_server = options.index < len(options.servers)
        self.cluster_count = len(options.servers) // layout.node_count
        self.client_count = options.client_count // self.cluster_count
        self.cluster_index, self.rank = (
            divmod(options.index, layout.node_count)
            if self.is_server
            else divmod(options.index - len(options.servers), self.client_count)
        )
        self.members = self.list_members(self.cluster_index)
        self.is_idle = len(self.members) < layout.node_count

    def list_members(self, cluster_index: int) -> list[str]:
        servers: list[str] = self.options.servers
        return servers[cluster_index * self.layout.node_count :][: self.layout.node_count]

    def start_server(self) -> None:
        self.directory.mkdir(parents=True, exist_ok=True)
        command = [
            *(self.options.binary, "server", f"--cores={self.options.cores}"),
            f"--listen-address={self.members[self.rank]}",
            f"--seeds={','.join(self.members[:SEED_COUNT])}",
            f"--data-directory={self.directory / 'data'}",
            f"--superuser-password-file={self.options.password_file}",
            f"--cluster-secret-file={self.options.password_file}",
            *(f"--{name}-port={self.layout.get_port(name)}" for name in PORT_NAMES),
            *(f"--{setting}" for setting in self.options.settings + self.layout.settings),
        ]
        with (self.directory / "widecore.log").open("a") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        (self.directory / "pid").write_text(str(process.pid))

    def send_signal(self, signal_number: int) -> None:
        os.kill(int((self.directory / "pid").read_text()), signal_number)

    def read_metrics(self) -> dict[str, float]:
        return fetch_metrics(self.members[self.rank], self.layout.get_port("http"))

    def wait_for_metric(self, name: str, is_expected: Callable[[float], bool]) -> None:
        deadline = time.time() + WAIT_TIMEOUT_S
        while (value := self.read_metrics().get(name)) is None or not is_expected(value):
            if time.time() > deadline:
                raise TimeoutError(f"{name}={value} in layout {self.layout.index}")
            time.sleep(0.2)

    def run_untimed_phase(self) -> None:
        if self.is_idle:
            return
        match self.options.phase, self.is_server:
            case "start", True:
                self.start_server()
                found_cluster(
                    self.options.binary,
                    self.members[self.rank],
                    self.members,
                    self.options.password_file,
                    self.layout.get_port("http"),
                )
                self.wait_for_metric(
                    "widecore_nodes_serving", lambda count: count == len(self.members)
                )
            case "load", False:
                part = ("--load-part", str(self.rank), str(self.client_count))
                self.run_benchmark(self.cluster_index, self.options.loaded_workload, *part)
            case "settle", True:
                self.wait_for_metric("widecore_catch_up_pending_records", lambda count: count == 0)
                self.wait_for_metric(
                    "widecore_compaction_backlog_ratio",
                    lambda ratio_sum: ratio_sum <= self.options.cores,
                )
            case "stop", True:
                self.send_signal(signal.SIGKILL)

    def run_benchmark(self, cluster_index: int, workload: str, *flags: str) -> str:
        command = [
            *(self.options.binary, "bench", workload, "--json", "--threads=1"),
            *("--metrics-port=0", "--username=admin", "--read-budget-ms=20"),
            f"--hosts={self.list_members(cluster_index)[self.rank % SEED_COUNT]}",
            f"--port={self.layout.get_port('cql')}",
            f"--password-file={self.options.password_file}",
            f"--users={self.options.users_per_node * len(self.members)}",
            *(f"--{flag}" for flag in self.options.bench_flags),
            *flags,
        ]
        self.directory.parent.mkdir(parents=True, exist_ok=True)
        with self.directory.with_suffix(".log").open("a") as log:
            return subprocess.check_output(command, stderr=log, text=True)

    def run_client_step(self, load: str, flags: list[str]) -> dict[str, Any]:
        process_count = self.options.client_processes
        core_count = self.options.cores * len(self.members)
        load_name, load_per_core = load.split("=")
        workload = flags.pop(0) if flags and flags[0].startswith("bid-") else "bid-lookup"
        options = {
            load_name: int(load_per_core) * core_count // (self.client_count * process_count),
            # The servers of all layouts have the same number of client connections.
            "connections": self.cluster_count,
            "warmup": WARMUP_S,
            "duration": self.options.duration,
        }
        overridden_names = {flag.partition("=")[0] for flag in flags}
        flags = flags + [f"{name}={options[name]}" for name in options.keys() - overridden_names]

        def run_process(index: int) -> Any:
            cluster_index = (self.cluster_index + index) % self.cluster_count
            output = self.run_benchmark(cluster_index, workload, *(f"--{flag}" for flag in flags))
            return json.loads(output)["runs"][0]

        with ThreadPoolExecutor(process_count) as executor:
            runs = list(executor.map(run_process, range(process_count)))
        return {"runs": runs, "end_time": time.time()}

    def read_counters(self) -> dict[str, float]:
        return read_machine_counters() | (self.read_metrics() if self.is_server else {})

    def measure_rates(self, start_time: float) -> dict[str, float]:
        """Returns the rates of all counters, from a window in which every client is running."""
        sleep_until(start_time + SETUP_S + WARMUP_S)
        first_time, first = time.time(), self.read_counters()
        sleep_until(start_time + WARMUP_S + self.options.duration)
        seconds, last = time.time() - first_time, self.read_counters()
        return {name: (last[name] - first.get(name, 0)) / seconds for name in last}

    def replace_server(self, start_time: float) -> dict[str, Any]:
        sleep_until(start_time + FREEZE_TIME_S)
        self.send_signal(signal.SIGSTOP)
        sleep_until(start_time + REPLACEMENT_TIME_S - 1)
        self.send_signal(signal.SIGKILL)
        shutil.rmtree(self.directory / "data")
        sleep_until(start_time + REPLACEMENT_TIME_S)
        self.start_server()
        while time.time() < start_time + WARMUP_S + self.options.duration:
            time.sleep(0.5)
            metrics = self.read_metrics()
            streamed_bytes = metrics.get("widecore_streaming_received_bytes_total", 0)
            if is_complete := streamed_bytes > 0 and metrics["widecore_recovery_lost_spans"] == 0:
                break
        seconds = round(time.time() - start_time - REPLACEMENT_TIME_S, 1)
        return {"copy": {"seconds": seconds, "bytes": streamed_bytes, "is_complete": is_complete}}


def read_machine_counters() -> dict[str, float]:
    """These include the work of the network stack, and of any tunnel on this machine."""
    user, nice, system, _, _, irq, softirq, steal = map(
        int, Path("/proc/stat").read_text().split()[1:9]
    )
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split()[1:] for line in lines if line.startswith("Tcp:"))
    tcp = dict(zip(names, map(int, values), strict=True))
    return {
        "cpu_seconds": (user + nice + system + irq + softirq + steal) / os.sysconf("SC_CLK_TCK"),
        "segments": tcp["InSegs"] + tcp["OutSegs"],
        "retransmissions": tcp["RetransSegs"],
    }


def run_steps(options: argparse.Namespace, machines: list[Machine]) -> None:
    if time.time() > options.start_time:
        raise ValueError(f"--start-time={options.start_time} has passed")
    for number, step in enumerate(options.steps):
        layout_index, load, *flags = step.split(":")
        machine = machines[int(layout_index)]
        start_time = options.start_time + number * (SETUP_S + WARMUP_S + options.duration)
        sleep_until(start_time)
        if machine.is_idle:
            continue
        if not machine.is_server:
            with ThreadPoolExecutor() as executor:
                rates = executor.submit(machine.measure_rates, start_time)
                result = machine.run_client_step(load, flags)
            result["client_rates"] = rates.result()
        elif options.phase == "replace" and options.index == len(options.servers) - 1:
            result = machine.replace_server(start_time)
        else:
            result = {"rates": machine.measure_rates(start_time)}
        path = options.output_directory / f"step-{start_time}-{options.index}.json"
        path.write_text(json.dumps({"start_time": start_time, "step": step, **result}))


def describe_spread(machine_rates: list[dict[str, float]], name: str) -> list[float]:
    """Returns the mean and the greatest rate of the counter `name`."""
    values = [rates[name] for rates in machine_rates]
    return [round(statistics.mean(values), 2), round(max(values), 2)]


def summarize_step(results: list[dict[str, Any]], core_count: int) -> dict[str, Any]:
    runs = [run for result in results for run in result.get("runs", [])]
    end_times = [result["end_time"] for result in results if "runs" in result]
    server_rates = [result["rates"] for result in results if result.get("rates")]
    client_rates = [result["client_rates"] for result in results if "runs" in result]
    mean_requests, max_requests = describe_spread(
        server_rates, "widecore_coordinator_requests_total"
    )
    totals: Counter[str] = Counter()
    for rates in server_rates:
        totals.update(rates)
    operation_rate = sum(run["rate"] for run in runs)
    late_read_count = sum(run["late_read_fraction"] * run["reads"] for run in runs)
    p99_values = sorted(round(run["read_ms"]["p99"], 1) for run in runs)
    busy = "widecore_core_busy_seconds_total"
    return {
        "clients": len(runs),
        "rate_per_core": round(operation_rate / (core_count * len(server_rates))),
        "late_percent": round(100 * late_read_count / sum(run["reads"] for run in runs), 2),
        "p99_ms": [p99_values[0], p99_values[len(runs) // 2], p99_values[-1]],
        "errors": sum(sum(run["errors"].values()) for run in runs),
        "wrong_answers": sum(run["wrong_answers"] for run in runs),
        "sends_per_operation": round(totals["widecore_network_sends_total"] / operation_rate, 2),
        "frames_per_operation": round(totals["widecore_rpc_sent_frames_total"] / operation_rate, 2),
        "cpu_us_per_operation": round(1e6 * totals[busy] / operation_rate),
        "hedges_per_operation": round(
            totals["widecore_coordinator_hedges_total"] / operation_rate, 3
        ),
        "max_relative_requests": round(max_requests / mean_requests, 2),
        "busy_cores": describe_spread(server_rates, busy),
        "server_cpus": describe_spread(server_rates, "cpu_seconds"),
        "client_cpus": describe_spread(client_rates, "cpu_seconds"),
        "server_segments": describe_spread(server_rates, "segments"),
        "client_segments": describe_spread(client_rates, "segments"),
        "client_skew_s": round(max(end_times) - min(end_times), 1),
        "copies": [result["copy"] for result in results if "copy" in result],
    }


def print_report(output_directory: Path, core_count: int) -> None:
    steps = defaultdict(list)
    for path in output_directory.rglob("step-*.json"):
        result = json.loads(path.read_text())
        steps[result["start_time"], result["step"]].append(result)
    for (_, step), results in sorted(steps.items()):
        summary = summarize_step(results, core_count)
        print(step, *(f"{name}={value}" for name, value in summary.items()))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "phase", choices=("start", "load", "settle", "measure", "replace", "stop", "report")
    )
    parser.add_argument("--binary", default="build/release/bin/widecore")
    parser.add_argument("--servers", nargs="+", help="addresses")
    parser.add_argument("--client-count", type=int, help="a multiple of the number of clusters")
    parser.add_argument(
        "--client-processes",
        type=int,
        default=1,
        help="on each client machine, for consecutive clusters; with one for each cluster, every "
        "client machine sends to every server in all layouts",
    )
    parser.add_argument("--index", type=int)
    parser.add_argument("--layouts", nargs="+", help="each is SIZE[,SETTING=VALUE...]")
    parser.add_argument("--settings", nargs="+", default=[], help="SETTING=VALUE, for all layouts")
    parser.add_argument("--cores", type=int, default=1, help="of each node")
    parser.add_argument(
        "--loaded-workload", default="bid-lookup", help="bid-ranking also serves bid-lookup"
    )
    parser.add_argument("--bench-flags", nargs="+", default=[], help="for the load and all steps")
    parser.add_argument("--users-per-node", type=int, default=45833)
    parser.add_argument("--directory", type=Path, help="for the data and the logs")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--password-file", help="also the cluster secret")
    parser.add_argument(
        "--steps",
        nargs="+",
        help="each is LAYOUT_INDEX:LOAD[:WORKLOAD][:BENCH_FLAG...], where LOAD is rate=COUNT or "
        "concurrency=COUNT for each server core",
    )
    parser.add_argument("--duration", type=int, default=7, help="measured seconds of each step")
    parser.add_argument("--start-time", type=int, help="Unix time, equal on all machines")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    if options.phase == "report":
        print_report(options.output_directory, options.cores)
        return
    machines = []
    for index, text in enumerate(options.layouts):
        node_count, *settings = text.split(",")
        machines.append(Machine(options, Layout(index, int(node_count), settings)))
    if options.phase in ("measure", "replace"):
        run_steps(options, machines)
        return
    with ThreadPoolExecutor() as executor:
        list(executor.map(Machine.run_untimed_phase, machines))


if __name__ == "__main__":
    main()
