#include <gmock/gmock.h>

#include "convergence/repair/repair_service.h"
#include "model/partition_format.h"
#include "storage/log/log_cursor.h"
#include "unit/repair/repair_fixture.h"

namespace widecore::replication {
namespace {

using server::CoreServices;
using RowTimestamps = std::map<std::string, Timestamp>;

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
        const auto cursor = node.store->open_log_cursor(1);
        while (const auto batch = (co_await cursor->read_next_batch()).value()) {
          storage::LogRecordCursor records(*batch);
          for (storage::LogRecord record; records.read_next(record);) {
            RowTimestamps& rows = partitions[std::string(record.mutation.key.bytes)];
            apply_record(record, rows);
            EXPECT_FALSE(has_partial_batch(rows)) << "node " << index << " at " << record.sequence;
          }
        }
        EXPECT_EQ(cursor->get_missing_record_count(), 0);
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

}  // namespace
}  // namespace widecore::replication
