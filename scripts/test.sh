#!/usr/bin/env bash
# Installs what the tests need, builds, and runs them.
# usage: scripts/test.sh [dev] [sanitize] [integration] [differential] [faults] [drivers]
# The default is all but drivers.
#   dev, sanitize: the unit and simulation tests in that build
#   integration:   the tests against real node processes of the dev build
#   differential:  Apache Cassandra's recorded answers; with WIDECORE_DIFFERENTIAL_SEEDS=N also N
#                  thousand random statements on both systems, for which it downloads Cassandra
#   faults:        the same under load, with process, network and disk faults
#   drivers:       the Python, Go, Rust and Java drivers and Feast; see scripts/build_drivers.sh
source "$(dirname "$0")/common.sh"

run_unit_tests() {
  configure_preset "$1"
  cmake --build "build/$1" --parallel "$(nproc)"
  ctest --test-dir "build/$1" --parallel "$(nproc)" --output-on-failure --no-tests=error --progress
}

# Debian has no S3 server. Without this one, the tests of backups to S3 are skipped.
install_s3_server() {
  [[ ! -x build/seaweedfs/bin/weed ]] && command -v micromamba >/dev/null || return 0
  micromamba create --quiet --yes --prefix "$PWD/build/seaweedfs" --channel conda-forge seaweedfs=4.18
}

run_process_tests() {
  [[ $1 != integration ]] || install_s3_server
  [[ $1 != integration ]] || unpack_packages build/prometheus bookworm prometheus
  configure_preset dev
  cmake --build build/dev --target widecore bidder_example --parallel "$(nproc)"
  # Each worker runs one cluster at a time, which is idle for most of it.
  local worker_count=$(($(nproc) / 4))
  local pytest=("$PYTHON_ENVIRONMENT/bin/pytest")
  # Fault tests create their own network and mount namespaces.
  [[ $1 != faults || $EUID == 0 ]] || pytest=(unshare --map-root-user "${pytest[@]}")
  "${pytest[@]}" --numprocesses $((worker_count > 8 ? 8 : worker_count)) --dist loadfile "tests/$1"
}

(($# > 0)) || set -- dev sanitize integration differential faults
install_test_packages
for suite in "$@"; do
  case $suite in
    dev | sanitize) run_unit_tests "$suite" ;;
    integration | differential | faults) run_process_tests "$suite" ;;
    drivers)
      scripts/build_drivers.sh
      run_process_tests drivers
      ;;
    *)
      echo "error: unknown suite '$suite'; see the usage at the top of $0" >&2
      exit 2
      ;;
  esac
done
