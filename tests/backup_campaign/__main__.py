"""Takes cluster backups during writes and faults, and restores each into another cluster.

Needs root and nft. Exits with 1 if a command has reported success, but the restored rows differ
from the model of the writes.
"""

import argparse
import sys
from collections import defaultdict
from pathlib import Path

from backup_campaign.runner import FAULT_NAMES, Settings, open_campaign
from faults.injection import enter_private_namespaces


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m backup_campaign", description=__doc__)
    add = parser.add_argument
    add("--directory", type=Path, required=True, help="a new one, for the logs")
    add("--seed", type=int, default=1)
    add("--s3", action="store_true", help="use an S3 server with faults, not a directory")
    add("--datacenters", type=int, default=1, choices=(1, 2), help="each of three nodes")
    add("--rounds", type=int, default=10)
    faults = (*FAULT_NAMES, "empty_disk", "roll_back_disk", "restart_cluster")
    add("--faults", nargs="+", choices=faults, default=FAULT_NAMES)
    return parser.parse_args()


def run_campaign(arguments: argparse.Namespace) -> int:
    enter_private_namespaces()
    arguments.directory.mkdir()
    settings = Settings(
        arguments.seed, arguments.s3, arguments.datacenters, arguments.rounds, arguments.faults
    )
    with open_campaign(arguments.directory.resolve(), settings) as campaign:
        campaign.run_rounds()
    violations_by_kind = defaultdict(list)
    for violation in campaign.violations:
        violations_by_kind[violation.split(":")[0]].append(violation)
    for examples in violations_by_kind.values():
        print(f"{len(examples)} like this: {examples[0]}")
    print(f"{len(campaign.model.writes)} writes, {dict(campaign.event_counts)}")
    print(f"{len(campaign.violations)} violations")
    return int(bool(campaign.violations))


if __name__ == "__main__":
    sys.exit(run_campaign(parse_arguments()))
