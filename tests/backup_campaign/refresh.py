"""The steps of docs/manual/refresh.md, one at a time, so that backups see each stage."""

import itertools
import time
from collections.abc import Iterator

from backup_campaign.model import ALIAS, COLUMNS, KEYSPACE
from feature_campaign.procedures import LOAD_BACKDATING_S, repeat_request, repeat_statement
from feature_campaign.recording import Request
from harness.cluster import LocalCluster


def load_table(cluster: LocalCluster, source: str, target: str, timestamp: int) -> None:
    read = Request(f"SELECT key, item, value FROM {KEYSPACE}.{source}", "ALL")
    update = f"UPDATE {KEYSPACE}.{target} USING TIMESTAMP {timestamp}"
    for key, rows in itertools.groupby(repeat_request(cluster, read).rows, lambda row: row[0]):
        statements = " ".join(
            f"{update} SET value = {value} WHERE key = {key} AND item = {item};"
            for _, item, value in rows
        )
        repeat_statement(cluster, f"BEGIN UNLOGGED BATCH {statements} APPLY BATCH")


def generate_refresh_steps(cluster: LocalCluster) -> Iterator[str]:
    """Each iteration executes a step, and yields the alias's definition. The first creates it."""

    def define_alias(verb: str, tables: str) -> str:
        repeat_statement(cluster, f"{verb} {KEYSPACE}.{ALIAS} FOR {tables}")
        return tables

    repeat_statement(cluster, f"CREATE TABLE IF NOT EXISTS {KEYSPACE}.version0 {COLUMNS}")
    yield define_alias("CREATE ALIAS IF NOT EXISTS", "version0")
    for old, new in itertools.pairwise(f"version{number}" for number in itertools.count()):
        timestamp = int((time.time() - LOAD_BACKDATING_S) * 1e6)
        repeat_statement(cluster, f"CREATE TABLE IF NOT EXISTS {KEYSPACE}.{new} {COLUMNS}")
        yield define_alias("ALTER ALIAS", f"{old} ALSO WRITE {new}")
        load_table(cluster, old, new, timestamp)
        for read, written in ((new, old), (old, new), (new, old)):
            yield define_alias("ALTER ALIAS", f"{read} ALSO WRITE {written}")
        define_alias("ALTER ALIAS", new)
        repeat_statement(cluster, f"DROP TABLE IF EXISTS {KEYSPACE}.{old}")
        yield new
