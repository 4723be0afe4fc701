#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <functional>
#include <string>

#include "runtime/runtime.h"
#include "support/coroutine_test.h"

namespace widecore {

enum class BackendType { simulation, uring };

// Runs the same test on the simulator and on io_uring, with two cores, so that they stay
// equivalent.
class BackendTest : public testing::TestWithParam<BackendType> {
 protected:
  void SetUp() override {
    if (GetParam() == BackendType::simulation) return;
    // In the working directory, because /tmp may be a filesystem without direct I/O.
    directory = std::filesystem::absolute("runtime_test_XXXXXX");
    ASSERT_NE(mkdtemp(directory.data()), nullptr);
  }

  void TearDown() override {
    if (GetParam() == BackendType::uring) std::filesystem::remove_all(directory);
  }

  void run_test(const std::function<Task<>()>& test) {
    if (GetParam() == BackendType::simulation)
      return run_in_simulation(test, {.core_count = 2, .task_cost = task_cost});
    EXPECT_OK(run_runtime({.core_count = 2}, [&]() -> Task<int> {
      co_await test();
      co_return 0;
    }));
  }

  std::string directory = ".";
  Duration task_cost{};
};

#define INSTANTIATE_FOR_BOTH_BACKENDS(suite)                                         \
  INSTANTIATE_TEST_SUITE_P(                                                          \
      Backends, suite, testing::Values(BackendType::simulation, BackendType::uring), \
      [](const auto& info) { return info.index == 0 ? "Simulation" : "Uring"; })

}  // namespace widecore
