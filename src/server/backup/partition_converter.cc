#include "server/backup/partition_converter.h"

#include <algorithm>
#include <ranges>

#include "model/partition_transform.h"

namespace widecore::server {
namespace {

Tombstone renew_tombstone(Tombstone tombstone, WallSeconds now) {
  return tombstone ? Tombstone{tombstone.timestamp, now} : tombstone;
}

// The result is live at `now` exactly if `liveness` is.
Liveness renew_liveness(Liveness liveness, WallSeconds now) {
  if (liveness.expiry != 0) liveness.expiry = std::max(liveness.expiry, now);
  return liveness;
}

// Whether every stored value of `source` has the same meaning as a value of `target`. A user type
// may have gained fields, unless `is_key`: the value is then part of a key or a cell path.
bool is_type_compatible(const CqlType& source, const CqlType& target, bool is_key) {
  const bool may_grow = source.kind == TypeKind::user_type && !is_key;
  if (source.kind != target.kind || source.is_frozen != target.is_frozen ||
      source.parameters.size() > target.parameters.size() ||
      (source.parameters.size() < target.parameters.size() && !may_grow) ||
      !std::ranges::equal(source.field_names,
                          target.field_names | std::views::take(source.field_names.size()))) {
    return false;
  }
  for (size_t index = 0; index < source.parameters.size(); ++index) {
    const bool is_element_key =
        index == 0 && (source.kind == TypeKind::set || source.kind == TypeKind::map);
    if (!is_type_compatible(source.parameters[index], target.parameters[index],
                            is_key || is_element_key)) {
      return false;
    }
  }
  return true;
}

// Within one table, an id identifies a column also after a RENAME or an ALTER TYPE.
const ColumnSchema* find_matching_column(const ColumnSchema& column, const TableSchema& target,
                                         bool is_same_table) {
  const auto same = std::ranges::find(target.columns, column.id, &ColumnSchema::id);
  if (is_same_table && same != target.columns.end() &&
      (column.is_primary_key() || same->name == column.name) && same->kind == column.kind &&
      is_type_compatible(column.type, same->type, false)) {
    return &*same;
  }
  const ColumnSchema* match = target.find_column(column.name);
  const bool is_match = match != nullptr && match->kind == column.kind &&
                        match->key_index == column.key_index &&
                        match->is_descending == column.is_descending &&
                        is_type_compatible(column.type, match->type, column.is_primary_key());
  return is_match ? match : nullptr;
}

}  // namespace

Result<PartitionConverter> PartitionConverter::create(const TableSchema& source,
                                                      const TableSchema& target, bool is_same_table,
                                                      bool skips_missing_columns) {
  if (source.partition_key_count != target.partition_key_count ||
      source.clustering_count != target.clustering_count) {
    return make_error(ErrorCode::invalid_argument,
                      "table {}.{} has another primary key than the snapshot's", target.keyspace,
                      target.name);
  }
  PartitionConverter converter;
  for (const ColumnSchema& column : source.columns) {
    if (const ColumnSchema* match = find_matching_column(column, target, is_same_table)) {
      converter.target_ids_[column.id] = match->id;
    } else if (!column.is_primary_key() && (is_same_table || skips_missing_columns)) {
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

ByteBuffer PartitionConverter::convert_partition(Bytes partition, WallSeconds now) const {
  const auto convert_cell = [&](Cell& cell) {
    const auto target_id = target_ids_.find(cell.column_id);
    if (target_id == target_ids_.end()) return false;
    cell.column_id = target_id->second;
    // As a tombstone, an expired cell is also dead for a node whose clock is behind.
    if (!cell.is_live(now))
      cell = {cell.column_id, true, {cell.liveness.timestamp, now}, cell.path};
    return true;
  };
  return transform_partition(
      parse_partition(partition),
      {convert_cell, [&](Tombstone tombstone) { return renew_tombstone(tombstone, now); },
       [&](Liveness marker) { return renew_liveness(marker, now); }});
}

}  // namespace widecore::server
