#!/usr/bin/env bash
# Installs what the tests need, builds, and runs them.
# usage: scripts/test.sh [dev] [sanitize] [integration]     (default: all three)
#   dev, sanitize: the unit and simulation tests in that build
#   integration:   the tests against real node processes of the dev build
source "$(dirname "$0")/common.sh"

run_unit_tests() {
  configure_preset "$1"
  cmake --build "build/$1" --parallel "$(nproc)"
  ctest --test-dir "build/$1" --parallel "$(nproc)" --output-on-failure --no-tests=error --progress
}

run_integration_tests() {
  configure_preset dev
  cmake --build build/dev --target widecore --parallel "$(nproc)"
  # Each worker runs one cluster of six cores at a time.
  local worker_count=$(($(nproc) / 6))
  $PYTHON_ENVIRONMENT/bin/pytest --numprocesses $((worker_count > 8 ? 8 : worker_count)) \
    --dist loadfile
}

(($# > 0)) || set -- dev sanitize integration
install_test_packages
for suite in "$@"; do
  case $suite in
    dev | sanitize) run_unit_tests "$suite" ;;
    integration) run_integration_tests ;;
    *)
      echo "error: unknown suite '$suite'; expected dev, sanitize or integration" >&2
      exit 2
      ;;
  esac
done
