"""A local cluster of node processes, controlled through the widecore command."""

import json
import os
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cassandra import ConsistencyLevel
from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile, Session
from cassandra.policies import (
    ConstantReconnectionPolicy,
    DCAwareRoundRobinPolicy,
    FallthroughRetryPolicy,
    TokenAwarePolicy,
    WhiteListRoundRobinPolicy,
)
from prometheus_client.parser import text_string_to_metric_families

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("WIDECORE_BINARY", REPOSITORY_ROOT / "build/dev/bin/widecore"))
# Node I of the cluster in slot S listens on this prefix followed by the digits of S and I.
ADDRESS_PREFIX = os.environ.get("WIDECORE_TEST_ADDRESS_PREFIX", "127.0.18.")
SLOT_COUNT = 24
SLOT_LOCK_PORT = 9041
SHARD_AWARE_PORT = 19042
HTTP_PORT = 9180
# Requests to a node must not go through a proxy named in the environment.
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def run_widecore(*arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    command = [str(BINARY), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=500, check=False)
    assert not check or result.returncode == 0, f"{command}:\n{result.stdout}\n{result.stderr}"
    return result


def wait_until(
    condition: Callable[[], object],
    description: str,
    timeout_s: float = 60,
    interval_s: float = 0.05,
) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"timeout of {timeout_s} s waiting until {description}"
        time.sleep(interval_s)


@dataclass(frozen=True)
class Node:
    number: int
    address: str
    directory: Path

    @property
    def data_directory(self) -> Path:
        return self.directory / "data"

    def get_pid(self) -> int:
        return int((self.directory / "pid").read_text())

    def is_running(self) -> bool:
        try:
            return bool(Path(f"/proc/{self.get_pid()}/cmdline").read_bytes())
        except (FileNotFoundError, ProcessLookupError):
            return False

    def send_signal(self, signal_number: int) -> None:
        """Returns from SIGSTOP only once the node can answer no further request."""
        pid = self.get_pid()
        os.kill(pid, signal_number)
        if signal_number == signal.SIGSTOP:
            # The cores keep running until the main thread gets a CPU and receives the signal.
            status = Path(f"/proc/{pid}/status")
            wait_until(
                lambda: "(stopped)" in status.read_text(),
                f"node {self.number} has stopped",
                interval_s=0.001,
            )

    def kill_process(self) -> None:
        self.send_signal(signal.SIGKILL)
        wait_until(lambda: not self.is_running(), f"node {self.number} has exited")

    def clear_runtime_directory(self) -> None:
        """Deletes the position file, as a reboot does. The node must be stopped."""
        assert not self.is_running(), f"node {self.number} is running"
        for path in (self.directory / "run").glob("*"):
            path.unlink()

    def cut_power(self) -> None:
        """Kills the process, and makes its next start one after a reboot."""
        self.kill_process()
        self.clear_runtime_directory()

    def remove_runtime_directory(self) -> None:
        """Frees what the launcher has created on tmpfs."""
        link = self.directory / "run"
        if link.is_symlink() and link.readlink().parent.name.startswith("widecore-node-"):
            shutil.rmtree(link.readlink().parent, ignore_errors=True)
            link.unlink()

    def list_stored_tokens(self) -> set[tuple[int, int]]:
        """Returns each (core, token) in the files of this node, which must be stopped."""
        listing = run_widecore("list-tokens", "--data-directory", self.data_directory).stdout
        return {(int(core), int(token)) for core, token in map(str.split, listing.splitlines())}

    def read_log(self) -> str:
        return (self.directory / "widecore.log").read_text()

    def run_admin_command(self, *arguments: object) -> Any:
        return json.loads(
            run_widecore("admin", "--host", self.address, *arguments, "--json").stdout
        )

    def wait_until_recovered(self) -> None:
        wait_until(
            lambda: not self.run_admin_command("status")["is_recovering"],
            f"node {self.number} has all of its data",
        )

    def describe_member(self, member: "Node") -> dict[str, Any]:
        """Returns the entry of `member` in this node's status, or {} if it has none."""
        entries = self.run_admin_command("status")["nodes"]
        return next((entry for entry in entries if entry["address"] == member.address), {})

    def wait_until_suspended(self, member: "Node") -> None:
        wait_until(
            lambda: self.describe_member(member)["is_suspended"],
            f"node {self.number} knows that node {member.number} is suspended",
            timeout_s=120,
            interval_s=0.2,
        )

    def wait_for_snapshots(self, count: int) -> list[str]:
        """Returns the names once there are exactly `count` snapshots, all of them complete."""

        def list_states() -> list[str]:
            return [entry["state"] for entry in self.run_admin_command("list-snapshots").values()]

        wait_until(lambda: list_states() == ["complete"] * count, f"there are {count} snapshots")
        return list(self.run_admin_command("list-snapshots"))

    def sum_metric(self, name: str, **labels: str) -> float:
        """Sums the samples of the metric `name` that have all of `labels`; there must be one."""
        url = f"http://{self.address}:{HTTP_PORT}/metrics?detail=cores"
        with HTTP_OPENER.open(url, timeout=30) as response:
            text = response.read().decode()
        values = [
            sample.value
            for family in text_string_to_metric_families(text)
            for sample in family.samples
            if sample.name == name and labels.items() <= sample.labels.items()
        ]
        assert values, f"node {self.number} has no metric {name} with labels {labels}"
        return sum(values)


@dataclass(frozen=True)
class ClusterOptions:
    node_count: int = 3
    cores_per_node: int = 2
    memory_per_core: str = "256M"
    settings: Mapping[str, object] | None = None
    datacenter_count: int = 1
    rack_count: int = 1


class LocalCluster:
    """Up to nine nodes. `nodes[0]` is node 1."""

    def __init__(self, directory: Path, slot: int, options: ClusterOptions) -> None:
        self.directory = directory
        self.options = options
        self.set_address_prefix(f"{ADDRESS_PREFIX}{slot}")
        self._slot = slot
        self._drivers: list[Cluster] = []

    def set_address_prefix(self, address_prefix: str) -> None:
        """Only before the first start."""
        self.address_prefix = address_prefix
        self.nodes = [self._make_node(number + 1) for number in range(self.options.node_count)]

    def start_all_nodes(self) -> None:
        # Concurrent clusters start at different CPUs.
        cpus = sorted(os.sched_getaffinity(0))
        offset = (self._slot - 1) * len(self.nodes) * self.options.cores_per_node % len(cpus)
        settings = {"idle_poll_us": 0, **(self.options.settings or {})}
        self.run_cluster_command(
            "start",
            f"--nodes={len(self.nodes)}",
            f"--datacenters={self.options.datacenter_count}",
            f"--racks={self.options.rack_count}",
            f"--cores-per-node={self.options.cores_per_node}",
            f"--memory-per-core={self.options.memory_per_core}",
            f"--address-prefix={self.address_prefix}",
            f"--cpus={','.join(map(str, cpus[offset:] + cpus[:offset]))}",
            *(f"--set={name}={value}" for name, value in settings.items()),
        )

    def start_node(self, node: Node, *arguments: str) -> None:
        """Returns when the node serves."""
        self.run_cluster_command("start-node", "--node", node.number, *arguments)

    @contextmanager
    def start_node_in_background(self, node: Node) -> Iterator[None]:
        """Starts a node that may never serve, and enters the block once it reports its status."""
        arguments = ("cluster", "start-node", "--directory", self.directory, "--node", node.number)
        with subprocess.Popen([BINARY, *map(str, arguments)]) as launcher:
            try:
                status_command = ("admin", "--host", node.address, "status")
                wait_until(
                    lambda: run_widecore(*status_command, check=False).returncode == 0,
                    f"node {node.number} reports its status",
                )
                yield
            finally:
                launcher.kill()

    def stop_node_safely(self, node: Node) -> None:
        """Waits until the other nodes can serve without `node`, then drains it with SIGTERM."""
        wait_until(
            lambda: node.run_admin_command("status")["is_safe_to_stop"],
            f"it is safe to stop node {node.number}",
        )
        node.send_signal(signal.SIGTERM)
        wait_until(lambda: not node.is_running(), f"node {node.number} has exited")

    def declare_node(self) -> Node:
        """Returns a further node, which is not started."""
        self.nodes.append(self._make_node(len(self.nodes) + 1))
        return self.nodes[-1]

    def add_node(self) -> Node:
        self.start_node(self.declare_node())
        return self.nodes[-1]

    def run_cluster_command(self, command: str, *arguments: object) -> str:
        return run_widecore("cluster", command, "--directory", self.directory, *arguments).stdout

    def get_host_list(self) -> str:
        return ",".join(node.address for node in self.nodes)

    def open_session(self, coordinator: Node | None = None, **driver_options: Any) -> Session:
        """Returns a QUORUM session without retries: token-aware, or bound to `coordinator`."""
        if coordinator is None:
            addresses = [node.address for node in self.nodes if node.is_running()]
            policy = TokenAwarePolicy(DCAwareRoundRobinPolicy("datacenter1"))
        else:
            addresses = [coordinator.address]
            policy = WhiteListRoundRobinPolicy(addresses)
        profile = ExecutionProfile(
            load_balancing_policy=policy,
            retry_policy=FallthroughRetryPolicy(),
            consistency_level=ConsistencyLevel.QUORUM,
            request_timeout=60,
        )
        driver = Cluster(
            addresses,
            execution_profiles={EXEC_PROFILE_DEFAULT: profile},
            reconnection_policy=ConstantReconnectionPolicy(0.2, max_attempts=None),
            **driver_options,
        )
        self._drivers.append(driver)
        return driver.connect(wait_for_all_pools=True)

    def close_sessions(self) -> None:
        while self._drivers:
            self._drivers.pop().shutdown()

    def _make_node(self, number: int) -> Node:
        return Node(number, f"{self.address_prefix}{number}", self.directory / f"node{number}")


@contextmanager
def reserve_slot() -> Iterator[int]:
    """Reserves a block of loopback addresses against other test processes, by binding a port."""
    for slot in range(1, SLOT_COUNT + 1):
        with socket.socket() as lock:
            try:
                lock.bind((f"{ADDRESS_PREFIX}{slot}0", SLOT_LOCK_PORT))
            except OSError:
                continue
            yield slot
            return
    raise RuntimeError(f"all {SLOT_COUNT} address slots of {ADDRESS_PREFIX} are in use")


@contextmanager
def run_cluster(
    directory: Path,
    options: ClusterOptions,
    prepare: Callable[[LocalCluster], None] = lambda _: None,
) -> Iterator[LocalCluster]:
    """Calls `prepare`, then starts the nodes. On exit, kills them and deletes their data."""
    with reserve_slot() as slot:
        cluster = LocalCluster(directory, slot, options)
        try:
            prepare(cluster)
            cluster.start_all_nodes()
            yield cluster
        finally:
            cluster.close_sessions()
            for node in cluster.nodes:
                with suppress(ProcessLookupError):  # The node may be exiting.
                    if node.is_running():
                        node.kill_process()
                with suppress(FileNotFoundError):
                    print(f"Log of node {node.number}:\n{node.read_log()[-4000:]}")
                shutil.rmtree(node.data_directory, ignore_errors=True)
                node.remove_runtime_directory()


def wait_for_transition(nodes: list[Node]) -> None:
    wait_until(
        lambda: not any(node.run_admin_command("status").get("topology_change") for node in nodes),
        "the topology change has ended",
    )


def wait_for_voters(nodes: list[Node], count: int) -> None:
    def count_voters(node: Node) -> int:
        members = node.run_admin_command("status")["nodes"]
        return sum(member["metadata_role"] in ("leader", "voter") for member in members)

    wait_until(lambda: all(count_voters(node) >= count for node in nodes), f"{count} nodes vote")


def create_keyspace(session: Session, name: str, replication_factor: int = 3) -> None:
    """Creates the keyspace and makes it the session's current one."""
    session.execute(
        f"CREATE KEYSPACE {name} WITH replication = "
        f"{{'class': 'NetworkTopologyStrategy', 'replication_factor': {replication_factor}}}"
    )
    session.set_keyspace(name)


def select_rows(
    session: Session, statement: object, values: object = None
) -> list[tuple[Any, ...]]:
    return [tuple(row) for row in session.execute(statement, values)]
