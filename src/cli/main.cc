#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <span>

#include "cli/bench/bench_command.h"
#include "cli/commands.h"
#include "runtime/process.h"

namespace {

// CLI11 takes the next argument as a missing value. In `--name=$UNSET --cql-tls=true`, or with a
// space for the first `=`, the second flag would be lost.
void refuse_flags_as_values(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    option->check([](const std::string& value) {
      return value.starts_with("--") ? "expected a value, got the flag " + value : "";
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) refuse_flags_as_values(*subcommand);
}

bool is_flag_with_empty_value(std::string_view argument) {
  return argument.starts_with("--") && argument.find('=') == argument.size() - 1;
}

// Returns only on failure. Executing the link itself would change the process name to "exe".
void execute_program_again(char** argv) {
  std::error_code error;
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe", error);
  if (!error) execv(program.c_str(), argv);
  std::perror("cannot execute the program again");
}

}  // namespace

int main(int argc, char** argv) {
  // Progress lines appear at once also in a pipe or a file.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  CLI::App app("widecore: a replicated, shard-per-core CQL database", "widecore");
  app.set_version_flag("--version", "widecore " WIDECORE_VERSION);
  app.require_subcommand(0, 1);
  int exit_code = EXIT_SUCCESS;
  widecore::cli::add_server_command(app, exit_code);
  widecore::cli::add_cluster_command(app, exit_code);
  widecore::cli::add_admin_command(app, exit_code);
  widecore::cli::add_bench_command(app, exit_code);
  widecore::cli::add_list_tokens_command(app, exit_code);
  widecore::cli::add_migrate_command(app, exit_code);
  refuse_flags_as_values(app);
  const std::span arguments(argv, argc);
  if (const auto flag = std::ranges::find_if(arguments, is_flag_with_empty_value);
      flag != arguments.end()) {
    return app.exit(CLI::ArgumentMismatch(fmt::format("{} has no value", *flag)));
  }
  CLI11_PARSE(app, argc, argv);
  const CLI::App* command = &app;
  while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
  if (!command->get_subcommands({}).empty()) {
    // CLI11's own check for a missing subcommand would hide the name of an unknown one.
    fmt::print(stderr, "{}", app.help());
    return EXIT_FAILURE;
  }
  if (exit_code == widecore::kReexecutionExitStatus) execute_program_again(argv);
  return exit_code;
}
