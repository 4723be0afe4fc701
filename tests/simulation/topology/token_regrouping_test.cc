// A cluster with the placement of an earlier release moves the keys at its groups' tokens.

#include "cluster/tokens/token_regrouping.h"

#include <bit>

#include "cluster/metadata_log/node_storage.h"
#include "model/group_tokens.h"
#include "model/partition_format.h"
#include "runtime/unix_time.h"
#include "server/data_directory.h"
#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

// Modulo 2^64, by Newton's method. `divisor` must be odd.
uint64_t divide_word(uint64_t word, uint64_t divisor) {
  uint64_t inverse = divisor;
  while (inverse * divisor != 1) inverse *= 2 - inverse * divisor;
  return word * inverse;
}

// Inverts Murmur3 for a key of one block, whose second finalized word is 0.
std::string make_key_with_token(Token token) {
  constexpr uint64_t kFirstMultiplier = 0x87c37b91114253d5;
  constexpr uint64_t kSecondMultiplier = 0x4cf5ad432745937f;
  auto word = static_cast<uint64_t>(token);
  word = divide_word(word ^ word >> 33, 0xc4ceb9fe1a85ec53);
  word = divide_word(word ^ word >> 33, 0xff51afd7ed558ccd);
  word ^= word >> 33;
  const uint64_t low = (2 * word) ^ 16;
  const uint64_t high = -word ^ 16;
  const uint64_t first = std::rotr(divide_word(low - 0x52dce729, 5), 27);
  const uint64_t second = std::rotr(divide_word(high - 0x38495ab5, 5) - low, 31);
  const auto bytes = std::bit_cast<std::array<char, 16>>(std::array{
      divide_word(std::rotr(divide_word(first, kSecondMultiplier), 31), kFirstMultiplier),
      divide_word(std::rotr(divide_word(second, kFirstMultiplier), 33), kSecondMultiplier)});
  return {bytes.begin(), bytes.end()};
}

Task<Result<>> store_ungrouped_placement() {
  cluster::NodeStorage storage(server::get_metadata_directory("/data"));
  CO_ASSIGN_OR_RETURN(cluster::StoredNodeState stored, co_await storage.load_state());
  storage.set_local_node_id(stored.local_node_id.value());
  auto topology = std::make_shared<cluster::Topology>(*stored.metadata.value().topology);
  topology->token_grouping = TokenGrouping::ungrouped;
  stored.metadata->topology = std::move(topology);
  co_return co_await storage.save_metadata(*stored.metadata);
}

class TokenRegroupingTest : public SafetyFixture {
 protected:
  // Seven nodes leave vacancies. The cancellation delays the next attempt by a minute.
  void start_ungrouped_cluster(uint32_t replication_factor = 3) {
    replication_.replication_factor = replication_factor;
    start_cluster({1, 2, 1, 3, 1, 1, 1});
    for (SimulatedMachine* machine : machines_) {
      ASSERT_OK(simulation_.run_task(*machine, store_ungrouped_placement));
      machine->cut_power();
    }
    for (size_t index = 0; index < machines_.size(); ++index) start_node(index);
    ASSERT_TRUE(simulation_.run_until([this] { return is_serving(0); }, 1min));
    ASSERT_NO_FATAL_FAILURE(wait_for_grouping(TokenGrouping::regrouping));
    ASSERT_OK(execute_change(0, cluster::CancelTransition{get_topology().transition->start_epoch}));
    for (size_t index = 0; index < machines_.size(); ++index) wait_for_recovery(index);
    for (const cluster::NodeInfo& node : get_topology().nodes) {
      for (const Token token : node.tokens) {
        for (Token offset = -2; offset <= 1; ++offset)
          tokens_.insert(get_group_end(token) + offset);
      }
    }
    ASSERT_NO_FATAL_FAILURE(write_keys(1));
    ASSERT_EQ(get_topology().token_grouping, TokenGrouping::ungrouped);
  }
  void wait_for_grouping(TokenGrouping grouping) {
    ASSERT_TRUE(
        simulation_.run_until([&] { return get_topology().token_grouping == grouping; }, 3min))
        << describe_regrouping() << "; " << describe_transition();
  }
  std::string describe_regrouping() {
    return run_on_node(0, 0, [](auto& node) { return describe_token_regrouping(*node.cluster); });
  }
  void write_keys(int version) {
    const std::string partition = make_partition(0, version);
    for (const Token token : tokens_) {
      const std::string key = make_key_with_token(token);
      ASSERT_EQ(compute_token(key), token);
      ASSERT_OK(run_on_node(0, 0, [&](server::CoreServices& node) -> Task<Result<>> {
        const auto map = node.cluster->get_metadata()->find_replica_map("ks");
        co_return co_await node.coordinator->write(*map, {{table_id_, token, key}, partition},
                                                   {.consistency = ConsistencyLevel::quorum,
                                                    .deadline = get_monotonic_time() + 2s,
                                                    .creation_time = get_wall_seconds()});
      }));
    }
  }
  void expect_keys_on_grouped_replicas(int version) {
    ASSERT_NO_FATAL_FAILURE(wait_for_grouping(TokenGrouping::grouped));
    ASSERT_NO_FATAL_FAILURE(wait_for_transition());
    EXPECT_EQ(describe_regrouping(), "");
    for (size_t index = 0; index < machines_.size(); ++index) {
      if (!machines_[index]->is_running()) continue;
      ASSERT_NO_FATAL_FAILURE(wait_for_recovery(index));
      for (const Token token : tokens_) {
        const std::string key = make_key_with_token(token);
        const std::string partition = read_from_store(index, key);
        ASSERT_TRUE(is_replica(index, key) ? partition == make_partition(0, version)
                                           : parse_partition(partition).is_empty())
            << "node " << index << ", token " << token;
      }
    }
  }

  std::set<Token> tokens_;
};

TEST_F(TokenRegroupingTest, RepairOutlastsTheChangeOfTheRing) {
  ASSERT_NO_FATAL_FAILURE(start_ungrouped_cluster());
  while (get_topology().token_grouping != TokenGrouping::grouped) ASSERT_OK(synchronize_ring(0));
}

TEST_F(TokenRegroupingTest, WaitsForADeadNodeUntilItIsRemoved) {
  ASSERT_NO_FATAL_FAILURE(start_ungrouped_cluster());
  const NodeId dead_node = get_node_id(5);
  stop_node(5);
  simulation_.run_for(90s);
  EXPECT_EQ(get_topology().token_grouping, TokenGrouping::ungrouped);
  EXPECT_THAT(describe_regrouping(),
              testing::HasSubstr(format_ip_address(machines_[5]->get_address())));
  ASSERT_OK(execute_change(0, cluster::RemoveNodes{{dead_node}}));
  expect_keys_on_grouped_replicas(1);
}

TEST_F(TokenRegroupingTest, SharesItsTransitionWithTheReplacementOfANodeThatFails) {
  ASSERT_NO_FATAL_FAILURE(start_ungrouped_cluster());
  ASSERT_NO_FATAL_FAILURE(wait_for_grouping(TokenGrouping::regrouping));
  stop_node(5);
  write_keys(2);
  ASSERT_EQ(get_topology().token_grouping, TokenGrouping::regrouping);
  add_node(1, 5);
  expect_keys_on_grouped_replicas(2);
}

TEST_F(TokenRegroupingTest, SharesItsTransitionWithAJoinAndALowerReplicationFactor) {
  ASSERT_NO_FATAL_FAILURE(start_ungrouped_cluster());
  simulation_.partition_machines(*machines_[5], *machines_[6]);
  simulation_.partition_machines(*machines_[4], *machines_[6]);
  ASSERT_NO_FATAL_FAILURE(wait_for_grouping(TokenGrouping::regrouping));
  ASSERT_OK(alter_replication({.replication_factor = 2}));
  add_node();
  ASSERT_TRUE(simulation_.run_until([this] { return get_topology().nodes.size() == 8; }, 1min));
  ASSERT_EQ(get_topology().token_grouping, TokenGrouping::regrouping);
  simulation_.heal_network();
  expect_keys_on_grouped_replicas(1);
}

// The parameter is the replication factor.
class TokenRegroupingCrashTest : public TokenRegroupingTest,
                                 public testing::WithParamInterface<uint32_t> {};

TEST_P(TokenRegroupingCrashTest, KeepsAllKeysThroughAPowerLossInEachStage) {
  ASSERT_NO_FATAL_FAILURE(start_ungrouped_cluster(GetParam()));
  using enum cluster::TransitionStage;
  size_t index = 0;
  for (const cluster::TransitionStage stage : {copy, handover, cleanup}) {
    const auto has_reached_stage = [&] {
      const cluster::Topology& topology = get_topology();
      return topology.token_grouping == TokenGrouping::grouped ||
             (topology.transition && topology.transition->stage >= stage);
    };
    ASSERT_TRUE(simulation_.run_until(has_reached_stage, 3min)) << describe_transition();
    machines_[++index]->cut_power();
    start_node(index);
  }
  expect_keys_on_grouped_replicas(1);
}

INSTANTIATE_TEST_SUITE_P(ReplicationFactors, TokenRegroupingCrashTest, testing::Values(1, 2, 3, 5));

}  // namespace
}  // namespace widecore::replication
