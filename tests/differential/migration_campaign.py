"""One seeded round of `widecore migrate` with a random table, history, hazard and fault.

If the command exits with 0, lookups by key must return the same in Cassandra and in widecore. If it
fails, there must be a hazard, and the target must be unchanged. `compare` takes no part.
"""

import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from random import Random
from typing import Any

from cassandra import DriverException
from cassandra.cluster import NoHostAvailable, Session
from cassandra.connection import ConnectionException
from cassandra.protocol import ErrorMessage

from differential.cassandra_migration import Migration
from harness.cluster import BINARY, LocalCluster, select_rows, wait_until
from harness.migration import TTL_TOLERANCE_S, execute_statements, list_table_options

MODES = ("import_under_dual_writes", "import_read_only", "copy_to_widecore", "copy_to_cassandra")
PARTITION_COUNT = 60
STATEMENT_COUNT = 900
VALUE_COUNT = 3  # Of each clustering column and collection key.
# Each type's literal, in which N stands for a number.
ATOMIC_TYPES = {
    "int": "N",
    "text": "'textN'",
    "varint": "-N00000000000000000000001",
    "blob": "0x00ff",
    "timestamp": "N000",
    "frozen<point>": "{x: N}",
    "frozen<tuple<int, text>>": "(N, 'a')",
    "frozen<list<int>>": "[N, 1]",
    "frozen<set<text>>": "{'z', 'N'}",
}
KEY_TYPES = [name for name, literal in ATOMIC_TYPES.items() if "N" in literal]


@dataclass(frozen=True)
class Column:
    name: str
    kind: str  # atomic, set, map, list or point
    element_type: str
    is_static: bool = False

    def format_definition(self) -> str:
        types = {"atomic": "{0}", "set": "set<{0}>", "map": "map<{0}, int>", "list": "list<{0}>"}
        column_type = types.get(self.kind, "point").format(self.element_type)
        return f"{self.name} {column_type}{' STATIC' if self.is_static else ''}"

    def format_element(self, number: int) -> str:
        return ATOMIC_TYPES[self.element_type].replace("N", str(number))

    def format_value(self, numbers: Sequence[int]) -> str:
        elements = [self.format_element(number) for number in numbers]
        return {
            "atomic": elements[0],
            "set": "{" + ", ".join(elements) + "}",
            "map": "{" + ", ".join(f"{element}: {len(numbers)}" for element in elements) + "}",
            "list": "[" + ", ".join(elements) + "]",
            "point": f"{{x: {numbers[0]}, y: 'y'}}",
        }[self.kind]

    def list_selectors(self) -> list[str]:
        return [f"{self.name}.x", f"{self.name}.y"] if self.kind == "point" else [self.name]


class Round:
    def __init__(self, migration: Migration, cluster: LocalCluster, seed: int) -> None:
        self.migration, self.cluster = migration, cluster
        self.random = random = Random(seed)
        self.mode = MODES[seed % len(MODES)]
        self.is_import = self.mode.startswith("import")
        self.source, self.target = migration.source, migration.target
        if self.mode == "copy_to_cassandra":
            self.source, self.target = self.target, self.source
        self.keys = [
            Column(f"k{index}", "atomic", random.choice(KEY_TYPES))
            for index in range(random.randint(1, 3))
        ]
        kinds = ["atomic", "atomic", "set", "map", "point"]
        kinds += ["list"] * 2 * (self.mode != "import_under_dual_writes")
        self.columns = [
            Column(
                f"v{index}",
                kind,
                random.choice(KEY_TYPES if kind != "atomic" else list(ATOMIC_TYPES)),
                is_static=len(self.keys) > 1 and index > 0 and random.random() < 0.25,
            )
            for index, kind in enumerate(kinds)
        ]
        self.hazard = None
        if seed // len(MODES) % 2 and self.mode != "copy_to_cassandra":
            hazards = ["future_timestamp", "large_varint", "further_key_field"]
            self.hazard = random.choice(hazards + ["exchanged_snapshots"] * self.is_import)
        self.fault = random.choice(["kill_command", "kill_node", "none"])
        self.first_timestamp = time.time_ns() // 1000 - 10**9
        self.write_delays_s = [0.0]

    @contextmanager
    def measure_write_delay(self) -> Iterator[None]:
        """Times a fault or a dual write. Either can postpone an expiry by its duration."""
        start_time = time.monotonic()
        yield
        self.write_delays_s.append(time.monotonic() - start_time)

    def create_tables(self) -> None:
        if self.hazard == "further_key_field":
            self.keys[0] = Column("k0", "atomic", "frozen<point>")
        definitions = ", ".join(column.format_definition() for column in self.keys + self.columns)
        options = "compaction = {'class': 'SizeTieredCompactionStrategy', 'enabled': 'false'}"
        if orders := [f"{key.name} {self.random.choice(['ASC', 'DESC'])}" for key in self.keys[1:]]:
            options += f" AND CLUSTERING ORDER BY ({', '.join(orders)})"
        for session in (self.source, self.target):
            has_field = self.hazard == "further_key_field" and session is self.target
            session.execute(f"CREATE TYPE point (x int, y text{', z int' if has_field else ''})")
            session.execute(
                f"CREATE TABLE events ({definitions}, big varint,"
                f" PRIMARY KEY ({', '.join(key.name for key in self.keys)})) WITH {options}"
            )

    def format_condition(self, numbers: Sequence[int]) -> str:
        return " AND ".join(
            f"{key.name} = {key.format_element(number)}"
            for key, number in zip(self.keys, numbers, strict=False)
        )

    def generate_key(self) -> list[int]:
        clustering = self.random.choices(range(VALUE_COUNT), k=len(self.keys) - 1)
        return [self.random.randrange(PARTITION_COUNT), *clustering]

    def generate_statement(self, timestamp: int | None, ttl: int, may_delete: bool = True) -> str:
        """Without `timestamp`, the statement is conditional."""
        random, key, column = self.random, self.generate_key(), self.random.choice(self.columns)
        name, numbers = column.name, random.sample(range(VALUE_COUNT), random.randint(1, 3))
        value = column.format_value(numbers)
        row = self.format_condition(key[:1] if column.is_static else key)
        if column.kind == "list" and not self.is_import:
            ttl = 0  # `copy` refuses a list with different TTLs.
        using = f"USING TTL {ttl}" + ("" if timestamp is None else f" AND TIMESTAMP {timestamp}")
        names = ", ".join(column.name for column in self.keys)
        literals = ", ".join(map(Column.format_element, self.keys, key))
        insert = f"INSERT INTO events ({names}, {name}) VALUES ({literals}, {value})"
        assignments = [f"{name} = {value}"]
        if column.kind in ("set", "map", "list"):
            assignments += [f"{name} = {name} + {value}"] * 2
        if column.kind == "list":
            assignments.append(f"{name} = {value} + {name}")
        if column.kind == "point":
            assignments.append(f"{name}.x = {numbers[0]}")
        update = f"UPDATE events {using} SET {random.choice(assignments)} WHERE {row}"
        if timestamp is None:
            return random.choice([f"{insert} IF NOT EXISTS {using}", f"{update} IF EXISTS"])
        if not may_delete or random.random() < 0.8:
            return random.choice([f"{insert} {using}", update])
        element = f"{name}[{column.format_element(numbers[0])}]"
        part = {"set": element, "map": element, "point": f"{name}.y"}.get(column.kind, name)
        prefix_size = random.randint(1, len(key))
        rows = self.format_condition(key[:prefix_size])
        if prefix_size < len(key) and random.random() < 0.7:
            bound = self.keys[prefix_size]
            operator = random.choice(["<", "<=", ">", ">="])
            rows += f" AND {bound.name} {operator} {bound.format_element(key[prefix_size])}"
        selector, condition = random.choice([(name, row), (part, row), ("", rows)])
        return f"DELETE {selector} FROM events USING TIMESTAMP {timestamp} WHERE {condition}"

    def generate_statements(self, timestamps: Sequence[int | None]) -> list[str]:
        return [
            self.generate_statement(timestamp, self.random.choice([0, 0, 1, 5000, 70000]))
            for timestamp in timestamps
        ]

    def write_history(self) -> None:
        """Half of the history reaches only one of Cassandra's replicas. Timestamps can be equal."""
        is_cassandra = self.source is self.migration.source
        for replication_factor in (1, 2):
            if is_cassandra:
                self.migration.set_source_replication_factor(replication_factor)
            offsets = self.random.choices(range(0, 3000, 10), k=STATEMENT_COUNT // 2)
            timestamps = [self.first_timestamp + offset for offset in offsets]
            execute_statements(self.source, self.generate_statements(timestamps))
            if self.hazard == "exchanged_snapshots":
                return
        if is_cassandra:
            for statement in self.generate_statements([None] * 30):
                self.source.execute(statement)
        row = self.format_condition(self.generate_key())
        if self.hazard == "future_timestamp":
            using = f"USING TIMESTAMP {time.time_ns()}"
            self.source.execute(f"UPDATE events {using} SET big = 1 WHERE {row}")
        if self.hazard == "large_varint":
            update = self.source.prepare(f"UPDATE events SET big = ? WHERE {row}")
            self.source.execute(update, [1 << 30_000])

    def prepare_import(self) -> tuple[list[str], list[str]]:
        """Returns the command's arguments, and the dual writes that run beside it."""
        has_dual_writes = self.mode == "import_under_dual_writes"
        timestamps = range(self.first_timestamp + 5, self.first_timestamp + 4000, 20)
        # The application repeats these with their timestamps and a longer TTL.
        expiring_writes = [
            self.generate_statement(timestamp + 10, ttl=1, may_delete=False)
            for timestamp in timestamps[::4]
        ]
        execute_statements(self.source, expiring_writes)
        snapshots = self.migration.take_snapshots()
        if self.hazard == "exchanged_snapshots":
            snapshots = dict(zip(snapshots, reversed(snapshots.values()), strict=True))
        arguments = self.migration.list_import_arguments(snapshots)
        if not has_dual_writes:
            return [*arguments, "--source-is-read-only"], []
        for statement in expiring_writes:
            with self.measure_write_delay():
                self.migration.execute_in_both(statement.replace("TTL 1 ", "TTL 9000 "))
        return arguments, [] if self.hazard else self.generate_statements(timestamps)

    def run_command(self, arguments: list[str]) -> tuple[int, str]:
        """Injects the fault after the first progress, and then repeats the command if it fails."""
        command = [str(BINARY), "migrate", *arguments, "--page-size=7"]
        if self.fault != "none":
            with subprocess.Popen(
                [*command, "--max-rows-per-second=50"], stderr=subprocess.PIPE, text=True
            ) as process:
                assert process.stderr is not None
                if any(" s left" in line for line in process.stderr):
                    if self.fault == "kill_command":
                        process.kill()
                    else:
                        with self.measure_write_delay():
                            self.cluster.nodes[-1].kill_process()
                            self.cluster.start_node(self.cluster.nodes[-1])
                            self.cluster.nodes[-1].wait_until_recovered()
                errors = process.stderr.read()
            if process.returncode == 0:
                return 0, errors
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        return result.returncode, result.stderr

    def look_up_partition(self, session: Session, number: int, function: str) -> list[Any]:
        selectors = [name for column in self.columns for name in column.list_selectors()]
        names = [key.name for key in self.keys[1:]]
        names += [f"{function}({name})" if function else name for name in [*selectors, "big"]]
        query = f"SELECT {', '.join(names)} FROM events WHERE {self.format_condition([number])}"
        return select_rows(session, query)

    def check_lookups(self) -> None:
        list_indexes = [
            index
            for index, column in enumerate(
                self.keys[1:] + [column for column in self.columns for _ in column.list_selectors()]
            )
            if column.kind == "list" and not self.is_import
        ]
        row_count = 0
        for number in range(PARTITION_COUNT):
            for function in ("", "writetime", "ttl"):
                start_time = time.monotonic()
                expected_rows = self.look_up_partition(self.source, number, function)
                actual_rows = self.look_up_partition(self.target, number, function)
                lookup_duration_s = time.monotonic() - start_time
                tolerance_s = TTL_TOLERANCE_S + max(self.write_delays_s) + lookup_duration_s
                context = (self.mode, number, function, expected_rows, actual_rows)
                assert len(expected_rows) == len(actual_rows), context
                for expected_row, actual_row in zip(expected_rows, actual_rows, strict=True):
                    for index, pair in enumerate(zip(expected_row, actual_row, strict=True)):
                        if function == "ttl" and index >= len(self.keys) - 1:
                            assert are_ttls_equal(pair[0], pair[1], tolerance_s), context
                        elif function == "writetime" and index in list_indexes and pair[0]:
                            # A repetition towards Cassandra lowers the greatest timestamp.
                            max_decrease = 5 if self.mode == "copy_to_cassandra" else 0
                            decreases = [max(pair[0]) - timestamp for timestamp in pair[1]]
                            assert 0 <= min(decreases) <= max(decreases) <= max_decrease, context
                        else:
                            assert pair[0] == pair[1], context
            row_count += len(expected_rows)
        assert row_count > PARTITION_COUNT / 2
        assert len(select_rows(self.target, "SELECT k0 FROM events")) == row_count

    def run_round(self) -> None:
        self.create_tables()
        self.write_history()
        dual_writes: list[str] = []
        if self.is_import:
            arguments, dual_writes = self.prepare_import()
        else:
            directory = self.migration.directory
            arguments = ["copy", *list_table_options(self.source, self.target, directory)]
            arguments += ["--source-is-read-only", "--row-markers=all", "--source-consistency=ALL"]
        wait_for_short_ttls()
        initial_rows = select_rows(self.target, "SELECT * FROM events")
        with ThreadPoolExecutor(1) as executor:
            command = executor.submit(self.run_command, arguments)
            for statement in dual_writes:
                with self.measure_write_delay():
                    self.source.execute(statement)
                    repeat_until_success(self.target.execute, statement)
            exit_status, errors = command.result()
        if exit_status == 0:
            wait_for_short_ttls()
            self.check_lookups()
        else:
            assert self.hazard is not None, errors
            assert select_rows(self.target, "SELECT * FROM events") == initial_rows


def wait_for_short_ttls() -> None:
    """Returns when every earlier write with the TTL 1 has expired."""
    expiry_time = int(time.time()) + 2
    wait_until(lambda: time.time() >= expiry_time, "the TTL 1 has ended")


def repeat_until_success(execute: Callable[[str], object], statement: str) -> None:
    def try_statement() -> bool:
        try:
            execute(statement)
        except (NoHostAvailable, DriverException, ConnectionException, ErrorMessage):
            return False
        return True

    wait_until(try_statement, "the dual write succeeds")


def are_ttls_equal(expected: Any, actual: Any, tolerance_s: float) -> bool:
    """Each is a TTL, None, or a list of those."""
    if isinstance(expected, list) and isinstance(actual, list) and len(expected) == len(actual):
        return all(map(are_ttls_equal, expected, actual, [tolerance_s] * len(expected)))
    if isinstance(expected, int) and isinstance(actual, int):
        return abs(expected - actual) <= tolerance_s
    return expected is None and actual is None
