"""Statements on raw connections, for tests that choose the coordinator and examine its errors."""

import itertools
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager

from cassandra.metadata import Murmur3Token

from harness.cluster import Node, wait_until
from harness.frames import Frame, Opcode, RawConnection, encode_string, make_query_frame

IGNORE_MSB = 20
# With these settings, a loaded machine fails no request of a test's set-up.
LONG_TIMEOUTS = {"read_timeout_ms": 30_000, "write_timeout_ms": 30_000, "max_queue_delay_ms": 0}
# Replicas refuse a write that was delayed by more than purge_margin_s. This value exceeds the
# default write_timeout_ms, so that it fails no write that would have succeeded otherwise.
SHORT_PURGE_MARGIN_S = 3


@contextmanager
def connect_to_core(node: Node, core: int = 0) -> Iterator[RawConnection]:
    shard_option = encode_string("SCYLLA_SHARD") + (1).to_bytes(2) + encode_string(str(core))
    with ExitStack() as stack:
        for _ in range(100):
            connection = stack.enter_context(RawConnection(node.address))
            if shard_option in connection.exchange_frame(Frame(Opcode.OPTIONS)).body:
                connection.send_startup()
                yield connection
                return
    raise AssertionError(f"core {core} of node {node.number} has accepted none of 100 connections")


def describe_error(response: Frame) -> str:
    """Returns the error code, as in 0x1000, and the message."""
    message = response.body[6 : 6 + int.from_bytes(response.body[4:6])].decode()
    return f"{response.get_error_code():#06x} {message}"


def exchange_frames(connection: RawConnection, frames: Sequence[Frame]) -> list[str]:
    """Sends all `frames` at once, and returns the errors among the responses."""
    connection.socket.sendall(b"".join(frame.encode() for frame in frames))
    responses = (connection.read_frame() for _ in frames)
    return [describe_error(each) for each in responses if each.opcode == Opcode.ERROR]


def list_errors(
    connection: RawConnection, statements: Iterable[str], level: str = "QUORUM", depth: int = 1
) -> list[str]:
    """Executes `statements`, at most `depth` at a time."""
    errors: list[str] = []
    remaining = iter(statements)
    while window := list(itertools.islice(remaining, depth)):
        frames = [make_query_frame(text, stream, level) for stream, text in enumerate(window)]
        errors += exchange_frames(connection, frames)
    return errors


def try_statements(
    node: Node, statements: Iterable[str], level: str = "QUORUM", depth: int = 1
) -> list[str]:
    """Like list_errors, on a new connection."""
    with connect_to_core(node) as connection:
        return list_errors(connection, statements, level, depth)


def execute_statements(
    node: Node, statements: Iterable[str], level: str = "QUORUM", depth: int = 1
) -> None:
    assert try_statements(node, statements, level, depth) == []


def wait_for_statement(node: Node, statement: str, level: str = "QUORUM") -> None:
    """Repeats an idempotent statement, as when a peer may not yet count as up."""
    wait_until(lambda: not try_statements(node, [statement], level), f"{statement[:80]} succeeds")


def create_tables(node: Node, replication_factor: int, *definitions: str) -> None:
    """Creates the keyspace `ks` and its tables. A definition is as in 't (k int PRIMARY KEY)'."""
    replication = (
        f"{{'class': 'NetworkTopologyStrategy', 'replication_factor': {replication_factor}}}"
    )
    wait_for_statement(node, f"CREATE KEYSPACE IF NOT EXISTS ks WITH replication = {replication}")
    for definition in definitions:
        wait_for_statement(node, f"CREATE TABLE IF NOT EXISTS ks.{definition}")


def find_key_of_core(core: int, core_count: int) -> int:
    """Returns the lowest partition key of type int that `core` owns."""

    def get_core(key: int) -> int:
        token: int = Murmur3Token.hash_fn(key.to_bytes(4))
        return (((token + 2**63) << IGNORE_MSB) % 2**64 * core_count) >> 64

    return next(key for key in itertools.count() if get_core(key) == core)


def log_in(connection: RawConnection, role: str, password: str) -> None:
    connection.send_startup(Opcode.AUTHENTICATE)
    assert connection.send_credentials(role, password).opcode == Opcode.AUTH_SUCCESS
