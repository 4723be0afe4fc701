#include "base/assert.h"

#include <execinfo.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>

namespace widecore {

void fail_assertion(const char* file, int line, const char* condition, std::string_view detail) {
  fmt::print(stderr, "{}:{}: assertion failed: {} {}\n", file, line, condition, detail);
  std::array<void*, 64> frames{};
  backtrace_symbols_fd(frames.data(), backtrace(frames.data(), frames.size()), STDERR_FILENO);
  std::abort();
}

}  // namespace widecore
