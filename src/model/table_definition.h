#pragma once

#include "base/result.h"
#include "model/schema_change.h"

// Builds and validates the columns and options of one table. The caller assigns its ids.
// Errors: as for apply_schema_change().
namespace widecore {

// If so, all columns outside the primary key are counters.
bool is_counter_table(const TableSchema& table);

Result<TableSchema> define_table(const KeyspaceSchema& keyspace, const CreateTable& change);

Result<TableSchema> alter_table(const KeyspaceSchema& keyspace, TableSchema table,
                                const AlterTable& change);

// Resolves the column types again, after a user type of `keyspace` has changed.
Result<TableSchema> refresh_column_types(const KeyspaceSchema& keyspace, TableSchema table);

// Checks the name of a column, field or user type.
Result<void> validate_identifier(std::string_view name);

}  // namespace widecore
