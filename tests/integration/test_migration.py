"""`widecore migrate`, between two keyspaces. tests/differential has Cassandra as the source."""

import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from cassandra import InvalidRequest
from cassandra.cluster import Session

from harness.cluster import (
    BINARY,
    LocalCluster,
    create_keyspace,
    run_widecore,
    select_rows,
    wait_until,
)
from harness.formats import replace_checksummed_bytes
from harness.frames import encode_bytes
from harness.known_issues import assert_promise, expect_failure
from harness.migration import check_live_migration
from harness.rewriting_proxy import run_rewriting_proxy


def run_migrate(
    session: Session, command: str, directory: Path, *options: str, target: str = "new"
) -> subprocess.CompletedProcess[str]:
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


def check_both_tables(session: Session, expected_rows: list[tuple[object, ...]]) -> None:
    assert select_rows(session, "SELECT * FROM old") == expected_rows
    target_rows = select_rows(session, "SELECT * FROM new")
    assert_promise(target_rows == expected_rows, f"target_rows={target_rows}")


def test_copy_resumes_under_dual_writes(
    shared_cluster: LocalCluster, session: Session, tmp_path: Path
) -> None:
    target = shared_cluster.open_session()
    create_keyspace(target, "target")
    check_live_migration(session, target, tmp_path)


def test_copy_starts_again_after_a_truncate_of_the_target(session: Session, tmp_path: Path) -> None:
    create_tables(session, "v int")
    for p in range(20):
        session.execute(f"INSERT INTO old (p, v) VALUES ({p}, 0)")
    # A row without values stops the copy in the last of the ranges.
    last_key = select_rows(session, "SELECT p FROM old")[-1][0]
    session.execute(f"DELETE v FROM old WHERE p = {last_key}")
    assert "resumes from" in run_migrate(session, "copy", tmp_path, "--scans=1").stderr
    assert "Resuming" in run_migrate(session, "copy", tmp_path, "--scans=1").stderr
    session.execute("TRUNCATE new")
    assert run_migrate(session, "copy", tmp_path, "--key-only-ttl=0").returncode == 0
    assert select_rows(session, "SELECT * FROM new") == select_rows(session, "SELECT * FROM old")


def test_resumption_notices_a_truncate_of_a_table_with_only_key_columns(
    session: Session, tmp_path: Path
) -> None:
    for table in ("old", "new"):
        session.execute(f"CREATE TABLE {table} (p int PRIMARY KEY)")
    for p in range(20):
        session.execute(f"INSERT INTO old (p) VALUES ({p})")
    assert run_migrate(session, "copy", tmp_path, "--key-only-ttl=0").returncode == 0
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
    assert "or flags" in run_migrate(session, "compare", tmp_path, "--ignore-timestamps").stderr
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
    ("columns", "target_columns", "target", "message"),
    [
        ("v int", "v bigint", "new", "has no column v int; create the target from DESCRIBE"),
        ("v int", None, "absent", "absent does not exist"),
        ("v int", None, "old", "are the same table"),
        ("v list<int>", None, "new", "use --allow-lists"),
        ("v int", None, "new", 'row {"p": 1} has only a primary key'),
    ],
)
def test_copy_refuses_what_it_cannot_carry(
    session: Session, tmp_path: Path, columns: str, target_columns: str, target: str, message: str
) -> None:
    create_tables(session, columns, target_columns)
    session.execute("INSERT INTO old (p) VALUES (1) USING TTL 5000")
    result = run_migrate(session, "copy", tmp_path, target=target)
    assert result.returncode == 1 and message in result.stderr
    assert select_rows(session, "SELECT p FROM new") == []


def test_options_replace_what_cql_cannot_read(session: Session, tmp_path: Path) -> None:
    create_tables(session, "s set<int>, l list<int>")
    for timestamp in (10, 20):
        session.execute(
            f"UPDATE old USING TIMESTAMP {timestamp} SET s += {{{timestamp}}}, l += [1] WHERE p = 1"
        )
    query = "SELECT writetime(s), writetime(l) FROM new"
    options = ["--allow-lists", "--no-row-markers"]
    run_migrate(session, "copy", tmp_path, *options, "--collection-timestamp=5")
    assert select_rows(session, query) == [([5, 5], [5, 5])]
    assert "1 lists had elements" in run_migrate(session, "copy", tmp_path, *options).stdout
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
    with subprocess.Popen(command, cwd=tmp_path, stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr is not None
        assert any(line.startswith("Retrying") for line in process.stderr)
        assert (tmp_path / "ks.new.copy.checkpoint").exists()
        cluster.start_node(cluster.nodes[2])
        errors = process.stderr.read()
        assert process.wait() == 0, errors
    assert select_rows(session, "SELECT * FROM new") == select_rows(session, "SELECT * FROM old")


def test_copy_keeps_the_row_marker_of_a_dual_write(session: Session, tmp_path: Path) -> None:
    create_tables(session, "v int")
    for table in ("old", "new"):
        session.execute(f"INSERT INTO {table} (p) VALUES (1) USING TIMESTAMP 10")
        session.execute(f"UPDATE {table} USING TIMESTAMP 20 AND TTL 3 SET v = 0 WHERE p = 1")
    assert run_migrate(session, "copy", tmp_path, "--key-only-ttl=0").returncode == 0
    wait_until(lambda: select_rows(session, "SELECT * FROM new") != [(1, 0)], "v has expired")
    assert select_rows(session, "SELECT * FROM new") == [(1, None)]


def copy_expiring_row(session: Session, tmp_path: Path) -> None:
    """Copies an INSERT that has reached only the source, and waits until its value expires."""
    session.execute("INSERT INTO old (p, v) VALUES (1, 2) USING TIMESTAMP 20 AND TTL 8")
    assert run_migrate(session, "copy", tmp_path).returncode == 0
    wait_until(lambda: select_rows(session, "SELECT * FROM new") != [(1, 2)], "v has expired")


def test_second_copy_replaces_the_assumed_row_marker(session: Session, tmp_path: Path) -> None:
    create_tables(session, "v int")
    session.execute("INSERT INTO old (p, v) VALUES (1, 1) USING TIMESTAMP 10 AND TTL 86400")
    assert run_migrate(session, "copy", tmp_path).returncode == 0
    copy_expiring_row(session, tmp_path)
    assert select_rows(session, "SELECT * FROM new") == []


@expect_failure("CQL cannot tell an INSERT from an UPDATE, which keeps the row marker")
def test_copy_replaces_the_marker_of_an_older_dual_write(session: Session, tmp_path: Path) -> None:
    create_tables(session, "v int")
    for table in ("old", "new"):
        session.execute(f"INSERT INTO {table} (p, v) VALUES (1, 1) USING TIMESTAMP 10")
    copy_expiring_row(session, tmp_path)
    assert_promise(select_rows(session, "SELECT * FROM new") == [], "the row has not expired")


@expect_failure("CQL cannot read a row marker, so the copy assumes one")
def test_copy_adds_no_marker_to_an_updated_row(session: Session, tmp_path: Path) -> None:
    create_tables(session, "v int")
    session.execute("UPDATE old SET v = 1 WHERE p = 1")
    assert run_migrate(session, "copy", tmp_path).returncode == 0
    for table in ("old", "new"):
        session.execute(f"DELETE v FROM {table} WHERE p = 1")
    check_both_tables(session, expected_rows=[])


@pytest.mark.parametrize(
    ("ttl", "updated_tables"), [(0, ["old"]), (0, ["old", "new"]), (86400, ["old", "new"])]
)
def test_second_copy_keeps_the_row_marker_after_an_update(
    session: Session, tmp_path: Path, ttl: int, updated_tables: list[str]
) -> None:
    create_tables(session, "v int")
    session.execute(f"INSERT INTO old (p, v) VALUES (1, 1) USING TIMESTAMP 10 AND TTL {ttl}")
    assert run_migrate(session, "copy", tmp_path).returncode == 0
    for table in updated_tables:
        session.execute(f"UPDATE {table} USING TIMESTAMP 20 AND TTL 6 SET v = 2 WHERE p = 1")
    assert run_migrate(session, "copy", tmp_path).returncode == 0
    wait_until(lambda: select_rows(session, "SELECT * FROM old") != [(1, 2)], "old.v has expired")
    wait_until(lambda: select_rows(session, "SELECT * FROM new") != [(1, 2)], "new.v has expired")
    check_both_tables(session, expected_rows=[(1, None)])


def test_first_copy_adds_a_row_marker_beside_a_dual_update(
    session: Session, tmp_path: Path
) -> None:
    create_tables(session, "v int")
    session.execute("INSERT INTO old (p, v) VALUES (1, 1) USING TIMESTAMP 10 AND TTL 86400")
    for table in ("old", "new"):
        session.execute(f"UPDATE {table} USING TIMESTAMP 20 AND TTL 86400 SET v = 2 WHERE p = 1")
    assert run_migrate(session, "copy", tmp_path).returncode == 0
    for table in ("old", "new"):
        session.execute(f"DELETE v FROM {table} WHERE p = 1")
    check_both_tables(session, expected_rows=[(1, None)])


@expect_failure("CQL cannot read a tombstone")
def test_copy_keeps_a_deletion_that_covers_a_later_write(session: Session, tmp_path: Path) -> None:
    create_tables(session, "v int")
    session.execute("DELETE FROM old USING TIMESTAMP 20 WHERE p = 1")
    assert run_migrate(session, "copy", tmp_path).returncode == 0
    for table in ("old", "new"):
        session.execute(f"INSERT INTO {table} (p, v) VALUES (1, 1) USING TIMESTAMP 10")
    check_both_tables(session, expected_rows=[])


@expect_failure("CQL cannot read the position of a list element")
def test_copy_duplicates_no_element_of_a_dual_append(session: Session, tmp_path: Path) -> None:
    create_tables(session, "l list<int>")
    session.execute("UPDATE old USING TIMESTAMP 10 SET l += [1] WHERE p = 1")
    assert run_migrate(session, "copy", tmp_path, "--allow-lists").returncode == 0
    session.execute("UPDATE new USING TIMESTAMP 10 SET l += [1] WHERE p = 1")
    check_both_tables(session, expected_rows=[(1, [1])])


def test_second_copy_duplicates_no_list_element(session: Session, tmp_path: Path) -> None:
    create_tables(session, "l list<int>")
    session.execute("UPDATE old USING TIMESTAMP 10 AND TTL 3 SET l += [1] WHERE p = 1")
    session.execute("UPDATE old USING TIMESTAMP 20 SET l += [2] WHERE p = 1")
    assert run_migrate(session, "copy", tmp_path, "--allow-lists").returncode == 0
    expected_rows = select_rows(session, "SELECT l FROM new")
    wait_until(lambda: select_rows(session, "SELECT l FROM old") == [([2],)], "l[0] has expired")
    assert run_migrate(session, "copy", tmp_path, "--allow-lists").returncode == 0
    assert select_rows(session, "SELECT l FROM new") == expected_rows != []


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
        check=False,
    )
    assert result.returncode == 1 and "the fields of type counts differ" in result.stderr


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


@expect_failure("the checkpoint does not pass a row that waits for the final scan of the source")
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
    options = (unsorted_source, "--scans=1", "--max-differences=1")
    assert "resumes from" in run_migrate(session, "compare", tmp_path, *options).stderr
    result = run_migrate(session, "compare", tmp_path, unsorted_source)
    assert "Resuming" in result.stderr and " rows: 2 differ" in result.stdout
    repeated_count = int(result.stdout.splitlines()[-1].split()[1])
    assert_promise(repeated_count < row_count / 10, f"repeated_count={repeated_count}")


@expect_failure("widecore sorts the sets of a key, so the two rows have one key")
def test_copy_keeps_rows_whose_keys_differ_in_the_order_of_a_set(
    session: Session, tmp_path: Path, unsorted_source: str
) -> None:
    create_tables_with_nested_sets(session, "t")
    for v, elements in enumerate(([1, 2], [2, 1])):
        session.execute(f"INSERT INTO old (t, v) VALUES (({elements}), {v})")
    assert run_migrate(session, "copy", tmp_path, unsorted_source).returncode == 0
    assert "different value" in run_migrate(session, "compare", tmp_path, unsorted_source).stdout
    assert_promise(len(select_rows(session, "SELECT v FROM new")) == 2, "the rows were merged")


def test_migrates_a_type_whose_query_is_too_large_to_prepare(
    session: Session, tmp_path: Path
) -> None:
    session.execute(f"CREATE TYPE wide ({', '.join(f'f{index} int' for index in range(100))})")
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


@expect_failure("each column needs three of the 4,096 selectors of a query")
def test_copies_a_table_of_1400_columns(session: Session, tmp_path: Path) -> None:
    create_tables(session, ", ".join(f"c{index} int" for index in range(1400)))
    result = run_migrate(session, "copy", tmp_path)
    assert_promise("selectors; the limit is 4096" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


@expect_failure("each field selector has a copy of its user type")
def test_prepares_a_query_of_100_fields(session: Session) -> None:
    session.execute(f"CREATE TYPE wide ({', '.join(f'f{index} int' for index in range(100))})")
    session.execute("CREATE TABLE t (p int PRIMARY KEY, u wide)")
    try:
        session.prepare(f"SELECT {', '.join(f'u.f{index}' for index in range(100))} FROM t")
    except InvalidRequest as error:
        assert_promise("the prepared statement needs" not in str(error), str(error))
        raise
