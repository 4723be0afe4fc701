#pragma once

#include "model/schema.h"

namespace widecore {

// How a change of a table affects a request that was planned without it, in ascending severity.
enum class TableChange : uint8_t {
  // No request has another meaning: only the comment, gc_grace_seconds or tuning options differ.
  none,
  // Columns or fields were added. The request would not read them, or would misread their values. A
  // new LegacyKeyStage counts too, and so does a change of an alias of the table, and a BackupHold
  // for a batch log.
  extension,
  // Columns were dropped.
  removal,
  // The same statement reads or writes other data: after TRUNCATE, a rename or any other change.
  redefinition,
};

TableChange classify_table_change(const TableSchema& old_table, const TableSchema& new_table);

// Classifies the changes of `table` since `old_schema`, which may be any number of changes older.
// A table that may have had versions in between is at least extended.
TableChange classify_changes_since(const Schema& old_schema, const TableSchema& table);

// Returns nullptr if `table` has no such column.
const ColumnSchema* find_column_by_id(const TableSchema& table, ColumnId id);

// Whether `table` has the column of each cell in `partition`.
bool has_written_columns(const TableSchema& table, Bytes partition);

}  // namespace widecore
