#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/schema.h"

namespace widecore::backup {

using TableList = std::vector<std::shared_ptr<const TableSchema>>;

// The parameters `keyspace` and `table` of a backup command. By default it selects all tables.
struct TableSelection {
  std::optional<std::string> keyspace;
  // Comma-separated names, each KEYSPACE.TABLE, or TABLE if `keyspace` is given.
  std::optional<std::string> tables;
  WIDECORE_FIELDS(keyspace, tables)

  bool operator==(const TableSelection&) const = default;
  bool is_explicit() const { return keyspace || tables; }
};

// Returns the tables that clients see, ascending by id.
TableList list_tables(const Schema& schema);
// Returns `schema` without roles and with only the selected tables. `schema_description`, such as
// "the cluster", is for errors. Errors: invalid_argument, not_found.
Result<Schema> select_tables(const Schema& schema, const TableSelection& selection,
                             std::string_view schema_description);
// The data of a table id or a column id that has been replaced is gone. `activity`, such as "the
// restore", is for errors. Errors: conflict: `schema` lacks one of the ids of `table`.
Result<> check_table_is_unchanged(const Schema& schema, const TableSchema& table,
                                  std::string_view activity);
// Returns KEYSPACE.TABLE.
std::string format_table_name(const TableSchema& table);

// A dropped table or column leaves holes in the saved data, and a value with a new field does not
// fit the saved schema. Errors: conflict.
Result<> check_schema_was_stable(const Schema& current_schema, const Schema& selected_schema,
                                 std::string_view operation);

// Gives the tables of `selected_schema` their columns and user types of `current_schema`. Call it
// after the last read, with the committed schema, because a saved statement may have written a
// later column or field. Errors: those of check_table_is_unchanged().
Result<> update_saved_columns(const Schema& current_schema, Schema& selected_schema,
                              std::string_view operation);

// Returns the statements that create the objects of `schema`. An alias gets only its read table:
// its tables are saved at different moments, so a switch between them would lose writes.
Result<std::string> format_schema_script(Schema schema);
// The same with whole aliases, which is the script of release 0.4.0.
Result<std::string> describe_schema(const Schema& schema);

}  // namespace widecore::backup
