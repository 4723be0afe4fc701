#!/usr/bin/env bash
# Runs one workload on a new cluster. Prints the result and the nodes' peak resident memory, then
# deletes the cluster.
# Usage: scripts/benchmark.sh [--fleet] WORKLOAD [options of widecore bench]
#   default: 3 nodes x 2 cores, and 8 client threads with one connection to each core
#   --fleet: 12 nodes x 1 core, and 10 client threads with 130 connections to each core in total
# These variables override a default: WIDECORE_NODES, WIDECORE_CORES_PER_NODE,
# WIDECORE_MEMORY_PER_CORE, WIDECORE_ADDRESS_PREFIX, WIDECORE_BINARY (the server, which may be of
# another version) and WIDECORE_BENCH_BINARY.
source "$(dirname "$0")/common.sh"

node_count=3 cores_per_node=2 memory_mib=1024 thread_count=8 connection_count=1
if [[ ${1:-} == --fleet ]]; then
  node_count=12 cores_per_node=1 memory_mib=512 thread_count=10 connection_count=13
  shift
fi
workload=${1:?usage: scripts/benchmark.sh [--fleet] WORKLOAD [options of widecore bench]}
shift
if [[ $workload == bid-lookup-cached ]]; then memory_mib=$((2 * memory_mib)); fi
node_count=${WIDECORE_NODES:-$node_count}
cores_per_node=${WIDECORE_CORES_PER_NODE:-$cores_per_node}
memory_per_core=${WIDECORE_MEMORY_PER_CORE:-${memory_mib}M}
prefix=${WIDECORE_ADDRESS_PREFIX:-127.0.1.}
server=${WIDECORE_BINARY:-build/release/bin/widecore}
core_count=$((node_count * cores_per_node))
directory=$(mktemp -d /var/tmp/widecore-benchmark.XXXXXX)
trap '"$server" cluster stop --directory "$directory" >/dev/null; rm -rf "$directory"' EXIT

"$server" cluster start --directory "$directory" --nodes "$node_count" \
  --cores-per-node "$cores_per_node" --cpus "0-$((core_count - 1))" \
  --memory-per-core "$memory_per_core" --address-prefix "$prefix" >&2
first_client_cpu=$(((core_count + 7) / 8 * 8))
last_client_cpu=$((first_client_cpu + thread_count - 1))
"${WIDECORE_BENCH_BINARY:-build/release/bin/widecore}" bench "$workload" --hosts "${prefix}1" \
  --cpus "$first_client_cpu-$last_client_cpu" --connections "$connection_count" "$@"
for pid_file in "$directory"/node*/pid; do cat "/proc/$(<"$pid_file")/status"; done |
  awk -v budget="$cores_per_node x $memory_per_core" '
    /VmHWM/ && $2 > peak { peak = $2 }
    END { printf "peak resident memory of a node: %d MiB, budget %s\n", peak / 1024, budget }' >&2
