"""A CQL connection that sends frames exactly as given, independently of any driver."""

import socket
import ssl
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum
from typing import Self

CQL_PORT = 9042
CONSISTENCY_CODES = {
    "ONE": 1,
    "QUORUM": 4,
    "ALL": 5,
    "LOCAL_QUORUM": 6,
    "EACH_QUORUM": 7,
    "LOCAL_ONE": 10,
}
VALUES_FLAG = 0x01
PAGE_SIZE_FLAG = 0x04
PAGING_STATE_FLAG = 0x08
HEADER = struct.Struct(">BBhBI")


class Opcode(IntEnum):
    ERROR = 0x00
    STARTUP = 0x01
    READY = 0x02
    AUTHENTICATE = 0x03
    OPTIONS = 0x05
    SUPPORTED = 0x06
    QUERY = 0x07
    RESULT = 0x08
    PREPARE = 0x09
    EXECUTE = 0x0A
    REGISTER = 0x0B
    EVENT = 0x0C
    BATCH = 0x0D
    AUTH_RESPONSE = 0x0F
    AUTH_SUCCESS = 0x10


@dataclass(frozen=True)
class Frame:
    opcode: int
    body: bytes = b""
    stream: int = 0
    flags: int = 0
    version: int = 4

    def encode(self) -> bytes:
        header = HEADER.pack(self.version, self.flags, self.stream, self.opcode, len(self.body))
        return header + self.body

    def get_error_code(self) -> int:
        assert self.opcode == Opcode.ERROR, self
        return int.from_bytes(self.body[:4])


def encode_string(text: str) -> bytes:
    return struct.pack(">H", len(text.encode())) + text.encode()


def make_startup_frame(**options: str) -> Frame:
    entries = {"CQL_VERSION": "3.0.0", **options}
    body = struct.pack(">H", len(entries))
    body += b"".join(encode_string(key) + encode_string(entries[key]) for key in entries)
    return Frame(Opcode.STARTUP, body)


def encode_bytes(value: bytes) -> bytes:
    return len(value).to_bytes(4) + value


def encode_values(values: Sequence[bytes]) -> bytes:
    return len(values).to_bytes(2) + b"".join(map(encode_bytes, values))


def make_query_frame(
    text: str,
    stream: int = 0,
    level: str = "ONE",
    values: Sequence[bytes] = (),
    page_size: int = 0,
    paging_state: bytes = b"",
) -> Frame:
    parameters = {
        VALUES_FLAG: encode_values(values) if values else b"",
        PAGE_SIZE_FLAG: page_size.to_bytes(4) if page_size else b"",
        PAGING_STATE_FLAG: encode_bytes(paging_state) if paging_state else b"",
    }
    flags = sum(flag for flag, encoded in parameters.items() if encoded)
    body = encode_bytes(text.encode()) + struct.pack(">HB", CONSISTENCY_CODES[level], flags)
    return Frame(Opcode.QUERY, body + b"".join(parameters.values()), stream)


class RawConnection:
    def __init__(
        self,
        address: str,
        port: int = CQL_PORT,
        timeout_s: float = 60,
        tls_context: ssl.SSLContext | None = None,
    ) -> None:
        self.socket = socket.create_connection((address, port), timeout=timeout_s)
        if tls_context is not None:
            self.socket = tls_context.wrap_socket(self.socket, server_hostname=address)
        self._input = self.socket.makefile("rb")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._input.close()
        self.socket.close()

    def read_frame(self) -> Frame:
        version, flags, stream, opcode, size = HEADER.unpack(self._read_bytes(HEADER.size))
        return Frame(opcode, self._read_bytes(size), stream, flags, version)

    def exchange_frame(self, frame: Frame) -> Frame:
        self.socket.sendall(frame.encode())
        return self.read_frame()

    def send_startup(self, expected: Opcode = Opcode.READY, /, **options: str) -> None:
        assert self.exchange_frame(make_startup_frame(**options)).opcode == expected

    def send_credentials(self, username: str, password: str) -> Frame:
        token = f"\0{username}\0{password}".encode()
        return self.exchange_frame(Frame(Opcode.AUTH_RESPONSE, len(token).to_bytes(4) + token))

    def is_closed_by_server(self) -> bool:
        return self._input.read(1) == b""

    def _read_bytes(self, size: int) -> bytes:
        data = self._input.read(size)
        if len(data) < size:
            raise ConnectionError(f"the connection ended after {len(data)} of {size} bytes")
        return data


def prepare_statement(connection: RawConnection, text: str) -> bytes:
    """Returns the statement id."""
    response = connection.exchange_frame(Frame(Opcode.PREPARE, encode_bytes(text.encode())))
    assert response.opcode == Opcode.RESULT, response
    return response.body[6 : 6 + int.from_bytes(response.body[4:6])]


def make_execute_frame(
    statement_id: bytes, values: Sequence[bytes], stream: int = 0, level: str = "QUORUM"
) -> Frame:
    body = len(statement_id).to_bytes(2) + statement_id
    body += struct.pack(">HB", CONSISTENCY_CODES[level], VALUES_FLAG) + encode_values(values)
    return Frame(Opcode.EXECUTE, body, stream)
