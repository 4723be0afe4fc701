#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/connector.h"
#include "client/session.h"

namespace widecore::migrate {

// A column outside the primary key, or one field of a non-frozen user type.
struct DataColumn {
  enum class Kind : uint8_t { atomic, field, set, map, list };

  std::string name;      // In CQL.
  std::string selector;  // The name, followed by that of any field.
  std::string type;
  Kind kind = Kind::atomic;
  bool is_static = false;

  bool operator==(const DataColumn&) const = default;
};

struct KeyColumn {
  std::string name;  // In CQL.
  std::string type;
  bool is_descending = false;

  bool operator==(const KeyColumn&) const = default;
};

// The names and types of the fields of a user type, in CQL.
using FieldList = std::vector<std::pair<std::string, std::string>>;

// A table as system_schema describes it.
struct TableLayout {
  std::string name;  // In CQL, with the keyspace.
  std::string id;
  int32_t default_ttl_seconds = 0;
  int32_t gc_grace_seconds = 0;
  bool has_static_columns = false;
  std::vector<KeyColumn> key_columns;
  size_t partition_key_count = 0;
  std::vector<DataColumn> data_columns;
  std::map<std::string, std::string> column_types;  // Of all columns, by their unquoted name.
  std::map<std::string, FieldList> user_types;      // Of the keyspace, by their name in CQL.

  // Returns the first non-frozen list, or nullptr.
  const DataColumn* find_list_column() const;
  // Joins the names of the first `count` key columns, each followed by `suffix`.
  std::string join_key_names(size_t count, std::string_view suffix = "",
                             std::string_view separator = ", ") const;
  std::string format_key_condition(size_t count) const {
    return join_key_names(count, " = ?", " AND ");
  }
};

// `name` is KEYSPACE.TABLE, without quotes. Errors: not_found, and those of the session.
Task<Result<TableLayout>> fetch_table_layout(client::Session& session, std::string name);

// Splits KEYSPACE.TABLE. The result points into `name`.
std::vector<client::Value> bind_table_name(Bytes name);
// Returns all rows of a query of one node's own tables.
Task<Result<client::ResultSet>> query_schema(client::Session& session, std::string_view text,
                                             std::vector<client::Value> values = {});
// Likewise on a new connection to `address`.
Task<Result<client::ResultSet>> query_node(client::Connector& connector, SocketAddress address,
                                           std::string_view text,
                                           std::vector<client::Value> values = {});

// Its cells up to `drop_timestamp` are hidden, also if the name has been added again.
struct DroppedColumn {
  std::string name;  // In CQL.
  std::string type;
  bool is_static = false;
  int64_t drop_timestamp = 0;
};

// `name` is KEYSPACE.TABLE. Errors: those of the session.
Task<Result<std::vector<DroppedColumn>>> fetch_dropped_columns(client::Session& session,
                                                               std::string name);

// The node that described `layout` may have missed a schema change. `name` is KEYSPACE.TABLE.
// Errors: conflict: one of `addresses` answers with other columns.
Task<Result<>> check_column_agreement(const client::SessionOptions& options,
                                      std::vector<SocketAddress> addresses, std::string name,
                                      const TableLayout& layout);

// Fails with invalid_argument unless `target` has the primary key and all columns of `source`.
Result<> check_compatibility(const TableLayout& source, const TableLayout& target);

}  // namespace widecore::migrate
