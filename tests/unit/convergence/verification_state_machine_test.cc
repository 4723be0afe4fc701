#include "convergence/recovery/verification_state_machine.h"

#include <gmock/gmock.h>

#include <deque>

#include "model/features.h"
#include "model/schema_change.h"
#include "support/coroutine_test.h"

namespace widecore::convergence {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Exclusion kLocalSuspension{.node = 0, .epoch = MetadataEpoch(5)};
constexpr Exclusion kPeerSuspension{.node = 1, .epoch = MetadataEpoch(6)};
constexpr uint16_t kLevelOfRelease030 = 4;

// Node 0 is the local one. Each node is a replica of the only table.
cluster::ClusterMetadata make_metadata(NodeId node_count,
                                       uint16_t feature_level = kLatestFeatureLevel) {
  Schema schema =
      apply_schema_change(Schema(), CreateKeyspace{"ks", {.replication_factor = node_count}})
          .value();
  const CreateTable creation{{"ks", "rows"}, {{"key", CqlType(TypeKind::blob)}}, {"key"}};
  schema = apply_schema_change(schema, creation).value();
  schema.feature_level = feature_level;
  cluster::Topology topology;
  for (NodeId id = 0; id < node_count; ++id) topology.nodes.push_back({.id = id, .tokens = {id}});
  cluster::ClusterMetadata metadata(MetadataEpoch(10), std::make_shared<Schema>(std::move(schema)),
                                    std::make_shared<cluster::Topology>(std::move(topology)), 0);
  run_in_simulation([&] { return metadata.compute_placement(nullptr); });
  return metadata;
}

// Runs a round in which only `available` of `witnesses` answer.
void run_round(VerificationStateMachine& machine, const std::set<NodeId>& witnesses,
               const std::set<NodeId>& available) {
  for (std::set<NodeId> recipients = machine.start_round(witnesses);
       machine.get_phase() != RoundPhase::idle; recipients = machine.finish_phase(witnesses)) {
    for (const NodeId witness : recipients) {
      machine.handle_outcome(witness, available.contains(witness) ? RequestOutcome::succeeded
                                                                  : RequestOutcome::unavailable);
    }
  }
}

bool can_serve_reads(VerificationStateMachine& machine, const cluster::ClusterMetadata& metadata) {
  const DiskAssessment assessment = machine.assess_disk(metadata);
  return assessment.unverified.is_empty() && assessment.pull_sources.empty();
}

// What has really happened, recorded independently of the state machine.
struct History {
  enum class Barrier : uint8_t { none, exclusions_ended, exclusions_in_force };
  struct Peer {
    bool is_fenced = false;
    bool has_sent_all_writes = false;
    bool is_being_pulled = false;
    bool is_awaited = false;
    bool is_disconnected = false;  // In this round.

    auto operator<=>(const Peer&) const = default;
  };

  std::map<NodeId, Peer> peers{{1, {}}, {2, {}}};
  Barrier barrier = Barrier::none;
  bool is_round_delayed = false;
  bool has_ended_undelayed_round = false;
  bool is_first_peer_relayed = false;     // Through node 2.
  bool has_first_peer_delivered = false;  // To node 2, during kLocalSuspension.
  bool is_trusted = false;
  bool has_timed_out = false;
  bool has_total_loss = false;

  auto operator<=>(const History&) const = default;
};

// Visits every state that any order of events reaches with two witnesses.
class EventOrderTest : public testing::TestWithParam</*has_waiver=*/bool> {
 protected:
  struct Execution {
    VerificationStateMachine machine;
    History history;
    std::string trace;
  };

  template <typename Event>
  void add_successor(Execution execution, std::string_view label, Event apply_event) {
    apply_event(execution.machine, execution.history);
    const VerificationStateMachine::State& state = execution.machine.get_state();
    if (!visited_
             .emplace(execution.history, execution.machine.get_phase(), state.checking_witnesses,
                      state.verifying_witnesses)
             .second) {
      return;
    }
    execution.trace += fmt::format("{}; ", label);
    queue_.push_back(std::move(execution));
  }

  void add_phase_change(const Execution& execution) {
    if (execution.history.peers.at(1).is_awaited || execution.history.peers.at(2).is_awaited)
      return;
    add_successor(execution, "next phase", [&](auto& machine, History& history) {
      const bool is_idle = machine.get_phase() == RoundPhase::idle;
      for (const NodeId peer :
           is_idle ? machine.start_round({1, 2}) : machine.finish_phase({1, 2})) {
        history.peers[peer].is_awaited = true;
        EXPECT_FALSE(history.is_round_delayed) << execution.trace;
        if (machine.get_phase() != RoundPhase::replaying) continue;
        EXPECT_TRUE(history.peers[peer].is_fenced) << execution.trace;
      }
      if (machine.get_phase() != RoundPhase::idle) return;
      history.has_ended_undelayed_round |= !std::exchange(history.is_round_delayed, false);
      for (auto& [id, peer] : history.peers) peer.is_disconnected = false;
    });
  }

  void add_outcomes(const Execution& execution, NodeId id) {
    using enum RequestOutcome;
    const RoundPhase phase = execution.machine.get_phase();
    for (const auto outcome : {succeeded, needs_pull, unavailable, disconnected, delayed}) {
      if ((outcome == needs_pull && phase != RoundPhase::replaying) ||
          (outcome == disconnected && phase == RoundPhase::relaying)) {
        continue;
      }
      const std::string label = fmt::format("outcome {} of {}", std::to_underlying(outcome), id);
      add_successor(execution, label, [&](auto& machine, History& history) {
        machine.handle_outcome(id, outcome);
        History::Peer& peer = history.peers[id];
        peer.is_awaited = false;
        peer.is_fenced |= outcome == succeeded && phase == RoundPhase::fencing;
        peer.has_sent_all_writes |= outcome == succeeded && phase == RoundPhase::replaying;
        peer.is_being_pulled |= outcome == needs_pull;
        peer.is_disconnected |= outcome == disconnected;
        history.is_round_delayed |= outcome == delayed;
      });
    }
  }

  void add_pull_outcomes(const Execution& execution, NodeId id) {
    for (const bool has_succeeded : {false, true}) {
      const std::string label = fmt::format("pull from {}: {}", id, has_succeeded);
      add_successor(execution, label, [&](auto& machine, History& history) {
        machine.handle_pull_outcome(id, has_succeeded);
        history.peers[id].is_being_pulled = false;
        history.peers[id].has_sent_all_writes = has_succeeded;
      });
    }
  }

  void add_relays(const Execution& execution) {
    constexpr RelayedWitness kRelayed{.source = 1, .relay = 2};
    const History::Peer& relay = execution.history.peers.at(2);
    if (execution.machine.get_phase() == RoundPhase::replaying && relay.is_awaited && !GetParam()) {
      add_successor(execution, "delivery", [&](auto& machine, History& history) {
        machine.record_delivery(kLocalSuspension, kRelayed);
        history.has_first_peer_delivered = true;
      });
    }
    if (execution.machine.get_phase() != RoundPhase::relaying || !relay.has_sent_all_writes) return;
    for (const bool needs_pull : {false, true}) {
      add_successor(execution, "relay", [&](auto& machine, History& history) {
        if (needs_pull) machine.handle_incomplete_relay(2);
        machine.record_relayed_witness(kRelayed);
        history.is_first_peer_relayed = true;
        history.peers[2].is_being_pulled = needs_pull;
        history.peers[2].has_sent_all_writes = !needs_pull;
      });
    }
  }

  void add_external_events(const Execution& execution) {
    using enum History::Barrier;
    for (const auto barrier : {exclusions_ended, exclusions_in_force}) {
      if (execution.history.barrier != none) break;
      add_successor(execution, "barrier", [&](auto& machine, History& history) {
        // Both nodes have been suspended again since the ended exclusions.
        machine.record_log_barrier(
            barrier == exclusions_in_force
                ? std::set{kLocalSuspension, kPeerSuspension}
                : std::set<Exclusion>{{0, MetadataEpoch(8)}, {1, MetadataEpoch(9)}});
        history.barrier = barrier;
      });
    }
    add_successor(execution, "trust", [](auto& machine, History& history) {
      machine.trust_disk();
      history.is_trusted = true;
    });
    add_successor(execution, "timeout", [](auto& machine, History& history) {
      machine.handle_timeout();
      history.has_timed_out = true;
    });
    add_successor(execution, "total loss", [](auto& machine, History& history) {
      machine.record_total_loss();
      history.has_total_loss = true;
    });
  }

  static bool is_serving_safe(const History& history) {
    const History::Peer& first = history.peers.at(1);
    const History::Peer& second = history.peers.at(2);
    // The recorded loss then keeps the data out of reads.
    if (history.has_total_loss) {
      return history.has_ended_undelayed_round && (first.is_fenced || second.is_fenced);
    }
    if (history.is_trusted) return history.has_ended_undelayed_round || history.has_timed_out;
    const bool has_record = GetParam() || history.has_first_peer_delivered;
    return history.has_ended_undelayed_round && second.has_sent_all_writes &&
           (first.has_sent_all_writes || history.is_first_peer_relayed ||
            (has_record && history.barrier == History::Barrier::exclusions_in_force));
  }

  // After a round in which no witness makes progress, the node must serve if that is safe. After
  // one in which all answer, it must serve in any case.
  void check_liveness(Execution execution) {
    for (auto& [id, peer] : execution.history.peers) {
      if (!peer.is_being_pulled) continue;
      execution.machine.handle_pull_outcome(id, /*has_succeeded=*/true);
      peer.has_sent_all_writes = true;
    }
    run_round(execution.machine, {1, 2}, {});
    execution.history.has_ended_undelayed_round = true;
    if (!execution.history.has_total_loss && is_serving_safe(execution.history)) {
      EXPECT_TRUE(can_serve_reads(execution.machine, metadata_)) << execution.trace;
    }
    run_round(execution.machine, {1, 2}, {1, 2});
    EXPECT_TRUE(can_serve_reads(execution.machine, metadata_)) << execution.trace;
  }

  using Witnesses = std::optional<std::set<NodeId>>;

  const cluster::ClusterMetadata metadata_ = make_metadata(3);
  std::set<std::tuple<History, RoundPhase, Witnesses, Witnesses>> visited_;
  std::deque<Execution> queue_;
};

TEST_P(EventOrderTest, NodeServesExactlyWhenItHasAllWrites) {
  VerificationEvidence evidence;
  if (GetParam()) evidence.waivers = {kPeerSuspension};
  queue_.push_back({VerificationStateMachine(evidence)});
  for (; !queue_.empty() && !HasFailure(); queue_.pop_front()) {
    Execution& execution = queue_.front();
    if (!is_serving_safe(execution.history)) {
      EXPECT_FALSE(can_serve_reads(execution.machine, metadata_)) << execution.trace;
    }
    if (execution.machine.get_phase() == RoundPhase::idle) check_liveness(execution);
    add_phase_change(execution);
    for (const auto& [id, peer] : execution.history.peers) {
      if (peer.is_awaited) add_outcomes(execution, id);
      if (peer.is_being_pulled) add_pull_outcomes(execution, id);
    }
    add_relays(execution);
    add_external_events(execution);
  }
  RecordProperty("state_count", std::to_string(visited_.size()));
  EXPECT_GT(visited_.size(), 10'000);
}

INSTANTIATE_TEST_SUITE_P(Verification, EventOrderTest, testing::Bool(), [](const auto& test) {
  return test.param ? "WithWaiver" : "WithoutWaiver";
});

TEST(VerificationStateMachineTest, WitnessThatNewMetadataAddsLeavesTheRoundIncomplete) {
  VerificationStateMachine machine;
  EXPECT_THAT(machine.start_round({1}), ElementsAre(1));
  machine.handle_outcome(1, RequestOutcome::succeeded);
  EXPECT_THAT(machine.finish_phase({1, 2}), IsEmpty());
  EXPECT_FALSE(machine.has_completed_round());
  EXPECT_THAT(machine.start_round({1, 2}), ElementsAre(2));
}

TEST(VerificationStateMachineTest, FiveReplicasNeedThreeWitnesses) {
  const cluster::ClusterMetadata metadata = make_metadata(5);
  VerificationStateMachine machine;
  run_round(machine, {1, 2, 3, 4}, {1, 2});
  EXPECT_THAT(machine.assess_disk(metadata).missing_replicas, ElementsAre(3, 4));
  run_round(machine, {1, 2, 3, 4}, {3});
  EXPECT_TRUE(can_serve_reads(machine, metadata));
}

TEST(VerificationStateMachineTest, ContinuousWitnessSufficesOnlyBeforeTheFeatureLevel) {
  for (const uint16_t level : {kLevelOfRelease030, kLatestFeatureLevel}) {
    VerificationStateMachine machine;
    machine.record_continuous_witness(2);
    run_round(machine, {1, 2}, {2});
    EXPECT_EQ(can_serve_reads(machine, make_metadata(3, level)), level == kLevelOfRelease030);
  }
}

TEST(VerificationStateMachineTest, ContinuousWitnessVerifiesNoSpanThatWasUnverified) {
  VerificationStateMachine machine({.discontinuous_spans = TableSpans::make_all_tables()});
  machine.record_continuous_witness(2);
  run_round(machine, {1, 2}, {2});
  EXPECT_FALSE(can_serve_reads(machine, make_metadata(3, kLevelOfRelease030)));
}

TEST(VerificationStateMachineTest, LogBarrierPermitsQuorumWritesAndNewTables) {
  const cluster::ClusterMetadata metadata = make_metadata(3);
  VerificationStateMachine machine;
  run_round(machine, {1, 2}, {2});
  DiskAssessment assessment = machine.assess_disk(metadata);
  EXPECT_FALSE(assessment.unwitnessed.is_empty());
  EXPECT_TRUE(assessment.unknown.overlaps_span(metadata.get_schema().next_table_id, {}));
  machine.record_log_barrier({});
  assessment = machine.assess_disk(metadata);
  EXPECT_TRUE(assessment.unwitnessed.is_empty());
  EXPECT_TRUE(assessment.unknown.is_empty());
  EXPECT_FALSE(assessment.unverified.is_empty());
}

}  // namespace
}  // namespace widecore::convergence
