"""Records aliases, counter batches, IN queries and cluster backups during random faults.

Needs root and nft. Exits with 1 if an answer is wrong or the cluster does not recover.
"""

import argparse
import gc
import random
import shutil
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from faults.injection import enter_private_namespaces
from feature_campaign.injector import FAULT_NAMES
from feature_campaign.runner import Campaign
from harness.cluster import ClusterOptions, run_cluster
from harness.frames import CONSISTENCY_CODES

BACKUP_COUNT = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m feature_campaign", description=__doc__)
    add = parser.add_argument
    add("--directory", type=Path, required=True, help="a new one, for the logs")
    add("--nodes", type=int, default=3, choices=range(3, 9))
    add("--datacenters", type=int, default=1, choices=(1, 2), help="each needs three nodes")
    add("--cores-per-node", type=int, default=1)
    add("--duration", type=int, default=180, help="of the faults, in seconds")
    add("--faults", nargs="+", choices=sorted(set(FAULT_NAMES)), default=FAULT_NAMES)
    add("--seed", type=int, default=1, help="of the faults")
    add("--table-options", default="", help="a WITH clause for all tables")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="a server setting")
    add("--downgrade-quorum", action="store_true", help="send ONE instead, to test the checks")
    return parser.parse_args()


def draw_faults(arguments: argparse.Namespace) -> Iterator[str]:
    generator, deadline = random.Random(arguments.seed), time.monotonic() + arguments.duration
    while time.monotonic() < deadline:
        yield generator.choice(arguments.faults)


def print_report(campaign: Campaign, violations: list[str]) -> None:
    for (table, kind, outcome), count in sorted(campaign.request_counts.items()):
        print(f"{count:8} {table} {kind} {outcome}")
    outcomes = Counter(batch.outcome.value for batch in campaign.batches.batches.values())
    print(f"outcomes of the logged batches on several partitions: {dict(outcomes)}")
    violations_by_kind = defaultdict(list)
    for violation in violations:
        violations_by_kind[tuple(violation.split(": ")[:2])].append(violation)
    for examples in violations_by_kind.values():
        print(f"{len(examples)} like this: {examples[0]}")
    reads = [read for workload in campaign.workloads for read in workload.reads]
    print(
        f"{campaign.request_counts.total()} requests, "
        f"{sum(bool(read.omitted_keys) for read in reads)} partial results, "
        f"{len(campaign.alias.switches) - 1} alias changes, {len(campaign.backups)} backups, "
        f"{len(violations)} violations"
    )


def run_campaign(arguments: argparse.Namespace) -> int:
    gc.disable()  # Collections would pause the clients for seconds, as the history grows.
    enter_private_namespaces()
    settings = dict(setting.split("=", 1) for setting in arguments.set)
    options = ClusterOptions(
        arguments.nodes, arguments.cores_per_node, "128M", settings, arguments.datacenters
    )
    with run_cluster(arguments.directory.resolve(), options) as cluster:
        campaign = Campaign(cluster, arguments.table_options)
        if arguments.downgrade_quorum:
            CONSISTENCY_CODES["QUORUM"] = CONSISTENCY_CODES["ONE"]
        backup_interval_s = arguments.duration / BACKUP_COUNT
        campaign.run_faults(draw_faults(arguments), arguments.seed, backup_interval_s)
        violations = campaign.list_violations()
    shutil.rmtree(arguments.directory / "backups")
    print_report(campaign, violations)
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(run_campaign(parse_arguments()))
