#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/result.h"
#include "cluster/clock/clock_estimate.h"
#include "convergence/purge/purge_state.h"
#include "replication/messages/replica_hooks.h"
#include "runtime/metrics.h"

namespace widecore {
struct Schema;
struct TableSchema;
class TimestampFloors;
}  // namespace widecore

namespace widecore::convergence {

// The value of CleanupRule::dropped_columns.
std::shared_ptr<const std::vector<ColumnId>> list_dropped_columns(const TableSchema& table);

// False for a batch log, which no client writes, and while a node may run release 0.3.0.
bool uses_timestamp_floor(const Schema& schema, const TableSchema& table);

// One core's copy of the node's purge state. It decides which mutations the core may store and
// which tombstones it may purge. A new gate admits everything and purges nothing.
class PurgeGate final : public replication::PurgeHooks {
 public:
  // A gate without a clock estimate trusts every time.
  PurgeGate();
  // `clock_estimate` is that of this core, and must outlive the gate.
  explicit PurgeGate(const cluster::ClockEstimate& clock_estimate)
      : clock_estimate_(&clock_estimate) {}

  PurgeEpoch get_purge_epoch(TableId table_id, Token token) const override;
  // The greatest is valid for all tokens, because a round chooses an epoch above all in its range.
  PurgeEpoch get_range_purge_epoch(Token first, Token last) const override {
    return std::max(state_.get_reset().epoch, state_.get_max_epoch(first, last));
  }

  // Errors: conflict: the mutation is too old, or from a wrong clock; a copy may be read again and
  // resent.
  //         not_ready: the node is recovering its purge state.
  Result<> admit_mutation(const PartitionKey& key,
                          const replication::MutationStamp& stamp) const override;
  // Errors: not_ready: a client writes a value that a floor which this node lacks may refuse.
  Result<> check_write_age(const PartitionKey& key, Bytes partition,
                           const replication::MutationStamp& stamp) const override;
  WallSeconds get_max_creation_time() const override;
  // Whether `state` has a hold that is dated more than the margin ahead of the local clock.
  bool has_future_hold(const PurgeState& state) const;
  // Whether the clocks have stepped back by more than the margin, and have not yet made up for it.
  bool has_future_backward_step(const PurgeState& state) const;

  // The PurgeBound::time of a partition, after the table's gc_grace_seconds. It is valid
  // on every replica, so a repair or a read may use the value of one node for all.
  WallSeconds get_purge_horizon(TableId table_id, Token token) const override;
  CleanupRule get_cleanup_rule(TableId table_id, Token token) const override;

  // Between these calls, the core stores every tombstone that was not purgeable at the first.
  void freeze_horizons();
  void unfreeze_horizons() { frozen_gate_.reset(); }
  // This gate as of freeze_horizons(), or else as it is.
  const PurgeGate& get_frozen_gate() const { return frozen_gate_ ? *frozen_gate_ : *this; }
  // The lower of the present and the frozen get_purge_horizon(), and get_cleanup_rule(). They
  // remove nothing until the purge time has reached the range's horizon, which an earlier release
  // may have taken from a fast clock.
  WallSeconds get_compaction_horizon(TableId table_id, Token token) const;
  CleanupRule get_compaction_rule(TableId table_id, Token token) const;

  std::span<const cluster::TimeSkip> get_time_skips() const;
  const PurgeState& get_state() const { return state_; }
  bool is_state_known() const { return is_state_known_; }
  // These are for PurgeService. While `state` is absent, the gate admits nothing.
  void install_state(std::optional<PurgeState> state);
  void install_schema(const Schema& schema);

 private:
  struct Table {
    TableId id;
    uint32_t gc_grace_seconds = 0;
    std::shared_ptr<const std::vector<ColumnId>> dropped_columns;
    bool uses_floor = false;
    bool is_batch_log = false;
  };

  const Table* find_table(TableId table_id) const;
  bool is_horizon_past(Token token) const;
  WallSeconds get_expiry_horizon(int64_t margin_count) const;
  CleanupRule make_cleanup_rule(TableId table_id, Token token, int64_t expiry_margin_count) const;

  bool is_state_known_ = true;
  PurgeState state_;
  const cluster::ClockEstimate* clock_estimate_;
  std::vector<Table> tables_;  // Sorted by id.
  std::shared_ptr<const TimestampFloors> floors_;
  std::shared_ptr<const PurgeGate> frozen_gate_;
  Counter& refused_mutations_ =
      register_counter("widecore_purge_refused_mutations_total",
                       "Mutations refused because they were made before a purge fence.");
};

}  // namespace widecore::convergence
