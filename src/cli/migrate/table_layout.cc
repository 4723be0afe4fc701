#include "cli/migrate/table_layout.h"

#include <algorithm>
#include <map>

#include "model/cql_text.h"

namespace widecore::migrate {
namespace {

using client::ResultSet;
using client::Value;

Task<Result<ResultSet>> query_schema(client::Session& session, std::string_view text,
                                     std::vector<Value> values) {
  co_return co_await session.execute_query(
      text, values,
      {.consistency = ConsistencyLevel::one, .page_size = INT32_MAX, .is_idempotent = true});
}

// `user_types` has the rows (type_name, field_names, field_types).
void add_data_column(TableLayout& layout, DataColumn column, const ResultSet& user_types) {
  using enum DataColumn::Kind;
  for (size_t index = 0; index < user_types.get_row_count(); ++index) {
    const std::span<const Value> user_type = user_types.get_row(index);
    if (format_identifier(user_type[0].get_bytes()) != column.type) continue;
    const std::vector<Bytes> names = client::decode_collection(user_type[1]);
    const std::vector<Bytes> types = client::decode_collection(user_type[2]);
    for (size_t position = 0; position < std::min(names.size(), types.size()); ++position) {
      layout.data_columns.push_back({column.selector + '.' + format_identifier(names[position]),
                                     std::string(types[position]), field, column.is_static});
    }
    return;
  }
  if (column.type.starts_with("set<")) column.kind = set;
  if (column.type.starts_with("map<")) column.kind = map;
  if (column.type.starts_with("list<")) column.kind = list;
  layout.data_columns.push_back(std::move(column));
}

}  // namespace

std::string TableLayout::join_key_names(size_t count, std::string_view suffix,
                                        std::string_view separator) const {
  std::string text;
  for (size_t index = 0; index < count; ++index) {
    text += fmt::format("{}{}{}", index == 0 ? "" : separator, key_columns[index].name, suffix);
  }
  return text;
}

Task<Result<TableLayout>> fetch_table_layout(client::Session& session, std::string name) {
  const size_t dot = name.find('.');
  if (dot == 0 || dot == std::string::npos) {
    co_return make_error(ErrorCode::invalid_argument, "expected KEYSPACE.TABLE, got '{}'", name);
  }
  const Bytes keyspace = Bytes(name).substr(0, dot);
  const Bytes table = Bytes(name).substr(dot + 1);
  const std::vector<Value> table_key = {Value(keyspace), Value(table)};
  CO_ASSIGN_OR_RETURN(
      const ResultSet tables,
      co_await query_schema(
          session, "SELECT id FROM system_schema.tables WHERE keyspace_name = ? AND table_name = ?",
          table_key));
  if (tables.get_row_count() == 0) {
    co_return make_error(ErrorCode::not_found,
                         "table {} does not exist; check the name, which is case-sensitive, or "
                         "create the table",
                         name);
  }
  CO_ASSIGN_OR_RETURN(
      const ResultSet columns,
      co_await query_schema(session,
                            "SELECT column_name, type, kind, position, clustering_order FROM "
                            "system_schema.columns WHERE keyspace_name = ? AND table_name = ?",
                            table_key));
  CO_ASSIGN_OR_RETURN(const ResultSet user_types,
                      co_await query_schema(session,
                                            "SELECT type_name, field_names, field_types FROM "
                                            "system_schema.types WHERE keyspace_name = ?",
                                            std::vector<Value>(1, keyspace)));

  TableLayout layout{.name = format_identifier(keyspace) + '.' + format_identifier(table),
                     .id = std::string(tables.get_row(0)[0].get_bytes())};
  std::map<std::pair<bool, int32_t>, KeyColumn> key_columns;
  for (size_t index = 0; index < columns.get_row_count(); ++index) {
    const std::span<const Value> row = columns.get_row(index);
    const std::string column_name = format_identifier(row[0].get_bytes());
    const std::string type(row[1].get_bytes());
    const Bytes kind = row[2].get_bytes();
    if (kind == "partition_key" || kind == "clustering") {
      layout.partition_key_count += kind == "partition_key" ? 1 : 0;
      key_columns[{kind == "clustering", client::decode_integer<int32_t>(row[3]).value_or(0)}] = {
          column_name, type, row[4].get_bytes() == "desc"};
    } else if (type == "counter") {
      co_return make_error(ErrorCode::invalid_argument,
                           "column {} of {} is a counter, which widecore does not support; export "
                           "the table into a bigint column instead",
                           column_name, name);
    } else {
      add_data_column(layout,
                      {.selector = column_name, .type = type, .is_static = kind == "static"},
                      user_types);
    }
  }
  for (auto& [position, column] : key_columns) layout.key_columns.push_back(std::move(column));
  co_return layout;
}

Result<> check_compatibility(const TableLayout& source, const TableLayout& target) {
  constexpr std::string_view kRemedy = "create the target from DESCRIBE TABLE of the source";
  if (source.key_columns != target.key_columns ||
      source.partition_key_count != target.partition_key_count) {
    return make_error(ErrorCode::invalid_argument,
                      "the primary keys of {} and {} differ in a name, a type or an order; {}",
                      source.name, target.name, kRemedy);
  }
  for (const DataColumn& column : source.data_columns) {
    if (std::ranges::count(target.data_columns, column) != 0) continue;
    return make_error(ErrorCode::invalid_argument, "the target {} has no column {} {}{}; {}",
                      target.name, column.selector, column.type, column.is_static ? " STATIC" : "",
                      kRemedy);
  }
  return {};
}

}  // namespace widecore::migrate
