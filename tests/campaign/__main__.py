"""Runs random production events on many local nodes under a checked load. Needs root and nft.

Exits with 1 if a node does not recover, an answer is wrong, or a request fails although its
coordinator and a quorum of its replicas are healthy.
"""

import argparse
import itertools
import math
import signal
import sys
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from campaign.events import Events
from campaign.fleet import run_fleet
from campaign.load import Load
from campaign.pairs import EventPairs
from campaign.runner import draw_events, list_wrong_answers, run_events
from faults.injection import enter_private_namespaces


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m campaign", description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="a new one, for the logs")
    parser.add_argument("--nodes", type=int, default=40)
    parser.add_argument(
        "--remote-nodes", type=int, default=0, help="of them in a second datacenter"
    )
    parser.add_argument(
        "--pairs",
        nargs="*",
        metavar="FIRST+SECOND",
        help="overlapping events: these methods of EventPairs, or random ones",
    )
    parser.add_argument("--event-count", type=int, default=100)
    parser.add_argument("--events", nargs="+", help="these methods of Events, not random ones")
    parser.add_argument(
        "--duration", type=float, default=math.inf, help="seconds after which no event starts"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=int, default=300, help="requests per second")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    return parser.parse_args()


def run_campaign(arguments: argparse.Namespace) -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    enter_private_namespaces()
    settings = dict(setting.split("=", 1) for setting in arguments.set)
    with (
        run_fleet(
            arguments.directory.resolve(),
            arguments.nodes,
            settings,
            arguments.remote_nodes,
            has_filesystems=arguments.pairs is not None,
        ) as fleet,
        Load(fleet, arguments.rate) as load,
    ):
        events = Events(fleet, load, arguments.seed)
        schedule: Iterable[Callable[[], None]]
        if arguments.pairs is not None:
            pairs = EventPairs(fleet, load, arguments.seed)
            schedule = pairs.schedule_pairs(
                arguments.pairs or pairs.draw_pairs(arguments.event_count // 2)
            )
        elif arguments.events:
            schedule = (getattr(events, name) for name in arguments.events)
        else:
            schedule = draw_events(events, arguments.event_count, arguments.seed)
        deadline = time.monotonic() + arguments.duration
        schedule = itertools.takewhile(lambda _: time.monotonic() < deadline, schedule)
        failures = run_events(events, load, schedule)
    wrong_answers = list_wrong_answers(load)
    print(*wrong_answers[:10], sep="\n")
    print(
        f"{load.request_counts.total()} requests {dict(load.request_counts)}, "
        f"{load.interrupted_increment_count} increments in flight on a failed replica, "
        f"{len(failures)} kinds of unexpected failures, "
        f"{len(wrong_answers)} wrong answers"
    )
    return int(bool(failures or wrong_answers))


if __name__ == "__main__":
    sys.exit(run_campaign(parse_arguments()))
