#include "backup/partition_converter.h"

#include <algorithm>
#include <ranges>

#include "model/features.h"
#include "model/partition_transform.h"
#include "model/table_definition.h"

namespace widecore::backup {
namespace {

Timestamp lower_timestamp(Timestamp timestamp) {
  return std::max(timestamp, kMissingTimestamp + 1 + kCounterTimestampShift) -
         kCounterTimestampShift;
}

// How the user types in a column may differ from those of the snapshot.
struct UserTypeChanges {
  bool allows_new_fields = false;
  bool allows_renamed_fields = false;
};

// Whether every stored value of `source` has the same meaning as a value of `target`.
bool is_type_compatible(const CqlType& source, const CqlType& target, UserTypeChanges changes) {
  const bool may_grow = source.kind == TypeKind::user_type && changes.allows_new_fields;
  const bool has_same_names = std::ranges::equal(
      source.field_names, target.field_names | std::views::take(source.field_names.size()));
  if (source.kind != target.kind || source.is_frozen != target.is_frozen ||
      source.parameters.size() > target.parameters.size() ||
      (source.parameters.size() < target.parameters.size() && !may_grow) ||
      (source.kind == TypeKind::vector && source.get_dimension() != target.get_dimension()) ||
      (!has_same_names && !changes.allows_renamed_fields)) {
    return false;
  }
  for (size_t index = 0; index < source.parameters.size(); ++index) {
    if (!is_type_compatible(source.parameters[index], target.parameters[index], changes)) {
      return false;
    }
  }
  return true;
}

// Clustering keys and cell paths omit trailing null fields, but a partition key does not.
bool is_column_compatible(const ColumnSchema& source, const ColumnSchema& target,
                          bool is_same_column) {
  return source.kind == target.kind && source.key_index == target.key_index &&
         source.is_descending == target.is_descending &&
         is_type_compatible(source.type, target.type,
                            {.allows_new_fields = source.kind != ColumnKind::partition_key,
                             .allows_renamed_fields = is_same_column});
}

}  // namespace

Result<PartitionConverter> PartitionConverter::create(const Schema& schema,
                                                      const TableSchema& source,
                                                      const TableSchema& target, bool is_same_table,
                                                      bool skips_missing_columns) {
  if (source.partition_key_count != target.partition_key_count ||
      source.clustering_count != target.clustering_count) {
    return make_error(ErrorCode::invalid_argument,
                      "table {}.{} has another primary key than the snapshot's", target.keyspace,
                      target.name);
  }
  PartitionConverter converter;
  converter.lowers_timestamps_ = is_feature_enabled(schema, Feature::counter_restores) &&
                                 is_counter_table(target) &&
                                 !(is_same_table && source.table_id == target.table_id);
  for (const ColumnSchema& column : source.columns) {
    // Within one table, an id identifies a column also after a RENAME or an ALTER TYPE.
    const auto same = std::ranges::find(target.columns, column.id, &ColumnSchema::id);
    const bool is_same_column = is_same_table && same != target.columns.end() &&
                                (column.is_primary_key() || same->name == column.name);
    const ColumnSchema* match = is_same_column ? &*same : target.find_column(column.name);
    const bool is_dropped = is_same_table && !is_same_column;
    if (match != nullptr && is_column_compatible(column, *match, is_same_column)) {
      converter.target_ids_[column.id] = match->id;
    } else if (!column.is_primary_key() && (is_dropped || skips_missing_columns)) {
      converter.skipped_columns_.push_back(column.name);
    } else {
      return make_error(ErrorCode::invalid_argument,
                        "table {}.{} lacks the column {} {} as the snapshot defines it{}",
                        target.keyspace, target.name, column.name, format_type(column.type),
                        column.is_primary_key() ? "" : "; add it, or use --skip-missing-columns");
    }
  }
  return converter;
}

ByteBuffer PartitionConverter::convert_partition(Bytes partition, WallSeconds now,
                                                 WallSeconds min_expiry) const {
  const auto convert_cell = [&](Cell& cell) {
    const auto target_id = target_ids_.find(cell.column_id);
    if (target_id == target_ids_.end()) return false;
    cell.column_id = target_id->second;
    renew_cell(cell, now, min_expiry);
    if (lowers_timestamps_) cell.liveness.timestamp = lower_timestamp(cell.liveness.timestamp);
    return true;
  };
  const auto convert_tombstone = [&](Tombstone tombstone) {
    if (tombstone && lowers_timestamps_) tombstone.timestamp = lower_timestamp(tombstone.timestamp);
    return renew_tombstone(tombstone, now);
  };
  return transform_partition(parse_partition(partition),
                             {convert_cell, convert_tombstone,
                              [&](Liveness marker) { return raise_expiry(marker, min_expiry); }});
}

}  // namespace widecore::backup
