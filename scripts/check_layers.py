"""Checks that the includes in src follow the module order of docs/architecture.md."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# The client library is packaged without the server's modules.
LAST_ALLOWED_MODULE = {"client": "protocol"}
# Each subdirectory of these modules includes only those before it.
SUBDIRECTORY_ORDERS = {
    "replication": [
        "messages",
        "routing",
        "delivery",
        "replica",
        "hot_keys",
        "write",
        "read",
        "catch_up",
    ],
}


def get_subdirectory_index(path_parts: tuple[str, ...]) -> int | None:
    order = SUBDIRECTORY_ORDERS.get(path_parts[0])
    return order.index(path_parts[1]) if order and len(path_parts) > 2 else None


def find_violations() -> Iterator[str]:
    architecture = (ROOT / "docs/architecture.md").read_text()
    modules = re.findall(r"^\| `(\w+)` \|", architecture, re.MULTILINE)
    for path in sorted([*ROOT.glob("src/**/*.h"), *ROOT.glob("src/**/*.cc")]):
        name = path.relative_to(ROOT)
        module = name.parts[1]
        if module not in modules:
            yield f"{name}: module {module} is not in docs/architecture.md"
            continue
        last_index = modules.index(LAST_ALLOWED_MODULE.get(module, module))
        allowed_modules = {module, *modules[: last_index + 1]}
        for header in re.findall(r'^#include "(.+)"', path.read_text(), re.MULTILINE):
            if header.split("/")[0] not in allowed_modules:
                yield f"{name}: module {module} must not include {header}"
            own_index = get_subdirectory_index(name.parts[1:])
            header_index = get_subdirectory_index(Path(header).parts)
            if own_index is not None and header_index is not None and header_index > own_index:
                yield f"{name}: {header} is in a later subdirectory"


if __name__ == "__main__":
    sys.exit("\n".join(find_violations()) or None)
