#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/serialization.h"
#include "cluster/clock/time_skip.h"
#include "model/cell.h"
#include "model/token.h"
#include "storage/sstable/token_span.h"

// What a node has durably promised in purge rounds; docs/internals/purging.md describes the
// protocol. Every field is monotonic within one PurgeReset, so states merge in any order and rounds
// may overlap.
namespace widecore::convergence {

struct PurgeHorizon {
  WallSeconds time = 0;
  // Tables from this id on were created after the round began, so it did not repair them.
  TableId table_id_limit;
  WIDECORE_FIELDS(time, table_id_limit)

  // The time before which a table's tombstones and expired cells may be purged.
  WallSeconds get_table_horizon(TableId table_id, WallSeconds gc_grace_seconds) const {
    return table_id < table_id_limit ? time - std::min(time, gc_grace_seconds) : 0;
  }
  auto operator<=>(const PurgeHorizon&) const = default;
};

// The members are in the order in which a round raises them, after its repair.
struct RangePurgeState {
  // Stamps the rows that read repair and repair copy between replicas.
  PurgeEpoch epoch;
  // Copies with an earlier stamp are refused.
  PurgeEpoch min_copy_epoch;
  // Replays of client writes that were made before this time are refused.
  WallSeconds min_replay_time = 0;
  PurgeHorizon horizon;
  // Raised with min_copy_epoch. No round has included the replicas of the tables from this id on.
  TableId cutoff_table_id_limit;
  // Raised with the horizon. No write that violates this version of the TimestampFloors can still
  // be stored in the range.
  uint64_t floor_version = 0;
  WIDECORE_FIELDS(epoch, min_copy_epoch, min_replay_time, horizon, cutoff_table_id_limit,
                  floor_version)

  void raise_to(const RangePurgeState& other);
  bool operator==(const RangePurgeState&) const = default;
};

// Lowers the times that rounds and holds took from fast clocks. They are limited in every state of
// an earlier reset when it is merged with a state of this one.
struct PurgeReset {
  // Above all earlier epochs. Client writes with an earlier one are refused, whatever their time.
  PurgeEpoch epoch;
  WallSeconds max_horizon_time = 0;
  WallSeconds max_cutoff_time = 0;
  WIDECORE_FIELDS(epoch, max_horizon_time, max_cutoff_time)

  auto operator<=>(const PurgeReset&) const = default;
};

// Spans of tables that a node has rebuilt without any intact replica.
struct PermanentLoss {
  std::set<TableId> table_ids;
  std::vector<storage::TokenSpan> spans;
  WIDECORE_FIELDS(table_ids, spans)

  bool operator==(const PermanentLoss&) const = default;
};
using PermanentLosses = std::map<uint64_t, PermanentLoss>;  // By a random id.

class PurgeState {
 public:
  // A hold lasts for the table's gc_grace_seconds, and at least this long.
  static constexpr WallSeconds kMinHoldSeconds = 24 * 3600;

  PurgeState() = default;
  explicit PurgeState(const PurgeReset& reset) : reset_(reset) {}

  const PurgeReset& get_reset() const { return reset_; }
  // Client writes made before this time are refused, for all tokens.
  WallSeconds get_min_write_time() const { return min_write_time_; }
  // No write from before the last backward step of the purge time was made after this time. No
  // round raises a horizon until its cutoff for replays is later.
  WallSeconds get_backward_step_time() const { return backward_step_time_; }
  const RangePurgeState& get_range_state(Token token) const;
  // The last token that certainly has the state of `token`.
  Token find_range_end(Token token) const;
  // PurgeHorizon::get_table_horizon() of the token's range, or 0 while the table has a hold.
  // `skips` prolong the hold. Whatever purges must pass them. Without them, the result is an upper
  // bound of what was purged.
  WallSeconds get_purge_horizon(TableId table_id, Token token, WallSeconds gc_grace_seconds,
                                std::span<const cluster::TimeSkip> skips = {}) const;
  bool has_hold_time(TableId table_id) const { return hold_times_.contains(table_id); }
  WallSeconds get_max_hold_time() const;
  // The greatest get_purge_horizon() of any token.
  WallSeconds get_max_purge_horizon(TableId table_id, WallSeconds gc_grace_seconds,
                                    std::span<const cluster::TimeSkip> skips = {}) const;
  // The greatest purge horizon that the table had before a raise of its gc_grace_seconds, or 0.
  WallSeconds get_former_horizon(TableId table_id) const;
  WallSeconds get_hold_time(TableId table_id) const;
  // A time before the first write to the table. Absent if no round has found data in it before its
  // first hold, and no earlier release can have purged it.
  std::optional<WallSeconds> find_first_write_time(TableId table_id) const;
  // Whether erase-deleted-data has ever been run in the cluster.
  bool has_erasure() const { return has_erasure_; }
  // They invalidate earlier restores. As a part of this state they reach each later replica.
  const PermanentLosses& get_permanent_losses() const { return permanent_losses_; }
  // No table from this id on has a purge horizon.
  TableId get_table_id_limit() const;
  // The greatest epoch of the tokens from `first` through `last`.
  PurgeEpoch get_max_epoch(Token first, Token last) const;
  // False only if no replica, as far as this node took part, can have purged any of these tokens.
  bool has_cutoff_in_range(Token first, Token last) const {
    return get_max_epoch(first, last) != PurgeEpoch();
  }
  // Returns the maximal parts of `span` in which `predicate(range_state, other_range_state)` holds.
  using RangePredicate = absl::FunctionRef<bool(const RangePurgeState&, const RangePurgeState&)>;
  std::vector<storage::TokenSpan> list_matching_spans(const PurgeState& other,
                                                      storage::TokenSpan span,
                                                      RangePredicate predicate) const;

  void raise_min_write_time(WallSeconds time);
  void raise_backward_step_time(WallSeconds time);
  // Raises the state of the tokens from `first` through `last`.
  void raise_range_state(Token first, Token last, const RangePurgeState& state);
  // Starts a hold: nothing of the table is purged that could not be if it had died at `time`.
  void raise_hold_time(TableId table_id, WallSeconds time);
  void raise_former_horizon(TableId table_id, WallSeconds time);
  void lower_first_write_time(TableId table_id, WallSeconds time);
  void record_erasure() { has_erasure_ = true; }
  void add_permanent_loss(uint64_t id, const PermanentLoss& loss) {
    permanent_losses_.try_emplace(id, loss);
  }
  void merge_from(const PurgeState& other);

  bool operator==(const PurgeState&) const = default;

 private:
  void apply_reset(const PurgeReset& reset);

  WallSeconds min_write_time_ = 0;
  // Keyed by the first token of a range, which extends to the next key. Ranges are independent of
  // the ring, so they stay valid when it changes.
  std::map<Token, RangePurgeState> ranges_;
  std::map<TableId, WallSeconds> hold_times_;         // From format version 2 on.
  PurgeReset reset_;                                  // From format version 2 on.
  std::map<TableId, WallSeconds> former_horizons_;    // From format version 3 on.
  bool has_erasure_ = false;                          // From format version 3 on.
  std::map<TableId, WallSeconds> first_write_times_;  // From format version 3 on.
  PermanentLosses permanent_losses_;                  // From format version 3 on.
  WallSeconds backward_step_time_ = 0;                // From format version 4 on.

 public:
  WIDECORE_FIELDS(min_write_time_, ranges_, hold_times_, reset_, former_horizons_, has_erasure_,
                  first_write_times_, permanent_losses_, backward_step_time_)
};

}  // namespace widecore::convergence
