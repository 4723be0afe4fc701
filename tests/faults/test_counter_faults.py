"""Counters keep their promises through faults, and the checker of that can fail."""

import time
from collections.abc import Callable
from pathlib import Path

import pytest
from cassandra import InvalidRequest
from cassandra.cluster import Session
from cassandra.protocol import IsBootstrappingErrorMessage

from faults.counters import (
    CounterLoad,
    Read,
    Request,
    Row,
    find_partial_statement,
    find_violation,
    get_delta,
)
from faults.history import Outcome
from faults.injection import (
    block_links,
    copy_data_directory,
    kill_nodes,
    list_links_between,
    pause_node,
    replace_data_directory,
)
from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    create_keyspace,
    run_widecore,
    select_rows,
    wait_for_transition,
    wait_until,
)
from harness.known_issues import assert_promise, expect_failure
from harness.releases import PREVIOUS_RELEASE, run_release_cluster, wait_until_upgraded

FIRST_RELEASE_WITH_COUNTERS = "0.4.0"


def wait_for_increments(load: CounterLoad, count: int = 300) -> None:
    expected_count = load.count_outcomes()[Outcome.OK] + count
    wait_until(lambda: load.count_outcomes()[Outcome.OK] >= expected_count, "increments succeed")


def test_increments_count_once_through_faults(
    private_namespaces: None, start_cluster: Callable[[ClusterOptions], LocalCluster]
) -> None:
    settings = {"write_timeout_ms": 1000, "purge_margin_s": 4}
    cluster = start_cluster(ClusterOptions(memory_per_core="128M", settings=settings))
    first, second, third = cluster.nodes
    with CounterLoad(cluster.open_session(), [node.address for node in cluster.nodes]) as load:
        wait_for_increments(load)
        with pause_node(third):
            wait_for_increments(load)
        with block_links(list_links_between([first], cluster.nodes)):
            wait_for_increments(load)
        second.kill_process()
        old_disk = copy_data_directory(second)
        cluster.start_node(second)
        for disk in (old_disk, None):
            wait_for_increments(load)
            second.kill_process()
            replace_data_directory(second, disk)
            cluster.start_node(second)
            second.wait_until_recovered()
        kill_nodes(cluster.nodes)
        cluster.start_all_nodes()
        wait_until(lambda: first.sum_metric("widecore_counter_folds_total") > 0, "a fold")
        cluster.add_node()
        wait_for_transition(cluster.nodes)
        wait_for_increments(load)
    print(load.count_outcomes())
    assert not load.list_violations(cluster.open_session())


def test_replica_that_is_catching_up_shows_no_part_of_a_batch(
    private_namespaces: None, start_cluster: Callable[[ClusterOptions], LocalCluster]
) -> None:
    settings = {"max_replay_rate": "64K"}
    cluster = start_cluster(ClusterOptions(memory_per_core="128M", settings=settings))
    with CounterLoad(cluster.open_session(), [node.address for node in cluster.nodes]) as load:
        for node in cluster.nodes:
            wait_for_increments(load)
            with block_links(list_links_between([node], cluster.nodes)):
                wait_for_increments(load, 5000)
            wait_for_increments(load, 3000)
    assert not load.list_violations(cluster.open_session())


def test_counter_tables_need_all_nodes_upgraded(tmp_path: Path) -> None:
    create_table = "CREATE TABLE ks.t (k int PRIMARY KEY, total counter)"
    with run_release_cluster(PREVIOUS_RELEASE, tmp_path, ClusterOptions(3, 1, "128M")) as cluster:
        create_keyspace(cluster.open_session(), "ks")
        for node in cluster.nodes:
            with pytest.raises(InvalidRequest, match="counters"):
                cluster.open_session(cluster.nodes[0]).execute(create_table)
            cluster.close_sessions()
            cluster.stop_node_safely(node)
            cluster.start_node(node)
        wait_until_upgraded(cluster)
        session = cluster.open_session()
        session.execute(create_table)
        session.execute("UPDATE ks.t SET total = total + 2 WHERE k = 1")
        assert select_rows(session, "SELECT total FROM ks.t") == [(2,)]


def test_increments_count_once_through_a_rolling_upgrade(tmp_path: Path) -> None:
    options = ClusterOptions(3, 1, "128M", {"purge_margin_s": 4})
    with run_release_cluster(FIRST_RELEASE_WITH_COUNTERS, tmp_path, options) as cluster:
        with CounterLoad(cluster.open_session(), [node.address for node in cluster.nodes]) as load:
            for node in cluster.nodes:
                wait_for_increments(load)
                cluster.stop_node_safely(node)
                cluster.start_node(node)
            wait_until_upgraded(cluster)
            wait_for_increments(load)
        assert not load.list_violations(cluster.open_session())


def test_fast_client_deletes_its_counter_during_the_upgrade(tmp_path: Path) -> None:
    options = ClusterOptions(3, 1, "128M")
    with run_release_cluster(FIRST_RELEASE_WITH_COUNTERS, tmp_path, options) as cluster:
        upgraded_node, old_node, _ = cluster.nodes
        create_keyspace(cluster.open_session(), "ks")
        cluster.open_session().execute("CREATE TABLE ks.t (k int PRIMARY KEY, total counter)")
        cluster.close_sessions()
        cluster.stop_node_safely(upgraded_node)
        cluster.start_node(upgraded_node)
        new_session, old_session = map(cluster.open_session, (upgraded_node, old_node))
        for session in (new_session, old_session):
            session.cluster.timestamp_generator = lambda: int((time.time() + 3600) * 1e6)
        with pytest.raises(IsBootstrappingErrorMessage, match="needs all nodes upgraded"):
            new_session.execute("DELETE FROM ks.t WHERE k = 1")
        new_session.execute("UPDATE ks.t SET total += 1 WHERE k = 1")
        old_session.execute("DELETE FROM ks.t WHERE k = 1")
        assert select_rows(old_session, "SELECT total FROM ks.t") == []


def test_undone_truncation_hides_no_increment_during_the_upgrade(tmp_path: Path) -> None:
    options = ClusterOptions(3, 1, "128M")
    with run_release_cluster(FIRST_RELEASE_WITH_COUNTERS, tmp_path, options) as cluster:
        upgraded_node = cluster.nodes[0]
        create_keyspace(cluster.open_session(), "ks")
        cluster.open_session().execute("CREATE TABLE ks.t (k int PRIMARY KEY, total counter)")
        cluster.close_sessions()
        cluster.stop_node_safely(upgraded_node)
        cluster.start_node(upgraded_node)
        session = cluster.open_session(upgraded_node)
        for text in (
            "UPDATE ks.t SET total += 1000 WHERE k = 1",
            "DELETE FROM ks.t WHERE k = 1",
            "UPDATE ks.t SET total += 5 WHERE k = 1",
            "TRUNCATE ks.t",
            "UPDATE ks.t SET total += 100 WHERE k = 1",
        ):
            session.execute(text)
        for node in cluster.nodes:
            [name] = node.wait_for_snapshots(1)
            node.run_admin_command("restore", "--name", name)
        assert select_rows(session, "SELECT total FROM ks.t") == [(105,)]


def save_increment_after_a_deletion(cluster: LocalCluster, deleted_table: str) -> Session:
    """Upgrades the first node. The snapshot `daily` has ks.source, and ks.target is another table.

    One of the two has a deletion at k = 1, and the other a later increment of 100.
    """
    upgraded_node = cluster.nodes[0]
    create_keyspace(cluster.open_session(), "ks")
    cluster.close_sessions()
    cluster.stop_node_safely(upgraded_node)
    cluster.start_node(upgraded_node)
    session = cluster.open_session(upgraded_node)
    incremented_table = "source" if deleted_table == "target" else "target"
    for text in (
        "CREATE TABLE ks.source (k int PRIMARY KEY, total counter)",
        "CREATE TABLE ks.target (k int PRIMARY KEY, total counter)",
        f"UPDATE ks.{incremented_table} SET total += 1 WHERE k = 0",
        f"DELETE FROM ks.{deleted_table} WHERE k = 1",
        f"UPDATE ks.{incremented_table} SET total += 100 WHERE k = 1",
    ):
        session.execute(text)
    for node in cluster.nodes:
        node.run_admin_command("snapshot", "--name=daily", "--table=ks.source")
    return session


@pytest.mark.parametrize("deleted_table", ["source", "target"])
def test_merge_is_refused_during_the_upgrade(tmp_path: Path, deleted_table: str) -> None:
    options = ClusterOptions(3, 1, "128M")
    with run_release_cluster(FIRST_RELEASE_WITH_COUNTERS, tmp_path, options) as cluster:
        session = save_increment_after_a_deletion(cluster, deleted_table)
        command = ("admin", "--host", cluster.nodes[0].address, "restore", "--name=daily")
        assert "during the upgrade" in run_widecore(*command, "--into=target", check=False).stderr

        # The upgraded node restores first, and also after the others.
        session.execute("CREATE TABLE ks.copy (k int PRIMARY KEY, total counter)")
        session.execute("CREATE TABLE ks.other_copy (k int PRIMARY KEY, total counter)")
        for table, nodes in (("copy", cluster.nodes * 2), ("other_copy", cluster.nodes[::-1])):
            for node in nodes:
                node.run_admin_command("restore", "--name=daily", f"--into={table}")
        totals = [
            select_rows(session, f"SELECT total FROM ks.{table} WHERE k = 1")
            for table in ("target", "copy", "other_copy")
        ]
        kept, empty = [(100,)], list[tuple[int]]()
        assert totals == (
            [kept, empty, empty] if deleted_table == "source" else [empty, kept, kept]
        )


@expect_failure("a node of release 0.4.0 restores without a check for deletions")
def test_restore_on_an_old_node_hides_no_increment_during_the_upgrade(tmp_path: Path) -> None:
    options = ClusterOptions(3, 1, "128M")
    with run_release_cluster(FIRST_RELEASE_WITH_COUNTERS, tmp_path, options) as cluster:
        session = save_increment_after_a_deletion(cluster, "target")
        for node in cluster.nodes[1:]:
            node.run_admin_command("restore", "--name=daily", "--into=ks.target")
        rows = select_rows(session, "SELECT total FROM ks.target WHERE k = 1")
        assert_promise(rows == [(100,)], f"the restored counter has {rows}")


@pytest.mark.parametrize(
    ("outcome", "end", "allowed_values"),
    [
        (Outcome.OK, 1, {1}),
        (Outcome.OK, 3, {0, 1}),
        (Outcome.UNKNOWN, 1, {0, 1}),
        (Outcome.REFUSED, 1, {0}),
        (Outcome.UNEXPECTED, 1, set()),
    ],
)
def test_checker_judges_one_increment(outcome: Outcome, end: int, allowed_values: set[int]) -> None:
    increments = [Request(0, end, outcome)]
    for value in range(-1, 6):
        violation = find_violation(increments, Read(0, value * get_delta(0), start=2, end=4))
        assert (violation is None) == (value in allowed_values), violation
    assert find_violation(increments, Read(0, get_delta(1), start=2, end=4))


def test_checker_finds_a_part_of_a_statement() -> None:
    batch = Request(0)
    increments = {0: [Request(0), batch], 8: [batch], 1: [batch]}
    first_row, second_row = Row(0, get_delta(1), 1, 1), Row(8, get_delta(0), 0, 1)
    assert not find_partial_statement(increments, 0, [first_row, second_row])
    assert not find_partial_statement(increments, 0, [Row(0, get_delta(0), 0, 0)])
    assert find_partial_statement(increments, 0, [first_row])
    assert find_partial_statement(increments, 0, [first_row._replace(row_marks=0), second_row])
