#!/usr/bin/env bash
# Checks the formatting of every source file and runs the linters.
# usage: scripts/lint.sh [COMMIT]
# With COMMIT, clang-tidy, which takes nearly all the time, checks only the .cc files that differ
# from it, and those of the headers that differ.
source "$(dirname "$0")/common.sh"

# usage: list_tidy_sources [COMMIT]
list_tidy_sources() {
  if (($# == 0)); then
    find src tests examples -name '*.cc'
  else
    { git diff --name-only "$1" && git ls-files --others --exclude-standard; } |
      sed 's/\.h$/.cc/' | sort -u | comm -12 - <(list_tidy_sources | sort)
  fi
}

install_test_packages
# A directory of its own lets this run beside a build.
configure_preset dev -B build/lint
$PYTHON_ENVIRONMENT/bin/python scripts/check_layers.py
$PYTHON_ENVIRONMENT/bin/python tests/simulation/run_planted_bugs.py --check-patterns
find src tests examples \( -name '*.h' -o -name '*.cc' \) -print0 |
  xargs -0 clang-format-19 --dry-run --Werror
$PYTHON_ENVIRONMENT/bin/ruff format --check --quiet
$PYTHON_ENVIRONMENT/bin/ruff check --quiet
$PYTHON_ENVIRONMENT/bin/mypy
$PYTHON_ENVIRONMENT/bin/shellcheck --external-sources --source-path=scripts scripts/*.sh .ci/run \
  tests/install/*.sh packaging/debian/{postinst,prerm}
list_tidy_sources "$@" |
  xargs --no-run-if-empty -n 1 -P "$(nproc)" clang-tidy-19 -p build/lint --quiet --extra-arg=-fno-caret-diagnostics
echo "Formatting and linters passed"
