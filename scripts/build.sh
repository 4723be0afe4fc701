#!/usr/bin/env bash
# Installs missing build packages and writes the optimized binary to build/release/bin/widecore.
source "$(dirname "$0")/common.sh"

install_build_packages
configure_preset release -DWIDECORE_BUILD_TESTS=OFF
cmake --build build/release --target widecore --parallel "$(nproc)"
echo "Built build/release/bin/widecore"
