"""Opens many CQL connections at once."""

import resource
import selectors
import socket
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from harness.frames import CQL_PORT, HEADER, Opcode, make_query_frame, make_startup_frame

SPARE_DESCRIPTOR_COUNT = 500


def is_answered(responses: bytes) -> bool:
    """Whether `responses` holds READY and the header of the response after it, a RESULT."""
    if len(responses) < 2 * HEADER.size:
        return False
    opcodes = [HEADER.unpack_from(responses, offset)[3] for offset in (0, HEADER.size)]
    assert opcodes == [Opcode.READY, Opcode.RESULT], responses
    return True


@contextmanager
def open_connections(address: str, count: int, timeout_s: float = 120) -> Iterator[None]:
    """Starts `count` connections without waiting, and returns when each has answered a query."""
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    assert count + SPARE_DESCRIPTOR_COUNT <= hard_limit, f"RLIMIT_NOFILE is {hard_limit}"
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    requests = (
        make_startup_frame().encode() + make_query_frame("SELECT key FROM system.local").encode()
    )
    deadline = time.monotonic() + timeout_s
    with ExitStack() as stack, selectors.DefaultSelector() as selector:
        for _ in range(count):
            connection = stack.enter_context(socket.socket())
            connection.setblocking(False)
            connection.connect_ex((address, CQL_PORT))
            selector.register(connection, selectors.EVENT_WRITE, (connection, bytearray()))
        while pending_count := len(selector.get_map()):
            assert time.monotonic() < deadline, f"{pending_count} connections have no answer"
            for key, events in selector.select(1):
                connection, responses = key.data
                if events & selectors.EVENT_WRITE:
                    connection.sendall(requests)
                    selector.modify(connection, selectors.EVENT_READ, key.data)
                    continue
                data = connection.recv(4096)
                assert data, "the server closed a connection"
                responses += data
                if is_answered(responses):
                    selector.unregister(connection)
        yield
