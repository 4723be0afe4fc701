"""Very wide partitions, many connections and restarts give right answers and no errors."""

import json
import time
from collections.abc import Callable

import pytest
from cassandra.cluster import Session

from faults.injection import pause_node
from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    create_keyspace,
    run_widecore,
    wait_until,
)
from harness.connection_storm import open_connections
from harness.wide_partitions import (
    CREATE_TABLE,
    DELETE_RANGE,
    DELETE_ROW,
    INSERT,
    execute_in_batches,
    select_positions,
)
from scenarios.traffic import ExtraTraffic, add_counts, run_timeline, select_groups

TABLE = "wide"
# Many times the byte limit of one replica read.
DEAD_ROW_COUNT = 40_000
LONG_TIMEOUTS = {"read_timeout_ms": 30_000, "write_timeout_ms": 30_000}


def write_rows(session: Session, key: int, positions: range, size: int = 0, ttl: int = 0) -> None:
    rows = ((key, position, bytes(size)) for position in positions)
    text = f"{INSERT.format(table=TABLE)} USING TTL {ttl}"
    execute_in_batches(session, text, rows, batch_size=16 if size else 200)


def list_bench_arguments(cluster: LocalCluster, *options: str) -> list[str]:
    """The timeout is so long that a loaded machine causes no error."""
    hosts = cluster.get_host_list()
    common = ["--users=200", "--threads=1", "--timeout-ms=10000"]
    return ["bench", "bid-lookup", f"--hosts={hosts}", *common, *options]


@pytest.mark.parametrize("cause", ["row_deletions", "range_deletions", "expiry"])
def test_paging_passes_many_dead_rows(
    shared_cluster: LocalCluster, session: Session, cause: str
) -> None:
    session.execute(CREATE_TABLE.format(table=TABLE))
    last = DEAD_ROW_COUNT + 1
    dead = range(1, last)
    write_rows(session, 0, range(0, last + 1, last))
    write_rows(session, 0, dead, ttl=1 if cause == "expiry" else 0)
    shared_cluster.nodes[0].run_admin_command("flush")
    if cause == "row_deletions":
        execute_in_batches(session, DELETE_ROW.format(table=TABLE), ((0, row) for row in dead))
    elif cause == "range_deletions":
        ranges = ((0, row, row + 8) for row in dead[::8])
        execute_in_batches(session, DELETE_RANGE.format(table=TABLE), ranges)
    else:
        wait_until(lambda: select_positions(session, TABLE, 0, 2) == [last, 0], "the rows expire")
    assert select_positions(session, TABLE, 0) == [last, 0]


def test_quorum_read_reconciles_many_deletions_that_a_replica_missed(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(cores_per_node=1, settings=LONG_TIMEOUTS))
    first, second, third = cluster.nodes
    session = cluster.open_session(first)
    create_keyspace(session, "ks")
    session.execute(CREATE_TABLE.format(table=TABLE))
    write_rows(session, 0, range(DEAD_ROW_COUNT + 1))
    third.kill_process()
    deletions = ((0, row + 1) for row in range(DEAD_ROW_COUNT))
    execute_in_batches(session, DELETE_ROW.format(table=TABLE), deletions)
    second.kill_process()
    cluster.start_node(third)
    returned_session = cluster.open_session(third)
    assert select_positions(returned_session, f"ks.{TABLE}", 0) == [0]


def test_partitions_larger_than_memory_are_compacted_and_read_in_bounded_memory(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    budget_bytes, row_bytes, row_count = 128 << 20, 8000, 20_000
    cluster = start_cluster(ClusterOptions(1, 1, f"{budget_bytes >> 20}M", LONG_TIMEOUTS))
    node = cluster.nodes[0]
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute(CREATE_TABLE.format(table=TABLE))
    write_rows(session, 0, range(row_count), row_bytes)
    write_rows(session, 1, range(3), row_bytes)
    node.run_admin_command("compact")

    assert select_positions(session, TABLE, 0) == list(range(row_count))[::-1]
    assert select_positions(session, TABLE, 1) == [2, 1, 0]
    bytes_read = node.sum_metric("widecore_disk_bytes_total", operation="read")
    assert select_positions(session, TABLE, 0, 10) == list(range(row_count))[::-1][:10]
    assert node.sum_metric("widecore_disk_bytes_total", operation="read") - bytes_read < 4 << 20
    assert node.sum_metric("widecore_process_allocated_bytes") < budget_bytes


def test_all_connections_of_a_storm_get_in(shared_cluster: LocalCluster, session: Session) -> None:
    session.execute(CREATE_TABLE.format(table=TABLE))
    write_rows(session, 0, range(2))
    node = shared_cluster.nodes[0]
    with open_connections(node.address, 3000):
        assert node.sum_metric("widecore_cql_connections") >= 3000
        assert select_positions(session, TABLE, 0) == [1, 0]
    wait_until(lambda: node.sum_metric("widecore_cql_connections") < 100, "the connections close")


def test_client_spreads_a_hot_key_over_all_cores(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(settings={"hot_key_rate": 100}))
    viral = ExtraTraffic("viral", 2000, write_fraction=0.01, user=7).format_option(0, 1000)

    def is_hot_on_all_cores() -> bool:
        return all(node.sum_metric("widecore_coordinator_hot_keys") >= 2 for node in cluster.nodes)

    with run_timeline(list_bench_arguments(cluster, "--rate=10", viral)) as timeline:
        wait_until(is_hot_on_all_cores, "every core receives the key")
        timeline.wait_for_seconds(int(timeline.get_elapsed_s()) + 1)
    total = add_counts(select_groups(timeline.seconds, ["viral"]))
    assert total.successes > 0
    assert total.wrong_answers == 0


def test_client_avoids_a_node_that_is_catching_up(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(cores_per_node=1, settings={"max_replay_rate": "16K"}))
    node = cluster.nodes[-1]
    missed_writes = "widecore_coordinator_unacknowledged_replica_writes_total"
    requests = "widecore_coordinator_requests_total"
    write_options = ["--rate=5000", "--write-fraction=1", "--idempotent-writes"]
    with run_timeline(list_bench_arguments(cluster, *write_options)), pause_node(node):
        wait_until(
            lambda: cluster.nodes[0].sum_metric(missed_writes) > 8000, "the backlog is large"
        )
    wait_until(lambda: node.sum_metric("widecore_catch_up_is_behind"), "the replay has started")
    with run_timeline(
        list_bench_arguments(cluster, "--rate=500", "--write-fraction=0")
    ) as timeline:
        initial_count = node.sum_metric(requests)
        timeline.sleep_until(3)
    # It is the preferred replica of 500 of these reads.
    assert node.sum_metric(requests) - initial_count < 200


@pytest.mark.parametrize("consistency", ["ONE", "QUORUM"])
def test_rolling_restart_fails_no_request(
    start_cluster: Callable[[ClusterOptions], LocalCluster], consistency: str
) -> None:
    cluster = start_cluster(ClusterOptions(cores_per_node=1, settings=LONG_TIMEOUTS))
    arguments = list_bench_arguments(cluster, "--rate=500", f"--consistency={consistency}")
    with run_timeline(arguments) as timeline:
        for node in cluster.nodes:
            cluster.stop_node_safely(node)
            cluster.start_node(node)
        timeline.wait_for_seconds(int(timeline.get_elapsed_s()) + 1)
    total = add_counts(select_groups(timeline.seconds, ["main"]))
    assert total.writes > 0
    assert (total.errors, total.wrong_answers) == ({}, 0)


@pytest.mark.parametrize(
    "text", ["[]", '{"name": "a", "rate": 1}', '{"users": 1}', '{"rate": "1"}']
)
def test_bench_refuses_invalid_extra_traffic(text: str) -> None:
    result = run_widecore(
        "bench", "ingest", "--rate=1", "--timeline", "--extra-traffic", text, check=False
    )
    assert result.returncode != 0
    assert "--extra-traffic" in result.stderr


def test_bench_timeline_waits_for_its_start_time(shared_cluster: LocalCluster) -> None:
    start_time = int(time.time()) + 6
    options = ["--rate=10", "--duration=1", "--timeline", f"--start-time={start_time}"]
    output = run_widecore(*list_bench_arguments(shared_cluster, *options)).stdout
    assert json.loads(output.splitlines()[0])["start_unix_seconds"] >= start_time
    assert time.time() >= start_time + 1
