"""Two launcher commands that start one node."""

import signal
import subprocess
from collections.abc import Callable

from harness.cluster import BINARY, ClusterOptions, LocalCluster, wait_until


def test_failed_start_does_not_stop_a_later_process(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(cores_per_node=1, memory_per_core="128M"))
    # The join cannot end while a replica is down, so the first command keeps waiting.
    dead_node, node = cluster.nodes[2], cluster.declare_node()
    dead_node.kill_process()
    command = [str(BINARY), "cluster", "start-node", f"--directory={cluster.directory}", "--node=4"]
    with subprocess.Popen(command) as first_launcher:
        wait_until(node.is_running, "the first process runs")
        first_launcher.send_signal(signal.SIGSTOP)
        node.kill_process()
        with subprocess.Popen(command) as second_launcher:
            wait_until(node.is_running, "the second process runs")
            first_launcher.send_signal(signal.SIGCONT)
            first_status = first_launcher.wait()
            is_running = node.is_running()
            second_launcher.kill()
    assert first_status != 0
    assert is_running
