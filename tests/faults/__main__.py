"""Runs the workload and the checker against any cluster, while faults are injected from outside.

All steps append to one history file, and must run on one machine. They need only Python. If the
cluster needs a login, set WIDECORE_PASSWORD_FILE to its superuser_password_file.
"""

import argparse
import sys
import time
from collections import Counter
from pathlib import Path

from faults.checker import find_violations
from faults.client import create_table
from faults.history import Kind, Operation, append_history, load_history
from faults.workload import Workload, read_all_users


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m faults", description=__doc__)
    parser.add_argument("--history", type=Path, required=True)
    parser.add_argument("--replication-factor", type=int, default=3)
    steps = parser.add_subparsers(dest="step", required=True)
    for name, description in {
        "create-table": "create the keyspace and the table",
        "read-all": "read every user at QUORUM",
        "read-replica": "read every user at ONE, from a repaired and isolated node",
    }.items():
        steps.add_parser(name, help=description).add_argument("host")
    run = steps.add_parser("run", help="run the workload")
    run.add_argument("hosts", nargs="+")
    run.add_argument("--duration", type=float, default=60, help="seconds")
    run.add_argument("--without-quorum", nargs="+", default=[], help="hosts that reach no quorum")
    steps.add_parser("check", help="check the history, and exit with 1 after a violation")
    return parser.parse_args()


def run_workload(hosts: list[str], duration_s: float, outage_hosts: list[str]) -> list[Operation]:
    start = time.monotonic()
    with Workload(hosts) as workload:
        time.sleep(duration_s)
    end = time.monotonic()
    return workload.history + [
        Operation(Kind.OUTAGE, host, start=start, end=end) for host in outage_hosts
    ]


def print_counts(operations: list[Operation]) -> None:
    counts = Counter((each.kind, each.level, each.outcome) for each in operations)
    for (kind, level, outcome), count in sorted(counts.items()):
        print(f"{count:9} {kind} at {level}: {outcome}")


def run_step(arguments: argparse.Namespace) -> int:
    if arguments.step == "create-table":
        create_table(arguments.host, arguments.replication_factor)
        return 0
    if arguments.step == "check":
        history = load_history(arguments.history)
        print_counts(history)
        violations = find_violations(history, arguments.replication_factor)
        print(*violations[:20], f"{len(violations)} violations", sep="\n")
        return 1 if violations else 0
    if arguments.step == "run":
        operations = run_workload(arguments.hosts, arguments.duration, arguments.without_quorum)
    else:
        kind = Kind.READ if arguments.step == "read-all" else Kind.REPLICA_READ
        operations = read_all_users(load_history(arguments.history), arguments.host, kind)
    append_history(arguments.history, operations)
    print_counts(operations)
    return 0


sys.exit(run_step(parse_arguments()))
