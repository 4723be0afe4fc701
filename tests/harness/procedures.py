"""Runs the procedures of docs/manual/operations.md on a node of a local cluster."""

import os
import subprocess

from harness.cluster import BINARY, REPOSITORY_ROOT, Node

# The launcher stands in for the service manager, and the installed package stays the same.
PRELUDE = """
set -e
sudo() { "$@"; }
apt() { :; }
systemctl() {
  if [[ $1 == restart || $1 == kill ]]; then
    local signal=TERM
    [[ $1 == restart ]] || signal=${2#--signal=}
    kill -s "$signal" "$(<"$CLUSTER/node$NUMBER/pid")"
    while grep -qs widecore "/proc/$(<"$CLUSTER/node$NUMBER/pid")/cmdline"; do sleep 0.05; done
  fi
  widecore cluster start-node --directory "$CLUSTER" --node "$NUMBER" >&2
}
"""


def run_procedure(heading: str, node: Node, **variables: str) -> str:
    """Runs the first shell block below `heading`, and returns its output."""
    section = (
        (REPOSITORY_ROOT / "docs/manual/operations.md").read_text().split(f"### {heading}\n")[1]
    )
    script = section.split("```sh\n")[1].split("```")[0]
    environment = {
        **os.environ,
        "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
        "CLUSTER": str(node.directory.parent),
        "NUMBER": str(node.number),
        "NODE": node.address,
        **variables,
    }
    return subprocess.check_output(
        ["bash", "-c", PRELUDE + script], env=environment, text=True, timeout=300
    )
