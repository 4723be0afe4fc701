#include "cli/commands.h"

#include <algorithm>

#include "runtime/runtime.h"

namespace widecore::cli {

std::string format_flag_name(std::string name) {
  std::ranges::replace(name, '_', '-');
  return "--" + name;
}

int report_error(const Error& error) {
  std::fflush(stdout);
  fmt::print(stderr, "error: {}\n", error.message);
  return EXIT_FAILURE;
}

int run_command(std::function<Task<Result<>>()> command) {
  const Result<int> exit_code = run_runtime({.idle_poll_duration = 0us}, [&]() -> Task<int> {
    const Result<> result = co_await command();
    co_return result ? EXIT_SUCCESS : report_error(result.error());
  });
  return exit_code ? *exit_code : report_error(exit_code.error());
}

}  // namespace widecore::cli
