#pragma once

#include <map>

#include "cluster/address_tracker.h"
#include "cluster/failure_detector.h"
#include "cluster/metadata_replica.h"
#include "cluster/raft_witnesses.h"
#include "raft/raft_server.h"

namespace widecore::cluster {

// Performs the I/O of the local Raft server on core 0, and serves proposals and barriers while it
// is the leader. Every node has one; it is idle unless the node is a voter or a learner.
//
// A restarted server takes no part until the other voters have confirmed that its state is not
// older than what it once sent them. If it is, it continues as a new server with another id.
// Before that, it only elects a leader whose first entry removes the voters that it waits for. So
// does a server that has moved, while its earlier process could form a majority with those voters.
class RaftDriver {
 public:
  RaftDriver(RaftRecord record, NodeId local_node_id, Duration tick_period, Transport& transport,
             NodeStorage& storage, MetadataReplica& replica, FailureDetector& failure_detector,
             const AddressTracker& address_tracker);

  // `is_incarnation_new` tells that this process generated the record.
  void start(bool is_incarnation_new);

  NodeId get_local_node_id() const { return local_node_id_; }
  // The reference is invalidated by a suspension.
  const raft::RaftServer& get_server() const { return *server_; }
  // The id that the topology must be given for the local node, if it has another.
  std::optional<raft::ServerId> find_unregistered_incarnation() const;
  // Whether find_unregistered_incarnation() has had a result for longer than an election takes.
  bool is_registration_overdue() const;
  // Whether the local Raft state has been verified, and the topology has its id.
  bool is_verified() const { return is_active_ && !is_awaiting_witnesses() && is_registered(); }
  // Whether the Raft state of the id in the topology is lost, or is known to be rolled back.
  bool has_lost_state() const;
  RaftWitnesses& get_witnesses() { return witnesses_; }
  // An operator or a join request has declared that no process of `node` runs.
  void mark_node_dead(NodeId node) { dead_nodes_.insert(node); }
  const std::set<NodeId>& get_dead_nodes() const { return dead_nodes_; }
  // The state that follows if this server is elected, and commits all entries of its log.
  Result<MetadataState> compute_log_end_state() const;
  // Completes after the next tick, message, proposal or output.
  ConditionVariable::Awaiter wait_for_activity() { return activity_.wait(); }

  // Completes when the replica has applied the index that `command` was given. After a change of
  // leader that index may hold another entry. Errors: not_ready: not the leader. timeout.
  Task<Result<>> commit_command(std::string command);
  // Like propose_at_election(), but withdraws the previous admission, even if `command` is empty.
  // It has no effect within kFirstCommandTimeout of the proposal of a removal.
  void set_first_admission(std::string command);
  // Completes when the replica has everything that was committed before the call.
  // Errors: not_ready: not the leader. timeout.
  Task<Result<>> confirm_read();
  // Errors: those of RaftServer::propose_configuration().
  Result<> propose_configuration(raft::Configuration configuration);

  // Continues as the server of `record`, once that is saved.
  void adopt_record(RaftRecord record);

  // Bounds commit_command() and confirm_read().
  static constexpr Duration kRequestTimeout = 2s;
  static constexpr Duration kPauseDuration = 10s;

 private:
  static constexpr uint64_t kMaxLogEntryCount = 32;
  static constexpr Duration kFirstCommandTimeout = 8s;

  Result<> check_removal(const RemoveNodes& removal) const;
  // If `command` removes a voter, it is the first entry of this server if that is elected within
  // kFirstCommandTimeout. It is discarded if a leader appears, or if a node that it removes is up.
  void propose_at_election(std::string command);
  // RaftMessage::removed_nodes after the local log and `command`, which may be empty.
  std::vector<NodeId> list_removed_nodes(const std::string& command) const;
  void discard_outdated_first_command();
  bool is_awaiting_witnesses() const { return !is_incarnation_new_ && !is_record_verified_; }
  bool can_vote_for_removal() const;
  bool may_exchange_message(raft::ServerId peer, const RaftMessage& message) const;
  bool is_vote_fenced(std::span<const NodeId> removed_nodes = {}) const;
  // Returns whether the fence of the earlier process allows `message`, and records its candidacy.
  bool check_address_fence(const RaftMessage& message);
  Task<> run_tick_loop();
  Task<> verify_record();
  // Asks the voters that are up and have not answered yet.
  Task<bool> is_record_outdated();
  // Asks the voters that were down at the start, as they return.
  Task<> query_late_witnesses();
  Task<> run_output_loop();
  Task<> replace_incarnation(std::string_view reason);
  Task<> install_record(RaftRecord record);
  Task<> save_record();
  // The server handles no message and no tick for kPauseDuration, unless it is replaced.
  // Errors: conflict: another node has paused it.
  Result<RaftPauseResponse> pause_server(NodeId requester);
  bool is_paused() const { return get_monotonic_time() < pause_end_time_; }
  void receive_message(const rpc::Endpoint& source, RaftMessage received);
  Result<> check_active() const;
  bool is_registered() const;
  bool is_disk_stalled() const;
  void signal_activity();
  void apply_output(raft::Output output);
  void send_message(raft::Message message);
  Task<> compact_log_if_long(raft::LogIndex committed_index);

  RaftRecord record_;
  const uint64_t initial_version_ = record_.version;
  NodeId local_node_id_;
  std::unique_ptr<raft::RaftServer> server_;
  bool is_incarnation_new_ = false;
  bool is_active_ = false;
  bool has_unsaved_witness_ = false;
  bool is_record_verified_ = false;
  bool has_rollback_evidence_ = false;
  bool was_registered_ = false;  // If so, a topology without the id has revoked it.
  std::optional<RaftRecord> adopted_record_;
  MonotonicTime server_start_time_ = get_monotonic_time();
  MonotonicTime pause_end_time_;
  NodeId pause_requester_ = 0;
  std::set<NodeId> dead_nodes_;
  std::vector<NodeId> first_command_nodes_;  // The participants that the first command removes.
  MonotonicTime first_command_deadline_;
  MonotonicTime removal_deadline_;
  // The candidates, with their terms, whose first commit completes the provisional fence.
  std::set<std::pair<raft::ServerId, raft::Term>> fencing_candidacies_;
  std::vector<NodeId> candidate_removed_nodes_;  // The last RaftMessage::removed_nodes received.
  Duration tick_period_;
  Transport& transport_;
  NodeStorage& storage_;
  MetadataReplica& replica_;
  FailureDetector& failure_detector_;
  const AddressTracker& address_tracker_;
  RaftWitnesses witnesses_{transport_, replica_, failure_detector_};
  Event has_output_;
  std::optional<MonotonicTime> save_start_time_;
  ConditionVariable activity_;
  raft::ReadConfirmation last_confirmed_read_;
  ConditionVariable read_confirmed_;
  // Lets a server whose topology is behind answer a leader that it does not know yet.
  std::map<raft::ServerId, rpc::Endpoint> source_endpoints_;
};

}  // namespace widecore::cluster
