// Known issues of the capacity of flushes and compaction, on whole nodes.
#include <gtest/gtest-spi.h>

#include "cql/query_processor.h"
#include "simulation/fixtures/purge_fixture.h"

namespace widecore::replication {
namespace {

class StorageCapacityTest : public PurgeFixture {
 protected:
  // The node with one core.
  static constexpr size_t kNode = 1;

  // Returns the bytes that the node writes to merge two runs of each table.
  double measure_merge_bytes(int table_count) {
    for (int table = 0; table < table_count; ++table) {
      write_to_all(fmt::format("CREATE TABLE IF NOT EXISTS t{} (k int PRIMARY KEY)", table));
    }
    for (int run = 0; run < 2; ++run) {
      compact_node(kNode);
      for (int table = 0; table < table_count; ++table) {
        write_to_all(fmt::format("INSERT INTO t{} (k) VALUES (0)", table));
      }
      flush_node(kNode);
    }
    const auto read_written_bytes = [&] {
      return cluster.read_metric(kNode, "widecore_disk_bytes_total", {{"operation", "write"}});
    };
    const double initial_bytes = read_written_bytes();
    compact_node(kNode);
    return read_written_bytes() - initial_bytes;
  }

  // Stores an error in `load_status_`.
  Task<> load_row(std::string text) {
    cql::Session session{.keyspace = "ks"};
    cql::Response response;
    const protocol::QueryRequest request{text, {.consistency = ConsistencyLevel::quorum}};
    const Result<> status =
        co_await cluster.get_node(kNode).get_services().query_processor->execute_request(
            session, request, response);
    if (!status) load_status_ = status;
  }

  // Ends with the first error of any caller.
  Task<> load_partition() {
    while (next_row_ < 6000 && load_status_) {
      co_await load_row(fmt::format("INSERT INTO t (k, c, v) VALUES ('a', {}, '{}')", next_row_++,
                                    std::string(50_KiB, 'x')));
    }
  }

  int next_row_ = 0;
  Result<> load_status_;
};

TEST_F(StorageCapacityTest, MergingAllTablesWritesMoreThanLinearBytes) {
  constexpr int kTableCount = 50;
  const double few_bytes = measure_merge_bytes(kTableCount);
  const double many_bytes = measure_merge_bytes(8 * kTableCount);
  ASSERT_GT(few_bytes, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(many_bytes, 12 * few_bytes), "many_bytes");
}

// A flush writes a file for each table, and frees its memory only after the last one.
TEST_F(StorageCapacityTest, KnownIssueFlushOfManyTablesOnASlowDiskFailsWrites) {
  constexpr int kTableCount = 200;
  for (int table = 0; table < kTableCount; ++table) {
    write_to_all(fmt::format("CREATE TABLE t{} (k int PRIMARY KEY, v text)", table));
  }
  for (size_t node = 0; node < kNodeCount; ++node) {
    DiskOptions& disk = cluster.get_machine(node).get_disk().get_options();
    disk.min_latency = disk.max_latency = 60ms;
  }
  const auto load_tables = [&]() -> Task<> {
    while (next_row_ < 3000 && load_status_) {
      const int row = next_row_++;
      co_await load_row(fmt::format("INSERT INTO t{} (k, v) VALUES ({}, '{}')", row % kTableCount,
                                    row, std::string(1_KiB, 'x')));
    }
  };
  run_on_node(kNode, [&](server::CoreServices&) -> Task<> {
    WaitGroup writers;
    for (int count = 0; count < 16; ++count) writers.spawn(load_tables());
    co_await writers.wait();
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(load_status_), "before the deadline");
}

// A core admits at most 48 flushes during the merge of one partition, which here has hundreds.
TEST_F(StorageCapacityTest, LoadOfALargePartitionWithBoundedConcurrencyFails) {
  const auto device = std::make_shared<SimulatedDevice>(SimulatedDevice{3000, 100e6});
  for (size_t node = 0; node < kNodeCount; ++node) {
    cluster.get_machine(node).get_disk().get_options().device = device;
  }
  run_on_node(kNode, [&](server::CoreServices&) -> Task<> {
    WaitGroup writers;
    for (int count = 0; count < 16; ++count) writers.spawn(load_partition());
    co_await writers.wait();
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(load_status_), "load_status_");
}

}  // namespace
}  // namespace widecore::replication
