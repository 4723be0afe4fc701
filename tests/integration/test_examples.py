"""The bidder examples, as a user runs them."""

import subprocess
import sys

from harness.cluster import BINARY, REPOSITORY_ROOT, LocalCluster


def test_bidders_print_the_newest_features(shared_cluster: LocalCluster) -> None:
    python_bidder = [sys.executable, str(REPOSITORY_ROOT / "examples/bidder.py")]
    for command in (python_bidder, [str(BINARY.with_name("bidder_example"))]):
        output = subprocess.check_output([*command, shared_cluster.nodes[0].address], text=True)
        assert output == "country: NZ\ninterest: cycling\nad bikes: cycling\nad boats: sailing\n"
