#include "model/merge.h"
#include "storage/memory/row_cache.h"
#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

constexpr uint8_t kGroupCount = 6;
constexpr uint16_t kGroupSize = 10;
constexpr size_t kPartitionCount = 600;

// The partitions have four times the size of the cache, and their heads a tenth of that.
class CacheDemotionTest : public testing::Test {
 protected:
  CacheDemotionTest() {
    std::vector<Change> changes;
    for (uint8_t group = 0; group < kGroupCount; ++group) {
      for (uint16_t index = 0; index < kGroupSize; ++index) {
        changes.push_back({.position = make_row_position(group, kGroupSize + index),
                           .liveness = {1},
                           .value = std::string(100, 'v')});
      }
    }
    for (ByteBuffer& partition : partitions_) partition = encode_changes(changes);
  }

  // Checks the result of a hit, or loads the partition after a miss. Returns whether it was a hit.
  bool read_partition(size_t index, Slice slice, WallSeconds now = 1000) {
    const std::string key_bytes = std::to_string(index);
    const HashedKey key = cache_.hash_key(make_key(key_bytes));
    const ReadCommand command{.key = key.key, .slice = slice, .now = now};
    ReadResult actual;
    if (!cache_.read_partition(key, command, actual)) {
      if (const PackedPartition* cached = cache_.find_partition(key)) {
        EXPECT_TRUE(allows_gaps_) << "a cached partition missed, index " << index;
        EXPECT_NE(cached->get_blocks(), nullptr) << "only a split partition can have a gap";
        cache_.remove_partition(key);
      }
      cache_.insert_partition(key, partitions_[index]);
      return false;
    }
    ReadResult expected;
    select_from_partition(command, partitions_[index], expected);
    EXPECT_EQ(serialize(actual).view(), serialize(expected).view()) << "now " << now;
    return true;
  }

  void write_partition(size_t index, const std::vector<Change>& changes) {
    const std::string key_bytes = std::to_string(index);
    const ByteBuffer change = encode_changes(changes);
    cache_.apply_change(cache_.hash_key(make_key(key_bytes)), change);
    ByteBuffer merged;
    merge_partitions(std::array<Bytes, 2>{partitions_[index], change}, merged);
    partitions_[index] = std::move(merged);
  }

  // Returns the share of hits among the last reads.
  double run_uniform_reads(Slice slice) {
    constexpr int kReadCount = 20'000;
    int hit_count = 0;
    for (int count = -kReadCount; count < kReadCount; ++count) {
      hit_count += read_partition(random_.draw_below(kPartitionCount), slice) && count >= 0;
    }
    return static_cast<double>(hit_count) / kReadCount;
  }

  RowCache cache_{1_MiB, 1};
  std::array<ByteBuffer, kPartitionCount> partitions_;
  Random random_{1};
  // Set if a test lets partitions grow until the cache splits them and evicts single blocks.
  bool allows_gaps_ = false;
};

TEST_F(CacheDemotionTest, FollowsTheShareOfGroupedReads) {
  EXPECT_GT(run_uniform_reads({.group_component_count = 1}), 0.9);
  const double hit_share = run_uniform_reads({});
  EXPECT_GT(hit_share, 0.15);
  EXPECT_LT(hit_share, 0.3);
}

// The whole partitions grow to twice the size of the cache.
TEST_F(CacheDemotionTest, KeepsItsHitsWhileAppendsEnlargeThePartitions) {
  constexpr size_t kReadPartitionCount = 150;
  constexpr int kReadCount = 60'000;
  allows_gaps_ = true;
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine({});
  machine.start_process([]() -> Task<> { co_return; });
  ByteBuffer ranges;
  int hit_count = 0;
  for (int count = 0; count < kReadCount && !HasFailure(); ++count) {
    if (count % 200 == 0)
      simulation.run_task(machine, [&] { return cache_.compress_partitions(); });
    if (count % 4 == 0) {
      write_partition(random_.draw_below(kReadPartitionCount),
                      {{.position = make_row_position(random_.draw_below(kGroupCount), 100 + count),
                        .liveness = {2 + count},
                        .value = std::string(100, 'v')}});
    }
    const std::string group = make_group_prefix(random_.draw_below(kGroupCount));
    ranges.clear();
    append_range(ranges, {group, group + kAfterSuffix});
    const Slice slices[] = {
        {.group_component_count = 1}, {.ranges = ranges, .row_limit = 3}, {.row_limit = 8}};
    hit_count += read_partition(random_.draw_below(kReadPartitionCount), slices[count % 3]) &&
                 count >= kReadCount / 2;
  }
  EXPECT_GT(hit_count, kReadCount * 0.49);

  // Reads that need omitted rows load them.
  for (size_t index = 0; index < kReadPartitionCount; ++index) {
    read_partition(index, {.ranges = ranges, .row_limit = 4});
    read_partition(index, {.row_limit = 9});
    read_partition(index, {});
  }
}

TEST_F(CacheDemotionTest, GivesSameResultsAsWholePartitions) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine({});
  machine.start_process([]() -> Task<> { co_return; });
  WorkloadGenerator generator(1);
  ByteBuffer ranges;
  size_t demoted_hit_count = 0;
  for (WallSeconds now = 1000; now < 80'000 && !HasFailure(); ++now) {
    if (now % 200 == 0) {
      simulation.run_task(machine, [&] { return cache_.compress_partitions(); });
    }
    const size_t index = random_.draw_below(kPartitionCount);
    if (random_.draw_bool(0.03)) {
      std::vector<Change> changes = generator.draw_changes(kGroupCount + 1, 2 * kGroupSize);
      for (Change& change : changes) {
        change.value.resize(std::min<size_t>(change.value.size(), 50));
        change.liveness.timestamp += Timestamp{now} << 24;
        if (change.liveness.ttl_seconds != 0)
          change.liveness.expiry = now + random_.draw_below(40'000);
      }
      write_partition(index, changes);
    } else if (random_.draw_bool(0.2)) {
      const uint32_t ttl_seconds = random_.draw_bool(0.2) ? random_.draw_between(1, 40'000) : 0;
      write_partition(index,
                      {{.position = make_row_position(random_.draw_below(kGroupCount + 1),
                                                      random_.draw_below(2 * kGroupSize)),
                        .liveness = {(Timestamp{now} << 24) - random_.draw_between(0, 1LL << 33),
                                     ttl_seconds == 0 ? 0 : now + ttl_seconds, ttl_seconds}}});
    }
    const Slice slice = random_.draw_bool(0.1)
                            ? generator.draw_slice(kGroupCount, 2 * kGroupSize, ranges)
                            : Slice{.row_limit = static_cast<uint32_t>(random_.draw_between(1, 12)),
                                    .group_component_count = 1};
    const std::string key_bytes = std::to_string(index);
    const HashedKey key = cache_.hash_key(make_key(key_bytes));
    demoted_hit_count += read_partition(index, slice, now - random_.draw_below(50)) &&
                         now % 4 == 0 && cache_.find_partition(key) == nullptr;
  }
  EXPECT_GT(demoted_hit_count, 2000);
}

TEST_F(CacheDemotionTest, GivesSameResultsForLimitedReadsUnderDeletions) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine({});
  machine.start_process([]() -> Task<> { co_return; });
  WorkloadGenerator generator(2);
  ByteBuffer ranges;
  size_t demoted_hit_count = 0;
  for (WallSeconds now = 1000; now < 80'000 && !HasFailure(); ++now) {
    if (now % 200 == 0) simulation.run_task(machine, [&] { return cache_.compress_partitions(); });
    const size_t index = random_.draw_below(1 + random_.draw_below(kPartitionCount));
    // Phases with only insertions and limited reads let the cache omit rows without an eviction.
    const bool is_irregular = now / 10'000 % 2 == 1 && random_.draw_bool(0.1);
    const uint8_t group = random_.draw_below(kGroupCount);
    Change change{.position = make_row_position(group, random_.draw_below(3 * kGroupSize)),
                  .liveness = {now - random_.draw_between(0, 900)},
                  .value = std::to_string(now)};
    if (is_irregular) {
      change.kind =
          random_.draw_bool(0.05) ? Change::Kind::partition_deletion : Change::Kind::row_deletion;
    } else if (random_.draw_bool(0.1)) {
      change.liveness.ttl_seconds = random_.draw_between(22'000, 30'000);
      change.liveness.expiry = now + change.liveness.ttl_seconds;
    }
    if (random_.draw_bool(0.3)) write_partition(index, {change});
    const std::string prefix = make_group_prefix(group);
    ranges.clear();
    append_range(ranges, {prefix, prefix + kAfterSuffix});
    const auto row_limit = static_cast<uint32_t>(random_.draw_between(1, 4));
    const Slice slices[] = {{.group_component_count = 1},
                            {.ranges = ranges, .row_limit = row_limit},
                            {.row_limit = 4 * row_limit}};
    const Slice slice = is_irregular ? generator.draw_slice(kGroupCount, 2 * kGroupSize, ranges)
                                     : slices[random_.draw_below(3)];
    const std::string key_bytes = std::to_string(index);
    demoted_hit_count += read_partition(index, slice, now) && slice.group_component_count == 0 &&
                         now % 4 == 0 &&
                         cache_.find_partition(cache_.hash_key(make_key(key_bytes))) == nullptr;
  }
  EXPECT_GT(demoted_hit_count, 2000);
}

// The partitions have static cells, collections, range tombstones and expiring cells.
TEST_F(CacheDemotionTest, GivesSameResultsForAllKindsOfChangeAndSlice) {
  allows_gaps_ = true;
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine({});
  machine.start_process([]() -> Task<> { co_return; });
  WorkloadGenerator generator(3);
  const auto draw_changes = [&] {
    std::vector<Change> changes = generator.draw_changes(kGroupCount, 2 * kGroupSize);
    // The expiry times then lie on both sides of RowSubset::valid_until.
    for (Change& change : changes) {
      if (change.liveness.ttl_seconds != 0) change.liveness.expiry *= 50;
    }
    return changes;
  };
  for (size_t index = 0; index < kPartitionCount; ++index) {
    for (size_t count = index % 8; count != 0; --count) write_partition(index, draw_changes());
  }
  ByteBuffer ranges;
  size_t irregular_demoted_hit_count = 0;
  for (WallSeconds now = 1000; now < 100'000 && !HasFailure(); ++now) {
    if (now % 200 == 0) simulation.run_task(machine, [&] { return cache_.compress_partitions(); });
    const size_t index = random_.draw_below(1 + random_.draw_below(kPartitionCount));
    if (random_.draw_bool(0.1)) write_partition(index, draw_changes());
    const std::string prefix = make_group_prefix(random_.draw_below(kGroupCount));
    const std::string end = (random_.draw_bool(0.5) ? prefix : "") + kAfterSuffix;
    ranges.clear();
    append_range(ranges, {prefix, end});
    const auto row_limit = static_cast<uint32_t>(random_.draw_between(1, 3));
    const Slice slices[] = {{.row_limit = 4 * row_limit, .group_component_count = 1},
                            {.ranges = ranges, .row_limit = row_limit},
                            {.row_limit = 8 * row_limit}};
    const bool is_irregular = random_.draw_bool(0.05);
    const Slice slice = is_irregular ? generator.draw_slice(kGroupCount, 2 * kGroupSize, ranges)
                                     : slices[random_.draw_below(3)];
    const std::string key_bytes = std::to_string(index);
    irregular_demoted_hit_count +=
        read_partition(index, slice, now) && is_irregular &&
        cache_.find_partition(cache_.hash_key(make_key(key_bytes))) == nullptr;
  }
  EXPECT_GT(irregular_demoted_hit_count, 100);
}

}  // namespace
}  // namespace widecore::storage
