"""Prints the measures of a scale check. The exit status is 1 if one misses its limit."""

import argparse
import json
import math
import statistics
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

Results = list[dict[str, Any]]
# A description, a value, and its upper limit if it has one.
Measure = tuple[str, float, float | None]


def load_results(directory: Path, phase: str) -> Results:
    return [json.loads(path.read_text()) for path in sorted(directory.rglob(f"{phase}-*.json"))]


def compute_delay(times: Iterable[float | None], start_time: float) -> float:
    """The time from `start_time` to the last of `times`, where None stands for never."""
    return max(math.inf if time is None else time for time in times) - start_time


def measure_idle_cost(results: Results) -> Iterator[Measure]:
    for description, values, limit in (
        ("idle CPU, %", [node["idle_rates"]["cpu_seconds"] * 100 for node in results], 2),
        ("idle frames/s", [node["idle_rates"]["frames"] for node in results], None),
        ("idle bytes/s", [node["idle_rates"]["bytes"] for node in results], None),
        ("connections", [node["connection_count"] for node in results], None),
        ("round trip, ms", [node["round_trip_ms"] for node in results], None),
    ):
        yield f"{description}, median", statistics.median(values), None
        yield f"{description}, greatest", max(values), limit


def measure_schema_changes(results: Results) -> Iterator[Measure]:
    changes = next(node["schema_changes"] for node in results if "schema_changes" in node)
    for index, change in enumerate(changes, -len(changes)):
        seconds = change["seconds"] if change["is_agreed"] else math.inf
        yield "schema change: agreement in the driver, s", seconds, 5
        times = (node["schema_times"][index][0] for node in results)
        yield "schema change: applied on all nodes, s", compute_delay(times, change["time"]), 5


def measure_failures(results: Results) -> Iterator[Measure]:
    frozen = next(node for node in results if "freeze_time" in node)

    def find_detection_time(node: dict[str, Any]) -> float | None:
        marks = (time for time, address in node["down_marks"] if address == frozen["address"])
        return next((time for time in marks if time > frozen["freeze_time"]), None)

    times = (find_detection_time(node) for node in results if node is not frozen)
    yield "dead node noticed by all, s", compute_delay(times, frozen["freeze_time"]), 10

    failure_times = {
        node["address"]: node.get("freeze_time", node.get("restart_time", math.inf))
        for node in results
    }
    false_marks = [
        address
        for node in results
        for time, address in node["down_marks"]
        if time < failure_times.get(address, math.inf)
    ]
    yield "false down marks", len(false_marks), 0
    restart_time = min(node["restart_time"] for node in results if "restart_time" in node)
    serving_times = (node["serving_time"] for node in results)
    yield "all serve after the restart, s", compute_delay(serving_times, restart_time), 60
    healthy = {"widecore_nodes_serving": len(results), "widecore_recovery_lost_spans": 0}
    yield "unhealthy nodes at the end", sum(node["final_metrics"] != healthy for node in results), 0
    stalls = [int(duration) for node in results for _, duration in node["stalls_us"]]
    yield "logged stalls over 2 ms", len(stalls), 0
    yield "longest logged stall, us", max(stalls, default=0), None


def measure_traffic(results: Results) -> Iterator[Measure]:
    for traffic in (node["traffic"] for node in results if "traffic" in node):
        assert "failure" not in traffic, traffic["failure"]
        run = traffic["runs"][0]
        yield "client: operations", run["reads"] + run["writes"], None
        yield "client: read p50, ms", run["read_ms"]["p50"], None
        yield "client: read p99, ms", run["read_ms"]["p99"], None
        yield f"client: errors {run['errors']}", sum(run["errors"].values()), None
        yield "client: wrong answers", run["wrong_answers"], 0


def list_measures(directory: Path) -> Iterator[Measure]:
    formation = load_results(directory, "form")
    start_time = min(node["start_time"] for node in formation)
    serving_times = (node["serving_time"] for node in formation)
    yield "nodes", len(formation), None
    yield "last process started, s", max(n["start_time"] for n in formation) - start_time, None
    yield "formation, s", compute_delay(serving_times, start_time), 300
    results = load_results(directory, "disturb")
    yield "nodes without a result", len(formation) - len(results), 0
    for measure in (measure_idle_cost, measure_schema_changes, measure_failures, measure_traffic):
        yield from measure(results)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="contains the output of every node")
    miss_count = 0
    for description, value, limit in list_measures(parser.parse_args().directory):
        is_missed = limit is not None and value > limit
        miss_count += is_missed
        print(f"{description:50} {value:10.2f}", f"MISSES the limit {limit}" if is_missed else "")
    return 1 if miss_count else 0


if __name__ == "__main__":
    sys.exit(main())
