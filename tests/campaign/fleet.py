"""One-core node processes in three racks, with a record of the faults that were injected."""

import bisect
import itertools
import json
import math
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from faults.injection import block_links, filter_packets, list_links_between, run_tool
from harness.cluster import BINARY, HTTP_OPENER, HTTP_PORT, Node, wait_until

RACKS = ("rack1", "rack2", "rack3")
# The racks of the second datacenter, which is optional.
REMOTE_RACKS = ("rack4", "rack5", "rack6")
# One of this many initial members has a filesystem of its own, if the fleet has any.
FILESYSTEM_INTERVAL = 4
RECOVERY_TIMEOUT_S = 120
DEFAULT_SETTINGS = {
    "cores": 1,
    "memory_per_core": "64M",
    "idle_poll_us": 0,
    "stall_threshold_us": 0,
}


def get_datacenter(rack: str) -> str:
    return "datacenter2" if rack in REMOTE_RACKS else "datacenter1"


def get_address_prefix(rack: str) -> str:
    """The fleet runs in a private network namespace, so these addresses are free."""
    return f"127.64.{rack.removeprefix('rack')}."


def list_serving_addresses(status: Mapping[str, Any]) -> set[str]:
    return {
        entry["address"]
        for entry in status.get("nodes", [])
        if entry["is_serving"] and not entry.get("is_suspended")
    }


@dataclass
class Interval:
    start: float
    end: float = math.inf
    is_planned: bool = False  # An outage that began with SIGTERM.


@dataclass(eq=False)
class Member:
    """A host id. Its address changes in a move."""

    node: Node
    rack: str
    tokens: list[int] = field(default_factory=list)
    process: subprocess.Popen[bytes] | None = None
    # Each lasts from the injection of a fault until the node serves again.
    outages: list[Interval] = field(default_factory=list)
    has_failed_disk: bool = False
    # The ends of the topology changes that add and remove the node.
    join_time: float = math.inf
    removal_time: float = math.inf

    def __repr__(self) -> str:
        return f"node {self.node.number}"

    @property
    def datacenter(self) -> str:
        return get_datacenter(self.rack)

    @property
    def disk_image(self) -> Path:
        """Exists only if the data directory is a filesystem of its own."""
        return self.node.directory / "data.image"

    def format_disk(self) -> None:
        self.node.data_directory.mkdir(exist_ok=True)
        self.disk_image.touch()
        run_tool("mkfs.ext4", "-q", "-m", "0", self.disk_image, "1G")
        run_tool("mount", "-o", "loop", self.disk_image, self.node.data_directory)

    def remount_disk(self) -> None:
        run_tool("umount", self.node.data_directory)
        run_tool("mount", "-o", "loop", self.disk_image, self.node.data_directory)

    def delete_disk(self) -> None:
        if self.node.data_directory.is_mount():
            run_tool("umount", "--lazy", self.node.data_directory)
        self.disk_image.unlink(missing_ok=True)
        shutil.rmtree(self.node.data_directory, ignore_errors=True)

    def erase_disk(self) -> None:
        has_filesystem = self.disk_image.exists()
        self.delete_disk()
        if has_filesystem:
            self.format_disk()

    def is_in_outage(self) -> bool:
        return bool(self.outages) and self.outages[-1].end == math.inf

    def begin_outage(self, is_planned: bool = False) -> None:
        if not self.is_in_outage():
            self.outages.append(Interval(time.monotonic(), is_planned=is_planned))

    def try_command(self, command: str) -> Any:
        """Returns the result of an admin command without parameters, or None if it fails."""
        request = urllib.request.Request(
            f"http://{self.node.address}:{HTTP_PORT}/admin/{command}",
            data=b"{}",
            headers={"Content-Type": "application/json"},
        )
        try:
            with HTTP_OPENER.open(request, timeout=10) as response:
                result = json.loads(response.read().splitlines()[-1])
        except (OSError, IndexError):
            return None
        return result.get("result")


class Ring:
    """Places one replica in each rack, as NetworkTopologyStrategy does."""

    def __init__(self, members: Iterable[Member]) -> None:
        self._owners: dict[str, dict[int, Member]] = {}
        for member in members:
            for token in member.tokens:
                self._owners.setdefault(member.rack, {})[token] = member
        self._tokens = {rack: sorted(owners) for rack, owners in self._owners.items()}

    def find_replicas(self, token: int) -> set[Member]:
        return {
            self._owners[rack][tokens[bisect.bisect_left(tokens, token) % len(tokens)]]
            for rack, tokens in self._tokens.items()
        }

    def list_data_peers(self, member: Member) -> set[Member]:
        """Ignores the adjacent tokens of a replica group, which belong to the group's range."""
        tokens = {token for rack_tokens in self._tokens.values() for token in rack_tokens}
        groups = [self.find_replicas(token - 3) for token in tokens]
        return {peer for group in groups if member in group for peer in group} - {member}


class Fleet:
    def __init__(self, directory: Path, settings: Mapping[str, object]) -> None:
        self.directory = directory
        self.members: list[Member] = []
        self.former_members: list[Member] = []
        self._settings = {**DEFAULT_SETTINGS, **settings}
        # The times at which each pair of racks had no link.
        self.link_outages: dict[frozenset[str], list[Interval]] = defaultdict(list)
        self._address_counts: Counter[str] = Counter()
        self._filter_numbers = itertools.count()
        self._network_faults: dict[Member, ExitStack] = {}

    def list_running(self) -> list[Member]:
        return [member for member in self.members if member.process]

    def list_healthy(self) -> list[Member]:
        return [member for member in self.list_running() if not member.is_in_outage()]

    def list_rack(self, rack: str) -> list[Member]:
        return [member for member in self.list_running() if member.rack == rack]

    def list_datacenters(self) -> list[str]:
        return sorted({member.datacenter for member in self.members})

    def declare_member(self, rack: str) -> Member:
        number = len(self.members) + len(self.former_members) + 1
        node = Node(number, self._allocate_address(rack), self.directory / f"node{number}")
        node.directory.mkdir()
        (node.directory / "run").symlink_to(self.directory / "run" / str(number))
        (node.directory / "run").readlink().mkdir()
        self.members.append(Member(node, rack))
        return self.members[-1]

    def form_cluster(self, node_count: int, remote_count: int, has_filesystems: bool) -> None:
        """`remote_count` of the `node_count` members are in the second datacenter."""
        for index in range(node_count):
            racks = RACKS if index < node_count - remote_count else REMOTE_RACKS
            member = self.declare_member(racks[index % len(racks)])
            if has_filesystems and index % FILESYSTEM_INTERVAL == 0:
                member.format_disk()
        for member in self.members:
            self.start_process(member)
        self.wait_until_recovered()
        self._settings["cluster_id"] = self.members[0].try_command("status")["cluster_id"]

    def start_process(self, member: Member, **extra_settings: object) -> None:
        self.reconnect_member(member)
        cpus = sorted(os.sched_getaffinity(0))
        seeds = self.list_healthy()[:3] if "cluster_id" in self._settings else []
        settings = {
            "listen_address": member.node.address,
            "data_directory": member.node.data_directory,
            "runtime_directory": (member.node.directory / "run").readlink(),
            "datacenter": member.datacenter,
            "rack": member.rack,
            "seeds": ",".join(seed.node.address for seed in seeds or self.members[:3]),
            "cpus": cpus[(os.getpid() + member.node.number) % len(cpus)],
            "auxiliary_cpus": ",".join(map(str, cpus)),
            **self._settings,
            **extra_settings,
        }
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in settings.items()]
        with (member.node.directory / "widecore.log").open("a") as log:
            member.process = subprocess.Popen([BINARY, "server", *flags], stdout=log, stderr=log)
        (member.node.directory / "pid").write_text(str(member.process.pid))

    def stop_process(self, member: Member, signal_number: int = signal.SIGKILL) -> None:
        assert member.process and member.process.poll() is None, f"{member} has exited"
        member.begin_outage(is_planned=signal_number == signal.SIGTERM)
        member.process.send_signal(signal_number)
        exit_status = member.process.wait(RECOVERY_TIMEOUT_S)
        member.process = None
        assert signal_number != signal.SIGTERM or exit_status == 0, f"{member}: {exit_status=}"

    def isolate_members(self, group: Sequence[Member]) -> None:
        """Drops the packets between `group` and the other members, until reconnect_member()."""
        others = [member.node for member in self.members if member not in group]
        for member in group:
            member.begin_outage()
        for member in group:
            links = list_links_between([member.node], others)
            self._network_faults[member] = ExitStack()
            self._network_faults[member].enter_context(
                block_links(links, f"node{member.node.number}")
            )

    @contextmanager
    def disconnect_racks(self, first: Sequence[str], second: Sequence[str]) -> Iterator[None]:
        """Drops the packets between each rack of `first` and each rack of `second`."""
        interval, rules = Interval(time.monotonic()), ""
        for pair in itertools.product(first, second):
            self.link_outages[frozenset(pair)].append(interval)
            for source, destination in itertools.permutations(map(get_address_prefix, pair)):
                rules += f"ip saddr {source}0/24 ip daddr {destination}0/24 drop\n"
        with filter_packets(rules, f"racks{next(self._filter_numbers)}"):
            yield
        interval.end = time.monotonic()

    def reconnect_member(self, member: Member) -> None:
        self._network_faults.pop(member, ExitStack()).close()

    def cut_power(self, group: Sequence[Member]) -> None:
        """The peers get no FIN or RST, and the next start has no position file."""
        self.isolate_members(group)
        for member in group:
            member.node.send_signal(signal.SIGSTOP)
        for member in group:
            self.stop_process(member)
            member.node.clear_runtime_directory()

    def change_address(self, member: Member) -> None:
        self.reconnect_member(member)
        member.node = replace(member.node, address=self._allocate_address(member.rack))

    def retire_member(self, member: Member) -> None:
        """Call when the cluster has removed `member`, whose process has stopped."""
        member.removal_time = time.monotonic()
        self.reconnect_member(member)
        self.members.remove(member)
        self.former_members.append(member)
        member.delete_disk()

    def find_recovery_obstacle(self) -> str | None:
        """Ends the outages of the members that serve again. Returns what has not recovered yet."""
        running = self.list_running()
        for member in running:
            assert member.process and member.process.poll() is None, f"{member} has exited"
        observer = (self.list_healthy() or running)[0]
        status = observer.try_command("status") or {}
        serving_addresses = list_serving_addresses(status)
        obstacle = None
        for member in running:
            if member.node.address not in serving_addresses:
                obstacle = f"{observer} does not list {member} as serving"
            elif member.try_command("check-ready") is None:
                obstacle = f"{member} is not ready"
            elif member.is_in_outage():
                member.outages[-1].end = time.monotonic()
        return obstacle or status["topology_change"] or None

    def end_outage_if_ready(self, member: Member) -> None:
        """Asks a member of the same rack, which no fault of a link separates from `member`."""
        if not member.is_in_outage() or not member.process or member.has_failed_disk:
            return
        observers = [each for each in self.list_rack(member.rack) if not each.is_in_outage()]
        status = (observers[0].try_command("status") if observers else None) or {}
        if (
            member.node.address in list_serving_addresses(status)
            and member.try_command("check-ready") is not None
        ):
            member.outages[-1].end = time.monotonic()

    def wait_until_recovered(self) -> None:
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while obstacle := self.find_recovery_obstacle():
            if time.monotonic() > deadline:
                self._save_statuses()
                raise TimeoutError(f"after {RECOVERY_TIMEOUT_S} s: {obstacle}")
            time.sleep(0.3)
        for member in self.members:
            member.join_time = min(member.join_time, time.monotonic())

    def wait_until_marked_down(self, member: Member) -> None:
        def is_marked_down(observer: Member) -> bool:
            entries = observer.try_command("status")["nodes"]
            return not any(
                each["is_up"] for each in entries if each["address"] == member.node.address
            )

        wait_until(lambda: all(map(is_marked_down, self.list_running())), f"{member} is down")

    def delete_members(self) -> None:
        """Keeps the logs."""
        for member in self.members:
            if member.process:
                member.process.kill()
                member.process.wait()
            self.reconnect_member(member)
            member.delete_disk()

    def _save_statuses(self) -> None:
        for member in self.list_running():
            status = json.dumps(member.try_command("status"), indent=1)
            (member.node.directory / "status.json").write_text(status)

    def _allocate_address(self, rack: str) -> str:
        self._address_counts[rack] += 1
        return f"{get_address_prefix(rack)}{self._address_counts[rack]}"


@contextmanager
def run_fleet(
    directory: Path,
    node_count: int,
    settings: Mapping[str, object],
    remote_count: int = 0,
    has_filesystems: bool = False,
) -> Iterator[Fleet]:
    """The process must have entered private namespaces."""
    (directory / "run").mkdir(parents=True)
    run_tool("mount", "-t", "tmpfs", "tmpfs", directory / "run")
    fleet = Fleet(directory, settings)
    try:
        fleet.form_cluster(node_count, remote_count, has_filesystems)
        yield fleet
    finally:
        fleet.delete_members()
        run_tool("umount", "--lazy", directory / "run")
