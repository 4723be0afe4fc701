"""The steps of an operator or a batch job, each of which is repeated until it succeeds."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial

from faults.history import Outcome
from feature_campaign.recording import Client, Request
from feature_campaign.registers import COLUMNS, VERSION_KEY, RegisterWorkload, Switch
from harness.cluster import LocalCluster, run_widecore, wait_until

RETRY_TIMEOUT_S = 180
LOAD_BACKDATING_S = 3600


def draw_host(cluster: LocalCluster) -> str:
    return random.choice(cluster.nodes).address


def repeat_request(cluster: LocalCluster, request: Request) -> Request:
    deadline = time.monotonic() + RETRY_TIMEOUT_S
    while True:
        with closing(Client(draw_host(cluster))) as client:
            if client.send_request(request).outcome == Outcome.OK:
                return request
        assert time.monotonic() < deadline, f"{request} has failed for {RETRY_TIMEOUT_S} s"
        time.sleep(0.05)


def repeat_statement(cluster: LocalCluster, text: str) -> Request:
    return repeat_request(cluster, Request(text))


def repeat_backup_command(cluster: LocalCluster, *arguments: str) -> None:
    def try_command() -> bool:
        location = f"--location=file://{cluster.directory}/backups"
        command = ("backup", "--host", draw_host(cluster), *arguments, location)
        result = run_widecore(*command, check=False)
        if result.returncode != 0:
            print(f"  repeating {command} after: {result.stderr.strip()}")
            time.sleep(1)
        return result.returncode == 0

    wait_until(try_command, f"backup {arguments} succeeds", RETRY_TIMEOUT_S)


class Refresher:
    """Follows docs/manual/refresh.md for the alias refresh.current."""

    def __init__(self, cluster: LocalCluster, workload: RegisterWorkload, options: str) -> None:
        self._cluster, self._workload, self._table_options = cluster, workload, options
        self._create_table(0)
        self._load_table(0, [], time.time_ns() // 1000)
        repeat_statement(cluster, "CREATE ALIAS IF NOT EXISTS refresh.current FOR version0")

    def refresh_until(self, stop_event: threading.Event) -> None:
        for old, new in itertools.pairwise(itertools.count()):
            if stop_event.wait(3):
                return
            load_timestamp = int((time.time() - LOAD_BACKDATING_S) * 1e6)
            self._create_table(new)
            self._alter_alias(old, new)
            select = f"SELECT key, item, value FROM refresh.version{old}"
            rows = repeat_request(self._cluster, Request(select, "LOCAL_QUORUM")).rows
            stop_event.wait(random.choice([0, 2]))
            self._load_table(new, [row for row in rows if row[0] != VERSION_KEY], load_timestamp)
            if random.random() < 0.5:
                command = ("prepare-switch", f"--table=refresh.version{new}")
                run_widecore("admin", "--host", draw_host(self._cluster), *command, check=False)
            for versions in [(new, old), *[(old, new), (new, old)] * random.randrange(2)]:
                self._alter_alias(*versions)
                stop_event.wait(random.choice([0, 0.5, 3]))
            self._alter_alias(new, None)
            repeat_statement(self._cluster, f"DROP TABLE IF EXISTS refresh.version{old}")

    def _create_table(self, version: int) -> None:
        definition = f"refresh.version{version} {COLUMNS} {self._table_options}"
        repeat_statement(self._cluster, f"CREATE TABLE IF NOT EXISTS {definition}")

    def _load_table(self, version: int, rows: list[tuple[int, ...]], timestamp: int) -> None:
        """An INSERT would add row markers, which the workload's deletions of cells leave."""
        update, batches = f"UPDATE refresh.version{version} USING TIMESTAMP {timestamp}", []
        rows = [*rows, (VERSION_KEY, 0, version)]
        for key, partition in itertools.groupby(rows, lambda row: row[0]):
            statements = " ".join(
                f"{update} SET value = {value} WHERE key = {key} AND item = {item};"
                for _, item, value in partition
            )
            batches.append(f"BEGIN UNLOGGED BATCH {statements} APPLY BATCH")
        with ThreadPoolExecutor(32) as executor:
            list(executor.map(partial(repeat_statement, self._cluster), batches))

    def _alter_alias(self, read_version: int, other_version: int | None) -> None:
        switch = Switch(read_version, time.monotonic())
        self._workload.switches.append(switch)
        suffix = "" if other_version is None else f" ALSO WRITE version{other_version}"
        text = f"ALTER ALIAS refresh.current FOR version{read_version}{suffix}"
        switch.end = repeat_statement(self._cluster, text).end
        print(f"{switch.end:.3f}   {text}")
