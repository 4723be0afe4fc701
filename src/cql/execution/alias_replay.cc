#include "cql/execution/alias_replay.h"

#include <algorithm>
#include <map>
#include <set>

#include "cluster/cluster_metadata.h"
#include "cql/execution/late_write.h"

namespace widecore::cql {
namespace {

const TableSchema* find_alias(const KeyspaceSchema* keyspace, Uuid uuid) {
  if (keyspace == nullptr) return nullptr;
  for (const auto& [name, alias] : keyspace->aliases) {
    if (alias->uuid == uuid) return alias.get();
  }
  return nullptr;
}

// The key is the keyspace and the uuid of an alias.
std::map<std::pair<Bytes, Uuid>, std::set<TableId>> list_table_ids(const StoredBatch& batch) {
  std::map<std::pair<Bytes, Uuid>, std::set<TableId>> table_ids_by_alias;
  for (const StoredMutation& stored : batch.mutations) {
    if (!stored.alias_uuid) continue;
    table_ids_by_alias[{stored.keyspace, *stored.alias_uuid}].insert(stored.table_id);
  }
  return table_ids_by_alias;
}

}  // namespace

bool has_alias_mutation(const StoredBatch& batch) {
  return std::ranges::any_of(
      batch.mutations, [](const StoredMutation& stored) { return stored.alias_uuid.has_value(); });
}

std::optional<std::vector<MissingTable>> list_missing_tables(const Schema& schema,
                                                             const StoredBatch& batch) {
  std::vector<MissingTable> missing_tables;
  for (const auto& [alias_key, table_ids] : list_table_ids(batch)) {
    const KeyspaceSchema* keyspace = schema.find_keyspace(alias_key.first);
    const TableSchema* alias = find_alias(keyspace, alias_key.second);
    if (alias == nullptr) continue;
    const TableSchema* source = nullptr;
    std::vector<const TableSchema*> targets;
    for (const std::string& name : alias->target_tables) {
      const TableSchema* table = keyspace->tables.at(name).get();
      if (!table_ids.contains(table->table_id)) {
        targets.push_back(table);
      } else if (source == nullptr || table->max_missed_timestamp < source->max_missed_timestamp) {
        source = table;
      }
    }
    if (source == nullptr) return std::nullopt;
    for (const TableSchema* target : targets) {
      missing_tables.push_back({alias->uuid, source, target});
    }
  }
  return missing_tables;
}

bool has_read_tables(const Schema& schema, const StoredBatch& batch) {
  return std::ranges::all_of(list_table_ids(batch), [&](const auto& entry) {
    const auto& [alias_key, table_ids] = entry;
    const TableSchema* alias = find_alias(schema.find_keyspace(alias_key.first), alias_key.second);
    return alias == nullptr || table_ids.contains(alias->table_id);
  });
}

Task<Result<StoredBatch>> extend_batch(LateWriteReplay& late_writes,
                                       const cluster::ClusterMetadata& metadata,
                                       const StoredBatch& batch,
                                       std::span<const MissingTable> tables) {
  StoredBatch extended_batch = batch;
  for (const auto& [alias_uuid, source, target] : tables) {
    const ReplicaMap* replica_map = metadata.find_replica_map(source->keyspace).get();
    for (const StoredMutation& stored : batch.mutations) {
      co_await yield_if_needed();
      if (stored.alias_uuid != alias_uuid || stored.table_id != source->table_id) continue;
      const Mutation mutation{{stored.table_id, compute_token(stored.key), stored.key},
                              stored.partition};
      CO_ASSIGN_OR_RETURN(ByteBuffer partition, co_await late_writes.complete_write(
                                                    {source, replica_map, mutation}, *target));
      const Bytes copy = extended_batch.retain_buffer(std::move(partition));
      extended_batch.mutations.push_back(
          {target->keyspace, target->name, target->table_id, stored.key, copy, alias_uuid});
    }
  }
  co_return extended_batch;
}

}  // namespace widecore::cql
