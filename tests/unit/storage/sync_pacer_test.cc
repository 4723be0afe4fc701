#include <cmath>
#include <deque>

#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

constexpr Duration kInterval = StoreOptions().min_sync_interval;

class SyncPacerTest : public StoreFixture, public WriteListener {
 protected:
  void SetUp() override {
    options_.memory_bytes = 64_MiB;
    options_.log_alignment = 4_KiB;
    ASSERT_OK(reopen_store());
  }

  void on_write_durable(uint64_t /*tag*/, const LogRecord& /*record*/) override {
    max_latency_ = std::max(max_latency_, get_monotonic_time() - submission_times_.front());
    submission_times_.pop_front();
    write_completion_.notify_all();
  }

  LogSequence submit_row() {
    const std::string key = std::to_string(write_count_++);
    submission_times_.push_back(get_monotonic_time());
    return store_->submit_write({make_key(key), row_}, {}, this).value();
  }

  // Poisson arrivals.
  Task<> write_steadily(double rate, Duration duration) {
    const MonotonicTime end_time = get_monotonic_time() + duration;
    for (MonotonicTime time = get_monotonic_time(); time < end_time;) {
      const double uniform = (get_random().draw_below(1'000'000) + 1) / 1e6;
      time += std::chrono::duration_cast<Duration>(-std::log(uniform) / rate * 1s);
      co_await sleep_until(time);
      const LogSequence sequence = submit_row();
      if (do_peers_sync_at_once_) store_->record_acknowledgement(sequence);
    }
  }

  // Returns the number of writes of a client that keeps `concurrency` in flight for two seconds.
  size_t count_closed_loop_writes(size_t concurrency) {
    const size_t initial_count = write_count_;
    run_task([&]() -> Task<> {
      for (const MonotonicTime end = get_monotonic_time() + 2s; get_monotonic_time() < end;) {
        while (submission_times_.size() < concurrency) submit_row();
        co_await write_completion_.wait();
        co_await sleep_for(200us);
      }
      co_await store_->wait_for_accepted_writes();
    });
    return write_count_ - initial_count;
  }

  const ByteBuffer row_ = encode_row(0, 0);
  bool do_peers_sync_at_once_ = false;
  size_t write_count_ = 0;
  std::deque<MonotonicTime> submission_times_;
  Duration max_latency_{};
  ConditionVariable write_completion_;
};

TEST_F(SyncPacerTest, SteadyWritesShareSyncsAtEveryRate) {
  for (const auto [rate, interval] : {std::pair(1172, kInterval), {12'000, kInterval / 2}}) {
    run_task([&] { return write_steadily(rate, 1s); });
    const uint64_t initial_count = get_statistics().log_sync_count;
    max_latency_ = {};
    run_task([&] { return write_steadily(rate, 2s); });
    EXPECT_LE(get_statistics().log_sync_count - initial_count, 1.1 * (2s / interval)) << rate;
    EXPECT_LT(max_latency_, interval + 3ms) << rate;
  }
}

TEST_F(SyncPacerTest, ClosedLoopClientKeepsItsRate) {
  for (const size_t concurrency : {1, 8, 100}) {
    options_.min_sync_interval = 0us;
    ASSERT_OK(reopen_store());
    const size_t unpaced_count = count_closed_loop_writes(concurrency);
    options_.min_sync_interval = StoreOptions().min_sync_interval;
    ASSERT_OK(reopen_store());
    run_task([&] { return write_steadily(1172, 1s); });
    EXPECT_GT(count_closed_loop_writes(concurrency), 0.9 * unpaced_count) << concurrency;
  }
}

TEST_F(SyncPacerTest, ReplicaDoesNotPaceAlone) {
  run_task([&] { return write_steadily(3000, 1s); });
  const uint64_t initial_count = get_statistics().log_sync_count;
  do_peers_sync_at_once_ = true;
  run_task([&] { return write_steadily(3000, 1s); });
  EXPECT_GT(get_statistics().log_sync_count - initial_count, 5 * (1s / kInterval));
}

TEST_F(SyncPacerTest, WaitingReadEndsTheDeferral) {
  options_.min_sync_interval = 100ms;
  ASSERT_OK(reopen_store());
  run_task([&]() -> Task<> {
    co_await write_steadily(200, 15s);
    for (int count = 0; count < 10; ++count) {
      co_await write_steadily(200, 230ms);
      const LogSequence sequence = submit_row();
      const MonotonicTime start_time = get_monotonic_time();
      co_await store_->wait_until_durable(sequence);
      EXPECT_LT(get_monotonic_time() - start_time, 5ms);
    }
  });
  EXPECT_GT(max_latency_, 50ms);
}

}  // namespace
}  // namespace widecore::storage
