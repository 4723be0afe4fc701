"""Short runs of the backup campaign, and a violation of each kind for its model."""

from pathlib import Path

import pytest

from backup_campaign.model import COUNTER_TABLE, Content, Model, Row, Write, get_expected_value
from backup_campaign.runner import Settings, open_campaign
from faults.history import Outcome
from feature_campaign.recording import Request

ACKNOWLEDGED = Request(start=1, end=2, outcome=Outcome.OK)
BACKUP = Request(start=3, end=6)
CONCURRENT = Request(start=4, end=5, outcome=Outcome.OK)
LATER = Request(start=7, end=8, outcome=Outcome.OK)
ROWS = [Row("first", 1, 2), Row("second", 2, 2)]
COUNTER_ROWS = [Row(COUNTER_TABLE, 1, 2), Row(COUNTER_TABLE, 1, 3)]


@pytest.mark.parametrize(
    ("write", "rows", "totals", "expected_kinds"),
    [
        (Write(ACKNOWLEDGED, ROWS), ROWS, {}, []),
        (Write(ACKNOWLEDGED, ROWS), [], {}, ["lost write"]),
        (Write(CONCURRENT, ROWS), [], {}, []),
        (Write(CONCURRENT, ROWS), ROWS[:1], {}, ["partial batch"]),
        (Write(LATER, ROWS), ROWS, {}, ["refused or later write"]),
        (Write(ACKNOWLEDGED, ROWS[:1]), ROWS, {}, ["wrong value"]),
        (Write(ACKNOWLEDGED, ROWS[:1], ACKNOWLEDGED), ROWS[:1], {}, ["deleted row"]),
        (Write(ACKNOWLEDGED, ROWS[:1], CONCURRENT), [], {}, []),
        (Write(ACKNOWLEDGED, ROWS[:1], LATER), [], {}, ["lost write"]),
        (Write(ACKNOWLEDGED, COUNTER_ROWS), COUNTER_ROWS, {1: 1}, []),
        (Write(ACKNOWLEDGED, COUNTER_ROWS), COUNTER_ROWS, {1: 2}, ["partial batch"]),
    ],
)
def test_model(
    write: Write, rows: list[Row], totals: dict[int, int], expected_kinds: list[str]
) -> None:
    model = Model()
    model.writes.append(write)
    content = Content({row: get_expected_value(row) for row in rows}, totals)
    violations = model.list_violations(content, BACKUP)
    assert [violation.split(":")[0] for violation in violations] == expected_kinds


@pytest.mark.parametrize("is_deletion", [False, True])
def test_model_needs_the_writes_that_preceded_a_batch(is_deletion: bool) -> None:
    row = Row("first", 1, 4)
    earlier = Request(start=3.1, end=3.2, outcome=Outcome.OK)
    model = Model()
    model.writes = [
        Write(ACKNOWLEDGED, [row], earlier) if is_deletion else Write(earlier, [row]),
        Write(CONCURRENT, ROWS),
    ]
    for has_row in (False, True):
        rows = [*ROWS, row] if has_row else ROWS
        content = Content({each: get_expected_value(each) for each in rows}, {})
        kinds = [text.split(":")[0] for text in model.list_violations(content, BACKUP)]
        assert kinds == (["state that never existed"] if has_row == is_deletion else [])


@pytest.mark.parametrize(
    ("uses_s3", "datacenter_count"), [(False, 2), (True, 1)], ids=["directory", "s3"]
)
def test_successful_backups_restore_to_the_model(
    private_namespaces: None, tmp_path: Path, uses_s3: bool, datacenter_count: int
) -> None:
    settings = Settings(1, uses_s3, datacenter_count, round_count=3, max_fault_duration_s=3)
    with open_campaign(tmp_path, settings) as campaign:
        campaign.run_rounds()
    assert campaign.violations[:5] == []
    assert campaign.event_counts["checked row"] > 0
