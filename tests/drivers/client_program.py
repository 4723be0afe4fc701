"""Runs the client program of a stock driver. scripts/build_drivers.sh builds the programs.

A program connects to the address in its first argument. A second argument turns on skip_metadata
in the drivers that have that option, or, as "fallthrough", FallthroughRetryPolicy in Python.
It prepares each statement once, and answers each command on
its standard input with one line, which is "error ..." after a failure.

KEY                   Writes ten rows, reads them in pages, and prints them.
bigint NUMBER TEXT    Executes TEXT with that 64-bit integer, and prints "ok".
point NUMBER TEXT     Executes TEXT with a user type value whose first field, x, is NUMBER.
                      The Go, Python and Node.js programs also give that value to a field y.
                      The Node.js program also gives it to new_y, as a rename of y requires.
read COLUMN TEXT      Prints that column of the first row, or its field x, or "null".
forget TEXT           Makes a Python program prepare TEXT again, and prints "ok".
"""

import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.cluster import REPOSITORY_ROOT, Node

SOURCES = Path(__file__).parent
BUILD = REPOSITORY_ROOT / "build/drivers"
SHARD_AWARE_CLIENTS: dict[str, list[str | Path]] = {
    "scylla-driver": [sys.executable, SOURCES / "python/client.py"],
    "gocql": [BUILD / "go-client"],
    "rust": [BUILD / "rust/debug/client"],
}
CLIENTS: dict[str, list[str | Path]] = {
    **SHARD_AWARE_CLIENTS,
    "java": ["java", "-cp", BUILD / "java/*", SOURCES / "java/Client.java"],
    "cassandra-driver": [BUILD / "python/bin/python", SOURCES / "python/client.py"],
    "nodejs": [
        "env",
        f"NODE_PATH={BUILD}/nodejs/node_modules",
        "node",
        SOURCES / "nodejs/client.js",
    ],
}
EXPECTED_ROWS = "".join(f"{index}=v{index};" for index in range(10))


class ClientProgram:
    def __init__(self, process: subprocess.Popen[str]) -> None:
        self._process = process
        self._key = 0

    def run_command(self, command: str) -> str:
        assert self._process.stdin and self._process.stdout
        print(command, file=self._process.stdin, flush=True)
        return self._process.stdout.readline().strip()

    def run_scenario(self, key_count: int) -> list[str]:
        """Returns the errors. Wrong rows fail the test."""
        lines = []
        for _ in range(key_count):
            self._key += 1
            lines.append(self.run_command(str(self._key)))
        errors = [line for line in lines if line != EXPECTED_ROWS]
        assert all(line.startswith("error") for line in errors), errors
        return errors


@contextmanager
def run_client(name: str, node: Node, *arguments: str) -> Iterator[ClientProgram]:
    command = [*CLIENTS[name], node.address, *arguments]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        yield ClientProgram(process)
