"""What an operator sees of tables, keys, statements and clients."""

import os
import re
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
from cassandra import ConsistencyLevel, InvalidRequest, Unauthorized
from cassandra.auth import PlainTextAuthProvider
from cassandra.cluster import Session
from cassandra.concurrent import execute_concurrent_with_args

from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    create_keyspace,
    run_widecore,
    select_rows,
    wait_until,
)


def test_requests_and_sizes_are_reported_by_table(
    shared_cluster: LocalCluster, session: Session
) -> None:
    coordinator, replica, _ = shared_cluster.nodes
    keyspace = session.keyspace
    for name in ("busy", "idle"):
        session.execute(f"CREATE TABLE {name} (p int PRIMARY KEY, v int)")
    client = shared_cluster.open_session(coordinator)
    for p in range(5):
        client.execute(f"INSERT INTO {keyspace}.busy (p, v) VALUES ({p}, 0)")
    select = client.prepare(f"SELECT * FROM {keyspace}.busy WHERE p = 1")
    select.consistency_level = ConsistencyLevel.ALL
    for _ in range(7):
        client.execute(select)
    with pytest.raises(InvalidRequest):
        client.execute(f"SELECT * FROM {keyspace}.busy WHERE p = 1 LIMIT 0")
    coordinator.run_admin_command("flush")

    busy, idle = coordinator.run_admin_command("table-stats", "--keyspace", keyspace)["tables"]
    assert [busy["read"][key] for key in ("count", "error_count")] == [8, 1]
    assert [busy["write"][key] for key in ("count", "error_count")] == [5, 0]
    assert min(busy["write"]["p99_us"], busy["sstable_bytes"], busy["cache_hit_count"]) > 0
    assert idle["read"]["count"] == idle["sstable_bytes"] == idle["cache_hit_count"] == 0
    table = f"{keyspace}.busy"
    assert table in run_widecore("admin", "--host", coordinator.address, "table-stats").stdout
    [selected] = coordinator.run_admin_command("table-stats", "--table", idle["table"])["tables"]
    assert selected["table"] == idle["table"]
    count_metric = "widecore_table_request_latency_seconds_count"
    assert coordinator.sum_metric(count_metric, table=table, operation="write") == 5
    assert coordinator.sum_metric("widecore_table_request_errors_total", table=table) == 1
    assert coordinator.sum_metric("widecore_table_cache_hits_total", table=table) > 0

    def has_size_metric() -> bool:
        replica.run_admin_command("flush")
        try:
            return replica.sum_metric("widecore_table_sstable_bytes", table=table) > 0
        except AssertionError:
            return False

    wait_until(has_size_metric, "a node that coordinated nothing reports the size")
    session.execute("TRUNCATE busy")
    wait_until(lambda: not has_size_metric(), "the size follows the truncation")


def test_tables_beyond_the_limit_share_their_series(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1, cores_per_node=1))
    session = cluster.open_session(schema_metadata_enabled=False)
    create_keyspace(session, "ks", replication_factor=1)
    for index in range(203):
        session.execute(f"CREATE TABLE t{index} (p int PRIMARY KEY)")
        session.execute(f"SELECT * FROM t{index} WHERE p = 0")
    others = cluster.nodes[0].run_admin_command("table-stats")["tables"][-1]
    assert (others["table"], others["read"]["count"]) == ("(other)", 3)


def test_hot_key_of_another_node_is_listed_and_logged(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(settings={"hot_key_rate": 100}))
    observer, server, third = cluster.nodes
    session = cluster.open_session(server)
    create_keyspace(session, "ks")
    session.execute("CREATE TABLE t (p int PRIMARY KEY)")
    session.execute("INSERT INTO t (p) VALUES (42)")
    [(token,)] = select_rows(session, "SELECT token(p) FROM t")
    select = session.prepare("SELECT * FROM t WHERE p = ?")
    select.consistency_level = ConsistencyLevel.ONE
    third.kill_process()
    is_stopping = Event()

    def read_until_stopped() -> None:
        while not is_stopping.is_set():
            execute_concurrent_with_args(session, select, [(42,)] * 500, raise_on_first_error=False)

    with ThreadPoolExecutor(1) as executor:
        executor.submit(read_until_stopped)
        try:
            line = f"hot partition: table=ks.t token={token} "
            wait_until(lambda: line in server.read_log(), "the key is logged")
            result = observer.run_admin_command("top-partitions")
            assert observer.run_admin_command("top-partitions", "--local")["partitions"] == []
        finally:
            is_stopping.set()
    [partition] = result["partitions"]
    assert (partition["key"], partition["node"]) == ("0000002a", server.address)
    assert [entry["node"] for entry in result["missing_nodes"]] == [third.address]
    assert server.read_log().count(line) <= cluster.options.cores_per_node


def test_slow_log_names_the_statement_and_the_slowest_key(cluster: LocalCluster) -> None:
    coordinator, _, peer = cluster.nodes
    session = cluster.open_session(coordinator)
    create_keyspace(session, "ks", replication_factor=1)
    session.execute("CREATE TABLE t (p int PRIMARY KEY)")
    execute_concurrent_with_args(session, "INSERT INTO t (p) VALUES (%s)", zip(range(1500)))
    tokens = dict(select_rows(session, "SELECT p, token(p) FROM t"))
    metadata = session.cluster.metadata

    def list_keys(address: str) -> list[int]:
        return [
            p
            for p in range(1500)
            if metadata.get_replicas("ks", p.to_bytes(4))[0].address == address
        ]

    # The slow key is in the first of several rounds.
    slow_key = list_keys(peer.address)[5]
    keys = [slow_key, *list_keys(coordinator.address)]
    select = session.prepare("SELECT * FROM t WHERE p IN ? LIMIT 987654")
    pattern = (
        rf"slow multi_read: .* token={tokens[slow_key]} partitions={len(keys)} .*"
        r" statement=SELECT \* FROM t WHERE p IN \? LIMIT \?\n"
    )

    def is_read_logged() -> bool:
        peer.send_signal(signal.SIGSTOP)
        session.execute_async(select, [keys])
        time.sleep(0.2)
        peer.send_signal(signal.SIGCONT)
        time.sleep(0.2)
        return re.search(pattern, coordinator.read_log()) is not None

    wait_until(is_read_logged, "the key that waited for the peer is logged")


def test_tracing_flag_gets_a_warning_and_the_result(session: Session) -> None:
    session.execute("CREATE TABLE t (p int PRIMARY KEY)")
    assert session.execute("INSERT INTO t (p) VALUES (1)").response_future.warnings is None
    result = session.execute("SELECT p FROM t WHERE p = 1", trace=True)
    [warning] = result.response_future.warnings
    assert re.match(r"Tracing is not supported.* total_ms=.* table=.*\.t token=", warning)
    assert result.one().p == 1


def test_system_tables_describe_the_stored_data(
    shared_cluster: LocalCluster, session: Session
) -> None:
    session.execute("CREATE TABLE narrow (p int PRIMARY KEY, v blob)")
    session.execute("CREATE TABLE wide (p int, c int, v blob, PRIMARY KEY (p, c))")
    insert = session.prepare("INSERT INTO narrow (p, v) VALUES (?, ?)")
    insert.consistency_level = ConsistencyLevel.ALL
    execute_concurrent_with_args(session, insert, [(p, os.urandom(1000)) for p in range(4000)])
    insert = session.prepare("INSERT INTO wide (p, c, v) VALUES (?, ?, ?)")
    insert.consistency_level = ConsistencyLevel.ALL
    for first_row in (0, 100):
        for p, row_count in enumerate([2, 15, 30]):
            rows = [(p, first_row + c, os.urandom(50_000)) for c in range(row_count)]
            execute_concurrent_with_args(session, insert, rows, concurrency=4)
        for node in shared_cluster.nodes:
            node.run_admin_command("flush")

    condition = f"WHERE keyspace_name = '{session.keyspace}'"
    query = f"SELECT partition_token, partition_size FROM system.large_partitions {condition}"
    tokens = dict(select_rows(session, "SELECT DISTINCT p, token(p) FROM wide"))
    assert select_rows(session, query) == [
        (tokens[2], pytest.approx(3e6, rel=0.05)),
        (tokens[1], pytest.approx(1.5e6, rel=0.05)),
    ]
    query = f"SELECT * FROM system.size_estimates {condition} AND table_name = 'narrow'"
    ranges = [
        row
        for node in shared_cluster.nodes
        for row in shared_cluster.open_session(node).execute(query)
    ]
    width = sum(int(row.range_end) - int(row.range_start) for row in ranges)
    assert width == pytest.approx(2**64)
    assert sum(row.partitions_count for row in ranges) == pytest.approx(4000, rel=0.2)
    size = sum(row.partitions_count * row.mean_partition_size for row in ranges)
    assert size == pytest.approx(4e6, rel=0.2)
    assert select_rows(session, "SELECT rpc_port FROM system.local") == [(9042,)]


def test_clients_are_listed_for_superusers(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    password_file = tmp_path_factory.mktemp("secrets") / "password"
    password_file.touch(mode=0o600)
    password_file.write_text("superuser password\n")
    settings = {"superuser_password_file": password_file}
    cluster = start_cluster(ClusterOptions(node_count=1, settings=settings))
    admin = cluster.open_session(auth_provider=PlainTextAuthProvider("admin", "superuser password"))
    admin.execute("CREATE ROLE bidder WITH PASSWORD = 'bidder password' AND LOGIN = true")
    bidder = cluster.open_session(auth_provider=PlainTextAuthProvider("bidder", "bidder password"))
    for table in ("clients", "large_partitions"):
        with pytest.raises(Unauthorized, match="needs a superuser"):
            bidder.execute(f"SELECT * FROM system.{table}")
    assert select_rows(bidder, "SELECT * FROM system.size_estimates") == []
    clients = [row for row in admin.execute("SELECT * FROM system.clients") if row.username]
    assert {row.username for row in clients} == {"admin", "bidder"}
    assert all("Python" in row.driver_name for row in clients)
    assert sum(row.request_count for row in clients if row.username == "bidder") >= 3
    bidder.cluster.shutdown()
    query = "SELECT username FROM system.clients"
    wait_until(lambda: ("bidder",) not in select_rows(admin, query), "the connections are gone")
