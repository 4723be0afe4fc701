"""The campaign of migration_campaign.py. WIDECORE_MIGRATION_SEEDS=START:END selects other seeds."""

import os
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import pytest

from differential.cassandra_cluster import requires_cassandra
from differential.cassandra_migration import Migration, open_migration
from differential.migration_campaign import Round
from harness.cluster import LocalCluster

pytestmark = requires_cassandra
# Eight consecutive seeds have each mode, with and without a hazard.
SEEDS = range(*map(int, os.environ.get("WIDECORE_MIGRATION_SEEDS", "0:8").split(":")))


@pytest.fixture(scope="module")
def shared_migration(
    shared_cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Migration]:
    # The rounds kill only the last node.
    target = shared_cluster.open_session(shared_cluster.nodes[0])
    with open_migration(target, tmp_path_factory.mktemp("migration")) as migration:
        yield migration


@pytest.mark.parametrize("seed", SEEDS)
def test_successful_migration_equals_its_source(
    shared_migration: Migration, shared_cluster: LocalCluster, tmp_path: Path, seed: int
) -> None:
    shared_migration.create_keyspaces()
    Round(replace(shared_migration, directory=tmp_path), shared_cluster, seed).run_round()
