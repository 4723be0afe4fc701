#!/usr/bin/env bash
# Builds widecore, starts a three-node cluster on this machine, runs a short feature-lookup job
# with every answer checked, and stops the cluster.
# usage: scripts/demo.sh [ADDRESS_PREFIX]     (default: 127.0.0.)
source "$(dirname "$0")/common.sh"

address_prefix=${1:-127.0.0.}
widecore=build/release/bin/widecore
if (($(nproc) >= 12)); then
  cores_per_node=2 rate=60000
elif (($(nproc) >= 6)); then
  cores_per_node=1 rate=30000
else
  cores_per_node=1 rate=3000
fi

scripts/build.sh
cluster_directory=$(mktemp -d build/demo-cluster.XXXXXX)
remove_cluster() {
  $widecore cluster stop --directory "$cluster_directory" || true
  rm -rf "$cluster_directory"
}
trap remove_cluster EXIT

$widecore cluster start --directory "$cluster_directory" --nodes 3 \
  --cores-per-node $cores_per_node --memory-per-core 768M --address-prefix "$address_prefix"
$widecore bench bid-lookup-cached \
  --hosts "${address_prefix}1,${address_prefix}2,${address_prefix}3" \
  --users 50000 --rate $rate --duration 10
if (($(nproc) < 4)); then
  echo "The nodes and the load generator shared $(nproc) CPUs, so the latency target may show FAIL."
fi
$widecore admin --host "${address_prefix}1" status
