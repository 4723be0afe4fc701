#include <gmock/gmock.h>

#include "convergence/purge/purge_service.h"
#include "model/merge.h"
#include "replication/coordinator.h"
#include "simulation/fixtures/repair_fixture.h"

namespace widecore::replication {
namespace {

struct RecoveringHooks : RecoveryHooks {
  bool can_serve_reads(TableId, Token, Token) const override { return false; }
};

using server::CoreServices;
using storage::Change;
using storage::encode_changes;
using storage::make_row_position;

// Rows `first_index` up to `end_index` of one group, with values of 100 bytes.
ByteBuffer encode_rows(uint16_t first_index, uint16_t end_index, Timestamp timestamp = 1) {
  std::vector<Change> changes;
  for (uint16_t index = first_index; index < end_index; ++index) {
    changes.push_back({.position = make_row_position(0, index),
                       .liveness = {timestamp},
                       .value = std::string(100, 'v')});
  }
  return encode_changes(changes);
}

// Keeps the merge of everything that was written to any replica.
class RepairTest : public RepairFixture {
 protected:
  using RepairFixture::RepairFixture;

  void write_to_nodes(const std::vector<size_t>& indexes, const std::string& key, Bytes partition) {
    for (const size_t index : indexes) write_to_store(index, key, partition);
    const Bytes versions[] = {expected_[key], partition};
    ByteBuffer merged;
    merge_partitions(versions, merged);
    expected_[key] = merged.view();
  }

  // Each mutation reaches a random, non-empty subset of its replicas.
  void write_divergent_data(size_t mutation_count) {
    Random& random = simulation_.get_random();
    const double delivery_probability = 0.2 + 0.78 * random.draw_fraction();
    while (mutation_count != 0) {
      const bool is_large = random.draw_bool(0.6);
      const std::string key = std::to_string(random.draw_below(is_large ? 3 : 150));
      std::vector<size_t> indexes;
      for (size_t index = 0; index < nodes_.size(); ++index) {
        if (is_replica(index, key) && random.draw_bool(delivery_probability))
          indexes.push_back(index);
      }
      if (indexes.empty()) continue;
      write_to_nodes(indexes, key, encode_changes(generator_.draw_changes(8, is_large ? 200 : 4)));
      --mutation_count;
    }
  }

  // Counts the (replica, partition) pairs that differ from the merge. Tombstones count as data.
  size_t count_incomplete_copies(std::optional<size_t> only_index = {}) {
    size_t count = 0;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (only_index && index != *only_index) continue;
      for (const auto& [key, partition] : expected_) {
        count += is_replica(index, key) && read_from_store(index, key) != partition;
      }
    }
    return count;
  }

  PurgeEpoch get_max_purge_epoch(size_t index) {
    return run_on_node(index, 0, [&](CoreServices& node) {
      PurgeEpoch epoch;
      for (const Token token : node.cluster->get_metadata()->get_ring().get_tokens()) {
        epoch = std::max(epoch, node.purge_gate->get_purge_epoch(table_id_, token));
      }
      return epoch;
    });
  }

  // The generated tombstones date from 1970, so none may become purgeable.
  void SetUp() override { configuration_.purge_margin_s = 24h * 365 * 100; }

  storage::WorkloadGenerator generator_{simulation_.get_seed()};
  std::map<std::string, std::string> expected_;
};

class RandomRepairTest : public RepairTest, public testing::WithParamInterface<uint64_t> {
 protected:
  RandomRepairTest() : RepairTest(GetParam()) {}

  void start_random_cluster() {
    std::vector<uint32_t> core_counts(GetParam() % 2 == 0 ? 3 : 5);
    for (uint32_t& count : core_counts) count = simulation_.get_random().draw_between(1, 4);
    start_cluster(core_counts);
  }
};

TEST_P(RandomRepairTest, OneRepairMakesReplicasIdentical) {
  start_random_cluster();
  write_divergent_data(1500);
  ASSERT_GT(count_incomplete_copies(), 0);
  EXPECT_GT(synchronize_ring(1, convergence::RepairMode::compare).value().difference_count, 0);
  ASSERT_OK(synchronize_ring(0));
  for (size_t index = 0; index < nodes_.size(); ++index) restart_node(index);
  EXPECT_EQ(count_incomplete_copies(), 0);
  EXPECT_EQ(synchronize_ring(1, convergence::RepairMode::compare).value().difference_count, 0);
  EXPECT_EQ(synchronize_ring(2).value().difference_count, 0);
}

// A node loses power at a random stage of each attempt, while others compact.
TEST_P(RandomRepairTest, SuccessMeansConvergenceDespiteCrashes) {
  start_random_cluster();
  Random& random = simulation_.get_random();
  for (int attempt = 0; attempt < 4; ++attempt) {
    write_divergent_data(300);
    std::optional<Result<convergence::RepairSummary>> outcome;
    machines_[0]->spawn_task([&]() -> Task<> {
      outcome = co_await nodes_[0]->get_repair_scheduler().synchronize_ring({});
    });
    machines_[1]->spawn_task([&]() -> Task<> {
      static_cast<void>(co_await nodes_[1]->get_services().store->compact_sstables());
    });
    simulation_.run_for(random.draw_below(random.draw_bool(0.7) ? 100 : 5000) * 1ms);
    const size_t victim = random.draw_below(nodes_.size());
    restart_node(victim);
    ASSERT_TRUE(victim == 0 || simulation_.run_until([&] { return outcome.has_value(); }, 1h));
    if (outcome && *outcome) EXPECT_EQ(count_incomplete_copies(), 0);
  }
  ASSERT_OK(synchronize_ring(0));
  EXPECT_EQ(count_incomplete_copies(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRepairTest, testing::Range<uint64_t>(1, 7));

TEST_F(RepairTest, ComparisonListsEachDifferenceAndWritesNothing) {
  start_cluster();
  for (uint16_t index = 0; index < 2000; index += 100) {
    write_to_nodes({0, 1, 2}, "large", encode_rows(index, index + 100));
  }
  write_to_nodes({1}, "large", encode_rows(2000, 2001));
  write_to_nodes({0, 1}, "small",
                 encode_changes({{.kind = Change::Kind::partition_deletion, .liveness = {5}}}));
  const Result<convergence::RepairSummary> summary =
      synchronize_ring(0, convergence::RepairMode::compare);
  ASSERT_OK(summary);
  using testing::_;
  EXPECT_THAT(summary->differences,
              testing::UnorderedElementsAre(
                  testing::FieldsAre(table_id_, _, "large", convergence::FragmentKind::row,
                                     make_row_position(0, 2000), get_node_id(1), get_node_id(0)),
                  testing::FieldsAre(table_id_, _, "small", convergence::FragmentKind::header, "",
                                     get_node_id(0), get_node_id(2))));
  EXPECT_EQ(count_incomplete_copies(), 3);
}

// The last step of a purge round has reached only node 1.
TEST_F(RepairTest, ComparisonAppliesGreatestPurgeHorizon) {
  start_cluster();
  constexpr WallSeconds kHorizon = 1000;
  const auto encode_expiring_row = [](WallSeconds expiry) {
    return encode_changes({{.position = make_row_position(0, 0), .liveness = {1, expiry, 1}}});
  };
  write_to_nodes({0, 1, 2}, "below the horizon", encode_expiring_row(kHorizon - 10));
  write_to_nodes({2}, "above the horizon", encode_expiring_row(kHorizon + 10));
  write_to_nodes({2}, "live", encode_rows(0, 1));
  convergence::PurgeState state;
  state.raise_range_state(kMinToken, kMaxToken,
                          {.horizon = {kHorizon + TableOptions().gc_grace_seconds, table_id_ + 1}});
  for (CoreId core = 0; core < get_metadata(1)->get_local_node().core_count; ++core) {
    run_on_node(1, core, [&](CoreServices& node) { node.purge_gate->install_state(state); });
  }
  for (const size_t initiator : {0, 1}) {
    const Result<convergence::RepairSummary> summary =
        synchronize_ring(initiator, convergence::RepairMode::compare);
    ASSERT_OK(summary);
    EXPECT_THAT(summary->differences,
                testing::UnorderedElementsAre(
                    testing::Field(&convergence::ReplicaDifference::key, "above the horizon"),
                    testing::Field(&convergence::ReplicaDifference::key, "live")));
  }
}

TEST_F(RepairTest, TransferFollowsDifference) {
  start_cluster();
  for (uint16_t index = 0; index < 20'000; index += 200) {
    write_to_nodes({0, 1, 2}, "large", encode_rows(index, index + 200));
  }
  const auto measure_traffic = [&] {
    const double initial_bytes = read_metric({}, "widecore_repair_transferred_bytes_total");
    EXPECT_OK(synchronize_ring(0));
    return read_metric({}, "widecore_repair_transferred_bytes_total") - initial_bytes;
  };
  const size_t data_bytes = expected_["large"].size();
  EXPECT_EQ(measure_traffic(), 0);
  for (uint16_t index = 0; index < 20'000; index += 100) {
    write_to_nodes({1, 2}, "large", encode_rows(index, index + 1, 2));
  }
  const double traffic = measure_traffic();
  RecordProperty("transferred_fraction", std::to_string(traffic / data_bytes));
  EXPECT_LT(traffic, data_bytes * 0.1);
  EXPECT_LT(read_metric({}, "widecore_repair_stored_bytes_total"), data_bytes * 0.04);
  EXPECT_EQ(count_incomplete_copies(), 0);
}

TEST_F(RepairTest, PullStreamsToSparseReplicaAndWritesNothingElsewhere) {
  start_cluster();
  for (int index = 0; index < 600; ++index) {
    write_to_nodes({1}, std::to_string(index % 200), encode_rows(index, index + 10));
  }
  for (uint16_t index = 0; index < 3000; index += 200) {
    write_to_nodes({1}, "large", encode_rows(index, index + 200));
  }
  write_to_nodes({0}, "large", encode_rows(1500, 1501, 2));
  write_to_nodes({0}, "local", encode_rows(0, 1));
  const NodeId source = get_node_id(1);
  const RecoveringHooks hooks;
  for (CoreId core = 0; core < 2; ++core) {
    ASSERT_OK(run_on_node(0, core, [&](CoreServices& node) {
      node.coordinator->set_recovery_hooks(hooks);
      return node.repair->pull_from_peer(source);
    }));
  }
  EXPECT_EQ(count_incomplete_copies(0), 0);
  EXPECT_EQ(count_incomplete_copies(1), 2);
  EXPECT_EQ(count_incomplete_copies(2), expected_.size());
}

TEST_F(RepairTest, RowLargerThanLogSegmentIsRepaired) {
  start_cluster();
  for (int index = 0; index < 40; ++index) {
    for (const std::string& position : {make_row_position(0, 0), std::string()}) {
      write_to_nodes({1}, "wide",
                     encode_changes({{.position = position,
                                      .liveness = {1},
                                      .path = std::to_string(index),
                                      .value = std::string(10'000, 'v')}}));
    }
  }
  ASSERT_OK(synchronize_ring(0));
  EXPECT_EQ(count_incomplete_copies(), 0);
}

TEST_F(RepairTest, FailedStepIsReportedAndDoesNotAdvancePurgeState) {
  start_cluster();
  for (int index = 0; index < 2000; ++index) {
    write_to_nodes({0}, std::to_string(index), encode_rows(0, 1));
  }
  struct RefusingHooks : PurgeHooks {
    Result<> admit_mutation(const PartitionKey&, const MutationStamp&) const override {
      return make_error(ErrorCode::disk_full, "injected failure");
    }
  } hooks;
  run_on_node(2, 0, [&](CoreServices& node) { node.coordinator->set_purge_hooks(hooks); });
  const Result<convergence::RepairSummary> summary = synchronize_ring(0);
  ASSERT_EQ(get_error_code(summary), ErrorCode::disk_full);
  EXPECT_THAT(summary.error().message, testing::HasSubstr("injected failure"));
  for (size_t index = 0; index < 3; ++index) {
    for (const auto& [key, partition] : expected_) {
      ASSERT_EQ(run_on_node(index, 0,
                            [&](CoreServices& node) {
                              return node.purge_gate->get_purge_epoch(table_id_,
                                                                      compute_token(key));
                            }),
                PurgeEpoch());
    }
  }
  restart_node(2);
  ASSERT_OK(synchronize_ring(0));
  EXPECT_GT(get_max_purge_epoch(2), PurgeEpoch());
}

TEST_F(RepairTest, RecoveringReplicaIsNoSourceOfRepair) {
  start_cluster();
  write_to_nodes({2}, "key", encode_rows(0, 1));
  const RecoveringHooks hooks;
  run_on_node(2, 0, [&](CoreServices& node) { node.coordinator->set_recovery_hooks(hooks); });
  EXPECT_EQ(get_error_code(synchronize_ring(0)), ErrorCode::not_ready);
  EXPECT_EQ(get_error_code(synchronize_ring(2)), ErrorCode::not_ready);
  EXPECT_EQ(count_incomplete_copies(), 2);
}

TEST_F(RepairTest, AutomaticRepairConvergesAndResumesAfterRestart) {
  configuration_.repair_interval_s = 10min;
  start_cluster();
  write_divergent_data(300);
  const auto count_repairs = [&](std::optional<size_t> index) {
    return read_metric(index, "widecore_repair_ranges_total", {{"outcome", "success"}});
  };
  simulation_.run_for(12min);
  EXPECT_EQ(count_incomplete_copies(), 0);
  EXPECT_GT(count_repairs({}), get_metadata()->get_ring().get_tokens().size());
  // Restarts neither repeat nor postpone a repair.
  double repair_count = 0;
  for (int count = 0; count < 5; ++count) {
    restart_node(0);
    simulation_.run_for(130s);
    repair_count += count_repairs(0);
  }
  const auto metadata = get_metadata();
  size_t range_count = 0;
  for (size_t index = 0; index < metadata->get_ring().get_tokens().size(); ++index) {
    range_count += metadata->get_ring().get_token_owner(index) == metadata->get_local_node_id();
  }
  ASSERT_GT(range_count, 0);
  EXPECT_GE(repair_count, range_count * 0.8);
  EXPECT_LE(repair_count, range_count * 2 + 2);
}

}  // namespace
}  // namespace widecore::replication
