"""A statement that discards data and arrives together with the end of its connection."""

import socket
from pathlib import Path

from harness.cluster import ClusterOptions, run_cluster
from harness.frames import Opcode, RawConnection, make_query_frame


def test_single_node_refuses_a_drop_whose_connection_has_ended(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ClusterOptions(1, 1)) as cluster:
        address = cluster.nodes[0].address
        with RawConnection(address) as client:
            client.send_startup()
            for text in (
                "CREATE KEYSPACE ks WITH replication = "
                "{'class': 'SimpleStrategy', 'replication_factor': 1}",
                "CREATE TABLE ks.t (p int PRIMARY KEY, v int)",
                "INSERT INTO ks.t (p, v) VALUES (1, 1)",
            ):
                assert client.exchange_frame(make_query_frame(text)).opcode == Opcode.RESULT
            query = make_query_frame("SELECT v FROM ks.t")
            expected = client.exchange_frame(query)
            for text in ("TRUNCATE ks.t", "ALTER TABLE ks.t DROP v", "DROP TABLE ks.t"):
                with RawConnection(address) as delayed:
                    delayed.send_startup()
                    # With TCP_CORK, one segment has both the frame and the FIN.
                    delayed.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
                    delayed.socket.sendall(make_query_frame(text).encode())
                    delayed.socket.shutdown(socket.SHUT_WR)
                    response = delayed.read_frame()
                assert response.opcode == Opcode.ERROR, text
                assert b"the connection was closed" in response.body
                assert client.exchange_frame(query) == expected
