#pragma once

#include <map>
#include <optional>

#include "base/result.h"
#include "replication/purge/purge_state.h"
#include "replication/purge/write_stamp.h"
#include "runtime/metrics.h"

namespace widecore {
struct Schema;
}

namespace widecore::replication {

// What to do with a log record that is replayed to a replica that missed it.
enum class ReplayVerdict : uint8_t {
  apply,
  // Do not apply it, and count it as delivered: a repair gave its effect to every replica.
  skip,
  // Do not apply it, but it is not delivered: the range needs a repair.
  drop,
  retry_later,
};

// One core's copy of the node's purge state. It decides which mutations the core may store and
// which tombstones it may purge. A new gate admits everything and purges nothing.
//
// A mutation must reach Store::submit_write() or apply_mutation() without a suspension after its
// check, because a purge round waits only for writes that the store has accepted.
class PurgeGate {
 public:
  // For every mutation but a replayed one. A refusal must not count as an acknowledgement.
  // Errors: conflict: the mutation is too old; a copy may be read again and resent.
  //         not_ready: the node is recovering its purge state.
  Result<> admit_write(Token token, WriteStamp stamp) const {
    if (is_state_known_ && stamp.get_value() >= get_min_stamp_value(token, stamp)) [[likely]]
      return {};
    return refuse_write(token, stamp);
  }

  // Both the holder, before it sends a record, and the receiver call this: a receiver that lost its
  // disk does not know the fences yet.
  ReplayVerdict classify_replay(const PartitionKey& key, WriteStamp stamp) const;

  // The MergeOptions::purge_before of a partition. It is valid on every replica, so a repair or a
  // read may use the value of one node for all. It is 0 on a node that is not a replica.
  WallSeconds get_purge_before(TableId table_id, Token token) const;

  const PurgeState& get_state() const { return state_; }
  // These are for PurgeService. While `state` is absent, the gate admits nothing.
  void install_state(std::optional<PurgeState> state);
  void install_grace_periods(const Schema& schema);

 private:
  uint64_t get_min_stamp_value(Token token, WriteStamp stamp) const {
    return stamp.is_copy() ? state_.get_range_state(token).min_copy_epoch
                           : state_.get_min_write_time();
  }
  std::unexpected<Error> refuse_write(Token token, WriteStamp stamp) const;

  bool is_state_known_ = true;
  PurgeState state_;
  std::map<TableId, uint32_t> grace_seconds_by_table_;
  Counter& refused_writes_ =
      register_counter("widecore_purge_refused_writes_total",
                       "Mutations refused because they were made before a purge fence.");
};

}  // namespace widecore::replication
