"""Random tables and statements for the tests of `widecore migrate`."""

import itertools
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path
from random import Random

from cassandra.cluster import Session
from cassandra.concurrent import execute_concurrent

from harness.cluster import BINARY, run_widecore, select_rows

CLUSTERING_VALUES = range(3)
TTL_TOLERANCE_S = 3


def create_events_table(session: Session, list_type: str = "list<int>") -> None:
    session.execute('CREATE TYPE "Point" (x int, "Y" text)')
    session.execute(
        "CREATE TABLE events (p int, q text, a smallint, b int, c int, s text STATIC,"
        f' tags set<int> STATIC, "Value" blob, n int, m map<text, int>, l {list_type}, u "Point",'
        ' f frozen<map<int, "Point">>, v vector<float, 2>, PRIMARY KEY ((p, q), a, b, c))'
        " WITH CLUSTERING ORDER BY (a DESC, b ASC, c DESC) AND default_time_to_live = 90000"
    )


def generate_statement(random: Random, partition_count: int, timestamp: int, ttl: int) -> str:
    """Returns a write of any kind of cell, row marker or tombstone, except a list element."""
    p, n = random.randrange(partition_count), random.randrange(4)
    a, b, c = random.choices(CLUSTERING_VALUES, k=3)
    partition = f"p = {p} AND q = 'q'"
    row = f"{partition} AND a = {a} AND b = {b} AND c = {c}"
    using = f"USING TIMESTAMP {timestamp} AND TTL {ttl}"
    update = f"UPDATE events {using} SET"
    deletion = f"FROM events USING TIMESTAMP {timestamp} WHERE"
    operator = random.choice(["<", "<=", ">", ">="])
    key = f"{p}, 'q', {a}, {b}, {c}"
    writes = [
        f'INSERT INTO events (p, q, a, b, c, "Value", n, m, l, u, f, v) VALUES ({key},'
        f" 0x{'ab' * n}, {n}, {{'0': {n}, '1': 2}}, [{n}, 1, {n}], {{x: {n}}}, {{1: {{x: {n}}}}},"
        f" [{n}, 0.5]) {using}",
        f"INSERT INTO events (p, q, a, b, c) VALUES ({key}) {using}",
        f"{update} n = {n}, m['{n}'] = {n} WHERE {row}",
        f"{update} u.\"Y\" = '{n}' WHERE {row}",
        f"{update} s = '{n}', tags = tags + {{{n}}} WHERE {partition}",
    ]
    deletions = [
        f"{update} tags = tags - {{{n}}} WHERE {partition}",
        f"DELETE {random.choice(['s', 'tags'])} {deletion} {partition}",
        f"DELETE n, m['{n}'], u.\"Y\" {deletion} {row}",
        f"DELETE m, l, u {deletion} {row}",
        f"DELETE {deletion} {row}",
        f"DELETE {deletion} {partition} AND a = {a}",
        f"DELETE {deletion} {partition} AND a {operator} {a}",
        f"DELETE {deletion} {partition} AND a = {a} AND b {operator} {b}",
        f"DELETE {deletion} {partition} AND a = {a} AND b = {b} AND c {operator} {c}",
        f"DELETE {deletion} {partition} AND (a, b, c) {operator} ({a}, {b}, {c})",
        f"BEGIN BATCH DELETE {deletion} {partition} AND a < {a};"
        f" DELETE {deletion} {partition} AND a >= {a}; APPLY BATCH",
        f"DELETE {deletion} {partition}",
    ]
    return random.choice(writes if random.random() < 0.7 else deletions)


def execute_statements(session: Session, statements: Iterable[str]) -> None:
    execute_concurrent(session, [(statement, ()) for statement in statements], concurrency=20)


def generate_history(random: Random, partition_count: int, timestamps: Iterable[int]) -> list[str]:
    return [
        generate_statement(random, partition_count, timestamp, random.choice([0, 5000, 70000]))
        for timestamp in timestamps
    ]


def list_ttls(session: Session) -> list[int]:
    rows = select_rows(session, "SELECT ttl(n), ttl(s), ttl(m), ttl(l) FROM events")
    return [
        ttl or 0
        for value in itertools.chain.from_iterable(rows)
        for ttl in (value if isinstance(value, list) else [value])
    ]


def check_equal_events(
    source: Session, target: Session, min_row_count: int, max_list_decrease: int = 0
) -> None:
    """The timestamps of a list in `target` may be lower by up to `max_list_decrease`."""
    query = (
        'SELECT p, a, b, c, s, tags, "Value", n, m, l, u, toJson(f), v, writetime(s),'
        ' writetime(tags), writetime(n), writetime(m), writetime(u.x), writetime(u."Y"),'
        ' writetime(v), writetime("Value"), writetime(f), writetime(l) FROM events'
    )
    expected_rows, actual_rows = select_rows(source, query), select_rows(target, query)
    assert len(expected_rows) >= min_row_count
    assert [row[:-1] for row in actual_rows] == [row[:-1] for row in expected_rows]
    for expected_row, actual_row in zip(expected_rows, actual_rows, strict=True):
        if actual_row[-1] != expected_row[-1]:
            for timestamps in zip(expected_row[-1], actual_row[-1], strict=True):
                assert 0 <= timestamps[0] - timestamps[1] <= max_list_decrease
    start_time = time.monotonic()
    expected_ttls, actual_ttls = list_ttls(source), list_ttls(target)
    tolerance_s = TTL_TOLERANCE_S + time.monotonic() - start_time
    for expected, actual in zip(expected_ttls, actual_ttls, strict=True):
        assert abs(expected - actual) <= tolerance_s


def list_table_options(source: Session, target: Session, directory: Path) -> list[str]:
    return [
        f"--source-hosts={source.cluster.contact_points[0]}",
        f"--target-hosts={target.cluster.contact_points[0]}",
        f"--table={source.keyspace}.events",
        f"--target-table={target.keyspace}.events",
        f"--checkpoint={directory / 'checkpoint'}",
    ]


def run_interrupted_migration(*arguments: str) -> subprocess.CompletedProcess[str]:
    """Kills the command once it has made progress, and runs it again to its end.

    The result's stderr has the messages of both runs.
    """
    command = [str(BINARY), "migrate", *arguments, "--page-size=3"]
    with subprocess.Popen(
        [*command, "--max-rows-per-second=80"], stderr=subprocess.PIPE, text=True
    ) as process:
        assert process.stderr is not None
        messages = ""
        for progress in process.stderr:
            messages += progress
            if " s left" in progress or "error" in progress:
                break
        process.kill()
        messages += process.stderr.read()
    assert " s left" in progress
    result = run_widecore(*command[1:], "--max-rows-per-second=2000")
    resumed_percent = float(result.stderr.removeprefix("Resuming at ").partition("%")[0])
    assert resumed_percent >= float(progress.partition("%")[0])
    result.stderr = messages + result.stderr
    return result


def check_interrupted_copy(source: Session, target: Session, directory: Path) -> None:
    """Both sessions are in empty keyspaces."""
    partition_count = 200
    for session in (source, target):
        create_events_table(session)
    source.execute("ALTER TABLE events WITH default_time_to_live = 0")
    execute_statements(source, generate_history(Random(0), partition_count, range(1000, 3000)))
    options = list_table_options(source, target, directory)
    copy_arguments = ("copy", *options, "--source-is-read-only", "--row-markers=all")
    result = run_interrupted_migration(*copy_arguments)
    assert not (directory / "checkpoint").exists()
    has_lowered_lists = "with slightly lower timestamps" in result.stdout
    # The killed command is one earlier attempt, and each retry of either command is another.
    max_decrease = 1 + result.stderr.count("Retrying after token") if has_lowered_lists else 0
    check_equal_events(source, target, partition_count, max_decrease)
    flags = ["--ignore-timestamps"] if has_lowered_lists else []
    assert " 0 differ, 0 changed" in run_widecore("migrate", "compare", *options, *flags).stdout
    # The second copy restores the lowered timestamps.
    run_widecore("migrate", *copy_arguments)
    check_equal_events(source, target, min_row_count=partition_count)
    assert " 0 differ, 0 changed" in run_widecore("migrate", "compare", *options).stdout
