// Topology changes beside nodes that change or reuse an address.

#include "cluster/membership/start_progress.h"
#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

using ReusedAddressTest = SafetyFixture;

TEST_F(ReusedAddressTest, RemovedSoleSeedFoundsANewCluster) {
  start_cluster({1, 1, 1, 1});
  const NodeId seed_id = get_node_id(3);
  stop_node(3);
  ASSERT_OK(execute_change(0, cluster::RemoveNodes{{seed_id}}));
  configuration_.seeds = {machines_[3]->get_name()};
  stop_node(1);
  start_node(1);
  simulation_.run_for(5s);
  machines_[3]->get_disk().wipe_contents();
  start_node(3);
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(3); }, 1min));
  EXPECT_NE(get_metadata(3)->get_topology().cluster_id, get_topology().cluster_id);
}

TEST_F(ReusedAddressTest, RemovalReleasesAMovedNodeThatWaitsForTheDeadOne) {
  start_cluster({1, 1, 1, 1, 1});
  write_all_keys(1);
  simulation_.run_for(10s);
  const NodeId dead_id = get_node_id(4);
  for (const size_t index : {3, 4}) stop_node(index);
  simulation_.swap_addresses(*machines_[3], simulation_.add_machine());
  start_node(3);
  simulation_.run_for(20s);
  ASSERT_FALSE(is_serving(3));
  ASSERT_OK(start_change(0, cluster::RemoveNodes{{dead_id}}));
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(3); }, 1min));
  // The removal fences the earlier process, but does not prove that this disk is no old copy.
  simulation_.run_for(30s);
  ASSERT_TRUE(get_topology().is_moving_data());
  confirm_disk(3);
  wait_for_transition();
  wait_for_recovery(3);
  EXPECT_EQ(count_failed_reads(3, ConsistencyLevel::all, 1), 0);
}

TEST_F(ReusedAddressTest, ConfirmationStartsAllSurvivorsAtNewAddresses) {
  start_cluster({1, 1, 1, 1});
  write_all_keys(1);
  simulation_.run_for(10s);
  const NodeId dead_id = get_node_id(2);
  for (const size_t index : {0, 1, 2, 3}) stop_node(index);
  for (const size_t index : {0, 1, 3}) {
    simulation_.swap_addresses(*machines_[index], simulation_.add_machine());
  }
  configuration_.assume_no_disk_rollback = true;
  for (const size_t index : {0, 1, 3}) start_node(index);
  simulation_.run_for(20s);
  for (const size_t index : {0, 1, 3}) {
    EXPECT_THAT(first_cores_[index]->cluster->get_start_progress().get_wait_reason(),
                testing::HasSubstr("run confirm-disks"));
    EXPECT_TRUE(run_on_node(index, 0, [](auto& node) { return node.cluster->confirm_disk(); }));
  }
  ASSERT_TRUE(
      simulation_.run_until([&] { return is_serving(0) && is_serving(1) && is_serving(3); }, 1min));
  ASSERT_OK(execute_change(0, cluster::RemoveNodes{{dead_id}}));
  for (const size_t index : {0, 1, 3}) wait_for_recovery(index);
  EXPECT_EQ(count_failed_reads(3, ConsistencyLevel::all, 1), 0);
}

TEST_F(ReusedAddressTest, WaitReasonsDistinguishTwoMembersWithOneAddress) {
  start_cluster({1, 1, 1, 1, 1});
  const NodeId down_id = get_node_id(1);
  const NodeId moved_id = get_node_id(2);
  for (const size_t index : {1, 2}) stop_node(index);
  simulation_.swap_addresses(*machines_[1], *machines_[2]);
  start_node(2);
  const auto get_address = [&](NodeId id) { return get_topology().nodes[id].address; };
  ASSERT_TRUE(
      simulation_.run_until([&] { return get_address(moved_id) == get_address(down_id); }, 1min));
  const convergence::RecoveryContext& context = first_cores_[0]->recovery->get_context();
  for (const NodeId id : {down_id, moved_id}) {
    EXPECT_THAT(context.format_node(id),
                testing::HasSubstr(format_uuid(get_topology().nodes[id].host_id)));
  }
  EXPECT_EQ(context.format_node(get_node_id(3)),
            format_socket_address(get_address(get_node_id(3))));
}

// The last claim of the empty node is for the address of node 1, and is newer than that node's.
TEST_F(ReusedAddressTest, EmptyNodeCountsTheMemberAtItsFormerAddress) {
  start_cluster({1, 1, 1, 1, 1});
  write_all_keys(1);
  const NodeId moved_id = get_node_id(2);
  const Uuid host_id = get_topology().nodes[moved_id].host_id;
  for (const size_t index : {1, 2}) stop_node(index);
  simulation_.swap_addresses(*machines_[1], *machines_[2]);
  start_node(2);
  ASSERT_TRUE(simulation_.run_until(
      [&] { return get_topology().nodes[moved_id].address.ip == machines_[2]->get_address(); },
      1min));
  machines_[2]->cut_power();
  machines_[2]->get_disk().wipe_contents();
  simulation_.swap_addresses(*machines_[1], *machines_[2]);
  simulation_.swap_addresses(*machines_[2], simulation_.add_machine());
  start_node(1);
  simulation_.run_for(1s);
  configuration_.host_id = host_id;
  start_node(2);
  ASSERT_TRUE(simulation_.run_until([&] { return is_serving(2); }, 1min))
      << first_cores_[2]->cluster->get_start_progress().get_wait_reason();
  confirm_disk_beside_empty_witness(1);
  wait_for_recovery(2);
  expect_stored_keys(2, 1);
}

TEST_F(ReusedAddressTest, RefusedRemovalReleasesNoMovedNode) {
  start_cluster({1, 1, 1, 1, 1});
  write_all_keys(1);
  simulation_.run_for(10s);
  const NodeId dead_id = get_node_id(4);
  for (const size_t index : {1, 2, 3, 4}) stop_node(index);
  simulation_.swap_addresses(*machines_[3], simulation_.add_machine());
  start_node(3);
  simulation_.run_for(20s);
  ASSERT_FALSE(execute_change(0, cluster::RemoveNodes{{dead_id}}));
  for (const size_t index : {1, 2}) start_node(index);
  simulation_.run_for(30s);
  EXPECT_FALSE(is_serving(3));
}

}  // namespace
}  // namespace widecore::replication
