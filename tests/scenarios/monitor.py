"""Samples the metrics and the resident memory of all nodes once a second."""

import re
import threading
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from typing import Self

from harness.cluster import HTTP_OPENER, HTTP_PORT, Node

SAMPLE_PATTERN = re.compile(r'^widecore_(\w+)\{.*?(?:le="(.*?)")?\} (\S+)$', re.MULTILINE)
SCRAPE_TIMEOUT_S = 0.3

# Sums over labels, by name without the common prefix. A bucket's name ends with its upper bound.
Metrics = defaultdict[str, float]


def fetch_metrics(node: Node, timeout_s: float = 30) -> Metrics:
    url = f"http://{node.address}:{HTTP_PORT}/metrics?detail=cores"
    with HTTP_OPENER.open(url, timeout=timeout_s) as response:
        text = response.read().decode()
    metrics: Metrics = defaultdict(float)
    for name, bound, value in SAMPLE_PATTERN.findall(text):
        metrics[f"{name}:{bound}" if bound else name] += float(value)
    return metrics


def read_resident_bytes(node: Node) -> int:
    match = re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{node.get_pid()}/status").read_text())
    return int(match[1]) * 1024 if match else 0


def read_cpu_ticks() -> dict[str, float]:
    """Returns the machine's steal time, and its CPU time that was not idle, from /proc/stat."""
    user, nice, system, _, _, irq, softirq, steal = map(
        int, Path("/proc/stat").read_text().split()[1:9]
    )
    return {"steal_ticks": steal, "busy_ticks": user + nice + system + irq + softirq + steal}


class Monitor:
    """Samples for the duration of a `with` block. It skips a node that does not answer."""

    def __init__(self, nodes: Sequence[Node]) -> None:
        # The increase of each counter, summed over the nodes.
        self.increases: Metrics = defaultdict(float)
        # The values of `increases` at each sample, without histogram buckets.
        self.cumulative_increases: list[dict[str, float]] = []
        self.peak_resident_bytes = 0
        # The highest heap size of a node, for each sample.
        self.allocated_bytes: list[float] = []
        self._nodes = nodes
        self._previous: dict[Node, Metrics] = {}
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._sample_until_stopped)

    def __enter__(self) -> Self:
        self._sample_nodes()
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop_event.set()
        self._thread.join()
        self._sample_nodes()

    def _sample_until_stopped(self) -> None:
        while not self._stop_event.wait(1):
            self._sample_nodes()

    def _sample_nodes(self) -> None:
        for node in self._nodes:
            with suppress(OSError, HTTPException):
                self._sample_node(node)
        heap_sizes = [metrics["process_allocated_bytes"] for metrics in self._previous.values()]
        self.allocated_bytes.append(max(heap_sizes, default=0))
        counters = {name: value for name, value in self.increases.items() if ":" not in name}
        self.cumulative_increases.append(
            {"time_s": time.monotonic(), **read_cpu_ticks(), **counters}
        )

    def _sample_node(self, node: Node) -> None:
        self.peak_resident_bytes = max(self.peak_resident_bytes, read_resident_bytes(node))
        metrics = fetch_metrics(node, SCRAPE_TIMEOUT_S)
        previous = self._previous.get(node, metrics)
        if metrics["loop_iterations_total"] < previous["loop_iterations_total"]:
            previous = defaultdict(float)  # The node has restarted.
        for name, value in metrics.items():
            if re.search("_(total|count|bucket:.*)$", name):
                self.increases[name] += value - previous.get(name, 0)
        self._previous[node] = metrics
