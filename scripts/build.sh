#!/usr/bin/env bash
# Installs missing build packages and writes the optimized binary to build/release/bin/widecore.
# --profile-guided first trains the compiler on a local cluster, which saves up to 10% of the CPU time
# per request. It is off by default because it builds twice and must run a cluster. Use it for
# production and benchmarks. See journal/read-batching.md.
source "$(dirname "$0")/common.sh"

profile=
if [[ $* == --profile-guided ]]; then
  # A new path changes the compiler's command line, which rebuilds every file.
  profile=$PWD/build/instrumented/$(date +%s).profdata
  scripts/train_profile.sh "$profile"
elif (($# > 0)); then
  echo "usage: scripts/build.sh [--profile-guided]" >&2
  exit 2
fi
install_build_packages
configure_preset release -DWIDECORE_BUILD_TESTS=OFF -DWIDECORE_PROFILE="$profile"
cmake --build build/release --target widecore --parallel "$(nproc)"
echo "Built build/release/bin/widecore"
