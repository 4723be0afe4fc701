#include "support/freed_bytes.h"
#include "unit/storage/lsm/lsm_test_support.h"

// Merges on a disk whose latency misses the scheduler's target, so that its budget is the minimum.
namespace widecore::storage {
namespace {

constexpr int kUserCount = 6000;
constexpr int kRowsPerUser = 40;
constexpr const char* kDiskReads = "widecore_sstable_disk_reads_total";

bool is_preferred(const OwnedKey& key) { return key.token > kMaxToken / 3; }

class MergePacingTest : public LsmTest {
 protected:
  void SetUp() override {
    options_.min_file_size = 256_KiB;
    ASSERT_OK(restart_tree());
    run_task([&] {
      tree_->set_expected_reads([](TableId) { return SpanList{{kMaxToken / 3 + 1, kMaxToken}}; });
    });
  }

  OwnedKey draw_key(bool expects_preferred) {
    while (true) {
      OwnedKey key = make_user_key(random_.draw_below(kUserCount));
      if (is_preferred(key) == expects_preferred) return key;
    }
  }

  // About 100 KB.
  PartitionMap draw_flush() {
    PartitionMap batch;
    ++timestamp_;
    for (int row = 0; row < 1000; ++row) {
      merge_into(batch, make_user_key(random_.draw_below(kUserCount)),
                 make_row(random_.draw_below(kRowsPerUser), 0, timestamp_));
    }
    return batch;
  }

  Task<> read_key(bool expects_preferred) {
    const OwnedKey key = draw_key(expects_preferred);
    CO_ASSERT_OK(co_await read_whole_partition(*tree_, key));
  }

  // Looks up preferred keys one at a time, and flushes once in each `period`.
  // `after_period` is called before the next flush.
  void run_traffic(int flush_count, Duration period, absl::FunctionRef<void()> after_period) {
    run_task([&]() -> Task<> {
      bool is_done = false;
      const auto read_keys = [&]() -> Task<> {
        while (!is_done) {
          co_await read_key(true);
          co_await sleep_for(lookup_interval_);
        }
      };
      WaitGroup readers;
      readers.spawn(run_in_class(SchedulingClass::read, read_keys()));
      for (int index = 0; index < flush_count; ++index) {
        const MonotonicTime end_time = get_monotonic_time() + period;
        const PartitionMap batch = draw_flush();
        EXPECT_OK(co_await flush_batch(*tree_, batch));
        merge_into(model_, batch);
        co_await sleep_until(end_time);
        after_period();
      }
      is_done = true;
      co_await readers.wait();
    });
  }

  double measure_standby_reads() {
    constexpr int kLookupCount = 200;
    const double read_count = get_metric(kDiskReads);
    for (int index = 0; index < kLookupCount; ++index) run_task([&] { return read_key(false); });
    return (get_metric(kDiskReads) - read_count) / kLookupCount;
  }

  Random random_{1};
  Timestamp timestamp_ = 1;
  Duration lookup_interval_ = 1ms;
};

TEST_F(MergePacingTest, FlushesAreSpreadOverTheMergeOfALargePartition) {
  const OwnedKey key = make_user_key(0);
  ASSERT_OK(flush({{key, make_partition(4, 50'000)}}));
  ASSERT_OK(flush({{key, make_row(0, 0, 100)}}));
  wait_until_idle();
  disk_.get_options().device = std::make_shared<SimulatedDevice>(SimulatedDevice{10'000, 5e6});
  Duration merge_duration{};
  Duration max_wait{};
  run_task([&]() -> Task<> {
    const auto merge_table = [&]() -> Task<> {
      const MonotonicTime start_time = get_monotonic_time();
      EXPECT_OK(co_await tree_->compact_all());
      merge_duration = get_monotonic_time() - start_time;
    };
    WaitGroup merges;
    merges.spawn(merge_table());
    for (int row = 0; merge_duration == Duration(); ++row) {
      const MonotonicTime start_time = get_monotonic_time();
      co_await tree_->wait_for_capacity();
      max_wait = std::max(max_wait, get_monotonic_time() - start_time);
      const PartitionMap batch{{key, make_row(1, row, 100)}};
      EXPECT_OK(co_await flush_batch(*tree_, batch));
    }
    co_await merges.wait();
  });
  EXPECT_GT(get_metric("widecore_compaction_flush_waits_total"), 0);
  EXPECT_LT(max_wait, merge_duration / 8);
}

TEST_F(MergePacingTest, LoadOfALargePartitionRewritesItOnlyAfterwards) {
  const OwnedKey key = make_user_key(0);
  for (int batch = 0; batch < 150; ++batch) {
    ASSERT_OK(flush({{key, make_partition(1, 1000, 1000 * batch)}}));
    simulation_.run_for(200ms);
  }
  const uint64_t size_bytes = tree_->get_snapshot(kTable)->get_size();
  EXPECT_LT(get_metric("widecore_compaction_written_bytes_total"), 2.5 * size_bytes);
  simulation_.run_for(1min);
  EXPECT_EQ(tree_->get_snapshot(kTable)->runs.size(), 1);
}

TEST_F(MergePacingTest, StandbyMergesKeepUpWithFlushes) {
  ASSERT_OK(flush(make_user_batch(kUserCount, kRowsPerUser)));
  disk_.get_options().max_latency = 8ms;
  run_traffic(300, 400ms, [] {});
  const TableSnapshot version = tree_->get_snapshot(kTable);
  EXPECT_LT(version->get_upper_size(), version->runs.front()->size_bytes / 5);
  EXPECT_LT(measure_standby_reads(), 2.6);
  EXPECT_OK(check_model());
}

TEST_F(MergePacingTest, SteadyFlushesAndMergesRecycleTheFreedFiles) {
  ASSERT_OK(flush(make_user_batch(kUserCount, kRowsPerUser)));
  lookup_interval_ = 5ms;
  run_traffic(100, 100ms, [] {});
  const double initial_bytes = get_metric("widecore_lsm_flushed_bytes_total");
  uint64_t freed_bytes = 0;
  machine_.spawn_task([&] { return count_freed_bytes(disk_, freed_bytes); });
  run_traffic(200, 100ms, [] {});
  const double flushed_bytes = get_metric("widecore_lsm_flushed_bytes_total") - initial_bytes;
  fmt::print("freed: {:.2f} of the flushed bytes, disk: {:.2f} of the data\n",
             freed_bytes / flushed_bytes,
             disk_.get_used_bytes() / get_metric("widecore_lsm_data_bytes"));
  EXPECT_LT(freed_bytes, flushed_bytes / 4);
}

TEST_F(MergePacingTest, TierMergesOfAnIngestRunAtASteadyRate) {
  options_.compaction_strategy = CompactionStrategy::tiered;
  ASSERT_OK(restart_tree());
  disk_.get_options().max_latency = 8ms;
  lookup_interval_ = 20ms;
  std::vector<double> written_bytes;
  double max_lag_ratio = 0;
  run_traffic(600, 300ms, [&] {
    written_bytes.push_back(get_metric_value("widecore_sstable_written_bytes_total"));
    max_lag_ratio = std::max(max_lag_ratio, get_metric_value("widecore_compaction_lag_ratio"));
  });
  constexpr size_t kWindowLength = 4;
  double peak_bytes = 0;
  for (size_t index = kWindowLength; index < written_bytes.size(); ++index) {
    peak_bytes = std::max(peak_bytes, written_bytes[index] - written_bytes[index - kWindowLength]);
  }
  EXPECT_LT(peak_bytes / kWindowLength, 1.75 * written_bytes.back() / written_bytes.size());
  EXPECT_LT(max_lag_ratio, 1);
  EXPECT_OK(check_model());
}

}  // namespace
}  // namespace widecore::storage
