"""`widecore backup create` beside failures of its location and of datacenters."""

import os
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness.backups import (
    get_backup_error,
    list_arguments,
    run_backup_command,
    start_backup_command,
)
from harness.certificates import write_secret
from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    create_keyspace,
    run_widecore,
    select_rows,
    wait_until,
)
from harness.load import create_records_table, find_wrong_keys, write_records
from harness.releases import run_release_cluster
from harness.s3_mock import LOCATION, S3Mock, S3Request, run_s3_mock

StartCluster = Callable[[ClusterOptions], LocalCluster]


@pytest.fixture
def s3_mock() -> Iterator[S3Mock]:
    with run_s3_mock() as server:
        yield server


def start_single_node(start_cluster: StartCluster, config_path: Path) -> LocalCluster:
    return start_cluster(ClusterOptions(1, 1, settings={"s3_config_file": config_path}))


def test_transient_errors_and_damaged_uploads_are_repeated(
    start_cluster: StartCluster, s3_mock: S3Mock, tmp_path: Path
) -> None:
    path = s3_mock.write_config_file(tmp_path / "s3")
    write_secret(path, "\ufeff; Saved by a Windows editor.\n" + path.read_text())
    cluster = start_single_node(start_cluster, path)
    write_records(create_records_table(cluster.open_session(), replication_factor=1), range(100))
    faults = [(307, "TemporaryRedirect"), (400, "KMS.ThrottlingException"), None]

    def fail_upload(request: S3Request) -> bool:
        if not request.key.endswith(".data") or request.command != "PUT" or not faults:
            return False
        if (error := faults.pop()) is None:
            request.body = request.body[:-1] + bytes([request.body[-1] ^ 1])
            return False
        request.send_s3_error(*error)
        return True

    s3_mock.intercept_request = fail_upload
    run_backup_command(cluster.nodes[0], "create", LOCATION)
    assert faults == []
    assert run_backup_command(cluster.nodes[0], "verify", LOCATION)["partition_count"] == 100


def test_deleted_backup_does_not_resume_under_its_remaining_hold(
    start_cluster: StartCluster, s3_mock: S3Mock, tmp_path: Path
) -> None:
    cluster = start_single_node(start_cluster, s3_mock.write_config_file(tmp_path / "s3"))
    [node] = cluster.nodes
    write_records(create_records_table(cluster.open_session(), replication_factor=1), range(10))

    def kill_node_at_manifest(request: S3Request) -> bool:
        if request.command == "PUT" and request.key.endswith("/manifest"):
            s3_mock.objects[request.key] = request.body
            node.kill_process()
            return True
        return False

    s3_mock.intercept_request = kill_node_at_manifest
    get_backup_error(node, "create", LOCATION, "--name=daily")
    s3_mock.intercept_request = lambda _: False
    wait_until(lambda: not node.is_running(), "the node has exited")
    cluster.start_node(node)
    assert run_backup_command(node, "verify", LOCATION)["partition_count"] == 10
    [manifest_key] = [key for key in s3_mock.objects if key.endswith("/manifest")]
    del s3_mock.objects[manifest_key]
    session = cluster.open_session()
    session.set_keyspace("ks")
    write_records(session, range(10, 20))
    assert run_backup_command(node, "create", LOCATION, "--name=daily")["partition_count"] == 20


def test_other_nodes_replace_one_that_the_location_refuses(
    start_cluster: StartCluster, s3_mock: S3Mock, tmp_path: Path
) -> None:
    path = s3_mock.write_config_file(tmp_path / "s3")
    cluster = start_cluster(ClusterOptions(2, 1, settings={"s3_config_file": path}))
    node = cluster.declare_node()
    with run_s3_mock() as refusing_mock:
        refused_keys = []

        def refuse_request(request: S3Request) -> bool:
            refused_keys.append(request.key)
            request.send_s3_error(403, "AccessDenied")
            return True

        refusing_mock.intercept_request = refuse_request
        other_path = refusing_mock.write_config_file(tmp_path / "other")
        cluster.start_node(node, f"--set=s3_config_file={other_path}")
        write_records(create_records_table(cluster.open_session()), range(100))
        assert run_backup_command(cluster.nodes[0], "create", LOCATION)["partition_count"] == 100
        assert refused_keys


def test_large_partition_outlasts_a_slow_transfer(
    start_cluster: StartCluster, s3_mock: S3Mock, tmp_path: Path
) -> None:
    cluster = start_single_node(start_cluster, s3_mock.write_config_file(tmp_path / "s3"))
    [node], session = cluster.nodes, cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute("CREATE TABLE t (k int, c int, v blob, PRIMARY KEY (k, c))")
    insert = session.prepare("INSERT INTO t (k, c, v) VALUES (0, ?, ?)")
    for row in range(150):
        session.execute(insert, [row, os.urandom(100_000)])
    delayed_commands = []

    def delay_second_object(request: S3Request) -> bool:
        """Sends one response for longer than a replica keeps an idle view or upload."""
        if not request.key.endswith("-1.data"):
            return False
        delayed_commands.append(request.command)
        if delayed_commands.count(request.command) > 1:
            return False
        content = s3_mock.objects.setdefault(request.key, request.body)
        body = content if request.command == "GET" else bytes(100_000)
        request.send_response(200)
        request.send_header("Content-Length", str(len(body)))
        request.end_headers()
        for second in range(35):
            request.wfile.write(body[2000 * second : 2000 * (second + 1)])
            time.sleep(1)
        request.wfile.write(body[70_000:])
        return True

    s3_mock.intercept_request = delay_second_object
    byte_count = run_backup_command(node, "create", LOCATION)["byte_count"]
    assert byte_count < 16_000_000  # The read of the partition was not repeated.
    session.execute("TRUNCATE t")
    run_backup_command(node, "restore", LOCATION)
    assert delayed_commands == ["PUT", "GET"]
    assert select_rows(session, "SELECT count(*) FROM t") == [(150,)]


def test_stalled_location_does_not_delay_the_exit(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    [node] = start_cluster(ClusterOptions(1, 1)).nodes
    # Opening a FIFO blocks until it has a writer.
    (tmp_path / "monday").mkdir()
    os.mkfifo(tmp_path / "monday/manifest")

    def is_transfer_blocked() -> bool:
        threads = Path(f"/proc/{node.get_pid()}/task").iterdir()
        [thread] = [path for path in threads if (path / "comm").read_text() == "transfers-0\n"]
        return (thread / "wchan").read_text() in ("wait_for_partner", "fifo_open")

    with start_backup_command(node, "create", f"file://{tmp_path}", "--name=monday") as process:
        try:
            wait_until(is_transfer_blocked, "the node opens the manifest")
            node.send_signal(signal.SIGTERM)
            wait_until(lambda: not node.is_running(), "the node has exited")
        finally:
            process.kill()


def test_stalled_directory_fails_the_command_and_delays_no_exit(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    [node] = start_cluster(ClusterOptions(1, 1)).nodes
    # Opening a FIFO blocks until it has a writer.
    (tmp_path / "monday").mkdir()
    os.mkfifo(tmp_path / "monday/manifest")
    assert "has not ended" in get_backup_error(
        node, "create", f"file://{tmp_path}", "--name=monday"
    )
    node.send_signal(signal.SIGTERM)
    wait_until(lambda: not node.is_running(), "the node has exited")


def test_oversized_row_fails_the_backup(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(ClusterOptions(1, 1, "2G"))
    session = cluster.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    session.execute("CREATE TABLE t (k int PRIMARY KEY, v map<int, blob>)")
    update = session.prepare("UPDATE t SET v[?] = ? WHERE k = 7")
    for index in range(33):
        session.execute(update, [index, bytes(4 << 20)])
    error = get_backup_error(cluster.nodes[0], "create", f"file://{tmp_path}/backups")
    assert "ks.t" in error and "key 0x00000007" in error
    assert list(tmp_path.rglob("manifest")) == []


def test_backup_omits_no_datacenter_unless_asked_to(
    start_cluster: StartCluster, s3_mock: S3Mock, tmp_path: Path
) -> None:
    settings = {"s3_config_file": s3_mock.write_config_file(tmp_path / "s3")}
    cluster = start_cluster(ClusterOptions(5, 1, settings=settings, datacenter_count=2))
    near_nodes, far_nodes = cluster.nodes[::2], cluster.nodes[1::2]
    node, session = near_nodes[0], cluster.open_session(near_nodes[0])
    session.execute(
        "CREATE KEYSPACE ks WITH replication = "
        "{'class': 'NetworkTopologyStrategy', 'datacenter1': 3, 'datacenter2': 2}"
    )
    session.execute("CREATE TABLE ks.t (k int PRIMARY KEY)")
    session.execute("INSERT INTO ks.t (k) VALUES (0)")
    for flags in (["--name=default"], ["--name=each", "--consistency=EACH_QUORUM"]):
        assert run_backup_command(node, "create", LOCATION, *flags)["partition_count"] == 1

    def refuse_identity(request: S3Request) -> bool:
        if is_refused := request.command == "PUT" and request.key.endswith("/id"):
            request.send_s3_error(400, "ExpiredToken")
        return is_refused

    flags = ["--name=local", "--consistency=LOCAL_QUORUM"]
    s3_mock.intercept_request = refuse_identity
    assert "ExpiredToken" in get_backup_error(node, "create", LOCATION, *flags)
    s3_mock.intercept_request = lambda _: False
    assert "datacenter1" in get_backup_error(far_nodes[0], "create", LOCATION, *flags)

    for far_node in far_nodes:
        far_node.kill_process()
    wait_until(
        lambda: "datacenter2 is down" in get_backup_error(node, "create", LOCATION),
        "the nodes have a metadata leader",
    )
    assert run_backup_command(node, "create", LOCATION, *flags)["partition_count"] == 1


def test_batch_log_of_another_keyspace_does_not_prevent_a_backup(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(ClusterOptions(5, 1, datacenter_count=2))
    node = cluster.nodes[0]
    session = cluster.open_session(node)
    for keyspace, factors in (("ks", ""), ("other", ", 'datacenter2': 2")):
        session.execute(
            f"CREATE KEYSPACE {keyspace} WITH replication = "
            f"{{'class': 'NetworkTopologyStrategy', 'datacenter1': 3{factors}}}"
        )
        session.execute(f"CREATE TABLE {keyspace}.t (k int PRIMARY KEY)")
        insert = f"INSERT INTO {keyspace}.t (k) VALUES"
        session.execute(f"BEGIN BATCH {insert} (1); {insert} (2); APPLY BATCH")
    cluster.nodes[1].kill_process()
    location = f"file://{tmp_path}/backups"
    arguments = list_arguments(node, "create", location, "--keyspace=ks", "--name=monday")
    # The killed node may have been the metadata leader.
    wait_until(lambda: run_widecore(*arguments, check=False).returncode == 0, "a backup succeeds")
    assert run_backup_command(node, "verify", location)["partition_count"] >= 2
    node.run_admin_command("snapshot", "--keyspace=ks")


def test_backup_of_release_0_4_0_is_restored(start_cluster: StartCluster, tmp_path: Path) -> None:
    location = f"file://{tmp_path}/backups"
    with run_release_cluster("0.4.0", tmp_path / "old", ClusterOptions(1, 1)) as source:
        write_records(create_records_table(source.open_session(), replication_factor=1), range(500))
        run_backup_command(source.nodes[0], "create", location, "--name=monday")
    assert (tmp_path / "backups/monday/manifest").exists()
    target = start_cluster(ClusterOptions(1, 1))
    [node] = target.nodes
    assert "already exists" in get_backup_error(node, "create", location, "--name=monday")
    assert run_backup_command(node, "verify", location)["partition_count"] == 500
    run_backup_command(node, "restore", location)
    session = target.open_session()
    session.set_keyspace("ks")
    assert find_wrong_keys(session, range(500)) == []
