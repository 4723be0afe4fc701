"""Certificate reloads, the connections of dropped roles, and an open bug in TLS alerts."""

import os
import ssl
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from faults.test_upgrade import set_clock_offset
from harness.certificates import create_certificate, create_node_certificate, write_secret
from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    Node,
    run_cluster,
    run_widecore,
    wait_until,
)
from harness.frames import RawConnection
from harness.known_issues import assert_promise, assert_promise_within, expect_failure
from harness.queries import LONG_TIMEOUTS, list_errors, log_in

SIGNING_OPTIONS = ("-CA", "ca.pem", "-CAkey", "ca.key")


@contextmanager
def run_tls_node(directory: Path) -> Iterator[Node]:
    """One node whose CQL port uses TLS. Its certificate and authority are valid for 30 days."""
    settings = {
        "cql_tls": "true",
        "tls_certificate_file": directory / "node.pem",
        "tls_key_file": directory / "node.key",
        "tls_ca_file": directory / "ca.pem",
    }

    def create_certificates(cluster: LocalCluster) -> None:
        create_certificate(directory, "ca")
        create_node_certificate(directory, [cluster.nodes[0].address])

    options = ClusterOptions(1, 1, "64M", settings)
    with run_cluster(directory, options, create_certificates) as cluster:
        yield cluster.nodes[0]


def connect_with_tls(node: Node, authority: Path) -> RawConnection:
    return RawConnection(node.address, tls_context=ssl.create_default_context(cafile=authority))


def try_reload(node: Node) -> str:
    """Returns the error, or an empty string."""
    return run_widecore("admin", "--host", node.address, "reload-certificates", check=False).stderr


def test_reloads_replace_an_expired_authority(tmp_path: Path) -> None:
    offset_path = tmp_path / "clock_offset"
    with pytest.MonkeyPatch.context() as monkeypatch:
        set_clock_offset(offset_path, 0, monkeypatch)
        with run_tls_node(tmp_path) as node:
            monkeypatch.undo()
            offset_path.write_text("+31d\n")
            wait_until(lambda: "expired" in try_reload(node), "the certificates have expired")
            create_certificate(tmp_path, "new_ca", "-days", 365)
            new_authority = (tmp_path / "new_ca.pem").read_text()

            # The three steps of docs/manual/security.md.
            with (tmp_path / "ca.pem").open("a") as file:
                file.write(new_authority)
            try_reload(node)
            options = ("-CA", "new_ca.pem", "-CAkey", "new_ca.key", "-days", 365)
            create_certificate(
                tmp_path, "node", *options, "-addext", f"subjectAltName=IP:{node.address}"
            )
            try_reload(node)
            (tmp_path / "ca.pem").write_text(new_authority)
            try_reload(node)
            connect_with_tls(node, tmp_path / "new_ca.pem").close()


def test_reload_installs_no_unusable_certificate(tmp_path: Path) -> None:
    with run_tls_node(tmp_path) as node:
        connect_with_tls(node, tmp_path / "ca.pem").close()
        options = ("-pkeyopt", "ec_paramgen_curve:brainpoolP256r1", *SIGNING_OPTIONS)
        create_certificate(
            tmp_path, "node", *options, "-addext", f"subjectAltName=IP:{node.address}"
        )
        assert "a TLS 1.3 handshake fails" in try_reload(node)
        connect_with_tls(node, tmp_path / "ca.pem").close()


@expect_failure("the length of a record is checked only once its body is complete")
def test_oversized_record_header_gets_record_overflow(tmp_path: Path) -> None:
    with run_tls_node(tmp_path) as node, connect_with_tls(node, tmp_path / "ca.pem") as connection:
        connection.send_startup()
        os.write(connection.socket.fileno(), b"\x17\x03\x03\xff\xff" + bytes(100))
        connection.socket.settimeout(3)
        with pytest.raises(OSError) as error:
            connection.read_frame()
        assert_promise("RECORD_OVERFLOW" in str(error.value), f"the client gets: {error.value}")


def test_connection_of_a_recreated_role_works_or_is_closed(
    start_cluster: Callable[[ClusterOptions], LocalCluster], tmp_path: Path
) -> None:
    password_file = write_secret(tmp_path / "password", "admin-password")
    settings = {**LONG_TIMEOUTS, "superuser_password_file": password_file}
    [node] = start_cluster(ClusterOptions(1, 1, "64M", settings)).nodes
    creation = "CREATE ROLE r WITH PASSWORD = 'p' AND LOGIN = true"
    with RawConnection(node.address) as admin, RawConnection(node.address) as client:
        log_in(admin, "admin", "admin-password")
        assert list_errors(admin, [creation]) == []
        log_in(client, "r", "p")
        assert list_errors(admin, ["DROP ROLE r", creation]) == []

        def is_promise_kept() -> bool:
            try:
                return not list_errors(client, ["SELECT key FROM system.local"], "ONE")
            except ConnectionError:
                return True

        assert_promise_within(3, is_promise_kept, "the connection is open and refuses requests")
