"""Slow disks and slow links. Both need real root."""

import os
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

from faults.injection import run_tool
from harness.cluster import Node

CGROUP_ROOT = Path("/sys/fs/cgroup")


def find_disk_number(directory: Path) -> str:
    """Returns MAJOR:MINOR of the whole disk that holds `directory`."""
    number = directory.stat().st_dev
    device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve()
    disk = device.parent if (device / "partition").exists() else device
    return (disk / "dev").read_text().strip()


@contextmanager
def throttle_disk(node: Node, requests_per_second: int, mib_per_second: int = 0) -> Iterator[None]:
    """Limits the reads and the writes of the node's process, in a cgroup. 0 is unlimited."""
    disk = find_disk_number(node.data_directory)
    is_version_1 = (CGROUP_ROOT / "blkio").exists()
    root = CGROUP_ROOT / "blkio" if is_version_1 else CGROUP_ROOT
    group = root / f"widecore-scenario-{os.getpid()}-{node.get_pid()}"

    def set_limits(iops: int, bps: int) -> None:
        for unit, limit in {"iops": iops, "bps": bps}.items():
            if is_version_1:
                for operation in ("read", "write"):
                    path = group / f"blkio.throttle.{operation}_{unit}_device"
                    path.write_text(f"{disk} {limit}")
            else:
                value = limit or "max"
                (group / "io.max").write_text(f"{disk} r{unit}={value} w{unit}={value}")

    group.mkdir()
    try:
        (group / "cgroup.procs").write_text(str(node.get_pid()))
        set_limits(requests_per_second, mib_per_second << 20)
        yield
    finally:
        set_limits(0, 0)
        with suppress(ProcessLookupError):
            (root / "cgroup.procs").write_text(str(node.get_pid()))
        group.rmdir()


@contextmanager
def throttle_packets(selectors: Iterable[str], megabits_per_second: float) -> Iterator[None]:
    """Packets that match any u32 selector share one link. It needs a private network namespace."""
    run_tool("tc", *["qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb"])
    try:
        rate = f"{megabits_per_second}mbit"
        run_tool("tc", *f"class add dev lo parent 1: classid 1:1 htb rate {rate}".split())
        for selector in selectors:
            match = f"protocol ip u32 match ip {selector} flowid 1:1"
            run_tool("tc", *f"filter add dev lo parent 1: {match}".split())
        yield
    finally:
        run_tool("tc", *["qdisc", "delete", "dev", "lo", "root"])


def throttle_link(node: Node, megabits_per_second: int) -> AbstractContextManager[None]:
    """Limits what the node sends to clients and peers."""
    return throttle_packets([f"src {node.address}/32"], megabits_per_second)
