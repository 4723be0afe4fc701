#!/usr/bin/env bash
# Builds the client programs of tests/drivers into build/drivers. Debian 12's default Go and Rust are
# too old for the drivers, so it gets newer ones from Debian unless the PATH has them. It installs
# Node.js only if the PATH has none.
source "$(dirname "$0")/common.sh"

# usage: has_minor_version MINIMUM COMMAND...     The command prints a version 1.MINOR.
has_minor_version() {
  [[ $("${@:2}" 2>/dev/null) =~ 1\.([0-9]+) ]] && ((BASH_REMATCH[1] >= $1))
}

if ! has_minor_version 23 go version; then
  unpack_packages build/go bookworm-backports golang-1.23-go golang-1.23-src
  PATH=$PWD/build/go/usr/lib/go-1.23/bin:$PATH
fi
if ! has_minor_version 85 cargo --version; then
  install_packages cargo-web gcc
  PATH=/usr/bin:$PATH
fi
command -v npm >/dev/null || install_packages nodejs npm
install_packages ca-certificates maven openjdk-17-jdk-headless python3-venv
output_directory=$PWD/build/drivers
go -C tests/drivers/go build -o "$output_directory/go-client" .
cargo build --quiet --locked --manifest-path tests/drivers/rust/Cargo.toml \
  --target-dir "$output_directory/rust"
mvn --quiet --batch-mode --file tests/drivers/java/pom.xml dependency:copy-dependencies \
  "-DoutputDirectory=$output_directory/java"
install -D --mode=644 --target-directory "$output_directory/nodejs" tests/drivers/nodejs/package*.json
npm ci --loglevel=error --no-audit --no-fund --ignore-scripts --prefix "$output_directory/nodejs"
# cassandra-driver and scylla-driver have the same module name, so each needs its own environment.
/usr/bin/python3 -m venv "$output_directory/python"
"$output_directory/python/bin/pip" install --quiet --requirement examples/feast/requirements.txt
