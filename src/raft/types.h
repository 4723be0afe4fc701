#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/serialization.h"

namespace widecore::raft {

// Names one copy of the persistent state. A server that loses that state must use a new id.
using ServerId = uint64_t;
using Term = uint64_t;
using LogIndex = uint64_t;  // The first entry has index 1.

constexpr ServerId kNoServer = 0;

// Learners receive the log but neither vote nor count in a quorum.
struct Configuration {
  std::vector<ServerId> voters;
  std::vector<ServerId> learners;
  WIDECORE_FIELDS(voters, learners)

  bool has_voter(ServerId id) const { return std::ranges::count(voters, id) != 0; }
  bool operator==(const Configuration&) const = default;
};

// Holds a command, a configuration, or neither (the first entry of a leader's term).
struct LogEntry {
  LogIndex index = 0;
  Term term = 0;
  std::string command;
  std::optional<Configuration> configuration;
  // Differs between any two leaders, even if rolled-back state has given them one term.
  uint64_t leader_nonce = 0;
  WIDECORE_FIELDS(index, term, command, configuration, leader_nonce)

  bool operator==(const LogEntry&) const = default;
};

// The application's state after the entries up to `index`.
struct Snapshot {
  LogIndex index = 0;
  Term term = 0;
  Configuration configuration;
  std::string data;
  WIDECORE_FIELDS(index, term, configuration, data)
};

struct PersistentState {
  Term term = 0;
  ServerId voted_for = kNoServer;
  Snapshot snapshot;
  std::vector<LogEntry> entries;  // The entries after snapshot.index.
  WIDECORE_FIELDS(term, voted_for, snapshot, entries)

  // The term and the index of the last entry. Of two logs, the one with the greater pair is newer.
  std::pair<Term, LogIndex> get_log_end() const {
    if (entries.empty()) return {snapshot.term, snapshot.index};
    return {entries.back().term, entries.back().index};
  }
};

struct VoteRequest {
  bool is_pre_vote = false;
  LogIndex last_index = 0;
  Term last_term = 0;
  WIDECORE_FIELDS(is_pre_vote, last_index, last_term)
};

struct VoteResponse {
  bool is_pre_vote = false;
  bool is_granted = false;
  WIDECORE_FIELDS(is_pre_vote, is_granted)
};

struct AppendRequest {
  LogIndex previous_index = 0;
  Term previous_term = 0;
  std::vector<LogEntry> entries;
  LogIndex commit_index = 0;
  uint64_t read_round = 0;  // Echoed in the response, to confirm leadership for reads.
  WIDECORE_FIELDS(previous_index, previous_term, entries, commit_index, read_round)
};

// Answers an AppendRequest or a SnapshotRequest.
struct AppendResponse {
  bool is_accepted = false;
  // If accepted, the last index known to match the leader's log; otherwise the last that may match.
  LogIndex index = 0;
  uint64_t read_round = 0;
  WIDECORE_FIELDS(is_accepted, index, read_round)
};

struct SnapshotRequest {
  Snapshot snapshot;
  WIDECORE_FIELDS(snapshot)
};

using MessageBody =
    std::variant<VoteRequest, VoteResponse, AppendRequest, AppendResponse, SnapshotRequest>;

// May be lost, delayed, duplicated and reordered.
struct Message {
  ServerId source = kNoServer;
  ServerId destination = kNoServer;
  Term term = 0;
  MessageBody body;
  WIDECORE_FIELDS(source, destination, term, body)
};

}  // namespace widecore::raft
