#include "cluster/metadata_log/voter_recovery.h"

#include <ranges>

#include "base/assert.h"
#include "model/features.h"
#include "model/quorum_rule.h"

namespace widecore::cluster {
namespace {

// A smaller group can gain a voter with the votes of that voter and one old one.
constexpr size_t kMinIntersectingVoterCount = 3;
constexpr size_t kMaxWitnessCount = 4;
// Exceeds the number of elections that a silent voter can have started unnoticed by all witnesses.
constexpr raft::Term kVoteFenceTermIncrement = 1000;

bool is_rule_strict(const MetadataState& state) {
  return is_feature_enabled(*state.schema, Feature::strict_verification);
}

}  // namespace

std::vector<raft::ServerId> list_log_voters(const raft::PersistentState& state) {
  for (const raft::LogEntry& entry : state.entries | std::views::reverse) {
    if (entry.configuration) return entry.configuration->voters;
  }
  return state.snapshot.configuration.voters;
}

VoterRecovery::VoterRecovery(NodeId local_node_id, const RaftRecord& record, uint64_t claim_version,
                             DiskEvidence evidence)
    : local_node_id_(local_node_id),
      server_(record.incarnation),
      claim_version_(claim_version),
      evidence_(evidence),
      newest_log_end_(record.state.get_log_end()),
      newest_log_voters_(list_log_voters(record.state)) {}

void VoterRecovery::record_answer(NodeId witness, WitnessResponse answer) {
  WIDECORE_ASSERT(witness != local_node_id_);
  // The evidence does not cover a process that has run on another machine since.
  if (evidence_ == DiskEvidence::current && answer.requester_claim_version > claim_version_) {
    evidence_ = DiskEvidence::unknown;
  }
  if (!answer.log_voters.empty() && answer.log_end > newest_log_end_) {
    newest_log_end_ = answer.log_end;
    newest_log_voters_ = answer.log_voters;
  }
  WitnessResponse& last_answer = answers_[witness];
  answer.state_version = std::max(answer.state_version, last_answer.state_version);
  last_answer = std::move(answer);
}

void VoterRecovery::advance_phase(const MetadataState& state, const RaftRecord& record,
                                  bool has_pending_witness) {
  WIDECORE_ASSERT(record.incarnation == server_);
  if (phase_ == Phase::rolled_back) return;
  const auto answers = std::views::values(answers_);
  const auto proves_rollback = [&](const WitnessResponse& answer) {
    return answer.state_version > record.version;
  };
  if (std::ranges::any_of(answers, proves_rollback)) return enter_phase(Phase::rolled_back);
  if (phase_ == Phase::collecting && !has_pending_witness && has_enough_answers(state)) {
    // The rollback may have spared the Raft state, but only all witnesses together can show that.
    if (evidence_ == DiskEvidence::rolled_back && !has_all_answers(state)) {
      return enter_phase(Phase::rolled_back);
    }
    if (is_rule_strict(state) && may_have_forgotten_messages(state)) {
      vote_fence_term_ = record.state.term;
      for (const WitnessResponse& answer : answers)
        vote_fence_term_ = std::max(vote_fence_term_, answer.term);
      vote_fence_term_ += kVoteFenceTermIncrement;
    }
    enter_phase(Phase::fencing);
  }
  if (phase_ == Phase::fencing && has_enough_answers(state)) {
    for (const WitnessResponse& answer : answers) {
      min_candidate_log_end_ = std::max(min_candidate_log_end_, answer.log_end);
    }
    enter_phase(Phase::catching_up);
  }
  if (phase_ == Phase::catching_up && (record.state.get_log_end() >= min_candidate_log_end_ ||
                                       !may_have_forgotten_messages(state))) {
    enter_phase(Phase::verified);
  }
}

std::set<NodeId> VoterRecovery::list_witnesses(const MetadataState& state) const {
  const std::span<const raft::ServerId> voters = get_newest_voters(state);
  std::set<NodeId> witnesses;
  for (const raft::ServerId voter : voters) {
    const NodeInfo* node = state.topology->find_node_by_incarnation(voter);
    if (node != nullptr && node->id != local_node_id_) witnesses.insert(node->id);
  }
  if (voters.size() >= kMinIntersectingVoterCount || !is_voter(state)) return witnesses;
  // The nodes that joined first get the next votes.
  for (const NodeInfo& node : state.topology->nodes) {
    if (witnesses.size() == kMaxWitnessCount) break;
    if (node.id != local_node_id_ && node.is_participant()) witnesses.insert(node.id);
  }
  return witnesses;
}

std::set<NodeId> VoterRecovery::list_awaited_nodes(const MetadataState& state) const {
  if (phase_ > Phase::catching_up || is_disk_trusted() ||
      (is_waiting() && has_enough_answers(state))) {
    return {};
  }
  std::set<NodeId> nodes = list_witnesses(state);
  std::erase_if(nodes, [&](NodeId id) { return has_valid_answer(state.topology->nodes[id]); });
  return nodes;
}

bool VoterRecovery::is_message_blocked(const raft::Message& message) const {
  if (phase_ != Phase::catching_up) return phase_ != Phase::verified;
  const auto* request = std::get_if<raft::VoteRequest>(&message.body);
  return request != nullptr &&
         LogEnd(request->last_term, request->last_index) < min_candidate_log_end_;
}

std::span<const raft::ServerId> VoterRecovery::get_newest_voters(const MetadataState& state) const {
  return state.epoch >= MetadataEpoch(newest_log_end_.second) ? state.voters : newest_log_voters_;
}

bool VoterRecovery::is_voter(const MetadataState& state) const {
  return std::ranges::count(get_newest_voters(state), server_) != 0;
}

// A node that has lost its Raft state answers, but not for the server that had the vote.
bool VoterRecovery::has_valid_answer(const NodeInfo& witness) const {
  const auto entry = answers_.find(witness.id);
  if (entry == answers_.end() || entry->second.term < vote_fence_term_) return false;
  const std::vector<raft::ServerId>& servers = entry->second.servers;
  return servers.empty() || std::ranges::count(servers, witness.incarnation) != 0;
}

bool VoterRecovery::has_enough_answers(const MetadataState& state) const {
  if (is_disk_confirmed_) return true;
  const std::span<const raft::ServerId> voters = get_newest_voters(state);
  size_t answer_count = 0;
  bool has_verified_witness = false;
  for (const raft::ServerId voter : voters) {
    if (voter == server_) continue;
    const NodeInfo* node = state.topology->find_node_by_incarnation(voter);
    if (node == nullptr) {
      // A committed entry has revoked the id, so its state cannot return.
      answer_count += std::ranges::count(state.voters, voter);
    } else if (has_valid_answer(*node)) {
      ++answer_count;
      has_verified_witness |= answers_.at(node->id).is_verified;
    }
  }
  // These include a node that has saved any later address claim.
  if (evidence_ == DiskEvidence::current) {
    return is_quorum(answer_count + (is_voter(state) ? 1 : 0), voters.size());
  }
  if (!is_rule_strict(state)) {
    if (!is_voter(state)) return answer_count > 0;
    return has_verified_witness || intersects_every_quorum(answer_count, voters.size()) ||
           voters.size() == 1;
  }
  if (is_voter(state) && voters.size() < kMinIntersectingVoterCount) {
    return answer_count + 1 == voters.size() && has_all_answers(state);
  }
  // They intersect every majority, also after the addition or removal of one voter.
  return is_quorum(answer_count, voters.size());
}

bool VoterRecovery::has_all_answers(const MetadataState& state) const {
  return std::ranges::all_of(list_witnesses(state), [&](NodeId id) {
    return has_valid_answer(state.topology->nodes[id]);
  });
}

bool VoterRecovery::may_have_forgotten_messages(const MetadataState& state) const {
  return !is_disk_trusted() && is_voter(state) && !has_all_answers(state);
}

void VoterRecovery::enter_phase(Phase phase) {
  WIDECORE_ASSERT(phase > phase_, "phase {} follows phase {}", std::to_underlying(phase),
                  std::to_underlying(phase_));
  phase_ = phase;
}

}  // namespace widecore::cluster
