"""Checks that the includes in src follow the module order of docs/internals/architecture.md."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# The client library is packaged without the server's modules.
LAST_ALLOWED_MODULE = {"client": "protocol"}
# Each subdirectory or file of these modules includes only those before it.
COMPONENT_ORDERS = {
    "storage": [
        "cache_counts",
        "data_item",
        "disk_space_monitor",
        "live_tables",
        "log_record",
        "store_paths",
        "sync_pacer",
        "log",
        "sstable",
        "memory",
        "lsm",
        "store_options",
        "flusher",
        "retained_blocks",
        "partition_snapshot",
        "recent_imports",
        "staged_partition",
        "read_path",
        "cache_warmer",
        "store",
        "retired_store",
        "table_archive",
        "table_statistics",
    ],
    "replication": [
        "replication_options",
        "replication_metrics",
        "request_trace",
        "write_limits",
        "batched_read",
        "key_read",
        "messages",
        "routing",
        "delivery",
        "replica",
        "hot_keys",
        "request",
        "write",
        "read",
        "multi_read",
        "counters",
        "catch_up",
        "forwarding_handler",
        "failover_load",
        "preferred_spans",
        "coordinator",
    ],
}


def find_order_violation(source: Path, header: Path) -> str | None:
    """Checks an include within one module. Both paths are relative to src."""
    order = COMPONENT_ORDERS.get(source.parts[0])
    if order is None or header.parts[0] != source.parts[0]:
        return None
    component, included_component = (Path(path.parts[1]).stem for path in (source, header))
    for name in (component, included_component):
        if name not in order:
            return f"{name} is not in COMPONENT_ORDERS"
    if order.index(included_component) > order.index(component):
        return f"{header} is in a later component than {component}"
    return None


def find_violations() -> Iterator[str]:
    architecture = (ROOT / "docs/internals/architecture.md").read_text()
    modules = re.findall(r"^\| `(\w+)` \|", architecture, re.MULTILINE)
    for path in sorted([*ROOT.glob("src/**/*.h"), *ROOT.glob("src/**/*.cc")]):
        name = path.relative_to(ROOT)
        module = name.parts[1]
        if module not in modules:
            yield f"{name}: module {module} is not in docs/internals/architecture.md"
            continue
        last_index = modules.index(LAST_ALLOWED_MODULE.get(module, module))
        allowed_modules = {module, *modules[: last_index + 1]}
        for header in re.findall(r'^#include "(.+)"', path.read_text(), re.MULTILINE):
            if header.split("/")[0] not in allowed_modules:
                yield f"{name}: module {module} must not include {header}"
            if violation := find_order_violation(name.relative_to("src"), Path(header)):
                yield f"{name}: {violation}"


if __name__ == "__main__":
    sys.exit("\n".join(find_violations()) or None)
