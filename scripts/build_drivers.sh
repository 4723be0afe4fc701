#!/usr/bin/env bash
# Builds the client programs of tests/drivers into build/drivers. Debian 12's Go and Rust are too old
# for the drivers, so `go` 1.24 and `cargo` 1.85, or newer ones, must be on the PATH.
source "$(dirname "$0")/common.sh"

for tool in go cargo; do
  command -v $tool >/dev/null || { echo "error: $tool is not installed" >&2 && exit 1; }
done
install_packages maven openjdk-17-jdk-headless python3-venv
output_directory=$PWD/build/drivers
go -C tests/drivers/go build -o "$output_directory/go-client" .
cargo build --quiet --locked --manifest-path tests/drivers/rust/Cargo.toml \
  --target-dir "$output_directory/rust"
mvn --quiet --batch-mode --file tests/drivers/java/pom.xml dependency:copy-dependencies \
  "-DoutputDirectory=$output_directory/java"
# cassandra-driver and scylla-driver have the same module name, so each needs its own environment.
/usr/bin/python3 -m venv "$output_directory/python"
"$output_directory/python/bin/pip" install --quiet --requirement examples/feast/requirements.txt
