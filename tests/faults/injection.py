"""Faults of processes, links and disks. Links and mounts need the `private_namespaces` fixture."""

import ctypes
import errno
import os
import shutil
import signal
import subprocess
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path

from harness.cluster import LocalCluster, Node, wait_until

TOOL_PATH = f"{os.environ['PATH']}:/usr/sbin:/sbin"
IS_IN_USER_NAMESPACE = Path("/proc/self/uid_map").read_text().split()[2] == "1"
CLONE_NEWNS = 0x0002_0000
CLONE_NEWNET = 0x4000_0000
PTRACE_DETACH = 17
PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207
WAIT_ALL_THREADS = 0x4000_0000


def run_tool(*command: object, input_text: str | None = None) -> None:
    environment = {**os.environ, "PATH": TOOL_PATH}
    subprocess.run(
        list(map(str, command)), input=input_text, text=True, env=environment, check=True
    )


def enter_private_namespaces() -> None:
    """Keeps the packet filters and mounts of this process and its children from the machine's."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
        reason = os.strerror(ctypes.get_errno())
        raise OSError(f"cannot create namespaces ({reason}); run under 'unshare --map-root-user'")
    run_tool("mount", "--make-rprivate", "/")
    run_tool("ip", "link", "set", "lo", "up")


def kill_nodes(nodes: Sequence[Node]) -> None:
    for node in nodes:
        node.send_signal(signal.SIGKILL)
    wait_until(lambda: not any(node.is_running() for node in nodes), "the nodes have exited")


@contextmanager
def pause_node(node: Node) -> Iterator[None]:
    node.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        node.send_signal(signal.SIGCONT)


@contextmanager
def freeze_core(node: Node, core: int) -> Iterator[None]:
    """Stops the thread of `core`, as a debugger does. The other threads keep running."""
    thread_ids = []
    for path in Path(f"/proc/{node.get_pid()}/task").glob("*/comm"):
        with suppress(FileNotFoundError, ProcessLookupError):  # Kernel workers come and go.
            if path.read_text() == f"core-{core}\n":
                thread_ids.append(int(path.parent.name))
    # A new thread has the name of its creator until it first runs. /proc lists the oldest first.
    thread_id = thread_ids[0]
    ptrace = ctypes.CDLL(None, use_errno=True).ptrace
    ptrace.argtypes = [ctypes.c_long] * 4
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        if ptrace(request, thread_id, 0, 0) != 0:
            raise OSError(ctypes.get_errno(), f"ptrace({request=:#x}, {thread_id=}) failed")
    os.waitpid(thread_id, WAIT_ALL_THREADS)
    try:
        yield
    finally:
        ptrace(PTRACE_DETACH, thread_id, 0, 0)


@contextmanager
def block_links(
    links: Iterable[tuple[Node, Node]], table_name: str = "widecore_faults"
) -> Iterator[None]:
    """Drops the packets of each (source, destination). Clients have another source address."""
    pairs = ", ".join(
        {f"{source.address} . {destination.address}" for source, destination in links}
    )
    with filter_packets(f"ip saddr . ip daddr {{ {pairs} }} drop\n" if pairs else "", table_name):
        yield


@contextmanager
def filter_packets(rules: str, table_name: str) -> Iterator[None]:
    """`rules` are lines of an nft input chain."""
    chain = f"chain input {{ type filter hook input priority 0;\n{rules}}}"
    run_tool("nft", "-f", "-", input_text=f"table ip {table_name} {{\n{chain}\n}}\n")
    try:
        yield
    finally:
        run_tool("nft", "delete", "table", "ip", table_name)


def list_links_between(first: Sequence[Node], second: Sequence[Node]) -> list[tuple[Node, Node]]:
    """Returns both directions."""
    links = [(one, other) for one in first for other in second if one != other]
    return links + [(other, one) for one, other in links]


def copy_data_directory(node: Node) -> Path:
    """Takes the equivalent of a disk snapshot of a running or stopped node."""
    copy = node.directory / "data.copy"
    with pause_node(node) if node.is_running() else nullcontext():
        run_tool("cp", "--archive", "--sparse=always", node.data_directory, copy)
    return copy


def replace_data_directory(node: Node, replacement: Path | None) -> None:
    shutil.rmtree(node.data_directory)
    if replacement is not None:
        replacement.rename(node.data_directory)


def corrupt_stored_text(directory: Path, pattern: str, text: str) -> int:
    """Inverts a byte of each copy of `text` in the files that match. Returns the file count."""
    original = text.encode()
    corrupted = bytes([original[0] ^ 0xFF]) + original[1:]
    file_count = 0
    for path in directory.rglob(pattern):
        contents = path.read_bytes()
        if original in contents:
            path.write_bytes(contents.replace(original, corrupted))
            file_count += 1
    return file_count


@contextmanager
def mount_small_filesystem(mount_point: Path, size_bytes: int) -> Iterator[None]:
    """Moves the content of `mount_point` to a new filesystem there. It needs real root."""
    image, content = mount_point.with_suffix(".image"), mount_point.with_suffix(".content")
    mount_point.rename(content)
    mount_point.mkdir()
    run_tool("mkfs.ext4", "-q", "-m", "0", "-d", content, image, f"{size_bytes >> 20}M")
    shutil.rmtree(content)
    run_tool("mount", "-o", "loop", image, mount_point)
    image.unlink()
    try:
        yield
    finally:
        run_tool("umount", "--lazy", mount_point)


@contextmanager
def move_to_small_filesystem(cluster: LocalCluster, node: Node, size_bytes: int) -> Iterator[None]:
    """Restarts `node` with its data directory on a filesystem of `size_bytes`."""
    node.kill_process()
    with mount_small_filesystem(node.data_directory, size_bytes):
        cluster.start_node(node)
        node.wait_until_recovered()
        yield


@contextmanager
def freeze_filesystem(mount_point: Path) -> Iterator[None]:
    assert mount_point.is_mount()
    run_tool("fsfreeze", "--freeze", mount_point)
    try:
        yield
    finally:
        run_tool("fsfreeze", "--unfreeze", mount_point)


def abort_filesystem(mount_point: Path) -> None:
    """Makes every later write fail with EROFS, as ext4 does after an error of its device."""
    assert mount_point.is_mount()
    run_tool("mount", "-o", "remount,abort", mount_point)


@contextmanager
def fill_filesystem(directory: Path) -> Iterator[Callable[[], None]]:
    """Yields a function that also allocates the space that was freed since."""
    filler = directory / "filler"

    def allocate_free_space() -> None:
        with filler.open("ab") as file:
            size, step = file.tell(), 1 << 30
            while step >= 4096:
                try:
                    os.posix_fallocate(file.fileno(), size, step)
                    size += step
                except OSError as error:
                    assert error.errno == errno.ENOSPC
                    step //= 2

    allocate_free_space()
    try:
        yield allocate_free_space
    finally:
        filler.unlink(missing_ok=True)
