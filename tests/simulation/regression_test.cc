#include "client/result_set.h"
#include "convergence/recovery/recovery_service.h"
#include "simulation/fixtures/cluster_fixture.h"
#include "simulation/framework/direct_request.h"
#include "simulation/framework/replica_divergence.h"
#include "simulation/framework/replica_inspector.h"
#include "storage/store.h"
#include "support/coroutine_test.h"

// Failures that only one seed in thousands found, reduced to the steps that they need.
namespace widecore::simulation {
namespace {

class RegressionTest : public testing::Test, protected ClusterFixture {
 protected:
  void SetUp() override {
    cluster.start_all_nodes();
    simulation.run_for(3s);
    ASSERT_OK(simulation.run_task(client, [&] { return workload.set_up(cluster.list_hosts()); }));
  }
  void TearDown() override { EXPECT_OK(workload.get_verdict()); }

  bool access_all_partitions(ConsistencyLevel consistency) {
    return simulation.run_task(client, [&] { return workload.access_all_partitions(consistency); });
  }

  Task<DirectReply> execute_query(size_t node, std::string_view text,
                                  ConsistencyLevel consistency = ConsistencyLevel::quorum) {
    ByteBuffer frame;
    protocol::append_request_frame(frame, 0,
                                   protocol::QueryRequest{text, {.consistency = consistency}});
    return send_direct_request(cluster.get_machine(node).get_address(), std::move(frame), 10s);
  }

  void corrupt_sstables(size_t node) {
    SimulatedMachine& machine = cluster.get_machine(node);
    const auto get_store = [&]() -> auto& { return *cluster.get_node(node).get_services().store; };
    ASSERT_OK(simulation.run_task(machine, [&] { return get_store().compact_sstables(); }));
    for (const std::string& path : machine.get_disk().list_files()) {
      if (path.ends_with(".sst")) machine.get_disk().corrupt_byte(path, 10);
    }
    simulation.run_task(machine,
                        [&]() -> Task<> { EXPECT_OK(co_await get_store().scrub_sstables()); });
    ASSERT_TRUE(simulation.run_until([&] { return !cluster.has_recovered(node); }, 1s));
  }

  // Fills several log segments of node 0, without touching the test table.
  Task<> write_other_table(client::Session& session) {
    const std::string value(20_KiB, 'x');
    for (int32_t id = 0; id < 12; ++id) {
      const client::IntegerValue key(id);
      const std::array<client::Value, 2> values = {key, Bytes(value)};
      EXPECT_OK(
          co_await session.execute_query("INSERT INTO simulation.other (id, value) VALUES (?, ?)",
                                         values, {.consistency = ConsistencyLevel::one}));
    }
  }
};

TEST_F(RegressionTest, ShortRollbackIsRepairedAlthoughTheWitnessDroppedItsBacklog) {
  ReplicaInspector inspector(cluster, settings);
  client::Session& session = *simulation.run_task(client, [&]() -> Task<client::Session*> {
    auto connected = (co_await client::Session::connect({.hosts = cluster.list_hosts()})).value();
    EXPECT_OK(co_await connected->execute_query(
        "CREATE TABLE simulation.other (id int PRIMARY KEY, value blob)"));
    co_return connected.release();
  });
  cluster.get_machine(2).kill_process();
  simulation.run_for(5s);

  // No witness observes node 1 between the copy of its disk and its power loss.
  SimulatedMachine& rolled_back = cluster.get_machine(1);
  const SimulatedDisk::Snapshot old_disk = rolled_back.get_disk().take_snapshot();
  ASSERT_TRUE(access_all_partitions(ConsistencyLevel::quorum));
  rolled_back.kill_process();
  rolled_back.clear_shared_memory();
  rolled_back.get_disk().restore_snapshot(old_disk);
  simulation.run_for(5s);

  simulation.run_task(client, [&] { return write_other_table(session); });
  SimulatedDisk& witness_disk = cluster.get_machine(0).get_disk();
  witness_disk.get_options().capacity_bytes = witness_disk.get_used_bytes() + 16_KiB;
  simulation.run_for(5s);
  witness_disk.get_options().capacity_bytes = DiskOptions().capacity_bytes;
  simulation.run_for(5s);

  cluster.start_node(1);
  ASSERT_FALSE(simulation.run_until([&] { return cluster.has_recovered(1); }, 20s));
  // This gives up only what node 2 may have.
  ASSERT_OK(simulation.run_task(
      rolled_back, [&] { return cluster.get_first_core(1).recovery->accept_data_loss(); }));
  ASSERT_TRUE(simulation.run_until([&] { return cluster.has_recovered(1); }, 1min));
  const ClusterSnapshot snapshot =
      simulation.run_task(client, [&] { return inspector.take_snapshot(); });
  EXPECT_OK(
      history.check_durability(0, snapshot.time, inspector.read_snapshot(snapshot).value()[0]));
}

TEST_F(RegressionTest, FounderRecoversFromCorruptionWithoutARestart) {
  ASSERT_TRUE(access_all_partitions(ConsistencyLevel::all));
  ASSERT_NO_FATAL_FAILURE(corrupt_sstables(0));
  EXPECT_TRUE(simulation.run_until([&] { return cluster.has_recovered(0); }, 1min));
  EXPECT_TRUE(access_all_partitions(ConsistencyLevel::all));
}

TEST_F(RegressionTest, RebuiltSpanHasTheWritesThatOnlyItsOwnCommitLogHeld) {
  for (const size_t peer : {1, 2}) set_catch_up_postponement(cluster, peer, true);
  cluster.isolate_node(0);
  // Only node 0 stores the write.
  const auto insert_row = [&] {
    return execute_query(0, "INSERT INTO simulation.cold_keys (id) VALUES (1)",
                         ConsistencyLevel::one);
  };
  ASSERT_OK(simulation.run_task(client, insert_row).message);
  cluster.reset_internode_connections(0);
  cluster.evict_cached_rows(0);
  simulation.run_for(100ms);
  ASSERT_NO_FATAL_FAILURE(corrupt_sstables(0));
  cluster.end_isolations();
  simulation.run_for(10s);
  for (const size_t peer : {1, 2}) set_catch_up_postponement(cluster, peer, false);
  simulation.run_for(10s);

  for (const size_t node : {0, 1, 2}) {
    ASSERT_TRUE(cluster.has_recovered(node));
    DirectReply reply = simulation.run_task(client, [&] {
      return execute_query(node, "SELECT id FROM simulation.cold_keys WHERE id = 1",
                           ConsistencyLevel::one);
    });
    ASSERT_OK(reply.message);
    EXPECT_EQ(client::ResultSet::decode(std::move(*reply.message))->get_row_count(), 1U) << node;
  }
}

TEST_F(RegressionTest, WriteThatAStaleNodeAppliedToADroppedTableIsNotReportedAsInvalid) {
  cluster.get_machine(0).pause_process();
  cluster.isolate_node(0);
  simulation.run_for(10s);
  ASSERT_OK(
      simulation
          .run_task(client, [&] { return execute_query(1, "DROP TABLE simulation.cold_keys"); })
          .message);
  cluster.get_machine(0).resume_process();
  const DirectReply reply = simulation.run_task(client, [&] {
    spawn([](SimulatedCluster& cluster) -> Task<> {
      co_await sleep_for(50ms);
      cluster.end_isolations();
    }(cluster));
    return execute_query(0, "INSERT INTO simulation.cold_keys (id) VALUES (1)");
  });
  ASSERT_FALSE(reply.message);
  EXPECT_EQ(reply.message.error().code, ErrorCode::replica_failure)
      << reply.message.error().message;
}

TEST_F(RegressionTest, NodeThatLostASchemaChangeInARollbackFormsNoQuorumWithAStaleNode) {
  const auto run_query = [&](size_t node, std::string_view text) {
    return simulation.run_task(client, [&] { return execute_query(node, text); }).message;
  };
  ASSERT_OK(run_query(
      1, "CREATE TABLE simulation.changing (id int PRIMARY KEY) WITH default_time_to_live = 1"));
  SimulatedMachine& rolled_back = cluster.get_machine(2);
  cluster.get_machine(0).pause_process();
  cluster.isolate_node(0);
  const SimulatedDisk::Snapshot old_disk = rolled_back.get_disk().take_snapshot();
  // The change is committed and takes effect, although node 0 does not confirm it.
  const Result<ByteBuffer> reply =
      run_query(1, "ALTER TABLE simulation.changing WITH default_time_to_live = 0");
  ASSERT_TRUE(!reply && reply.error().message.contains("is committed"));
  simulation.run_for(2s);
  rolled_back.kill_process();
  rolled_back.clear_shared_memory();
  rolled_back.get_disk().restore_snapshot(old_disk);
  // Node 1, which alone has the change, answers later than the write takes.
  for (const size_t node : {0, 2}) {
    simulation.set_link_delay(cluster.get_machine(1), cluster.get_machine(node), 40ms);
  }
  cluster.end_isolations();
  cluster.start_node(2);
  simulation.run_for(20ms);
  cluster.get_machine(0).resume_process();
  ASSERT_OK(run_query(0, "INSERT INTO simulation.changing (id) VALUES (1)"));
  ASSERT_TRUE(simulation.run_until([&] { return cluster.has_recovered(2); }, 1min));
  simulation.run_for(2s);
  const size_t row_count = simulation.run_task(client, [&]() -> Task<size_t> {
    client::Session* session =
        (co_await client::Session::connect({.hosts = cluster.list_hosts()})).value().release();
    co_return (co_await session->execute_query("SELECT id FROM simulation.changing", {},
                                               {.consistency = ConsistencyLevel::all}))
        .value()
        .get_row_count();
  });
  EXPECT_EQ(row_count, 1U);
}

}  // namespace
}  // namespace widecore::simulation
