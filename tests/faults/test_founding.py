"""The first start of seeds that have other addresses than those of the loopback network."""

import subprocess
from contextlib import ExitStack
from pathlib import Path

from faults.injection import run_tool
from harness.cluster import BINARY, run_widecore, wait_until

# They exist only in the private network namespace of the test.
ADDRESSES = ["192.0.2.1", "192.0.2.2"]


def test_seeds_found_a_cluster_only_on_command(private_namespaces: None, tmp_path: Path) -> None:
    password_file = tmp_path / "password"
    password_file.write_text("a password for this test\n")
    password_file.chmod(0o600)
    logs = [tmp_path / f"{address}.log" for address in ADDRESSES]
    with ExitStack() as stack:
        for address in ADDRESSES:
            run_tool("ip", "address", "add", f"{address}/32", "dev", "lo")
            stack.callback(run_tool, "ip", "address", "delete", f"{address}/32", "dev", "lo")
        for address, log in zip(ADDRESSES, logs, strict=True):
            settings = {
                "listen-address": address,
                "seeds": ",".join(ADDRESSES),
                "cores": 1,
                "memory-per-core": "128M",
                "idle-poll-us": 0,
                "data-directory": tmp_path / address,
                "runtime-directory": tmp_path / "missing",
                "superuser-password-file": password_file,
                "cluster-secret-file": password_file,
            }
            command = [str(BINARY), "server"]
            command += [f"--{name}={value}" for name, value in settings.items()]
            output = stack.enter_context(log.open("w"))
            stack.callback(stack.enter_context(subprocess.Popen(command, stderr=output)).kill)

        def has_decided() -> bool:
            return "found-cluster" in logs[0].read_text() or "founding" in logs[0].read_text()

        wait_until(has_decided, "the lowest seed has reached the other")
        assert "founding cluster" not in logs[0].read_text()
        flags = [f"--password-file={password_file}", "--allow-plaintext-password"]
        run_widecore("admin", "--host", ADDRESSES[0], "found-cluster", *flags)
        wait_until(lambda: all("serving CQL" in log.read_text() for log in logs), "both serve")
