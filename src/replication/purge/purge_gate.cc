#include "replication/purge/purge_gate.h"

#include "model/schema.h"

namespace widecore::replication {

ReplayVerdict PurgeGate::classify_replay(const PartitionKey& key, WriteStamp stamp) const {
  if (!is_state_known_) return ReplayVerdict::retry_later;
  const RangePurgeState& range = state_.get_range_state(key.token);
  if (stamp.is_copy()) {
    return stamp.get_value() < range.min_copy_epoch ? ReplayVerdict::drop : ReplayVerdict::apply;
  }
  if (stamp.get_value() < range.repaired_before.get_time(key.table_id)) return ReplayVerdict::skip;
  return stamp.get_value() < range.repaired_before.time ? ReplayVerdict::drop
                                                        : ReplayVerdict::apply;
}

WallSeconds PurgeGate::get_purge_before(TableId table_id, Token token) const {
  const auto grace_seconds = grace_seconds_by_table_.find(table_id);
  if (grace_seconds == grace_seconds_by_table_.end()) return 0;
  const WallSeconds horizon = state_.get_range_state(token).purge_before.get_time(table_id);
  return horizon - std::min(horizon, grace_seconds->second);
}

void PurgeGate::install_state(std::optional<PurgeState> state) {
  is_state_known_ = state.has_value();
  state_ = std::move(state).value_or(PurgeState());
}

void PurgeGate::install_grace_periods(const Schema& schema) {
  grace_seconds_by_table_.clear();
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    for (const auto& [table_name, table] : keyspace->tables) {
      grace_seconds_by_table_[table->table_id] = table->options.gc_grace_seconds;
    }
  }
}

std::unexpected<Error> PurgeGate::refuse_write(Token token, WriteStamp stamp) const {
  if (!is_state_known_) {
    return make_error(ErrorCode::not_ready, "the replica is recovering its purge state");
  }
  refused_writes_.increment();
  if (stamp.is_copy()) {
    return make_error(ErrorCode::conflict,
                      "rows read at metadata epoch {} precede the purge fence at epoch {}",
                      stamp.get_value(), get_min_stamp_value(token, stamp));
  }
  return make_error(ErrorCode::conflict,
                    "the write time {} precedes the replica's min_write_time={}: the write was "
                    "delayed, or the coordinator's clock is slow, by more than purge_margin",
                    stamp.get_value(), state_.get_min_write_time());
}

}  // namespace widecore::replication
