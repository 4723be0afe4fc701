"""Addresses and filesystems that only private namespaces can offer safely."""

import secrets
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from cassandra.auth import PlainTextAuthProvider
from cassandra.cluster import Cluster

from faults.injection import IS_IN_USER_NAMESPACE, fill_filesystem, mount_small_filesystem, run_tool
from harness.cluster import BINARY, ClusterOptions, run_cluster, select_rows, wait_until
from harness.load import create_records_table, find_wrong_keys, write_records
from harness.procedures import run_procedure

pytestmark = pytest.mark.usefixtures("private_namespaces")


def test_filesystem_without_direct_io_works_with_a_warning(tmp_path: Path) -> None:
    run_tool("mount", "-t", "ramfs", "ramfs", tmp_path)
    try:
        with run_cluster(tmp_path, ClusterOptions(1, 1, "64M")) as cluster:
            session = create_records_table(cluster.open_session(), replication_factor=1)
            write_records(session, range(100))
            cluster.nodes[0].run_admin_command("flush")
            assert find_wrong_keys(session, range(100)) == []
            assert "does not support O_DIRECT" in cluster.nodes[0].read_log()
    finally:
        run_tool("umount", "--lazy", tmp_path)


def test_nodes_on_the_wildcard_address_advertise_another(tmp_path: Path) -> None:
    """The nodes share one network namespace, so they differ in their ports."""
    secret = secrets.token_hex(16)
    (tmp_path / "secret").touch(mode=0o600)
    (tmp_path / "secret").write_text(secret)
    logs = [tmp_path / f"{number}.log" for number in (1, 2)]
    with ExitStack() as stack:
        for number, log in enumerate(logs, 1):
            settings = {
                "listen-address": "0.0.0.0",
                "advertised-address": f"127.9.9.{number}",
                "seeds": "127.9.9.1:1001,127.9.9.2:1002",
                "internode-port": 1000 + number,
                "cql-port": 2000 + number,
                "http-port": 3000 + number,
                "shard-aware-port": 0,
                "superuser-password-file": "secret",
                "cluster-secret-file": "secret",
                "data-directory": f"data{number}",
                "cores": 1,
                "memory-per-core": "64M",
                "idle-poll-us": 0,
            }
            command = [BINARY, "server", *(f"--{name}={value}" for name, value in settings.items())]
            process = subprocess.Popen(
                list(map(str, command)), cwd=tmp_path, stderr=stack.enter_context(log.open("w"))
            )
            stack.enter_context(process)
            stack.callback(process.kill)
        wait_until(
            lambda: all("serving CQL" in log.read_text() for log in logs), "both nodes serve"
        )

        # Any local address reaches the node.
        driver = Cluster(["127.8.8.8"], 2001, auth_provider=PlainTextAuthProvider("admin", secret))
        stack.callback(driver.shutdown)
        session = driver.connect()
        addresses = select_rows(session, "SELECT rpc_address FROM system.local")
        addresses += select_rows(session, "SELECT rpc_address FROM system.peers")
        assert sorted(addresses) == [("127.9.9.1",), ("127.9.9.2",)]
        write_records(create_records_table(session, replication_factor=2), range(100))


@pytest.mark.skipif(IS_IN_USER_NAMESPACE, reason="a user namespace cannot mount a loop device")
def test_full_disk_procedure(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ClusterOptions(1, 1, "64M")) as cluster:
        node = cluster.nodes[0]
        node.kill_process()
        with mount_small_filesystem(node.data_directory, 256 << 20):
            cluster.start_node(node)
            session = create_records_table(cluster.open_session(), replication_factor=1)
            write_records(session, range(100))
            node.run_admin_command("snapshot", "--name=old")

            def refuses_writes() -> bool:
                return "refuses writes" in str(node.run_admin_command("status")["problems"])

            with fill_filesystem(node.data_directory / "snapshots/old"):
                wait_until(refuses_writes, "the node refuses writes")
                assert find_wrong_keys(session, range(100)) == []
                assert "refuses writes" in run_procedure("Handle a full disk", node, SNAPSHOT="old")
                wait_until(lambda: not refuses_writes(), "the node accepts writes")
                write_records(session, range(100, 200))
            assert find_wrong_keys(session, range(200)) == []
