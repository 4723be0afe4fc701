#include <gmock/gmock.h>

#include "replication/key_read.h"
#include "replication/messages/messages.h"
#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

// More than a replica has slots for cache misses.
constexpr size_t kRequestCount = 5000;

class ReplicaWaitTest : public testing::Test {
 protected:
  ReplicaWaitTest() {
    EXPECT_OK(cluster_.write_partition(0, "cold", row_, ConsistencyLevel::all));
    EXPECT_OK(cluster_.simulation.run_task(cluster_.get_machine(0), [&] {
      return cluster_.get_node(0).stores[0]->flush_memtables();
    }));
  }

  // Runs on node 1, and calls node 0.
  Task<Result<ByteBuffer>> call_replica(rpc::Verb verb, Bytes payload) {
    const ReplicaCluster::Node& caller = cluster_.get_node(1);
    const auto& metadata = caller.cluster_services[0]->get_metadata();
    return caller.rpc_services[0]->call_raw(
        metadata->get_node(cluster_.get_node_id(0)).get_endpoint(), verb, ByteBuffer(payload),
        kNoDeadline);
  }
  // Returns when the replica has no slot for another of these requests.
  void fill_slots(rpc::Verb verb, Bytes payload) {
    for (size_t count = 0; count < kRequestCount; ++count) {
      cluster_.get_machine(1).spawn_task([=, this]() -> Task<> {
        const Result<ByteBuffer> response = co_await call_replica(verb, payload);
        ++outcome_counts_[response ? "success" : get_error_code_name(response.error().code)];
      });
    }
    ASSERT_TRUE(
        cluster_.simulation.run_until([&] { return outcome_counts_.contains("overloaded"); }, 1s));
  }
  Result<ByteBuffer> read_uncached_key() {
    ByteBuffer payload;
    append_read_request(payload, {{.key = make_partition_key("cold"), .bypass_cache = true}});
    return cluster_.simulation.run_task(cluster_.get_machine(1),
                                        [&] { return call_replica(kReadVerb, payload); });
  }

  ReplicaCluster cluster_{{{1}, {1}, {1}}};
  DiskOptions& disk_ = cluster_.get_machine(0).get_disk().get_options();
  const std::string row_ = make_row_write(1, 1, 10, "value");
  std::map<std::string_view, size_t> outcome_counts_;
};

TEST_F(ReplicaWaitTest, ReadsThatAwaitAFailingLogExpireAndBlockNoOtherRead) {
  disk_.write_error_probability = 1;
  ASSERT_OK(cluster_.write_partition(1, "unsynced", row_));
  ByteBuffer payload;
  append_read_request(payload, {.command = {.key = make_partition_key("unsynced")},
                                .mode = ReadMode::after_sync,
                                .sync_timeout_ms = 500});
  fill_slots(kReadVerb, payload);
  EXPECT_OK(read_uncached_key());
  cluster_.simulation.run_for(1s);
  EXPECT_EQ(outcome_counts_["timeout"] + outcome_counts_["overloaded"], kRequestCount);
  EXPECT_GT(outcome_counts_["timeout"], 0);
}

TEST_F(ReplicaWaitTest, QueuedScansExpireAndBlockNoRead) {
  disk_.min_latency = disk_.max_latency = 50ms;
  ScanRequest request{{.table_id = kTableId}};
  request.timeout_ms = 200;
  const ByteBuffer payload = serialize(request);
  fill_slots(kScanVerb, payload);
  EXPECT_OK(read_uncached_key());
  cluster_.simulation.run_for(500ms);
  EXPECT_GT(outcome_counts_["timeout"], kRequestCount / 2);
  EXPECT_EQ(outcome_counts_["success"] + outcome_counts_["timeout"] + outcome_counts_["overloaded"],
            kRequestCount);
}

// Requests arrive on core 0 of node 0, whose core 1 is frozen.
class FrozenCoreTest : public testing::Test {
 protected:
  FrozenCoreTest() {
    for (int index = 0; keys_[0].empty() || keys_[1].empty(); ++index) {
      const std::string key = "a key that is longer than an inline string " + std::to_string(index);
      keys_[cluster_.get_owning_core(0, key)] = key;
    }
    for (const std::string& key : keys_) {
      EXPECT_OK(
          cluster_.write_partition(0, key, make_row_write(1, 1, 10, "old"), ConsistencyLevel::all));
    }
    cluster_.get_machine(0).pause_core(1);
  }

  template <typename Function>
  auto run_request(Function function) {
    return cluster_.simulation.run_task(cluster_.get_machine(0), std::move(function), 1200ms);
  }
  Result<> write_row(Bytes key, Bytes row) {
    return run_request([&] {
      return coordinator_.write(cluster_.get_replica_map(), {make_partition_key(key), row},
                                ReplicaCluster::make_options(ConsistencyLevel::quorum));
    });
  }
  Result<ReadResult> read_key(Bytes key) {
    const ReadCommand command{.key = make_partition_key(key)};
    return run_request([&] {
      return coordinator_.read(cluster_.get_replica_map(), command,
                               ReplicaCluster::make_options(ConsistencyLevel::quorum));
    });
  }
  void resume_core() {
    cluster_.get_machine(0).resume_process();
    cluster_.simulation.run_for(1s);
  }

  ReplicaCluster cluster_{{{2}, {2}, {2}}};
  Coordinator& coordinator_ = *cluster_.get_node(0).coordinators[0];
  std::array<std::string, 2> keys_;  // By owning core.
};

TEST_F(FrozenCoreTest, RequestsExpireAndAreThenRefusedUntilTheCoreResumes) {
  const std::string row = make_row_write(1, 1, 11, "new");
  const Result<> first_write = write_row(keys_[1], row);
  ASSERT_EQ(get_error_code(first_write), ErrorCode::timeout);
  EXPECT_TRUE(first_write.error().may_be_applied());
  EXPECT_EQ(get_error_code(read_key(keys_[1])), ErrorCode::timeout);

  cluster_.simulation.run_for(2s);
  const Result<> second_write = write_row(keys_[1], row);
  ASSERT_EQ(get_error_code(second_write), ErrorCode::unavailable);
  EXPECT_FALSE(second_write.error().may_be_applied());
  EXPECT_EQ(get_error_code(read_key(keys_[1])), ErrorCode::unavailable);
  EXPECT_OK(write_row(keys_[0], row));

  resume_core();
  EXPECT_OK(write_row(keys_[1], row));
  EXPECT_OK(read_key(keys_[1]));
}

TEST_F(FrozenCoreTest, LargeWriteIsRefusedAtItsDeadline) {
  const Result<> status = write_row(keys_[1], make_row_write(1, 1, 11, std::string(1_MiB, 'x')));
  ASSERT_EQ(get_error_code(status), ErrorCode::unavailable);
  EXPECT_FALSE(status.error().may_be_applied());
}

TEST_F(FrozenCoreTest, LargeWriteTimesOutIfTheCoreStopsDuringIt) {
  resume_core();
  cluster_.get_machine(1).pause_process();  // The write waits for this replica.
  const std::string row = make_row_write(1, 1, 11, std::string(1_MiB, 'x'));
  std::optional<Result<>> status;
  cluster_.get_machine(0).spawn_task([&]() -> Task<> {
    status =
        co_await coordinator_.write(cluster_.get_replica_map(), {make_partition_key(keys_[1]), row},
                                    ReplicaCluster::make_options(ConsistencyLevel::all));
  });
  cluster_.simulation.run_for(100ms);
  ASSERT_FALSE(status);
  cluster_.get_machine(0).pause_core(1);
  cluster_.simulation.run_for(1200ms);
  ASSERT_TRUE(status);
  ASSERT_EQ(get_error_code(*status), ErrorCode::timeout);
  EXPECT_TRUE(status->error().may_be_applied());
  resume_core();
}

TEST_F(FrozenCoreTest, AbandonedWriteUsesNoDataOfItsCaller) {
  std::string row = make_row_write(1, 1, 11, "new");
  const Result<> status = cluster_.simulation.run_task(
      cluster_.get_machine(0),
      [&] {
        return coordinator_.write(cluster_.get_replica_map(), {make_partition_key(keys_[1]), row},
                                  {ConsistencyLevel::all, kNoDeadline});
      },
      10s);
  EXPECT_EQ(get_error_code(status), ErrorCode::timeout);
  std::ranges::copy(make_row_write(1, 1, 12, "bad"), row.begin());
  resume_core();
  cluster_.write_to_store(0, "expected", make_row_write(1, 1, 11, "new"));
  EXPECT_EQ(cluster_.read_from_store(0, keys_[1]), cluster_.read_from_store(0, "expected"));
}

TEST_F(FrozenCoreTest, MultiReadReturnsTheKeysOfOtherCores) {
  for (const ErrorCode expected_code : {ErrorCode::timeout, ErrorCode::unavailable}) {
    MultiRead read{.replica_map = &cluster_.get_replica_map(),
                   .command = {.key = {.table_id = kTableId}}};
    for (const std::string& key : keys_) read.keys.push_back({key, compute_token(key)});
    run_request([&] {
      read.options = ReplicaCluster::make_options(ConsistencyLevel::quorum);
      return coordinator_.read_partitions(read);
    });
    EXPECT_EQ(read.keys[0].result->value().live_row_count, 1);
    EXPECT_EQ(get_error_code(*read.keys[1].result), expected_code);
    cluster_.simulation.run_for(3s);
  }
  resume_core();
}

TEST_F(FrozenCoreTest, ScansAvoidTheNode) {
  for (size_t node = 0; node < 3; ++node) {
    const Duration start_time = cluster_.simulation.get_elapsed_time();
    for (int count = 0; count < 20; ++count) {
      const Result<ScanResult> page = cluster_.scan_page(node, {.table_id = kTableId});
      ASSERT_OK(page);
      EXPECT_EQ(page->partitions.size(), 2);
    }
    EXPECT_LT(cluster_.simulation.get_elapsed_time() - start_time, 1s) << node;
  }
}

}  // namespace
}  // namespace widecore::replication
