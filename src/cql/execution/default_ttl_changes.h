#pragma once

#include <map>

#include "cql/session.h"
#include "model/schema.h"

namespace widecore::cluster {
class ClusterService;
}

// The network can delay a driver's speculative copy of a write until after a new default TTL. Its
// cells would then win the tie against those of the acknowledged copy, and expire.
namespace widecore::cql {

// Knows when this core learned the recent default TTLs. Ownership: one core, for its lifetime.
class DefaultTtlChanges {
 public:
  explicit DefaultTtlChanges(cluster::ClusterService& cluster);

  // Whether a write of `session` with the default timestamp `send_time` may have been sent before
  // `table` got its default TTL.
  bool may_precede_change(const TableSchema& table, const Session& session,
                          Timestamp send_time) const {
    return send_time <= max_send_time_ && has_later_change(table, session, send_time);
  }

 private:
  struct Change {
    MonotonicTime time;
    Timestamp max_send_time = kMissingTimestamp;
  };

  void record_changes(const Schema& old_schema, const Schema& new_schema);
  bool has_later_change(const TableSchema& table, const Session& session,
                        Timestamp send_time) const;

  std::map<Uuid, Change> changes_;               // By TableSchema::uuid, also of aliases.
  Timestamp max_send_time_ = kMissingTimestamp;  // Of all changes.
};

// Returns `write`, in which each value and row marker that `stored` has with the same timestamp
// gets the stored expiry.
ByteBuffer copy_stored_expiries(Bytes write, Bytes stored);

}  // namespace widecore::cql
