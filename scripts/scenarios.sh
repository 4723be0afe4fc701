#!/usr/bin/env bash
# Measures failure scenarios with the release build. Run it as root; --help lists the options.
# Usage: scripts/scenarios.sh [OPTIONS] SCENARIO...
source "$(dirname "$0")/common.sh"

install_test_packages
WIDECORE_BINARY=${WIDECORE_BINARY:-$PWD/build/release/bin/widecore} PYTHONPATH=tests \
  exec $PYTHON_ENVIRONMENT/bin/python -m scenarios "$@"
