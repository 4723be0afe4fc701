#pragma once

#include <algorithm>
#include <functional>

#include "base/bytes.h"
#include "runtime/cross_core.h"
#include "runtime/synchronization.h"

namespace widecore::backup {

// Runs reads concurrently: enough to hide the round trips between datacenters, and fewer if their
// results are large. It learns that size while it raises the concurrency. Ownership: one core.
class MemoryBoundedLoop {
 public:
  // Each read reports the size of its result.
  void record_size(size_t size) { max_size_ = std::max(max_size_, size); }

  // Runs the results of `make_task` until it returns none, or a task fails.
  Task<Result<>> run_tasks(std::function<std::optional<Task<Result<>>>()> make_task) {
    Result<> status;
    size_t running_count = 0;
    ConditionVariable has_task_ended;
    const auto run_task = [&](Task<Result<>> task) -> Task<> {
      const MonotonicTime start_time = get_monotonic_time();
      Result<> result = co_await std::move(task);
      min_duration_ = std::min(min_duration_, get_monotonic_time() - start_time);
      if (status) status = std::move(result);
      --running_count;
      ++finished_count_;
      has_task_ended.notify_all();
    };
    WaitGroup tasks;
    while (status) {
      std::optional<Task<Result<>>> task = make_task();
      if (!task) break;
      ++running_count;
      tasks.spawn(run_task(std::move(*task)));
      while (running_count >= get_concurrency()) co_await has_task_ended.wait();
      co_await yield_if_needed();
    }
    co_await tasks.wait();
    co_return status;
  }

 private:
  static constexpr size_t kMaxBytes = 4_MiB;
  static constexpr size_t kMaxConcurrency = 256;
  // The replicas queue these reads with those of clients. So the concurrency exceeds this number
  // only while a round trip takes one kMinReadInterval for each read.
  static constexpr size_t kConcurrencyPerCore = 32;
  static constexpr Duration kMinReadInterval = 250us;

  size_t get_concurrency() const {
    const size_t latency_limit =
        std::max<size_t>(kConcurrencyPerCore * get_core_count(), min_duration_ / kMinReadInterval);
    return std::clamp<size_t>(kMaxBytes / max_size_, 1,
                              std::min({1 + 3 * finished_count_, latency_limit, kMaxConcurrency}));
  }

  size_t max_size_ = 1;
  size_t finished_count_ = 0;
  Duration min_duration_ = Duration::max();
};

}  // namespace widecore::backup
