"""Prints where the time went in a run of main_job.py, for each phase and each step."""

import argparse
import json
import lzma
import re
import statistics
from bisect import bisect
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

from scale.sampler import CPU_STATES

# The first seconds of a step are left out, unless it starts with an event.
TRANSITION_S = 4
EVENT_STEP_PREFIXES = ("kill", "restart", "viral")
BUSY_SECONDS = "core_busy_seconds_total"
# The metrics that are printed for each operation, or for each second of a phase without clients.
COST_METRICS = re.compile(
    r"network_(sends|sent_bytes)|rpc_sent_frames|sstable_disk_reads|cache_misses|Tcp:|Udp:"
    r"|coordinator_(hedges|failures|reads|requests|read_repairs|multi_read|rate_limited)"
    r"|cql_(datagram|shed|slow)|catch_up_replayed|rpc_(silence|connection_fail)"
)

Machine = dict[str, Any]


def find_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(fraction * len(ordered)))] if ordered else 0


def format_spread(values: Iterable[float], fractions: Iterable[float] = (0.5, 0.9, 1)) -> str:
    items = list(values)
    return " / ".join(f"{find_quantile(items, fraction):.4g}" for fraction in fractions)


def divide_or_zero(numerator: float, denominator: float) -> float:
    return numerator / denominator if denominator else 0


@dataclass(frozen=True)
class Period:
    start_time: float
    end_time: float

    def list_values(self, machine: Machine, name: str) -> list[tuple[float, float]]:
        """Returns the times and values of the samples in this period."""
        times, values = machine["samples"]["time"], machine["samples"].get(name, [])
        indexes = slice(bisect(times, self.start_time - 0.5), bisect(times, self.end_time + 0.5))
        pairs = zip(times[indexes], values[indexes], strict=False)
        return [(time, value) for time, value in pairs if value is not None]

    def compute_rates(self, machine: Machine) -> Counter[str]:
        """Returns each counter's increase per second. A restart resets the counters."""
        rates: dict[str, float] = {}
        for name in machine["samples"]:
            if len(values := self.list_values(machine, name)) > 1:
                increase = sum(max(0, new - old) for (_, old), (_, new) in pairwise(values))
                rates[name] = increase / (values[-1][0] - values[0][0])
        return Counter(rates)


def sum_matches(rates: Counter[str], prefix: str) -> float:
    return sum(rate for name, rate in rates.items() if name.startswith(prefix))


def format_shares(counts: Counter[str], total: float) -> str:
    items = [(name, 100 * divide_or_zero(count, total)) for name, count in counts.most_common()]
    return ", ".join(f"{name} {percent:.1f}" for name, percent in items if percent >= 0.2)


def describe_machines(machines: list[Machine], period: Period) -> Iterator[str]:
    rates = [period.compute_rates(machine) for machine in machines]
    totals = sum(rates, Counter())
    cpu_count = sum(machine["cpu_count"] for machine in machines)
    states = Counter({state: totals[f"cpu:{state}"] for state in CPU_STATES})
    if states.total() == 0:
        yield "the period has fewer than two samples"
        return
    yield f"CPU states, %: {format_shares(states, states.total())}"
    busy = (
        100 - 100 * divide_or_zero(rate["cpu:idle"] + rate["cpu:iowait"], sum_matches(rate, "cpu:"))
        for rate in rates
    )
    yield f"busy CPUs, %: {format_spread(busy)}"
    processes = Counter({name: totals[name] for name in totals if re.match("user:|system:", name)})
    yield f"processes, % of CPUs: {format_shares(processes, cpu_count)}"
    yield f"widecore threads in run queues: {format_spread(r['run_queue_seconds'] for r in rates)}"
    profile: Counter[str] = Counter()
    for machine in machines:
        for second, counts in machine.get("profile", {}).items():
            if period.start_time <= int(second) < period.end_time:
                profile.update(counts)
    yield f"profile, % of {profile.total()} samples: {format_shares(profile, profile.total())}"
    round_trips = (ms for item in machines for _, ms in period.list_values(item, "round_trip_ms"))
    yield f"round trip, ms, p50 / p90 / p99: {format_spread(round_trips, (0.5, 0.9, 0.99))}"
    segments = (rate["Tcp:InSegs"] + rate["Tcp:OutSegs"] for rate in rates)
    yield f"TCP segments, 1000/s: {format_spread(count / 1000 for count in segments)}"


def describe_servers(
    servers: list[Machine], period: Period, operation_rate: float
) -> Iterator[str]:
    rates = [period.compute_rates(server) for server in servers]
    totals = sum(rates, Counter())
    yield f"disk busy, %: {format_spread(rate['disk:busy_ms'] / 10 for rate in rates)}"
    for kind in ("read", "write"):
        counts = [rate[f"disk:{kind}s"] for rate in rates]
        megabytes = (rate[f"disk:{kind}_sectors"] * 512e-6 for rate in rates)
        latencies = (divide_or_zero(r[f"disk:{kind}_ms"], r[f"disk:{kind}s"]) for r in rates)
        yield (
            f"disk {kind}s/s: {format_spread(counts)}; MB/s: {format_spread(megabytes)}; "
            f"mean ms: {format_spread(latencies)}"
        )
    cores = (value for rate in rates for name, value in rate.items() if BUSY_SECONDS in name)
    yield f"busy time of a core, %: {format_spread(100 * value for value in cores)}"
    tasks = Counter({name[25:-1]: totals[name] for name in totals if "task_seconds" in name})
    yield f"task time, %: {format_shares(tasks, tasks.total())}"
    requests = (sum_matches(rate, "coordinator_requests_total") for rate in rates)
    yield f"requests/s of a node: {format_spread(requests)}"
    for metric in sorted(name for name in totals if "_seconds_count" in name):
        latencies = (
            1e3 * divide_or_zero(r[metric.replace("_count", "_sum")], r[metric]) for r in rates
        )
        yield f"{metric.replace('_seconds_count', '')}, mean ms: {format_spread(latencies)}"
    divisor, unit = (operation_rate, "operation") if operation_rate else (1, "second")
    cpu_seconds = totals["user:widecore"] + totals["system:widecore"]
    yield f"CPU per {unit}, us: {1e6 * cpu_seconds / divisor:.1f}"
    costs = (
        f"{name.replace('_total', '')} {totals[name] / divisor:.3g}"
        for name in sorted(filter(COST_METRICS.match, totals))
    )
    yield f"per {unit}: {', '.join(costs)}"


def list_client_seconds(client: Machine, period: Period) -> Iterator[dict[str, Any]]:
    for phase in client["phases"]:
        if phase["name"] == "measure" and phase["output"]:
            header, *lines = phase["output"]
            for line in lines:
                time = round(header["start_unix_seconds"]) + line["second"]
                if period.start_time <= time < period.end_time:
                    yield from ({"group": name, **group} for name, group in line["groups"].items())


def summarize_traffic(clients: list[Machine], period: Period) -> tuple[float, list[str]]:
    """Returns the rate of successful operations, and a line for each kind of traffic."""
    success_count, lines = 0, []
    client_seconds = [list(list_client_seconds(client, period)) for client in clients]
    duration = period.end_time - period.start_time
    for prefixes in (("main", "extra"), ("viral",), ("same_core",)):
        groups = [[s for s in items if s["group"].startswith(prefixes)] for items in client_seconds]
        if not (seconds := [second for group in groups for second in group]):
            continue
        errors: Counter[str] = Counter()
        for second in seconds:
            for kind in ("read", "write"):
                errors.update({f"{kind} {k}": n for k, n in second[f"{kind}_errors"].items()})
        read_count = sum(second["reads"] for second in seconds)
        count = read_count + sum(second["writes"] for second in seconds)
        success_count += count - errors.total()
        late_fraction = divide_or_zero(sum(second["late_reads"] for second in seconds), read_count)
        lines.append(
            f"{prefixes[0]}: offered {count / duration:.0f}/s, "
            f"succeeded {(count - errors.total()) / duration:.0f}/s, "
            f"late reads {100 * late_fraction:.2f}%, errors {dict(errors)}, "
            f"wrong answers {sum(second['wrong_answers'] for second in seconds)}"
        )
        for name in ("read_p50_ms", "read_p99_ms", "write_p99_ms"):
            medians = (statistics.median(s[name] for s in group) for group in groups if group)
            lines.append(f"  {name} of a client's median second: {format_spread(medians)}")
    return success_count / duration, lines


def print_period(title: str, period: Period, machines: list[Machine]) -> None:
    servers = [machine for machine in machines if machine["address"]]
    clients = [machine for machine in machines if not machine["address"]]
    operation_rate, traffic = summarize_traffic(clients, period)
    print(f"\n== {title}, {period.start_time:.0f} to {period.end_time:.0f}", *traffic, sep="\n")
    for role, lines in (
        ("client", describe_machines(clients, period)),
        ("server", describe_machines(servers, period)),
        ("server", describe_servers(servers, period, operation_rate)),
    ):
        print(*(f"{role} {line}" for line in lines), sep="\n")


def print_phase(name: str, machines: list[Machine]) -> None:
    """Clients do the work of the load, and servers that of the other phases."""
    records = {
        machine["index"]: phase
        for machine in machines
        for phase in machine["phases"]
        if phase["name"] == name and (name == "load") != bool(machine["address"])
    }
    if not records:
        return
    start_time = min(record["start_time"] for record in records.values())
    start_delays = [record["start_time"] - start_time for record in records.values()]
    end_times = {index: record["end_time"] - start_time for index, record in records.items()}
    period = Period(start_time, start_time + find_quantile(end_times.values(), 0.9))
    print_period(f"{name}, until 90% had finished", period, machines)
    print(f"started after, s: {format_spread(start_delays)}")
    print(f"finished after, s: {format_spread(end_times.values())}")
    print("last machines:", sorted(end_times, key=end_times.__getitem__)[-5:])
    failures = [i for i, item in records.items() if item.get("status") or item.get("has_timed_out")]
    print("failed machines:", failures)


def list_steps(clients: list[Machine]) -> Iterator[tuple[str, Period]]:
    """Yields the period in which all clients ran each step, even if some of them started late."""
    runs = ([phase for phase in client["phases"] if "steps" in phase] for client in clients)
    for phases in zip(*runs, strict=True):
        steps = phases[0]["steps"]
        delays = [
            round(phase["output"][0]["start_unix_seconds"]) - steps[0]["start_time"]
            for phase in phases
            if phase["output"]
        ]
        for step in steps:
            transition_s = 0 if step["name"].startswith(EVENT_STEP_PREFIXES) else TRANSITION_S
            start_time = step["start_time"] + max(*delays, min(delays) + transition_s)
            end_time = step["start_time"] + step["seconds"] + min(delays)
            if start_time < end_time:
                title = f"{step['name']}, started {min(delays)} to {max(delays)} s late"
                yield title, Period(start_time, end_time)


def load_machines(directory: Path) -> list[Machine]:
    paths = directory.rglob("machine*.json.xz")
    machines = [json.loads(lzma.decompress(path.read_bytes())) for path in paths]
    return sorted(machines, key=lambda machine: machine["index"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="contains the output of every machine")
    machines = load_machines(parser.parse_args().directory)
    print("Three values are those of the median machine, the 90th percentile and the greatest.")
    for name in ("form", "load", "settle"):
        print_phase(name, machines)
    for name, period in list_steps([machine for machine in machines if not machine["address"]]):
        print_period(name, period, machines)


if __name__ == "__main__":
    main()
