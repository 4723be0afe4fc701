"""A lack of disk space stops only the writes of the full node."""

import os
import re
import shutil
from collections.abc import Callable, Iterator
from contextlib import ExitStack

import pytest

from faults.injection import IS_IN_USER_NAMESPACE, fill_filesystem, move_to_small_filesystem
from harness.cluster import ClusterOptions, LocalCluster, Node, run_widecore, wait_until
from harness.known_issues import assert_promise, assert_promise_within
from harness.queries import (
    LONG_TIMEOUTS,
    create_tables,
    execute_statements,
    try_statements,
    wait_for_statement,
)

StartCluster = Callable[[ClusterOptions], LocalCluster]

pytestmark = pytest.mark.skipif(
    IS_IN_USER_NAMESPACE, reason="a user namespace cannot mount a loop device"
)

TABLE = "t (k int PRIMARY KEY, v blob)"
FILESYSTEM_BYTES = 1 << 28
VALUE_BYTES = 10_000


@pytest.fixture
def stack(private_namespaces: None, start_cluster: StartCluster) -> Iterator[ExitStack]:
    """Holds filesystems and their fillers, and releases them before the cluster ends."""
    with ExitStack() as exit_stack:
        yield exit_stack


@pytest.fixture
def small_node(stack: ExitStack, start_cluster: StartCluster) -> Node:
    """The only node of its cluster, with an empty TABLE."""
    cluster = start_cluster(ClusterOptions(1, 1, "128M", LONG_TIMEOUTS))
    [node] = cluster.nodes
    stack.enter_context(move_to_small_filesystem(cluster, node, FILESYSTEM_BYTES))
    create_tables(node, 1, TABLE)
    return node


def write_values(node: Node, total_bytes: int, clause: str = "") -> None:
    inserts = (
        f"INSERT INTO ks.t (k, v) VALUES ({key}, 0x{os.urandom(VALUE_BYTES).hex()}) {clause}"
        for key in range(total_bytes // VALUE_BYTES)
    )
    execute_statements(node, inserts, depth=20)


def fill_disk(stack: ExitStack, node: Node) -> Callable[[], None]:
    """Returns once `node` refuses writes. The result allocates the space that was freed since."""
    allocate_free_space = stack.enter_context(fill_filesystem(node.data_directory))
    wait_until(lambda: "refusing writes" in node.read_log(), f"node {node.number} refuses writes")
    allocate_free_space()
    return allocate_free_space


def limit_free_space(node: Node, free_bytes: int) -> None:
    with (node.data_directory / "filler").open("wb") as file:
        size = shutil.disk_usage(node.data_directory).free - free_bytes
        os.posix_fallocate(file.fileno(), 0, size)


def test_expired_values_are_removed_beside_a_full_disk(
    stack: ExitStack, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(ClusterOptions(3, 1, "128M", {**LONG_TIMEOUTS, "purge_margin_s": 4}))
    node, _, full_node = cluster.nodes
    stack.enter_context(move_to_small_filesystem(cluster, full_node, FILESYSTEM_BYTES))
    create_tables(node, 3, TABLE)
    fill_disk(stack, full_node)
    # The full node misses a write before any value expires.
    wait_for_statement(node, "INSERT INTO ks.t (k) VALUES (-1)")
    value = os.urandom(200_000).hex()
    wait_for_statement(node, f"INSERT INTO ks.t (k, v) VALUES (0, 0x{value}) USING TTL 1")

    def is_value_removed() -> bool:
        node.run_admin_command("compact")
        return node.sum_metric("widecore_lsm_data_bytes") < 100_000

    assert_promise_within(25, is_value_removed, "a healthy replica still stores the expired value")


def test_quorum_read_succeeds_after_all_disks_have_filled(
    stack: ExitStack, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(ClusterOptions(3, 1, "128M", LONG_TIMEOUTS))
    for node in cluster.nodes:
        stack.enter_context(move_to_small_filesystem(cluster, node, FILESYSTEM_BYTES))
    first, second, third = cluster.nodes
    create_tables(first, 3, TABLE)
    update = "UPDATE ks.t SET v = 0x0{} WHERE k = 0"
    wait_for_statement(first, update.format(1), "ALL")
    fill_disk(stack, third)
    wait_for_statement(first, update.format(2))
    fill_disk(stack, second)
    wait_for_statement(first, update.format(3), "ONE")
    fill_disk(stack, first)
    assert_promise_within(
        3,
        lambda: not try_statements(first, ["SELECT v FROM ks.t WHERE k = 0 USING TIMEOUT 2s"]),
        "the key cannot be read, although all replicas are up",
    )


def test_node_that_is_kept_full_saves_schema_changes(
    stack: ExitStack, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(ClusterOptions(3, 1, "128M", LONG_TIMEOUTS))
    node, full_node, dead_node = cluster.nodes
    stack.enter_context(move_to_small_filesystem(cluster, full_node, FILESYSTEM_BYTES))
    create_tables(node, 3, TABLE)
    dead_node.kill_process()
    create_tables(node, 3, "probe (k int PRIMARY KEY)")
    allocate_free_space = fill_disk(stack, full_node)
    columns = ", ".join(f"column_{index} int" for index in range(30))
    for index in range(50):
        statement = f"CREATE TABLE IF NOT EXISTS ks.t{index} (k int PRIMARY KEY, {columns})"
        errors = try_statements(node, [statement])
        assert_promise(not errors, f"the creation of table {index} fails: {errors}")
        allocate_free_space()


def test_snapshot_does_not_fill_the_disk(small_node: Node) -> None:
    write_values(small_node, 80 << 20)
    # This also frees the recycled files, which the node could otherwise give to the snapshot.
    small_node.run_admin_command("erase-deleted-data")
    limit_free_space(small_node, 30 << 20)
    result = run_widecore(
        "admin", "--host", small_node.address, "snapshot", "--name=s", check=False
    )
    assert_promise("No space left on device" not in result.stderr, result.stderr)


def test_erasure_after_a_drop_needs_a_few_times_the_size_of_the_table(small_node: Node) -> None:
    write_values(small_node, 25 << 20)
    small_node.run_admin_command("flush")
    execute_statements(small_node, ["DROP TABLE ks.t"])
    result = run_widecore("admin", "--host", small_node.address, "erase-deleted-data", check=False)
    assert_promise(result.returncode == 0, result.stderr)


def test_full_node_lists_its_snapshots(stack: ExitStack, small_node: Node) -> None:
    fill_disk(stack, small_node)
    result = run_widecore("admin", "--host", small_node.address, "list-snapshots", check=False)
    assert_promise(result.returncode == 0, result.stderr)


def test_core_count_changes_with_the_space_that_the_node_asks_for(small_node: Node) -> None:
    def try_start() -> str:
        """Returns the error, or an empty string."""
        arguments = ("--directory", small_node.directory.parent, "--node=1", "--cores-per-node=4")
        return run_widecore("cluster", "start-node", *arguments, check=False).stderr

    write_values(small_node, 100_000)
    small_node.kill_process()
    limit_free_space(small_node, 1 << 20)
    [required_bytes] = re.findall(r"needs (\d+) free bytes", try_start())
    limit_free_space(small_node, int(required_bytes) + (1 << 20))
    error = try_start()
    assert_promise(not error, error)
