"""What a peer without credentials, or with few, can hold or learn, and changes of credentials."""

import base64
import secrets
import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness.certificates import create_certificate, create_node_certificate, write_secret
from harness.cluster import (
    HTTP_PORT,
    ClusterOptions,
    LocalCluster,
    Node,
    run_cluster,
    run_widecore,
    wait_until,
)
from harness.frames import (
    Frame,
    Opcode,
    RawConnection,
    encode_bytes,
    encode_string,
    make_query_frame,
)

PASSWORD = secrets.token_hex(8)
UNAUTHORIZED_ERROR = 0x2100
NODE_CHALLENGE = "admin commands need the credentials of a superuser; use --password-file"
CREATE_KEYSPACE = (
    "CREATE KEYSPACE ks WITH replication = {{'class': 'SimpleStrategy', 'replication_factor': {}}}"
)


@pytest.fixture(scope="module")
def node(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Node]:
    directory = tmp_path_factory.mktemp("guards")
    settings = {"superuser_password_file": write_secret(directory / "password", PASSWORD)}
    with run_cluster(directory, ClusterOptions(1, 1, settings=settings)) as cluster:
        yield cluster.nodes[0]


def log_in(node: Node, role: str) -> RawConnection:
    connection = RawConnection(node.address)
    connection.send_startup(Opcode.AUTHENTICATE)
    assert connection.send_credentials(role, PASSWORD).opcode == Opcode.AUTH_SUCCESS
    return connection


def execute_query(connection: RawConnection, text: str) -> None:
    response = connection.exchange_frame(make_query_frame(text, level="ALL"))
    assert response.opcode == Opcode.RESULT, response


def create_role(node: Node, name: str, options: str = "") -> None:
    with log_in(node, "admin") as admin:
        execute_query(
            admin, f"CREATE ROLE {name} WITH PASSWORD = '{PASSWORD}' AND LOGIN = true {options}"
        )


def test_dropped_role_compiles_nothing_and_receives_no_events(node: Node) -> None:
    create_role(node, "former")
    with log_in(node, "admin") as admin, log_in(node, "former") as former:
        registration = Frame(Opcode.REGISTER, b"\x00\x01" + encode_string("SCHEMA_CHANGE"))
        assert former.exchange_frame(registration).opcode == Opcode.READY
        execute_query(admin, "DROP ROLE former")
        for frame in (
            Frame(Opcode.PREPARE, encode_bytes(b"SELECT * FROM system.local")),
            make_query_frame("SELECT absent FROM system.local"),
            Frame(Opcode.BATCH, b"\x01\x00\x01\x00" + encode_bytes(b"?") + b"\x00\x00\x00\x01\x00"),
        ):
            assert former.exchange_frame(frame).get_error_code() == UNAUTHORIZED_ERROR
        execute_query(admin, CREATE_KEYSPACE.format(1))
        assert former.is_closed_by_server()


def test_new_password_ends_the_sessions_of_the_earlier_one(node: Node) -> None:
    create_role(node, "rotated")
    with log_in(node, "admin") as admin, log_in(node, "rotated") as rotated:
        execute_query(admin, "ALTER ROLE rotated WITH PASSWORD = 'other'")
        response = rotated.exchange_frame(make_query_frame("SELECT key FROM system.local"))
        assert response.get_error_code() == UNAUTHORIZED_ERROR
        assert rotated.is_closed_by_server()


def test_unchanged_password_keeps_the_sessions_of_its_role(node: Node) -> None:
    create_role(node, "unchanged")
    with log_in(node, "admin") as admin, log_in(node, "unchanged") as client:
        execute_query(admin, f"ALTER ROLE unchanged WITH PASSWORD = '{PASSWORD}'")
        response = client.exchange_frame(make_query_frame("SELECT key FROM system.local"))
        assert response.opcode == Opcode.RESULT
        log_in(node, "unchanged").close()


def test_login_overtakes_queued_password_changes(node: Node) -> None:
    change_count = 60
    for name in ("guest", "application"):
        create_role(node, name)
    with log_in(node, "admin") as admin:
        change = "ALTER ROLE guest WITH PASSWORD = 'other'"
        admin.socket.sendall(
            b"".join(make_query_frame(change, stream).encode() for stream in range(change_count))
        )
        admin.socket.recv(1, socket.MSG_PEEK)
        log_in(node, "application").close()
        received_size = len(admin.socket.recv(65536, socket.MSG_PEEK))
        responses = [admin.read_frame() for _ in range(change_count)]
    assert received_size < sum(len(frame.encode()) for frame in responses[: change_count // 2])


def send_admin_login(node: Node, credentials: str, source: str) -> socket.socket:
    client = socket.create_connection((node.address, HTTP_PORT), 60, (source, 0))
    client.sendall(
        b"POST /admin/status HTTP/1.1\r\nContent-Type: application/json\r\n"
        b"Authorization: Basic " + base64.b64encode(credentials.encode()) + b"\r\n\r\n"
    )
    return client


def test_admin_login_overtakes_wrong_passwords_of_another_address(node: Node) -> None:
    create_role(node, "operator", "AND SUPERUSER = true")
    with ExitStack() as stack:
        metric = "widecore_password_verifications_total"
        count_before = node.sum_metric(metric)
        for index in range(300):
            stack.enter_context(send_admin_login(node, f"admin:{index}", node.address))
        with send_admin_login(node, f"operator:{PASSWORD}", node.address[:-1] + "2") as operator:
            assert operator.recv(12) == b"HTTP/1.1 200"
        assert node.sum_metric(metric) - count_before < 32


def test_wrong_passwords_of_many_addresses_fail_no_admin_login(tmp_path: Path) -> None:
    settings = {"superuser_password_file": write_secret(tmp_path / "password", PASSWORD)}
    options = ClusterOptions(1, 1, settings=settings)
    with run_cluster(tmp_path, options) as cluster, ExitStack() as stack:
        [node] = cluster.nodes
        for index in range(300):
            source = node.address[:-1] + str(2 + index % 8)
            stack.enter_context(send_admin_login(node, f"admin:{index}", source))
        with send_admin_login(node, f"admin:{PASSWORD}", node.address) as operator:
            assert operator.recv(12) == b"HTTP/1.1 200"


def test_idle_cql_connections_keep_no_client_from_logging_in(tmp_path: Path) -> None:
    connection_count = 8
    settings = {
        "superuser_password_file": write_secret(tmp_path / "password", PASSWORD),
        "max_connections": connection_count,
    }
    options = ClusterOptions(1, 2, settings=settings)
    with run_cluster(tmp_path, options) as cluster, ExitStack() as stack:
        [node] = cluster.nodes
        wait_until(lambda: node.sum_metric("widecore_cql_connections") == 0, "no client remains")
        clients = [stack.enter_context(log_in(node, "admin"))]
        for index in range(100):
            connection = stack.enter_context(RawConnection(node.address))
            connection.send_startup(Opcode.AUTHENTICATE)
            if index % 4 != 0:
                token = encode_bytes(f"\0admin\0{index}".encode())
                connection.socket.sendall(Frame(Opcode.AUTH_RESPONSE, token).encode())
        while len(clients) < connection_count:
            clients.append(stack.enter_context(log_in(node, "admin")))
            execute_query(clients[-1], "SELECT key FROM system.local")
        assert stack.enter_context(RawConnection(node.address)).is_closed_by_server()
        for client in clients:
            execute_query(client, "SELECT key FROM system.local")


def is_password_sent_after_challenge(node: Node, challenge: str, *flags: str) -> bool:
    """Runs an admin command against a mock server that always answers 401 with `challenge`."""

    def serve_requests(listener: socket.socket) -> bytes:
        requests = b""
        with suppress(OSError):
            while True:
                with listener.accept()[0] as client:
                    requests += client.recv(65536)
                    client.sendall(f"HTTP/1.1 401 Unauthorized\r\n\r\n{challenge}\n".encode())
        return requests

    with socket.create_server((node.address, 0)) as listener, ThreadPoolExecutor() as executor:
        requests = executor.submit(serve_requests, listener)
        host = f"--host={node.address}:{listener.getsockname()[1]}"
        login = f"--password-file={node.directory.parent}/password"
        run_widecore("admin", host, login, *flags, "status", check=False)
        listener.shutdown(socket.SHUT_RDWR)
    assert b"POST /admin/status" in requests.result()
    return b"Authorization" in requests.result()


def test_admin_sends_no_password_to_another_http_server(node: Node) -> None:
    assert not is_password_sent_after_challenge(node, "unauthorized", "--allow-plaintext-password")


def test_admin_sends_no_password_to_a_server_that_answers_like_a_node(node: Node) -> None:
    assert not is_password_sent_after_challenge(node, NODE_CHALLENGE)


def create_tls_files(cluster: LocalCluster) -> list[str]:
    """Returns the flags that name the files."""
    directory = cluster.directory
    create_certificate(directory, "ca")
    create_node_certificate(directory, [node.address for node in cluster.nodes])
    files = {"certificate": "node.pem", "key": "node.key", "ca": "ca.pem"}
    return [f"--set=tls_{kind}_file={directory / name}" for kind, name in files.items()]


def test_tls_key_that_every_user_may_read_is_refused(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ClusterOptions(1, 1)) as cluster:
        [node] = cluster.nodes
        flags = create_tls_files(cluster)
        (tmp_path / "node.key").chmod(0o604)
        node.kill_process()
        with pytest.raises(AssertionError):
            cluster.start_node(node, "--set=cql_tls=true", *flags)
        assert "node.key is accessible to every user" in node.read_log()


def can_write_to_all(coordinator: Node) -> bool:
    with RawConnection(coordinator.address) as client:
        client.send_startup()
        insert = make_query_frame("INSERT INTO ks.t (k) VALUES (1)", level="ALL")
        return client.exchange_frame(insert).opcode == Opcode.RESULT


def create_replicated_table(cluster: LocalCluster) -> None:
    with RawConnection(cluster.nodes[0].address) as connection:
        connection.send_startup()
        execute_query(connection, CREATE_KEYSPACE.format(2))
        execute_query(connection, "CREATE TABLE ks.t (k int PRIMARY KEY)")


def test_cluster_secret_and_internode_tls_change_one_node_at_a_time(tmp_path: Path) -> None:
    old, new = (write_secret(tmp_path / name, secrets.token_hex(16)) for name in ("old", "new"))
    options = ClusterOptions(2, 1, settings={"cluster_secret_file": old})
    with run_cluster(tmp_path, options) as cluster:
        tls_flags = create_tls_files(cluster)
        create_replicated_table(cluster)
        final_flags = [f"--set=cluster_secret_file={new}", "--set=internode_tls=true"]
        optional_tls = "--set=internode_tls_optional=true"
        for flags in (
            [f"--set=alternate_cluster_secret_file={new}", optional_tls],
            [f"--set=alternate_cluster_secret_file={old}", optional_tls, *final_flags],
            [
                *final_flags,
                "--set=alternate_cluster_secret_file=",
                "--set=internode_tls_optional=false",
            ],
        ):
            for node in cluster.nodes:
                node.kill_process()
                cluster.start_node(node, *tls_flags, *flags)
                wait_until(lambda: all(map(can_write_to_all, cluster.nodes)), "both nodes write")


@pytest.mark.parametrize("uses_tls", [False, True])
def test_first_cluster_secret_is_added_one_node_at_a_time(tmp_path: Path, uses_tls: bool) -> None:
    """A removal passes through the same pairs of settings, in reverse order."""
    secret_file = write_secret(tmp_path / "secret", secrets.token_hex(16))
    with run_cluster(tmp_path, ClusterOptions(2, 1)) as cluster:
        create_replicated_table(cluster)
        tls_flags = [*create_tls_files(cluster), "--set=internode_tls=true"] if uses_tls else []

        def restart_node(node: Node, step: int) -> None:
            node.kill_process()
            cluster.start_node(
                node,
                *tls_flags,
                f"--set=alternate_cluster_secret_file={secret_file if step == 1 else ''}",
                f"--set=cluster_secret_file={secret_file if step >= 2 else ''}",
                f"--set=cluster_secret_optional={'true' if step == 2 else 'false'}",
            )

        if uses_tls:
            for node in cluster.nodes:
                restart_node(node, 0)
        for step in (1, 2, 3):
            for node in cluster.nodes:
                restart_node(node, step)
                wait_until(lambda: all(map(can_write_to_all, cluster.nodes)), "both nodes write")
        restart_node(cluster.nodes[1], 0)
        reason = "different cluster secrets" if uses_tls else "nodes differ in their use"
        wait_until(lambda: reason in cluster.nodes[1].read_log(), "the node is refused")
