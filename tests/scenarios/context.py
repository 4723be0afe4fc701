"""What a scenario consists of, and what it runs against."""

import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field

from harness.cluster import LocalCluster
from scenarios.report import Check, Recording, check_holds
from scenarios.traffic import ExtraTraffic


@dataclass(frozen=True)
class Options:
    server_cpus: frozenset[int]
    rate: float
    event_s: int
    control_s: int
    kill_count: int
    outage_s: int
    outage_rate: float
    viral_rate: float
    spread_rate: float
    excess_rate: float
    # Scales the large partition, the tombstones and the connections, for a quick run.
    size_factor: float


@dataclass
class Context:
    cluster: LocalCluster
    options: Options
    bench_arguments: Sequence[str]
    # Measurements of the event itself. They become part of the recording.
    notes: dict[str, float] = field(default_factory=dict)

    def sleep_through_event(self) -> None:
        time.sleep(self.options.event_s)

    def scale_size(self, size: int) -> int:
        return round(size * self.options.size_factor)

    @contextmanager
    def measure_duration(self, name: str) -> Iterator[None]:
        """Notes the longest duration of the blocks with this `name`."""
        start = time.monotonic()
        yield
        self.notes[name] = max(self.notes.get(name, 0), round(time.monotonic() - start, 3))


Step = Callable[[Context], None]


@dataclass(frozen=True)
class Scenario:
    # Runs after the control phase, and returns when the event has ended.
    run_event: Step = Context.sleep_through_event
    # Runs before the traffic starts, and returns the traffic that joins it for `event_s`.
    prepare: Callable[[Context], Sequence[ExtraTraffic]] = lambda _: ()
    # Runs after the traffic has stopped.
    finish: Step = lambda _: None
    check_targets: Callable[[Recording], list[Check]] = check_holds
    list_bench_options: Callable[[Options], list[str]] = lambda options: [f"--rate={options.rate}"]
