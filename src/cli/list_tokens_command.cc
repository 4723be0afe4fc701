#include "cli/commands.h"
#include "runtime/file.h"
#include "server/data_directory.h"
#include "storage/store.h"

namespace widecore::cli {
namespace {

Task<Result<>> print_stored_tokens(std::string data_directory) {
  CO_RETURN_IF_ERROR(co_await lock_directory(data_directory));
  CO_ASSIGN_OR_RETURN(const server::ShardingLayout layout,
                      co_await server::read_sharding_layout(data_directory));
  for (CoreId core = 0; core < layout.core_count; ++core) {
    CO_ASSIGN_OR_RETURN(
        const std::vector<Token> tokens,
        co_await storage::list_stored_tokens(server::get_store_directory(data_directory, core)));
    for (const Token token : tokens) fmt::print("{} {}\n", core, token);
  }
  co_return Result<>();
}

}  // namespace

void add_list_tokens_command(CLI::App& app, int& exit_code) {
  auto data_directory = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand(
      "list-tokens", "Print 'CORE TOKEN' for each token in the files of a stopped node");
  command->add_option("--data-directory", *data_directory)->required();
  command->callback([data_directory, &exit_code] {
    exit_code = run_command([&] { return print_stored_tokens(*data_directory); });
  });
}

}  // namespace widecore::cli
