#pragma once

#include <deque>
#include <optional>

#include "cluster/schema/statement_order.h"
#include "model/schema_change.h"
#include "runtime/clock.h"

// Recognizes a DROP, TRUNCATE or ALTER ALIAS without a client timestamp that may have been delayed
// until its client repeated it. Its bytes equal those of a new statement. But it was sent after its
// connection was opened, so a repetition is a later log entry of another connection.
namespace widecore::cluster {

// Whether `change` takes a right or a password away.
bool is_revocation(const RoleChange& change);
// Whether `change` discards data, or sets a default TTL or a replication, which can.
bool needs_statement_order(const SchemaChange& change);

// The latest logged statements that discard data, including those whose target did not exist, and
// the latest revocations and grants. Only proposers read it, so it may differ between nodes.
class DiscardHistory {
 public:
  static constexpr size_t kMaxEntryCount = 1024;

  // Requires needs_statement_order(change).
  void record_statement(const SchemaChange& change, uint64_t connection_id, MetadataEpoch epoch,
                        std::optional<int64_t> client_timestamp);
  // Whether another connection may have repeated `change`, or dropped an object that contains its
  // target, in an entry after `epoch`. If both discard data and have timestamps, CreationIndex
  // decides instead.
  bool has_repetition(const SchemaChange& change, uint64_t connection_id, MetadataEpoch epoch,
                      std::optional<int64_t> client_timestamp) const;
  // Records nothing unless is_revocation(change).
  void record_revocation(const RoleChange& change, uint64_t connection_id, MetadataEpoch epoch,
                         std::optional<int64_t> client_timestamp);
  // Whether `change` would undo a revocation that may have been sent later: one in an
  // entry after `epoch`, with a greater timestamp if `change` has one or shares its connection.
  bool has_later_revocation(const RoleChange& change, const StatementOrigin& origin,
                            MetadataEpoch epoch) const;
  // Records nothing unless `change` creates a role or gives it a right.
  void record_grant(const RoleChange& change, int64_t timestamp);
  // Whether `change` would undo a grant with a greater timestamp, of which `origin` may be the
  // delayed predecessor. A revocation with a current timestamp, or with none, is never one.
  bool has_later_grant(const RoleChange& change, const StatementOrigin& origin) const;
  MetadataEpoch get_last_epoch() const {
    return entries_.empty() ? MetadataEpoch() : entries_.back().epoch;
  }

  WIDECORE_FIELDS(entries_, evicted_epoch_, evicted_timestamp_, grants_)

 private:
  struct Entry {
    uint64_t target_hash = 0;
    uint64_t connection_id = 0;
    MetadataEpoch epoch;
    std::optional<int64_t> client_timestamp{};
    WIDECORE_FIELDS(target_hash, connection_id, epoch, client_timestamp)
  };

  void add_entry(const Entry& added);

  std::deque<Entry> entries_;                 // The latest is last.
  MetadataEpoch evicted_epoch_;               // It counts for every target.
  std::optional<int64_t> evicted_timestamp_;  // The greatest one.
  // Target hashes with their timestamps. The latest is last. An evicted one refuses nothing.
  std::deque<std::pair<uint64_t, int64_t>> grants_;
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
