#include "cql/execution/alias_replay.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "cluster/cluster_metadata.h"
#include "cql/execution/late_write.h"

namespace widecore::cql {
namespace {

const TableSchema* find_alias(const KeyspaceSchema& keyspace, Uuid uuid) {
  for (const auto& [name, alias] : keyspace.aliases) {
    if (alias->uuid == uuid) return alias.get();
  }
  return nullptr;
}

}  // namespace

bool has_alias_mutation(const StoredBatch& batch) {
  return std::ranges::any_of(
      batch.mutations, [](const StoredMutation& stored) { return stored.alias_uuid.has_value(); });
}

std::optional<std::vector<MissingTable>> list_missing_tables(const Schema& schema,
                                                             const StoredBatch& batch) {
  std::map<std::pair<Bytes, Uuid>, std::set<TableId>> table_ids_by_alias;
  for (const StoredMutation& stored : batch.mutations) {
    if (!stored.alias_uuid) continue;
    table_ids_by_alias[{stored.keyspace, *stored.alias_uuid}].insert(stored.table_id);
  }
  std::vector<MissingTable> missing_tables;
  for (const auto& [alias_key, table_ids] : table_ids_by_alias) {
    const KeyspaceSchema* keyspace = schema.find_keyspace(alias_key.first);
    const TableSchema* alias = keyspace ? find_alias(*keyspace, alias_key.second) : nullptr;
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

Task<Result<ByteBuffer>> extend_batch(replication::Coordinator& coordinator,
                                      const cluster::ClusterMetadata& metadata,
                                      const StoredBatch& batch,
                                      std::span<const MissingTable> tables, Duration timeout) {
  StoredBatch extended_batch = batch;
  std::deque<ByteBuffer> partitions;
  for (const auto& [alias_uuid, source, target] : tables) {
    const ReplicaMap* replica_map = metadata.find_replica_map(source->keyspace).get();
    for (const StoredMutation& stored : batch.mutations) {
      co_await yield_if_needed();
      if (stored.alias_uuid != alias_uuid || stored.table_id != source->table_id) continue;
      const Mutation mutation{{stored.table_id, compute_token(stored.key), stored.key},
                              stored.partition};
      CO_RETURN_IF_ERROR(co_await copy_overriding_items(
          coordinator, {source, replica_map, mutation}, *target, timeout));
      partitions.push_back(convert_column_ids(*source, *target, stored.partition).partition);
      extended_batch.mutations.push_back({target->keyspace, target->name, target->table_id,
                                          stored.key, partitions.back(), alias_uuid});
    }
  }
  co_return serialize(extended_batch);
}

}  // namespace widecore::cql
