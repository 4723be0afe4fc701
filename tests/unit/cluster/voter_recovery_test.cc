#include "cluster/metadata_log/voter_recovery.h"

#include <gmock/gmock.h>

#include "model/features.h"

namespace widecore::cluster {
namespace {

using enum VoterRecovery::Phase;
using testing::ElementsAre;

// Node N has the server id N + 1. Node 0 has restarted.
class VoterRecoveryTest : public testing::Test {
 protected:
  static constexpr raft::Term kTerm = 3;
  static constexpr raft::LogIndex kLastIndex = 10;

  void start_recovery(std::vector<raft::ServerId> voters, NodeId node_count,
                      DiskEvidence evidence = DiskEvidence::unknown,
                      uint16_t feature_level = kLatestFeatureLevel) {
    Topology topology;
    for (NodeId id = 0; id < node_count; ++id) {
      topology.nodes.push_back({.id = id, .incarnation = id + 1U});
    }
    state = {.epoch = MetadataEpoch(kLastIndex),
             .topology = std::make_shared<const Topology>(std::move(topology)),
             .schema = std::make_shared<const Schema>(Schema{.feature_level = feature_level}),
             .voters = voters};
    record = {.incarnation = 1,
              .state = {.term = kTerm, .snapshot = {kLastIndex, kTerm, {std::move(voters)}}},
              .version = 7};
    recovery.emplace(0, record, /*claim_version=*/0, evidence);
  }

  // The answer of a running witness that has the same log, and has reached the fence term.
  WitnessResponse make_answer(NodeId witness) const {
    return {.is_verified = true,
            .log_end = {kTerm, kLastIndex},
            .servers = {witness + 1U},
            .term = std::max(kTerm, recovery->get_vote_fence_term()),
            .log_voters = state.voters};
  }

  VoterRecovery::Phase advance_phase(bool has_pending_witness = false) {
    recovery->advance_phase(state, record, has_pending_witness);
    return recovery->get_phase();
  }
  VoterRecovery::Phase receive_answer(NodeId witness, WitnessResponse answer) {
    recovery->record_answer(witness, std::move(answer));
    return advance_phase();
  }
  VoterRecovery::Phase receive_answers(const std::vector<NodeId>& witnesses) {
    for (const NodeId witness : witnesses) recovery->record_answer(witness, make_answer(witness));
    return advance_phase();
  }

  MetadataState state;
  RaftRecord record;
  std::optional<VoterRecovery> recovery;
};

TEST_F(VoterRecoveryTest, OtherVotersThatAnswerMustFormAMajority) {
  for (const auto& [voter_count, required_count] : {std::pair(3, 2), {4, 3}, {5, 3}}) {
    for (unsigned subset = 0; subset < 1U << (voter_count - 1); ++subset) {
      std::vector<raft::ServerId> voters = {1, 2, 3, 4, 5};
      voters.resize(voter_count);
      start_recovery(voters, 6);
      std::vector<NodeId> witnesses = {5};
      for (int id = 1; id < voter_count; ++id) {
        if ((subset >> (id - 1) & 1U) != 0) witnesses.push_back(id);
      }
      EXPECT_EQ(receive_answers(witnesses) != collecting, std::popcount(subset) >= required_count)
          << "voter_count=" << voter_count << " subset=" << subset;
    }
  }
}

TEST_F(VoterRecoveryTest, RuleUsesTheNewestLogOfAWitness) {
  start_recovery({1, 2, 3}, 5);
  receive_answers({1});
  WitnessResponse answer = make_answer(2);
  ++answer.log_end.second;
  answer.log_voters = {1, 2, 3, 4};
  EXPECT_EQ(receive_answer(2, answer), collecting);
  EXPECT_THAT(recovery->list_awaited_nodes(state), ElementsAre(3));
}

TEST_F(VoterRecoveryTest, VoterOfTwoAlsoWaitsForTheNodeThatMayHaveTheThirdVote) {
  start_recovery({1, 2}, 3);
  EXPECT_EQ(receive_answers({1}), collecting);
  EXPECT_EQ(receive_answers({2}), verified);
}

TEST_F(VoterRecoveryTest, NodeThatHasLostItsRaftStateIsNoWitness) {
  start_recovery({1, 2, 3}, 3);
  receive_answers({1});
  WitnessResponse answer = make_answer(2);
  answer.servers = {99, raft::kNoServer};
  EXPECT_EQ(receive_answer(2, answer), collecting);
  answer.servers = {99, 3};
  EXPECT_EQ(receive_answer(2, answer), verified);
}

TEST_F(VoterRecoveryTest, SilentVoterRequiresANewTermAndACompleteLog) {
  start_recovery({1, 2, 3, 4, 5}, 5);
  ASSERT_EQ(receive_answers({1, 2, 3}), fencing);
  EXPECT_GT(recovery->get_vote_fence_term(), kTerm + 1);
  ASSERT_EQ(receive_answers({1, 2}), fencing);
  // The silent leader has completed a commit with node 3 between its two answers.
  WitnessResponse answer = make_answer(3);
  ++answer.log_end.second;
  ASSERT_EQ(receive_answer(3, answer), catching_up);
  EXPECT_TRUE(recovery->is_message_blocked({.body = raft::VoteRequest{false, kLastIndex, kTerm}}));
  EXPECT_FALSE(
      recovery->is_message_blocked({.body = raft::VoteRequest{false, kLastIndex + 1, kTerm}}));
  record.state.entries.push_back({kLastIndex + 1, kTerm});
  EXPECT_EQ(advance_phase(), verified);
}

TEST_F(VoterRecoveryTest, CurrentDiskNeedsOnlyAQuorumAndTheReachableWitnesses) {
  start_recovery({1, 2, 3}, 3, DiskEvidence::current);
  EXPECT_EQ(advance_phase(), collecting);
  recovery->record_answer(1, make_answer(1));
  EXPECT_EQ(advance_phase(/*has_pending_witness=*/true), collecting);
  EXPECT_EQ(advance_phase(), verified);
}

TEST_F(VoterRecoveryTest, LaterAddressClaimInvalidatesTheEvidence) {
  start_recovery({1, 2, 3}, 3, DiskEvidence::current);
  WitnessResponse answer = make_answer(1);
  answer.requester_claim_version = 1;
  EXPECT_EQ(receive_answer(1, answer), collecting);
}

TEST_F(VoterRecoveryTest, ConfirmationOverridesNoEvidence) {
  start_recovery({1, 2, 3}, 3, DiskEvidence::rolled_back);
  recovery->confirm_disk();
  EXPECT_EQ(advance_phase(), rolled_back);

  start_recovery({1, 2, 3}, 3);
  recovery->confirm_disk();
  EXPECT_EQ(advance_phase(), verified);
  WitnessResponse answer = make_answer(1);
  answer.state_version = record.version + 1;
  EXPECT_EQ(receive_answer(1, answer), rolled_back);
}

TEST_F(VoterRecoveryTest, OneRunningVoterSufficesDuringAnUpgrade) {
  start_recovery({1, 2, 3}, 3, DiskEvidence::unknown, /*feature_level=*/4);
  WitnessResponse answer = make_answer(1);
  answer.is_verified = false;
  EXPECT_EQ(receive_answer(1, answer), collecting);
  EXPECT_EQ(receive_answer(1, {.is_verified = true}), verified);
}

}  // namespace
}  // namespace widecore::cluster
