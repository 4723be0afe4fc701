#include "cli/migrate/table_reader.h"

#include <algorithm>
#include <map>

#include "cql/value/json.h"
#include "model/cql_value.h"

namespace widecore::migrate {
namespace {

using client::decode_collection;
using client::decode_integer;
using client::ResultSet;
using client::Value;
using Kind = DataColumn::Kind;

constexpr Duration kReadTimeout = 30s;
// widecore limits the selectors of a query, of which a column needs three, and their terms. The
// cost of a field is the size of its user type, which 0.4.0 copies into each selector.
constexpr size_t kMaxGroupCost = 5000;
constexpr size_t kMinColumnCost = 5;

// `timestamps` and `ttls` are lists with an entry for each element of `collection`. A list becomes
// one value with the greatest of each.
Result<> append_elements(const DataColumn& column, size_t column_index, Value collection,
                         Value timestamps, Value ttls, std::vector<TimedValue>& values) {
  const std::vector<Bytes> parts = decode_collection(collection);
  const std::vector<Bytes> timestamp_list = decode_collection(timestamps);
  const std::vector<Bytes> ttl_list = decode_collection(ttls);
  const size_t part_count = column.kind == Kind::map ? 2 : 1;
  if (timestamp_list.size() * part_count != parts.size() ||
      ttl_list.size() != timestamp_list.size()) {
    return make_error(ErrorCode::protocol_error,
                      "column {} has {} elements, but {} timestamps and {} TTLs; use "
                      "--collection-timestamp",
                      column.selector, parts.size() / part_count, timestamp_list.size(),
                      ttl_list.size());
  }
  for (size_t index = 0; index < timestamp_list.size(); ++index) {
    const int64_t timestamp = decode_integer<int64_t>(timestamp_list[index]).value_or(0);
    const int32_t ttl = decode_integer<int32_t>(ttl_list[index]).value_or(0);
    if (column.kind != Kind::list) {
      ByteBuffer element;
      protocol::append_int(element, 1);
      for (size_t part = 0; part < part_count; ++part) {
        protocol::append_value(element, parts[index * part_count + part]);
      }
      values.push_back({column_index, std::string(element.view()), timestamp, ttl});
      continue;
    }
    if (index == 0) {
      values.push_back({column_index, std::string(collection.get_bytes()), timestamp, ttl});
    }
    TimedValue& list = values.back();
    list.element_times.push_back({timestamp, ttl});
    list.timestamp = std::max(list.timestamp, timestamp);
    list.ttl = list.ttl == 0 || ttl == 0 ? 0 : std::max(list.ttl, ttl);
  }
  return {};
}

bool is_invalid(const Result<client::PreparedStatement>& statement) {
  return !statement && (statement.error().code == ErrorCode::invalid_argument ||
                        statement.error().code == ErrorCode::syntax_error);
}

}  // namespace

protocol::ValueList bind_key(const std::vector<std::string>& key) {
  protocol::ValueList values;
  for (const std::string& component : key) values.emplace_back(component);
  return values;
}

bool TableReader::has_cell_metadata(const DataColumn& column) const {
  return column.kind == Kind::atomic || !options_.collection_timestamp;
}

Task<Result<client::PreparedStatement>> TableReader::prepare_query(std::string text) {
  auto statement = co_await session_.prepare_statement(text);
  if (is_invalid(statement) && statement.error().message.contains("the prepared statement needs")) {
    co_return client::PreparedStatement(std::move(text), {});
  }
  co_return statement;
}

Task<Result<ResultSet>> TableReader::execute_query(const client::PreparedStatement& statement,
                                                   std::span<const Value> values,
                                                   client::RequestOptions options) {
  options.consistency = consistency_;
  options.timeout = kReadTimeout;
  options.is_idempotent = true;
  if (statement.get_metadata().statement_id.empty()) {
    return session_.execute_query(statement.get_text(), values, options);
  }
  return session_.execute_prepared(statement, values, options);
}

Task<bool> TableReader::check_lacks_cell_metadata() {
  for (const DataColumn& column : layout_.data_columns) {
    if (column.kind == Kind::atomic || !has_cell_metadata(column)) continue;
    const auto statement = co_await session_.prepare_statement(
        fmt::format("SELECT writetime({}) FROM {}", column.selector, layout_.name));
    if (is_invalid(statement)) co_return true;
  }
  co_return false;
}

Task<Result<>> TableReader::fetch_types(const ColumnGroup& group,
                                        const client::PreparedStatement& scan) {
  std::vector<protocol::ColumnSpec> columns = scan.get_metadata().result_columns;
  if (columns.empty()) {
    const client::IntegerValue bound(kMaxToken);
    const Value empty_range[] = {bound, bound};
    CO_ASSIGN_OR_RETURN(const ResultSet result, co_await execute_query(scan, empty_range));
    columns.assign(result.get_columns().begin(), result.get_columns().end());
  }
  size_t index = 1;
  key_types_.clear();
  for (; index <= layout_.key_columns.size() && index < columns.size(); ++index) {
    key_types_.push_back(protocol::decode_type(columns[index].type));
  }
  for (size_t column_index = group.start_index; column_index < group.end_index; ++column_index) {
    if (index < columns.size()) value_types_.push_back(protocol::decode_type(columns[index].type));
    index += has_cell_metadata(layout_.data_columns[column_index]) ? 3 : 1;
  }
  if (index != columns.size() || key_types_.size() != layout_.key_columns.size()) {
    co_return protocol::make_malformed_message_error("Rows");
  }
  if (protocol::decode_type(columns[0].type).kind != TypeKind::bigint) {
    co_return make_error(ErrorCode::invalid_argument, "only Murmur3Partitioner is supported");
  }
  co_return {};
}

void TableReader::create_column_groups() {
  std::map<std::string_view, size_t> field_counts;
  for (const DataColumn& column : layout_.data_columns) ++field_counts[column.name];
  groups_.emplace_back();
  size_t group_cost = 0;
  for (size_t index = 0; index < layout_.data_columns.size(); ++index) {
    const size_t cost = std::max(kMinColumnCost, field_counts[layout_.data_columns[index].name]);
    if (group_cost != 0 && group_cost + cost > kMaxGroupCost) {
      groups_.push_back({.start_index = index});
      group_cost = 0;
    }
    group_cost += cost;
    groups_.back().end_index = index + 1;
  }
}

std::string TableReader::format_select(const ColumnGroup& group) const {
  std::string query =
      fmt::format("SELECT token({}), {}", layout_.join_key_names(layout_.partition_key_count),
                  layout_.join_key_names(layout_.key_columns.size()));
  for (size_t index = group.start_index; index < group.end_index; ++index) {
    const DataColumn& column = layout_.data_columns[index];
    query += ", " + column.selector;
    if (has_cell_metadata(column))
      query += fmt::format(", writetime({0}), ttl({0})", column.selector);
  }
  return query + fmt::format(" FROM {} WHERE ", layout_.name);
}

Task<Result<>> TableReader::prepare_statements() {
  create_column_groups();
  for (ColumnGroup& group : groups_) {
    const std::string query = format_select(group);
    auto scan =
        co_await prepare_query(fmt::format("{0}token({1}) > ? AND token({1}) <= ?", query,
                                           layout_.join_key_names(layout_.partition_key_count)));
    if (is_invalid(scan) && co_await check_lacks_cell_metadata()) {
      scan.error().message +=
          "; a server older than Cassandra 5 cannot return the timestamps and TTLs of non-frozen "
          "collections and user types: use --collection-timestamp (docs/internals/migration.md)";
    }
    if (!scan) co_return std::unexpected(scan.error());
    CO_RETURN_IF_ERROR(co_await fetch_types(group, *scan));
    if (group.start_index == 0) scan_ = std::move(*scan);
    CO_ASSIGN_OR_RETURN(
        group.row_query,
        co_await prepare_query(query + layout_.format_key_condition(layout_.key_columns.size())));
    CO_ASSIGN_OR_RETURN(
        group.static_row_query,
        co_await prepare_query(query + layout_.format_key_condition(layout_.partition_key_count) +
                               " LIMIT 1"));
  }
  co_return {};
}

Result<std::vector<Row>> TableReader::decode_rows(const ColumnGroup& group, const ResultSet& result,
                                                  MonotonicTime read_time,
                                                  std::vector<std::string>& partition_key) const {
  std::vector<Row> rows;
  for (size_t row_index = 0; row_index < result.get_row_count(); ++row_index) {
    const Value* field = result.get_row(row_index).data();
    Row row{.token = decode_integer<Token>(*field++).value_or(0), .read_time = read_time};
    Row static_row = row;
    size_t null_count = 0;
    for (size_t index = 0; index < layout_.key_columns.size(); ++index, ++field) {
      if (index < layout_.partition_key_count) static_row.key.emplace_back(field->get_bytes());
      row.key.emplace_back(field->get_bytes());
      if (field->is_null() && null_count++ == 0) row.null_key_index = index;
    }
    const bool starts_partition = static_row.key != partition_key;
    if (starts_partition) partition_key = static_row.key;
    for (size_t index = group.start_index; index < group.end_index; ++index) {
      const DataColumn& column = layout_.data_columns[index];
      const Value* const fields = std::exchange(field, field + (has_cell_metadata(column) ? 3 : 1));
      if (fields[0].is_null() || (column.is_static && !starts_partition)) continue;
      std::vector<TimedValue>& values = (column.is_static ? static_row : row).values;
      if (!has_cell_metadata(column)) {
        values.push_back(
            {index, std::string(fields[0].get_bytes()), *options_.collection_timestamp});
      } else if (column.kind != Kind::atomic && column.kind != Kind::field) {
        RETURN_IF_ERROR(append_elements(column, index, fields[0], fields[1], fields[2], values));
      } else if (const auto timestamp = decode_integer<int64_t>(fields[1])) {
        values.push_back({index, std::string(fields[0].get_bytes()), *timestamp,
                          decode_integer<int32_t>(fields[2]).value_or(0)});
      } else {
        return make_error(ErrorCode::protocol_error, "a value of column {} has no timestamp",
                          column.selector);
      }
    }
    if (starts_partition && layout_.has_static_columns) rows.push_back(std::move(static_row));
    // A partition with only static values has null clustering columns.
    const bool is_static_only = layout_.has_static_columns && row.values.empty() &&
                                null_count == row.key.size() - layout_.partition_key_count;
    if (!is_static_only) rows.push_back(std::move(row));
  }
  return rows;
}

Task<Result<std::vector<Row>>> TableReader::read_page(ScanCursor& cursor) {
  const client::IntegerValue first_bound(cursor.first_bound);
  const client::IntegerValue last_bound(cursor.last_token);
  const Value bounds[] = {first_bound, last_bound};
  const MonotonicTime read_time = get_monotonic_time();
  Result<ResultSet> page = co_await execute_query(
      scan_, bounds, {.page_size = options_.page_size, .paging_state = cursor.paging_state});
  if (!page && page.error().code == ErrorCode::protocol_error) {
    page.error().message += "; if the page is too large, lower --page-size";
  }
  CO_ASSIGN_OR_RETURN(const ResultSet result, std::move(page));
  std::vector<std::string> partition_key = cursor.partition_key;
  CO_ASSIGN_OR_RETURN(std::vector<Row> rows,
                      decode_rows(groups_[0], result, read_time, partition_key));
  if (groups_.size() > 1) {
    std::vector<Task<Result<>>> completions;
    completions.reserve(rows.size());
    for (Row& row : rows) completions.push_back(complete_row(row));
    CO_RETURN_IF_ERROR(co_await when_all_succeed(std::move(completions)));
  }
  std::erase_if(rows, std::bind_front(&TableReader::is_empty_static_row, this));
  cursor.partition_key = std::move(partition_key);
  cursor.advance_past_page(rows, result.get_paging_state());
  co_return rows;
}

bool TableReader::is_empty_static_row(const Row& row) const {
  return row.values.empty() && row.key.size() < layout_.key_columns.size();
}

Task<Result<>> TableReader::complete_row(Row& row) {
  if (row.null_key_index) co_return {};
  const Semaphore::Permit permit = co_await completion_permits_.acquire();
  for (const ColumnGroup& group : std::span(groups_).subspan(1)) {
    CO_ASSIGN_OR_RETURN(std::optional<Row> part, co_await read_group(group, row.key));
    if (!part) continue;
    const auto delay_seconds = static_cast<int32_t>((part->read_time - row.read_time) / 1s);
    for (TimedValue& value : part->values) {
      if (value.ttl != 0) value.ttl += delay_seconds;
      for (ElementTime& time : value.element_times) time.ttl += time.ttl != 0 ? delay_seconds : 0;
      row.values.push_back(std::move(value));
    }
  }
  co_return {};
}

Task<Result<std::optional<Row>>> TableReader::read_row(const std::vector<std::string>& key) {
  CO_ASSIGN_OR_RETURN(std::optional<Row> row, co_await read_group(groups_[0], key));
  if (row && groups_.size() > 1) CO_RETURN_IF_ERROR(co_await complete_row(*row));
  if (row && is_empty_static_row(*row)) row.reset();
  co_return row;
}

Task<Result<std::optional<Row>>> TableReader::read_group(const ColumnGroup& group,
                                                         const std::vector<std::string>& key) {
  const protocol::ValueList values = bind_key(key);
  const MonotonicTime read_time = get_monotonic_time();
  CO_ASSIGN_OR_RETURN(
      const ResultSet result,
      co_await execute_query(
          key.size() == layout_.key_columns.size() ? group.row_query : group.static_row_query,
          values));
  std::vector<std::string> partition_key;
  CO_ASSIGN_OR_RETURN(std::vector<Row> rows, decode_rows(group, result, read_time, partition_key));
  for (Row& row : rows) {
    if (row.key.size() == key.size()) co_return std::optional(std::move(row));
  }
  co_return std::optional<Row>();
}

std::string TableReader::format_key(const std::vector<std::string>& key,
                                    std::optional<size_t> null_key_index) const {
  std::string text;
  for (size_t index = 0; index < key.size(); ++index) {
    text += fmt::format("{}{:?}: ", index == 0 ? "" : ", ", layout_.key_columns[index].name);
    if (index == null_key_index) return '{' + text + "null}";
    ByteBuffer json;
    const bool is_valid = validate_value(key_types_[index], key[index]) &&
                          cql::convert_to_json(json, key_types_[index], key[index]);
    text += is_valid ? std::string(json.view()) : "0x" + format_hex(key[index]);
  }
  return '{' + text + '}';
}

}  // namespace widecore::migrate
