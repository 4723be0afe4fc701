"""One machine's part of a run of the main job that records where the time goes.

Every machine runs the same phases, with its own index; those after --servers are clients.

form:    starts the sampler and the node, and waits until all nodes serve.
load:    fills the table of users.
settle:  waits until the backlogs of the load have drained, and loads the candidates meanwhile.
measure: runs --steps without a pause between them, from --start-time.
collect: writes all that the machine has recorded, for time_report.py.
stop:    kills the node and the sampler.
"""

import argparse
import json
import lzma
import os
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from scale import sampler
from scale.node import (
    HTTP_PORT,
    SEED_COUNT,
    SHARD_AWARE_PORT,
    fetch_metrics,
    found_cluster,
    sleep_until,
)

DATAGRAM_PORT = 9100
CANDIDATE_WRITE_RATE = 10_000
VIRAL_USER = 7
VIRAL_WRITE_RATE = 100
LOGGED_LINE_COUNT = 200


@dataclass(frozen=True)
class Step:
    name: str
    start_time: int
    seconds: int
    rate: int
    viral_rate: int


def parse_steps(texts: list[str], start_time: int) -> Iterator[Step]:
    for text in texts:
        name, seconds, rate, *viral_rate = text.split(":")
        yield Step(name, start_time, int(seconds), int(rate), sum(map(int, viral_rate)))
        start_time += int(seconds)


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.servers: list[str] = options.servers
        self.address = self.servers[options.index] if options.index < len(self.servers) else None
        self.client_index = options.index - len(self.servers)
        self.directory: Path = options.directory / f"machine{options.index}"
        self.directory.mkdir(parents=True, exist_ok=True)

    def start_process(self, name: str, command: list[str]) -> None:
        with (self.directory / f"{name}.log").open("a") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        (self.directory / f"{name}.pid").write_text(str(process.pid))

    def stop_process(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        path = self.directory / f"{name}.pid"
        with suppress(FileNotFoundError, ProcessLookupError):
            pid = int(path.read_text())
            path.unlink()
            os.kill(pid, signal_number)
            while Path(f"/proc/{pid}/cmdline").read_bytes():
                time.sleep(0.1)

    def start_server(self) -> None:
        command = [
            *(self.options.binary, "server", f"--listen-address={self.address}"),
            f"--seeds={','.join(self.servers[:SEED_COUNT])}",
            f"--shard-aware-port={SHARD_AWARE_PORT}",
            f"--cql-datagram-port={DATAGRAM_PORT}",
            f"--data-directory={self.directory / 'data'}",
            f"--superuser-password-file={self.options.password_file}",
            f"--cluster-secret-file={self.options.password_file}",
            *(f"--{setting}" for setting in self.options.settings),
        ]
        self.start_process("widecore", command)

    def run_benchmark(self, workload: str, *flags: str) -> dict[str, Any]:
        command = [
            *(self.options.binary, "bench", workload, "--metrics-port=0", "--username=admin"),
            f"--hosts={self.servers[self.client_index % len(self.servers)]}",
            f"--password-file={self.options.password_file}",
            *(f"--{flag}" for flag in self.options.bench_flags),
            *flags,
        ]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            print(f"bench exited with status {result.returncode}: {result.stderr[-300:]}")
        return {
            "status": result.returncode,
            "output": [json.loads(line) for line in result.stdout.splitlines()],
            "log": result.stderr.splitlines()[-LOGGED_LINE_COUNT:],
        }

    def wait_for_metrics(self, is_expected: Callable[[dict[str, float]], bool]) -> dict[str, Any]:
        """A client polls one of the servers."""
        address = self.address or self.servers[self.client_index % len(self.servers)]
        deadline = time.time() + self.options.timeout
        while time.time() < deadline:
            if (metrics := fetch_metrics(address, HTTP_PORT)) and is_expected(metrics):
                return {"has_timed_out": False}
            time.sleep(0.25)
        print(f"{self.options.phase} exceeded --timeout={self.options.timeout}")
        return {"has_timed_out": True}

    def run_form_phase(self) -> dict[str, Any]:
        self.start_process("sampler", [*sys.orig_argv, "--run-sampler"])
        if self.options.profile:
            self.start_process("perf", sampler.make_profile_command(self.directory / "perf.data"))
        if self.address:
            self.start_server()
            found_cluster(
                self.options.binary, self.address, self.servers, self.options.password_file
            )
        return self.wait_for_metrics(
            lambda metrics: metrics.get("widecore_nodes_serving") == len(self.servers)
        )

    def run_load_phase(self) -> dict[str, Any]:
        if self.address:
            return {}
        part = ("--load-part", str(self.client_index), str(self.options.client_count))
        return self.run_benchmark("bid-lookup", f"--users={self.options.users}", *part)

    def run_settle_phase(self) -> dict[str, Any]:
        if self.client_index == 0:
            flags = ("--users=1", "--rate=1", "--duration=1", "--timeline")
            return self.run_benchmark("bid-ranking", *flags, "--candidate-write-rate=0")
        if not self.address:
            return {}
        # The backlog ratio is the sum over the node's cores.
        core_count = int(dict(item.split("=") for item in self.options.settings)["cores"])
        return self.wait_for_metrics(
            lambda metrics: (
                metrics["widecore_catch_up_pending_records"] == 0
                and metrics["widecore_compaction_backlog_ratio"] <= core_count
            )
        )

    def list_extra_traffic(self, steps: list[Step], base_rate: int) -> Iterator[dict[str, Any]]:
        for step in steps:
            period = {
                "start_second": step.start_time - steps[0].start_time,
                "duration_seconds": step.seconds,
            }
            if step.rate > base_rate:
                rate = (step.rate - base_rate) / self.options.client_count
                yield {"name": f"extra-{step.name}", "rate": rate, **period}
            if step.viral_rate:
                yield {
                    "name": f"viral-{step.name}",
                    "rate": step.viral_rate / self.options.client_count,
                    "user": VIRAL_USER,
                    "write_fraction": VIRAL_WRITE_RATE / step.viral_rate,
                    **period,
                }

    def run_measure_phase(self) -> dict[str, Any]:
        steps = list(parse_steps(self.options.steps, self.options.start_time))
        result = {"steps": list(map(asdict, steps))}
        if self.address:
            for step in steps if self.address == self.servers[-1] else ():
                sleep_until(step.start_time)
                if step.name == "kill":
                    self.stop_process("widecore")
                elif step.name == "restart":
                    self.start_server()
            sleep_until(steps[-1].start_time + steps[-1].seconds + sampler.INTERVAL_S)
            return result
        base_rate = min(step.rate for step in steps)
        return result | self.run_benchmark(
            self.options.workload,
            *("--timeline", f"--start-time={self.options.start_time}"),
            f"--users={self.options.users}",
            f"--rate={base_rate / self.options.client_count}",
            f"--duration={sum(step.seconds for step in steps)}",
            f"--candidate-write-rate={CANDIDATE_WRITE_RATE / self.options.client_count}",
            *(
                f"--extra-traffic={json.dumps(traffic)}"
                for traffic in self.list_extra_traffic(steps, base_rate)
            ),
        )

    def summarize_server_log(self) -> dict[str, Any]:
        lines = (self.directory / "widecore.log").read_text().splitlines()
        slow_lines = [line for line in lines if " slow read: " in line]
        events = [line[:300] for line in lines if not re.search(r" (slow|late) \w+: ", line)]
        return {
            "message_counts": Counter(re.sub(r"\d+", "N", line[28:])[:70] for line in events),
            "events": [line for line in events if " stall: " not in line][-LOGGED_LINE_COUNT:],
            "stalls": [line for line in events if " stall: " in line][-20:],
            "slow_reads": [line.partition(" table=")[0] for line in slow_lines[::20]],
        }

    def write_results(self) -> None:
        cpu_information = Path("/proc/cpuinfo").read_text()
        results = {
            "index": self.options.index,
            "address": self.address,
            "cpu_count": os.cpu_count(),
            "cpu_model": re.findall(r"(?:model name|cpu family)\s*: (.*)", cpu_information)[:2],
            "phases": list(
                map(json.loads, (self.directory / "phases.json").read_text().splitlines())
            ),
            "samples": sampler.load_sample_columns(self.directory / "samples.json"),
            "log": self.summarize_server_log() if self.address else {},
        }
        if self.options.profile:
            self.stop_process("perf", signal.SIGINT)
            results["profile"] = sampler.summarize_profile(self.directory / "perf.data")
        path = self.options.output_directory / f"machine{self.options.index}.json.xz"
        path.write_bytes(lzma.compress(json.dumps(results).encode()))

    def run_phase(self) -> None:
        if self.options.run_sampler:
            sampler.record_samples(self.directory / "samples.json", self.address, self.servers)
        elif self.options.phase == "collect":
            self.write_results()
        elif self.options.phase == "stop":
            for name in ("widecore", "sampler", "perf"):
                self.stop_process(name)
        else:
            record = {"name": self.options.phase, "start_time": time.time()}
            record |= getattr(self, f"run_{self.options.phase}_phase")()
            with (self.directory / "phases.json").open("a") as output:
                print(json.dumps(record | {"end_time": time.time()}), file=output)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("phase", choices=("form", "load", "settle", "measure", "collect", "stop"))
    parser.add_argument("--binary", default="build/release/bin/widecore")
    parser.add_argument("--servers", nargs="+", required=True, help="addresses")
    parser.add_argument("--client-count", type=int, required=True)
    parser.add_argument("--index", type=int, required=True)
    parser.add_argument("--users", type=int, required=True, help="in the whole cluster")
    parser.add_argument("--settings", nargs="+", required=True, help="SETTING=VALUE, with cores")
    parser.add_argument("--bench-flags", nargs="+", default=[], help="each without its dashes")
    parser.add_argument("--directory", type=Path, required=True, help="for the data and the logs")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--password-file", required=True, help="also the cluster secret")
    parser.add_argument("--profile", action="store_true", help="run perf from form to collect")
    parser.add_argument("--timeout", type=int, default=300, help="seconds, for form and settle")
    parser.add_argument("--workload", choices=("bid-lookup", "bid-ranking"), default="bid-lookup")
    parser.add_argument(
        "--steps",
        nargs="+",
        help="each is NAME:SECONDS:RATE[:VIRAL_KEY_RATE], with the rates of the whole cluster; the "
        "steps named kill and restart do that to the last server",
    )
    parser.add_argument("--start-time", type=int, help="Unix time, equal on all machines")
    parser.add_argument("--run-sampler", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


if __name__ == "__main__":
    Machine(parse_options()).run_phase()
