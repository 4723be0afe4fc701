#include <gmock/gmock.h>

#include "replication/key_read.h"
#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

constexpr uint32_t kRowCount = 3;
constexpr size_t kValueBytes = 300_KiB;  // Of all rows.

ReadCommand make_uncached_read(Bytes key) {
  return {.key = make_partition_key(key), .now = kNow, .bypass_cache = true};
}

TEST(ResultMemoryTest, ReadsThatWaitForAPausedReplicaDoNotDelayQuorumReads) {
  ReplicaCluster cluster{{{1}, {1}, {1}}};
  const std::string partition = make_row_write(0, 0, 1, std::string(100_KiB, 'x'));
  ASSERT_OK(cluster.write_partition(0, "key", partition, ConsistencyLevel::all));
  cluster.simulation.run_for(1s);
  cluster.get_machine(2).pause_process();
  const ReadCommand command = make_uncached_read("key");
  cluster.simulation.run_task(cluster.get_machine(0), [&]() -> Task<> {
    const auto read_partition = [&](ConsistencyLevel level, Duration timeout) {
      return cluster.get_node(0).coordinators[0]->read(cluster.get_replica_map(), command,
                                                       {level, get_monotonic_time() + timeout});
    };
    WaitGroup blocked_reads;
    for (int count = 0; count < 100; ++count) {
      blocked_reads.spawn(read_partition(ConsistencyLevel::all, 1s));
    }
    co_await sleep_for(100ms);
    EXPECT_OK(co_await read_partition(ConsistencyLevel::quorum, 200ms));
    EXPECT_EQ(blocked_reads.get_pending_count(), 100);
    co_await blocked_reads.wait();
  });
}

enum class ReadKind : uint8_t { forwarded_read, multi_read, scan };

// Node 0 reads a large partition whose only replica is node 1. The disk of node 1 is so slow that
// all calls arrive before the first response, so the check on their arrival refuses none.
class LargeResponseTest : public testing::TestWithParam<ReadKind> {
 protected:
  static constexpr double kSlowBytesPerSecond = 20e6;

  void start_cluster(size_t memory_bytes) {
    const NodeLayout layout{.core_count = 1, .memory_bytes_per_core = memory_bytes};
    cluster_ = std::make_unique<ReplicaCluster>(std::vector(2, layout),
                                                ReplicationSettings{.replication_factor = 1});
    while (!cluster_->is_replica(1, key_)) key_ += "x";
    for (uint32_t row = 0; row < kRowCount; ++row) {
      ASSERT_OK(cluster_->write_partition(
          0, key_, make_row_write(0, row, 1, std::string(kValueBytes / kRowCount, 'x'))));
    }
    ASSERT_OK(cluster_->simulation.run_task(cluster_->get_machine(1), [&] {
      return cluster_->get_node(1).stores[0]->flush_memtables();
    }));
    ASSERT_EQ(count_refused_reads(1), 0);
    DiskOptions& disk = cluster_->get_machine(1).get_disk().get_options();
    disk.min_latency = disk.max_latency = 2ms;
  }
  void limit_bandwidth() {
    cluster_->simulation.set_send_bandwidth(cluster_->get_machine(1), kSlowBytesPerSecond);
  }

  Task<Result<ReadResult>> read_large_partition() {
    Coordinator& coordinator = *cluster_->get_node(0).coordinators[0];
    const ReplicaMap& replica_map = cluster_->get_replica_map();
    const RequestOptions options{ConsistencyLevel::one, get_monotonic_time() + 20s};
    const ReadCommand command = make_uncached_read(key_);
    const Token token = command.key.token;
    if (GetParam() == ReadKind::forwarded_read) {
      co_return co_await coordinator.read(replica_map, command, options);
    }
    if (GetParam() == ReadKind::multi_read) {
      MultiRead read{.replica_map = &replica_map, .command = command, .options = options};
      read.expected_result_bytes = kValueBytes / 2 + 1_KiB;
      read.keys.push_back({key_, token});
      co_await coordinator.read_partitions(read);
      co_return std::move(*read.keys[0].result);
    }
    const ScanCommand scan{
        .table_id = kTableId, .first_token = token, .last_token = token, .now = kNow};
    CO_ASSIGN_OR_RETURN(ScanResult page, co_await coordinator.scan(replica_map, scan, options));
    co_return std::move(page.partitions.at(0).result);
  }

  // Runs `read_count` concurrent reads. Each must return all rows or be refused as overloaded.
  int count_refused_reads(int read_count) {
    int refused_count = 0;
    const auto run_read = [&]() -> Task<> {
      const Result<ReadResult> result = co_await read_large_partition();
      if (result) {
        EXPECT_GT(result->partition.size(), kValueBytes);
        co_return;
      }
      EXPECT_EQ(result.error().code, ErrorCode::overloaded);
      EXPECT_THAT(result.error().message, testing::HasSubstr("response queue is full"));
      ++refused_count;
    };
    cluster_->simulation.run_task(cluster_->get_machine(0), [&]() -> Task<> {
      WaitGroup reads;
      for (int count = 0; count < read_count; ++count) reads.spawn(run_read());
      co_await reads.wait();
    });
    return refused_count;
  }

  std::unique_ptr<ReplicaCluster> cluster_;
  std::string key_ = "key";
};

TEST_P(LargeResponseTest, ResponsesAboveTheSendMemoryAreRefused) {
  start_cluster(64_MiB);
  limit_bandwidth();
  const int refused_count = count_refused_reads(120);
  EXPECT_GT(refused_count, 40);
  EXPECT_LT(refused_count, 100);
  EXPECT_EQ(count_refused_reads(1), 0);
}

// The results are three times the memory of a request class, which is 1/32 of that of the core.
TEST_P(LargeResponseTest, SlowLinkCarriesAllResultsThatACoordinatorAdmits) {
  start_cluster(64_MiB);
  limit_bandwidth();
  for (int count = 0; count < 5; ++count) EXPECT_EQ(count_refused_reads(20), 0);
}

TEST_P(LargeResponseTest, LimitGrowsWithTheMemoryOfTheCore) {
  start_cluster(512_MiB);
  EXPECT_EQ(count_refused_reads(120), 0);
  limit_bandwidth();
  EXPECT_EQ(count_refused_reads(120), 0);
}

INSTANTIATE_TEST_SUITE_P(Kinds, LargeResponseTest,
                         testing::Values(ReadKind::forwarded_read, ReadKind::multi_read,
                                         ReadKind::scan));

}  // namespace
}  // namespace widecore::replication
