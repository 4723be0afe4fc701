"""The move of partition keys with an omitted field, which release 0.2.0 has stored."""

import os
from pathlib import Path

from harness.cluster import ClusterOptions, create_keyspace, wait_until
from harness.frames import Opcode, RawConnection, encode_bytes, make_query_frame
from harness.releases import run_release_cluster

OMITTED_KEY = encode_bytes((1).to_bytes(4)) + (-2).to_bytes(4, signed=True)


def test_move_keeps_a_partition_with_a_value_above_the_write_limit(tmp_path: Path) -> None:
    options = ClusterOptions(1, 1, "512M", {"write_timeout_ms": 50_000, "read_timeout_ms": 50_000})
    value = os.urandom(5_000_000)
    with run_release_cluster("0.2.0", tmp_path, options) as cluster:
        [node] = cluster.nodes
        session = cluster.open_session()
        create_keyspace(session, "ks", replication_factor=1)
        session.execute("CREATE TYPE user_key (id int, region int)")
        session.execute("CREATE TABLE t (k frozen<user_key> PRIMARY KEY, v blob)")
        cluster.close_sessions()
        with RawConnection(node.address) as connection:
            connection.send_startup()
            insert = "INSERT INTO ks.t (k, v) VALUES (?, ?)"
            frame = make_query_frame(insert, values=[OMITTED_KEY, value])
            assert connection.exchange_frame(frame).opcode == Opcode.RESULT
        node.run_admin_command("flush")
        cluster.run_cluster_command("stop")
        cluster.start_node(node, "--set=memory_per_core=128M")
        wait_until(
            lambda: (
                "too large to be copied" in str(node.run_admin_command("status"))
                or "deleted 1 partitions" in node.read_log()
            ),
            "the move has failed or ended",
        )
        with RawConnection(node.address) as connection:
            connection.send_startup()
            frame = make_query_frame("SELECT count(*) FROM ks.t WHERE k = ?", values=[OMITTED_KEY])
            assert connection.exchange_frame(frame).body.endswith((1).to_bytes(8))
