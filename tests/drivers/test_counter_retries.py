"""With the retry policy of docs/manual/counters.md, no driver sends an increment twice."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from drivers.client_program import CLIENTS, run_client
from faults.injection import pause_node
from harness.cluster import LocalCluster, Node, create_keyspace, select_rows, wait_until

INCREMENT = "UPDATE totals SET total = total + 1 WHERE p = ?"
CQL_PORTS = (9042, 19042)
HEARTBEAT_BYTES = 9


def has_unread_request(node: Node) -> bool:
    address = bytes(map(int, node.address.split(".")))[::-1].hex().upper()
    local_addresses = {f"{address}:{port:04X}" for port in CQL_PORTS}
    with open(f"/proc/{node.get_pid()}/net/tcp") as sockets:
        return any(
            fields[1] in local_addresses and int(fields[4].split(":")[1], 16) > HEARTBEAT_BYTES
            for fields in map(str.split, sockets)
        )


def lose_connection_during_increment(cluster: LocalCluster, name: str, *arguments: str) -> bool:
    """Kills the node that has received an increment. Returns whether another node has got it."""
    session = cluster.open_session()
    create_keyspace(session, "drivers")
    session.execute("CREATE TABLE totals (p bigint PRIMARY KEY, total counter)")
    cluster.close_sessions()
    with run_client(name, cluster.nodes[0], *arguments) as client, ThreadPoolExecutor(1) as pool:
        for _ in range(30):
            assert client.run_command(f"bigint 0 {INCREMENT}") == "ok"
        with ExitStack() as pauses:
            for node in cluster.nodes:
                pauses.enter_context(pause_node(node))
            answer = pool.submit(client.run_command, f"bigint 1 {INCREMENT}")
            wait_until(lambda: any(map(has_unread_request, cluster.nodes)), "a node has it")
            coordinator = next(filter(has_unread_request, cluster.nodes))
            coordinator.kill_process()
        print(answer.result())
    return bool(select_rows(cluster.open_session(), "SELECT * FROM drivers.totals WHERE p = 1"))


@pytest.mark.parametrize("name", CLIENTS)
def test_lost_connection_does_not_repeat_an_increment(cluster: LocalCluster, name: str) -> None:
    arguments = ["fallthrough"] if name in ("cassandra-driver", "scylla-driver") else []
    assert not lose_connection_during_increment(cluster, name, *arguments)


def test_default_policy_of_cassandra_driver_repeats_an_increment(cluster: LocalCluster) -> None:
    assert lose_connection_during_increment(cluster, "cassandra-driver")
