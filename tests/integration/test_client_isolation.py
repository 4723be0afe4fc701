"""One client must not fail another, or itself on an idle cluster."""

import os
import resource
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from harness.cluster import BINARY, ClusterOptions, LocalCluster, Node, create_keyspace, wait_until
from harness.frames import (
    Opcode,
    RawConnection,
    make_execute_frame,
    make_query_frame,
    prepare_statement,
)
from harness.load import create_records_table, find_wrong_keys, write_records

StartCluster = Callable[[ClusterOptions], LocalCluster]

LOCAL_QUERY = "SELECT key FROM system.local"
BAD_CREDENTIALS_ERROR = 0x0100


@contextmanager
def restart_as_child(node: Node, **process_options: Any) -> Iterator[None]:
    def is_serving() -> bool:
        with suppress(OSError), RawConnection(node.address) as connection:
            connection.send_startup()
            return True
        return False

    node.kill_process()
    command = [str(BINARY), "server", "--config", str(node.directory / "widecore.yaml")]
    with subprocess.Popen(command, cwd=node.directory, **process_options) as process:
        try:
            (node.directory / "pid").write_text(str(process.pid))
            wait_until(is_serving, "the node serves")
            yield
        finally:
            process.kill()


def test_connections_leave_descriptors_for_storage(start_cluster: StartCluster) -> None:
    descriptor_limit = 256
    cluster = start_cluster(ClusterOptions(node_count=1, cores_per_node=1))
    [node] = cluster.nodes

    def set_descriptor_limit() -> None:
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))

    with restart_as_child(node, preexec_fn=set_descriptor_limit), ExitStack() as connections:
        session = create_records_table(cluster.open_session(), replication_factor=1)
        for _ in range(2 * descriptor_limit):
            connections.enter_context(RawConnection(node.address))
        write_records(session, range(100))
        node.run_admin_command("flush")
        assert not find_wrong_keys(session, range(100))
        assert node.sum_metric("widecore_cql_refused_connections_total") >= descriptor_limit


def test_full_standard_error_pipe_blocks_no_statement(start_cluster: StartCluster) -> None:
    [node] = start_cluster(ClusterOptions(node_count=1, cores_per_node=1)).nodes
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb") as reader, open(write_descriptor, "wb") as writer:
        os.set_blocking(write_descriptor, False)
        with suppress(BlockingIOError):
            while True:
                os.write(write_descriptor, b"\n" * 4096)
        os.set_blocking(write_descriptor, True)
        with restart_as_child(node, stderr=writer), RawConnection(node.address) as connection:
            connection.send_startup()
            keys = ", ".join(f"'{index}'" for index in range(9000))
            query = make_query_frame(f"{LOCAL_QUERY} WHERE key IN ({keys})")
            assert connection.exchange_frame(query).opcode == Opcode.RESULT
            reader.read1(1 << 20)
            node.run_admin_command("drain")
            assert any(b"log messages were dropped" in line for line in reader)


def test_clients_with_an_old_password_do_not_fail_a_correct_login(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    password_file = tmp_path / "password"
    password_file.touch(mode=0o600)
    password_file.write_text("the new password")
    options = ClusterOptions(1, 1, settings={"superuser_password_file": password_file})
    [node] = start_cluster(options).nodes
    with ExitStack() as stack, ThreadPoolExecutor(150) as executor:
        *outdated, current = [stack.enter_context(RawConnection(node.address)) for _ in range(151)]
        for connection in (*outdated, current):
            connection.send_startup(Opcode.AUTHENTICATE)
        logins = [executor.submit(each.send_credentials, "admin", "old") for each in outdated]
        wait_until(lambda: node.sum_metric("widecore_failed_logins_total"), "a login has failed")
        assert current.send_credentials("admin", "the new password").opcode == Opcode.AUTH_SUCCESS
        assert {login.result().get_error_code() for login in logins} == {BAD_CREDENTIALS_ERROR}


def test_bulk_load_in_partition_order_gets_no_error(start_cluster: StartCluster) -> None:
    concurrency, partition_count, row_count = 100, 6, 5000
    settings = {"hot_key_rate": 500, "write_timeout_ms": 50_000}
    cluster = start_cluster(ClusterOptions(cores_per_node=1, settings=settings))
    session = cluster.open_session()
    create_keyspace(session, "ks")
    session.execute("CREATE TABLE rows (key int, position int, PRIMARY KEY (key, position))")
    with RawConnection(cluster.nodes[0].address) as connection:
        connection.send_startup()
        insert = prepare_statement(connection, "INSERT INTO ks.rows (key, position) VALUES (?, ?)")
        for index in range(0, partition_count * row_count, concurrency):
            frames = [
                make_execute_frame(
                    insert, [each.to_bytes(4) for each in divmod(index + stream, row_count)], stream
                )
                for stream in range(concurrency)
            ]
            connection.socket.sendall(b"".join(frame.encode() for frame in frames))
            assert {connection.read_frame().opcode for _ in frames} == {Opcode.RESULT}
