#include "model/table_change.h"

#include <algorithm>

#include "model/partition_transform.h"

namespace widecore {
namespace {

// An option that this function does not reset counts as affecting requests.
TableOptions keep_request_options(TableOptions options) {
  options.comment.clear();
  options.ignored_options.clear();
  options.gc_grace_seconds = 0;
  return options;
}

// Whether the types differ at most in fields that `new_type` appends to user types.
bool has_only_appended_fields(const CqlType& old_type, const CqlType& new_type) {
  return std::ranges::mismatch(old_type.field_names, new_type.field_names).in1 ==
             old_type.field_names.end() &&
         std::ranges::mismatch(old_type.parameters, new_type.parameters, has_only_appended_fields)
                 .in1 == old_type.parameters.end();
}

TableChange classify_column_change(const ColumnSchema& old_column, const ColumnSchema* column) {
  if (column == nullptr) return TableChange::removal;
  if (*column == old_column) return TableChange::none;
  return column->name == old_column.name && has_only_appended_fields(old_column.type, column->type)
             ? TableChange::extension
             : TableChange::redefinition;
}

}  // namespace

TableChange classify_table_change(const TableSchema& old_table, const TableSchema& new_table) {
  if (old_table.table_id != new_table.table_id ||
      keep_request_options(old_table.options) != keep_request_options(new_table.options)) {
    return TableChange::redefinition;
  }
  TableChange change = old_table.next_column_id == new_table.next_column_id &&
                               old_table.legacy_key_stage == new_table.legacy_key_stage &&
                               old_table.alias_change_count == new_table.alias_change_count
                           ? TableChange::none
                           : TableChange::extension;
  for (const ColumnSchema& column : old_table.columns) {
    change =
        std::max(change, classify_column_change(column, find_column_by_id(new_table, column.id)));
  }
  return change;
}

TableChange classify_changes_since(const Schema& old_schema, const TableSchema& table) {
  if (table.version <= old_schema.change_count) return TableChange::none;
  const TableChange minimum =
      table.version == old_schema.change_count + 1 ? TableChange::none : TableChange::extension;
  const auto old_table = old_schema.find_table(table.keyspace, table.name);
  // A new version of a batch log announces a BackupHold.
  if (old_table && table.name == kBatchLogTableName) return TableChange::extension;
  return old_table ? std::max(minimum, classify_table_change(*old_table, table)) : minimum;
}

const ColumnSchema* find_column_by_id(const TableSchema& table, ColumnId id) {
  const auto column = std::ranges::find(table.columns, id, &ColumnSchema::id);
  return column == table.columns.end() ? nullptr : &*column;
}

bool has_written_columns(const TableSchema& table, Bytes partition) {
  bool has_columns = true;
  const auto check_cell = [&](Cell& cell) {
    has_columns &= find_column_by_id(table, cell.column_id) != nullptr;
    return false;
  };
  transform_partition(parse_partition(partition),
                      {check_cell, [](Tombstone tombstone) { return tombstone; },
                       [](Liveness marker) { return marker; }});
  return has_columns;
}

}  // namespace widecore
