"""Replica groups on real nodes, with keys at the tokens of a group's members."""

import shutil
import signal
import struct
from collections import Counter
from collections.abc import Callable
from itertools import combinations
from pathlib import Path

from cassandra.cluster import Session
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.murmur3 import murmur3

from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    Node,
    create_keyspace,
    wait_for_transition,
    wait_until,
)
from harness.queries import SHORT_PURGE_MARGIN_S
from harness.releases import run_release_cluster

StartCluster = Callable[[ClusterOptions], LocalCluster]

MODULUS = 2**64
FIRST_MULTIPLIER, SECOND_MULTIPLIER = 0x87C37B91114253D5, 0x4CF5AD432745937F
REPLICATION_FACTORS = {"one": 1, "two": 2, "three": 3, "five": 5}
THREE_RACKS = ClusterOptions(node_count=9, cores_per_node=1, memory_per_core="128M", rack_count=3)


def divide(value: int, divisor: int) -> int:
    return value * pow(divisor, -1, MODULUS) % MODULUS


def rotate_right(value: int, count: int) -> int:
    return (value >> count | value << 64 - count) % MODULUS


def make_key(token: int) -> bytes:
    """Inverts Murmur3 for a key of one block, whose second finalized word is 0."""
    word = token % MODULUS
    for multiplier in (0xC4CEB9FE1A85EC53, 0xFF51AFD7ED558CCD):
        word = divide(word ^ word >> 33, multiplier)
    word ^= word >> 33
    low, high = 2 * word % MODULUS ^ 16, -word % MODULUS ^ 16
    second = rotate_right((divide(high - 0x38495AB5, 5) - low) % MODULUS, 31)
    first = rotate_right(divide(low - 0x52DCE729, 5), 27)
    key = struct.pack(
        "<QQ",
        divide(rotate_right(divide(first, SECOND_MULTIPLIER), 31), FIRST_MULTIPLIER),
        divide(rotate_right(divide(second, FIRST_MULTIPLIER), 33), SECOND_MULTIPLIER),
    )
    assert murmur3(key) == token
    return key


def list_boundary_tokens(session: Session) -> list[int]:
    """Returns every token of the ring and its two neighbors."""
    session.cluster.refresh_nodes(force_token_rebuild=True)
    ring = session.cluster.metadata.token_map.ring
    return sorted({token.value + offset for token in ring for offset in (-1, 0, 1)})


def execute_for_tokens(session: Session, text: str, tokens: list[int]) -> list[list[bytes]]:
    arguments = [(make_key(token),) for token in tokens]
    results = execute_concurrent_with_args(session, session.prepare(text), arguments)
    return [[row.key for row in rows] for _, rows in results]


def write_boundary_keys(
    session: Session, factors: dict[str, int] = REPLICATION_FACTORS
) -> list[int]:
    """Creates the keyspaces of `factors`, and returns the tokens of the keys in each."""
    tokens = list_boundary_tokens(session)
    for keyspace, factor in factors.items():
        create_keyspace(session, keyspace, factor)
        session.execute(f"CREATE TABLE {keyspace}.keys (key blob PRIMARY KEY)")
        execute_for_tokens(session, f"INSERT INTO {keyspace}.keys (key) VALUES (?)", tokens)
    return tokens


def list_group_replicas(session: Session, keyspace: str, token: int) -> set[str]:
    """The driver's replicas of `token`, or of t if it is a token t + 1 or t + 2 of a group."""
    metadata = session.cluster.metadata
    if any(token == node_token.value for node_token in metadata.token_map.ring):
        token -= token % 4
    return {host.address for host in metadata.get_replicas(keyspace, make_key(token))}


def find_nodes_without_common_data(cluster: LocalCluster, session: Session) -> tuple[Node, Node]:
    """Returns two nodes that share a token only in the driver's placement."""
    tokens = list_boundary_tokens(session)
    groups = [list_group_replicas(session, "three", token) for token in tokens]
    nodes = {node.address: node for node in cluster.nodes}
    return next(
        (nodes[first.address], nodes[second.address])
        for token in tokens
        for first, second in combinations(
            session.cluster.metadata.get_replicas("three", make_key(token)), 2
        )
        if not any({first.address, second.address} <= group for group in groups)
    )


def wait_until_marked_down(survivors: list[Node], down_count: int) -> None:
    wait_until(
        lambda: all(node.sum_metric("widecore_nodes_down") == down_count for node in survivors),
        f"{down_count} nodes are marked down",
    )


def check_rows(
    session: Session, tokens: list[int], factors: dict[str, int] = REPLICATION_FACTORS
) -> None:
    keys = [make_key(token) for token in tokens]
    for keyspace in factors:
        select = f"SELECT key FROM {keyspace}.keys"
        rows = execute_for_tokens(session, f"{select} WHERE key = ?", tokens)
        assert rows == [[key] for key in keys]
        assert [row.key for row in session.execute(select)] == keys
        scan = session.prepare(f"{select} WHERE token(key) > ? AND token(key) <= ?")
        for token, key in list(zip(tokens, keys, strict=True))[:20]:
            assert [row.key for row in session.execute(scan, (token - 1, token))] == [key]


def test_keys_at_group_tokens_survive_joins_and_a_decommission(start_cluster: StartCluster) -> None:
    cluster = start_cluster(ClusterOptions(node_count=6, cores_per_node=2, memory_per_core="128M"))
    session = cluster.open_session()
    tokens = write_boundary_keys(session)
    check_rows(session, tokens)

    cluster.add_node()
    wait_for_transition(cluster.nodes)
    old_tokens, tokens = tokens, list_boundary_tokens(session)
    assert set(old_tokens) < set(tokens)
    for keyspace in REPLICATION_FACTORS:
        new_tokens = sorted(set(tokens) - set(old_tokens))
        execute_for_tokens(session, f"INSERT INTO {keyspace}.keys (key) VALUES (?)", new_tokens)
    cluster.add_node()
    wait_for_transition(cluster.nodes)
    cluster.close_sessions()
    cluster.nodes[3].run_admin_command("decommission")
    remaining_nodes = cluster.nodes[:3] + cluster.nodes[4:]
    wait_for_transition(remaining_nodes)
    check_rows(cluster.open_session(cluster.nodes[0]), tokens)
    comparison = cluster.nodes[0].run_admin_command("compare-replicas")
    assert comparison["compared_bytes"] > 0
    assert comparison["difference_count"] == 0


def test_replacement_takes_over_the_groups_of_its_predecessor(start_cluster: StartCluster) -> None:
    def list_tokens(node: Node) -> set[str]:
        return set(cluster.open_session(node).execute("SELECT tokens FROM system.local").one()[0])

    cluster = start_cluster(ClusterOptions(node_count=6, cores_per_node=1, memory_per_core="128M"))
    session = cluster.open_session()
    create_keyspace(session, "ks")
    session.execute("CREATE TABLE keys (key blob PRIMARY KEY)")
    tokens = list_boundary_tokens(session)
    execute_for_tokens(session, "INSERT INTO keys (key) VALUES (?)", tokens)
    expected_tokens = [list_tokens(node) for node in cluster.nodes]
    cluster.close_sessions()
    *survivors, dead_node = cluster.nodes
    dead_node.kill_process()
    wait_until_marked_down(survivors, 1)
    members = [*survivors, cluster.declare_node()]
    cluster.start_node(members[-1], f"--set=replace_address={dead_node.address}")
    wait_for_transition(members)
    assert [list_tokens(node) for node in members] == expected_tokens
    assert [node.run_admin_command("status")["peer_count"] for node in members] == [4] * 6
    rows = execute_for_tokens(
        cluster.open_session(), "SELECT key FROM ks.keys WHERE key = ?", tokens
    )
    assert rows == [[make_key(token)] for token in tokens]


def test_all_tokens_of_a_group_are_stored_on_the_replicas_of_its_first(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=9, cores_per_node=1, rack_count=3))
    session = cluster.open_session()
    replication = "{'class': 'NetworkTopologyStrategy', 'datacenter1': 3}"
    session.execute(f"CREATE KEYSPACE ks WITH replication = {replication}")
    session.execute("CREATE TABLE ks.keys (key blob PRIMARY KEY)")
    assert [node.run_admin_command("status")["peer_count"] for node in cluster.nodes] == [4] * 9
    tokens = list_boundary_tokens(session)
    execute_for_tokens(session, "INSERT INTO ks.keys (key) VALUES (?)", tokens)
    expected: dict[str, set[int]] = {node.address: set() for node in cluster.nodes}
    for token in tokens:
        for address in list_group_replicas(session, "ks", token):
            expected[address].add(token)
    assert Counter(token for owned in expected.values() for token in owned) == dict.fromkeys(
        tokens, 3
    )
    cluster.nodes[0].run_admin_command("repair")
    cluster.close_sessions()
    for node in cluster.nodes:
        node.run_admin_command("flush")
    cluster.run_cluster_command("stop")
    for node in cluster.nodes:
        assert {token for _, token in node.list_stored_tokens()} == expected[node.address]


def test_tombstones_at_group_tokens_are_purged(start_cluster: StartCluster) -> None:
    settings = {"purge_margin_s": SHORT_PURGE_MARGIN_S}
    cluster = start_cluster(ClusterOptions(node_count=6, cores_per_node=1, settings=settings))
    session = cluster.open_session()
    create_keyspace(session, "ks")
    session.execute(
        "CREATE TABLE keys (key blob PRIMARY KEY)"
        " WITH gc_grace_seconds = 0 AND max_write_age_seconds = 0"
    )
    tokens = list_boundary_tokens(session)
    execute_for_tokens(session, "INSERT INTO keys (key) VALUES (?)", tokens)
    execute_for_tokens(session, "DELETE FROM keys WHERE key = ?", tokens)
    for node in cluster.nodes:
        assert node.run_admin_command("flush")["sstable_count"] > 0

    def is_purged() -> bool:
        cluster.nodes[0].run_admin_command("repair")
        return (
            sum(node.run_admin_command("compact")["sstable_count"] for node in cluster.nodes) == 0
        )

    wait_until(is_purged, "no node stores a tombstone", timeout_s=120)
    assert list(session.execute("SELECT key FROM keys")) == []


def test_nodes_without_common_data_do_not_block_each_other(start_cluster: StartCluster) -> None:
    cluster = start_cluster(THREE_RACKS)
    session = cluster.open_session()
    tokens = write_boundary_keys(session, {"three": 3})
    first, second = find_nodes_without_common_data(cluster, session)
    survivors = [node for node in cluster.nodes if node not in (first, second)]
    cluster.close_sessions()
    first.kill_process()
    wait_until_marked_down([second, *survivors], 1)
    cluster.stop_node_safely(second)

    second.remove_runtime_directory()
    shutil.rmtree(second.data_directory)
    cluster.start_node(second)
    second.wait_until_recovered()

    second.kill_process()
    wait_until_marked_down(survivors, 2)
    survivors[0].run_admin_command("remove-node", f"--node={first.address},{second.address}")
    check_rows(cluster.open_session(), tokens, {"three": 3})


def test_upgrade_moves_keys_into_their_groups_and_keeps_earlier_snapshots(tmp_path: Path) -> None:
    with run_release_cluster("0.3.0", tmp_path, THREE_RACKS) as cluster:

        def describe_regrouping() -> str:
            return str(cluster.nodes[0].run_admin_command("status")["token_regrouping"])

        tokens = write_boundary_keys(cluster.open_session())
        cluster.close_sessions()
        for node in cluster.nodes:
            node.run_admin_command("snapshot", "--name=ungrouped")
        for node in cluster.nodes:
            if node == cluster.nodes[-1]:
                wait_until(lambda: "upgraded" in describe_regrouping(), "status names the upgrade")
                check_rows(cluster.open_session(), tokens)
                cluster.close_sessions()
            # With replication factor 1, no node is safe to stop.
            node.send_signal(signal.SIGTERM)
            wait_until(lambda: not all(map(Node.is_running, cluster.nodes)), "the node has exited")
            cluster.start_node(node)
            node.wait_until_recovered()
            wait_until_marked_down(cluster.nodes, 0)
        session = cluster.open_session()

        def has_regrouped_with_all_rows() -> bool:
            has_regrouped = not describe_regrouping()
            check_rows(session, tokens)
            return has_regrouped

        wait_until(has_regrouped_with_all_rows, "the tokens are grouped")
        wait_for_transition(cluster.nodes)
        check_rows(session, tokens)

        for keyspace in REPLICATION_FACTORS:
            session.execute(f"TRUNCATE {keyspace}.keys")
        results = [node.run_admin_command("restore", "--name=ungrouped") for node in cluster.nodes]
        assert results[-1]["is_complete"]
        check_rows(session, tokens)
        assert cluster.nodes[0].run_admin_command("compare-replicas")["difference_count"] == 0

        for keyspace in REPLICATION_FACTORS.keys() - {"three"}:
            session.execute(f"DROP KEYSPACE {keyspace}")
        assert [node.run_admin_command("status")["peer_count"] for node in cluster.nodes] == [4] * 9
        first, second = find_nodes_without_common_data(cluster, session)
        cluster.close_sessions()
        first.kill_process()
        wait_until_marked_down([second], 1)
        cluster.stop_node_safely(second)
        check_rows(cluster.open_session(), tokens, {"three": 3})
