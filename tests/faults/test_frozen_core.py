"""The thread of one core stops, which must fail no request that does not need it."""

from collections.abc import Callable

import pytest

from faults.injection import freeze_core
from harness.cluster import ClusterOptions, LocalCluster, wait_for_voters, wait_until
from harness.frames import Frame, Opcode, RawConnection, encode_bytes, make_query_frame
from harness.known_issues import KnownIssueError, assert_promise, assert_promise_within
from harness.queries import (
    LONG_TIMEOUTS,
    connect_to_core,
    create_tables,
    execute_statements,
    find_key_of_core,
    list_errors,
    try_statements,
    wait_for_statement,
)

StartCluster = Callable[[ClusterOptions], LocalCluster]

pytestmark = pytest.mark.usefixtures("private_namespaces")

TABLE = "t (k int PRIMARY KEY, v blob)"
RESPONSE_TIMEOUT_S = 5
UNAVAILABLE_ERROR = "0x1000"
WRITE_TIMEOUT_ERROR = "0x1100"


def is_answered(connection: RawConnection, frame: Frame) -> bool:
    connection.socket.settimeout(RESPONSE_TIMEOUT_S)
    try:
        connection.exchange_frame(frame)
    except TimeoutError:
        return False
    return True


def is_answered_without_write_timeout(connection: RawConnection, statement: str) -> bool:
    try:
        return WRITE_TIMEOUT_ERROR not in str(list_errors(connection, [statement]))
    except TimeoutError as error:
        raise KnownIssueError("the write gets no response") from error


def test_query_with_a_key_of_a_frozen_core_ends_at_its_timeout(start_cluster: StartCluster) -> None:
    [node] = start_cluster(ClusterOptions(1, 2, "64M", LONG_TIMEOUTS)).nodes
    create_tables(node, 1, TABLE)
    keys = f"{find_key_of_core(0, 2)}, {find_key_of_core(1, 2)}"
    query = f"SELECT * FROM ks.t WHERE k IN ({keys}) USING TIMEOUT 100ms ALLOW PARTIAL RESULTS"
    with connect_to_core(node, 0) as connection, freeze_core(node, 1):
        assert_promise(is_answered(connection, make_query_frame(query)), "the query hangs")


def test_healthy_core_prepares_a_statement(start_cluster: StartCluster) -> None:
    [node] = start_cluster(ClusterOptions(1, 2, "64M", LONG_TIMEOUTS)).nodes
    create_tables(node, 1, TABLE)
    frame = Frame(Opcode.PREPARE, encode_bytes(b"SELECT v FROM ks.t WHERE k = ?"))
    with connect_to_core(node, 0) as connection, freeze_core(node, 1):
        assert_promise(is_answered(connection, frame), "PREPARE hangs")


@pytest.mark.parametrize("frozen_core", [0, 2])
def test_schema_statement_is_refused_before_any_effect(
    start_cluster: StartCluster, frozen_core: int
) -> None:
    [node] = start_cluster(ClusterOptions(1, 3, "64M", LONG_TIMEOUTS)).nodes
    create_tables(node, 1, TABLE)
    statement = "CREATE TABLE ks.u (k int PRIMARY KEY)"
    with connect_to_core(node, 1) as connection:
        with freeze_core(node, frozen_core):
            assert UNAVAILABLE_ERROR in str(list_errors(connection, [statement]))
        wait_until(lambda: not list_errors(connection, [statement]), "the table is created")


def test_healthy_core_follows_schema_changes(start_cluster: StartCluster) -> None:
    cluster = start_cluster(ClusterOptions(3, 3, "64M", LONG_TIMEOUTS))
    # A leader that publishes nothing could fail the schema changes themselves.
    members = cluster.nodes[0].run_admin_command("status")["nodes"]
    leaders = [member["address"] for member in members if member["metadata_role"] == "leader"]
    node, peer = [each for each in cluster.nodes if each.address not in leaders][:2]
    create_tables(peer, 3, TABLE)
    query = f"SELECT v FROM ks.t WHERE k = {find_key_of_core(1, 3)} USING TIMEOUT 2s"
    wait_for_statement(node, query)
    with connect_to_core(node, 1) as connection, freeze_core(node, 2):
        for column in ("a", "b"):
            wait_for_statement(peer, f"ALTER TABLE ks.t ADD IF NOT EXISTS {column} int")
        assert_promise_within(
            RESPONSE_TIMEOUT_S,
            lambda: not list_errors(connection, [query.replace("SELECT v", "SELECT b")]),
            "core 1 cannot read its own key",
        )


def test_healthy_core_follows_schema_changes_after_a_join(start_cluster: StartCluster) -> None:
    cluster = start_cluster(ClusterOptions(3, 3, "64M", LONG_TIMEOUTS))
    members = cluster.nodes[0].run_admin_command("status")["nodes"]
    leaders = [member["address"] for member in members if member["metadata_role"] == "leader"]
    node, peer = [each for each in cluster.nodes if each.address not in leaders][:2]
    create_tables(peer, 3, TABLE)
    query = f"SELECT v FROM ks.t WHERE k = {find_key_of_core(1, 3)} USING TIMEOUT 2s"
    wait_for_statement(node, query)
    with (
        connect_to_core(node, 1) as connection,
        freeze_core(node, 2),
        cluster.start_node_in_background(cluster.declare_node()),
    ):
        wait_until(lambda: len(peer.run_admin_command("status")["nodes"]) == 4, "the admission")
        wait_for_statement(peer, "ALTER TABLE ks.t ADD IF NOT EXISTS b int")
        assert_promise_within(
            RESPONSE_TIMEOUT_S,
            lambda: not list_errors(connection, [query.replace("SELECT v", "SELECT b")]),
            "core 1 cannot read its own key",
        )


def test_writes_beside_a_frozen_first_core_do_not_time_out(start_cluster: StartCluster) -> None:
    cluster = start_cluster(ClusterOptions(5, 2, "64M", LONG_TIMEOUTS))
    observer, node = cluster.nodes[0], cluster.nodes[4]
    create_tables(observer, 5, TABLE)
    insert = f"INSERT INTO ks.t (k) VALUES ({find_key_of_core(1, 2)}) USING TIMEOUT 2s"
    wait_for_statement(node, insert, "ALL")
    wait_for_voters(cluster.nodes, 5)
    with connect_to_core(node, 1) as connection, freeze_core(node, 0):
        for peer in cluster.nodes[:4]:
            peer.wait_until_suspended(node)
        assert_promise_within(
            RESPONSE_TIMEOUT_S,
            lambda: is_answered_without_write_timeout(connection, insert),
            "core 1 neither executes a write nor refuses it as retryable",
        )


def test_scan_avoids_a_frozen_core(start_cluster: StartCluster) -> None:
    cluster = start_cluster(ClusterOptions(3, 2, "128M", LONG_TIMEOUTS))
    *coordinators, node = cluster.nodes
    create_tables(node, 3, TABLE)
    inserts = (f"INSERT INTO ks.t (k, v) VALUES ({key}, 0x{'ab' * 1000})" for key in range(20_000))
    execute_statements(node, inserts, depth=100)
    scan = "SELECT count(*) FROM ks.t USING TIMEOUT 8s"
    with freeze_core(node, 1):
        # A scan prefers the replica with the next node id, so one coordinator uses `node`.
        for coordinator in coordinators:
            errors = try_statements(coordinator, [scan])
            assert_promise(not errors, f"a scan fails beside a healthy quorum: {errors}")
