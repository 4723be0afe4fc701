"""Compares a node's peak resident memory with 105% of its budget plus 32 MiB."""

import re
from pathlib import Path

import pytest

from harness.cluster import Node
from harness.known_issues import assert_promise


def measure_peak_excess(node: Node) -> float | None:
    """Returns the bytes above the limit, or None in a sanitizer build, which has no budget."""
    if node.sum_metric("widecore_process_allocated_bytes") == 0:
        return None
    status = Path(f"/proc/{node.get_pid()}/status").read_text()
    [peak_kib] = re.findall(r"VmHWM:\s*(\d+)", status)
    print(f"peak resident memory: {int(peak_kib) // 1024} MiB")
    return int(peak_kib) * 1024 - (1.05 * node.sum_metric("widecore_memory_budget_bytes") + 2**25)


def check_peak_memory(node: Node) -> None:
    assert (measure_peak_excess(node) or 0) <= 0


def assert_memory_promise(node: Node) -> None:
    excess_bytes = measure_peak_excess(node)
    if excess_bytes is None:
        pytest.skip("a sanitizer build has no memory budget")
    assert_promise(excess_bytes <= 0, f"the peak exceeds the limit by {excess_bytes} bytes")
