"""Executes operations on one node, without a driver, so that nothing is retried or rerouted."""

import io
import os
import struct
import time
from collections.abc import Callable
from pathlib import Path

from faults.history import FEATURE_COUNT, TABLE, Kind, Operation, Outcome, Row
from harness.frames import Frame, Opcode, RawConnection, encode_string, make_query_frame

OUTCOMES_BY_ERROR_CODE = {
    0x1000: Outcome.REFUSED,  # Unavailable
    0x1001: Outcome.REFUSED,  # Overloaded
    0x1002: Outcome.REFUSED,  # IsBootstrapping
    0x1100: Outcome.UNKNOWN,  # WriteTimeout
    0x1200: Outcome.UNKNOWN,  # ReadTimeout
    0x1300: Outcome.UNKNOWN,  # ReadFailure
    0x1500: Outcome.UNKNOWN,  # WriteFailure
    0x2300: Outcome.REFUSED,  # A rate limit, for a client that did not negotiate its own code.
}
WRITE_TIMEOUT_CODE = 0x1100
GLOBAL_TABLE_FLAG, MORE_PAGES_FLAG = 0x01, 0x02

Exchange = Callable[[RawConnection, Operation], tuple[Outcome, str]]


def classify_response(response: Frame) -> tuple[Outcome, str]:
    """Returns the outcome of a valid request, and the code and message of its error."""
    if response.opcode == Opcode.RESULT:
        return Outcome.OK, ""
    code = response.get_error_code()
    error = f"{code:#06x} {response.body[6 : 6 + int.from_bytes(response.body[4:6])].decode()}"
    if code == WRITE_TIMEOUT_CODE and response.body.endswith(encode_string("BATCH")):
        return Outcome.DEFERRED, error
    return OUTCOMES_BY_ERROR_CODE.get(code, Outcome.UNEXPECTED), error


def complete_handshake(connection: RawConnection) -> None:
    """Logs in as the built-in superuser if WIDECORE_PASSWORD_FILE names a file."""
    password_path = os.environ.get("WIDECORE_PASSWORD_FILE")
    connection.send_startup(Opcode.AUTHENTICATE if password_path else Opcode.READY)
    if password_path:
        response = connection.send_credentials("admin", Path(password_path).read_text().rstrip())
        assert response.opcode == Opcode.AUTH_SUCCESS, response


def create_table(host: str, replication_factor: int) -> None:
    with RawConnection(host) as connection:
        complete_handshake(connection)
        for statement in (
            "CREATE KEYSPACE IF NOT EXISTS faults WITH replication ="
            f" {{'class': 'SimpleStrategy', 'replication_factor': {replication_factor}}}",
            f"CREATE TABLE IF NOT EXISTS {TABLE}"
            " (user bigint, feature int, value text, PRIMARY KEY (user, feature))",
        ):
            response = connection.exchange_frame(make_query_frame(statement))
            assert response.opcode == Opcode.RESULT, response


def format_statement(operation: Operation) -> str:
    table, first, last = operation.table, operation.first_feature, operation.last_feature
    condition = f"user = {operation.user}"
    if first == last:
        condition += f" AND feature = {first}"
    elif (first, last) != (0, FEATURE_COUNT - 1):
        condition += f" AND feature >= {first} AND feature <= {last}"
    using = f"USING TIMESTAMP {operation.timestamp}"
    if operation.kind == Kind.PUT:
        values = f"{operation.user}, {first}, '{operation.value}'"
        return f"INSERT INTO {table} (user, feature, value) VALUES ({values}) {using}"
    if operation.kind == Kind.DELETE:
        return f"DELETE FROM {table} {using} WHERE {condition}"
    columns = "feature, value, writetime(value)"
    return f"SELECT {columns} FROM {table} WHERE {condition} LIMIT {operation.limit}"


def decode_cells(response: Frame, expected_column_count: int) -> tuple[list[list[bytes]], bytes]:
    """Returns the cells of each row, and the paging state, which is empty on the last page."""
    body = io.BytesIO(response.body)

    def read_sized(length_size: int) -> bytes:
        return body.read(max(0, int.from_bytes(body.read(length_size), signed=True)))

    kind, flags, column_count = struct.unpack(">iii", body.read(12))
    assert (kind, flags & ~MORE_PAGES_FLAG) == (2, GLOBAL_TABLE_FLAG), response
    assert column_count == expected_column_count, response
    paging_state = read_sized(4) if flags & MORE_PAGES_FLAG else b""
    read_sized(2)  # Keyspace.
    read_sized(2)  # Table.
    for _ in range(column_count):
        read_sized(2)  # Name.
        body.read(2)  # Type.
    row_count = int.from_bytes(body.read(4))
    return [[read_sized(4) for _ in range(column_count)] for _ in range(row_count)], paging_state


def decode_row(feature: bytes, value: bytes, timestamp: bytes) -> Row:
    return Row(int.from_bytes(feature), value.decode(errors="replace"), int.from_bytes(timestamp))


def decode_page(response: Frame) -> tuple[list[Row], bytes]:
    rows, paging_state = decode_cells(response, 3)
    return [decode_row(*cells) for cells in rows], paging_state


def exchange_pages(connection: RawConnection, operation: Operation) -> tuple[Outcome, str]:
    """Fills in the rows of a read that succeeds. Returns the class of the last response."""
    text, rows, paging_state = format_statement(operation), [], b""
    while True:
        response = connection.exchange_frame(
            make_query_frame(
                text,
                level=operation.level,
                page_size=operation.page_size,
                paging_state=paging_state,
            )
        )
        if response.opcode != Opcode.RESULT or operation.is_write():
            return classify_response(response)
        page_rows, paging_state = decode_page(response)
        rows += page_rows
        if not paging_state:
            operation.rows = rows
            return classify_response(response)
        operation.has_empty_page |= not page_rows


class NodeClient:
    """One request at a time. It reconnects after a lost connection."""

    def __init__(self, host: str, timeout_s: float) -> None:
        self.host = host
        self._timeout_s = timeout_s
        self._connection: RawConnection | None = None

    def execute_operation(self, operation: Operation, exchange: Exchange = exchange_pages) -> None:
        """Fills in the host, the times and the reply of `operation`."""
        operation.host = self.host
        operation.outcome = Outcome.REFUSED
        operation.start = time.monotonic()
        try:
            if self._connection is None:
                self._connection = RawConnection(self.host, timeout_s=self._timeout_s)
                complete_handshake(self._connection)
            operation.outcome = Outcome.UNKNOWN
            operation.outcome, operation.error = exchange(self._connection, operation)
        except OSError as error:
            operation.error = repr(error)
            self.close()
        operation.end = time.monotonic()

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None
