#include <gtest/gtest-spi.h>

#include "simulation/fixtures/safety_fixture.h"

// A topology change must not need successive round trips for each range, table and peer.
namespace widecore::replication {
namespace {

class SlowNetworkTest : public SafetyFixture {
 protected:
  void SetUp() override {
    start_cluster(std::vector<uint32_t>(4, 1));
    for (int index = 0; index < 100; ++index) {
      ASSERT_OK(change_schema(CreateTable{
          {"ks", fmt::format("empty{}", index)}, {{"key", CqlType(TypeKind::blob)}}, {"key"}}));
    }
    write_all_keys(1);
  }

  void expect_fast_reduction_of_factor(const NetworkOptions& network) {
    simulation_.set_network_options(network);
    ASSERT_OK(alter_replication({.replication_factor = 2}));
    const bool has_ended =
        simulation_.run_until([this] { return !get_topology().transition; }, 30s);
    EXPECT_TRUE(has_ended) << describe_transition();
    simulation_.set_network_options({});
    wait_for_transition();
    EXPECT_EQ(count_failed_reads(0, ConsistencyLevel::all, 1), 0);
  }
};

TEST_F(SlowNetworkTest, DelayedMessagesDoNotProlongAReductionOfTheFactor) {
  expect_fast_reduction_of_factor({.spike_probability = 0.2, .max_spike = 50ms});
}

TEST_F(SlowNetworkTest, SlowLinksDoNotProlongAReductionOfTheFactor) {
  expect_fast_reduction_of_factor({.min_latency = 40ms, .max_latency = 50ms});
}

TEST_F(SlowNetworkTest, ReductionOfTheFactorCopiesTheSmallSpansThatDiffer) {
  constexpr int kChangedKeyCount = 30;
  for (int key = 0; key < kChangedKeyCount; ++key) {
    size_t index = key % machines_.size();
    if (!is_replica(index, std::to_string(key))) index = (index + 1) % machines_.size();
    write_to_store(index, std::to_string(key), make_partition(key, 2));
  }
  ASSERT_OK(alter_replication({.replication_factor = 2}));
  wait_for_transition();
  for (int key = 0; key < kChangedKeyCount; ++key) {
    for (size_t index = 0; index < machines_.size(); ++index) {
      if (!is_replica(index, std::to_string(key))) continue;
      EXPECT_TRUE(read_from_store(index, std::to_string(key)) == make_partition(key, 2))
          << "node " << index << ", key " << key;
    }
  }
}

// A hash cannot replace a copy, which takes two round trips for each range and table.
TEST_F(SlowNetworkTest, KnownIssueDelayedMessagesProlongAJoin) {
  simulation_.set_network_options({.spike_probability = 0.2, .max_spike = 50ms});
  add_node();
  ASSERT_TRUE(simulation_.run_until([this] { return get_topology().transition.has_value(); }, 30s));
  const bool has_ended = simulation_.run_until([this] { return !get_topology().transition; }, 30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_ended), "has_ended");
  simulation_.set_network_options({});
  wait_for_transition();
}

}  // namespace
}  // namespace widecore::replication
