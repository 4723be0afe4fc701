#include "raft/raft_server.h"

#include "base/assert.h"
#include "base/logging.h"

namespace widecore::raft {

PersistentState make_bootstrap_state(ServerId id, std::string snapshot_data) {
  return {.term = 1,
          .snapshot = {.index = 1,
                       .term = 1,
                       .configuration = {.voters = {id}},
                       .data = std::move(snapshot_data)}};
}

RaftServer::RaftServer(ServerId id, PersistentState state, RaftOptions options,
                       uint64_t random_seed)
    : id_(id),
      options_(options),
      random_(random_seed),
      nonce_(random_seed),
      term_(state.term),
      voted_for_(state.voted_for),
      log_(std::move(state.snapshot), std::move(state.entries)),
      commit_index_(log_.get_snapshot().index) {
  WIDECORE_ASSERT(id != kNoServer);
  reset_election_timer();
  if (log_.get_configuration().voters == std::vector{id_}) start_election(Role::candidate);
}

void RaftServer::advance_tick() {
  if (is_leader()) return advance_leader_tick();
  if (++elapsed_ticks_ < election_deadline_ticks_) return;
  leader_ = kNoServer;
  if (can_campaign()) start_election(Role::pre_candidate);
}

void RaftServer::receive_message(Message message) {
  if (message.destination != id_ || !accept_message_term(message)) return;
  std::visit(
      [&](auto& body) {
        if constexpr (requires { handle_request(message, body); }) {
          handle_request(message, body);
        } else {
          handle_response(message, body);
        }
      },
      message.body);
}

Output RaftServer::take_output() {
  const Snapshot& snapshot = log_.get_snapshot();
  if (std::exchange(is_state_changed_, false)) {
    const auto entries = log_.get_entries(snapshot.index, log_.get_last_index());
    output_.state = {term_, voted_for_, snapshot, {entries.begin(), entries.end()}};
  }
  if (reported_index_ < snapshot.index) {
    output_.snapshot = snapshot;
    reported_index_ = snapshot.index;
  }
  const auto committed = log_.get_entries(reported_index_, commit_index_);
  output_.committed_entries.assign(committed.begin(), committed.end());
  reported_index_ = commit_index_;
  return std::exchange(output_, {});
}

void RaftServer::compact_log(LogIndex index, std::string snapshot_data) {
  WIDECORE_ASSERT(index <= reported_index_, "index={} reported_index={}", index, reported_index_);
  if (index <= log_.get_snapshot().index) return;
  log_.install_snapshot(
      {index, *log_.find_term(index), log_.get_configuration_at(index), std::move(snapshot_data)});
  is_state_changed_ = true;
}

void RaftServer::become_follower(Term term, ServerId leader) {
  if (term != term_) {
    term_ = term;
    voted_for_ = kNoServer;
    is_state_changed_ = true;
  }
  role_ = Role::follower;
  leader_ = leader;
  progress_.clear();
  reset_election_timer();
}

void RaftServer::start_election(Role role) {
  role_ = role;
  leader_ = kNoServer;
  votes_.clear();
  reset_election_timer();
  const bool is_pre_vote = role == Role::pre_candidate;
  const Term election_term = term_ + 1;
  if (!is_pre_vote) {
    term_ = election_term;
    voted_for_ = id_;
    is_state_changed_ = true;
  }
  for (const ServerId voter : log_.get_configuration().voters) {
    if (voter == id_) continue;
    send_message(voter, election_term,
                 VoteRequest{is_pre_vote, log_.get_last_index(), log_.get_last_term()});
  }
  record_vote(id_);
}

void RaftServer::record_vote(ServerId voter) {
  const Configuration& configuration = log_.get_configuration();
  if (configuration.has_voter(voter)) votes_.insert(voter);
  if (votes_.size() <= configuration.voters.size() / 2) return;
  if (role_ == Role::pre_candidate) {
    start_election(Role::candidate);
  } else {
    become_leader();
  }
}

void RaftServer::reset_election_timer() {
  elapsed_ticks_ = 0;
  election_deadline_ticks_ =
      options_.election_timeout_ticks + random_.draw_below(options_.election_timeout_ticks);
}

// A server whose removal is not known to be committed may have the only log that can win.
bool RaftServer::can_campaign() const {
  return log_.get_configuration_at(commit_index_).has_voter(id_) ||
         std::ranges::any_of(log_.get_entries(commit_index_, log_.get_last_index()),
                             [&](const LogEntry& entry) {
                               return entry.configuration && entry.configuration->has_voter(id_);
                             });
}

bool RaftServer::has_recent_leader() const {
  return is_leader() || (leader_ != kNoServer && elapsed_ticks_ < options_.election_timeout_ticks);
}

// Adopts a newer term, or answers an older one. Returns whether `message` must be handled.
bool RaftServer::accept_message_term(const Message& message) {
  const auto* vote_request = std::get_if<VoteRequest>(&message.body);
  const auto* vote_response = std::get_if<VoteResponse>(&message.body);
  if (message.term < term_) {
    if (vote_request) {
      send_message(message.source, term_, VoteResponse{vote_request->is_pre_vote, false});
    } else if (!vote_response && !std::holds_alternative<AppendResponse>(message.body)) {
      send_message(message.source, term_, AppendResponse{});
    }
    return false;
  }
  if (vote_request && has_recent_leader()) return false;
  // A pre-vote request, and the response that grants it, carry a term that has not started.
  const bool is_future_term =
      (vote_request && vote_request->is_pre_vote) ||
      (vote_response && vote_response->is_pre_vote && vote_response->is_granted);
  if (message.term > term_ && !is_future_term) become_follower(message.term, kNoServer);
  return true;
}

// A server votes whatever its own configuration says, since the candidate's may be newer.
void RaftServer::handle_request(const Message& message, const VoteRequest& request) {
  const bool is_log_current = std::pair(request.last_term, request.last_index) >=
                              std::pair(log_.get_last_term(), log_.get_last_index());
  const bool is_vote_available = request.is_pre_vote
                                     ? message.term > term_
                                     : voted_for_ == kNoServer || voted_for_ == message.source;
  const bool is_granted = is_log_current && is_vote_available;
  if (is_granted && !request.is_pre_vote) {
    voted_for_ = message.source;
    is_state_changed_ = true;
    become_follower(term_, kNoServer);
  }
  send_message(message.source, is_granted ? message.term : term_,
               VoteResponse{request.is_pre_vote, is_granted});
}

void RaftServer::handle_response(const Message& message, const VoteResponse& response) {
  const bool is_current_election = response.is_pre_vote
                                       ? role_ == Role::pre_candidate && message.term == term_ + 1
                                       : role_ == Role::candidate;
  if (is_current_election && response.is_granted) record_vote(message.source);
}

void RaftServer::handle_request(const Message& message, AppendRequest& request) {
  WIDECORE_ASSERT(!is_leader(), "servers {} and {} both lead term {}", id_, message.source, term_);
  become_follower(term_, message.source);
  const auto respond = [&](bool is_accepted, LogIndex index) {
    send_message(message.source, term_, AppendResponse{is_accepted, index, request.read_round});
  };
  // Only a voter with rolled-back state elects a leader that lacks a committed entry. This server
  // then continues as after a restart, and the application must detect that its state has diverged.
  const auto handle_conflict = [&](LogIndex index) {
    if (index > commit_index_ || index <= log_.get_snapshot().index) return;
    log_error("the Raft leader of term {} lacks the committed entry {}", term_, index);
    commit_index_ = log_.get_snapshot().index;
    reported_index_ = std::min(reported_index_, commit_index_);
  };
  if (request.previous_index < log_.get_snapshot().index) return respond(true, commit_index_);
  if (log_.find_term(request.previous_index) != request.previous_term) {
    handle_conflict(request.previous_index);
    const bool is_log_shorter = request.previous_index > log_.get_last_index();
    return respond(false, is_log_shorter ? log_.get_last_index() : commit_index_);
  }
  const LogIndex match_index = request.previous_index + request.entries.size();
  for (LogEntry& entry : request.entries) {
    if (log_.find_term(entry.index) == entry.term) continue;
    handle_conflict(entry.index);
    log_.store_entry(std::move(entry));
    is_state_changed_ = true;
  }
  commit_index_ = std::max(commit_index_, std::min(request.commit_index, match_index));
  respond(true, match_index);
}

void RaftServer::handle_request(const Message& message, SnapshotRequest& request) {
  become_follower(term_, message.source);
  if (request.snapshot.index > commit_index_) {
    commit_index_ = request.snapshot.index;
    log_.install_snapshot(std::move(request.snapshot));
    is_state_changed_ = true;
  }
  send_message(message.source, term_, AppendResponse{true, commit_index_});
}

void RaftServer::send_message(ServerId destination, Term term, MessageBody body) {
  output_.messages.push_back({id_, destination, term, std::move(body)});
}

}  // namespace widecore::raft
