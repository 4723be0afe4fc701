"""A node under the shipped seccomp profile, and under the limits of a cgroup."""

import ctypes
import json
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness.cluster import (
    BINARY,
    REPOSITORY_ROOT,
    ClusterOptions,
    LocalCluster,
    create_keyspace,
    reserve_slot,
    run_widecore,
    select_rows,
    wait_until,
)
from harness.s3_server import BUCKET, run_s3_server

PROFILE = json.loads((REPOSITORY_ROOT / "packaging/container/seccomp.json").read_text())
SCMP_ACT_ALLOW = 0x7FFF0000
SCMP_ACT_ERRNO = 0x00050000
SCMP_CMP_MASKED_EQ = 7


def load_profile(omitted_name: str = "") -> None:
    library = ctypes.CDLL("libseccomp.so.2")
    library.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(library.seccomp_init(SCMP_ACT_ERRNO | PROFILE["defaultErrnoRet"]))
    for rule in PROFILE["syscalls"]:
        conditions = [
            field
            for condition in rule.get("args", [])
            for field in (
                condition["index"] | SCMP_CMP_MASKED_EQ << 32,
                condition["value"],
                condition["valueTwo"],
            )
        ]
        array = (ctypes.c_uint64 * len(conditions))(*conditions)
        for name in set(rule["names"]) - {omitted_name}:
            number = library.seccomp_syscall_resolve_name(name.encode())
            count = len(conditions) // 3
            assert (
                library.seccomp_rule_add_array(context, SCMP_ACT_ALLOW, number, count, array) == 0
            )
    assert library.seccomp_load(context) == 0


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[LocalCluster]:
    """One node, which is not started."""
    with reserve_slot() as slot:
        cluster = LocalCluster(tmp_path, slot, ClusterOptions(node_count=1))
        cluster.nodes[0].directory.mkdir()
        yield cluster
        cluster.close_sessions()


@contextmanager
def run_server(
    cluster: LocalCluster,
    *flags: str,
    launcher: tuple[str, ...] = (),
    prepare_process: Callable[[], None] | None = None,
) -> Iterator[subprocess.Popen[bytes]]:
    """Yields once the node serves or has exited."""
    node = cluster.nodes[0]
    command = [*launcher, str(BINARY), "server", f"--listen-address={node.address}", *flags]
    command += [f"--data-directory={node.data_directory}", "--idle-poll-us=0"]
    with (
        (node.directory / "widecore.log").open("w") as log,
        subprocess.Popen(command, stderr=log, preexec_fn=prepare_process) as process,
    ):
        try:
            (node.directory / "pid").write_text(str(process.pid))
            check = [str(BINARY), "admin", "--host", node.address, "check-ready"]
            wait_until(
                lambda: (
                    process.poll() is not None
                    or subprocess.run(check, capture_output=True, check=False).returncode == 0
                ),
                "the node is ready",
            )
            yield process
        finally:
            process.kill()


def test_node_runs_under_the_seccomp_profile(cluster: LocalCluster) -> None:
    node = cluster.nodes[0]
    flags = ["--cores=2", "--memory-per-core=128M"]
    with run_server(
        cluster, *flags, prepare_process=lambda: load_profile("io_uring_setup")
    ) as server:
        assert server.poll() == 1 and "io_uring allowed by seccomp" in node.read_log()
    shell = ("sh", "-ec", 'test -n "$(getent hosts localhost | cut -d " " -f 1)"; exec "$@"', "sh")
    with run_server(cluster, *flags, launcher=shell, prepare_process=load_profile) as server:
        session = cluster.open_session()
        create_keyspace(session, "ks", replication_factor=1)
        session.execute("CREATE TABLE t (p int PRIMARY KEY, v timestamp)")
        session.execute("INSERT INTO t (p, v) VALUES (1, '2020-01-01 00:00 Europe/Paris')")
        for command in ("compact", "snapshot --name=s", "delete-snapshot --name=s", "status"):
            node.run_admin_command(*command.split())
        cluster.close_sessions()
        server.terminate()
        assert server.wait() == 0
    with run_server(cluster, *flags, prepare_process=load_profile):
        assert select_rows(cluster.open_session(), "SELECT p FROM ks.t") == [(1,)]


def test_backup_to_s3_under_the_seccomp_profile(cluster: LocalCluster, tmp_path: Path) -> None:
    with run_s3_server(tmp_path) as server:
        flags = ["--cores=1", "--memory-per-core=128M"]
        flags.append(f"--s3-config-file={server.write_config_file(tmp_path / 's3')}")
        with run_server(cluster, *flags, prepare_process=load_profile):
            for location in (f"s3://{BUCKET}", f"file://{tmp_path}/backups"):
                for command in ("create", "verify"):
                    host = f"--host={cluster.nodes[0].address}"
                    run_widecore("backup", host, command, f"--location={location}")


def test_defaults_follow_the_cgroup(cluster: LocalCluster, tmp_path: Path) -> None:
    node = cluster.nodes[0]
    if subprocess.run(["unshare", "-rm", "true"], check=False).returncode != 0:
        pytest.skip("mount namespaces are not available")
    directory = tmp_path / "cgroup"
    directory.mkdir()
    (directory / "cpu.max").write_text("150000 100000\n")
    (directory / "memory.max").write_text(f"{400 << 20}\n")
    script = f'mount --bind {directory} /sys/fs/cgroup && exec "$@"'
    launcher = ("unshare", "-rm", "sh", "-c", script, "sh")
    with run_server(cluster, "--memory-per-core=512M", launcher=launcher) as server:
        assert server.poll() == 1 and "memory limit of 400M; raise the limit" in node.read_log()
    with run_server(cluster, launcher=launcher):
        assert node.run_admin_command("status")["nodes"][0]["core_count"] == 1
        assert "cores=1 memory_per_core=320M" in node.read_log()


def test_start_script_of_the_stateful_set_gives_each_pod_a_fixed_host_id(tmp_path: Path) -> None:
    manifest = (REPOSITORY_ROOT / "packaging/container/statefulset.yaml").read_text()
    script = manifest.split("- |\n")[1].split("          env:")[0].rstrip()
    (tmp_path / "widecore").symlink_to(BINARY)

    def print_configuration(pod_name: str, pod_ip: str) -> dict[str, str]:
        environment = {"POD_NAMESPACE": "default", "POD_NAME": pod_name, "POD_IP": pod_ip}
        lines = subprocess.run(
            ["sh", "-ec", f"{script} --print-config"],
            env={**environment, "PATH": f"{tmp_path}:/usr/bin:/bin"},
            preexec_fn=load_profile,
            capture_output=True,
            text=True,
            check=True,
        ).stdout.splitlines()
        return dict(line.split(": ", 1) for line in lines if not line.startswith("#"))

    first = print_configuration("widecore-0", "127.0.0.2")
    moved = print_configuration("widecore-0", "127.0.0.3")
    assert moved["advertised_address"] == "127.0.0.3" and moved["host_id"] == first["host_id"]
    assert print_configuration("widecore-1", "127.0.0.2")["host_id"] != first["host_id"]
