"""Nodes that restart at other IP addresses, as the pods of a StatefulSet do."""

import dataclasses
import fcntl
import shutil
import signal
import socket
import ssl
import subprocess
import uuid
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest
from cassandra import ConsistencyLevel
from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile, Session
from cassandra.policies import ConstantReconnectionPolicy
from cassandra.query import SimpleStatement

from harness.certificates import create_certificate
from harness.cluster import (
    BINARY,
    ClusterOptions,
    LocalCluster,
    Node,
    reserve_slot,
    run_widecore,
    wait_until,
)
from harness.load import WriteLoad, create_records_table, find_wrong_keys, write_records

SEED_NAMES = [f"pod{number}.test" for number in (1, 2, 3)]


class MovableCluster(LocalCluster):
    """Each process has its own mount namespace, in which `hosts_file` is /etc/hosts."""

    def __init__(self, directory: Path, slot: int) -> None:
        super().__init__(directory, slot, ClusterOptions())
        self.hosts_file = directory / "hosts"
        self.flags_by_node: dict[int, list[str]] = {}
        self.processes: list[subprocess.Popen[bytes]] = []

    def set_address(self, index: int, address_number: int) -> Node:
        address = f"{self.address_prefix}{address_number}"
        self.nodes[index] = dataclasses.replace(self.nodes[index], address=address)
        return self.nodes[index]

    def launch_node(self, node: Node, *flags: str) -> subprocess.Popen[bytes]:
        entries = zip(self.nodes, SEED_NAMES, strict=False)
        self.hosts_file.write_text("".join(f"{seed.address} {name}\n" for seed, name in entries))
        script = f'mount --bind {self.hosts_file} /etc/hosts && exec "$@"'
        command = ["unshare", "-rm", "sh", "-c", script, "sh", str(BINARY), "server"]
        command += [f"--listen-address={node.address}", f"--data-directory={node.data_directory}"]
        command += [f"--seeds={','.join(SEED_NAMES)}", "--cores=2", "--memory-per-core=128M"]
        command += ["--idle-poll-us=0", *self.flags_by_node.get(node.number, []), *flags]
        node.directory.mkdir(exist_ok=True)
        with (node.directory / "widecore.log").open("a") as log:
            self.processes.append(subprocess.Popen(command, stderr=log))
        (node.directory / "pid").write_text(str(self.processes[-1].pid))
        return self.processes[-1]

    def start_nodes(self, *nodes: Node) -> None:
        """Returns when each of `nodes` is ready and sees all running nodes at their addresses."""
        for node in nodes:
            self.launch_node(node)
        for node in nodes:
            self.wait_until_ready(node)

    def wait_until_ready(self, node: Node) -> None:
        check = ["admin", "--host", node.address, "check-ready"]
        process = next(process for process in self.processes if process.pid == node.get_pid())

        def is_ready() -> bool:
            assert process.poll() is None, node.read_log()
            if run_widecore(*check, check=False).returncode != 0:
                return False
            members = node.run_admin_command("status")["nodes"]
            serving = {member["address"] for member in members if member["is_serving"]}
            return serving == {other.address for other in self.nodes if other.is_running()}

        wait_until(is_ready, f"node {node.number} is ready")

    def end_takeover_wait(self, node: Node) -> None:
        """For a launched node that has moved, and cannot tell that it is no copy."""
        wait_until(lambda: "could form a quorum" in node.read_log(), f"node {node.number} waits")
        node.run_admin_command("confirm-disks")

    def expect_refusal(self, node: Node, message: str, *flags: str) -> None:
        assert self.launch_node(node, *flags).wait(timeout=60) == 1
        assert message in node.read_log().splitlines()[-1]

    def get_host_ids(self) -> dict[str, str]:
        """By address, as the first running node has them."""
        status = next(filter(Node.is_running, self.nodes)).run_admin_command("status")
        return {member["address"]: member["host_id"] for member in status["nodes"]}


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[MovableCluster]:
    """Three nodes, which are not started."""
    if subprocess.run(["unshare", "-rm", "true"], check=False).returncode != 0:
        pytest.skip("mount namespaces are not available")
    with reserve_slot() as slot:
        cluster = MovableCluster(tmp_path, slot)
        yield cluster
        cluster.close_sessions()
        for process in cluster.processes:
            process.kill()
            process.wait()
        for directory in sorted(tmp_path.glob("node*/")):
            with suppress(FileNotFoundError):
                print(
                    f"Log of {directory.name}:\n{(directory / 'widecore.log').read_text()[-4000:]}"
                )
            shutil.rmtree(directory / "data", ignore_errors=True)


def start_with_records(cluster: MovableCluster, **driver_options: Any) -> Session:
    cluster.start_nodes(*cluster.nodes)
    session = create_records_table(cluster.open_session(**driver_options))
    write_records(session, range(-200, 0))
    return session


def wait_until_driver_follows(cluster: MovableCluster, session: Session) -> None:
    """Waits until the driver has each host id at its address, and can query that node."""
    expected = cluster.get_host_ids()

    def is_following() -> bool:
        hosts = session.cluster.metadata.all_hosts()
        known = {host.address: str(host.host_id) for host in hosts if host.is_up}
        return known == expected and {pool.host for pool in session.get_pools()} >= set(hosts)

    wait_until(is_following, f"the driver has the hosts {expected}")
    for host in session.cluster.metadata.all_hosts():
        row = session.execute("SELECT host_id FROM system.local", host=host).one()
        assert row.host_id == host.host_id


def assert_no_rebuild(cluster: MovableCluster) -> None:
    for node in cluster.nodes:
        assert "has lost data" not in node.read_log()


def test_running_driver_follows_a_rolling_change_and_a_swap(cluster: MovableCluster) -> None:
    session = start_with_records(cluster)
    host_ids = [cluster.get_host_ids()[node.address] for node in cluster.nodes]
    with WriteLoad(session) as load:
        for index in range(3):
            cluster.stop_node_safely(cluster.nodes[index])
            load.wait_for_writes(50)
            cluster.start_nodes(cluster.set_address(index, 4 + index))
            wait_until_driver_follows(cluster, session)
        for node in cluster.nodes[:2]:
            node.kill_process()
        cluster.start_nodes(cluster.set_address(0, 5), cluster.set_address(1, 4))
        wait_until_driver_follows(cluster, session)
        load.wait_for_writes(50)
    assert [cluster.get_host_ids()[node.address] for node in cluster.nodes] == host_ids
    assert find_wrong_keys(session, [*range(-200, 0), *load.acknowledged_keys]) == []
    assert_no_rebuild(cluster)


def test_all_nodes_move_and_two_serve_before_the_third(cluster: MovableCluster) -> None:
    start_with_records(cluster)
    cluster.close_sessions()
    for node in cluster.nodes:
        node.kill_process()
    # Node 1 takes the address that the others still have for node 3.
    first, second, third = (cluster.set_address(*move) for move in enumerate((3, 5, 6)))
    cluster.launch_node(first)
    wait_until(lambda: "waiting for another member" in first.read_log(), "node 1 is alone")
    cluster.launch_node(second)
    wait_until(lambda: "could form a quorum" in first.read_log(), "node 1 waits")
    cluster.end_takeover_wait(second)
    for node in (first, second):
        cluster.wait_until_ready(node)
    session = cluster.open_session()
    session.set_keyspace("ks")
    assert find_wrong_keys(session, range(-200, 0)) == []
    refusal = run_widecore(
        "admin", "--host", second.address, "remove-node", "--node", first.address, check=False
    )
    assert "give the host id" in refusal.stderr
    cluster.start_nodes(third)
    wait_until_driver_follows(cluster, session)
    session.execute("CREATE TABLE other (key int PRIMARY KEY)")
    session.execute(SimpleStatement("SELECT * FROM other", consistency_level=ConsistencyLevel.ALL))
    assert_no_rebuild(cluster)


def test_running_driver_finds_all_moved_nodes_by_name(
    cluster: MovableCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    start_with_records(cluster)
    cluster.close_sessions()
    resolve_name = socket.getaddrinfo

    def resolve_seed(host: str, *arguments: Any, **options: Any) -> Any:
        address = cluster.nodes[0].address if host == SEED_NAMES[0] else host
        return resolve_name(address, *arguments, **options)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_seed)
    policy = ConstantReconnectionPolicy(0.2, max_attempts=None)
    profiles = {EXEC_PROFILE_DEFAULT: ExecutionProfile(consistency_level=ConsistencyLevel.QUORUM)}
    with Cluster(
        SEED_NAMES[:1],
        execution_profiles=profiles,
        reconnection_policy=policy,
        idle_heartbeat_interval=1,
    ) as driver:
        session = driver.connect("ks", wait_for_all_pools=True)
        for node in cluster.nodes:
            node.kill_process()
        cluster.start_nodes(*(cluster.set_address(index, 4 + index) for index in range(3)))
        wait_until_driver_follows(cluster, session)
        assert find_wrong_keys(session, range(-200, 0)) == []


def test_node_moves_without_the_metadata_quorum(cluster: MovableCluster) -> None:
    cluster.declare_node()
    cluster.declare_node()
    cluster.start_nodes(*cluster.nodes)
    session = create_records_table(cluster.open_session(), replication_factor=5)
    cluster.close_sessions()
    cluster.stop_node_safely(cluster.nodes[4])
    for node in cluster.nodes[1:4]:
        node.kill_process()
    cluster.launch_node(cluster.set_address(4, 6))
    cluster.end_takeover_wait(cluster.nodes[4])
    cluster.wait_until_ready(cluster.nodes[4])
    session = cluster.open_session(cluster.nodes[0])
    for text in ("INSERT INTO ks.records (key) VALUES (1)", "SELECT key FROM ks.records"):
        rows = session.execute(SimpleStatement(text, consistency_level=ConsistencyLevel.TWO))
    assert rows.one().key == 1
    peers = {row.rpc_address for row in session.execute("SELECT rpc_address FROM system.peers")}
    assert peers == {node.address for node in cluster.nodes[1:]}
    assert cluster.nodes[0].sum_metric("widecore_node_address_changes_total") == 1


def test_only_one_copy_of_a_disk_runs(cluster: MovableCluster) -> None:
    start_with_records(cluster)
    original = cluster.nodes[2]
    copy = Node(4, f"{cluster.address_prefix}4", cluster.directory / "node4")
    original.kill_process()
    shutil.copytree(original.data_directory, copy.data_directory)
    cluster.start_nodes(original)
    cluster.expect_refusal(copy, f"is running at {original.address}:7000")
    # Only the original and node 1 acknowledge these writes.
    cluster.nodes[1].kill_process()
    session = cluster.open_session(cluster.nodes[0])
    session.set_keyspace("ks")
    write_records(session, range(200))
    original.send_signal(signal.SIGSTOP)
    cluster.nodes[2] = copy
    cluster.start_nodes(cluster.nodes[1], copy)
    original.send_signal(signal.SIGCONT)
    wait_until(lambda: not original.is_running(), "the original has stopped")
    assert "another process has started as host id" in original.read_log()
    cluster.expect_refusal(original, f"is running at {copy.address}:7000")
    copy.wait_until_recovered()
    cluster.nodes[0].kill_process()
    session = cluster.open_session(copy)
    session.set_keyspace("ks")
    assert find_wrong_keys(session, range(-200, 200)) == []


def test_image_from_before_a_move_rejoins_without_a_supervisor(cluster: MovableCluster) -> None:
    start_with_records(cluster)
    original, peers = cluster.nodes[2], cluster.nodes[:2]
    image = cluster.directory / "image"
    original.kill_process()
    shutil.copytree(original.data_directory, image)
    cluster.start_nodes(cluster.set_address(2, 4))
    session = cluster.open_session(peers[0])
    session.set_keyspace("ks")
    write_records(session, range(200))
    cluster.close_sessions()
    for node in cluster.nodes:
        node.kill_process()
    shutil.rmtree(original.data_directory)
    shutil.move(image, original.data_directory)
    cluster.nodes[2] = original
    process = cluster.launch_node(original)
    wait_until(lambda: "some ranges are not served yet" in original.read_log(), "it has started")
    for peer in peers:
        cluster.launch_node(peer)
    for node in reversed(cluster.nodes):
        cluster.wait_until_ready(node)
    assert "restarting: this disk predates" in original.read_log()
    assert Path(f"/proc/{process.pid}/comm").read_text().strip() == BINARY.name[:15]
    original.wait_until_recovered()
    peers[0].kill_process()
    session = cluster.open_session(original)
    session.set_keyspace("ks")
    assert find_wrong_keys(session, range(-200, 200)) == []
    process.terminate()
    assert process.wait(timeout=60) == 0


def test_empty_node_at_an_old_address_joins_as_a_new_member(cluster: MovableCluster) -> None:
    session = start_with_records(cluster)
    old_address = cluster.nodes[2].address
    host_id = cluster.get_host_ids()[old_address]
    cluster.nodes[2].kill_process()
    cluster.start_nodes(cluster.set_address(2, 5))
    cluster.declare_node()
    cluster.start_nodes(cluster.set_address(3, 3))
    host_ids = cluster.get_host_ids()
    assert len(set(host_ids.values())) == 4 and host_ids[cluster.nodes[2].address] == host_id
    wait_until_driver_follows(cluster, session)
    assert find_wrong_keys(session, range(-200, 0)) == []


def test_certificates_with_host_ids_outlive_addresses_and_disks(cluster: MovableCluster) -> None:
    directory = cluster.directory
    create_certificate(directory, "ca")

    def issue_certificate(node: Node, name: str) -> None:
        options = ["-CA", "ca.pem", "-CAkey", "ca.key", "-addext", f"subjectAltName={name}"]
        create_certificate(directory, f"pod{node.number}", *options)

    host_ids = [str(uuid.uuid4()) for _ in cluster.nodes]
    for node, host_id in zip(cluster.nodes, host_ids, strict=True):
        issue_certificate(node, f"URI:urn:widecore:host:{host_id}")
        cluster.flags_by_node[node.number] = [
            "--internode-tls=true",
            "--cql-tls=true",
            f"--tls-ca-file={directory}/ca.pem",
            f"--tls-certificate-file={directory}/pod{node.number}.pem",
            f"--tls-key-file={directory}/pod{node.number}.key",
        ]
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.check_hostname = False
    session = start_with_records(cluster, ssl_context=context)
    for node in cluster.nodes[1:]:
        node.kill_process()
    shutil.rmtree(cluster.nodes[2].data_directory)
    moved_node, empty_node = cluster.set_address(1, 3), cluster.set_address(2, 4)
    for node in (moved_node, empty_node):
        cluster.launch_node(node)
    # The lost disk was the only other one that could have exposed a rollback of the moved voter.
    status = ["admin", "--host", moved_node.address, "status"]
    wait_until(lambda: "confirm-disks" in run_widecore(*status, check=False).stdout, "node 2 waits")
    moved_node.run_admin_command("confirm-disks")
    for node in (moved_node, empty_node):
        cluster.wait_until_ready(node)
    assert [cluster.get_host_ids()[node.address] for node in cluster.nodes] == host_ids
    wait_until_driver_follows(cluster, session)
    assert find_wrong_keys(session, range(-200, 0)) == []

    node = cluster.nodes[0]
    issue_certificate(node, f"URI:urn:widecore:host:{host_ids[1]}")
    refusal = run_widecore("admin", "--host", node.address, "reload-certificates", check=False)
    assert f"names host id {host_ids[1]}, but this node has {host_ids[0]}" in refusal.stderr
    node.kill_process()
    cluster.expect_refusal(node, f"belongs to host id {host_ids[0]}")
    cluster.expect_refusal(node, "but the TLS certificate", f"--host-id={host_ids[0]}")
    issue_certificate(node, f"IP:{node.address}")
    node = cluster.set_address(0, 5)
    cluster.expect_refusal(node, f"IP:{node.address}, or URI:urn:widecore:host:HOST_ID")
    issue_certificate(node, f"IP:{node.address}")
    cluster.start_nodes(node)


def test_dead_node_is_named_by_its_host_id(cluster: MovableCluster) -> None:
    cluster.declare_node()
    start_with_records(cluster)
    dead_host_id = cluster.get_host_ids()[cluster.nodes[3].address]
    for node in cluster.nodes[2:]:
        node.kill_process()
    del cluster.nodes[3]
    cluster.launch_node(cluster.set_address(2, 4))
    cluster.end_takeover_wait(cluster.nodes[2])
    cluster.wait_until_ready(cluster.nodes[2])
    wait_until(lambda: cluster.nodes[0].sum_metric("widecore_nodes_down") == 1, "node 4 is down")
    result = cluster.nodes[0].run_admin_command("remove-node", "--node", dead_host_id)
    assert result["node_count"] == 3 and dead_host_id not in cluster.get_host_ids().values()


def test_blocked_name_resolution_delays_no_request(cluster: MovableCluster) -> None:
    cluster.start_nodes(*cluster.nodes)
    session = cluster.open_session()
    with cluster.hosts_file.open() as hosts_file:
        # A write lease blocks each open() of the file. SIGURG announces that, and is ignored.
        def try_acquire_lease() -> bool:
            fcntl.fcntl(hosts_file, fcntl.F_SETSIG, signal.SIGURG)
            with suppress(BlockingIOError):
                return fcntl.fcntl(hosts_file, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0
            return False

        def is_resolver_blocked() -> bool:
            return fcntl.fcntl(hosts_file, fcntl.F_GETLEASE) == fcntl.F_RDLCK

        for process in cluster.processes[1:]:
            process.kill()
            process.wait()
        wait_until(try_acquire_lease, "no node has the hosts file open")
        wait_until(is_resolver_blocked, "the isolated node resolves its seeds")
        # A large statement needs the auxiliary thread, as TLS handshakes and logins do.
        query = f"SELECT key FROM system.local /* {'x' * 200_000} */"
        host = session.cluster.metadata.get_host(cluster.nodes[0].address)
        assert session.execute(query, host=host, timeout=30).one().key == "local"
