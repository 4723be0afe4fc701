#!/usr/bin/env bash
# Builds the Debian packages widecore and libwidecore-client-dev into build/packages.
# Usage: scripts/package.sh [--profile-guided]
source "$(dirname "$0")/common.sh"

install_packages dpkg-dev file
scripts/build.sh "$@"
cpack --config build/release/CPackConfig.cmake -B build/packages
