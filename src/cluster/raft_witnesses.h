#pragma once

#include <set>

#include "cluster/failure_detector.h"

namespace widecore::cluster {

// Asks the other voters whether the Raft state with which this process started was rolled back.
class RaftWitnesses {
 public:
  RaftWitnesses(Transport& transport, MetadataReplica& replica,
                const FailureDetector& failure_detector);

  // Returns the greatest RaftRecord::version that the other voters have received from `server`, the
  // local one. It waits, without a time limit, for every voter that is up. Voters that have all
  // restarted may have missed a commit. So it also waits until one has answered that is verified
  // itself, or until `server` can have formed no majority with those that have not answered.
  // After the answer of a verified voter, one behind a broken link counts as down.
  // `log_voters` is the last configuration of the local log. An election during the wait needs
  // their votes, so they are asked too, but only the answers of applied voters end the wait.
  // If only `log_voters` has a voter other than `server`, at least one node must answer.
  Task<uint64_t> fetch_witnessed_version(raft::ServerId server,
                                         std::vector<raft::ServerId> log_voters = {});
  // The voters that are down and that fetch_witnessed_version() waits for.
  const std::set<NodeId>& get_awaited_nodes() const { return awaited_nodes_; }
  // Ends the wait for voters that are down.
  void confirm_disk() { has_enough_answers_ = true; }
  // The Raft state of `node` will not return, so nothing waits for it.
  void mark_node_lost(NodeId node) { lost_nodes_.insert(node); }
  const std::set<NodeId>& get_lost_nodes() const { return lost_nodes_; }
  // The greatest version in the answers so far.
  uint64_t get_witnessed_version() const { return witnessed_version_; }
  // Whether fetch_witnessed_version() would return if `removed_nodes` were no participants.
  bool has_enough_answers_without(raft::ServerId server,
                                  std::span<const NodeId> removed_nodes) const;
  bool has_answered(NodeId node) const {
    return heard_nodes_.contains(node) || heard_unapplied_voters_.contains(node);
  }
  // The nodes whose last answer had WitnessResponse::has_lost_state.
  const std::set<NodeId>& get_nodes_with_lost_state() const { return nodes_with_lost_state_; }
  // Call before the local server sends a message during fetch_witnessed_version(). It may send only
  // to nodes that have answered, whose later answers then include the versions of this process.
  void ignore_repeated_versions() { ignores_repeated_versions_ = true; }

  // Must be called at each tick of the local server.
  void track_voter_failures(bool has_leader);
  // Whether a majority of the voters has failed since the local server last had a leader. It may
  // have been cut off from them instead, so it cannot tell that one of them was not rolled back.
  // The same holds for the voters that were up before a pause of this process.
  bool may_have_missed_commits() const;

  // Returns true once a voter that has not answered is up, or false if there is none.
  Task<bool> wait_for_unheard_voter();

  // Whether `message` asks a vote for a log that ends before a witness's. The local server may have
  // forgotten that it stored the difference, which only a leader that is down could tell.
  bool is_outdated_candidacy(const raft::Message& message) const;

 private:
  std::set<NodeId> list_other_voters() const;
  std::set<NodeId> list_missing_voters(raft::ServerId server,
                                       std::span<const NodeId> removed_nodes = {}) const;
  bool has_missed_ticks() const;
  Task<> ask_witness(NodeId node, raft::ServerId server, std::set<NodeId>& responders);

  Transport& transport_;
  MetadataReplica& replica_;
  const FailureDetector& failure_detector_;
  std::set<NodeId> heard_nodes_;
  std::set<NodeId> heard_unapplied_voters_;
  std::set<NodeId> nodes_with_lost_state_;
  std::set<NodeId> lost_nodes_;
  std::set<NodeId> unreachable_nodes_;  // Their last request got no response.
  std::set<NodeId> awaited_nodes_;
  std::set<NodeId> up_voters_;          // At the last tick.
  std::set<NodeId> unobserved_voters_;  // See may_have_missed_commits().
  std::optional<MonotonicTime> last_tick_time_;
  int stale_leader_tick_count_ = 0;  // While positive, the leader may be one from before a pause.
  bool has_enough_answers_ = false;
  bool ignores_repeated_versions_ = false;
  uint64_t witnessed_version_ = 0;
  std::pair<raft::Term, raft::LogIndex> max_log_end_;
  std::optional<MonotonicTime> verification_time_;
};

}  // namespace widecore::cluster
