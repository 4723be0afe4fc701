"""A write that waits in a socket, because of a pause or back-pressure, keeps its time."""

import signal
import socket
import ssl
import sys
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from faults.injection import pause_node
from harness.certificates import create_certificate, create_node_certificate
from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    Node,
    create_keyspace,
    run_cluster,
    select_rows,
    wait_until,
)
from harness.frames import CQL_PORT, Frame, Opcode, RawConnection, make_query_frame

# Their responses exceed the socket buffers.
READ_COUNT = 400
WRITE_COUNT = 2
# A node dates unread input kMaxKernelTickError later than the kernel, whose tick is up to 10 ms.
MAX_ARRIVAL_ERROR_S = 0.11


def is_stopped(node: Node) -> bool:
    paths = Path(f"/proc/{node.get_pid()}/task").glob("*/status")
    try:
        return all("T (stopped)" in path.read_text() for path in paths)
    except (FileNotFoundError, ProcessLookupError):  # An io_uring worker thread has exited.
        return False


def count_unread_bytes(node: Node) -> int:
    """In the sockets of the CQL port."""
    local_address = (
        f"{int.from_bytes(socket.inet_aton(node.address), sys.byteorder):08X}:{CQL_PORT:04X}"
    )
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    return sum(int(row[4].split(":")[1], 16) for row in rows if row[1] == local_address)


def test_copy_that_waited_at_a_paused_node_does_not_restart_its_ttl(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(cores_per_node=1))
    paused_node = cluster.nodes[0]
    session = cluster.open_session(cluster.nodes[1])
    create_keyspace(session, "ks")
    session.execute("CREATE TABLE t (k int PRIMARY KEY, v int)")
    paused_session = cluster.open_session(paused_node)

    paused_node.send_signal(signal.SIGSTOP)
    try:
        wait_until(lambda: is_stopped(paused_node), "all threads have stopped")
        text = "INSERT INTO ks.t (k, v) VALUES (1, 1) USING TTL 1000"
        copy = paused_session.execute_async(text)
        # The driver sends from another thread.
        wait_until(lambda: count_unread_bytes(paused_node) > len(text), "the write has arrived")
        time.sleep(5 + MAX_ARRIVAL_ERROR_S)
    finally:
        paused_node.send_signal(signal.SIGCONT)
    copy.result()
    [(remaining_seconds,)] = select_rows(session, "SELECT ttl(v) FROM t WHERE k = 1")
    assert remaining_seconds <= 995


def test_write_at_a_paused_node_gets_a_timestamp_between_its_send_and_the_resumption(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(1, 1, settings={"write_timeout_ms": 50_000}))
    [node] = cluster.nodes
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute("CREATE TABLE t (k int PRIMARY KEY, v int)")
    for key in range(4):
        with RawConnection(node.address) as connection:
            connection.send_startup()
            write = make_query_frame(f"INSERT INTO ks.t (k, v) VALUES ({key}, 1)").encode()
            with pause_node(node):
                wait_until(lambda: is_stopped(node), "all threads have stopped")
                send_time = time.time()
                connection.socket.sendall(write)
                time.sleep(1)
                resume_time = time.time()
            assert connection.read_frame().opcode == Opcode.RESULT
        [(timestamp,)] = select_rows(session, f"SELECT writetime(v) FROM t WHERE k = {key}")
        assert send_time <= timestamp / 1e6 <= resume_time


@pytest.mark.parametrize("uses_tls", [False, True])
def test_write_behind_unread_responses_is_dated_by_its_arrival(
    tmp_path: Path, uses_tls: bool
) -> None:
    settings = {
        "cql_tls": "true",
        "tls_certificate_file": tmp_path / "node.pem",
        "tls_key_file": tmp_path / "node.key",
        "tls_ca_file": tmp_path / "ca.pem",
    }

    def create_certificates(cluster: LocalCluster) -> None:
        create_certificate(tmp_path, "ca")
        create_node_certificate(tmp_path, [cluster.nodes[0].address])

    options = ClusterOptions(1, 1, settings=settings if uses_tls else {})
    with run_cluster(tmp_path, options, create_certificates) as cluster:
        context = ssl.create_default_context(cafile=tmp_path / "ca.pem") if uses_tls else None
        session = cluster.open_session(ssl_context=context)
        create_keyspace(session, "ks", replication_factor=1)
        session.execute("CREATE TABLE t (k int PRIMARY KEY, v blob)")
        session.execute("INSERT INTO t (k, v) VALUES (0, %s)", [bytes(200_000)])
        send_times = {}
        with RawConnection(cluster.nodes[0].address, tls_context=context) as connection:
            connection.send_startup()
            read = make_query_frame("SELECT v FROM ks.t WHERE k = 0").encode()
            connection.socket.sendall(read * READ_COUNT)
            for key in range(1, WRITE_COUNT + 1):
                time.sleep(2)
                # With TLS, these records make the ciphertext much longer than the plaintext.
                for _ in range(100):
                    connection.socket.sendall(Frame(Opcode.OPTIONS).encode())
                send_times[key] = time.time()
                write = make_query_frame(f"INSERT INTO ks.t (k, v) VALUES ({key}, 0x01)")
                connection.socket.sendall(write.encode())
            time.sleep(4)
            assert select_rows(session, "SELECT k FROM t") == [(0,)], "the writes did not wait"
            read_time = time.time()
            for _ in range(READ_COUNT + 101 * WRITE_COUNT):
                assert connection.read_frame().opcode != Opcode.ERROR
        for key, send_time in send_times.items():
            [(timestamp,)] = select_rows(session, f"SELECT writetime(v) FROM t WHERE k = {key}")
            assert send_time <= timestamp / 1e6 < read_time
