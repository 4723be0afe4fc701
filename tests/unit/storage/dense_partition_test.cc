#include "storage/memory/dense_partition.h"

#include "model/merge.h"
#include "storage/memory/row_cache.h"
#include "unit/storage/store_test_support.h"

namespace widecore::storage {
namespace {

constexpr uint8_t kGroupCount = 8;
constexpr uint16_t kGroupSize = 12;

Change draw_row(Random& random, Timestamp min_timestamp) {
  const auto ttl_seconds = static_cast<uint32_t>(random.draw_between(1, 3000));
  Change change{
      .position = make_row_position(random.draw_below(kGroupCount), random.draw_below(kGroupSize)),
      .liveness = {min_timestamp + random.draw_between(0, 3), ttl_seconds, ttl_seconds},
      .value = std::string(random.draw_below(140), '\0')};
  for (char& byte : change.value) byte = static_cast<char>(random());
  return change;
}

// Most have no range tombstone, and some have only rows of one shape.
ByteBuffer draw_partition(Random& random, WorkloadGenerator& generator) {
  std::vector<Change> changes;
  for (size_t count = random.draw_below(300); count != 0; --count)
    changes.push_back(draw_row(random, 1));
  for (size_t count = random.draw_below(3) * 4; count != 0; --count) {
    for (Change& change : generator.draw_changes(kGroupCount, kGroupSize)) {
      change.value.resize(std::min<size_t>(change.value.size(), 200));
      if (change.kind != Change::Kind::range_deletion || random.draw_bool(0.1))
        changes.push_back(std::move(change));
    }
  }
  return encode_changes(changes);
}

TEST(DensePartitionTest, GivesSameResultsAsEncodedPartition) {
  Random random(1);
  WorkloadGenerator generator(1);
  size_t dense_count = 0;
  size_t reduced_count = 0;
  for (int iteration = 0; iteration < 2000; ++iteration) {
    const ByteBuffer partition = draw_partition(random, generator);
    ByteBuffer dense;
    if (!DensePartition::encode_partition(partition, dense)) {
      ASSERT_TRUE(dense.empty());
      continue;
    }
    ++dense_count;
    ByteBuffer rows;
    DensePartition(dense).decode_partition(rows);
    ASSERT_EQ(rows.view(), partition.view());
    for (int read_count = 0; read_count < 30; ++read_count) {
      ByteBuffer ranges;
      ReadCommand command{.slice = generator.draw_slice(kGroupCount, kGroupSize, ranges),
                          .now = static_cast<WallSeconds>(random.draw_below(3000))};
      if (random.draw_bool(0.2)) command.byte_limit = random.draw_between(1, 2000);
      DensePartition(dense).decode_rows(command, rows);
      reduced_count += rows.size() < partition.size() / 2;
      ReadResult actual;
      ReadResult expected;
      select_from_partition(command, rows, actual);
      select_from_partition(command, partition, expected);
      ASSERT_EQ(serialize(actual).view(), serialize(expected).view()) << iteration;
    }
  }
  EXPECT_GT(dense_count, 1000);
  EXPECT_GT(reduced_count, 10'000);
}

TEST(DensePartitionTest, GivesSameResultsForAllKeyShapes) {
  Random random(1);
  size_t dense_count = 0;
  for (int iteration = 0; iteration < 3000; ++iteration) {
    // For each clustering column, its fixed size or 0.
    std::vector<size_t> column_sizes(random.draw_below(4));
    for (size_t& size : column_sizes) size = random.draw_bool(0.5) ? random.draw_between(1, 32) : 0;
    const size_t max_variable_size = random.draw_bool(0.8) ? 3 : 70;
    std::vector<Change> changes(random.draw_between(1, 200));
    for (Change& change : changes) {
      change = draw_row(random, random.draw_below(1000));
      ByteBuffer position;
      for (const size_t size : column_sizes) {
        std::string value(size != 0 ? size : random.draw_between(1, max_variable_size), '\0');
        value.back() = static_cast<char>(random.draw_below(5));
        if (random.draw_bool(0.002)) value.clear();
        (size != 0 ? append_fixed_component : append_variable_component)(position, value,
                                                                         iteration % 2 == 0);
      }
      position.push_back(kRowSuffix);
      change.position = position.view();
    }
    const ByteBuffer partition = encode_changes(changes);
    ByteBuffer dense;
    if (!DensePartition::encode_partition(partition, dense)) continue;
    ++dense_count;
    for (size_t component_count = 0; component_count <= column_sizes.size(); ++component_count) {
      const ReadCommand command{
          .slice = {.row_limit = static_cast<uint32_t>(random.draw_between(1, 200)),
                    .group_component_count = static_cast<uint8_t>(component_count)},
          .now = 1000};
      ByteBuffer rows;
      DensePartition(dense).decode_rows(command, rows);
      ReadResult actual;
      ReadResult expected;
      select_from_partition(command, rows, actual);
      select_from_partition(command, partition, expected);
      ASSERT_EQ(serialize(actual).view(), serialize(expected).view()) << iteration;
    }
  }
  EXPECT_GT(dense_count, 2000);
}

TEST(DensePartitionTest, FullCacheKeepsHotPartitionsCompressedUnderWrites) {
  constexpr size_t kPartitionCount = 250;
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine({});
  Random random(1);
  WorkloadGenerator generator(1);
  RowCache cache(1_MiB, 1);
  std::vector<ByteBuffer> partitions(kPartitionCount);
  for (ByteBuffer& partition : partitions) partition = draw_partition(random, generator);
  size_t compressed_hot_read_count = 0;
  for (int step = 0; step < 100'000; ++step) {
    if (step % 500 == 0) simulation.run_task(machine, [&] { return cache.compress_partitions(); });
    const size_t index = random.draw_below(random.draw_bool(0.5) ? 10 : kPartitionCount);
    const std::string key_bytes = std::to_string(index);
    const HashedKey key = cache.hash_key(make_key(key_bytes));
    ByteBuffer& partition = partitions[index];
    if (random.draw_bool(0.2)) {
      std::vector<Change> changes{draw_row(random, Timestamp{step} << 24)};
      if (index != 0 && random.draw_bool(0.05)) {
        changes = generator.draw_changes(kGroupCount, kGroupSize);
        for (Change& change : changes) {
          change.value.resize(std::min<size_t>(change.value.size(), 50));
          change.liveness.timestamp += Timestamp{step} << 24;
        }
      }
      const ByteBuffer change = encode_changes(changes);
      cache.apply_change(key, change);
      ByteBuffer merged;
      merge_partitions(std::array<Bytes, 2>{partition, change}, merged);
      partition = std::move(merged);
      continue;
    }
    ByteBuffer ranges;
    const ReadCommand command{.key = key.key,
                              .slice = generator.draw_slice(kGroupCount, kGroupSize, ranges),
                              .now = 1000};
    ReadResult actual;
    if (!cache.read_partition(key, command, actual)) {
      cache.remove_partition(key);
      cache.insert_partition(key, partition);
      continue;
    }
    ReadResult expected;
    select_from_partition(command, partition, expected);
    ASSERT_EQ(serialize(actual).view(), serialize(expected).view()) << step;
    if (index >= 10 || step % 100 != 0) continue;
    cache.visit_buckets(0, SIZE_MAX, [&](const RowCache::PartitionUse& use) {
      compressed_hot_read_count += use.key == key.key && use.memory_bytes < partition.size() &&
                                   use.read_count > CachePolicy::kMaxReadCount / 2;
    });
  }
  EXPECT_GT(compressed_hot_read_count, 20);
}

}  // namespace
}  // namespace widecore::storage
