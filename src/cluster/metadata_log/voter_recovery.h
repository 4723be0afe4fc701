#pragma once

#include <map>
#include <set>

#include "cluster/messages.h"
#include "cluster/metadata_log/node_storage.h"

namespace widecore::cluster {

// What the node knows, without its peers, of the state with which it starts.
enum class DiskEvidence : uint8_t {
  unknown,
  current,      // It has everything that earlier processes of the node have acknowledged.
  rolled_back,  // It lacks some of that.
};

// Decides, without I/O, when a restarted Raft server may take part although its disk may have been
// rolled back. docs/internals/cluster.md, "Restarted voters", explains the rule.
class VoterRecovery {
 public:
  // A recovery only moves to later phases, and may skip any.
  enum class Phase : uint8_t {
    collecting,   // Too few witnesses have answered.
    fencing,      // They must end the terms in which a silent voter may hold a forgotten message.
    catching_up,  // The server takes part, but votes for no log that ends before a witness's.
    verified,
    rolled_back,  // The server must continue under a new id.
  };

  // `record` and `claim_version`, of the local node's address claim, are those of the start.
  VoterRecovery(NodeId local_node_id, const RaftRecord& record, uint64_t claim_version,
                DiskEvidence evidence);

  void record_answer(NodeId witness, WitnessResponse answer);
  // The operator asserts that the disk was not rolled back. That overrides no evidence.
  void confirm_disk() { is_disk_confirmed_ = true; }
  // Enters the latest phase that the answers allow. `record` is the present one.
  // `has_pending_witness` tells that a witness which may be reachable has not answered.
  void advance_phase(const MetadataState& state, const RaftRecord& record,
                     bool has_pending_witness);

  Phase get_phase() const { return phase_; }
  bool is_waiting() const { return phase_ <= Phase::fencing; }
  bool has_answer(NodeId witness) const { return answers_.contains(witness); }
  // The nodes to ask.
  std::set<NodeId> list_witnesses(const MetadataState& state) const;
  // The witnesses whose answers are missing. Empty if the present answers suffice.
  std::set<NodeId> list_awaited_nodes(const MetadataState& state) const;
  // The term that the witnesses and the local server must reach, or 0.
  raft::Term get_vote_fence_term() const { return vote_fence_term_; }
  // Whether the server must neither send nor receive `message`.
  bool is_message_blocked(const raft::Message& message) const;

 private:
  using LogEnd = std::pair<raft::Term, raft::LogIndex>;

  std::span<const raft::ServerId> get_newest_voters(const MetadataState& state) const;
  bool is_voter(const MetadataState& state) const;
  bool has_valid_answer(const NodeInfo& witness) const;
  bool has_enough_answers(const MetadataState& state) const;
  bool has_all_answers(const MetadataState& state) const;
  bool is_disk_trusted() const { return is_disk_confirmed_ || evidence_ == DiskEvidence::current; }
  // Whether the server may have forgotten a message that it sent to a voter that has not answered.
  bool may_have_forgotten_messages(const MetadataState& state) const;
  void enter_phase(Phase phase);

  const NodeId local_node_id_;
  const raft::ServerId server_;
  const uint64_t claim_version_;
  DiskEvidence evidence_;
  bool is_disk_confirmed_ = false;
  Phase phase_ = Phase::collecting;
  std::map<NodeId, WitnessResponse> answers_;  // The last of each witness.
  LogEnd newest_log_end_;                      // Of the logs whose voters are known.
  std::vector<raft::ServerId> newest_log_voters_;
  raft::Term vote_fence_term_ = 0;
  LogEnd min_candidate_log_end_;
};

// Returns the voters of the last configuration in the log of `state`.
std::vector<raft::ServerId> list_log_voters(const raft::PersistentState& state);

}  // namespace widecore::cluster
