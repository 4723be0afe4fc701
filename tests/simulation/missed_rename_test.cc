#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "cql/query_processor.h"
#include "cql/statement_id.h"
#include "server/node.h"
#include "support/coroutine_test.h"
#include "support/field_rename.h"

namespace widecore::simulation {
namespace {

// Node 2 is in a datacenter without replicas, so a RENAME succeeds without it.
class MissedRenameTest : public testing::Test {
 protected:
  static constexpr size_t kNonReplica = 2;

  void SetUp() override {
    for (SimulatedMachine*& machine : machines_) machine = &simulation_.add_machine({});
    for (size_t index = 0; index < machines_.size(); ++index) {
      server::Configuration configuration;
      configuration.listen_address = machines_[index]->get_address();
      configuration.seeds = {machines_[0]->get_name()};
      configuration.datacenter = index == kNonReplica ? "west" : "east";
      ASSERT_OK(simulation_.run_task(*machines_[index], [&] {
        nodes_[index] = new server::Node(configuration);
        return nodes_[index]->start();
      }));
    }
    simulation_.run_for(20s);
    for (const std::string_view text :
         {"CREATE KEYSPACE ks WITH replication = {'class': 'NetworkTopologyStrategy', 'east': 2}",
          "CREATE TYPE ks.point (old_name int)",
          "CREATE TABLE ks.t (k int PRIMARY KEY, v frozen<point>)"}) {
      ASSERT_OK(send_request(0, protocol::QueryRequest{text, {}}));
    }
  }

  // Uses a new connection of the Node.js driver.
  template <typename Request>
  Result<std::string> send_request(size_t index, const Request& request) {
    return simulation_.run_task(*machines_[index], [&]() -> Task<Result<std::string>> {
      constexpr std::string_view kDriverName = "Apache Cassandra Node.js Driver";
      cql::Session session;
      session.statement_id_kind = cql::select_statement_id_kind(kDriverName);
      session.marker_refresh = cql::MarkerRefresh(kDriverName);
      cql::Response response;
      CO_RETURN_IF_ERROR(co_await nodes_[index]->get_services().query_processor->execute_request(
          session, request, response));
      co_return std::string(response.body.view());
    });
  }
  Result<std::string> prepare_update(size_t index) {
    return send_request(index, protocol::PrepareRequest{"UPDATE ks.t SET v = ? WHERE k = 1"});
  }

  void isolate_node(size_t index) {
    for (SimulatedMachine* peer : machines_) {
      if (peer != machines_[index]) simulation_.partition_machines(*machines_[index], *peer);
    }
    simulation_.run_for(10s);
  }
  void rename_field() {
    ASSERT_OK(simulation_.run_task(*machines_[0], [&] {
      return propose_field_rename(*nodes_[0]->get_services().cluster,
                                  "ALTER TYPE point RENAME old_name TO new_name", "ks");
    }));
  }

  Simulation simulation_{1};
  std::array<SimulatedMachine*, 3> machines_{};
  // Services live as long as their process, so the fixture does not destroy them.
  std::array<server::Node*, 3> nodes_{};
};

TEST_F(MissedRenameTest, NodeWithoutReplicasReturnsNoEarlierFieldName) {
  isolate_node(kNonReplica);
  ASSERT_NO_FATAL_FAILURE(rename_field());
  Result<std::string> prepared = prepare_update(kNonReplica);
  EXPECT_EQ(get_error_code(prepared), ErrorCode::unavailable);
  EXPECT_OK(send_request(kNonReplica, protocol::PrepareRequest{"SELECT v FROM ks.t WHERE k = ?"}));
  simulation_.heal_network();
  for (int attempt = 0; attempt < 10'000 && !prepared; ++attempt) {
    simulation_.run_for(5ms);
    prepared = prepare_update(kNonReplica);
  }
  ASSERT_OK(prepared);
  EXPECT_THAT(*prepared, testing::HasSubstr("new_name"));
}

TEST_F(MissedRenameTest, PreparationNeedsOnlyOneReplica) {
  isolate_node(0);
  for (const size_t index : {size_t{0}, kNonReplica}) EXPECT_OK(prepare_update(index));
}

// A known issue: the driver does not repeat this PREPARE on another node.
TEST_F(MissedRenameTest, KnownIssueIsolatedNodeFailsThePreparationOfAnUnalteredType) {
  ASSERT_OK(prepare_update(kNonReplica));
  isolate_node(kNonReplica);
  ASSERT_OK(prepare_update(0));
  const bool is_unavailable = get_error_code(prepare_update(kNonReplica)) == ErrorCode::unavailable;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_unavailable), "is_unavailable");
}

}  // namespace
}  // namespace widecore::simulation
