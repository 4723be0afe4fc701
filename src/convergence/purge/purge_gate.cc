#include "convergence/purge/purge_gate.h"

#include <algorithm>

#include "model/alias.h"
#include "model/features.h"
#include "runtime/unix_time.h"
#include "storage/data_item.h"

namespace widecore::convergence {
namespace {

// The age of CleanupRule::expiry_horizon, in margins. Purge rounds keep a later horizon, so it has
// an effect only while they fail.
constexpr int64_t kComparisonExpiryMarginCount = 3;
// Compaction lags, so that no peer takes a dropped value for a difference and writes it back.
constexpr int64_t kCompactionExpiryMarginCount = 4;

}  // namespace

std::shared_ptr<const std::vector<ColumnId>> list_dropped_columns(const TableSchema& table) {
  if (table.next_column_id <= table.columns.size()) return nullptr;
  std::vector<bool> is_present(table.next_column_id);
  for (const ColumnSchema& column : table.columns) is_present[column.id] = true;
  auto ids = std::make_shared<std::vector<ColumnId>>();
  for (ColumnId id = 0; id < table.next_column_id; ++id) {
    if (!is_present[id]) ids->push_back(id);
  }
  return ids;
}

PurgeGate::PurgeGate() {
  static constexpr cluster::ClockEstimate kUnlimitedEstimate{.purge_offset = UINT32_MAX * 1s};
  clock_estimate_ = &kUnlimitedEstimate;
}

bool uses_timestamp_floor(const Schema& schema, const TableSchema& table) {
  return is_feature_enabled(schema, Feature::timestamp_floors) && table.name != kBatchLogTableName;
}

PurgeEpoch PurgeGate::get_purge_epoch(TableId /*table_id*/, Token token) const {
  return std::max(state_.get_reset().epoch, state_.get_range_state(token).epoch);
}

Result<> PurgeGate::admit_mutation(const PartitionKey& key,
                                   const replication::MutationStamp& stamp) const {
  if (!is_state_known_) [[unlikely]] {
    return make_error(ErrorCode::not_ready, "the replica is recovering its purge state");
  }
  if (stamp.source != replication::MutationSource::client) {
    const RangePurgeState& range = state_.get_range_state(key.token);
    const PurgeEpoch min_epoch = range.min_copy_epoch;
    if (stamp.purge_epoch >= min_epoch) return {};
    // Nothing of a later table is purged, and its replicas need not know the epoch.
    if (key.table_id >= std::max(range.cutoff_table_id_limit, range.horizon.table_id_limit)) {
      return {};
    }
    refused_mutations_.increment();
    return make_error(ErrorCode::conflict, "rows read in purge epoch {} precede the fence at {}",
                      stamp.purge_epoch, min_epoch);
  }
  if (stamp.purge_epoch < state_.get_reset().epoch) [[unlikely]] {
    refused_mutations_.increment();
    return make_error(ErrorCode::conflict,
                      "a write of purge epoch {} precedes the reset of the purge fence in epoch {}",
                      stamp.purge_epoch, state_.get_reset().epoch);
  }
  if (!stamp.is_replayed && !clock_estimate_->is_current_time(stamp.creation_time)) [[unlikely]] {
    refused_mutations_.increment();
    return make_error(
        ErrorCode::conflict,
        "the purge fence refuses a write made at Unix time {}: it was delayed, or its "
        "coordinator's clock differs from the other nodes', by more than purge_margin",
        stamp.creation_time);
  }
  const WallSeconds min_time = stamp.is_replayed ? state_.get_range_state(key.token).min_replay_time
                                                 : state_.get_min_write_time();
  if (stamp.creation_time >= min_time) [[likely]]
    return {};
  refused_mutations_.increment();
  return make_error(ErrorCode::conflict,
                    "a write made at Unix time {} precedes the purge fence at {}: it was delayed, "
                    "or its coordinator's clock is slow, by more than purge_margin",
                    stamp.creation_time, min_time);
}

Result<> PurgeGate::check_write_age(const PartitionKey& key, Bytes partition,
                                    const replication::MutationStamp& stamp) const {
  const Table* table = find_table(key.table_id);
  if (stamp.source != replication::MutationSource::client || stamp.is_replayed ||
      table == nullptr || table->is_batch_log) {
    return {};
  }
  // This node may also lack a change of max_write_age_seconds.
  const int64_t max_floor_seconds = int64_t{stamp.creation_time} - clock_estimate_->margin / 1s;
  const Timestamp timestamp = storage::find_min_value_timestamp(partition);
  if (timestamp > max_floor_seconds * 1'000'000) return {};
  return make_error(ErrorCode::not_ready,
                    "timestamp {} is older than purge_margin_s, and the restarted replica has not "
                    "yet read the table's timestamp floor from the metadata log",
                    timestamp);
}

// A time before the cutoff would make the peers refuse the replay.
WallSeconds PurgeGate::get_max_creation_time() const {
  return std::max(clock_estimate_->get_max_trusted_time(), state_.get_min_write_time());
}

bool PurgeGate::has_future_hold(const PurgeState& state) const {
  return state.get_max_hold_time() > get_wall_seconds() + clock_estimate_->margin / 1s;
}

bool PurgeGate::has_future_backward_step(const PurgeState& state) const {
  return state.get_backward_step_time() > get_wall_seconds() + 2 * clock_estimate_->margin / 1s;
}

const PurgeGate::Table* PurgeGate::find_table(TableId table_id) const {
  const auto table = std::ranges::lower_bound(tables_, table_id, {}, &Table::id);
  return table != tables_.end() && table->id == table_id ? &*table : nullptr;
}

WallSeconds PurgeGate::get_purge_horizon(TableId table_id, Token token) const {
  const Table* table = find_table(table_id);
  if (table == nullptr) return 0;
  return state_.get_purge_horizon(table_id, token, table->gc_grace_seconds, get_time_skips());
}

void PurgeGate::freeze_horizons() {
  frozen_gate_.reset();
  frozen_gate_ = std::make_shared<const PurgeGate>(*this);
}

bool PurgeGate::is_horizon_past(Token token) const {
  return clock_estimate_->has_purge_time_reached(state_.get_range_state(token).horizon.time);
}

// It advances in steps of half a margin, so that the checksums of replicas rarely differ by it.
WallSeconds PurgeGate::get_expiry_horizon(int64_t margin_count) const {
  const cluster::ClockEstimate& clock = *clock_estimate_;
  if (clock.status != cluster::ClockStatus::verified || !clock.purge_offset) return 0;
  const int64_t time =
      std::min<int64_t>({cluster::ClockEstimate::compute_unix_time(*clock.purge_offset),
                         clock.get_majority_time(), get_wall_seconds()});
  const int64_t margin_seconds = std::max<int64_t>(clock.margin / 1s, 1);
  const int64_t horizon = std::max<int64_t>(time - margin_count * margin_seconds, 0);
  return horizon - horizon % std::max<int64_t>(margin_seconds / 2, 1);
}

std::span<const cluster::TimeSkip> PurgeGate::get_time_skips() const {
  return clock_estimate_->time_skips;
}

CleanupRule PurgeGate::get_compaction_rule(TableId table_id, Token token) const {
  CleanupRule rule = make_cleanup_rule(table_id, token, kCompactionExpiryMarginCount);
  if (!clock_estimate_->has_purge_time_reached(rule.replicated_horizon))
    rule.replicated_horizon = 0;
  return rule;
}

WallSeconds PurgeGate::get_compaction_horizon(TableId table_id, Token token) const {
  if (!is_horizon_past(token)) return 0;
  const WallSeconds horizon = get_purge_horizon(table_id, token);
  return frozen_gate_ ? std::min(horizon, frozen_gate_->get_purge_horizon(table_id, token))
                      : horizon;
}

CleanupRule PurgeGate::get_cleanup_rule(TableId table_id, Token token) const {
  return make_cleanup_rule(table_id, token, kComparisonExpiryMarginCount);
}

CleanupRule PurgeGate::make_cleanup_rule(TableId table_id, Token token,
                                         int64_t expiry_margin_count) const {
  const Table* table = find_table(table_id);
  if (table == nullptr) return {};
  const RangePurgeState& range = state_.get_range_state(token);
  CleanupRule rule{range.horizon.get_table_horizon(table_id, 0), table->dropped_columns};
  rule.expiry_horizon = get_expiry_horizon(expiry_margin_count);
  if (table->uses_floor)
    rule.timestamp_floor = floors_->get_floor_at(table_id, range.floor_version);
  return rule;
}

void PurgeGate::install_state(std::optional<PurgeState> state) {
  is_state_known_ = state.has_value();
  state_ = std::move(state).value_or(PurgeState());
}

void PurgeGate::install_schema(const Schema& schema) {
  floors_ = schema.timestamp_floors;
  tables_.clear();
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    for (const auto& [table_name, table] : keyspace->tables) {
      tables_.emplace_back(table->table_id, get_purge_grace_seconds(*table),
                           list_dropped_columns(*table), uses_timestamp_floor(schema, *table),
                           table->name == kBatchLogTableName);
    }
  }
  std::ranges::sort(tables_, {}, &Table::id);
}

}  // namespace widecore::convergence
