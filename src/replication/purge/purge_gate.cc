#include "replication/purge/purge_gate.h"

#include <algorithm>

#include "model/schema.h"

namespace widecore::replication {

// The type history starts once every node has confirmed that it can record it.
bool are_all_nodes_upgraded(const Schema& schema) { return schema.type_history != nullptr; }

uint64_t PurgeGate::get_purge_epoch(TableId /*table_id*/, Token token) const {
  return state_.get_range_state(token).epoch;
}

Result<> PurgeGate::admit_mutation(const PartitionKey& key, const MutationStamp& stamp) const {
  if (!is_state_known_) [[unlikely]] {
    return make_error(ErrorCode::not_ready, "the replica is recovering its purge state");
  }
  if (stamp.source != MutationSource::client) {
    const uint64_t min_epoch = state_.get_range_state(key.token).min_copy_epoch;
    if (stamp.purge_epoch >= min_epoch) return {};
    refused_mutations_.increment();
    return make_error(ErrorCode::conflict, "rows read in purge epoch {} precede the fence at {}",
                      stamp.purge_epoch, min_epoch);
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

WallSeconds PurgeGate::get_purge_horizon(TableId table_id, Token token) const {
  const PurgeHorizon& horizon = state_.get_range_state(token).horizon;
  const auto grace_seconds =
      std::ranges::lower_bound(grace_seconds_by_table_, std::pair(table_id, 0U));
  if (grace_seconds == grace_seconds_by_table_.end() || grace_seconds->first != table_id) {
    return 0;
  }
  return horizon.get_table_horizon(table_id, grace_seconds->second);
}

void PurgeGate::install_state(std::optional<PurgeState> state) {
  is_state_known_ = state.has_value();
  state_ = std::move(state).value_or(PurgeState());
}

void PurgeGate::install_grace_periods(const Schema& schema) {
  grace_seconds_by_table_.clear();
  for (const auto& [keyspace_name, keyspace] : schema.keyspaces) {
    for (const auto& [table_name, table] : keyspace->tables) {
      grace_seconds_by_table_.emplace_back(table->table_id, table->options.gc_grace_seconds);
    }
  }
  std::ranges::sort(grace_seconds_by_table_);
}

}  // namespace widecore::replication
