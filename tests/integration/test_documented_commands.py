"""Documented commands work as written."""

import os
import re
import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

from faults.injection import IS_IN_USER_NAMESPACE, TOOL_PATH
from harness.cluster import REPOSITORY_ROOT, ClusterOptions, LocalCluster
from harness.queries import create_tables, wait_for_statement

# The accounts are those of a new image, in a private copy of /etc.
ACCOUNT_SET_UP = """
cp --archive /etc etc
for file in passwd group shadow gshadow; do grep '^root:' /etc/$file >etc/$file; done
mount --bind etc /etc
for directory in /run /var/log; do mount -t tmpfs tmpfs $directory; done
"""


@pytest.mark.skipif(
    os.geteuid() != 0 or IS_IN_USER_NAMESPACE or not shutil.which("adduser", path=TOOL_PATH),
    reason="the test needs root and adduser",
)
def test_package_is_configured_after_the_useradd_of_the_dockerfile(tmp_path: Path) -> None:
    dockerfile = (REPOSITORY_ROOT / "packaging/container/Dockerfile").read_text()
    commands = re.findall(r"useradd [^&]+", dockerfile.partition("apt-get install")[0])
    postinst = REPOSITORY_ROOT / "packaging/debian/postinst"
    script = "\n".join([ACCOUNT_SET_UP, *commands, "echo prepared", f"sh '{postinst}' configure"])
    result = subprocess.run(
        ["unshare", "--mount", "sh", "-ec", script],
        cwd=tmp_path,
        env={**os.environ, "PATH": TOOL_PATH},
        capture_output=True,
        text=True,
        check=False,
    )
    shutil.rmtree(tmp_path / "etc", ignore_errors=True)
    assert "prepared" in result.stdout, result.stderr
    assert result.returncode == 0, result.stderr


def test_cqlsh_describes_aliases(
    start_cluster: Callable[[ClusterOptions], LocalCluster], tmp_path: Path
) -> None:
    [node] = start_cluster(ClusterOptions(1, 1, "64M")).nodes
    create_tables(node, 1, "monday (k int PRIMARY KEY)")
    wait_for_statement(node, "CREATE ALIAS IF NOT EXISTS ks.features FOR ks.monday")
    result = subprocess.run(
        [Path(sys.executable).with_name("cqlsh"), node.address, "-e", "DESCRIBE ALIASES"],
        env={**os.environ, "HOME": str(tmp_path)},
        capture_output=True,
        text=True,
        check=False,
    )
    assert "CREATE ALIAS ks.features FOR monday" in result.stdout, result.stderr
