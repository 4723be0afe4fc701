#include "raft/raft_log.h"

#include "base/assert.h"

namespace widecore::raft {

RaftLog::RaftLog(Snapshot snapshot, std::vector<LogEntry> entries)
    : snapshot_(std::move(snapshot)), entries_(std::move(entries)) {
  WIDECORE_ASSERT(entries_.empty() || entries_.back().index == get_last_index());
}

std::optional<Term> RaftLog::find_term(LogIndex index) const {
  if (index < snapshot_.index || index > get_last_index()) return std::nullopt;
  return index == snapshot_.index ? snapshot_.term : entries_[index - snapshot_.index - 1].term;
}

std::span<const LogEntry> RaftLog::get_entries(LogIndex after_index, LogIndex last_index) const {
  WIDECORE_ASSERT(
      snapshot_.index <= after_index && after_index <= last_index && last_index <= get_last_index(),
      "after_index={} last_index={}", after_index, last_index);
  return std::span(entries_).subspan(after_index - snapshot_.index, last_index - after_index);
}

const Configuration& RaftLog::get_configuration_at(LogIndex index) const {
  const auto entries = get_entries(snapshot_.index, index);
  for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry) {
    if (entry->configuration) return *entry->configuration;
  }
  return snapshot_.configuration;
}

bool RaftLog::has_configuration_after(LogIndex index) const {
  return std::ranges::any_of(get_entries(index, get_last_index()),
                             [](const LogEntry& entry) { return entry.configuration.has_value(); });
}

void RaftLog::store_entry(LogEntry entry) {
  WIDECORE_ASSERT(entry.index > snapshot_.index && entry.index <= get_last_index() + 1,
                  "entry.index={}", entry.index);
  entries_.resize(entry.index - snapshot_.index - 1);
  entries_.push_back(std::move(entry));
}

void RaftLog::install_snapshot(Snapshot snapshot) {
  if (find_term(snapshot.index) == snapshot.term) {
    entries_.erase(entries_.begin(), entries_.begin() + (snapshot.index - snapshot_.index));
  } else {
    entries_.clear();
  }
  snapshot_ = std::move(snapshot);
}

}  // namespace widecore::raft
