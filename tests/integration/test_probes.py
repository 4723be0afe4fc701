"""What a container runtime uses: the HTTP probes, and admin commands without io_uring."""

import ctypes
import errno
import struct
import subprocess
from collections.abc import Callable
from urllib.error import HTTPError

from harness.cluster import (
    BINARY,
    HTTP_OPENER,
    HTTP_PORT,
    ClusterOptions,
    LocalCluster,
    Node,
    wait_until,
)

IO_URING_SETUP_SYSCALL = 425
PR_SET_SECCOMP = 22
PR_SET_NO_NEW_PRIVS = 38
SECCOMP_MODE_FILTER = 2


def fetch_probe(node: Node, path: str) -> tuple[int, str]:
    try:
        with HTTP_OPENER.open(f"http://{node.address}:{HTTP_PORT}{path}", timeout=30) as response:
            return response.status, response.read().decode()
    except HTTPError as error:
        return error.code, error.read().decode()
    except OSError as error:
        return 0, str(error)


def deny_io_uring() -> None:
    """Installs a seccomp filter that fails io_uring_setup, as Docker's default profile does."""
    instructions = [
        (0x20, 0, 0, 0),  # Load the syscall number.
        (0x15, 0, 1, IO_URING_SETUP_SYSCALL),  # Skip the next instruction unless it is equal.
        (0x06, 0, 0, 0x0005_0000 | errno.EPERM),  # Return the error.
        (0x06, 0, 0, 0x7FFF_0000),  # Allow.
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *i) for i in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    libc = ctypes.CDLL(None)
    assert libc.prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0
    assert libc.prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program, 0, 0) == 0


def test_probes_follow_the_state_of_the_node(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1))
    [node] = cluster.nodes
    wait_until(lambda: fetch_probe(node, "/ready")[0] == 200, "the node is ready")
    node.run_admin_command("drain")
    assert fetch_probe(node, "/ready") == (503, "the node is drained\n")
    assert fetch_probe(node, "/health")[0] == 200

    # A new node whose only seed does not run keeps starting.
    node.kill_process()
    command = [str(BINARY), "server", f"--config={node.directory}/widecore.yaml"]
    command += [f"--data-directory={node.directory}/new", f"--seeds={cluster.address_prefix}9"]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: fetch_probe(node, "/health")[0] == 200, "the node is alive")
            assert fetch_probe(node, "/ready") == (503, "the node is starting\n")
        finally:
            process.kill()


def test_admin_command_needs_no_io_uring(
    start_cluster: Callable[[ClusterOptions], LocalCluster],
) -> None:
    cluster = start_cluster(ClusterOptions(node_count=1))

    def run_confined(*arguments: object) -> subprocess.CompletedProcess[str]:
        command = [str(BINARY), *map(str, arguments)]
        return subprocess.run(
            command, preexec_fn=deny_io_uring, capture_output=True, text=True, check=False
        )

    assert "io_uring" in run_confined("cluster", "status", "--directory", cluster.directory).stderr
    assert "serving" in run_confined("admin", "--host", cluster.nodes[0].address, "status").stdout
