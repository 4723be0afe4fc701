#include "cql/execution/alias_writes.h"

#include <algorithm>

#include "cluster/cluster_service.h"
#include "model/alias.h"
#include "model/quorum_rule.h"
#include "replication/coordinator.h"
#include "storage/data_item.h"

namespace widecore::cql {
namespace {

// How the mutations that were evaluated with one definition of an alias reach its present tables.
struct AliasTargets {
  struct Table {
    const TableSchema* schema = nullptr;
    bool has_same_column_ids = false;
  };

  const TableSchema* source = nullptr;
  const ReplicaMap* replica_map = nullptr;
  absl::InlinedVector<Table, kMaxAliasTableCount> tables;
  Timestamp max_missed_timestamp = kMissingTimestamp;  // Of all `tables`.
};

std::unexpected<Error> make_changed_alias_error(const TableSchema& alias) {
  return make_error(ErrorCode::conflict,
                    "alias {}.{} was dropped, or its columns were altered, during the request, "
                    "which may be applied",
                    alias.keyspace, alias.name);
}

bool is_evaluated_equally(const TableSchema& source, const TableSchema& alias,
                          bool writes_all_columns) {
  return source.uuid == alias.uuid && is_primary_key_extension(source, alias) &&
         source.options.default_ttl_seconds == alias.options.default_ttl_seconds &&
         (!writes_all_columns || std::ranges::equal(source.columns, alias.columns, {},
                                                    &ColumnSchema::name, &ColumnSchema::name));
}

Result<AliasTargets> find_targets(const cluster::ClusterMetadata& metadata,
                                  const TableSchema& source, bool writes_all_columns) {
  const KeyspaceSchema* keyspace = metadata.get_schema().find_keyspace(source.keyspace);
  if (keyspace == nullptr) return make_changed_alias_error(source);
  const auto entry = keyspace->aliases.find(source.name);
  if (entry == keyspace->aliases.end()) return make_changed_alias_error(source);
  const TableSchema& alias = *entry->second;
  const bool is_unchanged = alias.version == source.version;
  if (!is_unchanged && !is_evaluated_equally(source, alias, writes_all_columns)) {
    return make_changed_alias_error(source);
  }
  AliasTargets targets{&source, metadata.find_replica_map(source.keyspace).get()};
  for (const std::string& name : alias.target_tables) {
    const TableSchema& table = *keyspace->tables.at(name);
    targets.tables.push_back({&table, (is_unchanged && table.table_id == source.table_id) ||
                                          table.columns == source.columns});
    targets.max_missed_timestamp =
        std::max(targets.max_missed_timestamp, table.max_missed_timestamp);
  }
  return targets;
}

}  // namespace

ConsistencyLevel raise_alias_consistency(ConsistencyLevel requested, const ReplicaMap& replica_map,
                                         const cluster::ClusterMetadata& metadata) {
  using enum ConsistencyLevel;
  if (requested == local_one) return local_quorum;
  if (requested > three) return requested;
  const ReplicationSettings& settings = replica_map.get_settings();
  const ReplicaMap* next_placement = replica_map.get_next_placement();
  const ReplicationSettings& next_settings =
      next_placement != nullptr ? next_placement->get_settings() : settings;
  const std::string& datacenter = metadata.get_local_node().datacenter;
  const uint32_t local_factor = std::min(settings.get_datacenter_factor(datacenter),
                                         next_settings.get_datacenter_factor(datacenter));
  const uint32_t factor = std::min(settings.get_total_factor(), next_settings.get_total_factor());
  const uint32_t replica_count = std::max<uint32_t>(1, std::to_underlying(requested));
  if (replica_count > factor) return requested;
  if (local_factor != 0 && replica_count <= get_quorum_size(local_factor) &&
      settings.strategy == next_settings.strategy) {
    return local_quorum;
  }
  return replica_count <= get_quorum_size(factor) ? quorum : all;
}

void AliasWrites::record_lease(const TableSchema& alias) {
  if (std::ranges::count(leased_aliases_, alias.uuid) == 0) leased_aliases_.push_back(alias.uuid);
}

bool AliasWrites::has_one_partition() const {
  return std::ranges::all_of(mutations_, [&](const TableMutation& pending) {
    return pending.mutation.key == mutations_[0].mutation.key;
  });
}

Task<Result<>> AliasWrites::append_copies(const cluster::ClusterMetadata& metadata,
                                          bool writes_all_columns, Timestamp min_timestamp,
                                          ValueArena& arena, MutationList& output) {
  confirmation_keys_.clear();
  late_writes_.clear();
  AliasTargets targets;
  for (const TableMutation& pending : mutations_) {
    Mutation copy = pending.mutation;
    if (targets.source != pending.table) {
      const bool has_lease = std::ranges::count(leased_aliases_, pending.table->uuid) != 0;
      CO_ASSIGN_OR_RETURN(targets,
                          find_targets(metadata, *pending.table, writes_all_columns && !has_lease));
      copy.key.table_id = targets.tables[0].schema->table_id;
      if (std::ranges::none_of(confirmation_keys_, [&](const auto& entry) {
            return entry.first.table_id == copy.key.table_id;
          })) {
        confirmation_keys_.emplace_back(copy.key, targets.replica_map);
      }
    }
    for (const auto& [table, has_same_column_ids] : targets.tables) {
      copy = pending.mutation;
      copy.key.table_id = table->table_id;
      if (!has_same_column_ids) {
        ConvertedPartition converted = convert_column_ids(*pending.table, *table, copy.partition);
        if (!converted.has_all_columns) co_return make_changed_alias_error(*pending.table);
        copy.partition = arena.store_buffer(std::move(converted.partition));
      }
      output.push_back({table, targets.replica_map, copy, pending.table});
      if (mutations_.size() > 1) co_await yield_if_needed();
    }
    // The assignment of a collection has a tombstone just below the timestamp of its statement.
    if (min_timestamp - 1 > targets.max_missed_timestamp) [[likely]]
      continue;
    const Timestamp timestamp = storage::find_min_timestamp(pending.mutation.partition);
    if (timestamp > targets.max_missed_timestamp) continue;
    const auto copies = std::span(output).last(targets.tables.size());
    late_writes_.push_back({pending.table, timestamp, {copies.begin(), copies.end()}});
  }
  co_return Result<>();
}

// Every change of an alias is a change of all tables that it named, so one of them suffices.
Task<Result<>> AliasWrites::confirm_definitions(ExecutionServices& services,
                                                replication::RequestOptions options) const {
  const ConsistencyLevel requested = options.consistency;
  for (const auto& [key, replica_map] : confirmation_keys_) {
    options.consistency =
        raise_alias_consistency(requested, *replica_map, *services.cluster.get_metadata());
    CO_RETURN_IF_ERROR(co_await services.coordinator.confirm_definition(key, options));
  }
  co_return Result<>();
}

}  // namespace widecore::cql
