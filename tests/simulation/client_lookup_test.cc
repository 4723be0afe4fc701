#include <gmock/gmock.h>

#include "client/lookup.h"
#include "cluster/cluster_service.h"
#include "simulation/fixtures/cluster_fixture.h"
#include "simulation/framework/statements.h"
#include "support/coroutine_test.h"

// execute_lookups() must return every key whose replicas can answer in time.
namespace widecore::simulation {
namespace {

constexpr size_t kNodeCount = 5;
constexpr int kKeyCount = 40;
constexpr int kCallCount = 50;

class ClientLookupTest : public testing::Test, protected ClusterFixture {
 protected:
  ClientLookupTest() : ClusterFixture(kNodeCount) {}

  void SetUp() override {
    cluster.start_all_nodes();
    simulation.run_for(60s);
    ASSERT_OK(simulation.run_task(client, [&] { return load_table(); }));
    for (int count = 0; count < kCallCount; ++count)
      ASSERT_THAT(list_failed_keys({}), testing::IsEmpty());
  }

  std::set<int> list_failed_keys(client::RequestOptions options) {
    std::deque<client::IntegerValue<int32_t>> numbers;
    std::vector<client::Value> keys;
    keys.reserve(kKeyCount);
    for (int key = 0; key < kKeyCount; ++key) keys.push_back(numbers.emplace_back(key));
    const client::Lookup lookup{&statement_, keys};
    const client::LookupResult results = simulation.run_task(
        client, [&] { return client::execute_lookups(*session_, {&lookup, 1}, options); })[0];
    std::set<int> failed_keys;
    for (int key = 0; key < kKeyCount; ++key) {
      if (!results[key]) {
        failed_keys.insert(key);
      } else {
        EXPECT_TRUE(results[key]->get_row_count() == 1 &&
                    client::decode_integer<int32_t>(results[key]->get_row(0)[0]) == -key)
            << "key " << key;
      }
    }
    return failed_keys;
  }
  // The keys of which all `nodes` are replicas.
  std::set<int> list_shared_keys(const std::vector<size_t>& nodes) {
    const auto metadata = cluster.get_first_core(0).cluster->get_metadata();
    std::set<int> keys;
    for (int key = 0; key < kKeyCount; ++key) {
      const std::span<const NodeId> ids =
          metadata->find_replica_map("ks")->get_replicas(compute_token(encode_integer(key)));
      const auto is_replica = [&](size_t node) {
        return std::ranges::any_of(
            ids, [&](NodeId id) { return cluster.is_same_node(metadata->get_node(id), node); });
      };
      if (std::ranges::all_of(nodes, is_replica)) keys.insert(key);
    }
    return keys;
  }
  // Returns the number of calls that have lost a key of which the paused node is no replica.
  int count_calls_that_lose_prompt_keys() {
    const std::set<int> late_keys = list_shared_keys({1});
    int call_count = 0;
    for (int count = 0; count < kCallCount; ++count) {
      cluster.get_machine(1).pause_process();
      const std::set<int> failed_keys =
          list_failed_keys({.consistency = ConsistencyLevel::all, .timeout = 200ms});
      call_count += failed_keys != late_keys;
      cluster.get_machine(1).resume_process();
      simulation.run_for(2s);
      for (int index = 0; index < 10; ++index)
        EXPECT_THAT(list_failed_keys({}), testing::IsEmpty());
    }
    return call_count;
  }

 private:
  Task<Result<>> load_table() {
    CO_ASSIGN_OR_RETURN(auto connected, co_await client::Session::connect({.hosts = {"node0"}}));
    session_ = connected.release();  // It is abandoned with the client process.
    CO_RETURN_IF_ERROR(co_await session_->execute_query(
        "CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', "
        "'replication_factor': 3}"));
    CO_RETURN_IF_ERROR(
        co_await session_->execute_query("CREATE TABLE ks.t (k int PRIMARY KEY, v int)"));
    for (int key = 0; key < kKeyCount; ++key) {
      const std::string text = fmt::format("INSERT INTO ks.t (k, v) VALUES ({}, {})", key, -key);
      CO_RETURN_IF_ERROR(co_await session_->execute_query(text));
    }
    const client::LookupQuery query{"v", "ks.t", "k"};
    CO_ASSIGN_OR_RETURN(statement_, co_await client::prepare_lookup(*session_, query));
    co_return {};
  }

  client::Session* session_ = nullptr;
  client::PreparedLookup statement_;
};

TEST_F(ClientLookupTest, CutOffNodeFailsNoKey) {
  cluster.isolate_node(2);
  simulation.run_for(15s);
  for (int count = 0; count < kCallCount; ++count) {
    EXPECT_THAT(list_failed_keys({.timeout = 200ms}), testing::IsEmpty());
    simulation.run_for(300ms);
  }
}

TEST_F(ClientLookupTest, KeysWithoutAQuorumFailAtOnceAndAlone) {
  const std::set<int> lost_keys = list_shared_keys({1, 2});
  ASSERT_THAT(lost_keys, testing::Not(testing::IsEmpty()));
  for (const size_t node : {1, 2}) cluster.get_machine(node).kill_process();
  simulation.run_for(15s);
  const Duration start_time = simulation.get_elapsed_time();
  for (int count = 0; count < kCallCount; ++count) EXPECT_EQ(list_failed_keys({}), lost_keys);
  EXPECT_LT(simulation.get_elapsed_time() - start_time, kCallCount * 100ms);
}

// Some calls go to the paused node first.
TEST_F(ClientLookupTest, HedgeEndsWithinTheRemainingTime) {
  for (size_t node = 0; node < kNodeCount; ++node) {
    simulation.set_link_delay(client, cluster.get_machine(node), 3ms);
  }
  EXPECT_EQ(count_calls_that_lose_prompt_keys(), 0);
}

TEST_F(ClientLookupTest, ComputationAfterALateKeyIsNoRoundTrip) {
  for (size_t source = 0; source < kNodeCount; ++source) {
    for (size_t target = 0; target < kNodeCount; ++target) {
      if (source == target) continue;
      simulation.set_link_delay(cluster.get_machine(source), cluster.get_machine(target), 4ms);
    }
  }
  simulation.run_for(10s);
  ASSERT_THAT(list_failed_keys({.timeout = 4ms}), testing::Not(testing::IsEmpty()));
  for (int count = 0; count < kCallCount; ++count) {
    client.pause_process();
    simulation.run_for(30ms);
    client.resume_process();
    ASSERT_THAT(list_failed_keys({.timeout = 30ms}), testing::IsEmpty());
  }
}

// The first call shows the client that the round trip has grown.
TEST_F(ClientLookupTest, LateKeyFailsNoOtherOverALongRoundTrip) {
  for (size_t node = 0; node < kNodeCount; ++node) {
    simulation.set_link_delay(client, cluster.get_machine(node), 20ms);
  }
  // The client drops its silent connection, so the paused node coordinates no call.
  simulation.set_link_delay(client, cluster.get_machine(1), 1h);
  for (int count = 0; count < kCallCount; ++count) list_failed_keys({});
  simulation.run_for(1min);
  EXPECT_LE(count_calls_that_lose_prompt_keys(), 1);
}

}  // namespace
}  // namespace widecore::simulation
