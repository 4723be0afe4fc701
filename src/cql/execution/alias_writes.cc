#include "cql/execution/alias_writes.h"

#include <algorithm>

#include "cluster/cluster_metadata.h"
#include "model/alias.h"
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
  return source.uuid == alias.uuid && have_equal_primary_keys(source, alias) &&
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
      CO_ASSIGN_OR_RETURN(targets, find_targets(metadata, *pending.table, writes_all_columns));
      copy.key.table_id = targets.tables[0].schema->table_id;
      if (std::ranges::count(confirmation_keys_, copy.key.table_id, &PartitionKey::table_id) == 0) {
        confirmation_keys_.push_back(copy.key);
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
Task<Result<>> AliasWrites::confirm_definitions(replication::Coordinator& coordinator,
                                                replication::RequestOptions options) const {
  for (const PartitionKey& key : confirmation_keys_) {
    CO_RETURN_IF_ERROR(co_await coordinator.confirm_definition(key, options));
  }
  co_return Result<>();
}

}  // namespace widecore::cql
