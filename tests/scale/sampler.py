"""Records one machine's counters, and classifies the samples of a CPU profile."""

import json
import os
import re
import socket
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from scale.node import HTTP_OPENER, HTTP_PORT, sleep_until

INTERVAL_S = 2
PROFILE_FREQUENCY_HZ = 97
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
DISK_FIELDS = {
    "reads": 3,
    "read_sectors": 5,
    "read_ms": 6,
    "writes": 7,
    "write_sectors": 9,
    "write_ms": 10,
    "busy_ms": 12,
}
NETWORK_COUNTERS = re.compile(r"Tcp:(In|Out|Retrans)Segs|Udp:((In|Out)Datagrams|RcvbufErrors)")
OMITTED_METRICS = re.compile(r"table_|tasks_|stall_seconds|(?!cql_request_latency)\w+_bucket")
# A kernel sample belongs to the first category that matches a frame, starting from the leaf.
KERNEL_CATEGORIES = {
    "network": re.compile(
        r"^_*(tcp|udp|ip|inet|sock|net|tun|virtnet|napi|io_send|io_recv)(_|msg|$)"
    ),
    "disk": re.compile(r"^_*(blk|ext4|iomap|virtblk|submit_bio|jbd2|io_read|io_write|vfs_fsync)"),
    "idle": re.compile(r"^(do_idle|default_idle|pv_native_safe_halt)"),
}

Counters = Iterator[tuple[str, float]]


def read_cpu_counters() -> Counters:
    ticks = Path("/proc/stat").read_text().split()[1:]
    for state, count in zip(CPU_STATES, ticks, strict=False):
        yield f"cpu:{state}", int(count) / TICKS_PER_SECOND


def read_process_counters() -> Counters:
    """Yields CPU seconds by process name, and the time that widecore's threads waited for a CPU."""
    for directory in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            head, _, tail = (directory / "stat").read_text().rpartition(")")
            name, fields = head.partition("(")[2].partition("/")[0], tail.split()
            yield f"user:{name}", int(fields[11]) / TICKS_PER_SECOND
            yield f"system:{name}", int(fields[12]) / TICKS_PER_SECOND
            if name == "widecore":
                yield "resident_bytes", int(fields[21]) * os.sysconf("SC_PAGE_SIZE")
                for path in directory.glob("task/*/schedstat"):
                    yield "run_queue_seconds", int(path.read_text().split()[1]) / 1e9


def read_disk_counters() -> Counters:
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if re.fullmatch(r"[vs]d[a-z]|nvme\dn\d", fields[2]):
            for name, index in DISK_FIELDS.items():
                yield f"disk:{name}", int(fields[index])


def read_network_counters() -> Counters:
    lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    for (protocol, *names), (_, *values) in zip(lines[::2], lines[1::2], strict=True):
        for name, value in zip(names, values, strict=True):
            if NETWORK_COUNTERS.fullmatch(protocol + name):
                yield protocol + name, int(value)


def read_server_metrics(address: str) -> Counters:
    url = f"http://{address}:{HTTP_PORT}/metrics"
    with suppress(OSError), HTTP_OPENER.open(url, timeout=1) as response:
        for name, value in re.findall(r"^widecore_(\S+) (\S+)$", response.read().decode(), re.M):
            if not OMITTED_METRICS.match(name):
                yield name.replace('"', ""), float(value)


def measure_round_trip_ms(address: str) -> float:
    """The peer's kernel completes the handshake, so this excludes the queues of its server."""
    start_time = time.perf_counter()
    with suppress(OSError), socket.create_connection((address, HTTP_PORT), timeout=0.5):
        pass
    return (time.perf_counter() - start_time) * 1000


def record_samples(path: Path, own_address: str | None, servers: list[str]) -> None:
    """Appends a line to `path` every INTERVAL_S seconds. `own_address` is None on a client."""
    peers = [server for server in servers if server != own_address]
    with path.open("a") as output:
        while True:
            sleep_until((time.time() // INTERVAL_S + 1) * INTERVAL_S)
            sample: dict[str, float] = defaultdict(float, time=time.time())
            for counters in (
                read_cpu_counters(),
                read_server_metrics(own_address) if own_address else (),
                read_process_counters(),
                read_disk_counters(),
                read_network_counters(),
            ):
                for name, value in counters:
                    sample[name] += value
            sample["round_trip_ms"] = measure_round_trip_ms(
                peers[hash(sample["time"]) % len(peers)]
            )
            print(json.dumps(sample), file=output, flush=True)


def load_sample_columns(path: Path) -> dict[str, list[float | None]]:
    """Returns each counter that was ever above zero, with None where a sample lacks it."""
    samples = [json.loads(line) for line in path.read_text().split("\n")[:-1]]
    names = sorted({name for sample in samples for name, value in sample.items() if value})
    return {
        name: [round(sample[name], 3) if name in sample else None for sample in samples]
        for name in names
    }


def make_profile_command(path: Path) -> list[str]:
    return [
        *("perf", "record", "--all-cpus", "--event=cpu-clock", f"--freq={PROFILE_FREQUENCY_HZ}"),
        *("-g", "--kernel-callchains", "--clockid=CLOCK_REALTIME", "--no-buildid"),
        f"--output={path}",
    ]


def classify_stack(kernel_frames: list[str]) -> str:
    for frame in kernel_frames:
        for category, pattern in KERNEL_CATEGORIES.items():
            if pattern.match(frame):
                return category
    return "kernel" if kernel_frames else "user"


def summarize_profile(path: Path) -> dict[int, Counter[str]]:
    """Returns the sample counts of each Unix second, by THREAD:CATEGORY."""
    command = ["perf", "script", f"--input={path}", "--fields=comm,time,ip,sym", "--no-inline"]
    output = subprocess.check_output(command, text=True, stderr=subprocess.DEVNULL)
    counts: dict[int, Counter[str]] = defaultdict(Counter)
    for sample in output.split("\n\n"):
        if header := re.match(r"\s*([^\s/-]+).*? (\d+)\.\d+:", sample):
            kernel_frames = re.findall(r"^\s+ffff\w{12} (\S+)", sample, re.M)
            counts[int(header[2])][f"{header[1]}:{classify_stack(kernel_frames)}"] += 1
    return counts
