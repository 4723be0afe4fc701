"""Runs all workloads, refreshes and backups during faults, and checks the recorded requests."""

import itertools
import random
import threading
import time
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass

from faults.history import Outcome
from feature_campaign import counter_batches, registers
from feature_campaign.counter_resets import ResetCounterWorkload
from feature_campaign.injector import Injector, wait_until_ready
from feature_campaign.logged_batches import LoggedBatchWorkload
from feature_campaign.procedures import (
    Refresher,
    draw_host,
    repeat_backup_command,
    repeat_request,
    repeat_statement,
)
from feature_campaign.recording import Client, Request, Workload
from harness.cluster import LocalCluster, Node, run_widecore

CLIENTS_PER_NODE_AND_WORKLOAD = 2
BATCH_REPLAY_TIMEOUT_S = 45
# Far less than LOAD_BACKDATING_S, below which a write would lose to the loaded rows.
MAX_BACKDATING_S = 20


@dataclass(frozen=True)
class Backup:
    name: str
    start: float
    end: float


class Campaign:
    def __init__(self, cluster: LocalCluster, table_options: str = "") -> None:
        # By table, "read" or "write", and outcome.
        self.request_counts: Counter[tuple[str, str, Outcome]] = Counter()
        self.backups: list[Backup] = []
        # It finds the alias's writes at local levels.
        read_level = "QUORUM" if cluster.options.datacenter_count == 1 else "EACH_QUORUM"
        self.alias = registers.RegisterWorkload(
            "refresh.current", MAX_BACKDATING_S, is_alias=True, read_level=read_level
        )
        self._cluster, self._stop_event = cluster, threading.Event()
        self.resets = ResetCounterWorkload("saved.resets", cluster.options.datacenter_count)
        self.restore_count = 0
        self._saved_workloads: list[Workload] = [
            registers.RegisterWorkload("saved.plain", MAX_BACKDATING_S),
            counter_batches.CounterWorkload("saved.counters"),
            counter_batches.WideCounterWorkload("saved.wide"),
            self.resets,
        ]
        self.batches = LoggedBatchWorkload(self.alias.table, read_level)
        self.workloads: list[Workload] = [self.alias, self.batches, *self._saved_workloads]
        (cluster.directory / "backups").mkdir()
        replication = "{'class': 'NetworkTopologyStrategy', 'replication_factor': 3}"
        for name in ("saved", "refresh"):
            text = f"CREATE KEYSPACE IF NOT EXISTS {name} WITH replication = {replication}"
            repeat_statement(cluster, text)
        for workload in self._saved_workloads:
            has_registers = isinstance(workload, registers.RegisterWorkload)
            columns = registers.COLUMNS if has_registers else counter_batches.COLUMNS
            text = f"CREATE TABLE IF NOT EXISTS {workload.table} {columns} {table_options}"
            repeat_statement(cluster, text)
        self._refresher = Refresher(cluster, self.alias, table_options)
        wait_until_ready(cluster)

    def run_faults(self, names: Iterable[str], seed: int, backup_interval_s: float) -> None:
        """`names` are methods of Injector."""
        injector = Injector(self._cluster, seed)
        clients = [
            (node, workload)
            for node in self._cluster.nodes * CLIENTS_PER_NODE_AND_WORKLOAD
            for workload in self.workloads
        ]
        with ThreadPoolExecutor(len(clients) + 3) as executor:
            tasks = [executor.submit(self._run_client, *client) for client in clients]
            tasks.append(executor.submit(self._refresher.refresh_until, self._stop_event))
            tasks.append(executor.submit(self._take_backups, backup_interval_s))
            tasks.append(executor.submit(self._restore_snapshots))
            try:
                for name in names:
                    injector.inject_fault(name)
                    if any(task.done() for task in tasks):
                        break
            finally:
                self._stop_event.set()
        for task in tasks:
            task.result()

    def list_violations(self) -> list[str]:
        """Checks the recorded reads and the final rows. It then restores and checks each backup."""
        violations = []
        self._wait_for_batch_replays()
        for workload in self.workloads:
            violations += list_violations("recorded", workload, workload.reads)
            violations += list_violations("final", workload, self._read_all_rows(workload))
        for backup in self.backups:
            for workload in self._saved_workloads:
                repeat_statement(self._cluster, f"TRUNCATE {workload.table}")
            for command in ("verify", "restore"):
                repeat_backup_command(self._cluster, command, f"--name={backup.name}")
            for workload in self._saved_workloads:
                reads = self._read_all_rows(workload)
                for read in reads:  # A backup promises as much as a read that lasts as long.
                    read.start, read.end = backup.start, backup.end
                violations += list_violations("restored", workload, reads)
        return violations

    def _wait_for_batch_replays(self) -> None:
        """Returns when no batch is partial, or after BATCH_REPLAY_TIMEOUT_S."""
        deadline = time.monotonic() + BATCH_REPLAY_TIMEOUT_S
        while time.monotonic() < deadline:
            if not list_violations("final", self.batches, self._read_all_rows(self.batches)):
                return
            time.sleep(1)

    def _read_all_rows(self, workload: Workload) -> list[Request]:
        return [repeat_request(self._cluster, read) for read in workload.list_full_reads()]

    def _run_client(self, node: Node, workload: Workload) -> None:
        max_delay_s = 0.004 * len(self._cluster.nodes)
        with closing(Client(node.address)) as client:
            while not self._stop_event.wait(random.uniform(0, max_delay_s)):
                is_write = random.random() < workload.write_fraction
                request = workload.draw_write() if is_write else workload.draw_read()
                outcome = client.send_request(request).outcome
                self.request_counts[workload.table, "write" if is_write else "read", outcome] += 1
                if outcome != Outcome.OK:
                    time.sleep(0.02)
                elif not is_write:
                    workload.reads.append(request)

    def _restore_snapshots(self) -> None:
        """Restores a counter table into itself, which must change no acknowledged increment."""
        for index in itertools.count():
            host, name = draw_host(self._cluster), f"--name=resets{index}"
            for command in ("snapshot", "restore", "delete-snapshot"):
                if self._stop_event.wait(random.uniform(0, 1)):
                    return
                flags = [f"--table={self.resets.table}"] if command == "snapshot" else []
                result = run_widecore("admin", "--host", host, command, name, *flags, check=False)
                self.restore_count += command == "restore" and result.returncode == 0

    def _take_backups(self, interval_s: float) -> None:
        while not self._stop_event.wait(interval_s):
            name, start = f"backup{len(self.backups)}", time.monotonic()
            flags = (f"--name={name}", "--keyspace=saved", "--segment-bytes=4096")
            repeat_backup_command(self._cluster, "create", *flags)
            self.backups.append(Backup(name, start, time.monotonic()))


def list_violations(source: str, workload: Workload, reads: list[Request]) -> list[str]:
    return [
        f"{source} read of {workload.table} at {read.level}: {problem}; "
        f"the read ran on {read.host} from {read.start:.3f} to {read.end:.3f}"
        for read in reads
        for problem in workload.list_problems(read)
    ]
