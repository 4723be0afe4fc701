"""The checker accepts what the promises allow, and reports each kind of violation."""

from dataclasses import replace
from pathlib import Path

import pytest

from faults.checker import Promise, find_violations
from faults.history import Kind, Operation, Outcome, Row, append_history, load_history


def make_put(timestamp: int, start: float, feature: int = 0) -> Operation:
    return Operation(
        Kind.PUT,
        first_feature=feature,
        last_feature=feature,
        timestamp=timestamp,
        value=f"v{timestamp}",
        start=start,
        end=start + 1,
    )


def make_read(start: float, *puts: Operation) -> Operation:
    rows = [Row(put.first_feature, put.value, put.timestamp) for put in puts]
    return Operation(Kind.READ, start=start, end=start + 1, rows=rows)


def make_replica_reads(*puts: Operation) -> list[Operation]:
    return [
        replace(make_read(20, put), kind=Kind.REPLICA_READ, level="ONE", host=str(index))
        for index, put in enumerate(puts)
    ]


OLD = make_put(10, start=0)
NEW = make_put(20, start=2)
TIMED_OUT = replace(NEW, outcome=Outcome.UNKNOWN)
SECOND_FEATURE = make_put(11, start=0, feature=1)
DELETE = Operation(Kind.DELETE, timestamp=30, start=2, end=3)
TIMED_OUT_DELETE = replace(DELETE, outcome=Outcome.UNKNOWN)
OUTAGE = Operation(Kind.OUTAGE, start=1.5, end=10)

VALID_HISTORIES = {
    "fresh read": [OLD, NEW, make_read(4, NEW)],
    "concurrent reads disagree": [OLD, NEW, make_read(2.1, NEW), make_read(2.2, OLD)],
    "timed-out write appears late": [OLD, TIMED_OUT, make_read(4, OLD), make_read(6, NEW)],
    "stale read at ONE": [OLD, NEW, replace(make_read(4, OLD), level="ONE")],
    "write at ONE is missed": [OLD, replace(NEW, level="ONE"), make_read(4, OLD)],
    "older timestamp loses": [NEW, make_put(5, start=4), make_read(6, NEW)],
    "deleted row": [OLD, DELETE, make_read(4)],
    "limit hides later rows": [OLD, SECOND_FEATURE, replace(make_read(4, OLD), limit=1)],
    "write at ONE in an outage": [OUTAGE, replace(NEW, level="ONE")],
    "identical replicas": [OLD, TIMED_OUT, *make_replica_reads(NEW, NEW, NEW)],
}

INVALID_HISTORIES = {
    "stale read": (Promise.FRESH_READS, [OLD, NEW, make_read(4, OLD)]),
    "lost write": (Promise.FRESH_READS, [OLD, make_read(4)]),
    "resurrected row": (Promise.FRESH_READS, [OLD, DELETE, make_read(4, OLD)]),
    "delete from the future": (Promise.FRESH_READS, [OLD, make_read(2), replace(DELETE, start=9)]),
    "limit skips a row": (
        Promise.FRESH_READS,
        [OLD, SECOND_FEATURE, replace(make_read(4, SECOND_FEATURE), limit=1)],
    ),
    "replicas agree on a loss": (Promise.FRESH_READS, [OLD, NEW, *make_replica_reads(*[OLD] * 3)]),
    "read goes back": (
        Promise.MONOTONIC_READS,
        [OLD, TIMED_OUT, make_read(4, NEW), make_read(6, OLD)],
    ),
    "observed delete is undone": (
        Promise.MONOTONIC_READS,
        [OLD, TIMED_OUT_DELETE, make_read(4), make_read(6, OLD)],
    ),
    "altered value": (
        Promise.WRITTEN_VALUES,
        [OLD, replace(make_read(4, replace(OLD, value="other")), level="ONE")],
    ),
    "value from the future": (Promise.WRITTEN_VALUES, [make_read(0, NEW), NEW]),
    "refused write is applied": (
        Promise.REFUSALS,
        [replace(NEW, outcome=Outcome.REFUSED), make_read(4, NEW)],
    ),
    "refused delete is applied": (
        Promise.FRESH_READS,
        [OLD, replace(DELETE, outcome=Outcome.REFUSED), make_read(4)],
    ),
    "empty page": (Promise.NON_EMPTY_PAGES, [OLD, replace(make_read(4, OLD), has_empty_page=True)]),
    "rows out of order": (
        Promise.WRITTEN_VALUES,
        [OLD, SECOND_FEATURE, make_read(4, SECOND_FEATURE, OLD)],
    ),
    "replicas differ": (Promise.CONVERGENCE, [OLD, TIMED_OUT, *make_replica_reads(NEW, NEW, OLD)]),
    "replica is missing": (Promise.CONVERGENCE, [OLD, *make_replica_reads(OLD, OLD)]),
    "quorum in an outage": (Promise.NO_DOWNGRADE, [OUTAGE, NEW]),
    "internal error": (Promise.EXPLICIT_ERRORS, [replace(OLD, outcome=Outcome.UNEXPECTED)]),
}


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_valid_history_is_accepted(name: str) -> None:
    assert find_violations(VALID_HISTORIES[name]) == []


@pytest.mark.parametrize("name", INVALID_HISTORIES)
def test_violation_is_reported_from_a_saved_history(name: str, tmp_path: Path) -> None:
    expected_promise, history = INVALID_HISTORIES[name]
    append_history(tmp_path / "history", history)
    violations = find_violations(load_history(tmp_path / "history"))
    assert {violation.promise for violation in violations} == {expected_promise}
