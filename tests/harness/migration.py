"""A migration under dual writes, from any CQL server to widecore."""

import itertools
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from random import Random

from cassandra.cluster import Session
from cassandra.concurrent import execute_concurrent

from harness.cluster import BINARY, run_widecore, select_rows

PARTITION_COUNT = 400
SCHEMA = [
    'CREATE TYPE point (x int, "Y" text)',
    'CREATE TABLE events (p int, q text, c int, s text STATIC, tags set<int> STATIC, "Value" blob,'
    " n int, m map<text, int>, l list<int>, u point, f frozen<map<int, point>>, v vector<float, 2>,"
    " PRIMARY KEY ((p, q), c)) WITH CLUSTERING ORDER BY (c DESC) AND default_time_to_live = 90000",
]
QUERY = (
    'SELECT p, c, s, tags, "Value", n, m, l, u, toJson(f), v, writetime(s), writetime(tags),'
    " writetime(n), writetime(m), writetime(u.x), writetime(v) FROM events"
)


def generate_statement(random: Random, timestamp: int) -> str:
    p, c, n = random.randrange(PARTITION_COUNT), random.randrange(6), random.randrange(4)
    partition = f"p = {p} AND q = 'q'"
    row = f"{partition} AND c = {c}"
    using = f"USING TIMESTAMP {timestamp}"
    using_ttl = f"{using} AND TTL {random.choice([0, 5000, 70000])}"
    update = f"UPDATE events {using_ttl} SET"
    insert = (
        'INSERT INTO events (p, q, c, "Value", n, m, l, u, f, v) VALUES'
        f" ({p}, 'q', {c}, 0x{'ab' * n}, {n}, {{'a': {n}, 'b': 2}}, [{n}, 1, {n}], {{x: {n}}},"
        f" {{1: {{x: {n}}}}}, [{n}, 0.5]) {using_ttl}"
    )
    return random.choice(
        [insert] * 6
        + [
            f"{update} n = {n}, m['{n}'] = {n} WHERE {row}",
            f"{update} u.\"Y\" = '{n}' WHERE {row}",
            f"{update} s = '{n}', tags = tags + {{{n}}} WHERE {partition}",
            f"{update} tags = tags - {{{n}}} WHERE {partition}",
            f"DELETE n, m['a'], l FROM events {using} WHERE {row}",
            f"DELETE FROM events {using} WHERE {row}",
            f"DELETE FROM events {using} WHERE {partition} AND c > {c}",
            f"DELETE FROM events {using} WHERE {partition}",
        ]
    )


@contextmanager
def run_dual_writes(source: Session, target: Session) -> Iterator[None]:
    is_stopping = threading.Event()

    def write_until_stopped() -> int:
        random = Random(1)
        count = 0
        while not is_stopping.is_set():
            count += 1
            statement = generate_statement(random, time.time_ns() // 1000)
            source.execute(statement)
            target.execute(statement)
        return count

    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(write_until_stopped)
        try:
            yield
        finally:
            is_stopping.set()
        assert writer.result() > 0


def check_live_migration(source: Session, target: Session, directory: Path) -> None:
    """Both sessions are in empty keyspaces. The copy is killed once, and resumed."""
    for session, statement in itertools.product((source, target), SCHEMA):
        session.execute(statement)
    random = Random(0)
    execute_concurrent(source, [(generate_statement(random, 1000 + i), ()) for i in range(3000)])
    source.execute("INSERT INTO events (p, q, c) VALUES (-1, 'q', 0) USING TTL 0")
    checkpoint = directory / "checkpoint"
    options = [
        f"--source-hosts={source.cluster.contact_points[0]}",
        f"--target-hosts={target.cluster.contact_points[0]}",
        f"--table={source.keyspace}.events",
        f"--target-table={target.keyspace}.events",
        f"--checkpoint={checkpoint}",
        "--page-size=3",
    ]
    copy = ["migrate", "copy", *options, "--allow-lists", "--key-only-ttl=0"]
    with run_dual_writes(source, target):
        command = [str(BINARY), *copy, "--max-rows-per-second=20"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            assert process.stderr is not None
            progress = next(line for line in process.stderr if "s left" in line)
            process.kill()
        result = run_widecore(*copy, "--max-rows-per-second=500")
        resumed_percent = float(result.stderr.removeprefix("Resuming at ").partition("%")[0])
        assert resumed_percent >= float(progress.partition("%")[0])
        assert not checkpoint.exists()
        assert " 0 differ" in run_widecore("migrate", "compare", *options).stdout
    assert " 0 differ, 0 changed" in run_widecore("migrate", "compare", *options).stdout
    expected_rows = select_rows(source, QUERY)
    assert len(expected_rows) > PARTITION_COUNT
    assert select_rows(target, QUERY) == expected_rows
    ttl_query = "SELECT ttl(n), ttl(s) FROM events"
    for expected, actual in zip(
        *(select_rows(s, ttl_query) for s in (source, target)), strict=True
    ):
        assert [ttl and round(ttl, -3) for ttl in actual] == [
            ttl and round(ttl, -3) for ttl in expected
        ]
