"""Where the backups are stored, and the faults of that storage."""

import random
import shutil
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from pathlib import Path
from typing import Protocol

from harness.s3_mock import LOCATION, S3Mock, S3Request

# The probability of each, for one request. An expired token fails the command.
S3_FAULT_PROBABILITIES = {
    "slow_down": 0.02,
    "expired_token": 0.004,
    "dropped_connection": 0.02,
    "lost_response": 0.02,
    "flipped_bit": 0.02,
    "delay": 0.02,
}


class Location(Protocol):
    url: str

    def delete_backup(self, name: str, is_interrupted: bool) -> None:
        """Follows the manual. An interrupted deletion removes only the manifests."""

    def inject_faults(self) -> AbstractContextManager[None]: ...


class DirectoryLocation:
    def __init__(self, directory: Path) -> None:
        self.url, self._directory = f"file://{directory}", directory
        directory.mkdir()

    def delete_backup(self, name: str, is_interrupted: bool) -> None:
        for path in list((self._directory / name).rglob("manifest")):
            path.unlink()
        if not is_interrupted:
            # An abandoned command may still be writing.
            shutil.rmtree(self._directory / name, ignore_errors=True)

    def inject_faults(self) -> AbstractContextManager[None]:
        return nullcontext()


class S3Location:
    def __init__(self, server: S3Mock, seed: int) -> None:
        self.url, self._server, self._random = LOCATION, server, random.Random(seed)

    def delete_backup(self, name: str, is_interrupted: bool) -> None:
        keys = [key for key in list(self._server.objects) if key.startswith(f"{name}/")]
        for key in sorted(keys, key=lambda key: not key.endswith("/manifest")):
            if key.endswith("/manifest") or not is_interrupted:
                del self._server.objects[key]

    @contextmanager
    def inject_faults(self) -> Iterator[None]:
        self._server.intercept_request = self._draw_fault
        try:
            yield
        finally:
            self._server.intercept_request = lambda _: False

    def _draw_fault(self, request: S3Request) -> bool:
        weights = [*S3_FAULT_PROBABILITIES.values(), 1 - sum(S3_FAULT_PROBABILITIES.values())]
        [fault] = self._random.choices([*S3_FAULT_PROBABILITIES, "none"], weights)
        match fault:
            case "slow_down":
                request.send_s3_error(503, "SlowDown")
            case "expired_token":
                request.send_s3_error(400, "ExpiredToken")
            case "dropped_connection" | "lost_response":
                if fault == "lost_response" and request.command == "PUT":
                    self._server.objects[request.key] = request.body
                request.close_connection = True
            case "flipped_bit" if request.body:
                body = bytearray(request.body)
                body[self._random.randrange(len(body))] ^= 1
                request.body = bytes(body)
                return False
            case _:
                time.sleep(self._random.uniform(0, 2 if fault == "delay" else 0.01))
                return False
        return True
