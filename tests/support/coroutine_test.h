#pragma once

#include <gtest/gtest.h>

#include "base/result.h"
#include "runtime/simulation.h"

// Coroutines in GoogleTest:
//
//   TEST(FileTest, ReadsWhatWasWritten) {
//     run_in_simulation([]() -> Task<> {
//       CO_ASSERT_OK(co_await replace_file("/name", "contents"));
//       CO_ASSERT_OK_AND_ASSIGN(ByteBuffer contents, co_await read_whole_file("/name"));
//       EXPECT_EQ(contents.view(), "contents");
//     });
//   }
//
// EXPECT_ macros work in a coroutine; ASSERT_ macros do not. Tests of crashes or of several
// machines use Simulation::run_task() directly.
namespace widecore {

// Runs `function` on core 0 of a new simulated machine.
template <typename Function>
auto run_in_simulation(Function function, MachineOptions options = {}, uint64_t seed = 1) {
  Simulation simulation(seed);
  return simulation.run_task(simulation.add_machine(std::move(options)), std::move(function));
}

template <typename T>
testing::AssertionResult is_ok(const Result<T>& result) {
  if (result) return testing::AssertionSuccess();
  return testing::AssertionFailure() << result.error().message;
}

// Returns nothing for a success.
template <typename T>
std::optional<ErrorCode> get_error_code(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

}  // namespace widecore

// NOLINTBEGIN(bugprone-macro-parentheses)
#define EXPECT_OK(...) EXPECT_TRUE(::widecore::is_ok(__VA_ARGS__))
#define ASSERT_OK(...) ASSERT_TRUE(::widecore::is_ok(__VA_ARGS__))

// On failure these end the enclosing Task<void>.
#define CO_ASSERT_TRUE(...)                                        \
  do {                                                             \
    const ::testing::AssertionResult co_assertion(__VA_ARGS__);    \
    if (!co_assertion) {                                           \
      ADD_FAILURE() << #__VA_ARGS__ " " << co_assertion.message(); \
      co_return;                                                   \
    }                                                              \
  } while (false)
#define CO_ASSERT_OK(...) CO_ASSERT_TRUE(::widecore::is_ok(__VA_ARGS__))
#define WIDECORE_CO_ASSERT_AND_ASSIGN(result, target, ...) \
  auto result = (__VA_ARGS__);                             \
  CO_ASSERT_OK(result);                                    \
  target = std::move(*result)
#define CO_ASSERT_OK_AND_ASSIGN(target, ...) \
  WIDECORE_CO_ASSERT_AND_ASSIGN(WIDECORE_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
// NOLINTEND(bugprone-macro-parentheses)
