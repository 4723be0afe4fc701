#include "convergence/repair/data_chunk.h"
#include "convergence/repair/fragment_set.h"
#include "model/merge.h"
#include "simulation/fixtures/repair_fixture.h"

namespace widecore::replication {
namespace {

using convergence::RepairMode;
using storage::Change;
using storage::make_row_position;

// The parts of a row have 1 MiB on these nodes.
constexpr size_t kRowPartBytes = 1_MiB;
constexpr int kElementCount = 450;
constexpr size_t kElementSize = 10'000;

class LargeRowRepairTest : public RepairFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  LargeRowRepairTest() : RepairFixture(GetParam()) {}

  // The tombstones date from 1970, so none may become purgeable.
  void SetUp() override {
    configuration_.purge_margin_s = 24h * 365 * 100;
    start_cluster();
  }

  // Writes to one node, and to each other one with `probability`.
  void write_change(const Change& change, double probability) {
    Random& random = simulation_.get_random();
    const ByteBuffer partition = storage::encode_changes({change});
    const size_t first_index = random.draw_below(nodes_.size());
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (index == first_index || random.draw_bool(probability)) {
        write_to_store(index, "key", partition);
      }
    }
    const ByteBuffer previous = std::exchange(expected_, {});
    merge_partitions(std::array<Bytes, 2>{previous, partition}, expected_);
  }

  // Large static cells, and a large row between small ones. Tombstones cover some elements.
  void write_divergent_partition() {
    const double probability = simulation_.get_random().draw_fraction();
    const std::string large_row = make_row_position(1, 5);
    for (const std::string& position : {std::string(), large_row}) {
      for (int index = 0; index < kElementCount; ++index) {
        write_change({.position = position,
                      .liveness = {100 + index},
                      .column_id = static_cast<ColumnId>(1 + index % 2),
                      .path = std::to_string(index),
                      .value = std::string(kElementSize, 'v')},
                     probability);
      }
      write_change({.position = position, .liveness = {200, 1}, .column_id = 2, .is_deleted = true},
                   0);
    }
    for (uint16_t index = 0; index < 10; ++index) {
      write_change({.position = make_row_position(1, index), .liveness = {1000}, .value = "v"}, 0);
    }
    write_change({.kind = Change::Kind::range_deletion,
                  .position = storage::make_group_prefix(1),
                  .end_position = storage::make_group_prefix(2),
                  .liveness = {120, 1}},
                 0);
  }

  ByteBuffer expected_;
};

TEST_P(LargeRowRepairTest, RepairMakesReplicasIdentical) {
  write_divergent_partition();
  EXPECT_GT(synchronize_ring(1, RepairMode::compare).value().difference_count, 0);
  ASSERT_OK(synchronize_ring(GetParam() % nodes_.size()));
  for (size_t index = 0; index < nodes_.size(); ++index) {
    EXPECT_TRUE(read_from_store(index, "key") == expected_.view()) << "node " << index;
  }
  EXPECT_EQ(synchronize_ring(1, RepairMode::compare).value().difference_count, 0);
  EXPECT_EQ(synchronize_ring(2).value().difference_count, 0);
}

TEST_P(LargeRowRepairTest, ChunksAreBoundedAndMergeToThePartition) {
  write_divergent_partition();
  constexpr size_t kSingleCoreNode = 2;
  ByteBuffer merged;
  size_t chunk_count = 0;
  for (std::optional start = convergence::DataBoundary(); start; ++chunk_count) {
    const convergence::ChunkBounds bounds{.table_id = table_id_, .start = *start};
    const PurgeHooks hooks;
    auto chunk = run_on_node(kSingleCoreNode, 0, [&](server::CoreServices& node) {
      return load_chunk(*node.store, hooks, bounds, 16_KiB, storage::LostSpanPolicy::fail,
                        kRowPartBytes / 4);
    });
    ASSERT_OK(chunk);
    // A chunk may have one part of the static cells and one of a row.
    EXPECT_LT(chunk->byte_count, 2 * (kRowPartBytes / 4) + 4 * kElementSize);
    for (const convergence::ChunkPartition& part : chunk->partitions) {
      ASSERT_OK(validate_partition(part.data));
      const ByteBuffer previous = std::exchange(merged, {});
      merge_partitions(std::array<Bytes, 2>{previous, part.data}, merged);
    }
    start = chunk->cut;
  }
  EXPECT_GT(chunk_count, 8);
  EXPECT_TRUE(merged.view() == read_from_store(kSingleCoreNode, "key"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeRowRepairTest, testing::Range<uint64_t>(1, 4));

// The parameter is the size of the static value.
class StaticValueRepairTest : public RepairFixture, public testing::WithParamInterface<size_t> {
 protected:
  static constexpr size_t kSingleCoreNode = 2;
  static constexpr uint16_t kRowCount = 300;

  void SetUp() override {
    start_cluster();
    std::vector<Change> changes = {{.liveness = {1}, .value = std::string(GetParam(), 's')}};
    for (uint16_t index = 0; index < kRowCount; ++index) {
      changes.push_back({.position = make_row_position(1, index),
                         .liveness = {1},
                         .value = std::string(3000, 'v')});
    }
    partition_ = storage::encode_changes(changes);
    write_to_store(kSingleCoreNode, "key", partition_);
  }

  ByteBuffer partition_;
};

TEST_P(StaticValueRepairTest, RepairComparesItOnce) {
  ASSERT_OK(synchronize_ring(0));
  for (size_t index = 0; index < nodes_.size(); ++index) {
    EXPECT_TRUE(read_from_store(index, "key") == partition_.view()) << "node " << index;
  }
  for (const RepairMode mode : {RepairMode::repair, RepairMode::compare}) {
    const convergence::RepairSummary summary = synchronize_ring(1, mode).value();
    EXPECT_EQ(summary.difference_count, 0);
    EXPECT_LT(summary.compared_bytes, partition_.size() + GetParam());
  }
}

// The limits are those of a snapshot.
TEST_P(StaticValueRepairTest, ChunksHaveItOnce) {
  ByteBuffer merged;
  size_t byte_count = 0;
  size_t part_count = 0;
  for (std::optional start = convergence::DataBoundary(); start;) {
    const convergence::ChunkBounds bounds{.table_id = table_id_, .start = *start};
    const PurgeHooks hooks;
    auto chunk = run_on_node(kSingleCoreNode, 0, [&](server::CoreServices& node) {
      return load_chunk(*node.store, hooks, bounds, 128_KiB, storage::LostSpanPolicy::fail, 64_MiB);
    });
    ASSERT_OK(chunk);
    for (const convergence::ChunkPartition& part : chunk->partitions) {
      byte_count += part.data.size();
      ++part_count;
      const ByteBuffer previous = std::exchange(merged, {});
      merge_partitions(std::array<Bytes, 2>{previous, part.data}, merged);
    }
    start = chunk->cut;
  }
  EXPECT_TRUE(merged.view() == partition_.view());
  EXPECT_LT(byte_count, partition_.size() + GetParam());
  EXPECT_LT(part_count, kRowCount / 10);
}

INSTANTIATE_TEST_SUITE_P(Sizes, StaticValueRepairTest, testing::Values(30'000, 100'000, 300'000));

class DeletedPartitionRepairTest : public RepairFixture {};

// The initiator of a repair and its peers read with different limits.
TEST_F(DeletedPartitionRepairTest, AllPartsHaveOneHeaderFragment) {
  constexpr size_t kSingleCoreNode = 2;
  configuration_.purge_margin_s = 24h * 365 * 100;
  start_cluster();
  std::vector<Change> changes = {{.kind = Change::Kind::partition_deletion, .liveness = {1, 1}},
                                 {.liveness = {2}, .value = "static"}};
  for (uint16_t index = 0; index < 300; ++index) {
    changes.push_back({.position = make_row_position(1, index),
                       .liveness = {2},
                       .value = std::string(3000, 'v')});
  }
  write_to_store(kSingleCoreNode, "key", storage::encode_changes(changes));
  const convergence::ChunkBounds bounds{.table_id = table_id_};
  const PurgeHooks hooks;
  auto chunk = run_on_node(kSingleCoreNode, 0, [&](server::CoreServices& node) {
    return load_chunk(*node.store, hooks, bounds, 2_MiB, storage::LostSpanPolicy::fail, 64_MiB);
  });
  ASSERT_OK(chunk);
  ASSERT_GT(chunk->partitions.size(), 1);
  const auto fragment_set = run_on_node(kSingleCoreNode, 0, [&](server::CoreServices&) {
    return convergence::FragmentSet::build(std::move(chunk->partitions), 1);
  });
  EXPECT_EQ(std::ranges::count(fragment_set.get_fragments(), convergence::FragmentKind::header,
                               &convergence::Fragment::kind),
            1);
}

}  // namespace
}  // namespace widecore::replication
