"""`widecore migrate`, between two keyspaces. tests/differential has Cassandra as the source."""

import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from uuid import UUID, uuid4

import pytest
from cassandra import InvalidRequest
from cassandra.cluster import Session

from harness.cluster import (
    BINARY,
    ClusterOptions,
    LocalCluster,
    create_keyspace,
    run_widecore,
    select_rows,
    wait_until,
)
from harness.formats import replace_checksummed_bytes
from harness.frames import encode_bytes
from harness.migration import check_interrupted_copy, execute_statements, list_table_options
from harness.queries import SHORT_PURGE_MARGIN_S
from harness.rewriting_proxy import run_rewriting_proxy


def run_migrate(
    session: Session,
    command: str,
    directory: Path,
    *options: str,
    target: str = "new",
    row_markers: str = "all",
) -> subprocess.CompletedProcess[str]:
    if command == "copy":
        options += ("--source-is-read-only", f"--row-markers={row_markers}")
    host = session.cluster.contact_points[0]
    return run_widecore(
        *("migrate", command, "--source-hosts", host, "--target-hosts", host),
        f"--table={session.keyspace}.old",
        f"--target-table={session.keyspace}.{target}",
        f"--checkpoint={directory / 'checkpoint'}",
        *options,
        check=False,
    )


def create_tables(session: Session, columns: str, target_columns: str | None = None) -> None:
    session.execute(f"CREATE TABLE old (p int PRIMARY KEY, {columns})")
    session.execute(f"CREATE TABLE new (p int PRIMARY KEY, {target_columns or columns})")


def test_copy_resumes_after_a_kill(
    shared_cluster: LocalCluster, session: Session, tmp_path: Path
) -> None:
    target = shared_cluster.open_session()
    create_keyspace(target, "target")
    check_interrupted_copy(session, target, tmp_path)


def test_copy_starts_again_after_a_truncate_of_the_target(session: Session, tmp_path: Path) -> None:
    create_tables(session, "v text")
    for p in range(20):
        session.execute(f"INSERT INTO old (p, v) VALUES ({p}, '')")
    # The proxy makes a value invalid, which stops the copy in the last of the ranges.
    last_key = select_rows(session, "SELECT p FROM old")[-1][0]
    session.execute(f"UPDATE old SET v = 'last value' WHERE p = {last_key}")
    replacements = {b"last value": b"last\xffvalue"}
    with run_rewriting_proxy(session.cluster.contact_points[0], replacements) as port:
        options = ("--scans=1", f"--target-port={port}")
        errors = run_migrate(session, "copy", tmp_path, *options).stderr
        assert "resumes from" in errors and f'row {{"p": {last_key}}}' in errors
        assert "Resuming" in run_migrate(session, "copy", tmp_path, *options).stderr
    session.execute("TRUNCATE new")
    assert run_migrate(session, "copy", tmp_path).returncode == 0
    assert select_rows(session, "SELECT * FROM new") == select_rows(session, "SELECT * FROM old")


def test_resumption_notices_a_truncate_of_a_table_with_only_key_columns(
    session: Session, tmp_path: Path
) -> None:
    for table in ("old", "new"):
        session.execute(f"CREATE TABLE {table} (p int PRIMARY KEY)")
    for p in range(20):
        session.execute(f"INSERT INTO old (p) VALUES ({p})")
    assert run_migrate(session, "copy", tmp_path).returncode == 0
    # The second difference stops the comparison near the end of the ring.
    for (p,) in select_rows(session, "SELECT p FROM old")[-2:]:
        session.execute(f"DELETE FROM new WHERE p = {p}")
    options = ("--scans=1", "--max-differences=1")
    assert "resumes from" in run_migrate(session, "compare", tmp_path, *options).stderr
    assert "Resuming" in run_migrate(session, "compare", tmp_path, *options).stderr
    session.execute("TRUNCATE new")
    assert "Starting again" in run_migrate(session, "compare", tmp_path, *options).stderr


def test_compare_ignores_the_checkpoint_of_a_finished_run(session: Session, tmp_path: Path) -> None:
    create_tables(session, "v int")
    for p in range(2):
        session.execute(f"INSERT INTO old (p, v) VALUES ({p}, 0)")
    assert "resumes from" in run_migrate(session, "compare", tmp_path, "--max-differences=1").stderr
    # The file ends with the completed token of each range, and a checksum.
    last_tokens = [min((index + 1) * 2**56, 2**64 - 1) - 2**63 for index in range(256)]
    encoded_tokens = struct.pack("<256q", *last_tokens)
    checkpoint = tmp_path / "checkpoint"
    contents = checkpoint.read_bytes()
    offset = len(contents) - 4 - len(encoded_tokens)
    checkpoint.write_bytes(replace_checksummed_bytes(contents, offset, encoded_tokens))
    result = run_migrate(session, "compare", tmp_path)
    assert result.returncode == 1 and "Compared 2 rows: 2 differ" in result.stdout


def test_compare_reports_each_kind_of_difference(session: Session, tmp_path: Path) -> None:
    create_tables(session, "v int, m map<int, int>")
    insert = "INSERT INTO {} (p, v, m) VALUES ({}, 0, {{1: 1}}) USING TIMESTAMP 10 AND TTL 5000"
    for p in range(6):
        session.execute(insert.format("old", p))
    assert run_migrate(session, "copy", tmp_path).stdout.startswith("Copied 6 rows")
    session.execute("DELETE FROM new WHERE p = 1")
    session.execute("UPDATE new USING TIMESTAMP 10 AND TTL 5000 SET m[2] = 2 WHERE p = 2")
    session.execute("UPDATE new USING TIMESTAMP 11 AND TTL 5000 SET v = 0 WHERE p = 3")
    session.execute("UPDATE new USING TIMESTAMP 10 AND TTL 6000 SET v = 0 WHERE p = 4")
    session.execute(insert.format("new", 6))
    result = run_migrate(session, "compare", tmp_path, "--max-differences=2", "--scans=256")
    assert result.returncode == 1 and "more than --max-differences=2" in result.stderr
    assert "belongs to another command" in run_migrate(session, "copy", tmp_path).stderr
    for flag in (
        "--ignore-timestamps",
        "--ttl-tolerance=3600",
        "--source-consistency=ALL",
        "--target-consistency=LOCAL_ONE",
    ):
        assert "or flags" in run_migrate(session, "compare", tmp_path, flag).stderr
    result = run_migrate(session, "compare", tmp_path, "--scans=256")
    assert result.returncode == 1 and "Resuming" in result.stderr
    assert sorted(result.stdout.splitlines()[:-1]) == [
        '{"p": 1}: missing in the target',
        '{"p": 2}: different value of m',
        '{"p": 3}: different timestamp of v',
        '{"p": 4}: different TTL of v',
        '{"p": 6}: only in the target',
    ]


@pytest.mark.parametrize(
    ("target_using", "difference"),
    [("TIMESTAMP 1 AND TTL 0", "TTL"), ("TIMESTAMP 2 AND TTL 3600", "timestamp")],
)
def test_compare_checks_each_element_of_a_list(
    session: Session, tmp_path: Path, target_using: str, difference: str
) -> None:
    create_tables(session, "l list<int>")
    for table, using in (("old", "TIMESTAMP 1 AND TTL 3600"), ("new", target_using)):
        session.execute(f"UPDATE {table} USING {using} SET l += [1] WHERE p = 1")
        session.execute(f"UPDATE {table} USING TIMESTAMP 3 SET l += [2] WHERE p = 1")
    result = run_migrate(session, "compare", tmp_path)
    assert result.returncode == 1 and f'{{"p": 1}}: different {difference} of l' in result.stdout


def test_compare_prints_a_key_with_a_user_type(session: Session, tmp_path: Path) -> None:
    session.execute("CREATE TYPE point (x int, label text)")
    for table in ("old", "new"):
        session.execute(f"CREATE TABLE {table} (p frozen<list<frozen<point>>> PRIMARY KEY, v int)")
    session.execute("INSERT INTO old (p, v) VALUES ([{x: 1, label: 'a'}], 1)")
    result = run_migrate(session, "compare", tmp_path)
    assert result.returncode == 1 and '{"p": [{"x": 1, "label": "a"}]}' in result.stdout


def test_copy_names_every_unwritable_row_before_its_first_write(
    session: Session, tmp_path: Path
) -> None:
    create_tables(session, "v int")
    execute_statements(session, (f"UPDATE old SET v = 1 WHERE p = {p}" for p in range(100)))
    execute_statements(session, (f"INSERT INTO old (p) VALUES ({p})" for p in (-1, -2)))
    result = run_migrate(session, "copy", tmp_path, row_markers="none")
    assert result.returncode == 1 and select_rows(session, "SELECT * FROM new") == []
    assert 'row {"p": -1} has' in result.stderr and 'row {"p": -2} has' in result.stderr
    result = run_migrate(session, "copy", tmp_path, "--skip-unwritable", row_markers="none")
    assert result.returncode == 0 and result.stdout.count("Skipped data: row") == 2
    assert sorted(select_rows(session, "SELECT p FROM new")) == [(p,) for p in range(100)]


@pytest.mark.parametrize(
    ("column", "assignment"), [("l list<int>", "SET l = [1]"), ("v int", "AND TTL 9000 SET v = 1")]
)
def test_copy_holds_the_floor_of_a_target_with_a_short_grace_period(
    session: Session, tmp_path: Path, column: str, assignment: str
) -> None:
    create_tables(session, column)
    session.execute(f"UPDATE old USING TIMESTAMP 10 {assignment} WHERE p = 1")
    assert run_migrate(session, "copy", tmp_path, "--target-http-port=1").returncode == 0
    session.execute("TRUNCATE new")
    session.execute("ALTER TABLE new WITH gc_grace_seconds = 0")
    result = run_migrate(session, "copy", tmp_path, "--target-http-port=1")
    assert result.returncode == 1 and "or set gc_grace_seconds = 864000" in result.stderr
    assert select_rows(session, "SELECT * FROM new") == []
    assert run_migrate(session, "copy", tmp_path).returncode == 0


def test_copy_refuses_only_a_value_above_the_size_limit_of_the_target(
    session: Session, start_cluster: Callable[[ClusterOptions], LocalCluster], tmp_path: Path
) -> None:
    options = ClusterOptions(node_count=1, cores_per_node=1, settings={"max_frame_size": "64K"})
    target = start_cluster(options).open_session()
    create_keyspace(target, "ks", replication_factor=1)
    for side in (session, target):
        side.execute("CREATE TABLE events (p int, c int, v blob, PRIMARY KEY (p, c))")
    insert = session.prepare("INSERT INTO events (p, c, v) VALUES (0, ?, ?)")
    for c, size in enumerate((40_000, 40_000, 70_000)):
        session.execute(insert, (c, bytes(size)))
    copy = ("migrate", "copy", "--source-is-read-only", "--row-markers=all")
    table_options = list_table_options(session, target, tmp_path)
    result = run_widecore(*copy, *table_options, check=False)
    assert result.returncode == 1 and 'row {"p": 0, "c": 2} has 70000 bytes' in result.stderr
    assert select_rows(target, "SELECT c FROM events") == []
    session.execute("DELETE FROM events WHERE p = 0 AND c = 2")
    run_widecore(*copy, *table_options)
    assert select_rows(target, "SELECT c FROM events") == [(0,), (1,)]


def test_copy_skips_only_the_list_whose_elements_have_different_ttls(
    session: Session, tmp_path: Path
) -> None:
    create_tables(session, "v int, mixed list<int>, uniform list<int>")
    session.execute("INSERT INTO old (p, v, uniform) VALUES (1, 7, [8, 9])")
    for ttl in (9000, 5000):
        session.execute(f"UPDATE old USING TTL {ttl} SET mixed += [1] WHERE p = 1")
    result = run_migrate(session, "copy", tmp_path)
    assert result.returncode == 1 and select_rows(session, "SELECT * FROM new") == []
    result = run_migrate(session, "copy", tmp_path, "--skip-unwritable")
    assert select_rows(session, "SELECT p, v, mixed, uniform FROM new") == [(1, 7, None, [8, 9])]
    assert result.returncode == 0 and 'row {"p": 1} has in column mixed a list' in result.stdout


def test_copy_counts_the_cells_of_a_list_against_the_mutation_limit(
    start_cluster: Callable[[ClusterOptions], LocalCluster], tmp_path: Path
) -> None:
    options = ClusterOptions(1, 1, "256M", {"max_frame_size": "2M"})
    session = start_cluster(options).open_session()
    create_keyspace(session, "ks", replication_factor=1)
    create_tables(session, "v int, l list<int>")
    append = session.prepare("UPDATE old SET v = 7, l += ? WHERE p = ?")
    # Both lists fit a request, and the cells of both exceed its limit.
    for p, part_count in ((0, 10), (1, 17)):
        for _ in range(part_count):
            session.execute(append, ([1] * 10_000, p))
    result = run_migrate(session, "copy", tmp_path)
    assert result.returncode == 1 and 'row {"p": 1} has in column l a list' in result.stderr
    assert select_rows(session, "SELECT p FROM new") == []
    assert run_migrate(session, "copy", tmp_path, "--skip-unwritable").returncode == 0
    rows = select_rows(session, "SELECT p, v, l FROM new")
    assert sorted(rows) == [(0, 7, [1] * 100_000), (1, 7, None)]


def test_tombstones_of_copied_lists_raise_no_floor(
    start_cluster: Callable[[ClusterOptions], LocalCluster], tmp_path: Path
) -> None:
    settings = {"purge_margin_s": SHORT_PURGE_MARGIN_S}
    cluster = start_cluster(ClusterOptions(node_count=1, cores_per_node=1, settings=settings))
    [node], session = cluster.nodes, cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    create_tables(session, "l list<int>")
    session.execute("ALTER TABLE new WITH gc_grace_seconds = 0")
    for p in (1, 2):
        session.execute(f"INSERT INTO old (p, l) VALUES ({p}, [1]) USING TIMESTAMP {p * 10**9}")
    assert run_migrate(session, "copy", tmp_path).returncode == 0
    node.run_admin_command("flush")
    min_horizon = time.time() + 5
    wait_until(
        lambda: (
            0 < node.sum_metric("widecore_purge_horizon_age_seconds") < time.time() - min_horizon
        ),
        "the horizon has passed the tombstones",
    )
    result = run_migrate(session, "copy", tmp_path)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize(
    ("columns", "target_columns", "target", "message"),
    [
        ("v int", "v bigint", "new", "has no column v int; create the target from DESCRIBE"),
        ("v int", None, "absent", "absent does not exist"),
        ("v int", None, "old", "are the same table"),
        ("v int", None, "new", 'row {"p": 1} has only a primary key'),
    ],
)
def test_copy_refuses_what_it_cannot_carry(
    session: Session, tmp_path: Path, columns: str, target_columns: str, target: str, message: str
) -> None:
    create_tables(session, columns, target_columns)
    session.execute("INSERT INTO old (p) VALUES (1) USING TTL 5000")
    result = run_migrate(session, "copy", tmp_path, target=target, row_markers="none")
    assert result.returncode == 1 and message in result.stderr
    assert select_rows(session, "SELECT p FROM new") == []


def test_options_replace_what_cql_cannot_read(session: Session, tmp_path: Path) -> None:
    create_tables(session, "s set<int>, l list<int>")
    for timestamp in (10, 20):
        session.execute(
            f"UPDATE old USING TIMESTAMP {timestamp} SET s += {{{timestamp}}}, l += [1] WHERE p = 1"
        )
    query = "SELECT writetime(s), writetime(l) FROM new"
    run_migrate(session, "copy", tmp_path, "--collection-timestamp=5", row_markers="none")
    assert select_rows(session, query) == [([5, 5], [5, 5])]
    assert run_migrate(session, "copy", tmp_path, row_markers="none").returncode == 0
    assert select_rows(session, query) == [([10, 20], [20, 20])]
    session.execute("DELETE s, l FROM new WHERE p = 1")
    assert select_rows(session, query) == []


def test_copy_outlasts_an_outage(cluster: LocalCluster, tmp_path: Path) -> None:
    session = cluster.open_session(cluster.nodes[0])
    create_keyspace(session, "ks")
    create_tables(session, "v int")
    for p in range(100):
        session.execute(f"INSERT INTO old (p, v) VALUES ({p}, {p})")
    cluster.nodes[2].kill_process()
    host = cluster.nodes[0].address
    command = [str(BINARY), "migrate", "copy", "--table=ks.old", "--target-table=ks.new"]
    command += [f"--source-hosts={host}", f"--target-hosts={host}", "--target-consistency=ALL"]
    command += ["--source-is-read-only", "--row-markers=all"]
    with subprocess.Popen(command, cwd=tmp_path, stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr is not None
        assert any(line.startswith("Retrying") for line in process.stderr)
        assert (tmp_path / "ks.new.copy.checkpoint").exists()
        cluster.start_node(cluster.nodes[2])
        errors = process.stderr.read()
        assert process.wait() == 0, errors
    assert select_rows(session, "SELECT * FROM new") == select_rows(session, "SELECT * FROM old")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--row-markers=all"], "--source-is-read-only is required"),
        (["--row-markers=all", "--source-is-read-only=false"], "source-is-read-only"),
        (["--source-is-read-only"], "--row-markers is required"),
        (["--source-is-read-only", "--row-markers=some"], "some not in {all,none}"),
    ],
)
def test_copy_requires_both_assertions(session: Session, options: list[str], message: str) -> None:
    host = session.cluster.contact_points[0]
    hosts = ("--source-hosts", host, "--target-hosts", host)
    result = run_widecore("migrate", "copy", "--table=ks.old", *hosts, *options, check=False)
    assert result.returncode != 0 and message in result.stderr


@pytest.mark.parametrize(
    ("row_markers", "expected_rows"), [("all", [(1, None), (2, None)]), ("none", [])]
)
def test_copy_writes_the_asserted_row_markers_even_if_the_assertion_is_false(
    session: Session, tmp_path: Path, row_markers: str, expected_rows: list[tuple[int, None]]
) -> None:
    create_tables(session, "v int")
    session.execute("INSERT INTO old (p, v) VALUES (1, 1)")
    session.execute("UPDATE old SET v = 2 WHERE p = 2")
    assert run_migrate(session, "copy", tmp_path, row_markers=row_markers).returncode == 0
    assert select_rows(session, "SELECT * FROM new") == [(1, 1), (2, 2)]
    session.execute("DELETE v FROM new WHERE p IN (1, 2)")
    assert select_rows(session, "SELECT * FROM new") == expected_rows


def test_copied_row_marker_has_the_timestamp_and_ttl_of_the_oldest_value(
    session: Session, tmp_path: Path
) -> None:
    create_tables(session, "v int, w int")
    for p, ttl in ((1, 6), (2, 0), (3, 0)):
        session.execute(f"INSERT INTO old (p, v) VALUES ({p}, 1) USING TIMESTAMP 10 AND TTL {ttl}")
    session.execute("UPDATE old USING TIMESTAMP 20 AND TTL 6 SET w = 2 WHERE p IN (2, 3)")
    assert run_migrate(session, "copy", tmp_path).returncode == 0
    session.execute("DELETE v FROM new WHERE p = 2")
    session.execute("DELETE FROM new USING TIMESTAMP 9 WHERE p = 2")
    session.execute("DELETE FROM new USING TIMESTAMP 10 WHERE p = 3")
    wait_until(
        lambda: select_rows(session, "SELECT * FROM new") == [(2, None, None)],
        "only the row marker of p = 2 remains",
    )


def test_write_with_an_old_timestamp_applies_after_a_copy(session: Session, tmp_path: Path) -> None:
    """The write contradicts --source-is-read-only: the source's tombstone is not copied."""
    create_tables(session, "v int")
    session.execute("DELETE FROM old USING TIMESTAMP 20 WHERE p = 1")
    assert run_migrate(session, "copy", tmp_path).returncode == 0
    for table in ("old", "new"):
        session.execute(f"INSERT INTO {table} (p, v) VALUES (1, 1) USING TIMESTAMP 10")
    assert '{"p": 1}: only in the target' in run_migrate(session, "compare", tmp_path).stdout


def test_copy_refuses_a_list_with_different_ttls(session: Session, tmp_path: Path) -> None:
    create_tables(session, "l list<int>")
    session.execute("UPDATE old USING TTL 5000 SET l += [1] WHERE p = 1")
    session.execute("UPDATE old SET l += [2] WHERE p = 1")
    result = run_migrate(session, "copy", tmp_path)
    assert result.returncode == 1 and 'row {"p": 1} has in column l a list whose' in result.stderr
    assert select_rows(session, "SELECT * FROM new") == []


def test_list_elements_are_written_by_timeuuid(session: Session) -> None:
    session.execute("CREATE TABLE t (p int PRIMARY KEY, l list<int>)")
    element = "l[scylla_timeuuid_list_index(?)]"
    update = session.prepare(f"UPDATE t SET {element} = ? WHERE p = 1")
    # Equal times are ordered by their other bytes, which are signed.
    positions = [
        UUID(f"{ticks:08x}-0000-11e0-{suffix}-000000000000")
        for ticks in range(12)
        for suffix in ("8080", "807f", "bf00")
    ]
    session.execute("UPDATE t SET l = [-1] + l, l = l + [99] WHERE p = 1")
    for index in [*reversed(range(len(positions))), 1]:
        session.execute(update, (positions[index], index))
    session.execute(session.prepare(f"DELETE {element} FROM t WHERE p = 1"), (positions[0],))
    assert select_rows(session, "SELECT l FROM t") == [([-1, *range(1, len(positions)), 99],)]
    for position in (None, UUID("00000000-0000-1000-8000-000000000000"), uuid4()):
        with pytest.raises(InvalidRequest):
            session.execute(update, (position, 0))


def test_hold_purging_checks_its_arguments(session: Session) -> None:
    create_tables(session, "v int")
    command = ("admin", "--host", session.cluster.contact_points[0], "hold-purging", "--table")
    table = f"{session.keyspace}.new"
    assert run_widecore(*command, table).stdout.startswith(f"{table} purges nothing for one day")
    assert "must be a Unix time" in run_widecore(*command, table, "--since=x", check=False).stderr
    assert run_widecore(*command, f"{table}_absent", check=False).returncode == 1


def test_copy_refuses_a_nested_type_with_another_field_order(
    shared_cluster: LocalCluster, tmp_path: Path
) -> None:
    session = shared_cluster.open_session()
    for keyspace, fields in (("ordered", "a int, b int"), ("reordered", "b int, a int")):
        create_keyspace(session, keyspace)
        session.execute(f"CREATE TYPE counts ({fields})")
        session.execute("CREATE TYPE totals (counts frozen<counts>)")
        session.execute("CREATE TABLE t (p int PRIMARY KEY, v map<int, frozen<totals>>)")
    host = shared_cluster.nodes[0].address
    result = run_widecore(
        *("migrate", "copy", "--source-hosts", host, "--target-hosts", host),
        *("--table=ordered.t", "--target-table=reordered.t", "--checkpoint", tmp_path / "file"),
        *("--source-is-read-only", "--row-markers=all"),
        check=False,
    )
    assert result.returncode == 1 and "the fields of type counts differ" in result.stderr


@pytest.mark.parametrize(("primary_key", "is_refused"), [("k, p", True), ("p, k", False)])
def test_only_a_partition_key_needs_the_same_number_of_fields(
    shared_cluster: LocalCluster, tmp_path: Path, primary_key: str, is_refused: bool
) -> None:
    source, target = shared_cluster.open_session(), shared_cluster.open_session()
    for session, fields in ((source, "a int"), (target, "a int, b int")):
        create_keyspace(session, f"test_{uuid4().hex}")
        session.execute(f"CREATE TYPE part ({fields})")
        session.execute(
            "CREATE TABLE events (p int, k frozen<tuple<part>>, s set<frozen<part>>,"
            f" PRIMARY KEY ({primary_key}))"
        )
    source.execute("INSERT INTO events (p, k, s) VALUES (1, ({a: 1}), {{a: 1}})")
    result = run_widecore(
        *("migrate", "copy", *list_table_options(source, target, tmp_path)),
        *("--source-is-read-only", "--row-markers=all"),
        check=False,
    )
    if is_refused:
        assert result.returncode == 1 and "the fields of type part differ" in result.stderr
        return
    row = "WHERE p = 1 AND k = ({a: 1})"
    target.execute(f"UPDATE events SET s -= {{{{a: 1}}}} {row}")
    assert select_rows(target, f"SELECT p, s FROM events {row}") == [(1, None)]


@pytest.fixture
def unsorted_source(session: Session) -> Iterator[str]:
    """The option for a source whose lists appear as sets, which are unsorted as on Cassandra."""
    types = [b"frozen<tuple<frozen<list<int>>>>", b"set<frozen<tuple<frozen<list<int>>>>>"]
    replacements = {encode_bytes(t): encode_bytes(t.replace(b"list", b"set")) for t in types}
    with run_rewriting_proxy(session.cluster.contact_points[0], replacements) as port:
        yield f"--source-port={port}"


def create_tables_with_nested_sets(session: Session, primary_key: str) -> None:
    for table, kind in (("old", "list"), ("new", "set")):
        nested = f"frozen<tuple<frozen<{kind}<int>>>>"
        columns = f"p int, t {nested}, s set<{nested}>, v int"
        session.execute(f"CREATE TABLE {table} ({columns}, PRIMARY KEY ({primary_key}))")


@pytest.mark.parametrize("primary_key", ["p", "p, t", "t, p"])
def test_compare_ignores_the_order_of_a_nested_set(
    session: Session, tmp_path: Path, unsorted_source: str, primary_key: str
) -> None:
    create_tables_with_nested_sets(session, primary_key)
    for p in range(3):
        values = f"{p}, ([2, 1]), {{([2, 3]), ([4, 1])}}, 0"
        session.execute(f"INSERT INTO old (p, t, s, v) VALUES ({values})")
    assert run_migrate(session, "copy", tmp_path, unsorted_source).returncode == 0
    result = run_migrate(session, "compare", tmp_path, unsorted_source)
    assert result.stdout.startswith("Compared 3 rows: 0 differ, 0 changed")

    condition = "" if primary_key == "p" else "AND t = ({1, 2})"
    session.execute(f"DELETE FROM new WHERE p = 0 {condition}")
    session.execute(f"UPDATE new SET v = 1 WHERE p = 1 {condition}")
    session.execute("INSERT INTO new (p, t, v) VALUES (3, ({1, 2}), 0)")
    result = run_migrate(session, "compare", tmp_path, unsorted_source, "--page-size=1")
    assert result.returncode == 1
    assert sorted(line.rpartition(": ")[2] for line in result.stdout.splitlines()[:-1]) == [
        "different value of v",
        "missing in the target",
        "only in the target",
    ]


def test_compare_resumes_with_unsorted_partition_keys(
    session: Session, tmp_path: Path, unsorted_source: str
) -> None:
    create_tables_with_nested_sets(session, "(p, t)")
    row_count = 1000
    for p in range(row_count):
        session.execute(f"INSERT INTO old (p, t, v) VALUES ({p}, ([2, 1]), 0)")
    assert run_migrate(session, "copy", tmp_path, unsorted_source).returncode == 0
    # The second difference stops the comparison near the end of the ring.
    for (p,) in select_rows(session, "SELECT p FROM old")[-2:]:
        session.execute(f"DELETE FROM new WHERE p = {p} AND t = ({{1, 2}})")
    # Only the final scan of the source shows that these rows are differences.
    for p in range(-10, 0):
        session.execute(f"INSERT INTO new (p, t, v) VALUES ({p}, ({{1, 2}}), 0)")
    options = (unsorted_source, "--scans=1", "--max-differences=1")
    assert "resumes from" in run_migrate(session, "compare", tmp_path, *options).stderr
    result = run_migrate(session, "compare", tmp_path, unsorted_source)
    assert "Resuming" in result.stderr and " rows: 12 differ" in result.stdout
    repeated_count = int(result.stdout.splitlines()[-1].split()[1])
    assert repeated_count < row_count / 10


def test_copy_refuses_rows_whose_keys_differ_in_the_order_of_a_set(
    session: Session, tmp_path: Path, unsorted_source: str
) -> None:
    create_tables_with_nested_sets(session, "t")
    for v, elements in enumerate(([1, 2], [2, 1])):
        session.execute(f"INSERT INTO old (t, v) VALUES (({elements}), {v})")
    for _ in range(2):
        result = run_migrate(session, "copy", tmp_path, unsorted_source)
        assert result.returncode == 1 and "so they would merge" in result.stderr
    assert select_rows(session, "SELECT v FROM new") == []


def test_migrates_a_type_whose_query_is_too_large_to_prepare(
    session: Session, tmp_path: Path
) -> None:
    session.execute(f"CREATE TYPE wide ({', '.join(f'f{index} int' for index in range(300))})")
    create_tables(session, "u wide")
    for index in (1, 99):
        using = f"USING TIMESTAMP {index} AND TTL 5000"
        session.execute(f"UPDATE old {using} SET u.f{index} = 7 WHERE p = 1")
    for command in ("copy", "compare"):
        result = run_migrate(session, command, tmp_path)
        assert result.returncode == 0, result.stderr
    query = "SELECT u.f99, writetime(u.f1), writetime(u.f99) FROM new"
    assert select_rows(session, query) == [(7, 1, 99)]


@pytest.mark.parametrize(("column", "expects_advice"), [(b"s", True), (b"v", False)])
def test_collection_timestamp_is_advised_only_if_it_helps(
    session: Session, tmp_path: Path, column: bytes, expects_advice: bool
) -> None:
    create_tables(session, "s set<int>, v int")
    replacements = {b"writetime(%b)" % column: b"undefined(%b)" % column}
    with run_rewriting_proxy(session.cluster.contact_points[0], replacements) as port:
        result = run_migrate(session, "copy", tmp_path, f"--source-port={port}")
    assert result.returncode == 1 and "undefined" in result.stderr
    assert ("use --collection-timestamp" in result.stderr) == expects_advice


def test_oversized_page_is_not_retried_and_names_page_size(
    session: Session, tmp_path: Path
) -> None:
    create_tables(session, "v text")
    session.execute("INSERT INTO old (p, v) VALUES (1, 'large value')")
    with run_rewriting_proxy(session.cluster.contact_points[0], {}, b"large value") as port:
        result = run_migrate(session, "copy", tmp_path, f"--source-port={port}", "--scans=1")
    assert result.returncode == 1 and "300000000 bytes exceeds the limit" in result.stderr
    assert "lower --page-size" in result.stderr and "Retrying" not in result.stderr


def test_copies_a_table_of_1400_columns(session: Session, tmp_path: Path) -> None:
    columns = ", ".join(f"c{index:04} int" for index in range(1400))
    for table in ("old", "new"):
        session.execute(
            f"CREATE TABLE {table} (p int, a int, {columns}, s int STATIC, PRIMARY KEY (p, a))"
        )
    names = ", ".join(f"c{index:04}" for index in range(1400))
    session.execute(
        f"INSERT INTO old (p, a, {names}) VALUES (0, 0, {str(list(range(1400)))[1:-1]})"
    )
    for p, a in ((1, 1), (1, 2), (2, 1)):
        session.execute(
            f"UPDATE old USING TTL 5000 SET c1399 = {a}, s = {p} WHERE p = {p} AND a = {a}"
        )
    session.execute("UPDATE old SET s = 3 WHERE p = 3")
    for command in ("copy", "compare"):
        result = run_migrate(session, command, tmp_path, "--page-size=1")
        assert result.returncode == 0, result.stderr
    assert select_rows(session, "SELECT * FROM new") == select_rows(session, "SELECT * FROM old")
    session.execute("UPDATE new SET c1399 = 0 WHERE p = 2 AND a = 1")
    session.execute("UPDATE new SET s = 0 WHERE p = 3")
    assert " 2 differ" in run_migrate(session, "compare", tmp_path).stdout


def test_prepares_a_query_of_100_fields(session: Session) -> None:
    session.execute(f"CREATE TYPE wide ({', '.join(f'f{index} int' for index in range(100))})")
    session.execute("CREATE TABLE t (p int PRIMARY KEY, u wide)")
    session.execute("INSERT INTO t (p, u) VALUES (1, {f1: 7})")
    query = session.prepare(f"SELECT {', '.join(f'u.f{index}' for index in range(100))} FROM t")
    assert select_rows(session, query) == [(None, 7, *[None] * 98)]
