#include "cli/migrate/table_layout.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <map>
#include <set>

#include "model/cql_text.h"

namespace widecore::migrate {
namespace {

using client::ResultSet;
using client::Value;

constexpr std::string_view kColumnQuery =
    "SELECT column_name, type, kind, position, clustering_order FROM "
    "system_schema.columns WHERE keyspace_name = ? AND table_name = ?";
constexpr Duration kQueryTimeout = 10s;

std::map<std::string, std::string> decode_column_types(const ResultSet& columns) {
  std::map<std::string, std::string> types;
  for (size_t index = 0; index < columns.get_row_count(); ++index) {
    types.emplace(columns.get_row(index)[0].get_bytes(), columns.get_row(index)[1].get_bytes());
  }
  return types;
}

// `user_types` has the rows (type_name, field_names, field_types).
void add_user_types(TableLayout& layout, const ResultSet& user_types) {
  for (size_t index = 0; index < user_types.get_row_count(); ++index) {
    const std::span<const Value> user_type = user_types.get_row(index);
    FieldList& fields = layout.user_types[format_identifier(user_type[0].get_bytes())];
    const std::vector<Bytes> names = client::decode_collection(user_type[1]);
    const std::vector<Bytes> types = client::decode_collection(user_type[2]);
    for (size_t position = 0; position < std::min(names.size(), types.size()); ++position) {
      fields.emplace_back(format_identifier(names[position]), types[position]);
    }
  }
}

// Values are copied as bytes, in which only its position identifies a field. The target's type may
// have further fields, except in a partition key: their nulls would be part of the hashed bytes.
Result<> check_nested_user_types(const std::string& type, bool is_partition_key,
                                 std::set<std::string>& checked_types, const TableLayout& source,
                                 const TableLayout& target) {
  const auto delimit_names = [](const std::string& text) {
    return " " + absl::StrReplaceAll(text, {{"<", " "}, {">", " "}, {",", " "}}) + " ";
  };
  for (const auto& [name, fields] : source.user_types) {
    if (!delimit_names(type).contains(delimit_names(name))) continue;
    if (!checked_types.insert(name).second) continue;
    const auto target_type = target.user_types.find(name);
    if (target_type == target.user_types.end() ||
        std::ranges::mismatch(fields, target_type->second).in1 != fields.end() ||
        (is_partition_key && target_type->second.size() != fields.size())) {
      return make_error(ErrorCode::invalid_argument,
                        "the fields of type {} differ in a name, a type, their order or their "
                        "number; create the target's from DESCRIBE TYPE of the source",
                        name);
    }
    for (const auto& [field_name, field_type] : fields) {
      RETURN_IF_ERROR(
          check_nested_user_types(field_type, is_partition_key, checked_types, source, target));
    }
  }
  return {};
}

void add_data_column(TableLayout& layout, DataColumn column) {
  using enum DataColumn::Kind;
  if (const auto user_type = layout.user_types.find(column.type);
      user_type != layout.user_types.end()) {
    for (const auto& [name, type] : user_type->second) {
      layout.data_columns.push_back(
          {column.name, column.name + '.' + name, type, field, column.is_static});
    }
    return;
  }
  if (column.type.starts_with("set<")) column.kind = set;
  if (column.type.starts_with("map<")) column.kind = map;
  if (column.type.starts_with("list<")) column.kind = list;
  layout.data_columns.push_back(std::move(column));
}

}  // namespace

std::vector<Value> bind_table_name(Bytes name) {
  return {name.substr(0, name.find('.')), name.substr(name.find('.') + 1)};
}

Task<Result<ResultSet>> query_schema(client::Session& session, std::string_view text,
                                     std::vector<Value> values) {
  co_return co_await session.execute_query(
      text, values,
      {.consistency = ConsistencyLevel::one, .page_size = INT32_MAX, .is_idempotent = true});
}

Task<Result<ResultSet>> query_node(client::Connector& connector, SocketAddress address,
                                   std::string_view text, std::vector<Value> values) {
  protocol::QueryRequest request{text};
  request.parameters.values.assign(values.begin(), values.end());
  ByteBuffer frame;
  protocol::append_request_frame(frame, 0, request);
  CO_ASSIGN_OR_RETURN(const auto connection, co_await connector.open_connection(address));
  Result<client::Response> response =
      co_await connection->call(frame, get_monotonic_time() + kQueryTimeout);
  connection->close();
  if (!response) co_return std::unexpected(response.error());
  co_return ResultSet::decode(std::move(response->message));
}

const DataColumn* TableLayout::find_list_column() const {
  const auto column = std::ranges::find(data_columns, DataColumn::Kind::list, &DataColumn::kind);
  return column == data_columns.end() ? nullptr : &*column;
}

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
  const std::vector<Value> table_key = bind_table_name(name);
  CO_ASSIGN_OR_RETURN(
      const ResultSet tables,
      co_await query_schema(session,
                            "SELECT id, default_time_to_live, gc_grace_seconds FROM "
                            "system_schema.tables WHERE keyspace_name = ? AND table_name = ?",
                            table_key));
  if (tables.get_row_count() == 0) {
    co_return make_error(ErrorCode::not_found,
                         "table {} does not exist; check the name, which is case-sensitive, or "
                         "create the table",
                         name);
  }
  CO_ASSIGN_OR_RETURN(const ResultSet columns,
                      co_await query_schema(session, kColumnQuery, table_key));
  CO_ASSIGN_OR_RETURN(const ResultSet user_types,
                      co_await query_schema(session,
                                            "SELECT type_name, field_names, field_types FROM "
                                            "system_schema.types WHERE keyspace_name = ?",
                                            std::vector<Value>(1, keyspace)));

  TableLayout layout{
      .name = format_identifier(keyspace) + '.' + format_identifier(name.substr(dot + 1)),
      .id = std::string(tables.get_row(0)[0].get_bytes())};
  layout.default_ttl_seconds = client::decode_integer<int32_t>(tables.get_row(0)[1]).value_or(0);
  layout.gc_grace_seconds = client::decode_integer<int32_t>(tables.get_row(0)[2]).value_or(0);
  layout.column_types = decode_column_types(columns);
  add_user_types(layout, user_types);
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
                           "column {} of {} is a counter, which migrate cannot copy; use "
                           "COPY TO and COPY FROM of cqlsh instead",
                           column_name, name);
    } else {
      layout.has_static_columns |= kind == "static";
      add_data_column(layout, {.name = column_name,
                               .selector = column_name,
                               .type = type,
                               .is_static = kind == "static"});
    }
  }
  for (auto& [position, column] : key_columns) layout.key_columns.push_back(std::move(column));
  co_return layout;
}

Task<Result<std::vector<DroppedColumn>>> fetch_dropped_columns(client::Session& session,
                                                               std::string name) {
  // Not every version of Cassandra has the column `kind`.
  CO_ASSIGN_OR_RETURN(const ResultSet rows,
                      co_await query_schema(session,
                                            "SELECT * FROM system_schema.dropped_columns WHERE "
                                            "keyspace_name = ? AND table_name = ?",
                                            bind_table_name(name)));
  std::vector<DroppedColumn> columns;
  for (size_t row_index = 0; row_index < rows.get_row_count(); ++row_index) {
    std::map<std::string_view, Value> fields;
    for (size_t index = 0; index < rows.get_columns().size(); ++index) {
      fields.emplace(rows.get_columns()[index].name, rows.get_row(row_index)[index]);
    }
    columns.push_back({format_identifier(fields["column_name"].get_bytes()),
                       std::string(fields["type"].get_bytes()),
                       fields["kind"].get_bytes() == "static",
                       client::decode_integer<int64_t>(fields["dropped_time"]).value_or(0) * 1000});
  }
  co_return columns;
}

Task<Result<>> check_column_agreement(const client::SessionOptions& options,
                                      std::vector<SocketAddress> addresses, std::string name,
                                      const TableLayout& layout) {
  CO_ASSIGN_OR_RETURN(const auto connector, co_await client::Connector::create(options));
  const auto check_node = [&](SocketAddress address) -> Task<Result<>> {
    const auto columns =
        co_await query_node(*connector, address, kColumnQuery, bind_table_name(name));
    if (!columns || decode_column_types(*columns) == layout.column_types) co_return {};
    co_return make_error(
        ErrorCode::conflict,
        "{} and another node disagree on the columns of {}; wait for schema agreement",
        format_socket_address(address), name);
  };
  std::vector<Task<Result<>>> checks;
  std::ranges::transform(addresses, std::back_inserter(checks), std::cref(check_node));
  co_return co_await when_all_succeed(std::move(checks));
}

Result<> check_compatibility(const TableLayout& source, const TableLayout& target) {
  constexpr std::string_view kRemedy = "create the target from DESCRIBE TABLE of the source";
  if (source.key_columns != target.key_columns ||
      source.partition_key_count != target.partition_key_count) {
    return make_error(ErrorCode::invalid_argument,
                      "the primary keys of {} and {} differ in a name, a type or an order; {}",
                      source.name, target.name, kRemedy);
  }
  std::set<std::string> checked_types;
  for (size_t index = 0; index < source.key_columns.size(); ++index) {
    RETURN_IF_ERROR(check_nested_user_types(source.key_columns[index].type,
                                            index < source.partition_key_count, checked_types,
                                            source, target));
  }
  for (const DataColumn& column : source.data_columns) {
    RETURN_IF_ERROR(check_nested_user_types(column.type, /*is_partition_key=*/false, checked_types,
                                            source, target));
    if (std::ranges::count(target.data_columns, column) != 0) continue;
    return make_error(ErrorCode::invalid_argument, "the target {} has no column {} {}{}; {}",
                      target.name, column.selector, column.type, column.is_static ? " STATIC" : "",
                      kRemedy);
  }
  return {};
}

}  // namespace widecore::migrate
