"""Compares periods of a run with faults on separate machines.

sample: prints the metrics of --servers once a second, until it is killed.
report: summarizes those samples, and the output of `widecore bench --timeline`, for each period.
"""

import argparse
import json
import statistics
import time
from collections import Counter
from pathlib import Path
from typing import Any

from scale.node import HTTP_PORT, fetch_metrics, sleep_until

METRIC_NAMES = (
    "widecore_catch_up_pending_records",
    "widecore_catch_up_replayed_writes_total",
    "widecore_core_busy_seconds_total",
    "widecore_disk_late_requests_total",
    "widecore_recovery_lost_spans",
    "widecore_rpc_received_bytes_total",
    "widecore_sstable_disk_reads_total",
    "widecore_streaming_received_bytes_total",
)


def print_samples(servers: list[str]) -> None:
    while True:
        second = int(time.time()) + 1
        sleep_until(second)
        for server in servers:
            if metrics := fetch_metrics(server, HTTP_PORT):
                values = {name: metrics.get(name, 0) for name in METRIC_NAMES}
                print(json.dumps({"time": second, "server": server, "metrics": values}), flush=True)


def load_lines(directory: Path, pattern: str) -> list[list[dict[str, Any]]]:
    """Returns the complete lines of each file."""
    paths = sorted(directory.rglob(pattern))
    return [list(map(json.loads, path.read_text().split("\n")[:-1])) for path in paths]


def summarize_clients(directory: Path, start_time: int, end_time: int) -> dict[str, Any]:
    seconds = [
        line["groups"]["main"]
        for header, *lines in filter(None, load_lines(directory, "timeline-*.json"))
        for line in lines
        if start_time <= header["start_unix_seconds"] + line["second"] < end_time
    ]
    errors: Counter[str] = Counter()
    for second in seconds:
        errors.update(second["read_errors"])
        errors.update(second["write_errors"])
    summary = {
        name: round(statistics.median(second[name] for second in seconds), 1)
        for name in ("read_p50_ms", "read_p99_ms", "write_p99_ms")
    }
    read_count = sum(second["reads"] for second in seconds)
    return summary | {
        "worst_read_p99_ms": max(second["read_p99_ms"] for second in seconds),
        "late_percent": round(100 * sum(item["late_reads"] for item in seconds) / read_count, 2),
        "errors": dict(errors),
        "wrong_answers": sum(second["wrong_answers"] for second in seconds),
    }


def summarize_servers(directory: Path, start_time: int, end_time: int) -> dict[str, float]:
    """Returns the rate of each counter, summed over the servers."""
    totals: dict[str, float] = {name: 0 for name in METRIC_NAMES if name.endswith("_total")}
    for samples in load_lines(directory, "samples-*.json"):
        previous_metrics: dict[str, dict[str, float]] = {}
        for sample in samples:
            previous = previous_metrics.get(sample["server"], sample["metrics"])
            previous_metrics[sample["server"]] = sample["metrics"]
            if start_time < sample["time"] <= end_time:
                for name in totals:
                    # A restart resets the counters.
                    totals[name] += max(0, sample["metrics"][name] - previous[name])
    return {
        name.removeprefix("widecore_").removesuffix("_total"): round(
            total / (end_time - start_time), 2
        )
        for name, total in totals.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("phase", choices=("sample", "report"))
    parser.add_argument("--servers", nargs="+", help="addresses")
    parser.add_argument("--directory", type=Path, help="has samples-*.json and timeline-*.json")
    parser.add_argument("--periods", nargs="+", help="each is NAME:START:END, in Unix seconds")
    options = parser.parse_args()
    if options.phase == "sample":
        print_samples(options.servers)
    for period in options.periods:
        name, start_time, end_time = period.split(":")
        bounds = (options.directory, int(start_time), int(end_time))
        summary = summarize_clients(*bounds) | summarize_servers(*bounds)
        print(name, *(f"{key}={value}" for key, value in summary.items()))


if __name__ == "__main__":
    main()
