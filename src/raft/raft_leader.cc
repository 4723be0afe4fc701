// The leader's side of RaftServer: proposals, replication, commitment and reads.

#include <functional>

#include "raft/raft_server.h"

namespace widecore::raft {
namespace {

std::unexpected<Error> make_not_leader_error(ServerId id) {
  return make_error(ErrorCode::not_ready, "Raft server {:016x} is not the leader", id);
}

size_t count_voters_missing_from(const Configuration& source, const Configuration& target) {
  return std::ranges::count_if(source.voters, [&](ServerId id) { return !target.has_voter(id); });
}

}  // namespace

template <typename Getter>
uint64_t RaftServer::get_quorum_value(uint64_t local_value, Getter get_value) const {
  std::vector<uint64_t> values;
  for (const ServerId voter : log_.get_configuration().voters) {
    values.push_back(voter == id_ ? local_value : std::invoke(get_value, progress_.at(voter)));
  }
  std::ranges::sort(values, std::greater());
  return values[values.size() / 2];
}

Result<LogIndex> RaftServer::propose_command(std::string command) {
  if (!is_leader()) return make_not_leader_error(id_);
  return append_entry({.command = std::move(command)});
}

Result<LogIndex> RaftServer::propose_configuration(Configuration configuration) {
  if (!can_change_configuration()) {
    return make_error(ErrorCode::not_ready,
                      "Raft server {:016x} is not a leader with a committed configuration", id_);
  }
  const Configuration& current = log_.get_configuration();
  const size_t changed_count = count_voters_missing_from(current, configuration) +
                               count_voters_missing_from(configuration, current);
  if (changed_count > 1 || configuration.voters.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "a configuration must keep a voter and change at most one, but it has {} "
                      "voters and changes {}",
                      configuration.voters.size(), changed_count);
  }
  return append_entry({.configuration = std::move(configuration)});
}

Result<uint64_t> RaftServer::request_read() {
  if (!is_leader()) return make_not_leader_error(id_);
  ++read_round_;
  broadcast_append();
  confirm_reads();
  return read_round_;
}

// Without an entry of the current term, two leaders could commit configurations that have disjoint
// majorities.
bool RaftServer::can_change_configuration() const {
  return is_leader() && log_.find_term(commit_index_) == term_ &&
         !log_.has_configuration_after(commit_index_);
}

bool RaftServer::is_caught_up(ServerId server) const {
  const auto progress = progress_.find(server);
  if (progress == progress_.end()) return is_leader() && server == id_;
  return progress->second.match_index >= commit_index_ &&
         progress->second.ticks_since_response <= options_.election_timeout_ticks;
}

void RaftServer::become_leader() {
  role_ = Role::leader;
  leader_ = id_;
  confirmed_read_round_ = read_round_;
  update_progress_members();
  append_entry({});
}

void RaftServer::advance_leader_tick() {
  for (auto& [server, progress] : progress_) {
    progress.ticks_since_response =
        std::min(progress.ticks_since_response + 1, options_.election_timeout_ticks + 1);
    if (progress.snapshot_retry_ticks > 0) --progress.snapshot_retry_ticks;
  }
  const auto is_responsive = [&](const Progress& progress) {
    return progress.ticks_since_response <= options_.election_timeout_ticks;
  };
  if (get_quorum_value(1, is_responsive) == 0) return become_follower(term_, kNoServer);
  broadcast_append();
}

LogIndex RaftServer::append_entry(LogEntry entry) {
  const LogIndex index = log_.get_last_index() + 1;
  const bool is_configuration = entry.configuration.has_value();
  entry.index = index;
  entry.term = term_;
  entry.leader_nonce = nonce_ + term_;
  log_.store_entry(std::move(entry));
  is_state_changed_ = true;
  if (is_configuration) update_progress_members();
  broadcast_append();
  advance_commit_index();
  return index;
}

// A removed server is sent the log until the next change, so that it learns of its removal.
void RaftServer::update_progress_members() {
  std::map<ServerId, Progress> members;
  for (const Configuration* configuration :
       {&log_.get_configuration(), &log_.get_configuration_at(commit_index_)}) {
    for (const auto* servers : {&configuration->voters, &configuration->learners}) {
      for (const ServerId server : *servers) {
        if (server != id_) members[server] = {.next_index = log_.get_last_index() + 1};
      }
    }
  }
  for (auto& [server, progress] : members) {
    if (const auto known = progress_.find(server); known != progress_.end()) {
      progress = known->second;
    }
  }
  progress_ = std::move(members);
}

void RaftServer::broadcast_append() {
  for (auto& [server, progress] : progress_) send_append(server, progress);
}

// Entries are pipelined: next_index advances at once, and a rejection moves it back.
void RaftServer::send_append(ServerId server, Progress& progress) {
  const Snapshot& snapshot = log_.get_snapshot();
  if (progress.next_index <= snapshot.index) {
    if (progress.snapshot_retry_ticks == 0) {
      send_message(server, term_, SnapshotRequest{snapshot});
      progress.snapshot_retry_ticks = options_.election_timeout_ticks / 2;
    }
    progress.next_index = snapshot.index + 1;
  }
  const LogIndex previous_index = progress.next_index - 1;
  const LogIndex last_index =
      std::min(log_.get_last_index(), previous_index + options_.max_entries_per_append);
  const auto entries = log_.get_entries(previous_index, last_index);
  send_message(server, term_,
               AppendRequest{previous_index,
                             *log_.find_term(previous_index),
                             {entries.begin(), entries.end()},
                             commit_index_,
                             read_round_});
  progress.next_index = last_index + 1;
}

void RaftServer::handle_response(const Message& message, const AppendResponse& response) {
  const auto member = progress_.find(message.source);
  if (member == progress_.end()) return;
  Progress& progress = member->second;
  progress.ticks_since_response = 0;
  progress.read_round = std::max(progress.read_round, response.read_round);
  if (response.is_accepted) {
    progress.match_index = std::max(progress.match_index, response.index);
    progress.next_index = std::max(progress.next_index, progress.match_index + 1);
    if (progress.next_index <= log_.get_last_index()) send_append(message.source, progress);
    advance_commit_index();
  } else {
    // The next heartbeat resends. Doing so here would answer each of many rejections with a copy.
    progress.next_index =
        std::min(progress.next_index, std::max(progress.match_index, response.index) + 1);
  }
  if (is_leader()) confirm_reads();
}

// The local log counts as stored: the owner acts on a commit only after it has persisted that log.
void RaftServer::advance_commit_index() {
  const LogIndex index = get_quorum_value(log_.get_last_index(), &Progress::match_index);
  if (index <= commit_index_ || log_.find_term(index) != term_) return;
  commit_index_ = index;
  broadcast_append();
  if (!can_campaign()) become_follower(term_, kNoServer);
}

// The commit index covers all earlier terms only once it reaches an entry of this one.
void RaftServer::confirm_reads() {
  if (log_.find_term(commit_index_) != term_) return;
  const uint64_t round = get_quorum_value(read_round_, &Progress::read_round);
  while (confirmed_read_round_ < round) {
    output_.confirmed_reads.push_back({++confirmed_read_round_, commit_index_});
  }
}

}  // namespace widecore::raft
