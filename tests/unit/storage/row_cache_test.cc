#include "storage/memory/row_cache.h"

#include <map>

#include "model/merge.h"
#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

class RowCacheTest : public testing::Test {
 protected:
  static constexpr size_t kCapacity = 1_MiB;

  // Returns whether the partition was cached, and caches it if not.
  bool access_partition(const std::string& key_bytes) {
    const HashedKey key = cache_.hash_key(make_key(key_bytes));
    if (read_cached(key, {})) return true;
    cache_.insert_block(key, Bytes("\0", 1), {parse_partition(row_).entries}, {});
    EXPECT_LE(cache_.get_memory_bytes(), kCapacity);
    return false;
  }
  bool read_cached(const HashedKey& key, Slice slice) {
    ReadResult result;
    return cache_.read_partition(key, {.slice = slice}, result);
  }

  RowCache cache_{kCapacity, 1};
  const ByteBuffer row_ = encode_row(0, 0, 900);
};

TEST_F(RowCacheTest, OneTimeReadsDoNotEvictFrequentOnes) {
  int hit_count = 0;
  for (int round = 0; round < 12; ++round) {
    for (int repetition = 0; repetition < 2; ++repetition) {
      for (int index = 0; index < 300; ++index) {
        hit_count += access_partition(fmt::format("hot{}", index)) && repetition == 0;
      }
    }
    // Three times the capacity, which would empty an LRU cache.
    for (int index = 0; index < 3000; ++index) {
      EXPECT_FALSE(access_partition(fmt::format("cold{}-{}", round, index)));
    }
  }
  EXPECT_EQ(hit_count, 11 * 300);
}

TEST_F(RowCacheTest, GhostAdmitsKeysWithLongReuseDistance) {
  for (int index = 0; index < 5000; ++index) access_partition(fmt::format("old{}", index));
  int last_round_hit_count = 0;
  for (int round = 0; round < 5; ++round) {
    last_round_hit_count = 0;
    for (int index = 0; index < 400; ++index) {
      last_round_hit_count += access_partition(fmt::format("new{}", index));
    }
  }
  EXPECT_GT(last_round_hit_count, 380);
}

// Each key is read ten times in a short period, and never again, which misleads read counts.
TEST_F(RowCacheTest, WindowGrowsForShortLivedKeys) {
  Random random(1);
  std::vector<int> active_keys(300);
  int next_key = 0;
  for (int& key : active_keys) key = next_key++;
  int miss_count = 0;
  for (int count = 0; count < 200'000; ++count) {
    int& key = active_keys[random.draw_below(active_keys.size())];
    miss_count += !access_partition(std::to_string(key)) && count >= 100'000;
    if (random.draw_bool(0.1)) key = next_key++;
  }
  // The first reads of the keys alone are 10,000 misses.
  EXPECT_LT(miss_count, 14'000);
}

TEST_F(RowCacheTest, RareLargePartitionsDoNotEvictSmallOnes) {
  const ByteBuffer large_row = encode_row(0, 0, 7000);
  Random random(1);
  int small_miss_count = 0;
  for (int count = 0; count < 40'000; ++count) {
    const uint64_t index = random.draw_below(600);
    small_miss_count += !access_partition(fmt::format("small{}", index)) && count >= 20'000;
    const std::string key_bytes = fmt::format("large{}", random.draw_below(6000));
    const HashedKey key = cache_.hash_key(make_key(key_bytes));
    if (!read_cached(key, {})) cache_.insert_partition(key, large_row);
  }
  EXPECT_LT(small_miss_count, 1000);
}

// Single rows are spliced into the contents, the blocks and the group heads.
TEST_F(RowCacheTest, SingleRowWritesGiveSameResultAsMerge) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const std::string key_bytes = std::to_string(seed);
    const HashedKey key = cache_.hash_key(make_key(key_bytes));
    cache_.insert_partition(key, row_);
    WorkloadGenerator generator(seed);
    Random random(seed);
    ByteBuffer whole(row_.view());
    for (int count = 0; count < 300; ++count) {
      const ByteBuffer change =
          seed % 2 == 1 && random.draw_bool(0.05)
              ? encode_changes(generator.draw_changes(12, 30))
              : encode_row(random.draw_below(12), random.draw_below(30), random.draw_below(200));
      cache_.apply_change(key, change);
      const ByteBuffer previous = std::exchange(whole, {});
      merge_partitions(std::array<Bytes, 2>{previous, change}, whole);
      for (const uint8_t group_component_count : {0, 1}) {
        const ReadCommand command{.slice = {.group_component_count = group_component_count}};
        ReadResult actual;
        ReadResult expected;
        ASSERT_TRUE(cache_.read_partition(key, command, actual));
        select_from_partition(command, whole, expected);
        ASSERT_EQ(serialize(actual).view(), serialize(expected).view()) << seed << " " << count;
      }
    }
    cache_.remove_partition(key);
  }
}

TEST_F(RowCacheTest, SplitsMediumPartitionOnlyWhenItIsHot) {
  const HashedKey key = cache_.hash_key(make_key("medium"));
  cache_.insert_partition(key, row_);
  for (uint16_t index = 0; index < 100; ++index) cache_.apply_change(key, encode_row(1, index));
  ASSERT_TRUE(read_cached(key, {}));
  EXPECT_EQ(cache_.find_partition(key)->get_blocks(), nullptr);
  for (int count = 0; count < 15; ++count) ASSERT_TRUE(read_cached(key, {}));
  EXPECT_NE(cache_.find_partition(key)->get_blocks(), nullptr);
}

TEST_F(RowCacheTest, CompressesColdPartitionsOnlyWhenFullAndServesThemUnchanged) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine({});
  machine.start_process([]() -> Task<> { co_return; });
  const auto compress_partitions = [&] {
    simulation.run_task(machine, [&] { return cache_.compress_partitions(); });
  };
  for (int index = 0; index < 500; ++index) access_partition(std::to_string(index));
  const size_t half_full_bytes = cache_.get_memory_bytes();
  compress_partitions();
  EXPECT_EQ(cache_.get_memory_bytes(), half_full_bytes);

  for (int index = 500; index < 1000; ++index) access_partition(std::to_string(index));
  const size_t cached_count = cache_.get_partition_count();
  ASSERT_LT(cached_count, 1000);
  compress_partitions();
  EXPECT_LT(cache_.get_memory_bytes(), kCapacity / 2);

  const ByteBuffer change = encode_row(1, 1, 10);
  ByteBuffer changed;
  merge_partitions(std::array<Bytes, 2>{row_, change}, changed);
  size_t hit_count = 0;
  for (int index = 0; index < 1000; ++index) {
    const std::string key_bytes = std::to_string(index);
    const HashedKey key = cache_.hash_key(make_key(key_bytes));
    ReadResult result;
    if (!cache_.read_partition(key, {}, result)) continue;
    ++hit_count;
    EXPECT_EQ(result.partition.view(), row_.view());
    const bool is_written = index % 8 == 0;
    if (is_written) cache_.apply_change(key, change);
    if (index % 8 == 1) EXPECT_EQ(cache_.find_partition(key)->get_contents(), row_.view());
    for (int count = index % 8 == 2 ? CachePolicy::kMaxReadCount : 1; count > 0; --count) {
      ASSERT_TRUE(cache_.read_partition(key, {}, result));
      ASSERT_EQ(result.partition.view(), is_written ? changed.view() : row_.view());
    }
  }
  EXPECT_EQ(hit_count, cached_count);
}

TEST_F(RowCacheTest, WritesKeepAPartitionCompressedAndGiveSameResultAsMerge) {
  const ByteBuffer partition = encode_row(0, 0, 4000);
  for (int index = 0; index < 300; ++index) {
    cache_.insert_partition(cache_.hash_key(make_key(std::to_string(index))), partition);
  }
  Simulation simulation(1);
  simulation.run_task(simulation.add_machine({}), [&] { return cache_.compress_partitions(); });
  Random random(1);
  size_t still_compressed_count = 0;
  for (int index = 0; index < 300; index += 3) {
    const std::string key_bytes = std::to_string(index);
    const HashedKey key = cache_.hash_key(make_key(key_bytes));
    if (!read_cached(key, {})) continue;
    const size_t initial_bytes = cache_.get_memory_bytes();
    ByteBuffer expected = encode_row(0, 0, 4000);
    // The last writes exceed the limit of the pending changes.
    for (int write_count = 1; write_count <= 30; ++write_count) {
      const ByteBuffer change = encode_row(1 + random.draw_below(4), random.draw_below(8), 40);
      cache_.apply_change(key, change);
      ByteBuffer merged;
      merge_partitions(std::array<Bytes, 2>{expected, change}, merged);
      expected = std::move(merged);
      ReadResult result;
      ASSERT_TRUE(cache_.read_partition(key, {}, result));
      ASSERT_EQ(result.partition.view(), expected.view());
      if (write_count == 5)
        still_compressed_count += cache_.get_memory_bytes() < initial_bytes + 1000;
    }
  }
  EXPECT_GT(still_compressed_count, 50);
}

TEST_F(RowCacheTest, AppendedPartitionKeepsOnlyBlocksThatAreRead) {
  const HashedKey key = cache_.hash_key(make_key("large"));
  cache_.insert_block(key, Bytes("\0", 1), {parse_partition(row_).entries}, {});
  Random random(1);
  for (uint16_t index = 0; index < 2000; ++index) {
    for (uint8_t group = 0; group < 16; ++group) cache_.apply_change(key, encode_row(group, index));
    ASSERT_TRUE(read_cached(key, {.group_component_count = 1})) << "index " << index;
    for (int count = 0; count < 50; ++count) {
      access_partition(std::to_string(random.draw_below(2000)));
    }
  }
  // The partition has 4 MB of rows.
  EXPECT_LT(cache_.find_partition(key)->get_memory_bytes(), 400_KiB);
  EXPECT_FALSE(read_cached(key, {}));
}

// Mostly appends, which update the heads in place, while the time passes many expiry times.
TEST_F(RowCacheTest, GroupHeadsGiveSameResultAsWholePartition) {
  const HashedKey key = cache_.hash_key(make_key("large"));
  cache_.insert_block(key, Bytes("\0", 1), {parse_partition(row_).entries}, {});
  WorkloadGenerator generator(1);
  Random random(1);
  ByteBuffer whole(row_.view());
  size_t heads_count = 0;
  for (WallSeconds now = 1000; now < 4000; ++now) {
    std::vector<Change> changes = generator.draw_changes(6, 20);
    for (Change& change : changes) {
      // For a while, only insertions that never expire.
      if (now % 1000 > 700)
        change = {.position = change.position, .liveness = {Timestamp{now} << 24}};
      change.value.resize(std::min<size_t>(change.value.size(), 200));
      if (change.liveness.ttl_seconds != 0) change.liveness.expiry = now + random.draw_below(900);
    }
    const ByteBuffer change = encode_changes(changes);
    cache_.apply_change(key, change);
    const ByteBuffer previous = std::move(whole);
    whole = {};
    merge_partitions(std::array<Bytes, 2>{previous, change}, whole);

    const ReadCommand command{
        .slice = {.row_limit = static_cast<uint32_t>(random.draw_between(1, 12)),
                  .group_component_count = static_cast<uint8_t>(1 + random.draw_bool(0.05))},
        .now = static_cast<WallSeconds>(now +
                                        random.draw_between(-50, random.draw_bool(0.1) ? 700 : 0))};
    ReadResult actual;
    ReadResult expected;
    ASSERT_TRUE(cache_.read_partition(key, command, actual));
    select_from_partition(command, whole, expected);
    ASSERT_EQ(serialize(actual).view(), serialize(expected).view()) << "now " << now;
    const PackedPartition& cached = *cache_.find_partition(key);
    heads_count += cached.get_blocks() && !parse_partition(cached.get_contents()).entries.empty();
  }
  EXPECT_GT(heads_count, 1000);
}

// An insertion cannot yield, so it must not free an amount that grows with the data.
TEST_F(RowCacheTest, InsertionAmongWidePartitionsFreesBoundedMemory) {
  constexpr size_t kWideCapacity = 48_MiB;
  RowCache cache(kWideCapacity, 1);
  size_t max_freed_bytes = 0;
  for (int partition = 0; partition < 12; ++partition) {
    const std::string key_bytes = std::to_string(partition);
    const HashedKey key = cache.hash_key(make_key(key_bytes));
    for (uint16_t index = 0; index < 8000; ++index) {
      const ByteBuffer row = encode_row(0, index, 4000);
      const size_t previous_bytes = cache.get_memory_bytes();
      cache.insert_partition(key, row);
      cache.apply_change(key, row);
      max_freed_bytes = std::max(
          max_freed_bytes, previous_bytes - std::min(previous_bytes, cache.get_memory_bytes()));
      ASSERT_LE(cache.get_memory_bytes(), kWideCapacity);
    }
  }
  EXPECT_GT(max_freed_bytes, 0);
  EXPECT_LT(max_freed_bytes, 16_MiB);  // Each partition has 32 MB.
}

// Each round leaves one in eight partitions of the former size, so no page empties by itself.
TEST_F(RowCacheTest, CompactionBoundsUnusedMemoryAndKeepsPartitions) {
  constexpr size_t kLargeCapacity = 16_MiB;
  RowCache cache(kLargeCapacity, 1);
  std::map<std::string, std::string> expected_partitions;
  for (const int row_count : {1, 2, 3, 5, 8, 200, 1}) {
    size_t index = 0;
    std::erase_if(expected_partitions, [&](const auto& entry) {
      if (index++ % 8 == 0) return false;
      cache.remove_partition(cache.hash_key(make_key(entry.first)));
      return true;
    });
    while (cache.get_memory_bytes() < kLargeCapacity * 3 / 4) {
      const std::string key = fmt::format("{}-{}", index++, expected_partitions.size());
      if (expected_partitions.contains(key)) continue;
      std::string partition(1, '\0');
      for (int row = 0; row < row_count; ++row) {
        partition += parse_partition(encode_row(0, index % 1000 + row_count - row, 300)).entries;
      }
      cache.insert_partition(cache.hash_key(make_key(key)), partition);
      expected_partitions.emplace(key, std::move(partition));
    }
    EXPECT_LT(cache.get_unused_bytes(), kLargeCapacity / 12) << row_count;
    ASSERT_EQ(cache.get_partition_count(), expected_partitions.size());
    for (const auto& [key, partition] : expected_partitions) {
      ReadResult result;
      ASSERT_TRUE(cache.read_partition(cache.hash_key(make_key(key)), {}, result));
      ASSERT_EQ(result.partition.view(), partition);
    }
  }
}

TEST_F(RowCacheTest, AccountingReturnsToEmptySize) {
  const size_t empty_bytes = cache_.get_memory_bytes();
  WorkloadGenerator generator(1);
  for (int count = 0; count < 3000; ++count) {
    const std::string key_bytes = std::to_string(count % 7);
    access_partition(key_bytes);
    cache_.apply_change(cache_.hash_key(make_key(key_bytes)),
                        encode_changes(generator.draw_changes(4, 100)));
  }
  cache_.set_capacity(0);
  while (cache_.is_over_capacity()) cache_.evict_partition();
  EXPECT_EQ(cache_.get_memory_bytes(), empty_bytes);
}

TEST_F(RowCacheTest, InsertionOfHeadsReadsTheHeaderOfACompressedPartition) {
  ByteBuffer partition;
  append_header(partition, {.tombstone = {0, 1}});
  partition.append(parse_partition(row_).entries);
  for (int index = 0; index < 2000; ++index) {
    cache_.insert_partition(cache_.hash_key(make_key(std::to_string(index))), partition);
  }
  Simulation simulation(1);
  simulation.run_task(simulation.add_machine({}), [&] { return cache_.compress_partitions(); });
  ASSERT_LT(cache_.get_memory_bytes(), kCapacity / 2);
  for (int index = 0; index < 2000; index += 10) {
    const std::string key_bytes = std::to_string(index);
    const HashedKey key = cache_.hash_key(make_key(key_bytes));
    if (!read_cached(key, {})) continue;
    cache_.insert_heads(key, {}, partition);
    ASSERT_TRUE(read_cached(key, {})) << index;
  }
}

}  // namespace
}  // namespace widecore::storage
