#!/usr/bin/env bash
# Fuzzes the frame decoder and the CQL parser, compiler and executor, with sanitizers.
# usage: scripts/fuzz.sh [RUN_COUNT]     (default: 200000 inputs for each fuzzer)
# The corpus stays in build/fuzz/corpus, and a failing input is written to build/fuzz.
source "$(dirname "$0")/common.sh"

install_test_packages
configure_preset fuzz
cmake --build build/fuzz --target frame_fuzzer statement_fuzzer --parallel "$(nproc)"
mkdir -p build/fuzz/corpus/{frame,statement}
split --lines=1 tests/fuzz/statement_seeds.cql build/fuzz/corpus/statement/seed-
for name in frame statement; do
  # The simulator does not free a running process.
  ASAN_OPTIONS=detect_leaks=0 "build/fuzz/bin/${name}_fuzzer" "-runs=${1:-200000}" -max_len=2048 \
    -timeout=10 -verbosity=0 -print_final_stats=1 -artifact_prefix=build/fuzz/ \
    "build/fuzz/corpus/$name"
done
