#pragma once

#include <span>

#include "raft/types.h"

namespace widecore::raft {

// A snapshot and the consecutive entries after it, in memory.
class RaftLog {
 public:
  RaftLog(Snapshot snapshot, std::vector<LogEntry> entries);

  const Snapshot& get_snapshot() const { return snapshot_; }
  LogIndex get_last_index() const { return snapshot_.index + entries_.size(); }
  Term get_last_term() const { return *find_term(get_last_index()); }
  // Returns nothing if `index` is before the snapshot's index or after the last entry.
  std::optional<Term> find_term(LogIndex index) const;
  // Returns the entries in (after_index, last_index]. Both must satisfy find_term().
  std::span<const LogEntry> get_entries(LogIndex after_index, LogIndex last_index) const;

  // The newest configuration at or before `index`, committed or not.
  const Configuration& get_configuration_at(LogIndex index) const;
  const Configuration& get_configuration() const { return get_configuration_at(get_last_index()); }
  bool has_configuration_after(LogIndex index) const;

  // Discards the entries from entry.index on, then appends `entry`.
  void store_entry(LogEntry entry);
  // Keeps the entries after `snapshot` only if the log contains its last entry.
  void install_snapshot(Snapshot snapshot);

 private:
  Snapshot snapshot_;
  std::vector<LogEntry> entries_;
};

}  // namespace widecore::raft
