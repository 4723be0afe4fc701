"""Blocks another process's open() of a file, for at most the kernel's lease-break-time (45 s)."""

import fcntl
import signal
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.cluster import wait_until


@contextmanager
def block_opening(path: Path) -> Iterator[Callable[[], None]]:
    """Yields a function that waits for a blocked open(). No process may have `path` open."""
    with path.open("r+b") as file:
        # SIGURG, which reports the open(), is ignored by default.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield lambda: wait_until(
            lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK, f"a process opens {path}"
        )
