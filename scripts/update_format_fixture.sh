#!/usr/bin/env bash
# Archives a small data directory in today's formats, which tests/faults/test_formats.py then reads.
# usage: scripts/update_format_fixture.sh [NAME]     (default: version9c)
# Once a format has been released, keep its archive and choose a new NAME.
source "$(dirname "$0")/common.sh"

if [[ -z ${WIDECORE_BINARY:-} ]]; then
  install_test_packages
  configure_preset dev
  cmake --build build/dev --target widecore --parallel "$(nproc)"
fi
PYTHONPATH=tests unshare --map-root-user --net $PYTHON_ENVIRONMENT/bin/python -m faults.test_formats \
  "tests/faults/fixtures/${1:-version9c}.tar.xz" >/dev/null
