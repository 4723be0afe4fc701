#include "unit/replication/replica_cluster.h"

namespace widecore::replication {
namespace {

// The core of a connection can have the metadata of an admission before the owning core.
TEST(JoiningNodeTest, OwningCoreWaitsForTheEpochOfTheReplicaMap) {
  ReplicaCluster cluster{{{2}, {1}, {1}}};
  std::string key = "key";
  while (cluster.get_owning_core(0, key) == 0) key += "x";
  const std::string partition = make_row_write(0, 0, 1, "value");
  cluster.simulation.run_for(10s);
  cluster.add_node({1});
  cluster.simulation.run_task(cluster.get_machine(0), [&]() -> Task<> {
    const auto metadata = cluster.get_node(0).cluster_services[0]->get_metadata();
    EXPECT_EQ(metadata->get_nodes().size(), 3);
    std::vector<RingNode> ring_nodes;
    ring_nodes.reserve(4);
    for (Token token = 0; token < 4; ++token) ring_nodes.push_back({"east", "rack", {token}});
    const auto ring = std::make_shared<TokenRing>(ring_nodes);
    const ReplicaMap replica_map(ring, {.replication_factor = 3},
                                 {.version = metadata->get_epoch() + 1,
                                  .excluded_nodes = {3},
                                  .next_placement = std::make_shared<ReplicaMap>(
                                      ring, ReplicationSettings{.replication_factor = 4})});
    EXPECT_OK(co_await cluster.get_node(0).coordinators[0]->write(
        replica_map, {make_partition_key(key), partition},
        {ConsistencyLevel::quorum, get_monotonic_time() + 10s}));
  });
}

}  // namespace
}  // namespace widecore::replication
