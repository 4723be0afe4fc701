#include <gmock/gmock.h>

#include "replication/catch_up/catch_up_service.h"
#include "replication/catch_up/replay_receiver.h"
#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

constexpr StreamId kOwnStreamId = 100;
constexpr OriginId kOriginId{kOwnStreamId, LogSequence(7)};

// Node 0 sends crafted requests to node 1. Node 2 is down, so the writes stay pending on node 1.
class IdempotentReplayTest : public testing::Test {
 protected:
  void SetUp() override {
    down_node = cluster.get_node_id(2);
    cluster.get_machine(2).kill_process();
  }

  ReplicatedWrite make_write(Bytes key) const {
    return {{make_partition_key(key), row}, {.peers = {down_node}}};
  }
  rpc::Endpoint get_receiver() { return cluster.get_node(1).rpc_services[0]->get_local_endpoint(); }
  storage::Store& get_store() { return *cluster.get_node(1).stores[0]; }

  Task<Result<ByteBuffer>> send_live_write(Bytes key, OriginId origin_id) {
    ReplicatedWrite write = make_write(key);
    write.stream_id = origin_id.stream_id;
    write.stream_sequence = origin_id.sequence;
    ByteBuffer request;
    append_replicated_write(request, write);
    return cluster.get_node(0).rpc_services[0]->call_raw(
        get_receiver(), kWriteVerb, std::move(request), get_monotonic_time() + 5s);
  }
  Result<ByteBuffer> write_live(Bytes key, OriginId origin_id) {
    return cluster.simulation.run_task(cluster.get_machine(0),
                                       [&] { return send_live_write(key, origin_id); });
  }

  // Without `origin_id`, the request is that of an earlier release.
  Result<uint32_t> replay_write(Bytes key, std::optional<OriginId> origin_id) {
    ReplicatedWrite write = make_write(key);
    write.metadata.stamp.is_replayed = true;
    write.stream_id = kOwnStreamId + 1;
    write.stream_sequence = LogSequence(++replayed_count);
    ByteBuffer writes;
    append_replicated_write(writes, write);
    ByteBuffer origin_ids;
    if (origin_id) append_origin_id(origin_ids, *origin_id);
    return cluster.simulation.run_task(cluster.get_machine(0), [&] {
      return cluster.get_node(0).rpc_services[0]->call(
          get_receiver(), ReplayRequest{.writes = writes, .origin_ids = origin_ids},
          get_monotonic_time() + 5s);
    });
  }

  void restart_receiver() {
    cluster.get_machine(1).cut_power();
    cluster.start_node(1);
    ASSERT_TRUE(cluster.simulation.run_until([&] { return cluster.get_node(1).is_ready; }, 1min));
    cluster.simulation.run_for(5s);
  }

  ReplicaCluster cluster{{{1}, {1}, {1}}};
  const std::string row = make_row_write(1, 1, 10, "value");
  NodeId down_node = 0;
  uint64_t replayed_count = 0;
};

TEST_F(IdempotentReplayTest, DuplicateIsNotLoggedAlsoAfterARestart) {
  ASSERT_OK(write_live("key", kOriginId));
  EXPECT_EQ(replay_write("key", kOriginId), 0);
  cluster.simulation.run_for(10s);
  restart_receiver();
  EXPECT_EQ(replay_write("key", kOriginId), 0);
  EXPECT_EQ(get_store().get_durable_sequence(), LogSequence(1));
  EXPECT_EQ(cluster.read_metric(1, "widecore_catch_up_duplicate_writes_total"), 1);
}

TEST_F(IdempotentReplayTest, WritesWithoutAnOriginIdAreIdentifiedByTheirContents) {
  ASSERT_OK(write_live("unlogged", {}));
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_EQ(replay_write("unlogged", OriginId()), 0);
    EXPECT_EQ(replay_write("earlier release", std::nullopt), 0);
    EXPECT_EQ(get_store().get_durable_sequence(), LogSequence(2));
    restart_receiver();
  }
  EXPECT_THAT(cluster.read_from_store(1, "earlier release"), testing::ElementsAre("value"));
}

TEST_F(IdempotentReplayTest, DuplicateIsAcknowledgedOnlyAfterTheSyncOfTheFirstCopy) {
  DiskOptions& disk = cluster.get_machine(1).get_disk().get_options();
  disk.min_latency = disk.max_latency = 500ms;
  cluster.simulation.run_task(cluster.get_machine(0), [&]() -> Task<> {
    spawn(send_live_write("key", kOriginId));
    co_await sleep_for(50ms);
  });
  ASSERT_EQ(get_store().get_durable_sequence(), LogSequence());
  EXPECT_EQ(replay_write("key", kOriginId), 0);
  EXPECT_EQ(cluster.read_metric(1, "widecore_catch_up_duplicate_writes_total"), 1);
  EXPECT_EQ(get_store().get_durable_sequence(), LogSequence(1));
}

TEST_F(IdempotentReplayTest, RefusedWriteIsNoFirstCopy) {
  SimulatedDisk& disk = cluster.get_machine(1).get_disk();
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  cluster.simulation.run_for(3s);
  ASSERT_FALSE(write_live("key", kOriginId));
  disk.get_options().capacity_bytes = DiskOptions().capacity_bytes;
  cluster.simulation.run_for(3s);
  EXPECT_EQ(replay_write("key", kOriginId), 0);
  EXPECT_THAT(cluster.read_from_store(1, "key"), testing::ElementsAre("value"));
}

TEST_F(IdempotentReplayTest, DiscardedWriteIsStoredAgainAlsoAfterARestart) {
  constexpr OriginId kSecondId{kOwnStreamId, LogSequence(8)};
  ASSERT_OK(write_live("first", kOriginId));
  ASSERT_OK(write_live("second", kSecondId));
  cluster.simulation.run_task(cluster.get_machine(1), [&]() -> Task<> {
    EXPECT_OK(co_await get_store().discard_span());
    EXPECT_OK(
        co_await cluster.get_node(1).coordinators[0]->get_catch_up().invalidate_stored_writes());
  });
  EXPECT_EQ(replay_write("first", kOriginId), 0);
  EXPECT_THAT(cluster.read_from_store(1, "first"), testing::ElementsAre("value"));
  restart_receiver();
  ASSERT_THAT(cluster.read_from_store(1, "second"), testing::IsEmpty());
  EXPECT_EQ(replay_write("second", kSecondId), 0);
  EXPECT_THAT(cluster.read_from_store(1, "second"), testing::ElementsAre("value"));
}

TEST(StoredWritesTest, KeepsRecentIdsAndNeverReportsAnIdThatWasNotAdded) {
  constexpr LogSequence kEndSequence{3'000'000};
  constexpr std::array<StreamId, 3> kStreamIds = {0x8123'4567'89ab'cde0, 0xfedc'ba98'7654'3210, 2};
  StoredWrites stored;
  // A third of each replica's log is its own writes.
  for (LogSequence sequence; sequence < kEndSequence; ++sequence) {
    stored.add_write({}, {kStreamIds[sequence.get_value() % 3], sequence});
  }
  size_t evicted_recent_count = 0;
  for (LogSequence sequence; sequence < kEndSequence; ++sequence) {
    ASSERT_FALSE(stored.contains_write(
        {.origin_id = {kStreamIds[(sequence.get_value() + 1) % 3], sequence}}));
    evicted_recent_count +=
        sequence >= kEndSequence - 400'000 &&
        !stored.contains_write({.origin_id = {kStreamIds[sequence.get_value() % 3], sequence}});
  }
  EXPECT_LT(evicted_recent_count, 4000);
}

}  // namespace
}  // namespace widecore::replication
