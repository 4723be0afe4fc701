"""The writes of one connection that have no timestamp take effect in the order of their frames."""

from collections.abc import Callable
from itertools import count, permutations

import pytest

from differential.comparison import open_keyspace
from harness.cluster import ClusterOptions, LocalCluster
from harness.frames import Opcode, make_execute_frame, make_query_frame, prepare_statement

UPDATE = "UPDATE t SET v = {} WHERE k = ?"


@pytest.mark.parametrize("padding_size", [0, 5000])
def test_last_pipelined_write_wins(
    start_cluster: Callable[[ClusterOptions], LocalCluster], padding_size: int
) -> None:
    """A long statement is compiled apart, and prepared writes of a hot key have their own queue."""
    settings = {"hot_key_rate": 100, "max_queue_delay_ms": 0}
    cluster = start_cluster(ClusterOptions(1, 1, settings=settings))
    with open_keyspace(cluster.nodes[0].address) as client:
        client.execute_text("CREATE TABLE t (k blob PRIMARY KEY, v int)")
        statement_id = prepare_statement(client, UPDATE.format("?"))

        def encode_write(value: int, is_prepared: bool) -> bytes:
            if is_prepared:
                return make_execute_frame(statement_id, [value.to_bytes(4), b"key"]).encode()
            text = UPDATE.format(value) + " " * padding_size
            return make_query_frame(text, values=[b"key"]).encode()

        # Of equal timestamps the greater value would win.
        values = count(1_000_000, -1)
        for first_kind, last_kind in list(permutations([True, False])) * 30:
            writes = [(next(values), kind) for kind in [first_kind] * 200 + [last_kind]]
            client.socket.sendall(b"".join(encode_write(*write) for write in writes))
            assert {client.read_frame().opcode for _ in writes} == {Opcode.RESULT}
            assert client.execute_text("SELECT v FROM t") == [(writes[-1][0].to_bytes(4),)]
