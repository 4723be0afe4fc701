"""The Debian packages, unpacked outside the checkout."""

import re
import subprocess
from pathlib import Path

import pytest
from cassandra.cluster import Session

from harness.cluster import BINARY, REPOSITORY_ROOT, LocalCluster

CONSUMER_PROJECT = """
cmake_minimum_required(VERSION 3.25)
project(consumer CXX)
find_package(widecore REQUIRED)
add_executable(consumer main.cc)
target_link_libraries(consumer widecore::client)
"""


def run_checked(*command: object) -> str:
    return subprocess.check_output(list(map(str, command)), text=True)


@pytest.fixture(scope="module")
def package_root(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("packages")
    configuration = BINARY.parents[1] / "CPackConfig.cmake"
    no_compression = "CPACK_DEBIAN_COMPRESSION_TYPE=none"
    run_checked("cpack", "--config", configuration, "-B", directory, "-D", no_compression)
    for package in directory.glob("*.deb"):
        run_checked("dpkg-deb", "--extract", package, directory / "root")
    return directory / "root"


def test_packaged_configuration_is_valid_with_and_without_its_examples(package_root: Path) -> None:
    path = package_root / "etc/widecore/widecore.yaml"
    command = [package_root / "usr/bin/widecore", "server", "--config", path, "--print-config"]
    assert "listen_address: 127.0.0.1" in run_checked(*command)
    path.write_text(re.sub(r"^#(?=\w)", "", path.read_text(), flags=re.MULTILINE))
    assert "internode_tls: true" in run_checked(*command)


def test_documented_client_example_runs_with_the_installed_library(
    package_root: Path, shared_cluster: LocalCluster, session: Session, tmp_path: Path
) -> None:
    session.execute(
        "CREATE TABLE user_features (user_id bigint, feature text, PRIMARY KEY (user_id, feature))"
    )
    session.execute("INSERT INTO user_features (user_id, feature) VALUES (42, 'clicks')")
    source = (
        (REPOSITORY_ROOT / "docs/manual/client.md").read_text().split("```cpp")[1].split("```")[0]
    )
    source = source.replace("127.0.0.1", shared_cluster.nodes[0].address)
    assert shared_cluster.nodes[0].address in source
    (tmp_path / "main.cc").write_text(
        source.replace("fanwise", session.keyspace).replace("2ms", "60s")
    )
    (tmp_path / "CMakeLists.txt").write_text(CONSUMER_PROJECT)
    options = ["-DCMAKE_CXX_COMPILER=clang++-19", f"-DCMAKE_PREFIX_PATH={package_root}/usr"]
    run_checked("cmake", "-G", "Ninja", "-S", tmp_path, "-B", tmp_path / "build", *options)
    run_checked("cmake", "--build", tmp_path / "build")
    assert run_checked(tmp_path / "build/consumer") == "clicks\n"
