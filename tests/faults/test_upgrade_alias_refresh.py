"""The first refresh of a table whose SSTables the previous release has written."""

import random
import time
from pathlib import Path

import pytest
from cassandra import InvalidRequest
from cassandra.cluster import Session

from harness.cluster import ClusterOptions, create_keyspace, select_rows, wait_until
from harness.releases import PREVIOUS_RELEASE, run_release_cluster, wait_until_upgraded

COLUMNS = (
    "(k int, c int, tags set<int> static, label text, scores map<int, int>, events list<int>, "
    "PRIMARY KEY (k, c))"
)
PARTITION_COUNT = 150
# The load has this timestamp. Each write is up to MAX_OFFSET microseconds above it.
LOAD_TIMESTAMP = (int(time.time()) - 600) * 10**6
MAX_OFFSET = 60


def draw_statement(generator: random.Random, key: int, ttl_seconds: int) -> str:
    """Returns a write to the table `@`."""
    row, element, value = generator.randrange(4), generator.randrange(3), generator.randrange(1000)
    using = f"USING TIMESTAMP {LOAD_TIMESTAMP + generator.randrange(2, MAX_OFFSET)}"
    update = f"UPDATE @ {using} AND TTL {generator.choice([0, 0, ttl_seconds])} SET"
    where = f"WHERE k = {key} AND c = {row}"
    return generator.choice(
        [
            f"INSERT INTO @ (k, c, scores) VALUES ({key}, {row}, {{{element}: {value}}}) {using}",
            f"{update} label = '{value}' {where}",
            f"{update} scores[{element}] = {value} {where}",
            f"{update} events = [{value}, {element}] {where}",
            f"{update} events = events + [{value}] {where}",
            f"{update} tags = tags + {{{element}}} WHERE k = {key}",
            f"{update} tags = {{{element}}} WHERE k = {key}",
            f"DELETE scores[{element}] FROM @ {using} {where}",
            f"DELETE label, events FROM @ {using} {where}",
            f"DELETE tags FROM @ {using} WHERE k = {key}",
            f"DELETE FROM @ {using} {where}",
            f"DELETE FROM @ {using} WHERE k = {key} AND c >= {row} AND c <= {row + element}",
            f"DELETE FROM @ {using} WHERE k = {key}",
        ]
    )


def draw_write(generator: random.Random, ttl_seconds: int) -> str:
    if generator.random() < 0.9:
        return draw_statement(generator, generator.randrange(PARTITION_COUNT), ttl_seconds)
    keys = generator.sample(range(PARTITION_COUNT), 2)
    statements = [draw_statement(generator, key, ttl_seconds) for key in [*keys, keys[0]]]
    return f"BEGIN BATCH {'; '.join(statements)} APPLY BATCH"


def write_with_reference(session: Session, table: str, write: str) -> None:
    for name in (table, "reference"):
        session.execute(write.replace("@", name))


def read_values(session: Session, table: str) -> dict[tuple[str, str], object]:
    """Returns the values that are not null, by WHERE clause and column."""
    values: dict[tuple[str, str], object] = {}
    for row in session.execute(f"SELECT * FROM {table}"):
        values[f"k = {row.k}", "tags"] = row.tags and set(row.tags)
        where = f"k = {row.k} AND c = {row.c}"
        values[where, "label"] = row.label
        values[where, "scores"] = row.scores and dict(row.scores)
        values[where, "events"] = row.events
    return {key: value for key, value in values.items() if value is not None}


def test_late_writes_are_ordered_against_the_data_of_the_previous_release(tmp_path: Path) -> None:
    generator = random.Random(1)
    with run_release_cluster(PREVIOUS_RELEASE, tmp_path, ClusterOptions(3, 2, "128M")) as cluster:
        session = cluster.open_session()
        create_keyspace(session, "ks")
        for table in ("v1", "v2", "reference"):
            session.execute(f"CREATE TABLE {table} {COLUMNS}")
        for _ in range(900):
            write_with_reference(session, "v1", draw_write(generator, ttl_seconds=1))
        # The greatest timestamp is in a row block of a large partition.
        max_timestamp = LOAD_TIMESTAMP + MAX_OFFSET
        for row in range(100):
            insert = f"INSERT INTO @ (k, c, label) VALUES (-1, {row}, '{'x' * 5000}')"
            timestamp = max_timestamp if row == 70 else LOAD_TIMESTAMP
            write_with_reference(session, "v1", f"{insert} USING TIMESTAMP {timestamp}")
        session.execute("INSERT INTO reference (k, c) VALUES (-2, 0) USING TTL 1")
        wait_until(
            lambda: not select_rows(session, "SELECT k FROM reference WHERE k = -2"),
            "the values with a TTL have expired",
        )
        cluster.close_sessions()
        for node in cluster.nodes:
            node.run_admin_command("flush")
        for node in cluster.nodes:
            cluster.stop_node_safely(node)
            cluster.start_node(node)
        wait_until_upgraded(cluster)
        for node in cluster.nodes:
            node.wait_until_recovered()

        session = cluster.open_session()
        session.set_keyspace("ks")
        session.execute("CREATE ALIAS a FOR v1")
        session.execute("ALTER ALIAS a FOR v1 ALSO WRITE v2")
        for (where, column), value in read_values(session, "v1").items():
            update = f"UPDATE v2 USING TIMESTAMP {LOAD_TIMESTAMP} SET {column} = %s WHERE {where}"
            session.execute(update, [value])
        for tables in ("v2 ALSO WRITE v1", "v2"):
            for _ in range(300):
                write_with_reference(session, "a", draw_write(generator, ttl_seconds=86400))
            session.execute(f"ALTER ALIAS a FOR {tables}")
        assert read_values(session, "a") == read_values(session, "reference")
        with pytest.raises(InvalidRequest, match=f"is not above {max_timestamp}"):
            session.execute(f"DELETE FROM a USING TIMESTAMP {max_timestamp} WHERE k = 1")
