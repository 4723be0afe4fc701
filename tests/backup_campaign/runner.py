"""Each round takes one backup under load and faults, restores it elsewhere, and checks it."""

import random
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from backup_campaign import model
from backup_campaign.locations import DirectoryLocation, Location, S3Location
from backup_campaign.model import ALIAS, COUNTER_TABLE, KEYSPACE, PLAIN_TABLES, Content, Row
from backup_campaign.refresh import generate_refresh_steps
from faults.history import Outcome
from faults.injection import block_links, list_links_between
from feature_campaign.injector import Injector, wait_until_ready
from feature_campaign.procedures import RETRY_TIMEOUT_S, repeat_request, repeat_statement
from feature_campaign.recording import Client, Request
from harness.cluster import BINARY, ClusterOptions, LocalCluster, Node, run_cluster, wait_until
from harness.s3_mock import run_s3_mock

# Methods of NodeFaults.
FAULT_NAMES = ("kill_node", "reboot_node", "pause_node", "isolate_node", "cut_datacenter_link")
BACKUP_NAMES = ("monday", "tuesday")
CLIENTS_PER_NODE = 2
COMMAND_TIMEOUT_S = 240
# A command without a client can finish, and its repetition then says so.
COMPLETION_TEXT = "is complete"


@dataclass(frozen=True)
class Settings:
    seed: int
    uses_s3: bool
    datacenter_count: int
    round_count: int
    fault_names: Sequence[str] = FAULT_NAMES
    max_fault_duration_s: float = 15


class NodeFaults(Injector):
    def cut_datacenter_link(self, nodes: list[Node], duration_s: float) -> None:
        """With one datacenter, it cuts off the node with an even number."""
        halves = [[node for node in nodes if node.number % 2 == parity] for parity in (0, 1)]
        with block_links(list_links_between(*halves)):
            time.sleep(duration_s)


def create_keyspace(cluster: LocalCluster) -> None:
    replication = "{'class': 'NetworkTopologyStrategy', 'replication_factor': 3}"
    text = f"CREATE KEYSPACE IF NOT EXISTS {KEYSPACE} WITH replication = {replication}"
    repeat_statement(cluster, text)


def read_content(cluster: LocalCluster) -> Content:
    content = Content({}, {})
    for table in (*PLAIN_TABLES, ALIAS, COUNTER_TABLE):
        total = ", total" if table == COUNTER_TABLE else ""
        read = Request(f"SELECT key, item, value{total} FROM {KEYSPACE}.{table}", "ALL")
        for key, item, value, *totals in repeat_request(cluster, read).rows:
            if item is not None:
                content.values[Row(table, key, item)] = value
            if totals:
                content.totals[key] = totals[0] or 0
    return content


class Campaign:
    def __init__(
        self, settings: Settings, source: LocalCluster, target: LocalCluster, location: Location
    ) -> None:
        self.model = model.Model()
        self.violations: list[str] = []
        self.event_counts: Counter[str] = Counter()
        self._settings, self._source, self._target = settings, source, target
        self._location, self._random = location, random.Random(settings.seed)
        self._stop_event, self._load_event = threading.Event(), threading.Event()
        self._step_start_time = time.monotonic()
        create_keyspace(source)
        for table in (*PLAIN_TABLES, COUNTER_TABLE):
            columns = model.COUNTER_COLUMNS if table == COUNTER_TABLE else model.COLUMNS
            repeat_statement(source, f"CREATE TABLE IF NOT EXISTS {KEYSPACE}.{table} {columns}")
        self._refresh_steps = generate_refresh_steps(source)
        next(self._refresh_steps)
        wait_until_ready(source)

    def run_rounds(self) -> None:
        nodes = self._source.nodes * CLIENTS_PER_NODE
        with ThreadPoolExecutor(len(nodes)) as executor:
            clients = [executor.submit(self._run_client, *entry) for entry in enumerate(nodes)]
            try:
                for index in range(self._settings.round_count):
                    self._run_round(index)
            finally:
                self._stop_event.set()
        for client in clients:
            client.result()

    def _run_client(self, index: int, node: Node) -> None:
        generator = random.Random(f"{self._settings.seed} {index}")
        own_writes: list[model.Write] = []
        with closing(Client(node.address)) as client:
            while not self._stop_event.is_set():
                if self._load_event.wait(0.1):
                    request = client.send_request(self.model.draw_request(generator, own_writes))
                    # The rate falls, so that a slow step does not enlarge all later backups.
                    period_s = 0.01 * (1 + time.monotonic() - self._step_start_time)
                    time.sleep(period_s if request.outcome == Outcome.OK else 0.1)

    def _run_round(self, index: int) -> None:
        name = BACKUP_NAMES[index % len(BACKUP_NAMES)]
        self._step_start_time = time.monotonic()
        self._load_event.set()
        for _ in range(self._random.randint(1, 2)):
            definition = next(self._refresh_steps)
        print(f"round {index}: backup {name}, with the alias for {definition}")
        if index >= len(BACKUP_NAMES):
            self._location.delete_backup(name, is_interrupted=self._random.random() < 0.5)
            self.event_counts["reused name"] += 1
        if self._random.random() < 0.5:
            for node in self._source.nodes:  # Flushed tables get more segments.
                node.run_admin_command("flush")
        backup = self._repeat_command(
            self._source,
            "create",
            f"--name={name}",
            f"--segment-bytes={4096 + 4 * len(self.model.writes)}",
        )

        repeat_statement(self._target, f"DROP KEYSPACE IF EXISTS {KEYSPACE}")
        create_keyspace(self._target)
        flags = self._random.choice([[], [f"--name={name}"]])
        self._repeat_command(self._target, "restore", *flags)
        self._check_target(f"round {index}", backup)
        # A switch of the restored alias must be refused, or lose nothing.
        read_table, *written_tables = definition.split(" ALSO WRITE ")
        for table in written_tables:
            switch = f"ALTER ALIAS {KEYSPACE}.{ALIAS} FOR {table} ALSO WRITE {read_table}"
            with closing(Client(self._target.nodes[0].address)) as client:
                client.send_request(Request(switch))
            self._check_target(f"round {index}, after a switch", backup)

    def _check_target(self, description: str, backup: Request) -> None:
        content = read_content(self._target)
        self.event_counts["checked row"] += len(content.values)
        for violation in self.model.list_violations(content, backup):
            self.violations.append(f"{violation} ({description})")

    def _repeat_command(self, cluster: LocalCluster, *arguments: str) -> Request:
        """Runs commands until one succeeds, the first of them beside faults. Returns their span."""
        generator = random.Random(self._random.random())
        fault_name = generator.choice(self._settings.fault_names)
        nodes = generator.sample(cluster.nodes, len(cluster.nodes))
        duration_s = min(generator.choice([0.3, 1, 3, 6, 15]), self._settings.max_fault_duration_s)
        fault: Callable[[list[Node], float], None] = getattr(NodeFaults(cluster, 0), fault_name)
        # A negative delay lets a backlog grow before the command.
        fault_delay_s = generator.choice([-duration_s + 0.1, -0.2, 0.05, 0.1, 0.3, 0.6])
        print(f"  {fault_name} {nodes[0].number} for {duration_s} s, after {fault_delay_s:.2f} s")
        self.event_counts[fault_name] += 1

        def inject_fault() -> None:
            time.sleep(max(0, fault_delay_s))
            fault(nodes, duration_s)

        with ThreadPoolExecutor() as executor, self._location.inject_faults():
            injection = executor.submit(inject_fault)
            time.sleep(max(0, -fault_delay_s))
            self._step_start_time = time.monotonic()
            span = Request(start=self._step_start_time)
            commands = [
                partial(
                    self._run_command,
                    node,
                    arguments,
                    start_delay_s=generator.choice([0, 0, 0.02, 0.2]),
                    timeout_s=generator.choice([0.1, 0.4, None, None, None]),
                )
                for node in generator.sample(cluster.nodes, generator.choice([1, 2, 2, 3]))
            ]
            self.event_counts["concurrent commands"] += len(commands) > 1
            is_complete = any(list(executor.map(lambda command: command(), commands)))
        injection.result()
        wait_until_ready(cluster)
        deadline = time.monotonic() + RETRY_TIMEOUT_S
        while not is_complete:
            assert time.monotonic() < deadline, f"{arguments} has failed for {RETRY_TIMEOUT_S} s"
            self.event_counts["repeated command"] += 1
            is_complete = self._run_command(generator.choice(cluster.nodes), arguments, 0.2)
        span.end = time.monotonic()
        self._load_event.clear()
        # A node refuses this while an interrupted command runs, which would disturb a later round.
        for node in cluster.nodes:
            verify = partial(self._run_command, node, ["verify"], start_delay_s=0)
            wait_until(verify, f"node {node.number} has verified the backup", RETRY_TIMEOUT_S, 0.5)
        return span

    def _run_command(
        self,
        node: Node,
        arguments: Sequence[str],
        start_delay_s: float,
        timeout_s: float | None = None,
    ) -> bool:
        """Returns whether it has reported completion. After `timeout_s`, its client is killed."""
        time.sleep(start_delay_s)
        command = [str(BINARY), "backup", f"--host={node.address}", *arguments]
        try:
            result = subprocess.run(
                [*command, f"--location={self._location.url}"],
                capture_output=True,
                text=True,
                timeout=timeout_s or COMMAND_TIMEOUT_S,
                check=False,
            )
        except subprocess.TimeoutExpired:
            assert timeout_s is not None, f"{command} has not ended in {COMMAND_TIMEOUT_S} s"
            self.event_counts["interrupted command"] += 1
            return False
        output = (result.stdout or result.stderr).strip().splitlines()[-1:]
        print(f"  {arguments[0]} on node {node.number}: {result.returncode} {output}")
        return result.returncode == 0 or COMPLETION_TEXT in result.stderr


@contextmanager
def open_campaign(directory: Path, settings: Settings) -> Iterator[Campaign]:
    """Starts the servers. The process must be in private namespaces."""
    with run_s3_mock() as server:
        node_settings = {"s3_config_file": server.write_config_file(directory / "s3")}
        location: Location = (
            S3Location(server, settings.seed)
            if settings.uses_s3
            else DirectoryLocation(directory / "backups")
        )
        count = settings.datacenter_count
        source_options = ClusterOptions(3 * count, 1, "128M", node_settings, count)
        with (
            run_cluster(directory / "source", source_options) as source,
            run_cluster(
                directory / "target", ClusterOptions(4, 1, "128M", node_settings)
            ) as target,
        ):
            yield Campaign(settings, source, target, location)
