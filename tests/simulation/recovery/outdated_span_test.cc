#include "convergence/repair/repair_messages.h"
#include "rpc/rpc_service.h"
#include "simulation/fixtures/topology_fixture.h"

namespace widecore::replication {
namespace {

using convergence::RepairMode;

// A repair lists its spans before a join, and reaches them afterwards.
class OutdatedSpanTest : public TopologyFixture {
 protected:
  void SetUp() override {
    start_cluster({1, 1, 1});
    spans_ = convergence::split_at_ring_ranges({}, get_metadata()->get_ring());
    const size_t added = add_node();
    ASSERT_TRUE(simulation_.run_until([&] { return is_serving(added); }, 5min));
    simulation_.run_for(30s);
  }

  std::vector<convergence::TokenSpan> spans_;
};

TEST_F(OutdatedSpanTest, RepairCoversAllPartsOfASplitSpan) {
  for (int key = 0; key < kKeyCount; ++key) {
    const std::string name = std::to_string(key);
    write_to_store(is_replica(0, name) ? 0 : 1, name, make_partition(key, 1));
  }
  for (const auto span : spans_) {
    ASSERT_OK(simulation_.run_task(*machines_[0], [&] {
      return nodes_[0]->get_repair_scheduler().synchronize_span(RepairMode::repair,
                                                                {span, {table_id_}});
    }));
  }
  for (size_t index = 0; index < nodes_.size(); ++index) expect_stored_keys(index, 1);
}

TEST_F(OutdatedSpanTest, FormerReplicaFailsADelegatedRepair) {
  const rpc::Endpoint delegate = get_metadata(1)->get_local_node().get_endpoint();
  const auto result = run_on_node(0, 0, [&](server::CoreServices& node) {
    return node.rpc->call(delegate,
                          convergence::DelegateRequest{RepairMode::repair, {{}, {table_id_}}},
                          get_monotonic_time() + 1min);
  });
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::not_ready);
}

}  // namespace
}  // namespace widecore::replication
