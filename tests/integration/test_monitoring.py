"""The dashboard and the alert rules, against a real Prometheus."""

import json
import re
import signal
import subprocess
import time
import urllib.error
import urllib.parse
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from cassandra import ConsistencyLevel
from cassandra.query import SimpleStatement

from harness.cluster import (
    HTTP_OPENER,
    HTTP_PORT,
    REPOSITORY_ROOT,
    ClusterOptions,
    LocalCluster,
    wait_until,
)
from harness.load import create_records_table, find_wrong_keys, write_records
from harness.queries import create_tables, try_statements

PROMETHEUS = REPOSITORY_ROOT / "build/prometheus/usr/bin/prometheus"
ALERT_RULES = REPOSITORY_ROOT / "monitoring/alerts.yaml"
DASHBOARD = REPOSITORY_ROOT / "monitoring/dashboard.json"


class Prometheus:
    def __init__(self, address: str) -> None:
        self.address = address

    def fetch_data(self, endpoint: str, **parameters: str) -> Any:
        url = f"http://{self.address}/api/v1/{endpoint}?{urllib.parse.urlencode(parameters)}"
        with HTTP_OPENER.open(url) as response:
            return json.load(response)["data"]

    def count_series(self, expression: str) -> int:
        return len(self.fetch_data("query", query=expression)["result"])

    def get_active_alerts(self) -> set[str]:
        return {alert["labels"]["alertname"] for alert in self.fetch_data("alerts")["alerts"]}


@pytest.fixture
def prometheus(cluster: LocalCluster, tmp_path: Path) -> Iterator[Prometheus]:
    targets = [f"{node.address}:{HTTP_PORT}" for node in cluster.nodes]
    configuration = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(ALERT_RULES)],
        "scrape_configs": [{"job_name": "widecore", "static_configs": [{"targets": targets}]}],
    }
    (tmp_path / "prometheus.yaml").write_text(json.dumps(configuration))
    address = f"{cluster.nodes[0].address}:9090"
    flags = ["--config.file=prometheus.yaml", "--storage.tsdb.path=tsdb"]
    command = [str(PROMETHEUS), *flags, f"--web.listen-address={address}"]
    log_path = tmp_path / "prometheus.log"
    with log_path.open("w") as log, subprocess.Popen(command, cwd=tmp_path, stderr=log) as process:
        try:
            wait_until(lambda: "Server is ready" in log_path.read_text(), "Prometheus is ready")
            yield Prometheus(address)
        finally:
            process.kill()


def test_panels_have_data_and_alerts_follow_a_failure(
    cluster: LocalCluster, prometheus: Prometheus
) -> None:
    session = create_records_table(cluster.open_session())
    write_records(session, range(100))
    assert find_wrong_keys(session, range(100)) == []
    wait_until(lambda: prometheus.count_series("sum_over_time(up[1m]) >= 3") == 3, "three scrapes")
    for panel in json.loads(DASHBOARD.read_text())["panels"]:
        expression = panel["targets"][0]["expr"].replace("$__rate_interval", "1m")
        assert prometheus.count_series(expression) > 0, panel["title"]
    for name in re.findall(r"widecore_\w+", ALERT_RULES.read_text()):
        assert prometheus.count_series(name) > 0, name

    expected_alerts = {"WidecoreNodeUnreachable", "WidecorePeersDown"}
    assert "WidecoreDataDamaged" not in prometheus.get_active_alerts()
    cluster.nodes[2].kill_process()
    wait_until(lambda: expected_alerts <= prometheus.get_active_alerts(), "the alerts are pending")
    [group] = prometheus.fetch_data("rules")["groups"]
    assert {rule["health"] for rule in group["rules"]} == {"ok"}


def test_partial_results_raise_no_critical_alert(
    cluster: LocalCluster, prometheus: Prometheus
) -> None:
    coordinator, _, peer = cluster.nodes
    create_tables(coordinator, 1, "t (k int PRIMARY KEY)")
    peer.kill_process()
    keys = ", ".join(map(str, range(300)))
    query = f"SELECT * FROM ks.t WHERE k IN ({keys}) USING TIMEOUT 30s ALLOW PARTIAL RESULTS"

    def has_omitted_keys_for_several_evaluations() -> bool:
        assert try_statements(coordinator, [query]) == []
        omission_rate = "sum(rate(widecore_coordinator_failures_total[1m] offset 3s))"
        return prometheus.count_series(f"{omission_rate} > 1") == 1

    wait_until(has_omitted_keys_for_several_evaluations, "Prometheus has seen the omitted keys")
    assert "WidecoreRequestsFailing" not in prometheus.get_active_alerts()

    def is_alert_pending() -> bool:
        assert try_statements(coordinator, [query.removesuffix("ALLOW PARTIAL RESULTS")] * 20)
        return "WidecoreRequestsFailing" in prometheus.get_active_alerts()

    wait_until(is_alert_pending, "failed requests raise the alert")


def test_unready_node_raises_an_alert(cluster: LocalCluster, prometheus: Prometheus) -> None:
    wait_until(lambda: prometheus.count_series("widecore_ready == 1") == 3, "all nodes are ready")
    cluster.nodes[0].run_admin_command("drain")
    wait_until(lambda: "WidecoreNodeUnready" in prometheus.get_active_alerts(), "it is pending")


def test_slow_request_log_names_a_paused_peer(cluster: LocalCluster) -> None:
    coordinator, _, peer = cluster.nodes
    session = create_records_table(cluster.open_session(coordinator))
    select = SimpleStatement(
        "SELECT * FROM records WHERE key = 1234567890", consistency_level=ConsistencyLevel.ALL
    )
    pattern = rf"slow read: .* peer_ms=\d\d+.* peer={peer.address} .* table=ks.records token="

    def is_read_logged() -> bool:
        peer.send_signal(signal.SIGSTOP)
        session.execute_async(select)
        time.sleep(0.1)
        peer.send_signal(signal.SIGCONT)
        return re.search(pattern, coordinator.read_log()) is not None

    wait_until(is_read_logged, "a read that waited for the peer is logged")
    assert coordinator.sum_metric("widecore_cql_slow_requests_total", cause="peer") >= 1
    assert "1234567890" not in coordinator.read_log()


def test_reads_are_counted_by_kind(cluster: LocalCluster) -> None:
    node = cluster.nodes[0]
    session = create_records_table(cluster.open_session(node))
    restrictions = {"read": "WHERE key = 1", "multi_read": "WHERE key IN (1, 2)", "scan": ""}

    def count_reads() -> dict[str, float]:
        name = "widecore_cql_request_latency_seconds_count"
        return {kind: node.sum_metric(name, operation=kind) for kind in restrictions}

    for kind, restriction in restrictions.items():
        initial_counts = count_reads()
        for _ in range(50):
            session.execute(f"SELECT * FROM records {restriction}")
        # The driver reads a few system tables meanwhile.
        counts = count_reads()
        assert [name for name in counts if counts[name] - initial_counts[name] >= 50] == [kind]


def test_node_with_200_tables_has_under_5000_series(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1, cores_per_node=4))
    session = cluster.open_session()
    session.execute(
        "CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}"
    )
    session.cluster.schema_metadata_enabled = False
    for index in range(200):
        session.execute(f"CREATE TABLE ks.t{index} (key int PRIMARY KEY)")
        for key in range(4):
            session.execute(f"INSERT INTO ks.t{index} (key) VALUES ({key})")
    url = f"http://{cluster.nodes[0].address}:{HTTP_PORT}/metrics"
    with HTTP_OPENER.open(url) as response:
        samples = [line for line in response.read().decode().splitlines() if line[0] != "#"]
    assert sum('table="ks.t199"' in sample for sample in samples) > 0
    series_per_core = sum('core="0"' in sample for sample in samples)
    assert len(samples) + (32 - 4) * series_per_core < 5000
    with pytest.raises(urllib.error.HTTPError, match="400"):
        HTTP_OPENER.open(f"{url}?detail=all")
