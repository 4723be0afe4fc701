"""A local Apache Cassandra cluster, through scripts/cassandra.sh."""

import os
import shutil
import subprocess
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest

from harness.cluster import ADDRESS_PREFIX, REPOSITORY_ROOT, reserve_slot

SEED_COUNT = int(os.environ.get("WIDECORE_DIFFERENTIAL_SEEDS", "0"))
requires_cassandra = pytest.mark.skipif(
    SEED_COUNT == 0, reason="WIDECORE_DIFFERENTIAL_SEEDS is not set"
)


def run_cassandra_script(*arguments: object) -> None:
    subprocess.run([REPOSITORY_ROOT / "scripts/cassandra.sh", *map(str, arguments)], check=True)


@dataclass(frozen=True)
class CassandraCluster:
    directory: Path
    addresses: list[str]

    def run_nodetool(self, *arguments: str) -> None:
        """Runs the command on all nodes."""
        with ThreadPoolExecutor() as executor:
            for future in [
                executor.submit(run_cassandra_script, "nodetool", address, *arguments)
                for address in self.addresses
            ]:
                future.result()

    def take_snapshots(self, keyspace: str, table: str) -> dict[str, Path]:
        """Returns the directory of each node's snapshot, by its address."""
        tag = uuid.uuid4().hex
        self.run_nodetool("snapshot", "--tag", tag, "--table", table, keyspace)
        pattern = f"data/{keyspace}/{table}-*/snapshots/{tag}"
        return {
            address: next(self.directory.glob(f"node{number}/{pattern}"))
            for number, address in enumerate(self.addresses, start=1)
        }


@contextmanager
def run_cassandra(directory: Path, node_count: int, *options: str) -> Iterator[CassandraCluster]:
    with reserve_slot() as slot:
        prefix = f"{ADDRESS_PREFIX}{slot}"
        try:
            run_cassandra_script(
                *("start", "--directory", directory, "--nodes", node_count),
                *("--address-prefix", prefix, "--commitlog-sync", "periodic", *options),
            )
            addresses = [f"{prefix}{index + 1}" for index in range(node_count)]
            yield CassandraCluster(directory, addresses)
        finally:
            run_cassandra_script("stop", "--directory", directory)
            for path in directory.glob("node*/commitlog"):
                shutil.rmtree(path)
