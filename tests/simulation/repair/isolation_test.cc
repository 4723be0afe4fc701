#include <gmock/gmock.h>

#include <set>

#include "convergence/repair/repair_service.h"
#include "model/partition_format.h"
#include "simulation/fixtures/repair_fixture.h"
#include "storage/log/log_cursor.h"

namespace widecore::replication {
namespace {

using server::CoreServices;
using RowTimestamps = std::map<std::string, Timestamp>;

Task<> visit_log_records(storage::Store& store,
                         std::function<void(const storage::LogRecord&)> visit_record) {
  const auto cursor = store.open_log_cursor(storage::LogSequence(1));
  while (const auto batch = (co_await cursor->read_next_batch()).value()) {
    storage::LogRecordCursor records(*batch);
    for (storage::LogRecord record; records.read_next(record);) visit_record(record);
  }
  EXPECT_EQ(cursor->get_missing_record_count(), 0);
}

// A log record becomes visible as a whole, so the prefixes of a log are the states that reads see.
class RepairIsolationTest : public RepairFixture {
 protected:
  // The partitions span several chunks and default-sized mutations. Batches overwrite each other.
  void SetUp() override {
    start_cluster({1, 1, 1});
    Random& random = simulation_.get_random();
    for (Timestamp timestamp = 1; timestamp <= 120; ++timestamp) {
      const std::string key = std::to_string(random.draw_below(4));
      std::vector<storage::Change> changes;
      for (int row = 0; row < 4; ++row) {
        changes.push_back({.position = storage::make_row_position(row, random.draw_below(12)),
                           .liveness = {timestamp},
                           .value = std::string(1000, 'v')});
        batch_rows_[timestamp].push_back(changes.back().position);
      }
      const uint64_t holder_mask = random.draw_between(1, 7);
      for (size_t index = 0; index < nodes_.size(); ++index) {
        if (holder_mask >> index & 1) write_to_store(index, key, storage::encode_changes(changes));
      }
    }
  }

  // A batch is partial if one row has its timestamp and another has an earlier one.
  bool has_partial_batch(RowTimestamps rows) {
    for (const auto& [position, timestamp] : RowTimestamps(rows)) {
      for (const std::string& other : batch_rows_[timestamp]) {
        if (rows[other] < timestamp) return true;
      }
    }
    return false;
  }

  static void apply_record(const storage::LogRecord& record, RowTimestamps& rows) {
    for (EntryCursor entry(parse_partition(record.mutation.partition).entries); entry.is_valid();
         entry.advance()) {
      Cell cell;
      ASSERT_TRUE(entry.get_row().get_cells().read_next(cell));
      Timestamp& timestamp = rows[std::string(entry.get_position())];
      timestamp = std::max(timestamp, cell.liveness.timestamp);
    }
  }

  void expect_no_partial_batch() {
    simulation_.run_for(1s);
    EXPECT_GT(read_metric({}, "widecore_repair_stored_bytes_total"), 0);
    for (size_t index = 0; index < nodes_.size(); ++index) {
      run_on_node(index, 0, [&](CoreServices& node) -> Task<> {
        std::map<std::string, RowTimestamps> partitions;
        co_await visit_log_records(*node.store, [&](const storage::LogRecord& record) {
          RowTimestamps& rows = partitions[std::string(record.mutation.key.bytes)];
          apply_record(record, rows);
          EXPECT_FALSE(has_partial_batch(rows))
              << "node " << index << " at " << record.sequence.get_value();
        });
      });
    }
  }

  std::map<Timestamp, std::vector<std::string>> batch_rows_;
};

TEST_F(RepairIsolationTest, RepairOfAllReplicasShowsNoPartOfABatch) {
  ASSERT_OK(synchronize_ring(0));
  expect_no_partial_batch();
}

TEST_F(RepairIsolationTest, RepairOfAPairShowsNoPartOfABatchOnTheThirdReplica) {
  const NodeId peer = get_node_id(1);
  ASSERT_OK(
      run_on_node(0, 0, [&](CoreServices& node) { return node.repair->repair_with_peer(peer); }));
  expect_no_partial_batch();
}

TEST_F(RepairIsolationTest, PullShowsNoPartOfABatch) {
  const NodeId peer = get_node_id(1);
  ASSERT_OK(
      run_on_node(0, 0, [&](CoreServices& node) { return node.repair->pull_from_peer(peer); }));
  expect_no_partial_batch();
}

storage::Change make_row(int row, Timestamp timestamp, std::string value) {
  return {.position = storage::make_row_position(0, row),
          .liveness = {timestamp},
          .value = std::move(value)};
}

class LargePartitionRepairTest : public RepairFixture {
 protected:
  // Repairs one batch of `row_count` rows of 10 KiB.
  void repair_batch(int row_count) {
    start_cluster({1, 1, 1});
    std::vector<storage::Change> batch(row_count);
    for (int row = 0; row < std::ssize(batch); ++row)
      batch[row] = make_row(row, 1, std::string(10_KiB, 'x'));
    write_to_store(0, "key", storage::encode_changes(batch));
    ASSERT_OK(synchronize_ring(0));
    ASSERT_EQ(read_from_store(1, "key"), read_from_store(0, "key"));
  }
  int count_distinct_mutations() {
    // Node 2 passes its mutations on, so node 1 may log each of them twice.
    std::set<std::string> mutations;
    run_on_node(1, 0, [&](CoreServices& node) {
      return visit_log_records(*node.store, [&](const storage::LogRecord& record) {
        if (record.mutation.key.bytes == "key") mutations.emplace(record.mutation.partition);
      });
    });
    return static_cast<int>(mutations.size());
  }
};

TEST_F(LargePartitionRepairTest, RepairInstallsALargeBatchAsOneSSTable) {
  repair_batch(40);
  EXPECT_LE(count_distinct_mutations(), 1);
  EXPECT_EQ(read_metric(1, "widecore_repair_staged_sstables_total"), 1);
}

// The batch exceeds half a commit log segment of these nodes.
TEST_F(LargePartitionRepairTest, RepairWithLittleMemoryKeepsASmallerBatchWhole) {
  repair_batch(15);
  EXPECT_EQ(count_distinct_mutations(), 1);
}

TEST_F(LargePartitionRepairTest, RepairKeepsABatchAboveTheSegmentSizeWhole) {
  configuration_.storage_memory_percent /= 2;
  repair_batch(25);
  run_on_node(1, 0, [&](CoreServices& node) {
    EXPECT_LT(node.store->get_max_record_size(), 250_KiB);
    // The records may have been flushed. The second is the copy from node 2.
    EXPECT_LE(node.store->get_durable_sequence(), storage::LogSequence(2));
  });
}

// The parameter is the index of the node that leads the repair.
class ShrunkPartitionRepairTest : public RepairFixture, public testing::WithParamInterface<size_t> {
 protected:
  // Writes 400 KiB.
  void write_large_rows(size_t index, int first_row, Timestamp timestamp) {
    for (int row = first_row; row < first_row + 40; ++row) {
      const std::vector changes{make_row(row, timestamp, std::string(10_KiB, 'x'))};
      write_to_store(index, "key", storage::encode_changes(changes));
    }
  }
  // The batch replaces the partition by a first and a last row.
  void write_batch(size_t index) {
    using storage::Change;
    const std::vector batch{
        Change{.kind = Change::Kind::partition_deletion, .liveness = {2, UINT32_MAX}},
        make_row(0, 3, "first row"), make_row(100, 3, "last row")};
    write_to_store(index, "key", storage::encode_changes(batch));
  }
  // The first mutation with a row of the batch must have both.
  void expect_whole_batch(size_t index) {
    bool has_first_row = false;
    bool has_last_row = false;
    run_on_node(index, 0, [&](CoreServices& node) {
      return visit_log_records(*node.store, [&](const storage::LogRecord& record) {
        has_first_row |= record.mutation.partition.contains("first row");
        has_last_row |= record.mutation.partition.contains("last row");
        EXPECT_EQ(has_first_row, has_last_row) << index;
      });
    });
    EXPECT_TRUE(has_first_row) << index;
  }
};

// Node 0 has missed the batch that replaced its 400 KiB by a first and a last row, and node 2 has
// missed both.
TEST_P(ShrunkPartitionRepairTest, EachMutationHasBothRowsOfTheBatchOrNeither) {
  start_cluster({1, 1, 1});
  write_large_rows(0, 1, 1);
  write_batch(1);
  ASSERT_OK(synchronize_ring(GetParam()));
  for (const size_t index : {0, 2}) {
    EXPECT_EQ(read_from_store(index, "key"), read_from_store(1, "key"));
    run_on_node(index, 0, [&](CoreServices& node) {
      return visit_log_records(*node.store, [&](const storage::LogRecord& record) {
        const Bytes partition = record.mutation.partition;
        EXPECT_EQ(partition.contains("first row"), partition.contains("last row")) << index;
      });
    });
  }
}

// Node 1 also has 400 KiB, which only node 0 has overwritten.
TEST_P(ShrunkPartitionRepairTest, TwoLargeVersionsShowNoPartOfTheBatch) {
  core_memory_bytes_ = 64_MiB;  // No log record is flushed and removed.
  start_cluster({1, 1, 1});
  write_large_rows(0, 1, 1);
  write_batch(1);
  write_large_rows(1, 41, 4);
  for (int row = 41; row <= 80; ++row) {
    write_to_store(0, "key", storage::encode_changes(std::vector{make_row(row, 5, "small")}));
  }
  ASSERT_OK(synchronize_ring(GetParam()));
  for (const size_t index : {0, 2}) {
    EXPECT_LT(read_from_store(index, "key").size(), 10_KiB);
    expect_whole_batch(index);
  }
}

// Node 1 has a batch of a first and a last row. All nodes have 400 KiB between those rows, which
// only node 2 has overwritten.
class PairwiseRepairTest : public ShrunkPartitionRepairTest {
 protected:
  void SetUp() override {
    core_memory_bytes_ = 64_MiB;  // No log record is flushed and removed.
    start_cluster({1, 1, 3});
    for (size_t index = 0; index < 3; ++index) write_large_rows(index, 1, 1);
    for (int row = 1; row <= 40; ++row) {
      write_to_store(2, "key", storage::encode_changes(std::vector{make_row(row, 2, "small")}));
    }
    const std::vector batch{make_row(0, 3, "first row"), make_row(100, 3, "last row")};
    write_to_store(1, "key", storage::encode_changes(batch));
  }

  Result<convergence::RepairSummary> repair_first_two_nodes() {
    const NodeId peer = get_node_id(0);
    return run_on_node(1, 0,
                       [&](CoreServices& node) { return node.repair->repair_with_peer(peer); });
  }
};

TEST_F(PairwiseRepairTest, RepairOfAllReplicasKeepsTheBatchWhole) {
  ASSERT_OK(synchronize_ring(1));
  EXPECT_LT(read_from_store(0, "key").size(), 10_KiB);
  expect_whole_batch(0);
}

// The merge of nodes 0 and 1 is a large partition.
TEST_F(PairwiseRepairTest, RepairOfTwoReplicasKeepsTheBatchWhole) {
  ASSERT_OK(repair_first_two_nodes());
  expect_whole_batch(0);
}

TEST_F(PairwiseRepairTest, PullKeepsTheBatchWhole) {
  const NodeId peer = get_node_id(1);
  ASSERT_OK(
      run_on_node(0, 0, [&](CoreServices& node) { return node.repair->pull_from_peer(peer); }));
  expect_whole_batch(0);
}

TEST_F(PairwiseRepairTest, RepairBesideAnUnreachableReplicaKeepsTheBatchWhole) {
  simulation_.isolate_machine(*machines_[2]);
  ASSERT_OK(repair_first_two_nodes());
  expect_whole_batch(0);
}

INSTANTIATE_TEST_SUITE_P(Leaders, ShrunkPartitionRepairTest, testing::Range<size_t>(0, 3));

}  // namespace
}  // namespace widecore::replication
