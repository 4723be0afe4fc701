#!/usr/bin/env bash
# Builds an instrumented binary, runs varied workloads on a local cluster, and writes the compiler's
# profile to OUTPUT_FILE. It needs 4 GB of memory and 8 GB of disk space. Run it without an argument
# before a release: a function that has changed since is compiled without a profile.
# Usage: scripts/train_profile.sh [OUTPUT_FILE]
source "$(dirname "$0")/common.sh"

output_file=${1:-cmake/release.profdata}
install_packages "${BUILD_PACKAGES[@]}" libclang-rt-19-dev
configure_preset instrumented
cmake --build build/instrumented --target widecore --parallel "$(nproc)"

widecore=build/instrumented/bin/widecore
prefix=${WIDECORE_ADDRESS_PREFIX:-127.0.2.}
cores_per_node=$(($(nproc) >= 8 ? 2 : 1))
directory=$(mktemp -d "$PWD/build/training.XXXXXX")
trap '$widecore cluster stop --directory "$directory/cluster" >/dev/null || true; rm -rf "$directory"' EXIT
export LLVM_PROFILE_FILE=$directory/%p.profraw

run_workload() {
  $widecore bench "$@" --hosts "${prefix}1" --threads 2 --concurrency 256 --warmup 0 --duration 3 \
    --runs 1 >/dev/null
}

$widecore cluster start --directory "$directory/cluster" --nodes 3 --address-prefix "$prefix" \
  --cores-per-node $cores_per_node --memory-per-core $((384 / cores_per_node))M
run_workload bid-lookup-cached --users 20000
run_workload bid-lookup-cached --users 10000 --key-type text --overwrite --value-columns 4
run_workload bid-lookup --users 20000 --key-type uuid --deleted-fraction 0.1 \
  --expiring-fraction 0.1 --ttl 1 --stock-routing --connections 16
run_workload bid-lookup --users 50 --features 50 --versions 100
run_workload bid-ranking --users 20000 --candidates 20000
run_workload ingest
$widecore admin --host "${prefix}1" repair
# The main job: the data exceeds the cache, and most requests arrive alone.
$widecore bench bid-lookup --users 200000 --hosts "${prefix}1" --threads 2 --connections 32 \
  --rate 40000 --warmup 0 --duration 30 --runs 1 >/dev/null
$widecore cluster stop --directory "$directory/cluster"
llvm-profdata-19 merge --sparse --output "$output_file" "$directory"/*.profraw
