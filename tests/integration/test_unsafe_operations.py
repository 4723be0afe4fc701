"""Certificates that would lock somebody out, and passwords on plaintext connections."""

import base64
import shutil
import signal
import socket
import ssl
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest

from harness.cluster import (
    HTTP_OPENER,
    HTTP_PORT,
    ClusterOptions,
    LocalCluster,
    Node,
    create_keyspace,
    run_cluster,
    run_widecore,
    wait_until,
)
from harness.frames import CQL_PORT

PASSWORD = "a password for the test"
ALL_PORTS = ["cql_tls", "http_tls", "internode_tls"]
SIGNING_CONFIGURATION = """
[ca]
default_ca = test
[test]
database = index
serial = serial
new_certs_dir = .
default_md = sha256
unique_subject = no
copy_extensions = copy
policy = policy
[policy]
commonName = supplied
"""
NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc"


def run_openssl(directory: Path, arguments: str) -> None:
    subprocess.run(["openssl", *arguments.split()], cwd=directory, check=True, capture_output=True)


def issue_certificate(
    directory: Path,
    addresses: list[str],
    authority: str = "ca",
    usage: str = "serverAuth,clientAuth",
    validity: str = "-days 2",
) -> None:
    """Writes node.pem and node.key."""
    names = ",".join(f"IP:{address}" for address in addresses)
    extensions = f"-addext subjectAltName={names} -addext extendedKeyUsage={usage}"
    run_openssl(directory, f"req {NEW_KEY} -keyout node.key -out csr -subj /CN=node {extensions}")
    (directory / "signing.cnf").write_text(SIGNING_CONFIGURATION)
    (directory / "index").touch()
    signer = f"-config signing.cnf -cert {authority}.pem -keyfile {authority}.key -rand_serial"
    run_openssl(directory, f"ca -batch -notext {signer} -in csr -out node.pem {validity}")


def trust_authorities(directory: Path, *names: str, file_name: str = "trusted.pem") -> None:
    (directory / file_name).write_text("".join((directory / f"{n}.pem").read_text() for n in names))


@contextmanager
def run_tls_cluster(directory: Path, node_count: int, ports: list[str]) -> Iterator[LocalCluster]:
    (directory / "password").touch(mode=0o600)
    (directory / "password").write_text(PASSWORD)
    settings = {
        "superuser_password_file": directory / "password",
        **dict.fromkeys(ports, "true"),
        "tls_certificate_file": directory / "node.pem",
        "tls_key_file": directory / "node.key",
        "tls_ca_file": directory / "trusted.pem",
    }

    def create_certificates(cluster: LocalCluster) -> None:
        for name in ("ca", "next"):
            output = f"-keyout {name}.key -out {name}.pem -subj /CN={name}"
            run_openssl(directory, f"req -x509 {NEW_KEY} {output}")
        trust_authorities(directory, "ca")
        trust_authorities(directory, "ca", "next", file_name="operator.pem")
        issue_certificate(directory, [node.address for node in cluster.nodes])

    options = ClusterOptions(node_count, 1, settings=settings)
    with run_cluster(directory, options, create_certificates) as cluster:
        yield cluster


def run_admin(node: Node, command: str) -> subprocess.CompletedProcess[str]:
    directory = node.directory.parent
    files = ["--password-file", directory / "password", "--tls-ca-file", directory / "operator.pem"]
    return run_widecore("admin", "--host", node.address, *files, command, check=False)


def test_unverifiable_certificate_is_refused_at_reload_and_start(tmp_path: Path) -> None:
    with run_tls_cluster(tmp_path, 1, ALL_PORTS) as cluster:
        [node] = cluster.nodes
        cases: list[tuple[str, dict[str, Any]]] = [
            ("unable to get local issuer", {"authority": "next"}),
            ("has expired", {"validity": "-startdate 20200101000000Z -enddate 20200102000000Z"}),
            ("not yet valid", {"validity": "-startdate 20900101000000Z -enddate 20900102000000Z"}),
            (f"IP:{node.address}", {"addresses": [f"{cluster.address_prefix}9"]}),
            ("clientAuth", {"usage": "serverAuth"}),
            ("serverAuth", {"usage": "clientAuth"}),
        ]
        original = ssl.get_server_certificate((node.address, CQL_PORT))
        for expected_reason, options in cases:
            issue_certificate(tmp_path, **{"addresses": [node.address], **options})
            assert expected_reason in run_admin(node, "reload-certificates").stderr
        shutil.copy(tmp_path / "ca.key", tmp_path / "node.key")
        assert "mismatch" in run_admin(node, "reload-certificates").stderr
        assert ssl.get_server_certificate((node.address, CQL_PORT)) == original
        issue_certificate(tmp_path, [node.address])
        node.send_signal(signal.SIGHUP)
        wait_until(lambda: "reloaded the configuration" in node.read_log(), "SIGHUP is handled")
        assert ssl.get_server_certificate((node.address, CQL_PORT)) != original

        node.kill_process()
        for expected_reason, options in cases:
            issue_certificate(tmp_path, **{"addresses": [node.address], **options})
            start = ["cluster", "start-node", "--directory", tmp_path, "--node=1"]
            assert expected_reason in run_widecore(*start, check=False).stderr


def test_authority_is_replaced_only_in_a_safe_order(tmp_path: Path) -> None:
    with run_tls_cluster(tmp_path, 2, ALL_PORTS) as cluster:
        first, second = cluster.nodes
        addresses = [first.address, second.address]

        def reload_files(node: Node, issuer: str, *authorities: str) -> str:
            issue_certificate(tmp_path, addresses, issuer)
            trust_authorities(tmp_path, *authorities)
            return run_admin(node, "reload-certificates").stderr

        assert "first add its authority" in reload_files(first, "next", "next")
        assert reload_files(first, "ca", "ca", "next") == ""
        assert f"{second.address} would not verify" in reload_files(first, "next", "ca", "next")
        assert reload_files(second, "ca", "ca", "next") == ""
        assert reload_files(first, "next", "ca", "next") == ""
        assert f"certificate of node {second.address}" in reload_files(first, "next", "next")
        assert reload_files(second, "next", "next") == ""
        assert reload_files(first, "next", "next") == ""
        second.kill_process()
        cluster.start_node(second)


def relay_connections(listener: socket.socket, node: Node) -> bytes:
    """Passes each request to `node` until `listener` is shut down, and returns all requests."""
    requests = b""
    while True:
        try:
            client, _ = listener.accept()
        except OSError:
            return requests
        with client, socket.create_connection((node.address, HTTP_PORT)) as server:
            request = client.recv(65536)
            requests += request
            server.sendall(request)
            client.sendall(server.makefile("rb").read())


@pytest.mark.parametrize("port", ALL_PORTS)
def test_admin_password_is_never_sent_in_clear_to_a_node_with_tls(
    tmp_path: Path, port: str
) -> None:
    with run_tls_cluster(tmp_path, 1, [port]) as cluster:
        [node] = cluster.nodes
        with socket.create_server((node.address, 0)) as listener, ThreadPoolExecutor() as executor:
            requests = executor.submit(relay_connections, listener, node)
            host = f"--host={node.address}:{listener.getsockname()[1]}"
            login = ["--password-file", tmp_path / "password", "--allow-plaintext-password"]
            result = run_widecore("admin", host, *login, "status", check=False)
            listener.shutdown(socket.SHUT_RDWR)
        assert b"POST /admin/status" in requests.result()
        assert base64.b64encode(f"admin:{PASSWORD}".encode()) not in requests.result()
        assert "--tls-ca-file" in result.stderr
        assert "serving" in run_admin(node, "status").stdout
        if port != "http_tls":
            assert HTTP_OPENER.open(f"http://{node.address}:{HTTP_PORT}/metrics").status == 200


def test_only_options_without_effect_are_reported_as_such(cluster: LocalCluster) -> None:
    session = cluster.open_session()
    create_keyspace(session, "ks")
    create = "CREATE TABLE t (k int PRIMARY KEY) WITH allow_auto_snapshot = false"
    [warning] = session.execute(f"{create} AND crc_check_chance = 1").response_future.warnings
    assert warning.endswith("no effect in widecore: crc_check_chance")
