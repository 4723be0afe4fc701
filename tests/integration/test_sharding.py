"""Requests and data stay on the core that owns their token, and cores take no locks."""

import re
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

from cassandra import ConsistencyLevel
from cassandra.metadata import Murmur3Token

from harness.cluster import LocalCluster, wait_until
from harness.load import WriteLoad, create_records_table, find_wrong_keys, write_records

IGNORE_MSB = 20


def count_misrouted_requests(cluster: LocalCluster) -> tuple[float, float]:
    """Returns the requests that arrived on a wrong node, and those on a wrong core."""
    metric = "widecore_coordinator_requests_total"
    return (
        sum(node.sum_metric(metric, route="non_replica_node") for node in cluster.nodes),
        sum(node.sum_metric(metric, route="other_core") for node in cluster.nodes),
    )


def test_driver_sends_prepared_requests_to_the_owning_node_and_core(cluster: LocalCluster) -> None:
    session = create_records_table(cluster.open_session(), replication_factor=1)
    wait_until(
        lambda: all(pool.get_state()["open_count"] == 2 for pool in session.get_pools()),
        "the driver has a connection to every core",
    )
    write_records(session, range(1000))
    assert find_wrong_keys(session, range(1000)) == []
    assert count_misrouted_requests(cluster) == (0, 0)
    for node in cluster.nodes:
        for core in ("0", "1"):
            metric = "widecore_cql_request_latency_seconds_count"
            assert node.sum_metric(metric, operation="write", core=core) > 100

    # A statement that is not prepared has no routing key. It is served all the same.
    for key in range(1000):
        assert session.execute(f"SELECT key FROM records WHERE key = {key}").one().key == key
    assert min(count_misrouted_requests(cluster)) > 100


def test_files_of_each_core_hold_exactly_its_tokens(cluster: LocalCluster) -> None:
    session = create_records_table(cluster.open_session(), replication_factor=2)
    session.cluster.profile_manager.default.consistency_level = ConsistencyLevel.ALL
    write_records(session, range(1000))
    for node in cluster.nodes:
        node.run_admin_command("flush")
    write_records(session, range(1000, 2000))

    expected_tokens: dict[str, set[tuple[int, int]]] = {
        node.address: set() for node in cluster.nodes
    }
    for key in range(2000):
        token = Murmur3Token.hash_fn(key.to_bytes(4))
        core = (((token + 2**63) << IGNORE_MSB) % 2**64 * 2) >> 64
        for host in session.cluster.metadata.get_replicas("ks", key.to_bytes(4)):
            expected_tokens[host.address].add((core, token))
    cluster.close_sessions()
    cluster.run_cluster_command("stop")
    for node in cluster.nodes:
        assert len(expected_tokens[node.address]) > 1000
        assert node.list_stored_tokens() == expected_tokens[node.address]


def test_cores_make_no_futex_wait_under_load(cluster: LocalCluster, tmp_path: Path) -> None:
    node = cluster.nodes[0]
    session = create_records_table(cluster.open_session(), replication_factor=3)
    core_thread_ids = []
    for task in Path(f"/proc/{node.get_pid()}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):  # io_uring worker threads exit.
            if re.fullmatch(r"core-?\d+\n", (task / "comm").read_text()):
                core_thread_ids.append(task.name)
    assert len(core_thread_ids) == 2
    trace_path = tmp_path / "trace"
    command = ["strace", "-o", str(trace_path), "-e", "trace=futex,io_uring_enter"]
    with subprocess.Popen([*command, "-p", ",".join(core_thread_ids)]) as tracer:
        try:
            with WriteLoad(session) as load:
                load.wait_for_writes(1000)
                node.run_admin_command("compact")
                load.wait_for_writes(1000)
            assert find_wrong_keys(session, load.acknowledged_keys) == []
        finally:
            tracer.send_signal(signal.SIGINT)
    trace = trace_path.read_text()
    assert trace.count("io_uring_enter(") > 100
    assert re.findall(r"futex\(.*FUTEX_(?:WAIT|LOCK).*", trace) == []
