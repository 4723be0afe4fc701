// Data of which catch-up or recovery does not know yet.

#include "base/sealed_record.h"
#include "convergence/purge/purge_messages.h"
#include "convergence/repair/repair_service.h"
#include "replication/catch_up/cursor_file.h"
#include "simulation/fixtures/safety_fixture.h"

namespace widecore::replication {
namespace {

class UntrackedDataTest : public SafetyFixture {
 protected:
  void SetUp() override {
    start_cluster({1, 1, 1});
    write_all_keys(1);
    simulation_.run_for(20s);
  }
};

// CursorState as the versions without `has_complete_marks` store it.
struct EarlierCursorState {
  LogSequence default_cursor{1};
  std::map<NodeId, LogSequence> lagging_cursors;
  std::vector<NodeId> peers_with_dropped_writes;
  std::vector<NodeId> peers_with_copied_ranges;
  LogSequence first_intact_sequence{1};
  WIDECORE_FIELDS(default_cursor, lagging_cursors, peers_with_dropped_writes,
                  peers_with_copied_ranges, first_intact_sequence)
};

TEST_F(UntrackedDataTest, RowsThatDivergedUnderAnEarlierVersionAreComparedOnce) {
  for (int key = 0; key < kKeyCount; ++key) {
    for (const size_t index : {1, 2}) {
      write_to_store(index, std::to_string(key), make_partition(key, 2));
    }
  }
  simulation_.run_for(20s);
  for (const size_t index : {1, 2}) {
    const EarlierCursorState state{first_cores_[index]->store->get_durable_sequence() + 1};
    machines_[index]->cut_power();
    machines_[index]->get_disk().write_file(get_cursor_path("/data/core0"),
                                            seal_record({"WCCURSOR", 1}, state));
    start_node(index);
    wait_for_recovery(index);
  }
  EXPECT_EQ(count_failed_reads(0, ConsistencyLevel::quorum, 2), 0);
  simulation_.run_for(1min);
  expect_stored_keys(0, 2);
  EXPECT_EQ(read_metric({}, "widecore_catch_up_peers_needing_repair"), 0);
  restart_node(1);
  EXPECT_EQ(read_metric(1, "widecore_catch_up_peers_needing_repair"), 0);
  EXPECT_EQ(read_metric(1, "widecore_repair_compared_bytes_total"), 0);
}

// Version 2 stands for rows whose tombstones were in the corrupt block, and are purged elsewhere.
TEST_F(UntrackedDataTest, SpanWhoseLossRecoveryHasNotRecordedTakesNoPartInAPull) {
  ASSERT_OK(synchronize_ring(0));
  compact_node(1);
  // A rebuilder that is copying other ranges does not react either.
  run_on_node(1, 0, [](auto& node) { node.store->set_loss_listener([](storage::LostSpan) {}); });
  corrupt_first_blocks(1);
  scrub_node(1);
  const std::vector<storage::LostSpan> lost_spans = first_cores_[1]->store->list_lost_spans();
  ASSERT_FALSE(lost_spans.empty());
  const convergence::RepairScope scope{lost_spans[0].span};
  int key = 0;
  while (!scope.span.contains_token(compute_token(std::to_string(key)))) ++key;
  write_to_store(1, std::to_string(key), make_partition(key, 2));
  for (const size_t index : {0, 1}) {
    const NodeId source = get_node_id(1 - index);
    EXPECT_FALSE(run_on_node(index, 0, [&](auto& node) {
                   return node.repair->pull_from_peer(source, scope);
                 }).has_value());
  }
  EXPECT_FALSE(read_from_store(0, std::to_string(key)) == make_partition(key, 2));
}

// A step of a repair can compare before the cleanup, and deliver after it.
TEST_F(UntrackedDataTest, FormerReplicaRefusesTheRowsOfALateRepair) {
  change_replication_factor(2);
  for (int key = 0; key < kKeyCount; ++key) {
    const std::string key_bytes = std::to_string(key);
    const std::string partition = make_partition(key, 1);
    const Result<> stored = run_on_node(1, 0, [&](server::CoreServices& node) {
      return node.coordinator->store_repaired_mutation(
          {{table_id_, compute_token(key_bytes), key_bytes}, partition},
          {.source = MutationSource::repair});
    });
    ASSERT_EQ(stored.has_value(), is_replica(1, key_bytes)) << "key " << key;
  }
  expect_stored_keys(1, 1);
}

// A round raises the epochs of the replicas one by one, and may fail in between.
TEST_F(UntrackedDataTest, UnfinishedPurgeRoundIsNoLossAfterARebuild) {
  stop_node(2);
  machines_[2]->get_disk().wipe_contents();
  start_node(2);
  wait_for_recovery(2);
  compact_node(2);
  simulation_.run_for(10s);
  ASSERT_OK(run_on_node(1, 0, [&](server::CoreServices& node) -> Task<Result<std::monostate>> {
    const rpc::Endpoint peer = first_cores_[0]->rpc->get_local_endpoint();
    const MonotonicTime deadline = get_monotonic_time() + 1s;
    CO_ASSIGN_OR_RETURN(const auto probe,
                        co_await node.rpc->call(peer, convergence::PurgeProbeRequest(), deadline));
    const convergence::PurgeRaiseRequest request{
        .process_id = probe.process_id,
        .topology_epoch = get_topology().epoch,
        .first_token = kMinToken,
        .last_token = kMaxToken,
        .range_state = {.epoch = probe.max_epoch.get_next()}};
    co_return co_await node.rpc->call(peer, request, deadline);
  }));
  constexpr std::string_view kRebuiltSpans = "widecore_recovery_rebuilt_spans_total";
  const double range_count = read_metric(2, kRebuiltSpans);
  corrupt_first_blocks(2);
  scrub_node(2);
  simulation_.run_for(30s);
  EXPECT_THAT(read_metric(2, kRebuiltSpans) - range_count,
              testing::AllOf(testing::Gt(0), testing::Lt(range_count)));
  expect_stored_keys(2, 1);
}

// With this many losses, the rebuilder publishes its progress in batches.
TEST_F(UntrackedDataTest, ManyLossesAreKeptInOrderAndAreAllServedAfterTheirCopy) {
  constexpr int kSpanCount = 1500;
  run_on_node(1, 0, [&](server::CoreServices& node) -> Task<> {
    convergence::RecoveryContext& context = node.recovery->get_context();
    for (int count = 0; count < 2 * kSpanCount; ++count) {
      const Token token = compute_token(std::to_string(count % kSpanCount));
      context.add_loss({0, table_id_, {token, token}});
    }
    EXPECT_EQ(context.state.losses.size(), kSpanCount);
    EXPECT_TRUE(std::ranges::is_sorted(context.state.losses, {}, &convergence::Loss::get_sort_key));
    EXPECT_OK(co_await context.commit_losses());
  });
  wait_for_recovery(1);
  EXPECT_EQ(count_failed_reads(1, ConsistencyLevel::all, 1), 0);
}

TEST_F(UntrackedDataTest, LossThatRecursBeforeTheRemovalOfItsBatchIsKept) {
  run_on_node(1, 0, [&](server::CoreServices& node) -> Task<> {
    convergence::RecoveryContext& context = node.recovery->get_context();
    const auto make_loss = [&](Token token) {
      return convergence::Loss{0, table_id_, {token, token}};
    };
    for (const Token token : {1, 2, 3, 4}) context.add_loss(make_loss(token));
    for (const Token token : {4, 1, 2}) context.mark_loss_rebuilt(make_loss(token));
    context.add_loss(make_loss(2));
    context.remove_rebuilt_losses();
    EXPECT_EQ(context.state.losses, (std::vector{make_loss(2), make_loss(3)}));
    EXPECT_OK(co_await context.commit_losses());
  });
  wait_for_recovery(1);
}

TEST_F(UntrackedDataTest, GainedSpansShareOneFlushAfterAPurgeRound) {
  constexpr int kTableCount = 20;
  for (int number = 0; number < kTableCount; ++number) {
    ASSERT_OK(change_schema(CreateTable{
        {"ks", fmt::format("table{}", number)}, {{"key", CqlType(TypeKind::blob)}}, {"key"}}));
  }
  ASSERT_OK(synchronize_ring(0));
  const size_t joining = add_node();
  for (int write_count = 0; !has_recovered(joining); ++write_count) {
    ASSERT_LT(write_count, 100'000);
    const int key = write_count % kKeyCount;
    ASSERT_OK(write_partition(0, key, make_partition(key, 1)));
    simulation_.run_for(2ms);
  }
  EXPECT_THAT(read_metric(joining, "widecore_memtable_flushes_total"),
              testing::AllOf(testing::Gt(0), testing::Lt(2 * kTableCount)));
  wait_for_transition();
  expect_stored_keys(joining, 1);
}

}  // namespace
}  // namespace widecore::replication
