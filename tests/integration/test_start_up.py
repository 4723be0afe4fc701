"""Conditions under which a node must refuse to start, and name the cause and the remedy."""

import ctypes
import errno
import os
import signal
import socket
import struct
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest

from harness.cluster import BINARY, ClusterOptions, LocalCluster, run_cluster
from harness.formats import replace_checksummed_bytes

INTERNODE_PORT = 7000
PREAMBLE_SIZE = 128
IO_URING_SETUP = 425
PR_SET_SECCOMP = 22
PR_SET_NO_NEW_PRIVS = 38
SECCOMP_MODE_FILTER = 2


@pytest.fixture(scope="module")
def single_node(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with run_cluster(tmp_path_factory.mktemp("cluster"), ClusterOptions(1, 1)) as cluster:
        yield cluster


def make_second_node_command(cluster: LocalCluster, *flags: str) -> list[str]:
    configuration = f"--config={cluster.nodes[0].directory}/widecore.yaml"
    return [
        str(BINARY),
        "server",
        configuration,
        f"--listen-address={cluster.address_prefix}2",
        *flags,
    ]


def block_io_uring() -> None:
    """Makes io_uring_setup fail in this process as it does under Docker's default profile."""
    instructions = [
        (0x20, 0, 0, 0),  # Load the system call number.
        (0x15, 0, 1, IO_URING_SETUP),  # Skip one instruction unless equal.
        (0x06, 0, 0, 0x0005_0000 | errno.EPERM),  # Return the error.
        (0x06, 0, 0, 0x7FFF_0000),  # Allow.
    ]
    code = ctypes.create_string_buffer(
        b"".join(struct.pack("HBBI", *each) for each in instructions)
    )
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    libc = ctypes.CDLL(None)
    assert libc.prctl(PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, [1, 0, 0, 0])) == 0
    assert libc.prctl(PR_SET_SECCOMP, ctypes.c_ulong(SECCOMP_MODE_FILTER), program) == 0


def test_blocked_io_uring(single_node: LocalCluster) -> None:
    command = make_second_node_command(single_node)
    result = subprocess.run(
        command, preexec_fn=block_io_uring, capture_output=True, text=True, check=False
    )
    assert result.returncode == 1
    assert "io_uring_setup: Operation not permitted" in result.stderr
    assert "Docker" in result.stderr


def test_unusable_data_directory(single_node: LocalCluster) -> None:
    node = single_node.nodes[0]
    for path, cause in [
        (node.data_directory, "in use"),
        (node.directory / "pid/data", "directory"),
    ]:
        command = make_second_node_command(single_node, f"--data-directory={path}")
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        assert result.returncode == 1
        assert cause in result.stderr
        assert "the setting data_directory" in result.stderr


def test_hangup_signal_before_the_configuration_is_read(tmp_path: Path) -> None:
    path = tmp_path / "widecore.yaml"
    os.mkfifo(path)
    command = [str(BINARY), "server", f"--config={path}", "--print-config"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        # Opening returns once the node has opened the other end.
        with suppress(BrokenPipeError), path.open("w") as configuration:
            process.send_signal(signal.SIGHUP)
            configuration.write("cluster_name: test\n")
        assert process.wait(timeout=60) == 0


def test_unresolvable_seed_prevents_founding_but_not_joining(tmp_path: Path) -> None:
    """The name has an empty label, so no name server is asked."""
    with run_cluster(tmp_path, ClusterOptions(1, 1)) as cluster:
        directory = f"--data-directory={tmp_path}/second"
        seeds = f"--seeds=no..name,{cluster.address_prefix}2"
        command = make_second_node_command(cluster, directory, seeds)
        result = subprocess.run(command, capture_output=True, text=True, check=False, timeout=60)
        assert result.returncode == 1
        assert "no..name" in result.stderr

        seeds = f"--seeds=no..name,{cluster.nodes[0].address}"
        command = make_second_node_command(cluster, directory, seeds)
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            try:
                assert process.stderr is not None
                assert any("this is node 2 of 2" in line for line in process.stderr)
            finally:
                process.kill()


def test_removal_without_a_node_is_refused(single_node: LocalCluster) -> None:
    command = [str(BINARY), "admin", "--host", single_node.nodes[0].address, "remove-node"]
    result = subprocess.run(
        [*command, "--node", ""], capture_output=True, text=True, check=False, timeout=60
    )
    assert result.returncode != 0
    assert "names no node" in result.stderr


def test_node_of_another_cluster_is_refused(single_node: LocalCluster) -> None:
    flags = ["--cluster-name=other", f"--data-directory={single_node.directory}/other"]
    command = make_second_node_command(single_node, *flags)
    result = subprocess.run(command, capture_output=True, text=True, check=False, timeout=60)
    assert result.returncode == 1
    assert "cluster_name" in result.stderr
    assert len(single_node.nodes[0].run_admin_command("status")["nodes"]) == 1


def test_node_with_only_newer_protocol_versions_is_refused(single_node: LocalCluster) -> None:
    """The seed is a relay, which turns the new node's offer into that of versions 100 to 101."""
    relay_address = f"{single_node.address_prefix}3"
    flags = [f"--seeds={relay_address}", f"--data-directory={single_node.directory}/newer"]
    command = make_second_node_command(single_node, *flags)
    with (
        socket.create_server((relay_address, INTERNODE_PORT)) as relay,
        subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process,
    ):
        try:
            relay.settimeout(60)
            target = (single_node.nodes[0].address, INTERNODE_PORT)
            # A loaded machine may let an attempt time out, after which the node connects again.
            while process.poll() is None:
                with (
                    relay.accept()[0] as newer_node,
                    socket.create_connection(target) as older_node,
                ):
                    preamble = newer_node.recv(PREAMBLE_SIZE, socket.MSG_WAITALL)
                    versions = struct.pack("<HH", 100, 101)
                    older_node.sendall(replace_checksummed_bytes(preamble, 8, versions))
                    newer_node.sendall(older_node.recv(4096))
                    with suppress(subprocess.TimeoutExpired):
                        process.wait(10)
        finally:
            process.kill()
        assert "versions 100 to 101 were offered" in process.communicate()[1]
    assert process.returncode == 1
    assert len(single_node.nodes[0].run_admin_command("status")["nodes"]) == 1
