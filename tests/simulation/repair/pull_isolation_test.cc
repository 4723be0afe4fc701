#include "convergence/repair/repair_service.h"
#include "model/partition_format.h"
#include "simulation/fixtures/repair_fixture.h"
#include "storage/log/log_cursor.h"

namespace widecore::replication {
namespace {

using server::CoreServices;
using storage::Change;
using PullIsolationTest = RepairFixture;

// Each node has 400 KiB that only the other has deleted or overwritten, and node 0 has missed the
// batch.
TEST_F(PullIsolationTest, PullOfALargeVersionKeepsABatchWhole) {
  core_memory_bytes_ = 64_MiB;  // No log record is flushed and removed.
  start_cluster({1, 1, 1});
  const auto make_row = [](int row, Timestamp timestamp, std::string value) {
    return Change{.position = storage::make_row_position(0, row),
                  .liveness = {timestamp},
                  .value = std::move(value)};
  };
  const auto write_changes = [&](size_t index, const std::vector<Change>& changes) {
    write_to_store(index, "key", storage::encode_changes(changes));
  };
  const std::string large_value(10_KiB, 'x');
  for (int row = 1; row <= 40; ++row) {
    write_changes(0, {make_row(row, 1, large_value), make_row(row + 40, 5, "small")});
    write_changes(1, {make_row(row + 40, 4, large_value)});
  }
  write_changes(1, {Change{.kind = Change::Kind::partition_deletion, .liveness = {2, UINT32_MAX}},
                    make_row(0, 3, "first row"), make_row(100, 3, "last row")});
  const NodeId peer = get_node_id(1);
  ASSERT_OK(
      run_on_node(0, 0, [&](CoreServices& node) { return node.repair->pull_from_peer(peer); }));
  ASSERT_LT(read_from_store(0, "key").size(), 10_KiB);
  bool has_first_row = false;
  bool has_last_row = false;
  run_on_node(0, 0, [&](CoreServices& node) -> Task<> {
    const auto cursor = node.store->open_log_cursor(storage::LogSequence(1));
    while (const auto batch = (co_await cursor->read_next_batch()).value()) {
      storage::LogRecordCursor records(*batch);
      for (storage::LogRecord record; records.read_next(record);) {
        const Bytes partition = record.mutation.partition;
        has_first_row |= partition.contains("first row");
        has_last_row |= partition.contains("last row");
        EXPECT_EQ(has_first_row, has_last_row);
      }
    }
  });
  EXPECT_TRUE(has_first_row);
}

}  // namespace
}  // namespace widecore::replication
