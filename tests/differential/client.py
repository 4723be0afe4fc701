"""A CQL client that returns answers in wire form, so that two servers can be compared exactly."""

import io
import struct
from dataclasses import dataclass, field
from enum import Enum

from harness.frames import Frame, Opcode, RawConnection

QUORUM = 4
ROWS_RESULT = 2
WARNING_FLAG = 0x08
UNPREPARED_ERROR = 0x2500


class Unset(Enum):
    UNSET = -2


BoundValue = bytes | None | Unset
Row = tuple[bytes | None, ...]


@dataclass(frozen=True)
class Request:
    """A statement, which is prepared first if it has `values`."""

    text: str
    values: tuple[BoundValue, ...] = ()
    page_size: int = 0
    timestamp: int | None = None


@dataclass
class Answer:
    """An error, or the rows of all pages. A column is its name and the id of its type."""

    error_code: int | None = None
    markers: list[str] = field(default_factory=list)
    routing_indexes: list[int] = field(default_factory=list)
    columns: list[str] = field(default_factory=list)
    rows: list[Row] = field(default_factory=list)
    message: str = field(default="", compare=False)

    def format_text(self) -> str:
        if self.error_code is not None:
            return f"error {self.error_code:#06x}"
        rows = [
            " ".join("null" if value is None else f"0x{value.hex()}" for value in row)
            for row in self.rows
        ]
        return "; ".join([", ".join(self.columns), *rows]) or "ok"


class ServerError(Exception):
    def __init__(self, answer: Answer) -> None:
        self.answer = answer


class BodyReader(io.BytesIO):
    def read_short(self) -> int:
        return int.from_bytes(self.read(2))

    def read_int(self) -> int:
        return int.from_bytes(self.read(4), signed=True)

    def read_string(self) -> str:
        return self.read(self.read_short()).decode(errors="replace")

    def read_value(self) -> bytes | None:
        size = self.read_int()
        return None if size < 0 else self.read(size)

    def read_type(self) -> str:
        kind = self.read_short()
        if kind == 0:
            name = self.read_string().rpartition(".")[2]
            # Cassandra names this class as the type of min() and max() of a timeuuid.
            return "f" if name == "LegacyTimeUUIDType" else name
        if kind < 0x20:
            return f"{kind:x}"
        if kind == 0x30:
            self.read_string()
            name = self.read_string()
            fields = [f"{self.read_string()} {self.read_type()}" for _ in range(self.read_short())]
            return f"{name}<{','.join(fields)}>"
        count = self.read_short() if kind == 0x31 else 2 if kind == 0x21 else 1
        return f"{kind:x}<{','.join(self.read_type() for _ in range(count))}>"

    def read_columns(self, flags: int, count: int) -> list[str]:
        columns = []
        for index in range(count):
            if index == 0 or not flags & 1:
                self.read_string()
                self.read_string()
            columns.append(f"{self.read_string()} {self.read_type()}")
        return columns


def encode_value(value: BoundValue) -> bytes:
    if isinstance(value, bytes):
        return struct.pack(">i", len(value)) + value
    return struct.pack(">i", -1 if value is None else value.value)


def encode_parameters(request: Request, paging_state: bytes | None) -> bytes:
    flags = 0x01
    body = struct.pack(">H", len(request.values)) + b"".join(map(encode_value, request.values))
    if request.page_size:
        flags |= 0x04
        body += struct.pack(">i", request.page_size)
    if paging_state:
        flags |= 0x08
        body += encode_value(paging_state)
    if request.timestamp is not None:
        flags |= 0x20
        body += struct.pack(">q", request.timestamp)
    return struct.pack(">HB", QUORUM, flags) + body


class WireClient(RawConnection):
    def __init__(self, address: str) -> None:
        super().__init__(address)
        self.send_startup()

    def execute_request(self, request: Request) -> Answer:
        answer = Answer()
        opcode, statement = Opcode.QUERY, encode_value(request.text.encode())
        try:
            if request.values:
                opcode, statement = Opcode.EXECUTE, self._prepare_statement(statement, answer)
            paging_state = None
            while True:
                body = self._send_message(
                    opcode, statement + encode_parameters(request, paging_state)
                )
                paging_state = self._read_page(body, answer)
                if not paging_state:
                    return answer
        except ServerError as error:
            is_evicted = error.answer.error_code == UNPREPARED_ERROR
            return self.execute_request(request) if is_evicted else error.answer

    def execute_text(self, text: str) -> list[Row]:
        """Executes a statement that must succeed."""
        answer = self.execute_request(Request(text))
        assert answer.error_code is None, f"{text}: {answer.message}"
        return answer.rows

    def _send_message(self, opcode: Opcode, message: bytes) -> BodyReader:
        frame = self.exchange_frame(Frame(opcode, message))
        body = BodyReader(frame.body)
        for _ in range(body.read_short() if frame.flags & WARNING_FLAG else 0):
            body.read_string()
        if frame.opcode == Opcode.ERROR:
            raise ServerError(Answer(error_code=body.read_int(), message=body.read_string()))
        return body

    def _prepare_statement(self, statement: bytes, answer: Answer) -> bytes:
        body = self._send_message(Opcode.PREPARE, statement)
        body.read_int()
        statement_id = body.read(body.read_short())
        flags, count = body.read_int(), body.read_int()
        answer.routing_indexes = [body.read_short() for _ in range(body.read_int())]
        answer.markers = body.read_columns(flags, count)
        return struct.pack(">H", len(statement_id)) + statement_id

    @staticmethod
    def _read_page(body: BodyReader, answer: Answer) -> bytes | None:
        if body.read_int() != ROWS_RESULT:
            return None
        flags, count = body.read_int(), body.read_int()
        paging_state = body.read_value() if flags & 2 else None
        answer.columns = body.read_columns(flags, count)
        for _ in range(body.read_int()):
            answer.rows.append(tuple(body.read_value() for _ in range(count)))
        return paging_state
