"""Durability and availability while node processes are killed or stopped."""

import signal

import pytest
from cassandra import ConsistencyLevel, ReadTimeout, Unavailable, WriteTimeout
from cassandra.query import SimpleStatement

from harness.cluster import LocalCluster, select_rows, wait_until
from harness.load import WriteLoad, create_records_table, find_wrong_keys, make_value, write_records


def test_acknowledged_writes_survive_sigkill_of_all_nodes(cluster: LocalCluster) -> None:
    with WriteLoad(create_records_table(cluster.open_session())) as load:
        load.wait_for_writes(2000)
        # Some records are then in SSTables, and the others only in the commit log.
        cluster.nodes[0].run_admin_command("flush")
        load.wait_for_writes(2000)
        for node in cluster.nodes:
            node.send_signal(signal.SIGKILL)
        wait_until(lambda: load.errors, "a write fails")
    cluster.close_sessions()
    wait_until(lambda: not any(node.is_running() for node in cluster.nodes), "all nodes exit")

    cluster.start_all_nodes()
    session = cluster.open_session()
    session.set_keyspace("ks")
    assert find_wrong_keys(session, load.acknowledged_keys) == []
    assert find_wrong_keys(session, [-1]) == [-1]


def test_quorum_needs_two_nodes_and_one_needs_one(cluster: LocalCluster) -> None:
    first, second, third = cluster.nodes
    session = create_records_table(cluster.open_session(first))
    wait_until(lambda: first.run_admin_command("status")["is_safe_to_stop"], "three nodes vote")
    third.kill_process()
    status = first.run_admin_command("status")
    assert "QUORUM requests in keyspace ks" in status["stop_hazards"]
    assert any(third.address in problem for problem in status["problems"])
    write_records(session, range(200))
    assert find_wrong_keys(session, range(200)) == []

    second.kill_process()
    write = "INSERT INTO records (key, value) VALUES (1000, 'x')"
    read = "SELECT value FROM records WHERE key = 1"
    for statement in (write, read):
        with pytest.raises((Unavailable, WriteTimeout, ReadTimeout)) as error:
            session.execute(statement)
        assert error.value.consistency == ConsistencyLevel.QUORUM
    wait_until(
        lambda: sum(node["is_up"] for node in first.run_admin_command("status")["nodes"]) == 1,
        "both peers are marked down",
    )
    with pytest.raises(Unavailable) as unavailable:
        session.execute(read)
    assert (unavailable.value.required_replicas, unavailable.value.alive_replicas) == (2, 1)

    session.execute(SimpleStatement(write, consistency_level=ConsistencyLevel.ONE))
    read_at_one = SimpleStatement(read, consistency_level=ConsistencyLevel.ONE)
    assert select_rows(session, read_at_one) == [(make_value(1),)]

    # The third node missed every write.
    cluster.start_node(third)
    returned_session = cluster.open_session(third)
    returned_session.set_keyspace("ks")
    assert find_wrong_keys(returned_session, range(200)) == []


def test_sigterm_of_a_replica_fails_no_write(cluster: LocalCluster) -> None:
    session = create_records_table(cluster.open_session(cluster.nodes[0]))
    stopped_node = cluster.nodes[2]
    with WriteLoad(session) as load:
        load.wait_for_writes(500)
        stopped_node.send_signal(signal.SIGTERM)
        wait_until(lambda: not stopped_node.is_running(), "the node exits")
        load.wait_for_writes(500)
    assert load.errors == []
    assert "node stopped" in stopped_node.read_log()
    assert find_wrong_keys(session, load.acknowledged_keys) == []
