"""Runs `widecore bench --timeline`, and collects its counts for each second."""

import json
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import asdict, dataclass, field
from typing import Any

from harness.cluster import BINARY, wait_until

MAX_DURATION_S = 100_000
# The groups into which the benchmark divides the workload's own traffic.
WORKLOAD_GROUPS = ("main", "same_core")


@dataclass(frozen=True)
class ExtraTraffic:
    name: str
    rate: float
    write_fraction: float | None = None
    user: int | None = None

    def format_option(self, start_second: int, duration_s: int) -> str:
        members = {key: value for key, value in asdict(self).items() if value is not None}
        members |= {"start_second": start_second, "duration_seconds": duration_s}
        return f"--extra-traffic={json.dumps(members)}"


@dataclass
class Counts:
    """A failed operation is also late. A sum has the highest latency of its parts."""

    reads: int = 0
    late_reads: int = 0
    writes: int = 0
    late_writes: int = 0
    wrong_answers: int = 0
    read_p50_ms: float = 0
    read_p99_ms: float = 0
    write_p99_ms: float = 0
    failure_p99_ms: float = 0
    read_errors: dict[str, int] = field(default_factory=dict)
    write_errors: dict[str, int] = field(default_factory=dict)

    @property
    def late_read_share(self) -> float:
        return self.late_reads / max(self.reads, 1)

    @property
    def late_write_share(self) -> float:
        return self.late_writes / max(self.writes, 1)

    @property
    def errors(self) -> Counter[str]:
        return Counter(self.read_errors) + Counter(self.write_errors)

    @property
    def successes(self) -> int:
        return self.reads + self.writes - self.errors.total()


def add_counts(parts: Iterable[Counts]) -> Counts:
    total: dict[str, Any] = asdict(Counts())
    for part in parts:
        for name, value in vars(part).items():
            if name.endswith("_errors"):
                total[name] = dict(Counter(total[name]) + Counter(value))
            else:
                total[name] = (
                    max(total[name], value) if name.endswith("_ms") else total[name] + value
                )
    return Counts(**total)


Second = dict[str, Counts]  # By group.


def select_groups(seconds: Sequence[Second], groups: Sequence[str]) -> list[Counts]:
    return [add_counts(second[name] for name in groups if name in second) for second in seconds]


class Timeline:
    """`seconds` grows while the benchmark runs, behind real time by the request timeout."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        assert process.stdout is not None
        first_line = process.stdout.readline()
        assert first_line, f"{process.args!r} exited with status {process.wait()}"
        self.seconds: list[Second] = []
        self._start_time: float = json.loads(first_line)["start_unix_seconds"]
        threading.Thread(target=self._read_seconds, args=(process.stdout,), daemon=True).start()

    def get_elapsed_s(self) -> float:
        return time.time() - self._start_time

    def sleep_until(self, second: float) -> None:
        time.sleep(max(second - self.get_elapsed_s(), 0))

    def wait_for_seconds(self, count: int) -> None:
        self.sleep_until(count)
        wait_until(lambda: len(self.seconds) >= count, f"the benchmark reports {count} seconds")

    def _read_seconds(self, lines: Iterable[str]) -> None:
        for line in lines:
            groups = json.loads(line)["groups"]
            self.seconds.append({name: Counts(**counts) for name, counts in groups.items()})


@contextmanager
def run_timeline(bench_arguments: Sequence[str]) -> Iterator[Timeline]:
    command = [str(BINARY), *bench_arguments, "--timeline", f"--duration={MAX_DURATION_S}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield Timeline(process)
        finally:
            process.kill()
