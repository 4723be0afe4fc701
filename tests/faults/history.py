"""The record of every request and reply. Times are seconds of one machine's monotonic clock."""

import json
from collections.abc import Iterable
from dataclasses import asdict, dataclass, field
from enum import StrEnum
from pathlib import Path

# The rows of a user are its features 0 to FEATURE_COUNT - 1.
FEATURE_COUNT = 6
TABLE = "faults.features"


class Kind(StrEnum):
    PUT = "put"
    DELETE = "delete"
    READ = "read"
    # A read at ONE after healing and repair, from a node that reaches no other node.
    REPLICA_READ = "replica_read"
    # Not a request: from `start` to `end`, `host` could not reach a quorum of any replica set.
    OUTAGE = "outage"


class Outcome(StrEnum):
    OK = "ok"
    # The server states that it applied nothing.
    REFUSED = "refused"
    # A timeout, a replica failure or a lost connection: a write may have been applied.
    UNKNOWN = "unknown"
    # A write timeout of type BATCH: the server states that it will apply all parts.
    DEFERRED = "deferred"
    # An error that no fault may cause, such as an internal error.
    UNEXPECTED = "unexpected"


@dataclass(slots=True)
class Row:
    feature: int
    value: str
    timestamp: int


@dataclass(slots=True)
class Operation:
    kind: Kind
    host: str = ""
    level: str = "QUORUM"
    user: int = 0
    # The features that are written, deleted or read, inclusive.
    first_feature: int = 0
    last_feature: int = FEATURE_COUNT - 1
    timestamp: int = 0  # Of a put or a delete; unique in a history.
    value: str = ""
    limit: int = FEATURE_COUNT
    page_size: int = 0  # 0: unpaged.
    has_empty_page: bool = False  # A page had a paging state and no row.
    start: float = 0
    end: float = 0
    outcome: Outcome = Outcome.OK
    error: str = ""
    rows: list[Row] = field(default_factory=list)
    table: str = TABLE

    def is_write(self) -> bool:
        return self.kind in (Kind.PUT, Kind.DELETE)

    def has_quorum_result(self) -> bool:
        """A history with LOCAL_QUORUM must send all operations of a user to one datacenter."""
        return self.outcome == Outcome.OK and self.level in ("QUORUM", "LOCAL_QUORUM", "ALL")


def append_history(path: Path, operations: Iterable[Operation]) -> None:
    with path.open("a") as file:
        file.writelines(json.dumps(asdict(operation)) + "\n" for operation in operations)


def load_history(path: Path) -> list[Operation]:
    with path.open() as file:
        records = [json.loads(line) for line in file]
    return [
        Operation(**{**record, "rows": [Row(**row) for row in record["rows"]]})
        for record in records
    ]
