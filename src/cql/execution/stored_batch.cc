#include "cql/execution/stored_batch.h"

#include "model/features.h"
#include "model/partition_transform.h"
#include "runtime/scheduler.h"

namespace widecore::cql {
namespace {

using ColumnIdMap = std::map<ColumnId, ColumnId>;

ColumnIdMap list_different_column_ids(const Schema& schema, const StoredMutation& source,
                                      const StoredMutation& copy) {
  const auto source_table = schema.find_table(source.keyspace, source.table);
  const auto table = schema.find_table(copy.keyspace, copy.table);
  ColumnIdMap ids;
  if (source_table == nullptr || table == nullptr) return ids;
  for (const ColumnSchema& source_column : source_table->columns) {
    const ColumnSchema* column = table->find_column(source_column.name);
    if (column != nullptr && column->id != source_column.id) ids[source_column.id] = column->id;
  }
  return ids;
}

ByteBuffer replace_column_ids(Bytes partition, const ColumnIdMap& ids) {
  const auto convert_cell = [&](Cell& cell) {
    if (const auto id = ids.find(cell.column_id); id != ids.end()) cell.column_id = id->second;
    return true;
  };
  return transform_partition(parse_partition(partition),
                             {convert_cell, [](Tombstone tombstone) { return tombstone; },
                              [](Liveness marker) { return marker; }});
}

}  // namespace

Task<ByteBuffer> encode_batch(StoredBatch batch, const Schema& schema) {
  if (!is_feature_enabled(schema, Feature::single_batch_records)) co_return serialize(batch);
  std::map<std::pair<Uuid, Bytes>, uint32_t> first_indexes;
  for (uint32_t index = 0; index < batch.mutations.size(); ++index) {
    StoredMutation& copy = batch.mutations[index];
    if (!copy.alias_uuid) continue;
    co_await yield_if_needed();
    const uint32_t source_index =
        first_indexes.try_emplace({*copy.alias_uuid, copy.key}, index).first->second;
    if (source_index == index) continue;
    const StoredMutation& source = batch.mutations[source_index];
    const auto [entry, is_new] = batch.column_ids.try_emplace({source.table_id, copy.table_id});
    ColumnIdMap& ids = entry->second;
    if (is_new) ids = list_different_column_ids(schema, source, copy);
    // The copies of a late write differ in their overriding items.
    if (ids.empty() ? source.partition != copy.partition
                    : replace_column_ids(source.partition, ids).view() != copy.partition) {
      continue;
    }
    copy.key = copy.partition = {};
    copy.source_index = source_index;
  }
  co_return serialize(batch);
}

Task<Result<StoredBatch>> decode_batch(Bytes value) {
  CO_ASSIGN_OR_RETURN(StoredBatch batch, deserialize<StoredBatch>(value));
  for (uint32_t index = 0; index < batch.mutations.size(); ++index) {
    StoredMutation& copy = batch.mutations[index];
    const std::optional<uint32_t> source_index = std::exchange(copy.source_index, std::nullopt);
    if (!source_index) continue;
    if (*source_index >= index) {
      co_return make_error(ErrorCode::corruption, "mutation {} of a batch has source_index={}",
                           index, *source_index);
    }
    const StoredMutation& source = batch.mutations[*source_index];
    const ColumnIdMap& ids = batch.column_ids[{source.table_id, copy.table_id}];
    copy.key = source.key;
    copy.partition = ids.empty() ? source.partition
                                 : batch.retain_buffer(replace_column_ids(source.partition, ids));
    co_await yield_if_needed();
  }
  batch.column_ids.clear();
  co_return batch;
}

}  // namespace widecore::cql
