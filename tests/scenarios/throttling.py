"""Slow disks and slow links. Both need real root."""

import os
import re
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from tempfile import mkdtemp

from faults.injection import run_tool
from harness.cluster import Node

IS_CGROUP_VERSION_1 = Path("/sys/fs/cgroup/blkio").exists()
DISK_CGROUP_ROOT = Path("/sys/fs/cgroup/blkio" if IS_CGROUP_VERSION_1 else "/sys/fs/cgroup")
CGROUP_PREFIX = "widecore-scenario-"


def find_disk_number(directory: Path) -> str:
    """Returns MAJOR:MINOR of the whole disk that holds `directory`."""
    number = directory.stat().st_dev
    device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve()
    disk = device.parent if (device / "partition").exists() else device
    return (disk / "dev").read_text().strip()


@contextmanager
def create_disk_cgroup(
    directory: Path, requests_per_second: int, mib_per_second: int
) -> Iterator[Path]:
    """Yields cgroup.procs of a cgroup that limits the disk of `directory`. 0 is unlimited."""
    disk = find_disk_number(directory)
    group = Path(mkdtemp(prefix=CGROUP_PREFIX, dir=DISK_CGROUP_ROOT))

    def set_limits(iops: int, bps: int) -> None:
        for unit, limit in {"iops": iops, "bps": bps}.items():
            if IS_CGROUP_VERSION_1:
                for operation in ("read", "write"):
                    path = group / f"blkio.throttle.{operation}_{unit}_device"
                    path.write_text(f"{disk} {limit}")
            else:
                value = limit or "max"
                (group / "io.max").write_text(f"{disk} r{unit}={value} w{unit}={value}")

    try:
        set_limits(requests_per_second, mib_per_second << 20)
        yield group / "cgroup.procs"
    finally:
        set_limits(0, 0)
        move_processes(group / "cgroup.procs", DISK_CGROUP_ROOT / "cgroup.procs")
        group.rmdir()


def move_processes(source_list: Path, destination_list: Path) -> None:
    for pid in source_list.read_text().split():
        with suppress(ProcessLookupError):
            destination_list.write_text(pid)


@contextmanager
def throttle_disk(node: Node, requests_per_second: int) -> Iterator[None]:
    """Limits the reads and the writes of the node's process. Its earlier limits then return."""
    pid = str(node.get_pid())
    groups = Path(f"/proc/{pid}/cgroup").read_text()
    match = re.search(rf":/({CGROUP_PREFIX}\w+)$", groups, re.MULTILINE)
    previous_list = DISK_CGROUP_ROOT / (match[1] if match else "") / "cgroup.procs"
    with create_disk_cgroup(node.data_directory, requests_per_second, 0) as process_list:
        process_list.write_text(pid)
        try:
            yield
        finally:
            move_processes(process_list, previous_list)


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
