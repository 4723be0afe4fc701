"""An in-memory S3 server whose answers a test can replace. It checks no signature."""

import base64
import hashlib
import socketserver
import threading
import urllib.parse
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler
from pathlib import Path

from harness.certificates import write_secret
from harness.cluster import ADDRESS_PREFIX, reserve_slot

LOCATION = "s3://backups"


def make_crc32c_table() -> list[int]:
    table = list(range(256))
    for _ in range(8):
        table = [value >> 1 ^ (0x82F63B78 if value & 1 else 0) for value in table]
    return table


CRC32C_TABLE = make_crc32c_table()


def compute_crc32c(data: bytes) -> bytes:
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum = checksum >> 8 ^ CRC32C_TABLE[(checksum ^ byte) & 0xFF]
    return (checksum ^ 0xFFFFFFFF).to_bytes(4)


DIGEST_FUNCTIONS: dict[str, Callable[[bytes], bytes]] = {
    "Content-MD5": lambda data: hashlib.md5(data).digest(),
    "x-amz-checksum-crc32c": compute_crc32c,
}


def format_listing(names: list[str], suffix: str = "<IsTruncated>false</IsTruncated>") -> bytes:
    entries = "".join(
        f"<CommonPrefixes><Prefix>{name}/</Prefix></CommonPrefixes>" for name in names
    )
    return f"<ListBucketResult>{entries}{suffix}</ListBucketResult>".encode()


class S3Request(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: "S3Mock"

    def log_message(self, *_: object) -> None:
        pass

    def handle(self) -> None:
        with suppress(ConnectionError):  # The node was killed.
            super().handle()

    def send_body(self, status: int, body: bytes = b"") -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def send_s3_error(self, status: int, code: str) -> None:
        self.send_body(status, f"<Error><Code>{code}</Code></Error>".encode())

    def handle_request(self) -> None:
        url = urllib.parse.urlsplit(self.path)
        self.key, self.is_listing = url.path.split("/", 2)[2], bool(url.query)
        size = int(self.headers.get("Content-Length", 0))
        self.body = self.rfile.read(size)
        if len(self.body) < size or self.server.intercept_request(self):
            return
        objects = self.server.objects
        if self.command == "PUT":
            self._store_object()
        elif self.is_listing:
            prefix = urllib.parse.parse_qs(url.query).get("prefix", [""])[0]
            paths = [key.removeprefix(prefix) for key in list(objects) if key.startswith(prefix)]
            names = {prefix + path.split("/")[0] for path in paths if "/" in path}
            contents = "".join(
                f"<Contents><Key>{key}</Key><Size>{len(content)}</Size></Contents>"
                for key, content in list(objects.items())
                if key.startswith(prefix) and "/" not in key.removeprefix(prefix)
            )
            suffix = f"{contents}<IsTruncated>false</IsTruncated>"
            self.send_body(200, format_listing(sorted(names), suffix))
        elif (content := objects.get(self.key)) is not None:
            self.send_body(200, content)
        else:
            self.send_s3_error(404, "NoSuchKey")

    do_GET = do_PUT = handle_request  # noqa: N815

    def _store_object(self) -> None:
        for header, compute_digest in DIGEST_FUNCTIONS.items():
            digest = self.headers.get(header)
            if digest is not None and base64.b64decode(digest) != compute_digest(self.body):
                self.send_s3_error(400, "BadDigest")
                return
        self.server.objects[self.key] = self.body
        self.send_body(200)


class S3Mock(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 128

    def __init__(self, address: str) -> None:
        super().__init__((address, 0), S3Request)
        self.objects: dict[str, bytes] = {}
        # Returns True if it has answered the request, or has set its close_connection.
        self.intercept_request: Callable[[S3Request], bool] = lambda _: False
        self._endpoint_url = f"http://{address}:{self.server_address[1]}"

    def write_config_file(self, path: Path) -> Path:
        """Writes a file for the setting s3_config_file."""
        credentials = "aws_access_key_id = key\naws_secret_access_key = secret"
        return write_secret(path, f"{credentials}\nendpoint_url = {self._endpoint_url}\n")


@contextmanager
def run_s3_mock() -> Iterator[S3Mock]:
    with reserve_slot() as slot, S3Mock(f"{ADDRESS_PREFIX}{slot}1") as server:
        thread = threading.Thread(target=server.serve_forever)
        thread.start()
        try:
            yield server
        finally:
            server.shutdown()
            thread.join()
