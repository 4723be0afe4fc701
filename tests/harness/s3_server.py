"""SeaweedFS as an S3 server on loopback addresses. It checks the signatures of requests."""

import json
import shutil
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest

from harness.certificates import write_secret
from harness.cluster import ADDRESS_PREFIX, REPOSITORY_ROOT, reserve_slot, wait_until

WEED = REPOSITORY_ROOT / "build/seaweedfs/bin/weed"
FIRST_PORT = 11000
BUCKET = "backups"
ACCESS_KEY_ID = "test_key"
SECRET_ACCESS_KEY = "test/secret+key"


@dataclass(frozen=True)
class S3Server:
    address: str
    port: int
    process: subprocess.Popen[bytes]

    def write_config_file(self, path: Path, secret_access_key: str = SECRET_ACCESS_KEY) -> Path:
        """Writes a file for the setting s3_config_file."""
        return write_secret(
            path,
            f"[default]\naws_access_key_id = {ACCESS_KEY_ID}\n"
            f"aws_secret_access_key = {secret_access_key}\n"
            f"endpoint_url = http://{self.address}:{self.port}\n",
        )

    def is_listening(self) -> bool:
        assert self.process.poll() is None, "SeaweedFS has exited"
        with socket.socket() as connection:
            return connection.connect_ex((self.address, self.port)) == 0


@contextmanager
def run_s3_server(directory: Path) -> Iterator[S3Server]:
    """Yields a server with the empty bucket BUCKET."""
    if not WEED.exists():
        pytest.skip(f"{WEED} is missing; scripts/test.sh installs it if micromamba is available")
    (directory / "data").mkdir()
    credentials = [{"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}]
    identity = {"name": "test", "credentials": credentials, "actions": ["Read", "Write", "List"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    with reserve_slot() as slot, (directory / "weed.log").open("w") as log:
        address = f"{ADDRESS_PREFIX}{slot}1"
        # It names Unix sockets after its ports, so concurrent servers need different ones.
        ports = range(FIRST_PORT + 4 * slot, FIRST_PORT + 4 * slot + 4)
        port, master_port, filer_port, volume_port = ports
        flags = [f"-ip={address}", f"-ip.bind={address}", "-dir=data", "-master.peers=none"]
        flags += ["-master.volumeSizeLimitMB=1024", "-volume.max=100", "-volume.minFreeSpace=0"]
        flags += ["-s3", "-s3.config=s3.json", f"-s3.port={port}", "-s3.port.iceberg=0"]
        flags += [f"-master.port={master_port}", f"-filer.port={filer_port}"]
        flags += [f"-volume.port={volume_port}"]
        flags += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
        with subprocess.Popen([WEED, "server", *flags], cwd=directory, stderr=log) as process:
            try:
                server = S3Server(address, port, process)
                wait_until(server.is_listening, "SeaweedFS listens")
                subprocess.run(
                    [
                        WEED,
                        "shell",
                        f"-master={address}:{master_port}",
                        f"-filer={address}:{filer_port}",
                    ],
                    input=f"s3.bucket.create -name {BUCKET}\n".encode(),
                    cwd=directory,
                    stdout=log,
                    stderr=log,
                    check=True,
                )
                yield server
            finally:
                process.kill()
    shutil.rmtree(directory / "data")
