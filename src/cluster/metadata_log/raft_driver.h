#pragma once

#include <map>

#include "cluster/membership/address_tracker.h"
#include "cluster/membership/failure_detector.h"
#include "cluster/metadata_log/metadata_replica.h"
#include "cluster/metadata_log/raft_witnesses.h"
#include "raft/raft_server.h"

namespace widecore::cluster {

// Performs the I/O of the local Raft server on core 0, and serves proposals and barriers while it
// is the leader. Every node has one; it is idle unless the node is a voter or a learner.
//
// A restarted server takes part only as its VoterRecovery allows, and a moved one only once its
// earlier process can form no majority. A rolled-back server continues under a new id.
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
  bool is_verified() const { return is_active_ && is_registered(); }
  // The voters whose silence keeps this server from taking part, or from electing a leader.
  std::set<NodeId> list_awaited_voters() const;
  // See VoterRecovery::confirm_disk().
  void confirm_disk() { recovery_.confirm_disk(); }
  // The state that follows if this server is elected, and commits all entries of its log.
  Result<MetadataState> compute_log_end_state() const;
  // Completes after the next tick, message, proposal or output.
  ConditionVariable::Awaiter wait_for_activity() { return activity_.wait(); }

  // Completes when the replica has applied the index that `command` was given. After a change of
  // leader that index may hold another entry. Errors: not_ready: not the leader. timeout.
  Task<Result<>> commit_command(std::string command);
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

  WitnessResponse answer_witness_request(const WitnessRequest& request);
  bool may_exchange_message(const raft::Message& message) const;
  bool is_in_phase(VoterRecovery::Phase phase) const {
    return !is_incarnation_new_ && recovery_.get_phase() == phase;
  }
  Task<> run_tick_loop();
  Task<> wait_for_witnesses();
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
  raft::Term saved_term_ = record_.state.term;
  raft::Term min_term_ = 0;  // The greatest WitnessRequest::min_term.
  NodeId local_node_id_;
  std::unique_ptr<raft::RaftServer> server_;
  bool is_incarnation_new_ = false;
  bool is_active_ = false;
  bool has_unsaved_witness_ = false;
  bool was_registered_ = false;  // If so, a topology without the id has revoked it.
  std::optional<RaftRecord> adopted_record_;
  MonotonicTime server_start_time_ = get_monotonic_time();
  MonotonicTime pause_end_time_;
  NodeId pause_requester_ = 0;
  Duration tick_period_;
  Transport& transport_;
  NodeStorage& storage_;
  MetadataReplica& replica_;
  FailureDetector& failure_detector_;
  const AddressTracker& address_tracker_;
  VoterRecovery recovery_;  // Unused if `is_incarnation_new_`.
  RaftWitnesses witnesses_{recovery_, record_, transport_, replica_, failure_detector_};
  VoterFailureTracker failure_tracker_{local_node_id_, replica_, failure_detector_};
  Event has_output_;
  std::optional<MonotonicTime> save_start_time_;
  ConditionVariable activity_;
  raft::ReadConfirmation last_confirmed_read_;
  ConditionVariable read_confirmed_;
  // Lets a server whose topology is behind answer a leader that it does not know yet.
  std::map<raft::ServerId, rpc::Endpoint> source_endpoints_;
};

}  // namespace widecore::cluster
