#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "base/result.h"
#include "runtime/task.h"

// The subcommands of `widecore`. Each runs inside CLI::App::parse() and sets `exit_code`.
namespace widecore::cli {

void add_server_command(CLI::App& app, int& exit_code);
void add_cluster_command(CLI::App& app, int& exit_code);
void add_admin_command(CLI::App& app, int& exit_code);
void add_list_tokens_command(CLI::App& app, int& exit_code);
void add_migrate_command(CLI::App& app, int& exit_code);

// Converts "memory_per_core" to "--memory-per-core".
std::string format_flag_name(std::string name);
// Prints `error` to standard error and returns the exit code of a failure.
int report_error(const Error& error);
// Runs `command` on an unpinned event loop and returns its exit code.
int run_command(std::function<Task<Result<>>()> command);

}  // namespace widecore::cli
