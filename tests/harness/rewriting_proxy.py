"""A CQL proxy that replaces bytes, so that widecore can imitate another server."""

import socket
import socketserver
import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress

from harness.frames import CQL_PORT, HEADER, Frame, Opcode


def relay_frames(
    sender: socket.socket,
    receiver: socket.socket,
    replacements: Mapping[bytes, bytes],
    oversized_marker: bytes | None = None,
    intercept_frame: Callable[[Frame], bool] = lambda _: False,
) -> None:
    with suppress(OSError), sender.makefile("rb") as reader:
        receiver.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while len(header := reader.read(HEADER.size)) == HEADER.size:
            version, flags, stream, opcode, size = HEADER.unpack(header)
            body = reader.read(size)
            # A client would bypass the proxy through an advertised shard-aware port.
            if opcode == Opcode.SUPPORTED:
                body = bytes(2)
            if oversized_marker is not None and oversized_marker in body:
                receiver.sendall(HEADER.pack(version, flags, stream, opcode, 300_000_000))
                break
            for old, new in replacements.items():
                body = body.replace(old, new)
            frame = Frame(opcode, body, stream, flags, version)
            if intercept_frame(frame):
                break
            receiver.sendall(frame.encode())
    with suppress(OSError):
        receiver.shutdown(socket.SHUT_RDWR)


@contextmanager
def run_rewriting_proxy(
    address: str,
    replacements: Mapping[bytes, bytes],
    oversized_marker: bytes | None = None,
    intercept_request: Callable[[Frame], bool] = lambda _: False,
) -> Iterator[int]:
    """Yields a port of `address`. `replacements` apply to the frame bodies of both directions.

    A response that contains `oversized_marker` is replaced by the header of a 300 MB frame.
    A request for which `intercept_request` returns true is not relayed, and ends its connection.
    """

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.create_connection((address, CQL_PORT)) as node:
                arguments = (node, self.request, replacements, oversized_marker)
                thread = threading.Thread(target=relay_frames, args=arguments)
                thread.start()
                relay_frames(self.request, node, replacements, None, intercept_request)
                thread.join()

    with socketserver.ThreadingTCPServer((address, 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server.server_address[1]
        finally:
            server.shutdown()
