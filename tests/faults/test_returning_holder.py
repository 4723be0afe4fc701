"""A disk is rolled back while the only other holder of its last writes is unreachable."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.client import NodeClient
from faults.history import Kind, Operation, Outcome
from faults.injection import (
    block_links,
    copy_data_directory,
    list_links_between,
    replace_data_directory,
)
from faults.scenario import RECOVERY_TIMEOUT_S, Scenario
from harness.cluster import Node, wait_until

USER_COUNT = 20
PENDING_RECORDS_METRIC = "widecore_catch_up_pending_records"
DISK_LOSSES_METRIC = "widecore_recovery_disk_losses_total"
CURSOR_CHECKPOINT_INTERVAL_S = 2.2


def write_all_users(node: Node, level: str, timestamp: int, value: str) -> None:
    client = NodeClient(node.address, timeout_s=10)
    for user in range(USER_COUNT):
        put = Operation(
            Kind.PUT, level=level, user=user, last_feature=0, timestamp=timestamp, value=value
        )
        client.execute_operation(put)
        assert put.outcome == Outcome.OK, put
    client.close()


def read_values(node: Node, count: int) -> set[str]:
    """Returns the values of the first `count` quorum reads that succeed."""
    client = NodeClient(node.address, timeout_s=10)
    values: list[str] = []
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while len(values) < count:
        read = Operation(Kind.READ, user=len(values) % USER_COUNT)
        client.execute_operation(read)
        if read.outcome == Outcome.OK:
            values.append(read.rows[0].value if read.rows else "")
        else:
            assert time.monotonic() < deadline, read
            time.sleep(0.001)
    client.close()
    return set(values)


@pytest.mark.parametrize("is_reboot", [False, True])
def test_quorum_with_the_returning_holder_has_the_write(
    scenario: Scenario, is_reboot: bool
) -> None:
    holder, lagging, victim = scenario.nodes
    write_all_users(holder, "ALL", 1, "old")
    # A write that is replayed after the restart would make its reads classic.
    wait_until(
        lambda: all(node.sum_metric(PENDING_RECORDS_METRIC) == 0 for node in scenario.nodes),
        "all cursors are confirmed",
    )
    time.sleep(CURSOR_CHECKPOINT_INTERVAL_S)
    copy = copy_data_directory(victim)
    lagging.cut_power()
    write_all_users(holder, "QUORUM", 2, "new")
    with ThreadPoolExecutor() as executor:
        with block_links(list_links_between([holder], [lagging, victim])):
            victim.kill_process()
            if is_reboot:
                victim.clear_runtime_directory()
            replace_data_directory(victim, copy)
            list(executor.map(scenario.cluster.start_node, [victim, lagging]))
            # A victim that has detected its loss copies from `lagging`, which must serve first.
            for node in (victim, lagging) if is_reboot else (lagging, victim):
                assert node.run_admin_command("accept-data-loss")["incomplete_span_count"] > 0
            wait_until(lambda: read_values(victim, USER_COUNT) == {"old"}, "old values are served")
            scenario.wait_until_marked_down(holder, [lagging, victim])
            loss_count = victim.sum_metric(DISK_LOSSES_METRIC)
            assert loss_count == (0 if is_reboot else 1)
            lagging.kill_process()
            results = [executor.submit(read_values, node, 200) for node in (holder, victim) * 2]
        # If the holder had observed the writes, the victim rebuilds, which needs all replicas.
        wait_until(
            lambda: (
                all(result.done() for result in results)
                or victim.sum_metric(DISK_LOSSES_METRIC) > loss_count
            ),
            "the reads end or the loss is detected",
            RECOVERY_TIMEOUT_S,
        )
        scenario.cluster.start_node(lagging)
        assert [result.result() for result in results] == [{"new"}] * 4
