"""A node that is late, cut off or being removed must not fail requests that others can serve."""

import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from faults.injection import block_links, list_links_between, pause_node
from harness.certificates import write_secret
from harness.cluster import BINARY, ClusterOptions, LocalCluster, Node, wait_for_voters, wait_until
from harness.frames import Opcode, RawConnection
from harness.known_issues import assert_promise, assert_promise_within, expect_failure
from harness.queries import (
    LONG_TIMEOUTS,
    create_tables,
    execute_statements,
    list_errors,
    log_in,
    try_statements,
)

StartCluster = Callable[[ClusterOptions], LocalCluster]

pytestmark = pytest.mark.usefixtures("private_namespaces")

WRITE_TIMEOUT_ERROR = "0x1100"
UNAUTHORIZED_ERROR = "0x2100"
IS_BOOTSTRAPPING_CODE = 0x1002
BAD_CREDENTIALS_CODE = 0x0100


def begin_removal(observer: Node, node: Node) -> None:
    """Repeats `remove-node` while it is refused, as during an election."""
    command = [
        str(BINARY),
        "admin",
        "--host",
        observer.address,
        "remove-node",
        "--node",
        node.address,
    ]

    def has_begun() -> bool:
        return bool(observer.describe_member(node)["ring_state"] == "removing")

    def try_removal() -> bool:
        with subprocess.Popen(command) as removal:
            try:
                wait_until(lambda: has_begun() or removal.poll() is not None, "remove-node reacts")
            finally:
                removal.kill()
        return has_begun()

    wait_until(try_removal, "the removal has begun", timeout_s=120, interval_s=0.5)


def test_node_that_returns_during_its_removal_times_out_no_writes(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(ClusterOptions(5, 1, "64M", LONG_TIMEOUTS))
    observer, *others, node = cluster.nodes
    create_tables(observer, 3, "t (k int PRIMARY KEY)")
    wait_for_voters(cluster.nodes, 5)
    inserts = [f"INSERT INTO ks.t (k) VALUES ({key}) USING TIMEOUT 2s" for key in range(20)]

    def is_promise_kept() -> bool:
        try:
            return WRITE_TIMEOUT_ERROR not in str(try_statements(node, inserts, depth=20))
        except ConnectionError:
            return True

    # The broken links stall the removal.
    with block_links(list_links_between(others, others)):
        with pause_node(node):
            begin_removal(observer, node)
        wait_until(
            lambda: node.describe_member(node)["ring_state"] == "removing",
            "the node knows of its removal",
        )
        assert_promise_within(5, is_promise_kept, "the node accepts writes and times them out")
        # A crash would refuse connections too.
        assert node.describe_member(node)["ring_state"] == "removing"
        observer.run_admin_command("cancel-topology-change")

    def accepts_writes() -> bool:
        try:
            return not try_statements(node, inserts, depth=20)
        except ConnectionError:
            return False

    wait_until(accepts_writes, "the node serves after the cancellation", timeout_s=120)


@pytest.mark.parametrize(
    "row_count",
    [100, pytest.param(300, marks=expect_failure("a partition above 1 MiB needs further reads"))],
)
def test_late_key_omits_no_large_partition(start_cluster: StartCluster, row_count: int) -> None:
    cluster = start_cluster(ClusterOptions(2, 1, "256M", LONG_TIMEOUTS))
    node, late_node = cluster.nodes
    create_tables(node, 1, "t (k int, c int, v blob, PRIMARY KEY (k, c))")
    session = cluster.open_session(node)
    keys = {
        session.cluster.metadata.get_replicas("ks", key.to_bytes(4))[0].address: key
        for key in range(200)
    }
    large_key, late_key = keys[node.address], keys[late_node.address]
    value = "ab" * 4000
    execute_statements(
        node,
        (
            f"INSERT INTO ks.t (k, c, v) VALUES ({large_key}, {c}, 0x{value})"
            for c in range(row_count)
        ),
    )
    query = (
        f"SELECT c FROM ks.t WHERE k IN ({large_key}, {late_key}) "
        "USING TIMEOUT 1s ALLOW PARTIAL RESULTS"
    )
    row_counts = []

    def try_query() -> bool:
        """Returns false if `late_node` counted as down, so that its key was not late."""
        with pause_node(late_node):
            result = session.execute(query)
        row_counts.append(len(list(result)))
        return "(timeout)" in str(result.response_future.warnings)

    wait_until(try_query, "a key is late", interval_s=1)
    assert_promise(
        row_counts[-1] == row_count, f"the query returns {row_counts[-1]} of {row_count} rows"
    )


def test_cut_off_node_does_not_deny_a_granted_permission(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    password_file = write_secret(tmp_path / "password", "admin-password")
    settings = {**LONG_TIMEOUTS, "superuser_password_file": password_file}
    cluster = start_cluster(ClusterOptions(3, 1, "64M", settings))
    *majority, node = cluster.nodes
    with (
        RawConnection(node.address) as admin,
        RawConnection(node.address) as reader,
        RawConnection(majority[0].address) as majority_admin,
    ):

        def execute_statement(connection: RawConnection, text: str) -> None:
            wait_until(lambda: not list_errors(connection, [text]), f"{text} succeeds")

        log_in(admin, "admin", "admin-password")
        replication = "{'class': 'SimpleStrategy', 'replication_factor': 3}"
        execute_statement(
            admin, f"CREATE KEYSPACE IF NOT EXISTS ks WITH replication = {replication}"
        )
        execute_statement(admin, "CREATE TABLE IF NOT EXISTS ks.t (k int PRIMARY KEY)")
        execute_statement(admin, "CREATE ROLE IF NOT EXISTS r WITH PASSWORD = 'p' AND LOGIN = true")
        log_in(reader, "r", "p")
        log_in(majority_admin, "admin", "admin-password")
        with block_links(list_links_between([node], majority)):
            execute_statement(majority_admin, "GRANT SELECT ON ks.t TO r")
            query = "SELECT * FROM ks.t WHERE k = 0 USING TIMEOUT 1s"
            assert_promise_within(
                5,
                lambda: UNAUTHORIZED_ERROR not in str(list_errors(reader, [query])),
                "the node answers Unauthorized, which no client retries elsewhere",
            )
            execute_statement(
                majority_admin, "CREATE ROLE IF NOT EXISTS s WITH PASSWORD = 'p' AND LOGIN = true"
            )

            def is_login_refused() -> bool:
                with RawConnection(node.address) as connection:
                    connection.send_startup(Opcode.AUTHENTICATE)
                    reply = connection.send_credentials("s", "p")
                assert reply.opcode == Opcode.ERROR
                return int.from_bytes(reply.body[:4]) == IS_BOOTSTRAPPING_CODE

            wait_until(is_login_refused, "the node leaves the login to another node")


def test_newly_cut_off_node_does_not_refuse_the_credentials_of_a_new_role(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    password_file = write_secret(tmp_path / "password", "admin-password")
    settings = {**LONG_TIMEOUTS, "superuser_password_file": password_file}
    cluster = start_cluster(ClusterOptions(3, 1, "64M", settings))
    *majority, node = cluster.nodes

    def get_login_error_code() -> int:
        with RawConnection(node.address) as connection:
            connection.send_startup(Opcode.AUTHENTICATE)
            reply = connection.send_credentials("r", "p")
        assert reply.opcode == Opcode.ERROR
        return int.from_bytes(reply.body[:4])

    wait_until(lambda: get_login_error_code() == BAD_CREDENTIALS_CODE, "the role is unknown")
    with block_links(list_links_between([node], majority)):
        # The node cannot know whether the others have created the role by now.
        assert get_login_error_code() == IS_BOOTSTRAPPING_CODE
