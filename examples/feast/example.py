"""Feast with widecore as its online store. Feast's Cassandra store is used unchanged.

usage: python example.py HOST
"""

import sys
import tempfile
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pandas
from cassandra.cluster import Cluster
from feast import Entity, FeatureStore, FeatureView, Field, FileSource, RepoConfig, ValueType
from feast.types import Float64, Int64

USER_COUNT = 100


def open_store(host: str, directory: Path) -> FeatureStore:
    # Feast creates its tables, but not their keyspace.
    with Cluster([host]) as cluster:
        cluster.connect().execute(
            "CREATE KEYSPACE IF NOT EXISTS feast WITH replication = "
            "{'class': 'NetworkTopologyStrategy', 'replication_factor': 3}"
        )
    config = RepoConfig(
        project="bidding",
        provider="local",
        registry=str(directory / "registry.db"),
        online_store={"type": "cassandra", "hosts": [host], "keyspace": "feast"},
        offline_store="file",
        entity_key_serialization_version=3,
    )
    return FeatureStore(config=config)


def define_features(directory: Path, event_time: datetime) -> tuple[Entity, FeatureView]:
    path = directory / "user_activity.parquet"
    users = range(USER_COUNT)
    columns = {"user_id": users, "clicks": [3 * user for user in users], "click_rate": 0.25}
    pandas.DataFrame({**columns, "event_time": event_time}).to_parquet(path)
    user = Entity(name="user", join_keys=["user_id"], value_type=ValueType.INT64)
    view = FeatureView(
        name="user_activity",
        entities=[user],
        schema=[Field(name="clicks", dtype=Int64), Field(name="click_rate", dtype=Float64)],
        source=FileSource(path=str(path), timestamp_field="event_time"),
    )
    return user, view


def main(host: str, directory: Path) -> None:
    now = datetime.now(UTC)
    store = open_store(host, directory)
    store.apply(list(define_features(directory, now - timedelta(minutes=1))))
    store.materialize(now - timedelta(days=1), now)
    features = store.get_online_features(
        features=["user_activity:clicks", "user_activity:click_rate"],
        entity_rows=[{"user_id": 7}, {"user_id": USER_COUNT}],
    )
    print(dict(sorted(features.to_dict().items())))


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as temporary_directory:
        main(sys.argv[1], Path(temporary_directory))
