"""Measures how long the cores of a fleet wait for a CPU, which can explain a timeout."""

import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Self

from campaign.fleet import Fleet

SAMPLE_INTERVAL_S = 1


class SchedulingMonitor:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._core_threads: dict[int, Path] = {}  # By process id.
        # The end of each interval, and the largest fraction of it that a core waited.
        self._samples: list[tuple[float, float]] = []
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._collect_samples)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop_event.set()
        self._thread.join()

    def get_max_wait_fraction(self, start: float, end: float) -> float:
        samples = self._samples[:]
        return max(
            (fraction for when, fraction in samples if start <= when <= end + SAMPLE_INTERVAL_S),
            default=0,
        )

    def _read_wait_times(self) -> dict[int, float]:
        """Returns the seconds that core 0 of each process has spent in a run queue."""
        wait_times = {}
        for process in filter(None, [member.process for member in self._fleet.members]):
            with suppress(OSError, KeyError):  # The process is starting, or has ended.
                if process.pid not in self._core_threads:
                    for path in Path(f"/proc/{process.pid}/task").glob("*/comm"):
                        if path.read_text() == "core-0\n":
                            self._core_threads[process.pid] = path.parent
                statistics = (self._core_threads[process.pid] / "schedstat").read_text()
                wait_times[process.pid] = int(statistics.split()[1]) / 1e9
        return wait_times

    def _collect_samples(self) -> None:
        previous_times = self._read_wait_times()
        while not self._stop_event.wait(SAMPLE_INTERVAL_S):
            times = self._read_wait_times()
            waits = [times[pid] - previous_times[pid] for pid in times.keys() & previous_times]
            self._samples.append((time.monotonic(), max(waits, default=0) / SAMPLE_INTERVAL_S))
            previous_times = times
