"""Runs events in sequence, and checks the requests of each."""

import math
import random
import re
import time
from collections.abc import Callable, Iterable, Iterator

from campaign.events import Events, print_step
from campaign.fleet import Interval
from campaign.load import PROPAGATION_DELAY_S, Failure, Load
from campaign.requests import ALIAS
from campaign.scheduling import SchedulingMonitor
from faults.checker import Violation, find_violations
from faults.history import Operation, Outcome

SAMPLED_USER_COUNT = 200
# A machine is dead during every second period of this many events.
PERIOD_EVENT_COUNT = 10


def draw_events(events: Events, count: int, seed: int) -> Iterator[Callable[[], None]]:
    """Yields `count` random events, and those that begin and end the periods."""
    generator = random.Random(seed)
    for index in range(count):
        if index > 0 and index % PERIOD_EVENT_COUNT == 0:
            yield events.end_dead_period if events.dead_member else events.kill_machine
        yield generator.choice(events.list_events())


def describe_failures(failures: list[Failure], monitor: SchedulingMonitor) -> Iterator[str]:
    groups: dict[tuple[str, str, str], list[Failure]] = {}
    for failure in failures:
        error = re.sub(r"[\d.]{7,}", "N", failure.operation.error)
        groups.setdefault((failure.request_kind, failure.operation.level, error), []).append(
            failure
        )
    for (kind, level, _), group in groups.items():
        first = group[0].operation
        wall_time = time.time() - time.monotonic() + first.start
        duration_s = max(each.operation.end for each in group) - first.start
        wait_fraction = monitor.get_max_wait_fraction(first.start, first.end)
        yield (
            f"{len(group)} x {kind} at {level} within {duration_s:.1f} s, "
            f"first through {group[0].coordinator} at "
            f"{time.strftime('%T', time.gmtime(wall_time))}.{int(wall_time % 1 * 1000):03} "
            f"for {first.end - first.start:.2f} s, with a CPU wait of {wait_fraction:.0%}: "
            f"{first.error}"
        )


def run_events(events: Events, load: Load, schedule: Iterable[Callable[[], None]]) -> list[str]:
    """Prints a line for each event. Returns the unexpected failures, and a missing recovery."""
    problems = []

    def check_requests(name: str, max_user_count: int | None) -> None:
        load.read_users(max_user_count)
        for description in describe_failures(load.take_unexpected_failures(), monitor):
            print(f"    {description}", flush=True)
            problems.append(f"{name}: {description}")

    with SchedulingMonitor(events.fleet) as monitor:
        for event in schedule:
            name = event.__name__ + (f" beside {events.dead_member}" if events.dead_member else "")
            print_step(name)
            try:
                event()
                end_time = time.monotonic()
                events.wait_until_stable()
            except TimeoutError as error:
                print_step(f"  no recovery {error}")
                problems.append(f"{name}: no recovery {error}")
                break
            print_step(f"  stable after {time.monotonic() - end_time:.1f} s")
            time.sleep(PROPAGATION_DELAY_S)
            check_requests(name, SAMPLED_USER_COUNT)
        check_requests("the final reads", None)
    return problems


def may_lack_failed_alias_write(
    violation: Violation, history: Iterable[Operation], switches: Iterable[Interval]
) -> bool:
    """Whether `violation` is the known issue that a switch hides a failed write that was read.

    It is not if it remains without the reads that a switch separates from the violating one.
    """
    read, write = violation.operation, violation.missing_write
    if read.table != ALIAS or not write or write.outcome not in (Outcome.UNKNOWN, Outcome.DEFERRED):
        return False
    switch_end = max((each.end for each in switches if each.start <= read.end), default=-math.inf)
    operations = [
        each
        for each in history
        if (each.table, each.user) == (ALIAS, read.user)
        and (each.is_write() or each is read or each.start > switch_end)
    ]
    feature = violation.detail.partition(":")[0]
    return not any(
        other.operation is read and other.detail.startswith(f"{feature}:")
        for other in find_violations(operations)
    )


def list_wrong_answers(load: Load) -> list[str]:
    """The load must have stopped, so that the history has all of its writes."""
    return load.counters.list_violations() + [
        str(violation)
        for violation in find_violations(load.history)
        if not may_lack_failed_alias_write(violation, load.history, load.alias_switches)
    ]
