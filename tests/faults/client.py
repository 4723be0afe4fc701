"""Executes operations on one node, without a driver, so that nothing is retried or rerouted."""

import io
import os
import struct
import time
from pathlib import Path

from faults.history import FEATURE_COUNT, Kind, Operation, Outcome, Row
from harness.frames import Frame, Opcode, RawConnection, make_query_frame

TABLE = "faults.features"
OUTCOMES_BY_ERROR_CODE = {
    0x1000: Outcome.REFUSED,  # Unavailable
    0x1002: Outcome.REFUSED,  # IsBootstrapping
    0x1001: Outcome.UNKNOWN,  # Overloaded
    0x1100: Outcome.UNKNOWN,  # WriteTimeout
    0x1200: Outcome.UNKNOWN,  # ReadTimeout
    0x1300: Outcome.UNKNOWN,  # ReadFailure
    0x1500: Outcome.UNKNOWN,  # WriteFailure
    0x2300: Outcome.UNKNOWN,  # A rate limit, for a client that did not negotiate its own code.
}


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
    first, last = operation.first_feature, operation.last_feature
    condition = f"user = {operation.user}"
    if first == last:
        condition += f" AND feature = {first}"
    elif (first, last) != (0, FEATURE_COUNT - 1):
        condition += f" AND feature >= {first} AND feature <= {last}"
    using = f"USING TIMESTAMP {operation.timestamp}"
    if operation.kind == Kind.PUT:
        values = f"{operation.user}, {first}, '{operation.value}'"
        return f"INSERT INTO {TABLE} (user, feature, value) VALUES ({values}) {using}"
    if operation.kind == Kind.DELETE:
        return f"DELETE FROM {TABLE} {using} WHERE {condition}"
    columns = "feature, value, writetime(value)"
    return f"SELECT {columns} FROM {TABLE} WHERE {condition} LIMIT {operation.limit}"


def decode_rows(response: Frame) -> list[Row]:
    body = io.BytesIO(response.body)

    def read_sized(length_size: int) -> bytes:
        return body.read(max(0, int.from_bytes(body.read(length_size), signed=True)))

    kind, flags, column_count = struct.unpack(">iii", body.read(12))
    assert (kind, flags, column_count) == (2, 1, 3), response  # Rows of one table, unpaged.
    read_sized(2)  # Keyspace.
    read_sized(2)  # Table.
    for _ in range(column_count):
        read_sized(2)  # Name.
        body.read(2)  # Type.
    return [
        Row(
            int.from_bytes(read_sized(4)),
            read_sized(4).decode(errors="replace"),
            int.from_bytes(read_sized(4)),
        )
        for _ in range(int.from_bytes(body.read(4)))
    ]


class NodeClient:
    """One request at a time. It reconnects after a lost connection."""

    def __init__(self, host: str, timeout_s: float) -> None:
        self.host = host
        self._timeout_s = timeout_s
        self._connection: RawConnection | None = None

    def execute_operation(self, operation: Operation) -> None:
        """Fills in the host, the times and the reply of `operation`."""
        operation.host = self.host
        operation.outcome = Outcome.REFUSED
        request = make_query_frame(format_statement(operation), level=operation.level)
        operation.start = time.monotonic()
        try:
            if self._connection is None:
                self._connection = RawConnection(self.host, timeout_s=self._timeout_s)
                complete_handshake(self._connection)
            operation.outcome = Outcome.UNKNOWN
            response = self._connection.exchange_frame(request)
        except OSError as error:
            operation.error = repr(error)
            self.close()
            return
        finally:
            operation.end = time.monotonic()
        if response.opcode == Opcode.RESULT:
            operation.outcome = Outcome.OK
            operation.rows = [] if operation.is_write() else decode_rows(response)
        else:
            code = response.get_error_code()
            message = response.body[6 : 6 + int.from_bytes(response.body[4:6])].decode()
            operation.outcome = OUTCOMES_BY_ERROR_CODE.get(code, Outcome.UNEXPECTED)
            operation.error = f"{code:#06x} {message}"

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None
