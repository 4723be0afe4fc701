"""Clients and SSTables together leave file descriptors for everything else."""

import os
import socket
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack

from harness.cluster import BINARY, ClusterOptions, LocalCluster
from harness.frames import CQL_PORT
from harness.queries import LONG_TIMEOUTS, create_tables, execute_statements

DESCRIPTOR_LIMIT = 256
TABLE_COUNT = 150
CONNECTION_COUNT = 200


def test_idle_connections_leave_descriptors_for_storage(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(1, 1, "256M", LONG_TIMEOUTS))
    [node] = cluster.nodes
    node.kill_process()
    start_command = [str(BINARY), "cluster", "start-node", f"--directory={cluster.directory}"]
    subprocess.run(
        ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", *start_command, "--node=1"], check=True
    )
    tables = [f"t{index}" for index in range(TABLE_COUNT)]
    create_tables(node, 1, *(f"{table} (k int PRIMARY KEY)" for table in tables))
    execute_statements(node, (f"INSERT INTO ks.{table} (k) VALUES (0)" for table in tables))
    node.run_admin_command("flush")

    with ExitStack() as stack:
        for _ in range(CONNECTION_COUNT):
            stack.enter_context(socket.create_connection((node.address, CQL_PORT)))
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            open_count = len(os.listdir(f"/proc/{node.get_pid()}/fd"))
            assert open_count < DESCRIPTOR_LIMIT, "the node can open no further file"
            time.sleep(0.1)
