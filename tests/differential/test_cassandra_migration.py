"""`widecore migrate` between two Cassandra nodes, which write different formats, and widecore."""

import json
import os
import secrets
import shutil
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random

import pytest
from cassandra import ConsistencyLevel
from cassandra.auth import PlainTextAuthProvider
from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile, Session

from differential.cassandra_cluster import (
    CassandraCluster,
    requires_cassandra,
    run_cassandra,
    run_cassandra_script,
)
from harness.certificates import write_secret
from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    create_keyspace,
    run_widecore,
    select_rows,
    wait_until,
)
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

pytestmark = requires_cassandra
NESTED_SET = "frozen<tuple<frozen<set<int>>>>"
Snapshots = Mapping[str, Path]


@dataclass(frozen=True)
class Migration:
    """Moves the table `events` between the current keyspaces of two sessions."""

    cassandra: CassandraCluster
    source: Session
    target: Session
    reader_directory: Path
    directory: Path
    import_options: tuple[str, ...] = ()

    def execute_in_both(self, *statements: str) -> None:
        for statement in statements:
            self.source.execute(statement)
            self.target.execute(statement)

    def take_snapshots(self) -> dict[str, Path]:
        return self.cassandra.take_snapshots(self.source.keyspace, "events")

    def list_import_arguments(self, snapshots: Snapshots) -> list[str]:
        return [
            "import",
            *list_table_options(self.source, self.target, self.directory),
            *self.import_options,
            f"--reader-directory={self.reader_directory}",
            *(f"--snapshot={address}={path}" for address, path in snapshots.items()),
        ]

    def run_import(self, snapshots: Snapshots, *options: str) -> None:
        run_widecore("migrate", *self.list_import_arguments(snapshots), *options)

    def check_import_is_refused(self, snapshots: Snapshots, message: str) -> None:
        result = run_widecore("migrate", *self.list_import_arguments(snapshots), check=False)
        assert result.returncode == 1 and message in result.stderr, result.stderr
        assert select_rows(self.target, "SELECT * FROM events") == []

    def check_both_tables(self, expected_rows: list[tuple[object, ...]]) -> None:
        assert select_rows(self.source, "SELECT * FROM events") == expected_rows
        assert select_rows(self.target, "SELECT * FROM events") == expected_rows

    def create_keyspaces(self) -> None:
        create_keyspace(self.source, f"test_{uuid.uuid4().hex}", replication_factor=2)
        create_keyspace(self.target, self.source.keyspace)

    def set_source_replication_factor(self, replication_factor: int) -> None:
        self.source.execute(
            f"ALTER KEYSPACE {self.source.keyspace} WITH replication ="
            f" {{'class': 'NetworkTopologyStrategy', 'datacenter1': {replication_factor}}}"
        )


@pytest.fixture(scope="module")
def shared_migration(
    shared_cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Migration]:
    directory = tmp_path_factory.mktemp("migration")
    run_cassandra_script("build-reader", "--directory", directory / "reader")
    profile = ExecutionProfile(consistency_level=ConsistencyLevel.ALL, request_timeout=60)
    with (
        run_cassandra(directory, 2, "--sstable-formats", "big,bti", "--heap", "1G") as cassandra,
        Cluster(cassandra.addresses, execution_profiles={EXEC_PROFILE_DEFAULT: profile}) as driver,
    ):
        target = shared_cluster.open_session()
        yield Migration(cassandra, driver.connect(), target, directory / "reader", directory)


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
        "purge_margin_s": 1,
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
        min_horizon = time.time() + 10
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
        migration.check_import_is_refused(snapshots, "may have purged deletions")


def test_copy_from_cassandra(migration: Migration) -> None:
    check_interrupted_copy(migration.source, migration.target, migration.directory)


def test_copy_to_cassandra(migration: Migration) -> None:
    check_interrupted_copy(migration.target, migration.source, migration.directory)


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
