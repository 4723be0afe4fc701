"""Unchanged stock drivers and Feast. scripts/build_drivers.sh builds the client programs.

Each program connects to the address in its argument and prepares two statements. For each key on
its standard input it writes ten rows, reads them in pages, and prints them or "error ...".
"""

import subprocess
import sys
from pathlib import Path

import pytest

from harness.cluster import REPOSITORY_ROOT, LocalCluster, create_keyspace, wait_until

SOURCES = Path(__file__).parent
BUILD = REPOSITORY_ROOT / "build/drivers"
SHARD_AWARE_CLIENTS: dict[str, list[str | Path]] = {
    "scylla-driver": [sys.executable, SOURCES / "python/client.py"],
    "gocql": [BUILD / "go-client"],
    "rust": [BUILD / "rust/debug/client"],
}
CLIENTS: dict[str, list[str | Path]] = {
    **SHARD_AWARE_CLIENTS,
    "java": ["java", "-cp", BUILD / "java/*", SOURCES / "java/Client.java"],
    "cassandra-driver": [BUILD / "python/bin/python", SOURCES / "python/client.py"],
}
EXPECTED_ROWS = "".join(f"{index}=v{index};" for index in range(10))


class ClientProgram:
    def __init__(self, process: subprocess.Popen[str]) -> None:
        self._process = process
        self._key = 0

    def run_scenario(self, key_count: int) -> list[str]:
        """Returns the errors. Wrong rows fail the test."""
        assert self._process.stdin and self._process.stdout
        lines = []
        for _ in range(key_count):
            self._key += 1
            print(self._key, file=self._process.stdin, flush=True)
            lines.append(self._process.stdout.readline().strip())
        errors = [line for line in lines if line != EXPECTED_ROWS]
        assert all(line.startswith("error") for line in errors), errors
        return errors


def count_requests(cluster: LocalCluster, **labels: str) -> float:
    metric = "widecore_coordinator_requests_total"
    return sum(node.sum_metric(metric, **labels) for node in cluster.nodes)


def measure_routed_share(cluster: LocalCluster, client: ClientProgram) -> float:
    """Returns the share of the client's requests that arrive on the core that owns their key."""
    counts = [count_requests(cluster, route="owning_core"), count_requests(cluster)]
    assert client.run_scenario(40) == []
    routed_count = count_requests(cluster, route="owning_core") - counts[0]
    return routed_count / (count_requests(cluster) - counts[1])


@pytest.mark.parametrize("name", CLIENTS)
def test_driver_pages_and_survives_changes(cluster: LocalCluster, name: str) -> None:
    session = cluster.open_session(coordinator=cluster.nodes[2])
    create_keyspace(session, "drivers")
    session.execute("CREATE TABLE rows (p int, c int, v text, PRIMARY KEY (p, c))")
    command = [*CLIENTS[name], cluster.nodes[0].address]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        client = ClientProgram(process)
        assert client.run_scenario(10) == []
        if name in SHARD_AWARE_CLIENTS:
            # Drivers open their connections to the other cores in the background.
            wait_until(lambda: measure_routed_share(cluster, client) >= 0.99, "99% are routed")

        session.execute("ALTER TABLE rows ADD added int")
        assert client.run_scenario(10) == []

        cluster.nodes[0].kill_process()
        wait_until(lambda: not client.run_scenario(10), "the driver avoids the dead node")
        cluster.start_node(cluster.nodes[0])
        metric = "widecore_cql_request_latency_seconds_count"
        wait_until(
            lambda: (
                not client.run_scenario(10)
                and cluster.nodes[0].sum_metric(metric, operation="write") > 0
            ),
            "the driver uses the restarted node",
            timeout_s=120,
        )


def test_feast_applies_materializes_and_serves_features(cluster: LocalCluster) -> None:
    example = REPOSITORY_ROOT / "examples/feast/example.py"
    command = [BUILD / "python/bin/python", example, cluster.nodes[0].address]
    output = subprocess.check_output(list(map(str, command)), text=True)
    assert "{'click_rate': [0.25, None], 'clicks': [21, None], 'user_id': [7, 100]}" in output
