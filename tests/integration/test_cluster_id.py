"""The cluster id, which each deployment keeps outside the data directories."""

import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.cluster import (
    BINARY,
    REPOSITORY_ROOT,
    ClusterOptions,
    LocalCluster,
    Node,
    reserve_slot,
    run_cluster,
    run_widecore,
    wait_until,
)


@contextmanager
def run_default_server(node: Node, *flags: str) -> Iterator[None]:
    node.directory.mkdir(exist_ok=True)
    command = [str(BINARY), "server", f"--listen-address={node.address}", "--cores=1"]
    command += ["--memory-per-core=128M", "--idle-poll-us=0"]
    command += [f"--data-directory={node.data_directory}", *flags]
    with (
        (node.directory / "widecore.log").open("w") as log,
        subprocess.Popen(command, stderr=log) as process,
    ):
        try:
            yield
        finally:
            process.kill()
    shutil.rmtree(node.data_directory)


def wait_for_log(node: Node, text: str) -> None:
    wait_until(lambda: text in node.read_log(), f"the log has {text!r}")


def test_emptied_seed_with_default_settings_founds_a_cluster_only_on_command(
    tmp_path: Path,
) -> None:
    with reserve_slot() as slot:
        node = LocalCluster(tmp_path, slot, ClusterOptions(node_count=1)).nodes[0]
        runtime_flag = f"--runtime-directory={tmp_path / 'missing'}"
        with run_default_server(node, runtime_flag):
            wait_for_log(node, "serving CQL")
            cluster_id = node.run_admin_command("status")["cluster_id"]
            result = run_widecore("admin", "--host", node.address, "found-cluster", check=False)
            assert f"is a member of cluster {cluster_id}" in result.stderr
        with run_default_server(node, runtime_flag):
            wait_for_log(node, "run the admin command found-cluster")
            assert "founding cluster" not in node.read_log()
            assert node.run_admin_command("found-cluster")["cluster_id"] != cluster_id
            wait_for_log(node, "serving CQL")


def test_emptied_seed_founds_no_second_cluster(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ClusterOptions(node_count=1, cores_per_node=1)) as cluster:
        seed = cluster.nodes[0]
        cluster_id = seed.run_admin_command("status")["cluster_id"]
        for node in (seed, cluster.add_node()):
            assert (node.directory / "cluster_id").read_text() == f"{cluster_id}\n"
        cluster.run_cluster_command("stop")
        shutil.rmtree(seed.data_directory)
        flags = ["--directory", tmp_path, "--node=1", "--timeout=5"]
        assert run_widecore("cluster", "start-node", *flags, check=False).returncode != 0
        assert f"no member of cluster {cluster_id} has answered" in seed.read_log()

        for node in cluster.nodes:
            shutil.rmtree(node.data_directory)
        cluster.start_all_nodes()
        assert seed.run_admin_command("status")["cluster_id"] != cluster_id


def test_node_refuses_a_wrong_cluster_id(tmp_path: Path) -> None:
    options = ClusterOptions(node_count=1, cores_per_node=1, settings={"cluster_id_file": ""})
    with run_cluster(tmp_path, options) as cluster:
        node = cluster.nodes[0]
        cluster_id = node.run_admin_command("status")["cluster_id"]
        node.kill_process()
        for contents, expected_error in (
            ("not an id", "holds no UUID"),
            ("11111111-1111-1111-1111-111111111111", f"belongs to cluster {cluster_id}"),
        ):
            (node.directory / "cluster_id").write_text(contents)
            result = run_widecore("cluster", "start", "--directory", tmp_path, check=False)
            assert expected_error in result.stderr


def test_job_of_the_stateful_set_reads_the_cluster_id(tmp_path: Path) -> None:
    manifest = (REPOSITORY_ROOT / "packaging/container/statefulset.yaml").read_text()
    script = manifest.split("- |\n")[2].split("          workingDir:")[0]
    password_file = tmp_path / "password"
    password_file.write_text("a password for this test\n")
    password_file.chmod(0o600)
    options = ClusterOptions(node_count=1, settings={"superuser_password_file": password_file})
    with run_cluster(tmp_path, options) as cluster:
        node = cluster.nodes[0]
        environment = {
            "NODE": node.address,
            "PASSWORD_FILE": str(password_file),
            "PATH": f"{BINARY.parent}:/usr/bin:/bin",
        }
        subprocess.run(["sh", "-ec", script], env=environment, cwd=tmp_path, timeout=60, check=True)
        expected_id = (node.directory / "cluster_id").read_text().strip()
        assert (tmp_path / "cluster_id").read_text() == expected_id
