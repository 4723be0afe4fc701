#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

// Nodes 1 and 2 have the only copies of version 2. The second datacenter has no replica, and keeps
// the metadata quorum.
class LostQuorumTest : public SafetyFixture {
 protected:
  void SetUp() override {
    start_datacenters(3, 2, {ReplicationStrategy::network_topology, 0, {{"east", 3}}});
    configuration_.seeds = {machines_[3]->get_name()};
    write_all_keys(1);
    machines_[0]->kill_process();
    write_all_keys(2, 1);
  }

  void wipe_node(size_t index) {
    machines_[index]->cut_power();
    machines_[index]->get_disk().wipe_contents();
  }
  void expect_wait_for_operator() {
    simulation_.run_for(60s);
    for (const size_t index : {1, 2}) {
      ASSERT_TRUE(is_serving(index));
      EXPECT_THAT(first_cores_[index]->recovery->get_status().wait_reason,
                  testing::ContainsRegex("a quorum has lost its data.*accept-data-loss"));
    }
    EXPECT_GT(count_failed_reads(0, ConsistencyLevel::quorum, 2), 0);
  }
};

TEST_F(LostQuorumTest, TwoEmptyReplicasWaitForTheOperator) {
  for (const size_t index : {1, 2}) wipe_node(index);
  for (const size_t index : {0, 1, 2}) start_node(index);
  expect_wait_for_operator();

  const auto accept = [](server::CoreServices& node) { return node.recovery->accept_data_loss(); };
  EXPECT_GT(run_on_node(1, 0, accept).value_or(0), 0);
  for (const size_t index : {1, 2}) wait_for_recovery(index);
  EXPECT_EQ(count_failed_reads(0, ConsistencyLevel::quorum, 1), 0);
}

TEST_F(LostQuorumTest, SourceThatLosesItsDiskDuringTheRebuildDoesNotCount) {
  // Each copy waits for node 0, so the round that has fenced node 2 outlasts its restart.
  simulation_.set_link_delay(*machines_[0], *machines_[1], 300ms);
  wipe_node(1);
  for (const size_t index : {0, 1}) start_node(index);
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(1); }, 1min));
  const auto count_spans = [&] { return read_metric(1, "widecore_recovery_rebuilt_spans_total"); };
  for (int count = 0; count < 6000 && count_spans() == 0; ++count) simulation_.run_for(10ms);
  wipe_node(2);
  start_node(2);
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(2); }, 1min));
  const double span_count = count_spans();
  EXPECT_GT(span_count, 0);
  simulation_.run_for(30s);
  simulation_.set_link_delay(*machines_[0], *machines_[1], {});
  expect_wait_for_operator();
  EXPECT_EQ(count_spans(), span_count);
}

TEST_F(LostQuorumTest, OneEmptyReplicaIsRebuilt) {
  wipe_node(1);
  for (const size_t index : {0, 1}) start_node(index);
  for (const size_t index : {0, 1}) wait_for_recovery(index);
  EXPECT_EQ(count_failed_reads(0, ConsistencyLevel::quorum, 2), 0);
}

}  // namespace
}  // namespace widecore::replication
