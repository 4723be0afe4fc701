"""No late write revives a row whose deletion the previous release has purged."""

import time
from contextlib import suppress
from pathlib import Path

import pytest
from cassandra import InvalidRequest

from harness.cluster import ClusterOptions, LocalCluster, create_keyspace, select_rows, wait_until
from harness.releases import PREVIOUS_RELEASE, run_release_cluster, upgrade_all_nodes

DELETED_KEY = "deleted key"


def has_tombstone(cluster: LocalCluster) -> bool:
    for node in cluster.nodes:
        node.run_admin_command("erase-deleted-data")
    for node in cluster.nodes:
        for path in (node.directory / "data").rglob("*.sst"):
            with suppress(FileNotFoundError):
                if DELETED_KEY.encode() in path.read_bytes():
                    return True
    return False


@pytest.mark.parametrize("table", ["purged", "restored"])
def test_write_below_a_deletion_that_the_previous_release_purged_is_refused(
    tmp_path: Path, table: str
) -> None:
    options = ClusterOptions(settings={"purge_margin_s": 2})
    with run_release_cluster(PREVIOUS_RELEASE, tmp_path, options) as cluster:
        session = cluster.open_session()
        create_keyspace(session, "ks")
        columns = "(k text PRIMARY KEY, v int)"
        session.execute(
            f"CREATE TABLE purged {columns} WITH compression = {{}} AND gc_grace_seconds = 0"
        )
        session.execute(
            f"CREATE TABLE versioned {columns} "
            "WITH tombstone_gc = {'ignore_estimated_floor': true}"
        )
        timestamp = int(time.time() * 1e6)
        session.execute(f"DELETE FROM purged USING TIMESTAMP {timestamp} WHERE k = '{DELETED_KEY}'")
        wait_until(lambda: not has_tombstone(cluster), "the tombstone is purged")
        for node in cluster.nodes:
            node.run_admin_command("snapshot", "--name=backup", "--table=ks.purged")

        upgrade_all_nodes(cluster)
        wait_until(
            lambda: all(
                "estimated the floors" not in str(node.run_admin_command("status"))
                for node in cluster.nodes
            ),
            "the floors are estimated",
        )
        session = cluster.open_session()
        session.execute(f"CREATE TABLE ks.restored {columns}")
        for node in cluster.nodes:
            node.run_admin_command("restore", "--name=backup", "--into=ks.restored")

        insert = f"INSERT INTO ks.{table} (k, v) VALUES ('{DELETED_KEY}', 1)"
        with pytest.raises(InvalidRequest, match="estimated timestamp floor"):
            session.execute(f"{insert} USING TIMESTAMP {timestamp}")
        assert select_rows(session, f"SELECT v FROM ks.{table}") == []
        session.execute(insert)
        assert select_rows(session, f"SELECT v FROM ks.{table}") == [(1,)]
        session.execute("INSERT INTO ks.versioned (k, v) VALUES ('key', 1) USING TIMESTAMP 1")
