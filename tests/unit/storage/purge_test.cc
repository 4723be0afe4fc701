#include <gmock/gmock.h>

#include "model/partition_writer.h"
#include "runtime/metrics.h"
#include "runtime/unix_time.h"
#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

constexpr WallSeconds kHorizon = 1000;

class PurgeTest : public StoreFixture {
 protected:
  explicit PurgeTest(uint64_t seed = 1) : StoreFixture(seed) {}

  void SetUp() override { reopen_with_purging(); }

  void reopen_with_purging() {
    ASSERT_OK(reopen_store());
    run_task([&] { store_->set_purge_horizon([&](TableId, Token) { return horizon_; }); });
  }
  void compact_sstables() {
    ASSERT_OK(run_task([&] { return store_->compact_sstables(); }));
  }
  void delete_partition(const PartitionKey& key, Timestamp timestamp) {
    ByteBuffer partition;
    append_header(partition, {.tombstone = {timestamp, kHorizon - 1}});
    ASSERT_OK(write_partition(key, partition));
  }
  void write_rows(const PartitionKey& key, uint16_t count, Liveness liveness, uint8_t group = 0) {
    for (uint16_t index = 0; index < count; ++index) {
      ASSERT_OK(write_partition(key, encode_changes({{.position = make_row_position(group, index),
                                                      .liveness = liveness,
                                                      .value = std::string(100, 'v')}})));
    }
  }
  std::string read_stored(const PartitionKey& key, bool bypass_cache = false) {
    const ReadCommand command{.key = key, .byte_limit = 64_MiB, .bypass_cache = bypass_cache};
    ReadResult result;
    EXPECT_OK(run_task([&] { return store_->read_partition(command, result); }));
    return std::string(result.partition.view());
  }
  bool has_partition_tombstone(const PartitionKey& key) {
    return static_cast<bool>(parse_partition(read_stored(key, true)).header.tombstone);
  }
  double get_compacted_bytes() {
    return run_task([] { return get_metric_value("widecore_compaction_written_bytes_total"); });
  }

  const PartitionKey key_ = make_key("key");
  WallSeconds horizon_ = 0;
};

TEST_F(PurgeTest, PurgesOnlyBelowTheHorizonAlsoFromTheCache) {
  const PartitionKey large_key = make_key("large");
  write_rows(key_, 3, {1});
  ASSERT_OK(flush_memtables());
  delete_partition(key_, 5);
  write_rows(large_key, 400, {1, kHorizon - 1, 10}, 0);
  write_rows(large_key, 400, {1, kHorizon, 10}, 1);
  horizon_ = kHorizon - 1;
  compact_sstables();
  EXPECT_TRUE(parse_partition(read_stored(key_)).header.tombstone);
  EXPECT_EQ(count_rows(large_key), 800);

  horizon_ = kHorizon;
  compact_sstables();
  EXPECT_TRUE(parse_partition(read_stored(key_)).is_empty());
  EXPECT_EQ(count_rows(large_key), 400);
  horizon_ = kHorizon + 1;
  compact_sstables();
  EXPECT_EQ(get_statistics().sstable_count, 0);
}

TEST_F(PurgeTest, PurgedPartitionStaysCached) {
  write_rows(key_, 3, {1, kHorizon - 1, 10}, 0);
  write_rows(key_, 3, {1, kHorizon, 10}, 1);
  ASSERT_OK(flush_memtables());
  write_rows(key_, 1, {2}, 2);
  EXPECT_EQ(count_rows(key_), 7);
  horizon_ = kHorizon;
  compact_sstables();
  const auto get_miss_count = [&] {
    return run_task([] { return get_metric_value("widecore_cache_misses_total"); });
  };
  const double miss_count = get_miss_count();
  EXPECT_EQ(count_rows(key_), 4);
  EXPECT_EQ(get_miss_count(), miss_count);
  EXPECT_EQ(read_stored(key_), read_stored(key_, true));
}

TEST_F(PurgeTest, CachedPartitionEqualsTheStoredOneAfterAWriteAtAnyPointOfItsPurge) {
  std::set<size_t> row_counts;
  for (Duration delay = 0us; delay < 20ms; delay += 50us) {
    const std::string key_bytes = std::to_string(delay.count());
    const PartitionKey key = make_key(key_bytes);
    horizon_ = 0;
    write_rows(key, 2, {5, kHorizon - 1, 10});
    compact_sstables();
    ASSERT_EQ(count_rows(key), 2);
    horizon_ = kHorizon;
    bool is_compacted = false;
    machine_.spawn_task([&]() -> Task<> {
      co_await sleep_for(8ms);
      is_compacted = (co_await store_->compact_sstables()).has_value();
    });
    simulation_.run_for(delay);
    write_rows(key, 1, {4});  // The expired row hides it until that is purged.
    simulation_.run_for(100ms);
    ASSERT_TRUE(is_compacted);
    ASSERT_EQ(read_stored(key), read_stored(key, true)) << "delay " << delay.count();
    row_counts.insert(count_rows(key));
  }
  // The write is an input of the purge, follows it, or blocks it from the memtable.
  EXPECT_THAT(row_counts, testing::ElementsAre(0, 1, 2));
}

TEST_F(PurgeTest, KeepsATombstoneThatCoversUnflushedData) {
  delete_partition(key_, 5);
  ASSERT_OK(flush_memtables());
  write_rows(key_, 1, {4});
  horizon_ = kHorizon;
  for (int restart = 0; restart < 2; ++restart) {
    simulation_.run_for(1min);
    EXPECT_TRUE(has_partition_tombstone(key_));
    EXPECT_EQ(count_rows(key_), 0);
    reopen_with_purging();
  }
  simulation_.run_for(1min);
  const double compacted_bytes = get_compacted_bytes();
  simulation_.run_for(5min);
  EXPECT_EQ(get_compacted_bytes(), compacted_bytes) << "a blocked purge is repeated";

  ASSERT_OK(flush_memtables());
  simulation_.run_for(11min);
  EXPECT_EQ(get_statistics().sstable_count, 0);
  EXPECT_EQ(count_rows(key_), 0);
}

TEST_F(PurgeTest, PurgeableTombstoneCoversAnOlderRowInColdAndWarmReadsDuringItsFlush) {
  delete_partition(key_, 5);
  ASSERT_OK(flush_memtables());
  horizon_ = kHorizon;
  write_rows(key_, 1, {4});
  bool is_compacted = false;
  machine_.spawn_task([&]() -> Task<> {
    co_await sleep_for(5ms);
    is_compacted = (co_await store_->compact_sstables()).has_value();
  });
  for (int count = 0; count < 1000; ++count) {
    for (const bool bypass_cache : {true, false}) {
      ASSERT_THAT(decode_live_data(read_stored(key_, bypass_cache), kHorizon).rows,
                  testing::IsEmpty());
    }
    simulation_.run_for(20us);
  }
  EXPECT_TRUE(is_compacted);
  EXPECT_FALSE(has_partition_tombstone(key_));
}

TEST_F(PurgeTest, NewerUnflushedDataDoesNotBlockPurging) {
  delete_partition(key_, 5);
  ASSERT_OK(flush_memtables());
  write_rows(key_, 1, {6});
  horizon_ = kHorizon;
  simulation_.run_for(1min);
  EXPECT_FALSE(has_partition_tombstone(key_));
  EXPECT_EQ(count_rows(key_), 1);
}

TEST_F(PurgeTest, MergeOfUpperRunsKeepsATombstoneThatCoversTheBaseRun) {
  write_rows(key_, 1, {1});
  for (int index = 0; index < 200; ++index) {
    ASSERT_OK(write_partition(make_key(std::to_string(index)), encode_row(0, 0, 8000)));
  }
  compact_sstables();
  horizon_ = kHorizon;
  const PartitionKey unrelated_key = make_key("unrelated");
  delete_partition(unrelated_key, 5);
  for (int run = 0; run < 8; ++run) {
    delete_partition(key_, 5);
    ASSERT_OK(flush_memtables());
  }
  simulation_.run_for(1s);
  EXPECT_FALSE(has_partition_tombstone(unrelated_key));
  EXPECT_TRUE(has_partition_tombstone(key_));
  EXPECT_EQ(count_rows(key_), 0);
}

TEST_F(PurgeTest, CrashAtAnyPointOfPurgingResurrectsNothing) {
  constexpr int kKeyCount = 40;
  ASSERT_OK(write_partition(make_key("idle", kTestTable + 1), encode_row(0, 0)));
  for (int index = 0; index < kKeyCount; ++index) {
    ASSERT_OK(write_partition(make_key(std::to_string(index)), encode_row(0, 0, 8000)));
  }
  ASSERT_OK(flush_memtables());
  for (int index = 0; index < kKeyCount; index += 2) {
    delete_partition(make_key(std::to_string(index)), 5);
  }
  machine_.cut_power();
  const SimulatedDisk::Snapshot snapshot = machine_.get_disk().take_snapshot();
  // Each step of the delay then lets one more file operation complete.
  machine_.get_disk().get_options().min_latency = 100us;
  machine_.get_disk().get_options().max_latency = 100us;
  bool has_completed = false;
  for (Duration delay = 0us; !has_completed; delay += 100us) {
    machine_.get_disk().restore_snapshot(snapshot);
    horizon_ = kHorizon;
    reopen_with_purging();
    machine_.spawn_task(
        [&]() -> Task<> { has_completed = (co_await store_->compact_sstables()).has_value(); });
    simulation_.run_for(delay);
    ASSERT_OK(reopen_store());
    for (int index = 0; index < kKeyCount; ++index) {
      ASSERT_EQ(count_rows(make_key(std::to_string(index))), index % 2);
    }
    EXPECT_FALSE(has_completed && has_partition_tombstone(make_key("0")));
    machine_.cut_power();
  }
}

TEST_F(PurgeTest, DiskUseLevelsOffUnderExpiringWrites) {
  constexpr WallSeconds kTtl = 20;
  constexpr int kRowsPerSecond = 20;
  constexpr size_t kValueSize = 2000;
  const WallSeconds start_time = run_task([] { return get_wall_seconds(); });
  for (uint16_t second = 0; second < 300; ++second) {
    horizon_ = start_time + second;
    for (int user = 0; user < kRowsPerSecond; ++user) {
      ASSERT_OK(write_partition(make_key(std::to_string(user)),
                                encode_changes({{.position = make_row_position(0, second),
                                                 .liveness = {second + 1, horizon_ + kTtl, kTtl},
                                                 .value = std::string(kValueSize, 'v')}})));
    }
    simulation_.run_for(1s);
    ASSERT_LT(get_statistics().sstable_bytes, 1.6 * kTtl * kRowsPerSecond * kValueSize);
  }
  ASSERT_OK(flush_memtables());
  horizon_ += kTtl + 1;
  simulation_.run_for(20s);
  EXPECT_EQ(get_statistics().sstable_bytes, 0);
}

// Timestamps are out of order, and the horizon rises as a purge round would raise it: only when no
// later write can be covered by what lies below it.
class PurgeModelTest : public PurgeTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr int kKeyCount = 12;
  static constexpr Timestamp kTimestampsPerRound = 1'000'000;
  static constexpr WallSeconds kSecondsPerRound = 1000;

  PurgeModelTest() : PurgeTest(GetParam()) {}

  Task<> write_round(int round) {
    for (int count = 0; count < 150; ++count) {
      const int index = random_.draw_below(1 + random_.draw_below(kKeyCount));
      const WallSeconds time = (round + 1) * kSecondsPerRound + random_.draw_below(100);
      const Timestamp timestamp =
          round * kTimestampsPerRound + random_.draw_below(1000) * 1000 + count;
      const uint8_t group = random_.draw_below(4);
      Change change{.position = make_row_position(group, random_.draw_below(40)),
                    .liveness = {timestamp},
                    .value = std::string(random_.draw_below(2000), 'v')};
      ByteBuffer encoded;
      const double kind = random_.draw_fraction();
      if (kind < 0.04) {
        const Tombstone tombstone{timestamp, time};
        change.kind = kind < 0.01 ? Change::Kind::partition_deletion : Change::Kind::range_deletion;
        change.position = make_group_prefix(group);
        change.end_position = make_group_prefix(group + 1);
        append_header(encoded, {.tombstone = kind < 0.01 ? tombstone : Tombstone()});
        EntryWriter writer(encoded);
        if (kind >= 0.01)
          writer.append_range_tombstone({change.position, change.end_position}, tombstone);
        writer.finish();
      } else {
        if (kind < 0.4) change.liveness = {timestamp, time, 1};
        encoded = encode_changes({change});
      }
      CO_ASSERT_OK(co_await store_->apply_mutation({make_key(std::to_string(index)), encoded}));
      model_[index].apply_changes({change});
      if (random_.draw_bool(0.05)) CO_ASSERT_OK(co_await store_->flush_memtables());
      if (count % 4 == 0) co_await check_random_read();
    }
  }

  Task<> check_random_read() {
    constexpr WallSeconds kNow = 1'000'000;
    const int index = random_.draw_below(1 + random_.draw_below(kKeyCount));
    const std::string key_bytes = std::to_string(index);
    ByteBuffer ranges;
    const ReadCommand command{.key = make_key(key_bytes),
                              .slice = generator_.draw_slice(4, 40, ranges),
                              .byte_limit = 64_MiB,
                              .now = kNow};
    ReadResult result;
    CO_ASSERT_OK(co_await store_->read_partition(command, result));
    EXPECT_TRUE(decode_live_data(result.partition, kNow).rows ==
                model_[index].select_live_data(command.slice, kNow).rows)
        << "key " << index;
  }

  Random random_{GetParam()};
  WorkloadGenerator generator_{GetParam()};
  std::map<int, ReferencePartition> model_;
};

TEST_P(PurgeModelTest, PurgingChangesNoLiveData) {
  for (int round = 0; round < 12 && !HasFailure(); ++round) {
    run_task([&] { return write_round(round); });
    horizon_ = (round + 2) * kSecondsPerRound;
    if (random_.draw_bool(0.2)) reopen_with_purging();
    // The estimate of purgeable data, and so compaction, starts after 5 s.
    if (random_.draw_bool(0.5)) simulation_.run_for(5s);
    if (random_.draw_bool(0.2))
      machine_.spawn_task([&]() -> Task<> { EXPECT_OK(co_await store_->compact_sstables()); });
    for (int count = 0; count < 30; ++count) run_task([&] { return check_random_read(); });
  }
  compact_sstables();
  for (const auto& [index, reference] : model_) {
    const std::string key_bytes = std::to_string(index);
    EXPECT_EQ(count_rows(make_key(key_bytes)),
              reference.select_live_data({}, horizon_).rows.size());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PurgeModelTest, testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace widecore::storage
