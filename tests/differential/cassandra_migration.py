"""Runs `widecore migrate` between two Cassandra nodes and widecore."""

import uuid
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from cassandra import ConsistencyLevel
from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile, Session

from differential.cassandra_cluster import CassandraCluster, run_cassandra, run_cassandra_script
from harness.cluster import create_keyspace, run_widecore, select_rows
from harness.migration import list_table_options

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

    def check_import_is_refused(self, snapshots: Snapshots, *messages: str) -> None:
        result = run_widecore("migrate", *self.list_import_arguments(snapshots), check=False)
        assert result.returncode == 1, result.stderr
        assert all(message in result.stderr for message in messages), result.stderr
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


@contextmanager
def open_migration(target: Session, directory: Path) -> Iterator[Migration]:
    """Starts the Cassandra nodes, which write different formats."""
    run_cassandra_script("build-reader", "--directory", directory / "reader")
    profile = ExecutionProfile(consistency_level=ConsistencyLevel.ALL, request_timeout=60)
    with (
        run_cassandra(directory, 2, "--sstable-formats", "big,bti", "--heap", "1G") as cassandra,
        Cluster(cassandra.addresses, execution_profiles={EXEC_PROFILE_DEFAULT: profile}) as driver,
    ):
        yield Migration(cassandra, driver.connect(), target, directory / "reader", directory)
