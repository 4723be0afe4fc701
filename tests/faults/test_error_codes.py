"""Each error code keeps its promise under faults, and the checker of that can fail."""

import struct
from collections.abc import Callable

import pytest

from faults.appends import AppendLoad, Request, Shape, find_violation
from faults.injection import block_links, list_links_between, pause_node
from harness.cluster import ClusterOptions, LocalCluster, wait_until
from harness.frames import Frame, Opcode, encode_string


def test_errors_keep_their_promises_during_faults(
    private_namespaces: None, start_cluster: Callable[[ClusterOptions], LocalCluster]
) -> None:
    settings = {"write_timeout_ms": 1000, "hot_key_rate": 100}
    cluster = start_cluster(ClusterOptions(memory_per_core="128M", settings=settings))
    first, second, third = cluster.nodes
    with AppendLoad(cluster.open_session(second), cluster.nodes) as load:
        for shape in Shape:
            load.send_burst(first, shape)
        with pause_node(third):
            for shape in Shape:
                load.send_burst(second, shape)
        with block_links(list_links_between([first], cluster.nodes)):
            wait_until(
                lambda: any(
                    each.error[:6] == "0x1000" for each in load.send_burst(first, Shape.SMALL)
                ),
                "the isolated node answers with Unavailable",
            )
        third.kill_process()
        cluster.start_node(third)
    print(load.count_outcomes())
    violations = load.wait_for_violations()
    assert not violations, "\n".join(violations)


def make_error(code: int, write_type: str = "") -> Frame:
    details = struct.pack(">Hii", 4, 1, 2) + encode_string(write_type) if write_type else b""
    return Frame(Opcode.ERROR, code.to_bytes(4) + encode_string("message") + details)


@pytest.mark.parametrize(
    ("shape", "is_logged", "response", "mark_counts", "expected"),
    [
        (Shape.SMALL, True, Frame(Opcode.RESULT), [1, 1], None),
        (Shape.SMALL, True, make_error(0x1001), [], None),
        (Shape.SMALL, True, make_error(0x1100, "BATCH_LOG"), [], None),
        (Shape.SMALL, True, make_error(0x1100, "BATCH"), [1, 1], None),
        (Shape.SMALL, False, make_error(0x1100, "UNLOGGED_BATCH"), [1], None),
        (Shape.SMALL, False, make_error(0x1000), [1], "is refused but visible"),
        (Shape.SMALL, False, make_error(0x1001), [1], "is refused but visible"),
        (Shape.HOT, False, make_error(0x2300), [1], "is refused but visible"),
        (Shape.OVERSIZED, False, make_error(0x2200), [1], "is refused but visible"),
        (Shape.UNPREPARED, False, make_error(0x2500), [1], "is refused but visible"),
        (Shape.SMALL, False, make_error(0x2200), [], "has an unexpected error"),
        (Shape.SMALL, False, Frame(Opcode.RESULT), [1], "is acknowledged but incomplete"),
        (Shape.SMALL, False, Frame(Opcode.RESULT), [1, 2], "is not appended exactly once"),
        (
            Shape.SMALL,
            True,
            make_error(0x1100, "BATCH"),
            [],
            "has write type BATCH but is incomplete",
        ),
        (Shape.SMALL, True, make_error(0x1100, "BATCH_LOG"), [1], "is a logged batch but partial"),
    ],
)
def test_checker_judges_a_batch_of_two_parts(
    shape: Shape, is_logged: bool, response: Frame, mark_counts: list[int], expected: str | None
) -> None:
    request = Request(0, shape, part_count=2, is_logged=is_logged)
    request.record_response(response)
    assert find_violation(request, mark_counts) == expected
