#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "base/checksum.h"
#include "raft/raft_server.h"

namespace widecore::raft {

// Raft servers with simulated disks and a simulated network. The application's state is a hash
// chain of the applied entries. Every output is checked against the safety properties.
class RaftGroup {
 public:
  struct Member {
    PersistentState disk;
    std::unique_ptr<RaftServer> server;
    LogIndex applied_index = 0;
    std::string application_state;
    std::map<uint64_t, LogIndex> min_read_indexes;  // By read id.
  };

  // Server 1 bootstraps the group; ids are 1 to `server_count`.
  RaftGroup(uint64_t seed, size_t server_count) : random(seed) {
    for (ServerId id = 1; id <= server_count; ++id) {
      if (id == 1) members[id].disk = make_bootstrap_state(id, "initial");
      restart_server(id);
    }
    committed_states_[1] = "initial";
  }

  RaftServer& get_server(ServerId id) { return *members.at(id).server; }

  // Loses everything that no output has persisted.
  void restart_server(ServerId id) {
    Member& member = members[id];
    member = {.disk = std::move(member.disk)};
    member.server = std::make_unique<RaftServer>(
        id, member.disk, RaftOptions{.election_timeout_ticks = 4, .max_entries_per_append = 3},
        random());
  }

  void process_output(ServerId id) {
    Member& member = members[id];
    Output output = member.server->take_output();
    if (output.state) member.disk = std::move(*output.state);
    if (member.server->is_leader()) {
      const auto leader = leaders_.emplace(member.server->get_term(), id).first;
      check_property(leader->second == id, "two leaders in one term");
    }
    if (output.snapshot) record_state(member, output.snapshot->index, output.snapshot->data);
    for (const LogEntry& entry : output.committed_entries) {
      check_property(entry.index == member.applied_index + 1, "gap in the committed entries");
      const uint64_t hash = compute_hash(serialize(entry), compute_hash(member.application_state));
      record_state(member, entry.index, std::to_string(hash));
    }
    for (const ReadConfirmation& read : output.confirmed_reads) {
      check_property(read.index >= member.min_read_indexes[read.read_id], "stale read");
      ++confirmed_read_count;
    }
    for (Message& message : output.messages) {
      snapshot_count += std::holds_alternative<SnapshotRequest>(message.body);
      in_flight.push_back(std::move(message));
    }
  }

  void request_read(ServerId id) {
    if (const auto read_id = get_server(id).request_read()) {
      members[id].min_read_indexes[*read_id] = get_committed_index();
    }
  }

  void compact_log(ServerId id) {
    get_server(id).compact_log(members[id].applied_index, members[id].application_state);
  }

  void deliver_message(const Message& message) {
    if (blocked_links.contains({message.source, message.destination})) return;
    get_server(message.destination).receive_message(message);
  }

  void isolate_server(ServerId id) {
    for (const auto& [other, member] : members) blocked_links.insert({{id, other}, {other, id}});
  }

  // Delivers messages in order until there are none.
  void settle_messages() {
    do {
      for (const Message& message : std::exchange(in_flight, {})) deliver_message(message);
      for (const auto& [id, member] : members) process_output(id);
    } while (!in_flight.empty());
  }

  void run_ticks(int tick_count) {
    settle_messages();
    for (int tick = 0; tick < tick_count; ++tick) {
      for (auto& [id, member] : members) member.server->advance_tick();
      settle_messages();
    }
  }

  // Promotes the servers 2 to `voter_count`, one at a time.
  void add_voters(size_t voter_count) {
    Configuration configuration{.voters = {1}};
    for (ServerId id = 2; id <= voter_count; ++id) {
      configuration.voters.push_back(id);
      check_property(get_server(1).propose_configuration(configuration).has_value(), "no leader");
      run_ticks(3);
    }
  }

  // The leader of the highest term, or kNoServer.
  ServerId find_leader() {
    const ServerId id = leaders_.empty() ? kNoServer : leaders_.rbegin()->second;
    return id != kNoServer && get_server(id).is_leader() ? id : kNoServer;
  }
  LogIndex get_committed_index() const { return committed_states_.rbegin()->first; }

  Random random;
  std::map<ServerId, Member> members;
  std::deque<Message> in_flight;
  std::set<std::pair<ServerId, ServerId>> blocked_links;
  std::string violation;  // The first violated property.
  size_t confirmed_read_count = 0;
  size_t snapshot_count = 0;

 private:
  void check_property(bool holds, const char* description) {
    if (!holds && violation.empty()) violation = description;
  }

  void record_state(Member& member, LogIndex index, const std::string& state) {
    check_property(index > member.applied_index, "the applied index went back");
    check_property(committed_states_.emplace(index, state).first->second == state,
                   "different entries committed at one index");
    member.applied_index = index;
    member.application_state = state;
  }

  std::map<Term, ServerId> leaders_;
  std::map<LogIndex, std::string> committed_states_;
};

}  // namespace widecore::raft
