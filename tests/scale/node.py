"""One node's part of the scale check. Every machine runs the same phases, with its own index.

form:    starts the node, and waits until it sees all nodes serving.
load:    creates and fills the benchmark's table; for one machine only.
disturb: follows the schedule below from --start-time.
stop:    kills the node.
"""

import argparse
import ipaddress
import json
import os
import re
import signal
import socket
import statistics
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

HTTP_PORT = 9180
SHARD_AWARE_PORT = 9043
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
SEED_COUNT = 3
# The first rack, a tenth of the nodes, is restarted. One of its nodes freezes before that.
RACK_COUNT = 10
FROZEN_INDEX = RACK_COUNT
FORMATION_TIMEOUT_S = 300
USERS_PER_NODE = 100

# The schedule, in seconds from --start-time. The nodes are idle until IDLE_END_S.
IDLE_END_S = 20
SCHEMA_CHANGE_TIMES_S = (24, 30, 36)
TRAFFIC_START_S = 40
TRAFFIC_DURATION_S = 60
FREEZE_TIME_S = 65
RESTART_TIME_S = 80
END_TIME_S = 120


@dataclass(frozen=True)
class ScaleNode:
    """The fields are the command-line options."""

    binary: Path
    addresses: list[str]
    index: int
    directory: Path
    output_directory: Path
    password_file: Path
    client_indexes: list[int]
    rate: int
    server_flags: list[str]

    @property
    def address(self) -> str:
        return self.addresses[self.index]

    def start_server(self) -> None:
        command = [
            *(self.binary, "server", "--cores=1", "--stall-threshold-us=2000"),
            f"--listen-address={self.address}",
            f"--seeds={','.join(self.addresses[:SEED_COUNT])}",
            # Some machines draw ephemeral ports from a range that includes the default.
            f"--shard-aware-port={SHARD_AWARE_PORT}",
            f"--rack=rack{self.index % RACK_COUNT}",
            f"--data-directory={self.directory / 'data'}",
            f"--superuser-password-file={self.password_file}",
            f"--cluster-secret-file={self.password_file}",
            *self.server_flags,
        ]
        with (self.directory / "widecore.log").open("a") as log:
            process = subprocess.Popen(
                list(map(str, command)), stdout=log, stderr=log, start_new_session=True
            )
        (self.directory / "pid").write_text(str(process.pid))

    def get_pid(self) -> int:
        return int((self.directory / "pid").read_text())

    def read_metrics(self) -> dict[str, float]:
        return fetch_metrics(self.address, HTTP_PORT)

    def wait_until_all_serve(self, deadline: float) -> float | None:
        """Returns the time at which this node saw all nodes serving."""
        while time.time() < deadline:
            if self.read_metrics().get("widecore_nodes_serving") == len(self.addresses):
                return time.time()
            time.sleep(0.5)
        return None

    def read_counters(self) -> dict[str, float]:
        metrics = self.read_metrics()
        threads = Path(f"/proc/{self.get_pid()}/task").glob("*/schedstat")
        return {
            "time": time.time(),
            "cpu_seconds": sum(int(path.read_text().split()[0]) for path in threads) / 1e9,
            "frames": metrics["widecore_rpc_sent_frames_total"],
            "bytes": metrics["widecore_rpc_received_bytes_total"],
        }

    def measure_idle_rates(self, end_time: float) -> dict[str, float]:
        first = self.read_counters()
        sleep_until(end_time)
        last = self.read_counters()
        return {name: (last[name] - first[name]) / (last["time"] - first["time"]) for name in last}

    def measure_round_trip_ms(self) -> float:
        """The median time to connect to the next node."""
        samples = []
        peer = (self.addresses[(self.index + 1) % len(self.addresses)], HTTP_PORT)
        for _ in range(9):
            start_time = time.perf_counter()
            with suppress(OSError), socket.create_connection(peer, timeout=1):
                pass
            samples.append((time.perf_counter() - start_time) * 1000)
        return statistics.median(samples)

    def run_benchmark(self, *flags: str) -> Any:
        command = [
            *(str(self.binary), "bench", "bid-lookup", "--json", "--threads=1", "--metrics-port=0"),
            *(f"--hosts={self.address}", "--username=admin", "--read-budget-ms=20"),
            f"--password-file={self.password_file}",
            f"--users={USERS_PER_NODE * len(self.addresses)}",
            f"--rate={self.rate}",
            *flags,
        ]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        return json.loads(result.stdout) if result.stdout else {"failure": result.stderr[-2000:]}

    def change_schema(self, start_time: float) -> list[dict[str, Any]]:
        """Times statements through the Python driver, which polls until all nodes agree."""
        from cassandra.auth import PlainTextAuthProvider
        from cassandra.cluster import Cluster
        from cassandra.policies import WhiteListRoundRobinPolicy

        changes = []
        sleep_until(start_time + IDLE_END_S)
        with Cluster(
            [self.address],
            auth_provider=PlainTextAuthProvider("admin", self.password_file.read_text().strip()),
            load_balancing_policy=WhiteListRoundRobinPolicy([self.address]),
            protocol_version=4,
            schema_metadata_enabled=False,
            token_metadata_enabled=False,
        ) as cluster:
            session = cluster.connect()
            for offset in SCHEMA_CHANGE_TIMES_S:
                sleep_until(start_time + offset)
                send_time = time.time()
                session.execute(f"CREATE TABLE fanwise.added_{offset} (key int PRIMARY KEY)")
                # Unlike the session, the control connection compares all rows of system.peers.
                is_agreed = cluster.control_connection.wait_for_schema_agreement()
                seconds = time.time() - send_time
                changes.append({"time": send_time, "seconds": seconds, "is_agreed": is_agreed})
        return changes

    def run_client(self, start_time: float) -> dict[str, Any]:
        result = {}
        if self.index == self.client_indexes[0]:
            result["schema_changes"] = self.change_schema(start_time)
        sleep_until(start_time + TRAFFIC_START_S)
        traffic = self.run_benchmark("--warmup=5", f"--duration={TRAFFIC_DURATION_S}")
        return {**result, "traffic": traffic, "traffic_end_time": time.time()}

    def summarize_log(self) -> dict[str, Any]:
        log = (self.directory / "widecore.log").read_text()

        def find_events(pattern: str) -> list[tuple[float, str]]:
            matches = re.findall(rf"^(\S+) .*{pattern}", log, re.M)
            return [(datetime.fromisoformat(text).timestamp(), value) for text, value in matches]

        return {
            "down_marks": find_events(r"node ([\d.]+):\d+ is down"),
            "schema_times": find_events(r"applied schema change (\d+)"),
            "stalls_us": find_events(r"stall: .* used (\d+) us"),
            "warnings": re.findall(r"^.* (?:WARNING|ERROR) (?!.* slow ).*", log, re.M)[-20:],
        }

    def run_form_phase(self) -> dict[str, Any]:
        self.directory.mkdir(parents=True, exist_ok=True)
        start_time = time.time()
        self.start_server()
        found_cluster(self.binary, self.address, self.addresses, self.password_file)
        serving_time = self.wait_until_all_serve(start_time + FORMATION_TIMEOUT_S)
        return {"start_time": start_time, "serving_time": serving_time}

    def run_disturb_phase(self, start_time: float) -> dict[str, Any]:
        result: dict[str, Any] = {"address": self.address}
        with ThreadPoolExecutor() as executor:
            if is_client := self.index in self.client_indexes:
                client = executor.submit(self.run_client, start_time)
            sleep_until(start_time)
            result["idle_rates"] = self.measure_idle_rates(start_time + IDLE_END_S)
            result["connection_count"] = self.read_metrics()["widecore_rpc_connections"]
            result["round_trip_ms"] = self.measure_round_trip_ms()
            if self.index == FROZEN_INDEX:
                sleep_until(start_time + FREEZE_TIME_S)
                result["freeze_time"] = time.time()
                os.kill(self.get_pid(), signal.SIGSTOP)
            sleep_until(start_time + RESTART_TIME_S)
            if self.index % RACK_COUNT == 0:
                result["restart_time"] = time.time()
                os.kill(self.get_pid(), signal.SIGKILL)
                self.start_server()
            sleep_until(start_time + RESTART_TIME_S + 1)
            result["serving_time"] = self.wait_until_all_serve(start_time + END_TIME_S)
            sleep_until(start_time + END_TIME_S)
            result["final_metrics"] = {
                name: value
                for name, value in self.read_metrics().items()
                if name in ("widecore_nodes_serving", "widecore_recovery_lost_spans")
            }
            result |= self.summarize_log()
            if is_client:
                result |= client.result()
        return result


def found_cluster(
    binary: Path, address: str, members: list[str], password_file: Path, http_port: int = HTTP_PORT
) -> None:
    """Call it after the first start of each member. Only the lowest seed runs the command."""
    if address != min(members[:SEED_COUNT], key=ipaddress.IPv4Address):
        return
    command = [str(binary), "admin", f"--host={address}:{http_port}", "found-cluster"]
    command += [f"--password-file={password_file}", "--allow-plaintext-password"]
    deadline = time.time() + FORMATION_TIMEOUT_S
    # A release without the command founds the cluster by itself.
    while not fetch_metrics(address, http_port).get("widecore_nodes_serving"):
        result = subprocess.run(command, capture_output=True, check=False)
        if result.returncode == 0 or time.time() > deadline:
            return
        time.sleep(0.2)


def fetch_metrics(address: str, port: int) -> dict[str, float]:
    """Returns the sum of each metric's samples, or nothing if the node does not answer."""
    metrics: dict[str, float] = {}
    url = f"http://{address}:{port}/metrics?detail=cores"
    with suppress(OSError), HTTP_OPENER.open(url, timeout=5) as response:
        for name, value in re.findall(r"^(\w+)\S* (\S+)$", response.read().decode(), re.M):
            metrics[name] = metrics.get(name, 0) + float(value)
    return metrics


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("phase", choices=("form", "load", "disturb", "stop"))
    parser.add_argument("--binary", type=Path, required=True)
    parser.add_argument("--addresses", type=lambda text: text.split(","), required=True)
    parser.add_argument("--index", type=int, required=True, help="in --addresses")
    parser.add_argument("--directory", type=Path, required=True, help="for the data and the log")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--password-file", type=Path, required=True, help="also the cluster secret")
    parser.add_argument("--client-indexes", type=int, nargs="+", required=True)
    parser.add_argument("--rate", type=int, default=5000, help="operations/s of each client")
    parser.add_argument("--server-flag", dest="server_flags", action="append", default=[])
    parser.add_argument("--start-time", type=float, help="Unix time, equal on all machines")
    arguments = vars(parser.parse_args())
    phase, start_time = arguments.pop("phase"), arguments.pop("start_time")
    node = ScaleNode(**arguments)
    if phase == "stop":
        os.kill(node.get_pid(), signal.SIGKILL)
        return
    if phase == "form":
        result = node.run_form_phase()
    elif phase == "load":
        result = node.run_benchmark("--warmup=1", "--duration=5")
    else:
        result = node.run_disturb_phase(start_time)
    (node.output_directory / f"{phase}-{node.index}.json").write_text(json.dumps(result))


if __name__ == "__main__":
    main()
