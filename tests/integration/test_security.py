"""Authentication, permissions and TLS."""

import random
import secrets
import socket
import ssl
import subprocess
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from cassandra import InvalidRequest, Unauthorized
from cassandra.auth import PlainTextAuthProvider
from cassandra.cluster import NoHostAvailable, Session
from cassandra.query import BatchStatement, BatchType

from harness.certificates import create_certificate, create_node_certificate, write_secret
from harness.cluster import (
    BINARY,
    HTTP_OPENER,
    HTTP_PORT,
    ClusterOptions,
    LocalCluster,
    Node,
    create_keyspace,
    run_cluster,
    run_widecore,
    select_rows,
    wait_until,
)
from harness.frames import CQL_PORT, Frame, Opcode, RawConnection, make_query_frame
from harness.known_issues import assert_promise, expect_failure
from harness.load import create_records_table, find_wrong_keys, write_records

PASSWORD = secrets.token_hex(8)
CLUSTER_SECRET = secrets.token_hex(16)
BAD_CREDENTIALS_ERROR = 0x0100
PROTOCOL_ERROR = 0x000A


@dataclass
class SecuredCluster:
    cluster: LocalCluster
    password_file: Path

    def open_session(self, username: str, password: str, **driver_options: Any) -> Session:
        provider = PlainTextAuthProvider(username, password)
        return self.cluster.open_session(auth_provider=provider, **driver_options)

    def run_admin(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        host = self.cluster.nodes[0].address
        return run_widecore(
            "admin", "--host", host, "--allow-plaintext-password", *arguments, check=False
        )


@pytest.fixture(scope="module")
def secured(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SecuredCluster]:
    directory = tmp_path_factory.mktemp("secured")
    settings = {
        "superuser_password_file": write_secret(directory / "password", PASSWORD),
        "cluster_secret_file": write_secret(directory / "secret", CLUSTER_SECRET),
        "log_level": "debug",
    }
    with run_cluster(directory, ClusterOptions(settings=settings)) as cluster:
        yield SecuredCluster(cluster, directory / "password")


@pytest.fixture(scope="module")
def superuser(secured: SecuredCluster) -> Session:
    return secured.open_session("admin", PASSWORD)


def assert_unauthorized(session: Session, *statements: object) -> None:
    for statement in statements:
        with pytest.raises(Unauthorized):
            session.execute(statement)


def test_nothing_is_served_before_login(secured: SecuredCluster) -> None:
    address = secured.cluster.nodes[0].address
    for username, password in [("admin", "wrong"), ("admin", ""), ("cassandra", PASSWORD)]:
        with RawConnection(address) as connection:
            connection.send_startup(Opcode.AUTHENTICATE)
            for frame in (
                make_query_frame("SELECT * FROM system.local"),
                Frame(Opcode.REGISTER, b"\x00\x00"),
                Frame(Opcode.AUTH_RESPONSE, b"\x00\x00\x00\x01\x00"),
            ):
                assert connection.exchange_frame(frame).get_error_code() == PROTOCOL_ERROR
            response = connection.send_credentials(username, password)
            assert response.get_error_code() == BAD_CREDENTIALS_ERROR
            assert connection.is_closed_by_server()


def test_repeated_logins_hash_once_per_core(secured: SecuredCluster) -> None:
    node = secured.cluster.nodes[1]
    count_before = node.sum_metric("widecore_password_verifications_total")
    for _ in range(50):
        with RawConnection(node.address) as connection:
            connection.send_startup(Opcode.AUTHENTICATE)
            assert connection.send_credentials("admin", PASSWORD).opcode == Opcode.AUTH_SUCCESS
    assert node.sum_metric("widecore_password_verifications_total") - count_before <= 2


def test_grants_apply_to_open_sessions(secured: SecuredCluster, superuser: Session) -> None:
    create_keyspace(superuser, "shop")
    for table in ("items", "orders"):
        superuser.execute(f"CREATE TABLE {table} (k int PRIMARY KEY)")
    superuser.execute("CREATE ROLE clerk WITH PASSWORD = 'it''s' AND LOGIN = true")
    clerk = secured.open_session("clerk", "it's")
    clerk.set_keyspace("shop")
    select = clerk.prepare("SELECT * FROM items")
    insert = "INSERT INTO items (k) VALUES (1)"
    assert_unauthorized(clerk, select, insert, "TRUNCATE items", "LIST ROLES")

    superuser.execute("GRANT SELECT ON KEYSPACE shop TO clerk")
    superuser.execute("GRANT MODIFY, ALTER ON items TO clerk")
    clerk.execute(insert)
    assert select_rows(clerk, select) == [(1,)]
    assert select_rows(clerk, "LIST ALL PERMISSIONS OF clerk") == [
        ("clerk", "<keyspace shop>", "SELECT"),
        ("clerk", "<table shop.items>", "ALTER"),
        ("clerk", "<table shop.items>", "MODIFY"),
    ]
    forbidden_insert = "INSERT INTO orders (k) VALUES (1)"
    assert_unauthorized(
        clerk,
        BatchStatement(BatchType.UNLOGGED).add(insert).add(forbidden_insert),
        f"BEGIN UNLOGGED BATCH {insert}; {forbidden_insert}; APPLY BATCH",
        "DROP TABLE items",
        "ALTER TABLE orders ADD v int",
        "CREATE TABLE other (k int PRIMARY KEY)",
        "DROP KEYSPACE shop",
        "GRANT ALL ON ALL KEYSPACES TO clerk",
        "ALTER ROLE clerk WITH SUPERUSER = true",
        "CREATE ROLE other",
    )

    superuser.execute("REVOKE SELECT ON KEYSPACE shop FROM clerk")
    superuser.execute("DROP TABLE items")
    superuser.execute("CREATE TABLE items (k int PRIMARY KEY)")
    assert_unauthorized(clerk, "SELECT * FROM orders", insert)


def test_role_lifecycle(secured: SecuredCluster, superuser: Session) -> None:
    create = "CREATE ROLE {} worker WITH PASSWORD = 'first' AND LOGIN = true"
    superuser.execute(create.format(""))
    superuser.execute(create.format("IF NOT EXISTS"))
    for statement in (create.format(""), "DROP ROLE admin", "GRANT ALL ON KEYSPACE none TO worker"):
        with pytest.raises(InvalidRequest):
            superuser.execute(statement)
    worker = secured.open_session("worker", "first")
    worker.execute("ALTER ROLE worker WITH PASSWORD = 'second'")
    with pytest.raises(NoHostAvailable, match="incorrect"):
        secured.open_session("worker", "first")
    worker = secured.open_session("worker", "second")
    assert select_rows(worker, "LIST ROLES OF worker") == [("worker", False, True)]
    superuser.execute("DROP ROLE worker")
    superuser.execute(create.format("") + " AND SUPERUSER = true")
    assert_unauthorized(worker, "LIST ROLES")


def test_admin_api_needs_a_superuser(
    secured: SecuredCluster, superuser: Session, tmp_path: Path
) -> None:
    superuser.execute("CREATE ROLE operator WITH PASSWORD = 'other' AND LOGIN = true")
    other_password = ["--password-file", write_secret(tmp_path / "password", "other")]
    for options in ([], other_password, ["--username=operator", *other_password]):
        assert "401" in secured.run_admin("flush", *options).stderr
    assert secured.run_admin("flush", "--password-file", secured.password_file).returncode == 0
    superuser.execute("ALTER ROLE operator WITH SUPERUSER = true")
    assert secured.run_admin("flush", "--username=operator", *other_password).returncode == 0
    (tmp_path / "password").chmod(0o644)
    assert "chmod" in secured.run_admin("flush", *other_password).stderr


def test_secrets_reach_no_log_metric_argument_or_data_file(
    secured: SecuredCluster, superuser: Session
) -> None:
    role_password = secrets.token_hex(8)
    superuser.execute(f"CREATE ROLE hidden WITH PASSWORD = '{role_password}'")
    for node in secured.cluster.nodes:
        contents = b""
        for path in node.directory.rglob("*"):
            with suppress(FileNotFoundError, IsADirectoryError):  # Temporary files are renamed.
                contents += path.read_bytes()
        assert b"$argon2id$" in contents
        contents += Path(f"/proc/{node.get_pid()}/cmdline").read_bytes()
        contents += HTTP_OPENER.open(f"http://{node.address}:{HTTP_PORT}/metrics").read()
        for secret in (PASSWORD, CLUSTER_SECRET, role_password):
            assert secret.encode() not in contents


def assert_is_excluded(secured: SecuredCluster, expected_reason: str, *flags: str) -> None:
    """Restarts the last node with `flags`, and expects it to reach no peer."""
    node = secured.cluster.nodes[-1]
    if node.is_running():
        node.kill_process()
    command: list[str | Path] = [
        BINARY,
        "server",
        "--config",
        node.directory / "widecore.yaml",
        *flags,
    ]
    log_path = node.directory / "rejected.log"
    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            wait_until(lambda: expected_reason in log_path.read_text(), "the node is rejected")
        finally:
            process.kill()


def test_node_without_the_cluster_secret_is_rejected(
    secured: SecuredCluster, tmp_path: Path
) -> None:
    other_secret = write_secret(tmp_path / "secret", secrets.token_hex(16))
    assert_is_excluded(
        secured, "different cluster secrets", f"--cluster-secret-file={other_secret}"
    )
    assert_is_excluded(
        secured, "differ in their use of cluster_secret_file", "--cluster-secret-file", ""
    )


@pytest.fixture
def encrypted(tmp_path: Path) -> Iterator[SecuredCluster]:
    """TLS on every port, with one certificate for all nodes."""
    settings = {
        "superuser_password_file": write_secret(tmp_path / "password", PASSWORD),
        **dict.fromkeys(["cql_tls", "http_tls", "internode_tls"], "true"),
        "tls_certificate_file": tmp_path / "node.pem",
        "tls_key_file": tmp_path / "node.key",
        "tls_ca_file": tmp_path / "ca.pem",
    }

    def create_certificates(cluster: LocalCluster) -> None:
        create_certificate(tmp_path, "ca")
        create_certificate(tmp_path, "untrusted")
        create_node_certificate(tmp_path, [node.address for node in cluster.nodes])

    with run_cluster(tmp_path, ClusterOptions(settings=settings), create_certificates) as cluster:
        yield SecuredCluster(cluster, tmp_path / "password")


def test_tls_on_every_port(encrypted: SecuredCluster, tmp_path: Path) -> None:
    context = ssl.create_default_context(cafile=tmp_path / "ca.pem")
    session = create_records_table(encrypted.open_session("admin", PASSWORD, ssl_context=context))
    write_records(session, range(500))
    assert find_wrong_keys(session, range(500)) == []
    value = random.Random(1).randbytes(400_000).hex()
    session.execute("INSERT INTO records (key, value) VALUES (-1, %s)", [value])
    assert select_rows(session, "SELECT value FROM records WHERE key = -1") == [(value,)]

    with RawConnection(encrypted.cluster.nodes[0].address) as connection, pytest.raises(OSError):
        connection.exchange_frame(Frame(Opcode.OPTIONS))

    login = ["--username=admin", "--password-file", encrypted.password_file]
    load = ["--hosts", encrypted.cluster.get_host_list(), "--users=500", "--rate=500", "--warmup=0"]
    bench = ["bench", "bid-lookup-cached", *load, "--duration=1", *login, "--tls-ca-file"]
    assert " 0 wrong answers" in run_widecore(*bench, tmp_path / "ca.pem").stdout
    assert "verify failed" in run_widecore(*bench, tmp_path / "untrusted.pem", check=False).stderr


def measure_cpu_ticks(node: Node) -> Counter[bool]:
    """Returns the CPU time of the node's threads, by whether they are the auxiliary thread."""
    ticks: Counter[bool] = Counter()
    for path in Path(f"/proc/{node.get_pid()}/task").glob("*/stat"):
        with suppress(FileNotFoundError, ProcessLookupError):  # Kernel workers come and go.
            name, _, fields = path.read_text().rpartition(")")
            ticks["auxiliary" in name] += sum(map(int, fields.split()[11:13]))
    return ticks


def test_burst_of_handshakes_and_logins_stays_off_the_cores(
    encrypted: SecuredCluster, tmp_path: Path
) -> None:
    node = encrypted.cluster.nodes[0]
    context = ssl.create_default_context(cafile=tmp_path / "ca.pem")

    def log_in(password: str) -> int:
        with RawConnection(node.address, tls_context=context) as connection:
            connection.send_startup(Opcode.AUTHENTICATE)
            return connection.send_credentials("admin", password).opcode

    ticks_before = measure_cpu_ticks(node)
    with ThreadPoolExecutor(16) as executor:
        opcodes = list(executor.map(log_in, [PASSWORD, PASSWORD, "wrong"] * 30))
    assert opcodes == [Opcode.AUTH_SUCCESS, Opcode.AUTH_SUCCESS, Opcode.ERROR] * 30
    ticks = measure_cpu_ticks(node) - ticks_before
    assert ticks[True] > ticks[False]


def test_certificates_are_reloaded_and_verified(encrypted: SecuredCluster, tmp_path: Path) -> None:
    first, _, last = encrypted.cluster.nodes
    context = ssl.create_default_context(cafile=tmp_path / "ca.pem")
    options = ["--password-file", encrypted.password_file, "--tls-ca-file", tmp_path / "ca.pem"]

    def fetch_certificate() -> bytes | None:
        transport = socket.create_connection((first.address, CQL_PORT))
        with context.wrap_socket(transport, server_hostname=first.address) as connection:
            return connection.getpeercert(binary_form=True)

    original = fetch_certificate()
    (tmp_path / "node.key").write_text("not a key")
    assert "cannot load the TLS key" in encrypted.run_admin("reload-certificates", *options).stderr
    assert fetch_certificate() == original
    create_node_certificate(tmp_path, [first.address])
    assert encrypted.run_admin("reload-certificates", *options).returncode == 0
    assert fetch_certificate() != original

    # The last node trusts the cluster's authority, but its own certificate is from another.
    create_node_certificate(tmp_path, [last.address], authority="untrusted")
    both = tmp_path / "both.pem"
    both.write_text((tmp_path / "ca.pem").read_text() + (tmp_path / "untrusted.pem").read_text())
    assert_is_excluded(encrypted, "rejected this node's certificate", f"--tls-ca-file={both}")


@expect_failure("without a cluster secret, the authority alone decides who is a member")
def test_certificate_of_another_service_admits_no_node(
    encrypted: SecuredCluster, tmp_path: Path
) -> None:
    node = encrypted.cluster.declare_node()
    signing_options = ["-CA", "ca.pem", "-CAkey", "ca.key"]
    names = f"subjectAltName=DNS:web.invalid,IP:{node.address}"
    create_certificate(tmp_path, "web", *signing_options, "-addext", names)
    # The members have loaded their files, so only the new node reads these.
    for suffix in ("pem", "key"):
        (tmp_path / f"web.{suffix}").replace(tmp_path / f"node.{suffix}")
    write_secret(encrypted.password_file, secrets.token_hex(8))
    run_widecore(
        "cluster", "start-node", "--directory", tmp_path, "--node", node.number, check=False
    )

    context = ssl.create_default_context(cafile=tmp_path / "ca.pem")
    member = encrypted.cluster.nodes[0]
    session = encrypted.open_session("admin", PASSWORD, coordinator=member, ssl_context=context)
    peers = select_rows(session, "SELECT peer FROM system.peers")
    assert_promise((node.address,) not in peers, f"{node.address} has become a member")


def test_other_addresses_need_a_password_and_a_secret() -> None:
    # --print-config only validates the settings; it opens no socket.
    server = ["server", "--print-config", "--listen-address=192.0.2.1"]
    assert "'superuser_password_file' is required" in run_widecore(*server, check=False).stderr
    server.append("--superuser-password-file=password")
    assert "'cluster_secret_file' or 'internode_tls'" in run_widecore(*server, check=False).stderr
    run_widecore(*server, "--cluster-secret-file=secret")
