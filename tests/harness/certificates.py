"""TLS certificates and secret files for test clusters."""

import subprocess
from pathlib import Path


def write_secret(path: Path, text: str) -> Path:
    path.touch(mode=0o600)
    path.write_text(text + "\r\n")
    return path


def create_certificate(directory: Path, name: str, *options: object) -> None:
    key_options = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc"]
    output_options = ["-keyout", f"{name}.key", "-out", f"{name}.pem", "-subj", f"/CN={name}"]
    command = ["openssl", "req", "-x509", *key_options, *output_options, *map(str, options)]
    subprocess.run(command, cwd=directory, check=True, capture_output=True)


def create_node_certificate(directory: Path, addresses: list[str], authority: str = "ca") -> None:
    names = ",".join(f"IP:{address}" for address in addresses)
    signing_options = ["-CA", f"{authority}.pem", "-CAkey", f"{authority}.key"]
    create_certificate(directory, "node", *signing_options, "-addext", f"subjectAltName={names}")
