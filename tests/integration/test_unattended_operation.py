"""Restarts and removals that need no operator."""

import configparser
import signal
import subprocess
from collections.abc import Callable

from harness.cluster import BINARY, REPOSITORY_ROOT, ClusterOptions, LocalCluster, wait_until
from harness.load import create_records_table, find_wrong_keys, write_records
from scenarios.traffic import add_counts, run_timeline, select_groups


def test_restart_of_all_nodes_at_once_fails_no_request(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    # The timeouts are so long that a loaded machine causes no error.
    settings = {"read_timeout_ms": 30_000, "write_timeout_ms": 30_000}
    cluster = start_cluster(ClusterOptions(cores_per_node=1, settings=settings))
    options = ["--users=200", "--threads=1", "--timeout-ms=10000", "--rate=500"]
    with run_timeline(
        ["bench", "bid-lookup", f"--hosts={cluster.get_host_list()}", *options]
    ) as timeline:
        for node in cluster.nodes:
            node.send_signal(signal.SIGURG)
        pending_nodes = list(cluster.nodes)
        while pending_nodes:
            wait_until(lambda: not all(node.is_running() for node in pending_nodes), "a node exits")
            [node] = [node for node in pending_nodes if not node.is_running()]
            assert "node stopped for a restart" in node.read_log()
            cluster.start_node(node)
            pending_nodes.remove(node)
        timeline.wait_for_seconds(int(timeline.get_elapsed_s()) + 1)
    total = add_counts(select_groups(timeline.seconds, ["main"]))
    assert total.writes > 0
    assert (total.errors, total.wrong_answers) == ({}, 0)


def test_systemd_unit_restarts_after_the_exit_status_of_a_restart(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(cores_per_node=1))
    node = cluster.nodes[2]
    cluster.stop_node_safely(node)
    command = [str(BINARY), "server", f"--config={node.directory}/widecore.yaml"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as server:
        try:
            assert server.stderr is not None
            assert any("serving CQL" in line for line in server.stderr)
            server.send_signal(signal.SIGURG)
            server.communicate(timeout=120)
        finally:
            server.kill()
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(REPOSITORY_ROOT / "packaging/widecore.service")
    assert str(server.returncode) == unit["Service"]["RestartForceExitStatus"]


def test_dead_node_is_removed(start_cluster: Callable[[ClusterOptions], LocalCluster]) -> None:
    settings = {"remove_dead_node_after_s": 5}
    cluster = start_cluster(ClusterOptions(node_count=4, cores_per_node=1, settings=settings))
    session = create_records_table(cluster.open_session(cluster.nodes[0]))
    write_records(session, range(1000))
    cluster.nodes[3].cut_power()

    def count_members() -> int:
        return len(cluster.nodes[0].run_admin_command("status")["nodes"])

    wait_until(lambda: count_members() == 3, "the dead node is removed")
    cluster.nodes[2].kill_process()
    assert find_wrong_keys(session, range(1000)) == []
