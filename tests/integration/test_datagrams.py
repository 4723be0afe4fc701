"""Lookups in UDP datagrams, as docs/internals/datagrams.md specifies them."""

import socket
import struct
from collections.abc import Callable
from pathlib import Path

import pytest

from harness.certificates import create_certificate, create_node_certificate, write_secret
from harness.cluster import ClusterOptions, LocalCluster, run_cluster, run_widecore
from harness.frames import (
    HEADER,
    Frame,
    Opcode,
    RawConnection,
    make_execute_frame,
    make_query_frame,
    prepare_statement,
)

OPEN_CHANNEL_OPCODE = 0x70
FRAGMENT_HEADER = struct.Struct(">QIBB")
MAX_DATAGRAM_SIZE = 1232
REQUEST_METRIC = "widecore_cql_datagram_requests_total"
KEY = (1).to_bytes(4)


class RawChannel:
    def __init__(self, connection: RawConnection) -> None:
        grant = connection.exchange_frame(Frame(OPEN_CHANNEL_OPCODE))
        port, self._token = struct.unpack_from(">HQ", grant.body)
        self._sequence = 0
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.settimeout(60)
        self.socket.connect((connection.socket.getpeername()[0], port))

    def exchange_message(self, message: bytes) -> bytes:
        self._sequence += 1
        self.socket.send(FRAGMENT_HEADER.pack(self._token, self._sequence, 0, 1) + message)
        fragments: dict[int, bytes] = {}
        while True:
            datagram = self.socket.recv(65536)
            token, sequence, index, count = FRAGMENT_HEADER.unpack_from(datagram)
            assert (token, sequence) == (self._token, self._sequence)
            assert len(datagram) <= MAX_DATAGRAM_SIZE
            fragments[index] = datagram[FRAGMENT_HEADER.size :]
            if len(fragments) == count:
                return b"".join(fragments[index] for index in range(count))


def test_channel_needs_a_current_login_and_serves_only_lookups(
    start_cluster: Callable[[ClusterOptions], LocalCluster], tmp_path: Path
) -> None:
    settings = {"superuser_password_file": write_secret(tmp_path / "password", "password")}
    address = start_cluster(ClusterOptions(node_count=1, settings=settings)).nodes[0].address
    with RawConnection(address) as admin, RawConnection(address) as connection:
        admin.send_startup(Opcode.AUTHENTICATE)
        assert admin.exchange_frame(Frame(OPEN_CHANNEL_OPCODE)).opcode == Opcode.ERROR
        admin.send_credentials("admin", "password")
        for statement in [
            "CREATE KEYSPACE ks WITH replication ="
            " {'class': 'SimpleStrategy', 'replication_factor': 1}",
            "CREATE TABLE ks.t (k int PRIMARY KEY, v text)",
            f"INSERT INTO ks.t (k, v) VALUES (1, '{'v' * 5000}')",
            "CREATE ROLE reader WITH PASSWORD = 'first' AND LOGIN = true",
            "GRANT ALL ON KEYSPACE ks TO reader",
        ]:
            assert admin.exchange_frame(make_query_frame(statement)).opcode == Opcode.RESULT
        connection.send_startup(Opcode.AUTHENTICATE)
        connection.send_credentials("reader", "first")
        lookup, deletion = (
            make_execute_frame(
                prepare_statement(connection, f"{verb} FROM ks.t WHERE k = ?"), [KEY]
            )
            for verb in ("SELECT v", "DELETE")
        )
        channel = RawChannel(connection)
        with channel.socket:
            for refused in (b"", b"malformed", deletion.encode(), Frame(Opcode.OPTIONS).encode()):
                assert channel.exchange_message(refused) == b""
            rows = channel.exchange_message(lookup.encode())[HEADER.size :]
            assert b"v" * 5000 in rows
            assert rows == connection.exchange_frame(lookup).body

            admin.exchange_frame(make_query_frame("ALTER ROLE reader WITH PASSWORD = 'second'"))
            assert channel.exchange_message(lookup.encode()) == b""


@pytest.mark.parametrize("uses_tls", [False, True])
def test_client_reads_by_datagram_unless_it_imitates_a_driver(
    tmp_path: Path, uses_tls: bool
) -> None:
    tls_settings = {
        "cql_tls": "true",
        "tls_certificate_file": tmp_path / "node.pem",
        "tls_key_file": tmp_path / "node.key",
        "tls_ca_file": tmp_path / "ca.pem",
    }

    def create_certificates(cluster: LocalCluster) -> None:
        create_certificate(tmp_path, "ca")
        create_node_certificate(tmp_path, [node.address for node in cluster.nodes])

    options = ClusterOptions(settings=tls_settings if uses_tls else {})
    with run_cluster(tmp_path, options, create_certificates) as cluster:
        bench = ["bench", "bid-lookup-cached", "--hosts", cluster.get_host_list(), "--threads=1"]
        bench += ["--users=500", "--rate=500", "--warmup=0", "--duration=2"]
        bench += [f"--tls-ca-file={tmp_path / 'ca.pem'}"] if uses_tls else []
        assert " 0 wrong answers" in run_widecore(*bench, "--stock-routing").stdout
        assert sum(node.sum_metric(REQUEST_METRIC) for node in cluster.nodes) == 0
        assert " 0 wrong answers" in run_widecore(*bench).stdout
        assert sum(node.sum_metric(REQUEST_METRIC) for node in cluster.nodes) > 0
