#!/usr/bin/env bash
# Runs one workload on a new standard cluster: 3 nodes x 2 cores on CPUs 0-5, with 8 client threads
# on CPUs 8-15. Prints the result and each node's peak resident memory, then deletes the cluster.
# Usage: scripts/benchmark.sh WORKLOAD [options of widecore bench]
source "$(dirname "$0")/common.sh"

workload=${1:?usage: scripts/benchmark.sh WORKLOAD [options of widecore bench]}
shift
memory_per_core=1G
if [[ $workload == bid-lookup-cached ]]; then memory_per_core=2G; fi
memory_per_core=${WIDECORE_MEMORY_PER_CORE:-$memory_per_core}
prefix=${WIDECORE_ADDRESS_PREFIX:-127.0.1.}
widecore=build/release/bin/widecore
directory=$(mktemp -d /var/tmp/widecore-benchmark.XXXXXX)
trap '"$widecore" cluster stop --directory "$directory" >/dev/null; rm -rf "$directory"' EXIT

"$widecore" cluster start --directory "$directory" --nodes 3 --cores-per-node 2 --cpus 0-5 \
  --memory-per-core "$memory_per_core" --address-prefix "$prefix" >&2
"${WIDECORE_BENCH_BINARY:-$widecore}" bench "$workload" --hosts "${prefix}1" --cpus 8-15 "$@"
for pid_file in "$directory"/node*/pid; do
  awk -v budget="2 x $memory_per_core" \
    '/VmHWM/ { printf "peak resident memory: %d MiB, budget %s\n", $2 / 1024, budget }' \
    "/proc/$(<"$pid_file")/status" >&2
done
