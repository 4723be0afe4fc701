"""Runs seeded random statements on widecore and on Cassandra, and compares the answers.

usage: PYTHONPATH=tests python -m differential.comparison WIDECORE CASSANDRA FIRST_SEED SEED_COUNT
"""

import sys
import time
import uuid
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import cache, partial
from random import Random

from differential.client import Answer, Request, WireClient
from differential.known_differences import INTERNAL_ERRORS, Difference, explain_difference
from differential.schemas import USER_TYPE_DEFINITION, Column, Table, Type, draw_type
from differential.statements import SHORT_TTL_S, StatementGenerator
from harness.cluster import run_widecore

STATEMENTS_PER_SEED = 1000
WORKER_COUNT = 6


@dataclass
class Report:
    # The number of statements by outcome: equal answers, or the reason for a known difference.
    outcomes: Counter[str] = field(default_factory=Counter)
    differences: list[str] = field(default_factory=list)

    def format_text(self) -> str:
        counts = [f"{count:8} {outcome}" for outcome, count in self.outcomes.most_common()]
        total = f"{self.outcomes.total():8} statements, {len(self.differences)} unexplained"
        return "\n".join([*self.differences, *counts, total])


@contextmanager
def open_keyspace(address: str) -> Iterator[WireClient]:
    """Connects, and uses a new keyspace with a replica on each node."""
    keyspace = f"differential_{uuid.uuid4().hex[:12]}"
    with WireClient(address) as client:
        node_count = 1 + len(client.execute_text("SELECT peer FROM system.peers"))
        client.execute_text(
            f"CREATE KEYSPACE {keyspace} WITH replication = "
            f"{{'class': 'SimpleStrategy', 'replication_factor': {node_count}}}"
        )
        client.execute_text(f"USE {keyspace}")
        yield client
        client.execute_text(f"DROP KEYSPACE {keyspace}")


class SeedRun:
    """One random table on both servers."""

    def __init__(self, seed: int, widecore: WireClient, cassandra: WireClient) -> None:
        self.report = Report()
        self._seed = seed
        self._random = Random(seed)
        self._widecore = widecore
        self._cassandra = cassandra
        self._table = Table("t", self._random)
        self._generator = StatementGenerator(self._table, self._random, cache(self._encode_literal))

    def run_statements(self) -> None:
        for text in (USER_TYPE_DEFINITION, self._table.format_definition()):
            self._execute_on_both(text)
        # The literals that Cassandra converts to bound values are selected from this row.
        self._cassandra.execute_text("CREATE TABLE unit (k int PRIMARY KEY)")
        self._cassandra.execute_text("INSERT INTO unit (k) VALUES (0)")
        events = [self._flush_storage] * 3 + [self._expire_cells, self._replace_column]
        event_indexes = self._random.sample(range(STATEMENTS_PER_SEED), len(events))
        events_by_index = dict(zip(event_indexes, events, strict=True))
        for index in range(STATEMENTS_PER_SEED):
            events_by_index.get(index, lambda: None)()
            if self._random.random() < 0.55:
                self._compare_answers(self._generator.draw_query())
            else:
                self._compare_write(self._generator.draw_write())

    def _encode_literal(self, type_: Type, literal: str) -> bytes | None:
        frozen_type = Type(type_.name, type_.parameters, bool(type_.parameters))
        request = Request(f"SELECT ({frozen_type}){literal} FROM unit")
        # Cassandra fails on some literals with equal keys; those become null.
        return next((row[0] for row in self._cassandra.execute_request(request).rows), None)

    def _execute_on_both(self, text: str) -> None:
        self._cassandra.execute_text(text)
        self._widecore.execute_text(text)

    def _flush_storage(self) -> None:
        address = self._widecore.socket.getpeername()[0]
        run_widecore("admin", "--host", address, self._random.choice(["flush", "flush", "compact"]))

    def _expire_cells(self) -> None:
        for _ in range(10):
            request = self._generator.draw_write(uses_short_ttl=True)
            # A list operation would read cells that are about to expire.
            if not any(column.type.name == "list" for column in self._table.get_columns()):
                self._compare_write(request)
        time.sleep(SHORT_TTL_S + 0.1)

    def _replace_column(self) -> None:
        column = Column("added", draw_type(self._random, is_key=False))
        self._execute_on_both(f"ALTER TABLE t ADD {column.name} {column.type}")
        self._table.regular.append(column)
        # Cassandra cannot drop a non-frozen column of a user type.
        if str(self._table.regular[0].type) != "point":
            self._execute_on_both(f"ALTER TABLE t DROP {self._table.regular.pop(0).name}")

    def _compare_write(self, request: Request) -> None:
        if not self._compare_answers(request):
            self._execute_on_both("TRUNCATE t")

    def _compare_answers(self, request: Request) -> bool:
        """Returns whether both servers executed the request, or neither."""
        expected = self._cassandra.execute_request(request)
        actual = self._widecore.execute_request(request)
        if actual == expected:
            outcome: str | None = describe_agreement(actual)
        else:
            outcome = explain_difference(
                Difference(request, expected, actual, self._table, self._cassandra, self._widecore)
            )
        self.report.outcomes[outcome or "unexplained"] += 1
        if outcome is None:
            self.report.differences.append(
                f"seed {self._seed}: {self._table.format_definition()}\n  {request}\n"
                f"  Cassandra: {format_answer(expected)}\n  widecore:  {format_answer(actual)}"
            )
        if expected.error_code in INTERNAL_ERRORS and request.text.startswith("BEGIN"):
            return False  # Cassandra may have applied a part of the batch.
        return (expected.error_code is None) == (actual.error_code is None)


def describe_agreement(answer: Answer) -> str:
    if answer.error_code is not None:
        return "equal error codes"
    return "equal rows" if answer.rows else "equal results without rows"


def format_answer(answer: Answer) -> str:
    return f"{answer.format_text():.600} {answer.message} {answer.markers} {answer.routing_indexes}"


def run_seed(widecore_address: str, cassandra_address: str, seed: int) -> Report:
    with open_keyspace(widecore_address) as widecore, open_keyspace(cassandra_address) as cassandra:
        run = SeedRun(seed, widecore, cassandra)
        run.run_statements()
        return run.report


def run_seeds(widecore_address: str, cassandra_address: str, seeds: range) -> Report:
    total = Report()
    with ProcessPoolExecutor(WORKER_COUNT) as executor:
        for report in executor.map(partial(run_seed, widecore_address, cassandra_address), seeds):
            total.outcomes += report.outcomes
            total.differences += report.differences
    return total


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    first_seed, seed_count = map(int, sys.argv[3:])
    result = run_seeds(sys.argv[1], sys.argv[2], range(first_seed, first_seed + seed_count))
    print(result.format_text())
    sys.exit(1 if result.differences else 0)
