#include "cli/bench/bench_command.h"
#include "cli/commands.h"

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
  CLI11_PARSE(app, argc, argv);
  const CLI::App* command = &app;
  while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
  if (!command->get_subcommands({}).empty()) {
    // CLI11's own check for a missing subcommand would hide the name of an unknown one.
    fmt::print(stderr, "{}", app.help());
    return EXIT_FAILURE;
  }
  return exit_code;
}
