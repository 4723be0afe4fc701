#!/usr/bin/env bash
# Installs missing build packages and writes the optimized binary to build/release/bin/widecore.
# The compiler is guided by cmake/release.profdata. --profile-guided records a new profile on a local
# cluster and uses that instead, which suits a source tree whose hot paths have changed.
source "$(dirname "$0")/common.sh"

profile_option=()
if [[ $* == --profile-guided ]]; then
  scripts/train_profile.sh build/local.profdata
  profile_option=(-DWIDECORE_PROFILE="$PWD/build/local.profdata")
elif (($# > 0)); then
  echo "usage: scripts/build.sh [--profile-guided]" >&2
  exit 2
fi
install_build_packages
configure_preset release -DWIDECORE_BUILD_TESTS=OFF "${profile_option[@]}"
cmake --build build/release --target widecore --parallel "$(nproc)"
echo "Built build/release/bin/widecore"
