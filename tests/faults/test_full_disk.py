"""A node with 0 free bytes."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from faults.injection import IS_IN_USER_NAMESPACE, fill_filesystem, mount_small_filesystem
from faults.scenario import Scenario
from harness.cluster import ClusterOptions, Node, wait_until
from harness.load import create_records_table, find_wrong_keys, write_records
from harness.releases import run_release_cluster

pytestmark = pytest.mark.skipif(
    IS_IN_USER_NAMESPACE, reason="a user namespace cannot mount a loop device"
)


@pytest.fixture
def small_node(scenario: Scenario) -> Iterator[Node]:
    """A node on a small filesystem. The cluster has 100 records."""
    node = scenario.nodes[0]
    node.kill_process()
    with mount_small_filesystem(node.data_directory, 1 << 30):
        scenario.cluster.start_node(node)
        scenario.wait_until_healthy()
        write_records(create_records_table(scenario.cluster.open_session()), range(100))
        scenario.cluster.close_sessions()
        yield node


def check_records(scenario: Scenario, coordinator: Node, keys: range) -> None:
    session = scenario.cluster.open_session(coordinator)
    session.set_keyspace("ks")
    assert find_wrong_keys(session, keys) == []


@pytest.mark.parametrize("has_reserves", [True, False])
def test_healthy_nodes_restart_beside_a_full_node(
    scenario: Scenario, small_node: Node, has_reserves: bool
) -> None:
    healthy_nodes = scenario.get_other_nodes(small_node)
    if not has_reserves:
        for path in small_node.data_directory.rglob("*.reserve"):
            path.unlink()
            path.mkdir()
        # The DROP frees blocks, in which the node could otherwise save it.
        (small_node.data_directory / "metadata" / "raft.tmp").mkdir()
    with fill_filesystem(small_node.data_directory):
        wait_until(lambda: "refusing writes" in small_node.read_log(), "the node refuses writes")
        session = scenario.cluster.open_session(healthy_nodes[0])
        session.set_keyspace("ks")
        write_records(session, range(100, 200))
        for node in healthy_nodes:
            node.kill_process()
            scenario.cluster.start_node(node)
        for node in healthy_nodes:
            node.wait_until_recovered()
        for node in scenario.nodes:
            check_records(scenario, node, range(200))

        session = scenario.cluster.open_session(healthy_nodes[0])
        session.execute("DROP TABLE ks.records")
        create_table = "CREATE TABLE {} (key int PRIMARY KEY, name text)"
        table = "ks.records"
        if not has_reserves:
            with pytest.raises(Exception, match=f"saved the DROP.*{small_node.address}"):
                session.execute(create_table.format(table))
            table = "ks.new_records"
        session.execute(create_table.format(table))
        full_session = scenario.cluster.open_session(small_node)
        full_session.execute(f"INSERT INTO {table} (key, name) VALUES (1, 'new')")
        assert list(session.execute(f"SELECT * FROM {table}")) == [(1, "new")]
        assert list(full_session.execute(f"SELECT * FROM {table}")) == [(1, "new")]


def test_full_node_stays_a_contact_point(small_node: Node) -> None:
    with fill_filesystem(small_node.data_directory):
        wait_until(lambda: "refusing writes" in small_node.read_log(), "the node refuses writes")
        small_node.run_admin_command("check-ready")


def test_full_node_restarts_and_takes_part_in_schema_changes(
    scenario: Scenario, small_node: Node
) -> None:
    with fill_filesystem(small_node.data_directory) as allocate_free_space:
        for _ in range(2):
            small_node.kill_process()
            allocate_free_space()
            scenario.cluster.start_node(small_node)
        check_records(scenario, small_node, range(100))
        scenario.nodes[1].kill_process()
        scenario.cluster.open_session(small_node).execute("DROP TABLE ks.records")


@pytest.mark.usefixtures("private_namespaces")
def test_full_directory_of_the_first_release_starts(tmp_path: Path) -> None:
    options = ClusterOptions(1, 1, memory_per_core="128M")
    with run_release_cluster("0.1.0", tmp_path, options) as cluster:
        [node] = cluster.nodes
        write_records(
            create_records_table(cluster.open_session(), replication_factor=1), range(100)
        )
        cluster.close_sessions()
        node.kill_process()
        with (
            mount_small_filesystem(node.data_directory, 1 << 28),
            fill_filesystem(node.data_directory) as allocate_free_space,
        ):
            cluster.start_node(node)
            node.kill_process()
            allocate_free_space()
            cluster.start_node(node)
            session = cluster.open_session()
            session.set_keyspace("ks")
            assert find_wrong_keys(session, range(100)) == []
