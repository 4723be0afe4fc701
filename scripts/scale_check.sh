#!/usr/bin/env bash
# Runs the scale check of docs/internals/scale.md with all nodes on this machine.
# It takes four minutes.
# usage: scripts/scale_check.sh SIZE DIRECTORY    (11 to 250 nodes, and a new directory)
source "$(dirname "$0")/common.sh"

node_count=$1
directory=$2
addresses=$(seq --separator , --format "${WIDECORE_ADDRESS_PREFIX:-127.0.0.}%g" "$node_count")
mapfile -t cpus < <(python3 -c 'import os; print(*os.sched_getaffinity(0), sep="\n")')

# usage: run_phase PHASE SIZE [OPTION...]
run_phase() {
  for ((index = 0; index < $2; index++)); do
    "$PYTHON_ENVIRONMENT/bin/python" tests/scale/node.py "$1" "${@:3}" --index $index \
      --binary "${WIDECORE_BINARY:-build/release/bin/widecore}" --addresses "$addresses" \
      --directory "$directory/node$index" --output-directory "$directory" \
      --password-file "$directory/password" --client-indexes 3 --rate 2000 \
      --server-flag=--idle-poll-us=0 --server-flag=--memory-per-core=128M \
      --server-flag=--cpus="${cpus[index % ${#cpus[@]}]}" &
  done
  wait
}

umask 077
mkdir "$directory"
od --address-radix=n --format=x8 --read-bytes=16 /dev/urandom | tr -d ' ' >"$directory/password"
trap 'run_phase stop "$node_count"' EXIT
run_phase form "$node_count"
run_phase load 1
run_phase disturb "$node_count" --start-time $(($(date +%s) + 20))
python3 tests/scale/report.py "$directory"
