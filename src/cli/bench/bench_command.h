#pragma once

#include <CLI/CLI.hpp>

namespace widecore::cli {

// Adds `widecore bench`. It sets `exit_code` to 1 after a wrong answer or a failed set-up; a missed
// latency budget is a result and not an error.
void add_bench_command(CLI::App& app, int& exit_code);

}  // namespace widecore::cli
