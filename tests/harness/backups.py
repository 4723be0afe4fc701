"""Runs `widecore backup`."""

import json
import subprocess
from typing import Any

from harness.cluster import BINARY, Node, run_widecore


def list_arguments(node: Node, command: str, location: str, *flags: str) -> list[str]:
    return ["backup", "--host", node.address, command, f"--location={location}", *flags]


def run_backup_command(node: Node, command: str, location: str, *flags: str) -> Any:
    arguments = list_arguments(node, command, location, *flags, "--json")
    return json.loads(run_widecore(*arguments).stdout)


def get_backup_error(node: Node, command: str, location: str, *flags: str) -> str:
    result = run_widecore(*list_arguments(node, command, location, *flags), check=False)
    assert result.returncode != 0, result.stdout
    return result.stderr


def start_backup_command(
    node: Node, command: str, location: str, *flags: str
) -> subprocess.Popen[bytes]:
    return subprocess.Popen([BINARY, *list_arguments(node, command, location, *flags)])
