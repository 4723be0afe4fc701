"""A short run of the campaign of features, and a violation of each kind for its checks."""

from collections.abc import Callable

import pytest

from faults.history import Outcome
from feature_campaign.counter_batches import (
    DELETED_CELL,
    DELETED_ITEM,
    STATIC_CELL,
    Batch,
    CounterWorkload,
    WideCounterWorkload,
)
from feature_campaign.counter_resets import ResetCounterWorkload
from feature_campaign.recording import Request, Workload
from feature_campaign.registers import VERSION_KEY, RegisterWorkload, Switch, Write
from feature_campaign.runner import Campaign
from harness.cluster import ClusterOptions, LocalCluster

Rows = list[tuple[int | None, ...]]
ACKNOWLEDGED = Request(start=1, end=2, outcome=Outcome.OK)
REFUSED = Request(start=1, end=2, outcome=Outcome.REFUSED)
TIMED_OUT = Request(start=1, end=2, outcome=Outcome.UNKNOWN)


def list_problem_kinds(workload: Workload, rows: Rows, key: int = 0) -> list[str]:
    read = Request(keys=[key], start=3, end=4, rows=rows)
    return [problem.split(":")[0] for problem in workload.list_problems(read)]


def make_pair(value: int, key: int = 0) -> Rows:
    return [(key, 0, value), (key, 1, value)]


@pytest.mark.parametrize(
    ("key", "rows", "expected_kinds"),
    [
        (0, make_pair(20), []),
        (0, make_pair(30), []),
        (0, make_pair(10), ["stale value"]),
        (0, make_pair(40), ["refused or later write"]),
        (0, make_pair(25), ["unwritten value"]),
        (0, [], ["lost write"]),
        (0, [(0, 0, 20), (0, 1, 30)], ["partial batch"]),
        (0, make_pair(20) * 2, ["wrong row"]),
        (1, [], []),
        (1, make_pair(50, key=1), ["deleted row"]),
        (VERSION_KEY, [(VERSION_KEY, 0, 1)], []),
        (VERSION_KEY, [(VERSION_KEY, 0, 0)], ["wrong table"]),
    ],
)
def test_register_check(key: int, rows: Rows, expected_kinds: list[str]) -> None:
    workload = RegisterWorkload("ks.t", max_backdating_s=0, is_alias=True)
    workload.switches.append(Switch(version=1, start=1, end=2))
    for timestamp, request in {10: ACKNOWLEDGED, 20: ACKNOWLEDGED, 30: TIMED_OUT}.items():
        workload.writes[timestamp] = Write(request, 0, range(1), timestamp, is_deletion=False)
    workload.writes[40] = Write(REFUSED, 0, range(1), 40, is_deletion=False)
    workload.writes[50] = Write(ACKNOWLEDGED, 1, range(1), 50, is_deletion=False)
    workload.writes[60] = Write(ACKNOWLEDGED, 1, range(1), 60, is_deletion=True)
    assert list_problem_kinds(workload, rows, key) == expected_kinds


@pytest.mark.parametrize(
    ("rows", "expected_kinds"),
    [
        ([(0, 0, 1, None, None), (0, DELETED_ITEM, 1, 1, None)], []),
        ([(0, 0, 5, 4, None)], []),
        ([], ["wrong count"]),
        ([(0, 0, 9, 8, None)], ["wrong count"]),
        ([(0, 0, 1, 4, None)], ["partial batch"]),
        ([(0, 0, 5, 4, None), (0, DELETED_ITEM, 5, 1, None)], ["partial batch"]),
    ],
)
def test_counter_check(rows: Rows, expected_kinds: list[str]) -> None:
    workload = CounterWorkload("ks.t")
    workload.batches[0] = [
        Batch(ACKNOWLEDGED, [STATIC_CELL, DELETED_CELL]),
        Batch(TIMED_OUT, [STATIC_CELL, (0, "first")], has_deletion=True),
    ]
    assert list_problem_kinds(workload, rows) == expected_kinds


@pytest.mark.parametrize(
    ("rows", "expected_kinds"),
    [
        ([(0, 0, 1, 1, None)], []),
        ([(0, 0, 2, 1, 1), (0, 1, 2, 1, None)], []),
        ([], ["wrong count"]),
        ([(0, 0, 2, 1, None)], ["partial batch"]),
        ([(0, 0, 2, 1, None), (0, 1, 2, 1, None)], ["partial batch"]),
    ],
)
def test_wide_counter_check(rows: Rows, expected_kinds: list[str]) -> None:
    workload = WideCounterWorkload("ks.t")
    workload.batches[0] = [
        Batch(ACKNOWLEDGED, [STATIC_CELL, (0, "first")]),
        Batch(TIMED_OUT, [STATIC_CELL, (1, "first"), (0, "second")]),
    ]
    assert list_problem_kinds(workload, rows) == expected_kinds


@pytest.mark.parametrize(
    ("deletion", "rows", "expected_kinds"),
    [
        (Request(start=1.5, end=2.5), [(0, 0, 1, 1, None)], []),
        (Request(start=1.5, end=2.5), [], []),
        (Request(start=1.5, end=2.5), [(0, None, 1, None, None)], ["partial batch"]),
        (Request(level="ONE", start=0, end=0.5, outcome=Outcome.OK), [], ["wrong count"]),
        (Request(start=2.2, end=2.5, outcome=Outcome.OK), [(0, 0, 1, 1, None)], ["wrong count"]),
    ],
)
def test_reset_counter_check(deletion: Request, rows: Rows, expected_kinds: list[str]) -> None:
    workload = ResetCounterWorkload("ks.t")
    workload.batches[0] = [Batch(ACKNOWLEDGED, [STATIC_CELL, (0, "first")])]
    workload.deletions[0] = [(deletion, None)]
    assert sorted(set(list_problem_kinds(workload, rows))) == expected_kinds


def test_reset_counter_check_finds_a_read_that_goes_back() -> None:
    workload = ResetCounterWorkload("ks.t")
    workload.batches[0] = [Batch(TIMED_OUT, [(0, "first")])]
    workload.reads.append(Request(keys=[0], start=2, end=2.5, rows=[(0, 0, None, 1, None)]))
    assert list_problem_kinds(workload, []) == ["wrong count"]


def test_features_keep_their_promises_during_faults(
    private_namespaces: None, start_cluster: Callable[[ClusterOptions], LocalCluster]
) -> None:
    campaign = Campaign(start_cluster(ClusterOptions(3, 1, "128M")))
    campaign.run_faults(["isolate_node", "kill_node", "roll_back_disk"], 1, backup_interval_s=6)
    assert campaign.list_violations()[:5] == []
    assert campaign.backups and len(campaign.alias.switches) > 1
    for workload in campaign.workloads:
        assert workload.reads and campaign.request_counts[workload.table, "write", Outcome.OK]
