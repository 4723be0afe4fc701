"""`widecore backup`, with a directory and with an S3 server."""

import signal
import socket
import ssl
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from typing import Any

import pytest
from cassandra import Unauthorized
from cassandra.auth import PlainTextAuthProvider

from harness.backups import (
    get_backup_error,
    list_arguments,
    run_backup_command,
    start_backup_command,
)
from harness.certificates import create_certificate, write_secret
from harness.cluster import (
    ClusterOptions,
    LocalCluster,
    create_keyspace,
    run_widecore,
    select_rows,
    wait_until,
)
from harness.load import WriteLoad, create_records_table, find_wrong_keys, write_records
from harness.migration import (
    check_equal_events,
    create_events_table,
    execute_statements,
    generate_history,
)
from harness.releases import run_release_cluster
from harness.s3_server import BUCKET, SECRET_ACCESS_KEY, S3Server, run_s3_server

StartCluster = Callable[[ClusterOptions], LocalCluster]


@pytest.fixture(scope="module")
def s3_server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[S3Server]:
    with run_s3_server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.mark.parametrize("scheme", ["file", "s3"])
def test_restore_into_a_cluster_of_another_size(
    start_cluster: StartCluster, tmp_path: Path, request: pytest.FixtureRequest, scheme: str
) -> None:
    location, settings = f"file://{tmp_path}/backups", {}
    if scheme == "s3":
        location = f"s3://{BUCKET}/sizes/production"
        server = request.getfixturevalue("s3_server")
        settings["s3_config_file"] = server.write_config_file(tmp_path / "s3")
    source = start_cluster(ClusterOptions(node_count=4, cores_per_node=1, settings=settings))
    session = source.open_session()
    create_keyspace(session, "ks")
    create_events_table(session)
    session.execute("CREATE TABLE empty (key int PRIMARY KEY)")
    session.execute("CREATE ALIAS current FOR events")
    run_backup_command(source.nodes[0], "create", location, "--name=older")
    execute_statements(session, generate_history(Random(0), 200, range(2000, 4000)))
    name = run_backup_command(source.nodes[1], "create", location)["name"]
    schema = select_rows(session, "DESCRIBE KEYSPACE ks")

    target = start_cluster(ClusterOptions(node_count=2, settings=settings))
    node = target.nodes[0]
    backups = run_backup_command(node, "list", location)["backups"]
    assert [(backup["name"], backup["state"]) for backup in backups] == [
        ("older", "complete"),
        (name, "complete"),
    ]
    assert name in run_widecore(*list_arguments(node, "list", location)).stdout
    assert (
        f"Verified backup {name}" in run_widecore(*list_arguments(node, "verify", location)).stdout
    )
    assert "replication factor 3" in get_backup_error(node, "restore", location)
    target_session = target.open_session()
    assert "ks" not in target_session.cluster.metadata.keyspaces
    create_keyspace(target_session, "ks", replication_factor=2)
    assert "Restored 2 tables" in run_widecore(*list_arguments(node, "restore", location)).stdout
    assert select_rows(target_session, "DESCRIBE KEYSPACE ks")[1:] == schema[1:]
    check_equal_events(session, target_session, 300)
    # These older writes show whether the tombstones were restored.
    for each_session in (session, target_session):
        execute_statements(each_session, generate_history(Random(1), 200, range(1000, 2000)))
    check_equal_events(session, target_session, 300)
    query = "SELECT count(*) FROM current"
    assert select_rows(target_session, query) == select_rows(session, query)


def test_killed_nodes_lose_no_acknowledged_write(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    directory = tmp_path / "backups"
    location = f"file://{directory}"
    cluster = start_cluster(ClusterOptions(node_count=4, cores_per_node=1))
    first, second, third, _ = cluster.nodes
    session = create_records_table(cluster.open_session(coordinator=first))
    flags = ("--name=monday", "--segment-bytes=4096")

    def wait_for_segments(count: int) -> None:
        wait_until(
            lambda: len(list(directory.glob("*/*/*/*/index"))) >= count, "segments are saved"
        )

    with WriteLoad(session) as load:
        load.wait_for_writes(20000)
        for node in cluster.nodes:
            node.run_admin_command("flush")
        expected_keys = list(load.acknowledged_keys)
        with start_backup_command(second, "create", location, *flags) as process:
            wait_for_segments(1)
            second.kill_process()
        if process.returncode != 0:
            cluster.start_node(second)
            second.wait_until_recovered()
            with start_backup_command(first, "create", location, *flags) as process:
                third.kill_process()
            assert process.returncode == 0
    for node in cluster.nodes:
        if not node.is_running():
            cluster.start_node(node)
    for node in cluster.nodes:
        node.wait_until_recovered()
    session.execute("DROP KEYSPACE ks")
    with start_backup_command(first, "restore", location) as process:
        time.sleep(0.3)
        third.kill_process()
        cluster.start_node(third)
    assert process.returncode == 0
    assert find_wrong_keys(session, expected_keys) == []


def test_repeated_restore_adds_counters_once(cluster: LocalCluster, tmp_path: Path) -> None:
    location = f"file://{tmp_path}/backups"
    session = cluster.open_session()
    create_keyspace(session, "ks")
    session.execute("CREATE TABLE totals (key int PRIMARY KEY, value counter)")
    increment = "UPDATE totals SET value = value + 1 WHERE key = 0"
    for _ in range(10):
        session.execute(increment)
    run_backup_command(cluster.nodes[0], "create", location)
    session.execute("DROP TABLE totals")
    for expected_value, flags in ((11, []), (12, ["--allow-purged-deletions"])):
        run_backup_command(cluster.nodes[1], "restore", location, *flags)
        session.execute(increment)
        assert select_rows(session, "SELECT value FROM totals") == [(expected_value,)]


def test_roles_are_restored_into_another_cluster(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    location = f"file://{tmp_path}/backups"

    def start_with_password(password: str) -> tuple[LocalCluster, Any]:
        settings = {"superuser_password_file": write_secret(tmp_path / password, password)}
        cluster = start_cluster(ClusterOptions(node_count=1, settings=settings))
        return cluster, cluster.open_session(auth_provider=PlainTextAuthProvider("admin", password))

    def list_password_flags(password: str) -> list[str]:
        return [f"--password-file={tmp_path / password}", "--allow-plaintext-password"]

    source, admin = start_with_password("source")
    write_records(create_records_table(admin, replication_factor=1), range(10))
    admin.execute("CREATE ROLE bidder WITH PASSWORD = 'secret' AND LOGIN = true")
    admin.execute("GRANT SELECT ON ks.records TO bidder")
    admin.execute(
        "CREATE SERVICE LEVEL lookups WITH workload_type = 'interactive' AND timeout = 9s"
    )
    admin.execute("CREATE SERVICE LEVEL loads WITH workload_type = 'batch'")
    admin.execute("ATTACH SERVICE LEVEL lookups TO bidder")
    run_backup_command(source.nodes[0], "create", location, *list_password_flags("source"))
    target, target_admin = start_with_password("target")
    target_admin.execute("CREATE SERVICE LEVEL loads WITH timeout = 20s")
    existing_level = list(target_admin.execute("LIST SERVICE LEVEL loads"))
    node, flags = target.nodes[0], list_password_flags("target")
    assert "superuser" in get_backup_error(node, "restore", location)
    result = run_backup_command(node, "restore", location, *flags, "--keyspace=ks")
    assert not result["has_restored_roles"]
    target_admin.execute("TRUNCATE ks.records")
    assert run_backup_command(node, "restore", location, *flags)["has_restored_roles"]
    assert list(target_admin.execute("LIST SERVICE LEVEL loads")) == existing_level
    for query in ("LIST SERVICE LEVEL lookups", "LIST ALL ATTACHED SERVICE LEVELS"):
        assert list(target_admin.execute(query)) == list(admin.execute(query)) != []
    target_admin.execute("ATTACH SERVICE LEVEL loads TO bidder")
    run_backup_command(node, "restore", location, *flags, "--roles", "--allow-purged-deletions")
    attached = target_admin.execute("LIST ATTACHED SERVICE LEVEL OF bidder").one()
    assert attached.service_level == "loads"
    target.open_session(auth_provider=PlainTextAuthProvider("admin", "target"))
    bidder = target.open_session(auth_provider=PlainTextAuthProvider("bidder", "secret"))
    bidder.set_keyspace("ks")
    assert find_wrong_keys(bidder, range(10)) == []
    with pytest.raises(Unauthorized):
        bidder.execute("DELETE FROM records WHERE key = 1")


def test_invalid_requests_change_nothing(start_cluster: StartCluster, tmp_path: Path) -> None:
    directory = tmp_path / "backups"
    location = f"file://{directory}"
    cluster = start_cluster(ClusterOptions(node_count=1))
    node = cluster.nodes[0]
    session = create_records_table(cluster.open_session(), replication_factor=1)
    write_records(session, range(100))
    for invalid_location in ("", "backups", "file://backups", "ftp://a/b", "s3://", "s3://a/../b"):
        assert "location" in get_backup_error(node, "create", invalid_location)
    for flag, expected_text in [
        ("--name=../x", "backup name"),
        ("--table=ks.missing", "ks.missing"),
        ("--keyspace=missing", "missing"),
        ("--consistency=ONE", "QUORUM"),
        ("--segment-bytes=1", "segment_bytes"),
    ]:
        assert expected_text in get_backup_error(node, "create", location, flag)
    assert str(directory) in get_backup_error(node, "list", location)
    assert not directory.exists()
    (tmp_path / "file").touch()
    assert "Not a directory" in get_backup_error(node, "create", f"file://{tmp_path}/file")

    run_backup_command(node, "create", location, "--name=monday")
    assert "already exists" in get_backup_error(node, "create", location, "--name=monday")
    session.execute("DROP TABLE records")
    session.execute("CREATE TABLE other (key text PRIMARY KEY, value text)")
    session.execute("CREATE TABLE narrow (key int PRIMARY KEY)")
    schema = select_rows(session, "DESCRIBE SCHEMA")
    for flag, expected_text in [
        ("--name=tuesday", "does not exist"),
        ("--table=ks.missing", "ks.missing"),
        ("--into=ks.missing", "ks.missing"),
        ("--into=ks.other", "key"),
        ("--into=ks.narrow", "value"),
    ]:
        assert expected_text in get_backup_error(node, "restore", location, flag)
    assert select_rows(session, "DESCRIBE SCHEMA") == schema
    assert select_rows(session, "SELECT key FROM narrow") == []
    run_backup_command(node, "restore", location, "--into=ks.narrow", "--skip-missing-columns")
    assert select_rows(session, "SELECT count(*) FROM narrow") == [(100,)]

    next(directory.glob("monday/*/manifest")).write_bytes(b"damaged")
    assert run_backup_command(node, "list", location)["backups"][0]["state"] == "damaged"
    assert "damaged" in get_backup_error(node, "restore", location)


def test_s3_errors_and_a_stalled_server(
    start_cluster: StartCluster, tmp_path: Path, s3_server: S3Server
) -> None:
    path = s3_server.write_config_file(tmp_path / "s3", secret_access_key="wrong_secret")
    cluster = start_cluster(ClusterOptions(node_count=1, settings={"s3_config_file": path}))
    node = cluster.nodes[0]
    session = create_records_table(cluster.open_session(), replication_factor=1)
    location = f"s3://{BUCKET}/errors"
    error = get_backup_error(node, "create", location)
    assert "SignatureDoesNotMatch" in error and "wrong_secret" not in error + node.read_log()
    write_secret(path, path.read_text() + f"{SECRET_ACCESS_KEY}\n")
    error = get_backup_error(node, "create", location)
    assert "KEY = VALUE" in error and SECRET_ACCESS_KEY not in error
    s3_server.write_config_file(path)
    assert "NoSuchBucket" in get_backup_error(node, "create", "s3://missing")
    assert "no complete backup" in get_backup_error(node, "restore", location)

    s3_server.process.send_signal(signal.SIGSTOP)
    with start_backup_command(node, "create", location) as process:
        try:
            write_records(session, range(2000))
            node.run_admin_command("flush")
            assert find_wrong_keys(session, range(2000)) == []
            assert process.poll() is None
        finally:
            s3_server.process.send_signal(signal.SIGCONT)
    assert process.returncode == 0
    assert run_backup_command(node, "verify", location)["partition_count"] == 2000


def test_s3_endpoint_needs_a_trusted_certificate(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    path = write_secret(tmp_path / "s3", "")
    cluster = start_cluster(ClusterOptions(node_count=1, settings={"s3_config_file": path}))
    node = cluster.nodes[0]
    create_certificate(tmp_path, "server", "-addext", f"subjectAltName=IP:{node.address}")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "server.pem", tmp_path / "server.key")
    listener = context.wrap_socket(socket.create_server((node.address, 0)), server_side=True)
    with listener, ThreadPoolExecutor() as executor:
        listener.settimeout(30)
        write_secret(
            path,
            f"endpoint_url = https://{node.address}:{listener.getsockname()[1]}\n"
            "aws_access_key_id = key\naws_secret_access_key = secret",
        )
        handshake = executor.submit(listener.accept)
        assert "self-signed certificate" in get_backup_error(node, "list", f"s3://{BUCKET}")
        assert isinstance(handshake.exception(), ssl.SSLError)


def test_oversized_value_omits_only_its_partition(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    location = f"file://{tmp_path}/backups"
    source = start_cluster(ClusterOptions(1, 1, "512M"))
    session = source.open_session()
    create_keyspace(session, "ks", replication_factor=1)
    tables = ("first", "second", "third")
    for table in tables:
        session.execute(f"CREATE TABLE {table} (k int PRIMARY KEY, v blob)")
        for key in range(50):
            session.execute(f"INSERT INTO {table} (k, v) VALUES ({key}, 0x00)")
    session.execute(session.prepare("UPDATE first SET v = ? WHERE k = 0"), [bytes(5 << 20)])
    session.execute("CREATE ALIAS current FOR third")
    run_backup_command(source.nodes[0], "create", location)
    target = start_cluster(ClusterOptions(1, 1, "128M"))
    for _ in range(2):
        assert "all was restored but" in get_backup_error(target.nodes[0], "restore", location)
    session = target.open_session()
    counts = [
        select_rows(session, f"SELECT count(k) FROM ks.{name}") for name in (*tables, "current")
    ]
    assert counts == [[(49,)], [(50,)], [(50,)], [(50,)]]


def test_row_that_release_0_4_0_saved_in_part_is_reported(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    location = f"file://{tmp_path}/backups"
    with run_release_cluster("0.4.0", tmp_path / "old", ClusterOptions(1, 1, "2G")) as source:
        session = source.open_session()
        create_keyspace(session, "ks", replication_factor=1)
        session.execute("CREATE TABLE t (k int PRIMARY KEY, v map<int, blob>)")
        update = session.prepare("UPDATE t SET v[?] = ? WHERE k = ?")
        session.execute(update, [0, b"small", 0])
        for index in range(33):
            session.execute(update, [index, bytes(4 << 20), 7])
        run_backup_command(source.nodes[0], "create", location)
    target = start_cluster(ClusterOptions(1, 1))
    for command in ("verify", "restore"):
        assert "above 127 MiB" in get_backup_error(target.nodes[0], command, location)
    assert select_rows(target.open_session(), "SELECT * FROM ks.t") == [(0, {0: b"small"})]
