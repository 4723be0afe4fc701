#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "cluster/membership/start_progress.h"
#include "cluster/messages.h"
#include "cluster/metadata_log/metadata_state.h"
#include "cluster/transport.h"
#include "unit/cluster/metadata_cluster.h"

namespace widecore::cluster {
namespace {

using testing::HasSubstr;

TableId get_table_id(const TestNode& node, CoreId core = 0) {
  const auto table = node.get_metadata(core).get_schema().find_table("features", "users");
  return table ? table->table_id : TableId();
}

class SchemaChangeTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.start_all_nodes());
    ASSERT_OK(cluster.change_schema(cluster.nodes[0], make_keyspace("features")));
    ASSERT_OK(cluster.change_schema(cluster.nodes[6], make_table("features", "users")));
  }

  MetadataCluster cluster{1, 7};
};

TEST_F(SchemaChangeTest, ReturnsWhenEveryCoreOfEveryNodeHasTheChange) {
  TestNode& coordinator = cluster.nodes[6];
  for (const TestNode& node : cluster.nodes) {
    EXPECT_NE(get_table_id(node, 0), TableId());
    EXPECT_NE(get_table_id(node, 1), TableId());
    EXPECT_EQ(coordinator.services[1]->get_schema_version(node.get_id()),
              coordinator.get_metadata().get_schema().version);
  }
  EXPECT_EQ(coordinator.get_metadata().find_replica_map("features")->get_replicas(0).size(), 3);
}

TEST_F(SchemaChangeTest, NotifiesListenersAndReturnsRejections) {
  std::vector<SchemaEvent> events;
  cluster.nodes[3].services[1]->add_metadata_listener(
      [&](const ClusterMetadata& old_metadata, const ClusterMetadata& new_metadata) {
        std::ranges::copy(diff_schemas(old_metadata.get_schema(), new_metadata.get_schema()),
                          std::back_inserter(events));
      });
  EXPECT_EQ(get_error_code(cluster.change_schema(cluster.nodes[1], make_keyspace("features"))),
            ErrorCode::already_exists);
  ASSERT_OK(cluster.change_schema(cluster.nodes[1], make_table("features", "items")));
  EXPECT_THAT(events,
              testing::ElementsAre(SchemaEvent{SchemaEvent::Change::created,
                                               SchemaEvent::Target::table, "features", "items"}));
}

TEST_F(SchemaChangeTest, OnlyAReplicationChangeThatMovesDataStartsATransition) {
  const auto alter_replication = [&](const char* keyspace, ReplicationSettings settings) {
    return cluster.change_schema(cluster.nodes[0], AlterKeyspace{keyspace, std::move(settings)});
  };
  const auto make_settings = [](uint32_t factor) {
    return ReplicationSettings{ReplicationStrategy::network_topology, 0, {{"datacenter1", factor}}};
  };
  Result<> result = alter_replication("features", make_settings(5));
  ASSERT_EQ(get_error_code(result), ErrorCode::invalid_configuration);
  EXPECT_THAT(result.error().message, HasSubstr("separate statements"));
  EXPECT_OK(alter_replication("features", make_settings(3)));
  ASSERT_OK(cluster.change_schema(cluster.nodes[0], make_keyspace("empty")));
  EXPECT_OK(alter_replication("empty", {ReplicationStrategy::simple, 5}));
  EXPECT_FALSE(cluster.nodes[0].get_metadata().get_topology().transition);

  EXPECT_OK(alter_replication("features", make_settings(5)));
  const auto replica_map = cluster.nodes[0].get_metadata().find_replica_map("features");
  EXPECT_EQ(replica_map->get_replicas(0).size(), 3);
  EXPECT_EQ(replica_map->list_joint_replicas(0).size(), 5);
  result = alter_replication("features", make_settings(4));
  ASSERT_EQ(get_error_code(result), ErrorCode::invalid_configuration);
  EXPECT_THAT(result.error().message, HasSubstr("during a topology change"));
}

TEST_F(SchemaChangeTest, AcceptsAVectorTypeBeforeACrashIsDetected) {
  ASSERT_NE(cluster.nodes[0].get_metadata().get_schema().type_history, nullptr);
  CreateTable table = make_table("features", "items");
  table.columns.push_back({"embedding", make_vector_type(CqlType{TypeKind::bigint}, 2)});
  cluster.nodes[6].machine->kill_process();
  EXPECT_OK(cluster.change_schema(cluster.nodes[0], table));
}

TEST_F(SchemaChangeTest, RestartsAloneFromPersistedMetadata) {
  for (TestNode& node : cluster.nodes) node.machine->cut_power();
  for (TestNode& node : cluster.nodes) {
    MetadataCluster::start_node(node);
    ASSERT_OK(cluster.wait_for_start(node));
    EXPECT_NE(get_table_id(node, 1), TableId());
    EXPECT_EQ(get_error_code(cluster.change_schema(node, make_keyspace("other"))),
              ErrorCode::unavailable);
    node.machine->cut_power();
  }
}

TEST_F(SchemaChangeTest, NodesThatMissedMuchCatchUpBeforeTheyServe) {
  const NodeId voter_id = cluster.get_consensus_status(cluster.nodes[0]).voters.back();
  TestNode& voter = cluster.get_node_by_id(voter_id);
  voter.machine->kill_process();
  cluster.simulation.run_for(5s);
  for (int index = 0; index < 100; ++index) {
    ASSERT_OK(cluster.change_schema(cluster.nodes[0], make_keyspace(fmt::format("k{}", index))));
  }
  MetadataCluster::start_node(voter);
  ASSERT_OK(cluster.wait_for_start(voter));
  EXPECT_EQ(voter.get_metadata(1).get_schema().keyspaces.size(), 101);
}

TEST_F(SchemaChangeTest, NodeThatCannotSaveAChangeAppliesItAndSavesItLater) {
  TestNode& node = cluster.nodes[4];
  node.machine->get_disk().get_options().write_error_probability = 1;
  const Duration start_time = cluster.simulation.get_elapsed_time();
  ASSERT_OK(cluster.change_schema(cluster.nodes[0], make_keyspace("other")));
  EXPECT_LT(cluster.simulation.get_elapsed_time() - start_time,
            node.options.schema_agreement_timeout);
  EXPECT_NE(node.get_metadata(1).get_schema().find_keyspace("other"), nullptr);
  EXPECT_LT(node.services[0]->get_saved_epoch(), node.get_metadata().get_epoch());
  node.machine->get_disk().get_options().write_error_probability = 0;
  cluster.simulation.run_for(2s);
  for (TestNode& each : cluster.nodes) each.machine->cut_power();
  MetadataCluster::start_node(node);
  ASSERT_OK(cluster.wait_for_start(node));
  EXPECT_NE(node.get_metadata(1).get_schema().find_keyspace("other"), nullptr);
}

TEST_F(SchemaChangeTest, FetchesAnEpochWithoutQuorumAndWithoutDisk) {
  TestNode& source = cluster.nodes[0];
  TestNode& node = cluster.nodes[4];
  node.machine->get_disk().get_options().write_error_probability = 1;
  cluster.simulation.isolate_machine(*node.machine);
  ASSERT_OK(cluster.change_schema(source, make_keyspace("other")));
  for (TestNode& other : cluster.nodes) {
    if (&other != &source && &other != &node) other.machine->cut_power();
  }
  const auto fetch_metadata = [&] {
    return cluster.simulation.run_task(*node.machine, [&] {
      return run_on_core(1, [&] {
        return node.services[1]->fetch_metadata(
            source.get_metadata().get_local_node().get_endpoint(),
            source.get_metadata().get_epoch(), get_monotonic_time() + 5s);
      });
    });
  };
  EXPECT_EQ(get_error_code(fetch_metadata()), ErrorCode::timeout);
  cluster.simulation.heal_network();
  ASSERT_OK(fetch_metadata());
  EXPECT_NE(node.get_metadata(1).get_schema().find_keyspace("other"), nullptr);
}

TEST_F(SchemaChangeTest, LeaderThatCannotSaveIsReplaced) {
  TestNode& leader = cluster.get_node_by_id(*cluster.get_consensus_status(cluster.nodes[0]).leader);
  leader.machine->get_disk().get_options().write_error_probability = 1;
  ASSERT_OK(cluster.change_schema(leader, DropTable{{"features", "users"}}));
  for (const TestNode& node : cluster.nodes) EXPECT_EQ(get_table_id(node, 1), TableId());
}

TEST(MetadataStateTest, AppliesACommandOnceEvenAfterItsOutcomeIsEvicted) {
  MetadataState state{.topology = std::make_shared<Topology>(),
                      .schema = std::make_shared<Schema>()};
  Random random(1);
  const auto make_command = [&](SchemaChange change) {
    return Command(SchemaCommand{generate_uuid(random), state.epoch, std::move(change)});
  };
  const auto apply_command = [&](const Command& command) {
    ASSERT_OK(
        state.apply_entry({state.get_next_index(), 1, std::string(serialize(command).view())}));
  };
  const Command creation = make_command(make_keyspace("features"));
  apply_command(creation);
  for (size_t count = 0; count < 2 * MetadataState::kMaxOutcomeCount; ++count) {
    apply_command(make_command(DropKeyspace{"features"}));
    apply_command(creation);
    ASSERT_TRUE(state.schema->keyspaces.empty());
  }
  EXPECT_EQ(get_error_code(state.apply_entry({state.get_next_index(), 1, "\xff"})),
            ErrorCode::corruption);
}

// Each client creates and drops keyspaces of its own. A repeated application would give a creation
// `already_exists`, and a lost one would give the drop `not_found`.
struct Workload {
  bool is_stopped = false;
  size_t name_count = 0;
  size_t completed_count = 0;
  std::map<std::string, bool> expected_presence;

  Task<> run_client(TestNode& node) {
    while (!is_stopped) {
      co_await sleep_for(300ms);
      if (!node.is_serving()) continue;
      ClusterService& service = *node.services[0];
      const auto known_presence = expected_presence;
      if (!co_await service.catch_up_with_log()) continue;
      for (const auto& [name, is_present] : known_presence) check_presence(node, name, is_present);
      const std::string name = fmt::format("k{}", name_count++);
      if (!check_outcome(co_await service.change_schema(make_keyspace(name)))) continue;
      const bool is_kept = get_random().draw_bool(0.1);
      if (is_kept || check_outcome(co_await service.change_schema(DropKeyspace{name}))) {
        expected_presence[name] = is_kept;
      }
    }
  }

  static void check_presence(const TestNode& node, const std::string& name, bool is_present) {
    EXPECT_EQ(node.get_metadata().get_schema().keyspaces.contains(name), is_present) << name;
  }

  bool check_outcome(const Result<>& result) {
    completed_count += result.has_value();
    if (result) return true;
    EXPECT_THAT(result.error().code, testing::AnyOf(ErrorCode::timeout, ErrorCode::unavailable))
        << result.error().message;
    return false;
  }
};

class SchemaChangeFaultTest : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, SchemaChangeFaultTest, testing::Range<uint64_t>(0, 10));

TEST_P(SchemaChangeFaultTest, ChangesAreExactlyOnceAndLinearizable) {
  const uint64_t seed = GetParam();
  MetadataCluster cluster(seed, 3 + seed % 5, 1);
  for (TestNode& node : cluster.nodes) node.options.voter_replacement_delay = 2s;
  ASSERT_TRUE(cluster.start_all_nodes());
  Simulation& simulation = cluster.simulation;
  Workload workload;
  const auto start_client = [&](TestNode& node) {
    node.machine->spawn_task([&] { return workload.run_client(node); });
  };
  const auto draw_node = [&]() -> TestNode& {
    return cluster.nodes[simulation.get_random().draw_below(cluster.nodes.size())];
  };
  std::ranges::for_each(cluster.nodes, start_client);
  for (int step = 0; step < 30; ++step) {
    TestNode& node = draw_node();
    const uint64_t choice = simulation.get_random().draw_below(6);
    if (choice == 0) {
      MetadataCluster::start_node(node);
      start_client(node);
    } else if (choice == 1) {
      simulation.isolate_machine(*node.machine);
    } else if (choice == 2) {
      simulation.block_link(*node.machine, *draw_node().machine);
    } else if (choice == 3) {
      simulation.reset_connections(*node.machine, *draw_node().machine);
    } else {
      simulation.heal_network();
    }
    simulation.run_for(1ms * simulation.get_random().draw_below(3000));
  }
  workload.is_stopped = true;
  simulation.heal_network();
  simulation.run_for(20s);
  ASSERT_TRUE(cluster.start_all_nodes());
  EXPECT_GT(workload.completed_count, 20);
  for (const auto& [name, is_present] : workload.expected_presence) {
    Workload::check_presence(cluster.nodes[0], name, is_present);
  }
}

// Proposes the table directly, as an earlier release does, without check_schema_growth().
TEST(OversizedSchemaTest, KnownIssueNoNodeJoinsASchemaAboveTheMessageLimit) {
  MetadataCluster cluster(1, 1, 1);
  ASSERT_TRUE(cluster.start_all_nodes());
  TestNode& member = cluster.nodes[0];
  ASSERT_OK(cluster.change_schema(member, make_keyspace("ks", 1)));
  const auto create_type = [&](const char* name, const CqlType& field_type, size_t name_size) {
    CreateType change{.target = {"ks", name}};
    for (int index = 0; index < 30; ++index) {
      change.fields.push_back({fmt::format("{:f>{}}", index, name_size), field_type});
    }
    EXPECT_OK(cluster.change_schema(member, change));
    CqlType type{TypeKind::user_type};
    type.name = name;
    type.is_frozen = true;
    return type;
  };
  const CqlType large_type =
      create_type("outer", create_type("inner", CqlType{TypeKind::bigint}, 1000), 4);
  CreateTable table = make_table("ks", "large");
  for (int index = 0; index < 147; ++index) {
    table.columns.push_back({fmt::format("c{}", index), large_type});
  }
  ASSERT_OK(cluster.simulation.run_task(*member.machine, [&]() -> Task<Result<LogUpdate>> {
    const MetadataEpoch epoch = member.get_metadata().get_epoch();
    Transport transport(*member.rpc);
    transport.set_cluster_id(member.get_metadata().get_topology().cluster_id);
    const ProposalRequest request{
        epoch, encode_command(SchemaCommand{generate_uuid(get_random()), epoch, table})};
    co_return co_await transport.call(member.get_metadata().get_local_node().get_endpoint(),
                                      request, 10s);
  }));
  ASSERT_TRUE(cluster.wait_until(
      [&] { return member.get_metadata().get_schema().find_table("ks", "large") != nullptr; },
      10s));
  ASSERT_GT(serialize(member.get_metadata().get_schema()).size(), rpc::kMaxPayloadSize);

  TestNode& new_node = cluster.add_node(1);
  MetadataCluster::start_node(new_node);
  constexpr const char* kSizeError = "an internode message exceeds";
  std::string wait_reason;
  // Each further attempt would serialize the schema again.
  const auto has_outcome = [&] {
    if (new_node.services.empty()) return false;
    wait_reason = new_node.services[0]->get_start_progress().get_wait_reason();
    return new_node.is_serving() || wait_reason.contains(kSizeError);
  };
  ASSERT_TRUE(cluster.wait_until(has_outcome, 60s));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(new_node.is_serving()) << wait_reason, kSizeError);
}

}  // namespace
}  // namespace widecore::cluster
