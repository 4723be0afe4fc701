#pragma once

#include <deque>

#include "model/schema_change.h"
#include "runtime/clock.h"

// Recognizes a DROP, TRUNCATE or ALTER ALIAS without a client timestamp that may have been delayed
// until its client repeated it. Its bytes equal those of a new statement. But it was sent after its
// connection was opened, so a repetition is a later log entry of another connection.
namespace widecore::cluster {

// The latest logged statements that discard data, including those whose target did not exist. Only
// proposers read it, so it may differ between nodes.
class DiscardHistory {
 public:
  static constexpr size_t kMaxEntryCount = 1024;

  // Requires discards_data(change).
  void record_statement(const SchemaChange& change, uint64_t connection_id, MetadataEpoch epoch);
  // Whether another connection may have repeated `change`, or dropped an object that contains its
  // target, in an entry after `epoch`.
  bool has_repetition(const SchemaChange& change, uint64_t connection_id,
                      MetadataEpoch epoch) const;
  MetadataEpoch get_last_epoch() const {
    return entries_.empty() ? MetadataEpoch() : entries_.back().epoch;
  }

  WIDECORE_FIELDS(entries_, evicted_epoch_)

 private:
  struct Entry {
    uint64_t target_hash = 0;
    uint64_t connection_id = 0;
    MetadataEpoch epoch;
    WIDECORE_FIELDS(target_hash, connection_id, epoch)
  };

  std::deque<Entry> entries_;    // The latest is last.
  MetadataEpoch evicted_epoch_;  // It counts for every target.
};

// When this node learned the entries of its DiscardHistory.
class DiscardTimeline {
 public:
  void record_epoch(MetadataEpoch epoch, MonotonicTime now);
  // Returns an epoch that was committed before the client sent a statement which has arrived at
  // `arrival_time` on a connection of the age `connection_age`.
  MetadataEpoch find_epoch_before_send(MonotonicTime arrival_time, Duration connection_age) const;

 private:
  std::deque<std::pair<MonotonicTime, MetadataEpoch>> samples_;  // Both members ascend.
};

}  // namespace widecore::cluster
