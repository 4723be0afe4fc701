"""The figures and the targets of a recorded scenario."""

import statistics
from collections.abc import Sequence
from dataclasses import dataclass

from scenarios.monitor import Metrics
from scenarios.traffic import WORKLOAD_GROUPS, Counts, Second, add_counts, select_groups

MAX_LATE_SHARE = 0.01
MAX_LATE_SHARE_PER_SECOND = 0.05


@dataclass(frozen=True)
class Recording:
    name: str
    # The control phase, the event and the recovery.
    seconds: list[Second]
    event_start: int
    event_end: int
    notes: dict[str, float]
    # During the event.
    increases: Metrics
    cumulative_increases: list[dict[str, float]]
    allocated_bytes: list[float]
    peak_resident_bytes: int

    def list_groups(self) -> list[str]:
        return list(dict.fromkeys(name for second in self.seconds for name in second))

    def select_event(self, groups: Sequence[str] = WORKLOAD_GROUPS) -> list[Counts]:
        return select_groups(self.seconds[self.event_start : self.event_end], groups)

    def sum_event(self, groups: Sequence[str] = WORKLOAD_GROUPS) -> Counts:
        return add_counts(self.select_event(groups))

    def compute_recovery_s(self) -> int:
        """The seconds after the event before the first in which at most 1% of reads are late."""
        after = select_groups(self.seconds[self.event_end :], WORKLOAD_GROUPS)
        on_time = (index for index, counts in enumerate(after) if is_on_time(counts))
        return next(on_time, len(after))


@dataclass(frozen=True)
class Check:
    name: str
    value: float
    limit: float
    is_minimum: bool = False

    @property
    def has_passed(self) -> bool:
        return self.value >= self.limit if self.is_minimum else self.value <= self.limit

    def __str__(self) -> str:
        return (
            f"{self.name} {self.value:.4g} ({'min' if self.is_minimum else 'max'} {self.limit:g})"
        )


def is_on_time(counts: Counts) -> bool:
    return counts.late_read_share <= MAX_LATE_SHARE


def find_worst_share(seconds: Sequence[Counts]) -> float:
    return max((counts.late_read_share for counts in seconds), default=0)


def check_reads(recording: Recording, groups: Sequence[str] = WORKLOAD_GROUPS) -> list[Check]:
    seconds = recording.select_event(groups)
    total = add_counts(seconds)
    return [
        Check(f"{groups[0]} reads", total.reads, 1, is_minimum=True),
        Check(f"{groups[0]} late %", 100 * total.late_read_share, 100 * MAX_LATE_SHARE),
        Check(
            f"{groups[0]} worst second %",
            100 * find_worst_share(seconds),
            100 * MAX_LATE_SHARE_PER_SECOND,
        ),
    ]


def check_holds(recording: Recording, groups: Sequence[str] = WORKLOAD_GROUPS) -> list[Check]:
    """A write p99 of 10 ms means that at most 1% of writes are late."""
    share = recording.sum_event(groups).late_write_share
    return [
        *check_reads(recording, groups),
        Check(f"{groups[0]} late writes %", 100 * share, 100 * MAX_LATE_SHARE),
    ]


def check_answers(recording: Recording) -> Check:
    total = add_counts(select_groups(recording.seconds, recording.list_groups()))
    return Check("wrong answers", total.wrong_answers, 0)


def compute_long_slice_share(increases: Metrics) -> float:
    """Slices are timed by the clock, so this includes those in which the thread lost its CPU."""
    count = increases["background_slice_seconds_count"]
    return (count - increases["background_slice_seconds_bucket:0.00015"]) / max(count, 1)


def count_long_stalls(increases: Metrics) -> float:
    return increases["stall_seconds_count"] - increases["stall_seconds_bucket:0.001"]


def compute_steal_share(samples: Sequence[dict[str, float]]) -> float:
    first, last = samples[0], samples[-1]
    busy_ticks = last["busy_ticks"] - first["busy_ticks"]
    return (last["steal_ticks"] - first["steal_ticks"]) / max(busy_ticks, 1)


def format_group(recording: Recording, group: str) -> str:
    seconds = select_groups(recording.seconds, [group])
    start, end = recording.event_start, recording.event_end
    phases = [add_counts(part) for part in (seconds[:start], seconds[start:end], seconds[end:])]
    shares = "/".join(
        f"{100 * phase.late_read_share:.2f}" if phase.reads else "-" for phase in phases
    )
    during = phases[1]
    p99 = statistics.median(counts.read_p99_ms for counts in seconds[start:end])
    text = (
        f"  {group}: {during.successes / (end - start):.0f} ok/s, late {shares}%,"
        f" worst second {100 * find_worst_share(seconds[start:end]):.1f}%, p99 {p99:.2f} ms,"
        f" late writes {100 * during.late_write_share:.2f}%"
    )
    total = add_counts(seconds)
    if total.errors:
        text += f", failed reads {total.read_errors} writes {total.write_errors}"
    return text


def format_report(recording: Recording, checks: Sequence[Check]) -> str:
    """Late reads are before/during/after the event. The p99 is that of its median second."""
    misses = "; ".join(str(check) for check in checks if not check.has_passed)
    increases = recording.increases
    heap = recording.allocated_bytes
    return "\n".join(
        [
            f"{recording.name}: {f'MISSED {misses}' if misses else 'passed'}",
            *(format_group(recording, group) for group in recording.list_groups()),
            f"  event {recording.event_end - recording.event_start} s,"
            f" recovery {recording.compute_recovery_s()} s,"
            f" peak resident {recording.peak_resident_bytes >> 20} MiB,"
            f" heap {heap[0] / 2**20:.0f} to {max(heap) / 2**20:.0f} MiB,"
            f" slices over 150 us {100 * compute_long_slice_share(increases):.3f}%,"
            f" stalls over 1 ms {count_long_stalls(increases):.0f},"
            f" steal {100 * compute_steal_share(recording.cumulative_increases):.2f}%"
            + "".join(f", {name} {value:g}" for name, value in recording.notes.items()),
        ]
    )
