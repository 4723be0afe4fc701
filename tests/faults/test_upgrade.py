"""Rolling upgrades from the earlier releases, under load and with stored data."""

from pathlib import Path

import pytest

from faults.scenario import Scenario
from harness.cluster import ClusterOptions
from harness.releases import run_release_cluster


@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("version", ["0.1.0", "0.2.0"])
def test_rolling_upgrade_keeps_every_write(version: str, tmp_path: Path) -> None:
    with run_release_cluster(version, tmp_path, ClusterOptions(memory_per_core="128M")) as cluster:
        scenario = Scenario(cluster)
        with scenario.workload:
            scenario.wait_for_progress()
            scenario.wait_until_healthy()
            cluster.nodes[0].run_admin_command("repair")
            for node in cluster.nodes:
                node.run_admin_command("flush")
            for node in cluster.nodes:
                cluster.stop_node_safely(node)
                scenario.wait_for_progress(scenario.get_other_nodes(node))
                cluster.start_node(node)
                scenario.wait_for_progress()
        scenario.check_final_state()
