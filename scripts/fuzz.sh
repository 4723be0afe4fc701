#!/usr/bin/env bash
# Runs the fuzzers of tests/fuzz with sanitizers, all at once.
# usage: scripts/fuzz.sh [SECONDS]
# By default each runs a fixed number of inputs from a fixed seed. With SECONDS, each searches for
# that long from a random seed. The corpus, the logs and failing inputs stay in build/fuzz.
source "$(dirname "$0")/common.sh"

declare -A run_counts=([frame]=200000 [statement]=200000 [log]=1000 [sstable]=3000 [internode]=10000)

# usage: run_fuzzer NAME [SECONDS]
run_fuzzer() {
  local corpus=build/fuzz/corpus/$1 options=(-seed=1 "-runs=${run_counts[$1]}")
  # The simulator never frees a process, so a long search restarts the fuzzer regularly.
  [[ -z ${2:-} ]] || options=(-fork=1 -ignore_ooms=1 -ignore_timeouts=0 "-max_total_time=$2")
  mkdir -p "$corpus"
  [[ $1 != statement ]] || split --lines=1 tests/fuzz/statement_seeds.cql "$corpus/seed-"
  if ! WIDECORE_FUZZ_CORPUS=$corpus ASAN_OPTIONS=detect_leaks=0 "build/fuzz/bin/$1_fuzzer" \
    "${options[@]}" -detect_leaks=0 -max_len=2048 -len_control=0 -timeout=60 -rss_limit_mb=4096 "-artifact_prefix=build/fuzz/$1-" \
    "$corpus" 2>"build/fuzz/$1.log"; then
    tail -n 60 "build/fuzz/$1.log" >&2
    return 1
  fi
  echo "$1: $(grep '^#[0-9]' "build/fuzz/$1.log" | tail -n 1)"
}

install_test_packages
configure_preset fuzz
names=("${!run_counts[@]}")
cmake --build build/fuzz --target "${names[@]/%/_fuzzer}" --parallel "$(nproc)"
process_ids=()
for name in "${names[@]}"; do
  run_fuzzer "$name" "$@" &
  process_ids+=($!)
done
exit_status=0
for process_id in "${process_ids[@]}"; do wait "$process_id" || exit_status=1; done
exit $exit_status
