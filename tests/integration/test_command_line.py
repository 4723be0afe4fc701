"""The launcher, the admin API and start-up errors."""

import json
import re
import socket
import subprocess
import sys
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from xml.etree import ElementTree

import pytest
from cassandra.cluster import Session

from harness.cluster import (
    ADDRESS_PREFIX,
    HTTP_OPENER,
    HTTP_PORT,
    REPOSITORY_ROOT,
    ClusterOptions,
    LocalCluster,
    run_widecore,
)
from harness.frames import CQL_PORT
from harness.load import CREATE_TABLE, create_records_table, find_wrong_keys, write_records


def get_widecore_error(*arguments: object) -> str:
    result = run_widecore(*arguments, check=False)
    assert result.returncode != 0, result.stdout
    return result.stderr


@pytest.mark.parametrize(
    "arguments",
    [
        ["server", "--print-config", "--s3-config-file=", "--cores=3"],
        ["server", "--print-config", "--s3-config-file", "--cores=3"],
        ["server", "--print-config", "--s3-config-file=", "text"],
        ["admin", "--host", "--json", "status"],
        ["cluster", "status", "--directory=", "--json"],
    ],
)
def test_flag_without_a_value_is_refused(arguments: list[str]) -> None:
    assert re.search("has no value|expected a value, got the flag", get_widecore_error(*arguments))


def test_empty_argument_is_an_empty_setting() -> None:
    result = run_widecore("server", "--print-config", "--s3-config-file", "", "--cores=3")
    assert "cores: 3" in result.stdout


def test_stop_and_start_keep_data_and_settings(cluster: LocalCluster) -> None:
    def get_states() -> list[str]:
        return [
            node["state"] for node in json.loads(cluster.run_cluster_command("status", "--json"))
        ]

    write_records(create_records_table(cluster.open_session()), range(100))
    cluster.close_sessions()
    cluster.nodes[1].kill_process()
    assert get_states() == ["serving", "stopped", "serving"]
    cluster.run_cluster_command("stop")
    assert get_states() == ["stopped"] * 3

    arguments = ["cluster", "start", "--directory", cluster.directory]
    assert "cannot be changed" in get_widecore_error(
        *arguments, f"--address-prefix={ADDRESS_PREFIX}"
    )
    run_widecore(*arguments)
    assert get_states() == ["serving"] * 3
    session = cluster.open_session()
    session.set_keyspace("ks")
    assert find_wrong_keys(session, range(100)) == []


def test_launcher_never_rewrites_a_file_in_place(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1))
    cluster.run_cluster_command("stop")
    path = cluster.nodes[0].directory / "widecore.yaml"
    old_text = path.read_text()
    with path.open() as old_file:
        cluster.run_cluster_command("start", "--set=stall_threshold_us=987654")
        assert old_file.read() == old_text
    assert "987654" in path.read_text()


def test_start_node_adds_a_node(cluster: LocalCluster) -> None:
    added_node = cluster.add_node()
    status = added_node.run_admin_command("status")
    assert [node["address"] for node in status["nodes"]].count(added_node.address) == 1
    assert len(cluster.open_session(added_node).cluster.metadata.all_hosts()) == 4


def test_start_up_errors_name_their_cause(
    start_cluster: Callable[[ClusterOptions], LocalCluster], tmp_path: Path
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1))
    node = cluster.nodes[0]
    server = ["server", "--config", node.directory / "widecore.yaml"]
    other_address = f"--listen-address={cluster.address_prefix}2"
    assert str(node.data_directory) in get_widecore_error(*server, other_address)
    assert "'cores' has invalid value 'many'" in get_widecore_error(*server, "--cores=many")
    assert "missing.yaml" in get_widecore_error("server", "--config", tmp_path / "missing.yaml")

    cluster.run_cluster_command("stop")
    with socket.create_server((node.address, CQL_PORT)):
        error = get_widecore_error("cluster", "start", "--directory", cluster.directory)
    assert "node 1 exited" in error
    assert "cql_port" in error
    assert node.address in get_widecore_error("admin", "--host", node.address, "status")


def test_launcher_refuses_invalid_arguments(tmp_path: Path) -> None:
    start = ["cluster", "start", "--directory", tmp_path]
    assert "loopback" in get_widecore_error(*start, "--address-prefix=not-an-address.")
    assert "memory_per_core" in get_widecore_error(*start, "--memory-per-core=lots")
    assert "unknown setting" in get_widecore_error(*start, "--set=colour=red")
    assert "restart" in get_widecore_error("cluster", "restart")
    assert "start-node" in get_widecore_error("cluster")
    assert "holds no cluster" in get_widecore_error("cluster", "stop", "--directory", tmp_path)


def test_admin_status_flush_and_compact(shared_cluster: LocalCluster, session: Session) -> None:
    node = shared_cluster.nodes[0]
    text = run_widecore("admin", "--host", node.address, "status").stdout
    assert all(peer.address in text for peer in shared_cluster.nodes)
    session.execute(CREATE_TABLE)
    sizes = []
    for _ in range(2):
        write_records(session, range(1000))
        sizes.append(node.run_admin_command("flush")["sstable_bytes"])
    assert 0 < node.run_admin_command("compact")["sstable_bytes"] <= sizes[1]
    assert node.run_admin_command("status")["storage"]["sstable_count"] == 2
    assert find_wrong_keys(session, range(1000)) == []


@pytest.mark.parametrize(
    ("method", "headers", "body", "expected_status"),
    [
        ("GET", {}, None, 405),
        ("OPTIONS", {"Origin": "http://page.example"}, None, 405),
        ("POST", {"Content-Type": "text/plain"}, b"{}", 403),
        ("POST", {"Content-Type": "application/x-www-form-urlencoded"}, b"a=b", 403),
        ("POST", {"Content-Type": "application/json", "Origin": "http://page.example"}, b"{}", 403),
        ("POST", {"Content-Type": "application/json"}, b"[", 400),
        ("POST", {"Content-Type": "application/json"}, b'{"unknown": 1}', 400),
    ],
)
def test_admin_api_refuses_browser_and_malformed_requests(
    shared_cluster: LocalCluster,
    method: str,
    headers: dict[str, str],
    body: bytes | None,
    expected_status: int,
) -> None:
    node = shared_cluster.nodes[0]
    url = f"http://{node.address}:{HTTP_PORT}/admin/drain"
    with pytest.raises(urllib.error.HTTPError) as error:
        HTTP_OPENER.open(urllib.request.Request(url, body, headers, method=method))
    assert error.value.code == expected_status
    assert "Access-Control-Allow-Origin" not in error.value.headers
    assert node.run_admin_command("status")["state"] == "serving"


@pytest.mark.parametrize(
    "variant",
    [
        "--rate=1000",
        "--rate=1000 --key-type=text --overwrite --deleted-fraction=0.3 --expiring-fraction=0.3",
        "--concurrency=8 --key-type=uuid --value-columns=3 --versions=9 --deleted-fraction=0.3",
    ],
)
def test_bench_checks_every_answer(shared_cluster: LocalCluster, variant: str) -> None:
    arguments = ["bench", "bid-lookup-cached", "--hosts", shared_cluster.get_host_list()]
    arguments += ["--users=200", "--warmup=0", "--duration=1", *variant.split()]
    for expected_user_count in (0, 200):
        result = run_widecore(*arguments)
        assert f" has {expected_user_count} loaded users" in result.stderr
        assert " 0 wrong answers" in result.stdout


@pytest.mark.parametrize("variant", ["--rate=300", "--concurrency=2 --single-candidate-reads"])
def test_ranking_bench_checks_every_candidate(shared_cluster: LocalCluster, variant: str) -> None:
    arguments = ["bench", "bid-ranking", "--hosts", shared_cluster.get_host_list(), "--json"]
    arguments += ["--keyspace=ranking", "--users=200", "--candidates=300", "--warmup=0"]
    arguments += ["--candidate-write-rate=1000", "--duration=1", *variant.split()]
    (run,) = json.loads(run_widecore(*arguments, "--reload").stdout)["runs"]
    assert run["wrong_answers"] == 0 and run["reads"] > 0 and run["writes"] > 500
    shared_cluster.open_session().execute("DELETE FROM ranking.candidates WHERE candidate_id = 0")
    arguments.remove("--candidate-write-rate=1000")
    result = run_widecore(*arguments, "--candidate-write-rate=0", check=False)
    assert result.returncode == 1 and "candidate 0 is missing" in result.stderr


def test_steady_bench_reports_written_bytes(shared_cluster: LocalCluster) -> None:
    arguments = ["bench", "bid-lookup-steady", "--hosts", shared_cluster.get_host_list(), "--json"]
    arguments += ["--users=200", "--rate=1000", "--warmup=0", "--duration=2", "--ttl=10"]
    (run,) = json.loads(run_widecore(*arguments).stdout)["runs"]
    assert run["wrong_answers"] == 0
    assert run["new_row_bytes"] == run["writes"] * 85 * 3
    assert run["written_bytes"]["log"] > run["new_row_bytes"]
    assert "flush" in run["written_bytes"]


def test_plot_has_a_point_for_each_run(shared_cluster: LocalCluster) -> None:
    arguments = ["bench", "bid-lookup-cached", "--hosts", shared_cluster.get_host_list(), "--json"]
    arguments += ["--users=200", "--rate=600", "--warmup=0", "--duration=1", "--runs=2"]
    report = run_widecore(*arguments, "--label=<new>").stdout
    script = REPOSITORY_ROOT / "scripts/plot_latency.py"
    plot = ElementTree.fromstring(
        subprocess.check_output([sys.executable, script], input=report, text=True)
    )
    assert len(plot.findall("{*}circle")) == 2
    assert "<new>" in [element.text for element in plot.findall("{*}text")]
