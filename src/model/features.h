#pragma once

#include <cstdint>
#include <utility>

#include "model/schema.h"

namespace widecore {

// Each value is the Schema::feature_level that enables the feature. The cluster raises its level
// once every member supports it, and never lowers it.
enum class Feature : uint8_t {
  // Release 0.3.0. Every peer supports these. They remain because a metadata log entry must have
  // the same effect in every release, and because stored data can be from before them.
  log_history = 2,
  dropped_column_names = 2,
  outcome_targets = 3,
  recovery_history = 3,
  extended_type_history = 3,
  client_timestamps = 4,
  first_write_times = 4,
  recovery_nonces = 4,
  unused_column_names = 4,

  // Release 0.4.0.
  strict_verification = 5,  // Includes suspension outside transitions, and logged address claims.
  timestamp_floors = 5,
  machine_fingerprints = 5,
  partition_views = 5,
  staged_repair = 5,
  legacy_key_migration = 5,
  grouped_tokens = 5,
  aliases = 5,
  counters = 5,
  service_levels = 5,
  cluster_backups = 5,

  // Release 0.5.0.
  role_outcomes = 6,
  quorum_alias_writes = 6,
  outdated_alias_columns = 6,
  single_batch_records = 6,
  counter_restores = 6,
  backup_holds = 6,
  restore_claims = 6,
  blocking_suspensions = 6,
};

inline constexpr uint16_t kLatestFeatureLevel = 6;

inline bool is_feature_enabled(const Schema& schema, Feature feature) {
  return schema.feature_level >= std::to_underlying(feature);
}

// The oldest internode protocol whose nodes can read all that a cluster with `schema` writes.
inline uint16_t get_min_protocol_version(const Schema& schema) {
  if (schema.feature_level < 5) return 6;
  return schema.feature_level < 6 ? 7 : 8;
}

}  // namespace widecore
