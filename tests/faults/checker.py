"""Checks a history against docs/manual/guarantees.md, knowing nothing of the server.

Each (user, feature) is a last-write-wins register. Its *floor* at some time is the least timestamp
that a quorum read may then return: quorum writes raise it when they are acknowledged, and quorum
reads raise it when they return.
"""

import bisect
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from enum import StrEnum

from faults.history import Kind, Operation, Outcome, Row


class Promise(StrEnum):
    WRITTEN_VALUES = "a read returns only values that a client wrote"
    REFUSALS = "no part of a refused write is visible"
    NON_EMPTY_PAGES = "a page has a row or is the last"
    FRESH_READS = "a quorum read returns the last quorum write, or a newer one"
    MONOTONIC_READS = "a quorum read is not older than an earlier quorum read"
    CONVERGENCE = "replicas are identical after healing and repair"
    NO_DOWNGRADE = "too few replicas give an error"
    EXPLICIT_ERRORS = "a fault gives an availability error"


@dataclass(frozen=True)
class Violation:
    promise: Promise
    detail: str
    operation: Operation
    # For MONOTONIC_READS: the write that an earlier read has returned.
    missing_write: Operation | None = None


def find_violations(history: Sequence[Operation], replication_factor: int = 3) -> list[Violation]:
    by_user: dict[int, list[Operation]] = defaultdict(list)
    for operation in history:
        if operation.kind != Kind.OUTAGE:
            by_user[operation.user].append(operation)
    has_replica_reads = any(operation.kind == Kind.REPLICA_READ for operation in history)
    violations = [*check_outcomes(history)]
    for operations in by_user.values():
        violations += check_registers(operations)
        if has_replica_reads:
            violations += check_convergence(operations, replication_factor)
    return violations


def check_outcomes(history: Sequence[Operation]) -> Iterator[Violation]:
    outages = [operation for operation in history if operation.kind == Kind.OUTAGE]
    for operation in history:
        if operation.outcome == Outcome.UNEXPECTED:
            yield Violation(Promise.EXPLICIT_ERRORS, operation.error, operation)
        if operation.has_empty_page:
            yield Violation(Promise.NON_EMPTY_PAGES, "a page has only a paging state", operation)
        if operation.kind == Kind.OUTAGE or not operation.has_quorum_result():
            continue
        for outage in outages:
            is_inside = outage.start < operation.start and operation.end < outage.end
            if is_inside and outage.host == operation.host:
                yield Violation(Promise.NO_DOWNGRADE, f"succeeded during {outage}", operation)


def check_convergence(operations: list[Operation], replication_factor: int) -> Iterator[Violation]:
    reads = [
        operation
        for operation in operations
        if operation.kind == Kind.REPLICA_READ and operation.outcome == Outcome.OK
    ]
    rows_by_host = {read.host: read.rows for read in reads}
    if len(rows_by_host) != replication_factor or any(read.rows != reads[0].rows for read in reads):
        yield Violation(Promise.CONVERGENCE, f"replicas hold {rows_by_host}", operations[-1])


def check_registers(operations: list[Operation]) -> Iterator[Violation]:
    """`operations` are those of one user."""
    registers: dict[int, Register] = defaultdict(Register)
    for operation in operations:
        features = range(operation.first_feature, operation.last_feature + 1)
        if operation.is_write():
            for feature in features:
                registers[feature].add_write(operation)
        elif operation.outcome == Outcome.OK:
            rows = {row.feature: row for row in operation.rows}
            expected_order = [feature for feature in features if feature in rows][: operation.limit]
            if [row.feature for row in operation.rows] != expected_order:
                yield Violation(Promise.WRITTEN_VALUES, "rows are not the slice", operation)
                continue
            # A read that reached its limit says nothing about the features after its last row.
            last_covered = max(rows) if len(rows) == operation.limit else operation.last_feature
            for feature in range(operation.first_feature, last_covered + 1):
                registers[feature].reads.append((operation, rows.get(feature)))
    for feature, register in registers.items():
        for violation in register.check_reads():
            yield replace(violation, detail=f"feature {feature}: {violation.detail}")


class Floor:
    """A timestamp that never falls, as a function of time. It starts at 0."""

    def __init__(self) -> None:
        self._times: list[float] = []
        self._timestamps = [0]

    def raise_at(self, time: float, timestamp: int) -> None:
        """Calls must come in the order of `time`."""
        if timestamp > self._timestamps[-1]:
            self._times.append(time)
            self._timestamps.append(timestamp)

    def get_before(self, time: float) -> int:
        return self._timestamps[bisect.bisect_left(self._times, time)]


class Register:
    def __init__(self) -> None:
        self.reads: list[tuple[Operation, Row | None]] = []
        self._writes: dict[int, Operation] = {}  # By timestamp; those that may have been applied.
        self._refused_writes: dict[int, Operation] = {}  # By timestamp.
        self._delete_timestamps: list[int] = []

    def add_write(self, write: Operation) -> None:
        if write.outcome == Outcome.REFUSED:
            self._refused_writes[write.timestamp] = write
        else:
            self._writes[write.timestamp] = write
            if write.kind == Kind.DELETE:
                bisect.insort(self._delete_timestamps, write.timestamp)

    def check_reads(self) -> Iterator[Violation]:
        write_floor, read_floor = Floor(), Floor()
        for write in sorted(self._writes.values(), key=lambda write: write.end):
            if write.has_quorum_result():
                write_floor.raise_at(write.end, write.timestamp)
        for read, row in sorted(self.reads, key=lambda pair: pair[0].end):
            if row is not None and row.timestamp in self._refused_writes:
                detail = f"got {row} after {self._refused_writes[row.timestamp]}"
                yield Violation(Promise.REFUSALS, detail, read)
            elif row is not None and not self._was_written(row, read):
                yield Violation(Promise.WRITTEN_VALUES, f"nobody wrote {row}", read)
            elif read.has_quorum_result() or read.kind == Kind.REPLICA_READ:
                acknowledged = write_floor.get_before(read.start)
                floor = max(acknowledged, read_floor.get_before(read.start))
                timestamp = self._find_least_explanation(row, read, floor)
                if timestamp is not None:
                    read_floor.raise_at(read.end, timestamp)
                elif self._find_least_explanation(row, read, acknowledged) is None:
                    detail = f"got {row} after {self._writes[acknowledged]}"
                    yield Violation(Promise.FRESH_READS, detail, read)
                else:
                    detail = f"got {row} after a read of {self._writes[floor]}"
                    yield Violation(Promise.MONOTONIC_READS, detail, read, self._writes[floor])

    def _was_written(self, row: Row, read: Operation) -> bool:
        write = self._writes.get(row.timestamp)
        if write is None or write.kind != Kind.PUT:
            return False
        return write.value == row.value and write.start <= read.end

    def _find_least_explanation(self, row: Row | None, read: Operation, floor: int) -> int | None:
        """Returns the least timestamp from `floor` on of a state in which `read` returns `row`."""
        if row is not None:
            return row.timestamp if row.timestamp >= floor else None
        if floor == 0:
            return 0
        deletes = self._delete_timestamps
        for index in range(bisect.bisect_left(deletes, floor), len(deletes)):
            if self._writes[deletes[index]].start <= read.end:
                return deletes[index]
        return None
