"""The campaign excuses only the results that docs/internals/fault-tests.md lists."""

import math
import signal
import time
from pathlib import Path
from unittest.mock import Mock

import pytest

from campaign.fleet import RACKS, Fleet, Interval
from campaign.load import Load
from campaign.requests import ALIAS, COUNTER_TABLE
from campaign.runner import list_wrong_answers
from faults.history import Kind, Operation, Outcome, Row


def make_read(start: float, rows: list[Row]) -> Operation:
    return Operation(Kind.READ, table=ALIAS, start=start, end=start + 1, rows=rows)


def make_write(timestamp: int, outcome: Outcome) -> Operation:
    """The write is in progress during all reads."""
    write = Operation(Kind.PUT, table=ALIAS, last_feature=0, timestamp=timestamp, value="value")
    write.end, write.outcome = 100, outcome
    return write


@pytest.mark.parametrize(
    ("outcome", "read_times", "switches", "expected_count"),
    [
        pytest.param(Outcome.UNKNOWN, [10], [Interval(15, 16)], 0, id="switch_between_reads"),
        pytest.param(Outcome.UNKNOWN, [10], [Interval(5, 35)], 0, id="switch_during_reads"),
        pytest.param(Outcome.UNKNOWN, [10], [], 1, id="no_switch"),
        pytest.param(Outcome.UNKNOWN, [10], [Interval(5, 6)], 1, id="earlier_switch"),
        pytest.param(Outcome.UNKNOWN, [10], [Interval(35, 36)], 1, id="later_switch"),
        pytest.param(Outcome.UNKNOWN, [10, 20], [Interval(15, 16)], 1, id="read_after_switch"),
        pytest.param(Outcome.OK, [10], [Interval(15, 16)], 1, id="successful_write"),
    ],
)
def test_only_a_switch_may_hide_a_failed_write_that_was_read(
    tmp_path: Path,
    outcome: Outcome,
    read_times: list[float],
    switches: list[Interval],
    expected_count: int,
) -> None:
    load = Load(Fleet(tmp_path, {}), rate=1)
    load.alias_switches = switches
    # No read returns the write with timestamp 1, so it excuses nothing.
    load.history = [make_write(1, Outcome.UNKNOWN), make_write(2, outcome), make_read(30, [])]
    load.history += [make_read(start, [Row(0, "value", 2)]) for start in read_times]
    assert len(list_wrong_answers(load)) == expected_count


@pytest.mark.parametrize(
    ("signal_number", "expected_count"), [(signal.SIGKILL, 0), (signal.SIGTERM, 1)]
)
def test_only_an_unplanned_stop_may_fail_an_increment(
    tmp_path: Path, signal_number: int, expected_count: int
) -> None:
    (tmp_path / "run").mkdir()
    fleet = Fleet(tmp_path, {})
    coordinator, replica, _ = members = [fleet.declare_member(rack) for rack in RACKS]
    for token, member in enumerate(members):
        member.tokens, member.join_time = [token], -math.inf
    replica.process = Mock(poll=lambda: None, wait=lambda _: 0)
    load = Load(fleet, rate=1, weights={"increment": 1})

    def interrupt_increment(operation: Operation, _: object) -> None:
        operation.start = time.monotonic()
        fleet.stop_process(replica, signal_number)
        operation.end, operation.outcome = time.monotonic(), Outcome.UNKNOWN

    client = Mock(execute_operation=interrupt_increment)
    load._execute_request(
        "increment", client, coordinator, Operation(Kind.PUT, table=COUNTER_TABLE)
    )
    assert len(load.take_unexpected_failures()) == expected_count
