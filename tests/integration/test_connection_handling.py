"""TLS handshakes and closure, and the HTTP semantics of the probes."""

import http.client
import signal
import socket
import ssl
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass

import pytest

from harness.certificates import create_certificate, create_node_certificate, write_secret
from harness.cluster import HTTP_PORT, ClusterOptions, LocalCluster, Node, run_cluster, wait_until
from harness.frames import CQL_PORT, Frame, Opcode

ADMIN_HEADERS = {"Content-Type": "application/json"}


@dataclass
class TlsNode:
    node: Node
    context: ssl.SSLContext

    def read_until_close_notify(self, port: int, request: bytes) -> bytes:
        """Raises ssl.SSLError if the connection ends without close_notify."""
        transport = socket.create_connection((self.node.address, port), timeout=60)
        with self.context.wrap_socket(
            transport, server_hostname=self.node.address, suppress_ragged_eofs=False
        ) as connection:
            connection.sendall(request)
            return b"".join(iter(lambda: connection.recv(65536), b""))


@pytest.fixture(scope="module")
def tls_node(tmp_path_factory: pytest.TempPathFactory) -> Iterator[TlsNode]:
    directory = tmp_path_factory.mktemp("tls")
    settings = {
        "superuser_password_file": write_secret(directory / "password", "password"),
        **dict.fromkeys(["cql_tls", "http_tls"], "true"),
        "tls_certificate_file": directory / "node.pem",
        "tls_key_file": directory / "node.key",
        "tls_ca_file": directory / "ca.pem",
    }

    def create_certificates(cluster: LocalCluster) -> None:
        create_certificate(directory, "ca")
        create_node_certificate(directory, [node.address for node in cluster.nodes])

    options = ClusterOptions(node_count=1, settings=settings)
    with run_cluster(directory, options, create_certificates) as cluster:
        context = ssl.create_default_context(cafile=directory / "ca.pem")
        context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
        yield TlsNode(cluster.nodes[0], context)


def test_tls_connections_end_with_close_notify(tls_node: TlsNode) -> None:
    response = tls_node.read_until_close_notify(HTTP_PORT, b"GET /health HTTP/1.1\r\n\r\n")
    assert response.endswith(b"every core responds\n")
    unsupported_version = Frame(Opcode.OPTIONS, version=9).encode()
    assert tls_node.read_until_close_notify(CQL_PORT, unsupported_version)[4] == Opcode.ERROR


def test_client_without_a_common_cipher_suite_is_logged(tls_node: TlsNode) -> None:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.set_ciphers("AES128-SHA:AES256-SHA")  # The defaults of Spark's connector.
    address = tls_node.node.address
    with (
        socket.create_connection((address, CQL_PORT), 60) as transport,
        pytest.raises(ssl.SSLError),
    ):
        context.wrap_socket(transport, server_hostname=address)
    wait_until(lambda: "no shared cipher" in tls_node.node.read_log(), "the node logs the reason")


def test_abandoned_handshakes_are_not_computed(tls_node: TlsNode) -> None:
    output = ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        tls_node.context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="node").do_handshake()
    client_hello = output.read()
    address = (tls_node.node.address, CQL_PORT)
    with ExitStack() as stack:
        tls_node.node.send_signal(signal.SIGSTOP)
        try:
            connections = [
                stack.enter_context(socket.create_connection(address, 60)) for _ in range(100)
            ]
            for connection in connections:
                connection.sendall(client_hello)
            for connection in connections[1:]:
                connection.shutdown(socket.SHUT_WR)
        finally:
            tls_node.node.send_signal(signal.SIGCONT)
        assert connections[0].recv(1) != b""
        for connection in connections[1:]:
            with suppress(ConnectionResetError):
                assert connection.recv(1) == b""


@pytest.mark.parametrize("path", ["/health", "/ready", "/metrics", "/unknown", "/admin/status"])
def test_head_has_the_status_of_get_and_no_body(tls_node: TlsNode, path: str) -> None:
    get_response, head_response = (
        tls_node.read_until_close_notify(HTTP_PORT, f"{method} {path} HTTP/1.1\r\n\r\n".encode())
        for method in ("GET", "HEAD")
    )
    head, _, body = get_response.partition(b"\r\n\r\n")
    assert f"Content-Length: {len(body)}".encode() in head.splitlines()
    assert head_response.splitlines()[0] == head.splitlines()[0]
    assert head_response.endswith(b"\r\n\r\n")


@pytest.mark.parametrize(
    ("method", "path", "status", "header", "expected_prefix"),
    [
        ("POST", "/admin/status", 401, "WWW-Authenticate", "Basic realm="),
        ("GET", "/admin/status", 405, "Allow", "POST"),
        ("POST", "/health", 405, "Allow", "GET, HEAD"),
        ("GET", "/health", 426, "Upgrade", "TLS/"),
    ],
)
def test_refusals_have_their_required_headers(
    tls_node: TlsNode, method: str, path: str, status: int, header: str, expected_prefix: str
) -> None:
    address = tls_node.node.address
    connection = (
        http.client.HTTPConnection(address, HTTP_PORT)
        if status == http.client.UPGRADE_REQUIRED
        else http.client.HTTPSConnection(address, HTTP_PORT, context=tls_node.context)
    )
    with closing(connection):
        connection.request(method, path, headers=ADMIN_HEADERS)
        response = connection.getresponse()
        assert response.status == status
        assert response.headers[header].startswith(expected_prefix)
        assert response.headers["Date"].endswith(" GMT")
