"""`widecore migrate` between two Cassandra nodes, which write different formats, and widecore."""

import json
import os
import secrets
import shutil
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from random import Random

import pytest
from cassandra.auth import PlainTextAuthProvider

from differential.cassandra_cluster import (
    requires_cassandra,
)
from differential.cassandra_migration import Migration, Snapshots, open_migration
from harness.certificates import create_certificate, create_node_certificate, write_secret
from harness.cluster import (
    BINARY,
    ClusterOptions,
    LocalCluster,
    create_keyspace,
    run_cluster,
    run_widecore,
    select_rows,
    wait_until,
)
from harness.frames import Frame, Opcode, RawConnection, make_query_frame
from harness.migration import (
    CLUSTERING_VALUES,
    check_equal_events,
    check_interrupted_copy,
    create_events_table,
    execute_statements,
    generate_history,
    list_table_options,
    run_interrupted_migration,
)
from harness.queries import SHORT_PURGE_MARGIN_S
from harness.rewriting_proxy import run_rewriting_proxy

pytestmark = requires_cassandra
MODIFIED_UTF8 = bytes.fromhex("eda0bdedb880")  # Only Cassandra accepts it as text.
NESTED_SET = "frozen<tuple<frozen<set<int>>>>"


@pytest.fixture(scope="module")
def shared_migration(
    shared_cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Migration]:
    directory = tmp_path_factory.mktemp("migration")
    with open_migration(shared_cluster.open_session(), directory) as migration:
        yield migration


@pytest.fixture
def migration(shared_migration: Migration, tmp_path: Path) -> Migration:
    shared_migration.create_keyspaces()
    return replace(shared_migration, directory=tmp_path)


@contextmanager
def run_dual_writes(migration: Migration, partition_count: int) -> Iterator[None]:
    is_stopping = threading.Event()

    def write_until_stopped() -> int:
        random = Random(1)
        write_count = 0
        while not is_stopping.wait(0.005):
            write_count += 1
            timestamp = time.time_ns() // 1000
            migration.execute_in_both(*generate_history(random, partition_count, [timestamp]))
        return write_count

    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(write_until_stopped)
        try:
            yield
        finally:
            is_stopping.set()
        assert writer.result() > 0


def test_import_resumes_under_dual_writes(migration: Migration) -> None:
    partition_count = 400
    source, target = migration.source, migration.target
    for session in (source, target):
        create_events_table(session, list_type="frozen<list<int>>")
    execute_statements(source, generate_history(Random(0), partition_count, range(1000, 4000)))
    compare = ("migrate", "compare", *list_table_options(source, target, migration.directory))
    with run_dual_writes(migration, partition_count):
        run_interrupted_migration(*migration.list_import_arguments(migration.take_snapshots()))
        assert not (migration.directory / "checkpoint").exists()
        assert " 0 differ" in run_widecore(*compare).stdout
    assert " 0 differ, 0 changed" in run_widecore(*compare).stdout
    check_equal_events(source, target, min_row_count=partition_count)


def test_imported_table_answers_late_writes_like_the_source(migration: Migration) -> None:
    """Writing every cell with each timestamp of the history reveals every tombstone."""
    partition_count = 100
    source, target = migration.source, migration.target
    random = Random(2)
    for session in (source, target):
        create_events_table(session)
    # The first half of the history reaches only one replica.
    for replication_factor in (1, 2):
        migration.set_source_replication_factor(replication_factor)
        timestamps = random.choices(range(10, 20), k=1500)
        execute_statements(source, generate_history(random, partition_count, timestamps))
        migration.cassandra.run_nodetool("flush", source.keyspace)
    migration.run_import(migration.take_snapshots(), "--source-is-read-only", "--page-size=2")
    check_equal_events(source, target, min_row_count=partition_count)
    # The row markers remain when the values of the history are deleted, in every third partition.
    rows = " AND ".join(f"{column} IN {tuple(CLUSTERING_VALUES)}" for column in "abc")
    migration.execute_in_both(
        'DELETE "Value", n, m, l, u, f, v FROM events'
        f" WHERE p IN {tuple(range(0, partition_count, 3))} AND q = 'q' AND {rows}"
    )
    for timestamp in range(9, 21):
        statements = [
            f"UPDATE events USING TIMESTAMP {timestamp} AND TTL 0 SET s = 'late', n = 9,"
            " tags += {0, 1, 2, 3}, m += {'0': 9, '1': 9, '2': 9, '3': 9}, l += [9], u.x = 9,"
            f" u.\"Y\" = 'late' WHERE p = {p} AND q = 'q' AND {rows}"
            for p in range(partition_count)
        ]
        for session in (source, target):
            execute_statements(session, statements)
        check_equal_events(source, target, min_row_count=partition_count)


def test_import_keeps_row_markers_and_deletions(migration: Migration) -> None:
    migration.execute_in_both("CREATE TABLE events (p int PRIMARY KEY, v int)")
    migration.source.execute("UPDATE events USING TIMESTAMP 20 SET v = 1 WHERE p = 1")
    migration.source.execute("INSERT INTO events (p, v) VALUES (2, 1) USING TIMESTAMP 20")
    migration.source.execute("DELETE FROM events USING TIMESTAMP 20 WHERE p IN (3, 4)")
    migration.run_import(migration.take_snapshots())
    migration.execute_in_both(
        "DELETE v FROM events WHERE p IN (1, 2)",
        "INSERT INTO events (p, v) VALUES (3, 1) USING TIMESTAMP 20",
        "INSERT INTO events (p, v) VALUES (4, 1) USING TIMESTAMP 21",
    )
    migration.check_both_tables([(2, None), (4, 1)])


def test_import_applies_expiry_to_older_dual_writes(migration: Migration) -> None:
    migration.execute_in_both("CREATE TABLE events (p int PRIMARY KEY, v int)")
    for p in range(1, 5):
        migration.execute_in_both(f"INSERT INTO events (p, v) VALUES ({p}, 1) USING TIMESTAMP 10")
    for p, ttl in ((1, 1), (3, 8)):
        using = f"USING TIMESTAMP 20 AND TTL {ttl}"
        migration.source.execute(f"INSERT INTO events (p, v) VALUES ({p}, 2) {using}")
        migration.source.execute(f"UPDATE events {using} SET v = 2 WHERE p = {p + 1}")
    query = "SELECT * FROM events WHERE p IN (1, 2)"
    wait_until(lambda: select_rows(migration.source, query) == [(2, None)], "the TTL 1 has ended")
    migration.run_import(migration.take_snapshots())
    assert select_rows(migration.target, query) == [(2, None)]
    wait_until(
        lambda: all(
            select_rows(session, "SELECT * FROM events") == [(2, None), (4, None)]
            for session in (migration.source, migration.target)
        ),
        "only the rows of the UPDATEs remain",
    )


def test_repeated_imports_keep_each_list_element_once(migration: Migration) -> None:
    migration.execute_in_both("CREATE TABLE events (p int PRIMARY KEY, l list<int>)")
    assignments = ["l = [1, 2, 3]", "l = l + [4, 5]", "l = [6, 7] + l", "l[2] = 8", "l = l - [3]"]
    for index, assignment in enumerate(assignments):
        using = f"USING TIMESTAMP {10 + index} AND TTL {index * 10_000}"
        migration.source.execute(f"UPDATE events {using} SET {assignment} WHERE p = 1")
    snapshots = migration.take_snapshots()
    migration.check_import_is_refused(snapshots, "column l is a non-frozen list")
    for _ in range(2):
        migration.run_import(snapshots, "--source-is-read-only")
    [(timestamps, ttls)] = select_rows(migration.target, "SELECT writetime(l), ttl(l) FROM events")
    assert timestamps == [12, 12, 13, 10, 11, 11]
    assert [round((ttl or 0) / 10_000) for ttl in ttls] == [2, 2, 3, 0, 1, 1]
    migration.execute_in_both("UPDATE events SET l = [0] + l, l = l + [9] WHERE p = 1")
    migration.check_both_tables([(1, [0, 6, 7, 8, 2, 4, 5, 9])])


def test_import_keeps_a_value_whose_ttl_a_dual_write_has_extended(migration: Migration) -> None:
    migration.source.execute("CREATE TYPE point (x int)")
    migration.target.execute("CREATE TYPE point (x int)")
    migration.execute_in_both(
        "CREATE TABLE events (p int PRIMARY KEY, v int, m map<int, int>, u point)"
    )
    insert = "INSERT INTO events (p, v, m, u) VALUES (1, 2, {3: 4}, {x: 5}) USING TIMESTAMP 10"
    migration.execute_in_both(f"{insert} AND TTL 1")
    snapshots = migration.take_snapshots()
    wait_until(lambda: not select_rows(migration.source, "SELECT * FROM events"), "the TTL ends")
    migration.execute_in_both(f"{insert} AND TTL 9000")
    migration.run_import(snapshots)
    migration.check_both_tables([(1, {3: 4}, (5,), 2)])


def test_import_keeps_the_list_elements_of_conditional_writes(migration: Migration) -> None:
    migration.execute_in_both("CREATE TABLE events (p int PRIMARY KEY, l list<int>)")
    for statement in (
        f"INSERT INTO events (p, l) VALUES (1, {list(range(300))}) IF NOT EXISTS",
        "UPDATE events SET l = l + [302, 301] WHERE p = 1 IF EXISTS",
        "UPDATE events SET l = [-1, -2] + l WHERE p = 1 IF EXISTS",
        "DELETE l[2] FROM events WHERE p = 1",
    ):
        migration.source.execute(statement)
    migration.run_import(migration.take_snapshots(), "--source-is-read-only")
    migration.check_both_tables([(1, [-1, -2, *range(1, 300), 302, 301])])


def execute_with_value(migration: Migration, text: str, value: bytes) -> None:
    """The driver would refuse to encode `value`."""
    text = text.replace("events", f"{migration.source.keyspace}.events")
    with RawConnection(migration.cassandra.addresses[0]) as connection:
        connection.send_startup()
        response = connection.exchange_frame(make_query_frame(text, level="ALL", values=[value]))
    assert response.opcode == Opcode.RESULT, response


def test_import_names_every_unwritable_row_before_its_first_write(migration: Migration) -> None:
    migration.execute_in_both(
        "CREATE TABLE events (p int PRIMARY KEY, t time, b blob, s set<text>)"
    )
    source = migration.source
    execute_statements(source, (f"INSERT INTO events (p) VALUES ({p})" for p in range(100)))
    midnight = struct.pack(">q", 86_400 * 10**9)
    source.execute(f"UPDATE events USING TIMESTAMP {time.time_ns()} SET b = 0x00 WHERE p = 1")
    source.execute(f"DELETE FROM events USING TIMESTAMP {2**63 - 1} WHERE p = 100")
    execute_with_value(migration, "UPDATE events SET t = ? WHERE p = 2", midnight)
    execute_with_value(migration, "UPDATE events SET b = ? WHERE p = 3", bytes(5 << 20))
    # These have no effect in the target.
    execute_with_value(migration, "UPDATE events USING TTL 1 SET t = ? WHERE p = 4", midnight)
    execute_with_value(migration, "DELETE s[?] FROM events WHERE p = 5", MODIFIED_UTF8)
    query = "SELECT ttl(t) FROM events WHERE p = 4"
    wait_until(lambda: select_rows(source, query) == [(None,)], "the TTL has ended")
    snapshots = migration.take_snapshots()
    migration.check_import_is_refused(
        snapshots,
        'row {"p": 1} has the timestamp',
        'row {"p": 100} has the timestamp',
        'row {"p": 2} has in column t an invalid time',
        'row {"p": 3} has 5242880 bytes in column b',
        "because 4 rows",
    )
    migration.run_import(snapshots, "--skip-unwritable")
    rows = select_rows(migration.target, "SELECT * FROM events")
    assert sorted(rows) == [(p, None, None, None) for p in range(100)]


def test_deleting_an_invalid_key_in_the_source_allows_the_import(migration: Migration) -> None:
    migration.execute_in_both("CREATE TABLE events (p int, c text, PRIMARY KEY (p, c))")
    migration.source.execute("INSERT INTO events (p, c) VALUES (1, 'a')")
    execute_with_value(migration, "INSERT INTO events (p, c) VALUES (1, ?)", MODIFIED_UTF8)
    message = f'row {{"p": 1, "c": 0x{MODIFIED_UTF8.hex()}}} has a key that is not valid'
    migration.check_import_is_refused(migration.take_snapshots(), message)
    execute_with_value(migration, "DELETE FROM events WHERE p = 1 AND c = ?", MODIFIED_UTF8)
    migration.run_import(migration.take_snapshots())
    migration.check_both_tables([(1, "a")])


def test_import_writes_a_row_that_is_larger_than_one_write(migration: Migration) -> None:
    migration.execute_in_both("CREATE TABLE events (p int PRIMARY KEY, a blob, b blob, c blob)")
    insert = migration.source.prepare("INSERT INTO events (p, a, b, c) VALUES (1, ?, ?, ?)")
    values = [Random(seed).randbytes(3 << 19) for seed in range(3)]
    migration.source.execute(insert, values)
    migration.run_import(migration.take_snapshots())
    migration.check_both_tables([(1, *values)])


def test_no_command_ignores_a_row_with_a_null_clustering_value(migration: Migration) -> None:
    definition = "CREATE TABLE events (p int, a int, b int, v int, PRIMARY KEY (p, a, b))"
    migration.source.execute(f"{definition} WITH COMPACT STORAGE")
    migration.target.execute(definition)
    migration.source.execute("INSERT INTO events (p, a, b, v) VALUES (1, 2, 3, 4)")
    migration.source.execute("INSERT INTO events (p, a, v) VALUES (1, 2, 5)")
    key = '{"p": 1, "a": 2, "b": null}'
    migration.check_import_is_refused(migration.take_snapshots(), key)
    options = list_table_options(migration.source, migration.target, migration.directory)
    copy = ("migrate", "copy", *options, "--source-is-read-only", "--row-markers=none")
    result = run_widecore(*copy, check=False)
    assert result.returncode == 1 and f"row {key} has a null" in result.stderr
    assert select_rows(migration.target, "SELECT * FROM events") == []
    run_widecore(*copy, "--skip-unwritable")
    result = run_widecore("migrate", "compare", *options, check=False)
    assert result.returncode == 1 and f"{key}: has a null" in result.stdout
    assert " 1 differ" in result.stdout


def test_import_refuses_exchanged_snapshots(migration: Migration) -> None:
    migration.set_source_replication_factor(1)
    migration.execute_in_both("CREATE TABLE events (p int PRIMARY KEY)")
    execute_statements(migration.source, (f"INSERT INTO events (p) VALUES ({p})" for p in range(9)))
    snapshots = migration.take_snapshots()
    exchanged_snapshots = dict(zip(snapshots, reversed(snapshots.values()), strict=True))
    migration.check_import_is_refused(exchanged_snapshots, "correct the addresses of --snapshot")


def test_reader_exits_if_its_caller_leaves_a_response_unread(migration: Migration) -> None:
    caller, reader = socket.socketpair()
    command = ["java", "-jar", str(migration.reader_directory / "sstable-reader.jar")]
    with (
        caller,
        reader,
        subprocess.Popen(command, stdin=reader.fileno(), stdout=reader.fileno()) as process,
    ):
        try:
            # It answers this request for a page with an error.
            caller.sendall(struct.pack(">iBqqiB", 22, 2, 0, 1, 1, 1))
            assert caller.recv(1, socket.MSG_PEEK)
            caller.close()
            assert process.wait(timeout=60) == 0
        finally:
            process.kill()


def test_import_uses_tls_only_for_the_admin_api(migration: Migration) -> None:
    directory, password = migration.directory, secrets.token_hex(8)
    settings = {
        "superuser_password_file": write_secret(directory / "password", password),
        "internode_tls": "true",
        "tls_certificate_file": directory / "node.pem",
        "tls_key_file": directory / "node.key",
        "tls_ca_file": directory / "ca.pem",
    }

    def create_certificates(cluster: LocalCluster) -> None:
        create_certificate(directory, "ca")
        create_node_certificate(directory, [cluster.nodes[0].address])

    options = ClusterOptions(node_count=1, cores_per_node=1, settings=settings)
    with run_cluster(directory / "cluster", options, create_certificates) as cluster:
        migration = replace(
            migration,
            target=cluster.open_session(auth_provider=PlainTextAuthProvider("admin", password)),
            import_options=(
                "--target-username=admin",
                f"--target-password-file={directory}/password",
            ),
        )
        create_keyspace(migration.target, "ks", replication_factor=1)
        migration.execute_in_both("CREATE TABLE events (p int PRIMARY KEY)")
        migration.source.execute("INSERT INTO events (p) VALUES (1)")
        snapshots = migration.take_snapshots()
        migration.check_import_is_refused(snapshots, "--target-admin-tls-ca-file")
        migration.run_import(snapshots, f"--target-admin-tls-ca-file={directory / 'ca.pem'}")
        migration.check_both_tables([(1,)])


def test_import_omits_the_rows_of_a_former_replica(migration: Migration) -> None:
    migration.execute_in_both("CREATE TABLE events (p int PRIMARY KEY) WITH gc_grace_seconds = 0")
    execute_statements(migration.source, (f"INSERT INTO events (p) VALUES ({p})" for p in range(9)))
    migration.set_source_replication_factor(1)
    migration.source.execute(f"DELETE FROM events WHERE p IN {tuple(range(8))}")
    deletion_time = int(time.time())
    wait_until(lambda: int(time.time()) > deletion_time, "the tombstones can be purged")
    for command in ("flush", "compact"):
        migration.cassandra.run_nodetool(command, migration.source.keyspace)
    migration.run_import(migration.take_snapshots())
    migration.check_both_tables([(8,)])


def test_import_follows_the_schema_changes_of_the_source(migration: Migration) -> None:
    migration.source.execute("CREATE TYPE point (x int)")
    migration.target.execute("CREATE TYPE point (y int)")  # It renames no field that is in use.
    migration.execute_in_both(
        "CREATE TABLE events (p int, c int, s int STATIC, a int, m map<int, int>, d frozen<point>,"
        " f frozen<point>, u point, PRIMARY KEY (p, c)) WITH compression = {'enabled': false}",
    )
    migration.source.execute(
        "INSERT INTO events (p, c, s, a, m, d, f, u)"
        " VALUES (1, 2, 3, 4, {5: 6}, {x: 7}, {x: 8}, {x: 9})"
    )
    snapshots = migration.take_snapshots()
    migration.source.execute("ALTER TYPE point RENAME x TO y")
    migration.execute_in_both("ALTER TABLE events DROP (s, a, m, d)", "ALTER TYPE point ADD z int")
    migration.source.execute("ALTER TABLE events ADD a int")
    migration.check_import_is_refused(snapshots, "has no column a int")
    migration.target.execute("ALTER TABLE events ADD a int")
    migration.run_import(snapshots)
    migration.check_both_tables([(1, 2, None, (8, None), (9, None))])


@pytest.mark.parametrize(
    ("primary_key", "statement", "message"),
    [
        ("t, p", "UPDATE events SET v = 2 WHERE p = 1 AND t = ({1, 2})", "from another key"),
        ("p, t", "DELETE FROM events WHERE p = 0 AND t = ({1, 2})", "from another key"),
        ("p, t", "DELETE FROM events WHERE p = 0 AND t < ({1, 3})", "and a deleted range"),
        ("p", "UPDATE events SET m[({1, 2})] = 2 WHERE p = 0", "has two elements"),
        ("t, p", "UPDATE events SET v = 2 WHERE p = 1 AND t = ({1, 3})", None),
    ],
)
def test_import_refuses_only_keys_that_sorting_would_merge(
    migration: Migration, primary_key: str, statement: str, message: str | None
) -> None:
    migration.execute_in_both(
        f"CREATE TABLE events (p int, t {NESTED_SET}, m map<{NESTED_SET}, int>, v int,"
        f" PRIMARY KEY ({primary_key}))"
    )
    unsorted_key = ((2, 1),)
    insert = migration.source.prepare("INSERT INTO events (p, t, m, v) VALUES (0, ?, ?, 1)")
    migration.source.execute(insert, (unsorted_key, {unsorted_key: 1}))
    migration.source.execute(statement)
    if message is not None:
        migration.check_import_is_refused(migration.take_snapshots(), message)
        return
    migration.run_import(migration.take_snapshots())
    query = "SELECT v FROM events WHERE t IN (({1, 2}), ({1, 3}))"
    assert select_rows(migration.target, query) == [(1,), (2,)]


def test_purge_hold_protects_the_deletions_after_the_snapshots(
    migration: Migration, start_cluster: Callable[[ClusterOptions], LocalCluster]
) -> None:
    password = secrets.token_hex(8)
    password_file = write_secret(migration.directory / "password", password)
    settings = {
        "purge_margin_s": SHORT_PURGE_MARGIN_S,
        "superuser_password_file": password_file,
        "cluster_secret_file": write_secret(migration.directory / "secret", secrets.token_hex(16)),
    }
    cluster = start_cluster(ClusterOptions(node_count=1, cores_per_node=1, settings=settings))
    migration = replace(
        migration,
        target=cluster.open_session(auth_provider=PlainTextAuthProvider("admin", password)),
        import_options=("--target-username=admin", f"--target-password-file={password_file}"),
    )
    create_keyspace(migration.target, "ks", replication_factor=1)
    migration.execute_in_both("CREATE TABLE events (p int PRIMARY KEY) WITH gc_grace_seconds = 0")
    migration.target.execute("ALTER TABLE events WITH max_write_age_seconds = 0")
    migration.source.execute("INSERT INTO events (p) VALUES (1)")
    snapshots = migration.take_snapshots()
    [node] = cluster.nodes
    login_options = (f"--password-file={password_file}", "--allow-plaintext-password")

    def delete_and_compact() -> None:
        migration.execute_in_both("DELETE FROM events WHERE p = 1")
        node.run_admin_command("flush", *login_options)
        # Without a hold, the timestamp floor has risen by then, and compaction uses it.
        min_horizon = time.time() + 10 * SHORT_PURGE_MARGIN_S
        wait_until(
            lambda: (
                0
                < cluster.nodes[0].sum_metric("widecore_purge_horizon_age_seconds")
                < time.time() - min_horizon
            ),
            "the horizon has passed the deletion",
        )
        node.run_admin_command("compact", *login_options)

    migration.run_import(snapshots)
    delete_and_compact()
    migration.run_import(snapshots)
    migration.check_both_tables([])
    assert node.sum_metric("widecore_purge_floor_raises_total") == 0
    # A truncated table has no hold.
    migration.target.execute("TRUNCATE events")
    delete_and_compact()
    assert node.sum_metric("widecore_purge_floor_raises_total") > 0
    for _ in range(2):
        migration.check_import_is_refused(snapshots, "these snapshots would return deleted data")


def test_copy_from_cassandra(migration: Migration) -> None:
    check_interrupted_copy(migration.source, migration.target, migration.directory)


def test_copy_to_cassandra(migration: Migration) -> None:
    check_interrupted_copy(migration.target, migration.source, migration.directory)


@pytest.mark.parametrize("is_killed", [False, True])
def test_delayed_write_to_cassandra_duplicates_no_list(
    migration: Migration, is_killed: bool
) -> None:
    """The first two attempts of the write apply after the copy has ended."""
    migration.execute_in_both("CREATE TABLE events (p int PRIMARY KEY, l list<int>)")
    migration.target.execute("INSERT INTO events (p, l) VALUES (1, [1, 2, 3])")
    address = migration.cassandra.addresses[0]
    delayed_frames: list[Frame] = []
    processes: list[subprocess.Popen[bytes]] = []

    def delay_write(frame: Frame) -> bool:
        if frame.opcode != Opcode.BATCH or len(delayed_frames) == 2:
            return False
        delayed_frames.append(frame)
        if is_killed:
            processes[-1].kill()
        return True

    options = list_table_options(migration.target, migration.source, migration.directory)
    with run_rewriting_proxy(address, {}, intercept_request=delay_write) as port:
        command = [str(BINARY), "migrate", "copy", *options, f"--target-port={port}"]
        for _ in range(3 if is_killed else 1):
            processes.append(
                subprocess.Popen([*command, "--source-is-read-only", "--row-markers=all"])
            )
            processes[-1].wait()
    assert processes[-1].returncode == 0 and len(delayed_frames) == 2
    migration.check_both_tables([(1, [1, 2, 3])])
    with RawConnection(address) as connection:
        connection.send_startup()
        for frame in reversed(delayed_frames):
            assert connection.exchange_frame(frame).opcode == Opcode.RESULT
            migration.check_both_tables([(1, [1, 2, 3])])


def test_copy_to_cassandra_refuses_a_set_inside_a_key(migration: Migration) -> None:
    migration.execute_in_both(f"CREATE TABLE events (t {NESTED_SET} PRIMARY KEY)")
    options = list_table_options(migration.target, migration.source, migration.directory)
    result = run_widecore(
        "migrate", "copy", *options, "--source-is-read-only", "--row-markers=all", check=False
    )
    assert result.returncode == 1 and "the target is not widecore" in result.stderr


def truncate_file(path: Path) -> None:
    os.truncate(path, path.stat().st_size // 2)


def invert_middle_byte(path: Path) -> None:
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 0xFF
    path.write_bytes(contents)


class TestBadInput:
    ROW_COUNT = 500

    @pytest.fixture(scope="class")
    @classmethod
    def original_snapshots(cls, shared_migration: Migration) -> Snapshots:
        shared_migration.create_keyspaces()
        shared_migration.execute_in_both("CREATE TABLE events (p int PRIMARY KEY, v int)")
        inserts = (f"INSERT INTO events (p, v) VALUES ({p}, 0)" for p in range(cls.ROW_COUNT))
        execute_statements(shared_migration.source, inserts)
        return shared_migration.take_snapshots()

    @pytest.fixture
    def migration(self, shared_migration: Migration, tmp_path: Path) -> Iterator[Migration]:
        yield replace(shared_migration, directory=tmp_path)
        shared_migration.target.execute("TRUNCATE events")

    @pytest.fixture
    def snapshots(self, original_snapshots: Snapshots, tmp_path: Path) -> Snapshots:
        return {
            address: shutil.copytree(path, tmp_path / address)
            for address, path in original_snapshots.items()
        }

    @pytest.mark.parametrize(
        ("pattern", "damage_file", "message"),
        [
            ("*-big-Data.db", Path.unlink, "Data.db is missing"),
            ("*-big-CompressionInfo.db", Path.unlink, "CompressionInfo.db is missing"),
            ("*-bti-Statistics.db", Path.unlink, "Statistics.db: No such file"),
            ("manifest.json", Path.unlink, "manifest.json: No such file"),
            ("manifest.json", truncate_file, "manifest.json is damaged"),
            ("*-big-Data.db", truncate_file, "big-Data.db is damaged"),
            ("*-bti-Data.db", invert_middle_byte, "bti-Data.db is damaged"),
            ("*-big-Index.db", truncate_file, "big-Data.db is damaged"),
            ("*-big-Index.db", invert_middle_byte, "big-Data.db is damaged"),
            ("*-bti-Partitions.db", invert_middle_byte, "bti-Data.db is damaged"),
            ("*-bti-CompressionInfo.db", truncate_file, "bti-Data.db is damaged"),
            ("*-big-Statistics.db", invert_middle_byte, "big-Data.db is damaged"),
        ],
    )
    def test_damaged_snapshot_is_refused(
        self,
        migration: Migration,
        snapshots: Snapshots,
        pattern: str,
        damage_file: Callable[[Path], None],
        message: str,
    ) -> None:
        damage_file(next(migration.directory.glob(f"*/{pattern}")))
        migration.check_import_is_refused(snapshots, message)

    def test_each_replica_needs_its_own_snapshot(
        self, migration: Migration, snapshots: Snapshots
    ) -> None:
        (first_address, path), (second_address, _) = snapshots.items()
        migration.check_import_is_refused({first_address: path}, f"lack: {second_address}")
        migration.check_import_is_refused(dict.fromkeys(snapshots, path), "are the same snapshot")
        migration.check_import_is_refused({"node": path}, "expected IP_ADDRESS=DIRECTORY")
        target_address = migration.target.cluster.contact_points[0]
        migration.check_import_is_refused({target_address: path}, "no node of the source has")

    def test_snapshot_of_another_table_is_refused(
        self, migration: Migration, snapshots: Snapshots
    ) -> None:
        migration.source.execute("CREATE TABLE other (p int PRIMARY KEY, v int)")
        others = migration.cassandra.take_snapshots(migration.source.keyspace, "other")
        address, path = others.popitem()
        migration.check_import_is_refused({**snapshots, address: path}, "of another table")

    def test_missing_or_broken_program_is_reported(
        self, migration: Migration, snapshots: Snapshots, monkeypatch: pytest.MonkeyPatch
    ) -> None:
        without_reader = replace(migration, reader_directory=migration.directory)
        without_reader.check_import_is_refused(snapshots, "scripts/cassandra.sh build-reader")
        (migration.directory / "sstable-reader.jar").touch()
        without_reader.check_import_is_refused(snapshots, "has exited without a response")
        monkeypatch.setenv("PATH", str(migration.directory))
        migration.check_import_is_refused(snapshots, "needs Java 17 in PATH")

    def test_wrong_local_clock_is_refused(
        self, migration: Migration, snapshots: Snapshots, monkeypatch: pytest.MonkeyPatch
    ) -> None:
        [library] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
        monkeypatch.setenv("LD_PRELOAD", str(library))
        monkeypatch.setenv("FAKETIME", "+1h")
        monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        monkeypatch.setenv("FAKETIME_FORCE_MONOTONIC_FIX", "0")
        migration.check_import_is_refused(snapshots, "would shift all expiry times")

    def test_snapshot_without_a_creation_time_is_imported_and_unchanged(
        self, migration: Migration, snapshots: Snapshots
    ) -> None:
        for path in migration.directory.glob("*/manifest.json"):
            path.write_text(json.dumps({"files": json.loads(path.read_text())["files"]}))
        contents = {path: path.read_bytes() for path in migration.directory.glob("*/*")}
        migration.run_import(snapshots)
        assert len(select_rows(migration.target, "SELECT * FROM events")) == self.ROW_COUNT
        assert {path: path.read_bytes() for path in migration.directory.glob("*/*")} == contents
