"""Runs events in sequence, and checks the requests of each."""

import random
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator

from campaign.events import Events
from campaign.load import PROPAGATION_DELAY_S, Load
from faults.checker import find_violations
from faults.history import Operation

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


def describe_failures(failures: list[Operation]) -> Iterator[str]:
    for (kind, level, error), count in Counter(
        (each.kind, each.level, each.error) for each in failures
    ).most_common(5):
        first = next(each for each in failures if each.error == error)
        wall_time = time.time() - time.monotonic() + first.start
        yield (
            f"{count} x {kind} at {level}, first through {first.host} at "
            f"{time.strftime('%T', time.gmtime(wall_time))}.{int(wall_time % 1 * 1000):03} "
            f"for {first.end - first.start:.2f} s: {error}"
        )


def run_events(events: Events, load: Load, schedule: Iterable[Callable[[], None]]) -> list[str]:
    """Prints a line for each event. Returns the unexpected failures."""
    problems = []
    for event in schedule:
        name = event.__name__ + (f" beside {events.dead_member}" if events.dead_member else "")
        print(time.strftime("%T", time.gmtime()), name, end=": ", flush=True)
        event()
        end_time = time.monotonic()
        events.wait_until_stable()
        print(f"stable after {time.monotonic() - end_time:.1f} s", flush=True)
        time.sleep(PROPAGATION_DELAY_S)
        load.read_users(SAMPLED_USER_COUNT)
        for description in describe_failures(load.take_unexpected_failures()):
            print(f"    {description}", flush=True)
            problems.append(f"{name}: {description}")
    load.read_users()
    problems += describe_failures(load.take_unexpected_failures())
    return problems


def list_wrong_answers(load: Load) -> list[str]:
    """The load must have stopped, so that the history has all of its writes."""
    return [str(violation) for violation in find_violations(load.history)]
