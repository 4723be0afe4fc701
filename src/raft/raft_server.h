#pragma once

#include <map>
#include <set>

#include "base/random.h"
#include "base/result.h"
#include "raft/raft_log.h"
#include "raft/types.h"

namespace widecore::raft {

struct RaftOptions {
  // A follower campaigns after between one and two times this many ticks without a leader. A leader
  // sends heartbeats on every tick and steps down after this many ticks without a quorum.
  uint32_t election_timeout_ticks = 10;
  size_t max_entries_per_append = 64;
};

// A confirmed read: a state that includes `index` includes every entry committed before the read.
struct ReadConfirmation {
  uint64_t read_id = 0;
  LogIndex index = 0;
};

// The effects of the calls since the previous output. The owner must first make `state` durable and
// only then act on the other members, and must process outputs in order.
struct Output {
  std::optional<PersistentState> state;  // Absent if unchanged.
  std::vector<Message> messages;
  std::optional<Snapshot> snapshot;  // Replaces the application's state, before committed_entries.
  std::vector<LogEntry> committed_entries;
  std::vector<ReadConfirmation> confirmed_reads;
};

// Returns the state of the first server of a new group. All other servers start from an empty one.
PersistentState make_bootstrap_state(ServerId id, std::string snapshot_data);

// One Raft server as a deterministic state machine without I/O or clocks. It has pre-vote,
// check-quorum, read index, snapshots, learners and single-server membership changes. The whole
// state is persisted on each change, which suits a log that is compacted often and changes rarely.
class RaftServer {
 public:
  // The first output carries the snapshot of `state`, if it has one.
  RaftServer(ServerId id, PersistentState state, RaftOptions options, uint64_t random_seed);

  void advance_tick();
  void receive_message(Message message);
  // Ends all terms before `term`, as a message of that term does.
  void advance_term(Term term) {
    if (term > term_) become_follower(term, kNoServer);
  }
  Output take_output();

  // Appends `command` and returns its index. The entry may be lost if the leader changes.
  // Errors: not_ready: this server is not the leader.
  Result<LogIndex> propose_command(std::string command);
  // Like propose_command(). A configuration is in effect as soon as it is in a server's log.
  // Errors: not_ready: can_change_configuration() is false.
  //         invalid_argument: no voter remains, or the voter sets differ in more than one server.
  Result<LogIndex> propose_configuration(Configuration configuration);
  // Starts a linearizable read and returns its id. It is never confirmed if the leader changes.
  // Errors: not_ready: this server is not the leader.
  Result<uint64_t> request_read();
  // Replaces the entries up to `index`, which an output reported as committed, with a snapshot.
  void compact_log(LogIndex index, std::string snapshot_data);

  bool is_leader() const { return role_ == Role::leader; }
  // True on a leader that has committed an entry of its term and its newest configuration.
  bool can_change_configuration() const;
  // True on a leader if `server` is responsive and has every committed entry.
  bool is_caught_up(ServerId server) const;
  ServerId get_leader() const { return leader_; }
  Term get_term() const { return term_; }
  LogIndex get_commit_index() const { return commit_index_; }
  const RaftLog& get_log() const { return log_; }

 private:
  enum class Role : uint8_t { follower, pre_candidate, candidate, leader };

  // What the leader knows about another server.
  struct Progress {
    LogIndex match_index = 0;
    LogIndex next_index = 1;
    uint64_t read_round = 0;
    uint32_t ticks_since_response = 0;
    uint32_t snapshot_retry_ticks = 0;  // No further snapshot is sent until this reaches zero.
  };

  // Elections (raft_server.cc).
  void become_follower(Term term, ServerId leader);
  void start_election(Role role);
  void record_vote(ServerId voter);
  void reset_election_timer();
  bool can_campaign() const;
  bool has_recent_leader() const;
  bool accept_message_term(const Message& message);
  void handle_request(const Message& message, const VoteRequest& request);
  void handle_response(const Message& message, const VoteResponse& response);

  // The follower's side of replication (raft_server.cc).
  void handle_request(const Message& message, AppendRequest& request);
  void handle_request(const Message& message, SnapshotRequest& request);

  // The leader (raft_leader.cc).
  void become_leader();
  void advance_leader_tick();
  LogIndex append_entry(LogEntry entry);
  void update_progress_members();
  void broadcast_append();
  void send_append(ServerId server, Progress& progress);
  void handle_response(const Message& message, const AppendResponse& response);
  void advance_commit_index();
  void confirm_reads();
  // Returns the greatest value that a majority of the voters have reached.
  template <typename Getter>
  uint64_t get_quorum_value(uint64_t local_value, Getter get_value) const;

  void send_message(ServerId destination, Term term, MessageBody body);

  const ServerId id_;
  const RaftOptions options_;
  Random random_;
  const uint64_t nonce_;

  Term term_;
  ServerId voted_for_;
  RaftLog log_;
  bool is_state_changed_ = false;

  Role role_ = Role::follower;
  ServerId leader_ = kNoServer;
  LogIndex commit_index_;
  LogIndex reported_index_ = 0;  // Committed entries up to this index were in an output.
  uint32_t elapsed_ticks_ = 0;
  uint32_t election_deadline_ticks_ = 0;
  std::set<ServerId> votes_;

  std::map<ServerId, Progress> progress_;
  uint64_t read_round_ = 0;
  uint64_t confirmed_read_round_ = 0;

  Output output_;
};

}  // namespace widecore::raft
