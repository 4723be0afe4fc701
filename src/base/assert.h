#pragma once

#include <fmt/core.h>

#include <string_view>

namespace widecore {

// Prints the violated condition and a backtrace to standard error, then aborts.
[[noreturn]] void fail_assertion(const char* file, int line, const char* condition,
                                 std::string_view detail = {});

}  // namespace widecore

// Checks an invariant in every build. Optional arguments are a format string and its values.
#define WIDECORE_ASSERT(condition, ...)                                                \
  do {                                                                                 \
    if (!(condition)) [[unlikely]] {                                                   \
      ::widecore::fail_assertion(__FILE__, __LINE__,                                   \
                                 #condition __VA_OPT__(, ::fmt::format(__VA_ARGS__))); \
    }                                                                                  \
  } while (false)
