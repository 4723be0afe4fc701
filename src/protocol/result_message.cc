#include "protocol/result_message.h"

#include <algorithm>

namespace widecore::protocol {
namespace {

constexpr int32_t kGlobalTableSpecFlag = 0x01;
constexpr int32_t kHasMorePagesFlag = 0x02;
constexpr int32_t kNoMetadataFlag = 0x04;

constexpr uint16_t kCustomType = 0x00;
constexpr uint16_t kListType = 0x20;
constexpr uint16_t kMapType = 0x21;
constexpr uint16_t kSetType = 0x22;
constexpr uint16_t kUserDefinedType = 0x30;
constexpr uint16_t kTupleType = 0x31;
constexpr int kMaxTypeDepth = 64;

void append_kind(ByteBuffer& output, ResultKind kind) {
  append_int(output, std::to_underlying(kind));
}

void expect_kind(ByteReader& reader, ResultKind kind) {
  if (read_int(reader) != std::to_underlying(kind)) reader.mark_failed();
}

int32_t get_column_flags(const std::vector<ColumnSpec>& columns) {
  const bool has_one_table =
      !columns.empty() && std::ranges::all_of(columns, [&](const ColumnSpec& column) {
        return column.keyspace == columns[0].keyspace && column.table == columns[0].table;
      });
  return has_one_table ? kGlobalTableSpecFlag : 0;
}

void append_columns(ByteBuffer& output, const std::vector<ColumnSpec>& columns, int32_t flags) {
  for (const ColumnSpec& column : columns) {
    if (&column == columns.data() || !(flags & kGlobalTableSpecFlag)) {
      append_string(output, column.keyspace);
      append_string(output, column.table);
    }
    append_string(output, column.name);
    output.append(column.type);
  }
}

// The part of an [option] that precedes its arguments.
struct TypeHeader {
  uint16_t id = 0;
  std::string_view name;
  size_t argument_count = 0;
};

TypeHeader read_type_header(ByteReader& reader) {
  TypeHeader header{read_short(reader)};
  if (header.id == kCustomType) {
    header.name = read_string(reader);
  } else if (header.id == kListType || header.id == kSetType) {
    header.argument_count = 1;
  } else if (header.id == kMapType) {
    header.argument_count = 2;
  } else if (header.id == kTupleType) {
    header.argument_count = read_short(reader);
  } else if (header.id == kUserDefinedType) {
    read_string(reader);
    header.name = read_string(reader);
    header.argument_count = read_short(reader);
  }
  return header;
}

void skip_type(ByteReader& reader, int depth) {
  if (depth > kMaxTypeDepth) return reader.mark_failed();
  const TypeHeader header = read_type_header(reader);
  for (size_t index = 0; index < header.argument_count && !reader.has_failed(); ++index) {
    if (header.id == kUserDefinedType) read_string(reader);
    skip_type(reader, depth + 1);
  }
}

CqlType read_type(ByteReader& reader) {
  const TypeHeader header = read_type_header(reader);
  if (header.id == kCustomType) return {TypeKind::blob};
  CqlType type{static_cast<TypeKind>(header.id)};
  for (size_t index = 0; index < header.argument_count; ++index) {
    if (header.id == kUserDefinedType) type.field_names.emplace_back(read_string(reader));
    type.parameters.push_back(read_type(reader));
  }
  return type;
}

bool read_type_extension(ByteReader& old_reader, ByteReader& new_reader) {
  const TypeHeader old_type = read_type_header(old_reader);
  const TypeHeader new_type = read_type_header(new_reader);
  const bool has_fields = old_type.id == kUserDefinedType;
  if (old_type.id != new_type.id || old_type.name != new_type.name ||
      (has_fields ? old_type.argument_count > new_type.argument_count
                  : old_type.argument_count != new_type.argument_count)) {
    return false;
  }
  // These omit the fields whose name is unchanged.
  std::vector<std::string_view> old_names;
  std::vector<std::string_view> new_names;
  for (size_t index = 0; index < new_type.argument_count; ++index) {
    if (has_fields) {
      const std::string_view new_name = read_string(new_reader);
      if (index >= old_type.argument_count) {
        new_names.push_back(new_name);
      } else if (const std::string_view old_name = read_string(old_reader); old_name != new_name) {
        old_names.push_back(old_name);
        new_names.push_back(new_name);
      }
    }
    if (index >= old_type.argument_count) {
      skip_type(new_reader, 0);
      continue;
    }
    if (!read_type_extension(old_reader, new_reader)) return false;
  }
  return std::ranges::find_first_of(old_names, new_names) == old_names.end();
}

std::vector<ColumnSpec> read_columns(ByteReader& reader, int32_t flags, uint32_t column_count) {
  std::vector<ColumnSpec> columns;
  if (flags & kNoMetadataFlag) return columns;
  ColumnSpec column;
  const auto read_table = [&] {
    column.keyspace = read_string(reader);
    column.table = read_string(reader);
  };
  if (flags & kGlobalTableSpecFlag) read_table();
  while (columns.size() < column_count && !reader.has_failed()) {
    if (!(flags & kGlobalTableSpecFlag)) read_table();
    column.name = read_string(reader);
    const Bytes suffix = reader.get_remaining();
    skip_type(reader, 0);
    column.type = suffix.substr(0, suffix.size() - reader.get_remaining().size());
    columns.push_back(column);
  }
  return columns;
}

}  // namespace

bool is_type_extension(Bytes old_type, Bytes new_type) {
  ByteReader old_reader(old_type);
  ByteReader new_reader(new_type);
  return read_type_extension(old_reader, new_reader);
}

CqlType decode_type(Bytes option) {
  ByteReader reader(option);
  return read_type(reader);
}

void append_void_result(ByteBuffer& output) { append_kind(output, ResultKind::none); }

void append_set_keyspace_result(ByteBuffer& output, std::string_view keyspace) {
  append_kind(output, ResultKind::set_keyspace);
  append_string(output, keyspace);
}

void append_schema_change_result(ByteBuffer& output, const SchemaEvent& change) {
  append_kind(output, ResultKind::schema_change);
  append_schema_change(output, change);
}

RowsMetadata::RowsMetadata(const std::vector<ColumnSpec>& columns)
    : flags_(get_column_flags(columns)), column_count_(columns.size()) {
  ByteBuffer encoded;
  append_columns(encoded, columns, flags_);
  encoded_columns_ = encoded.view();
}

void RowsMetadata::append_rows_prefix(ByteBuffer& output, bool skip_metadata,
                                      Bytes paging_state) const {
  append_kind(output, ResultKind::rows);
  append_int(output, (skip_metadata ? kNoMetadataFlag : flags_) |
                         (paging_state.empty() ? 0 : kHasMorePagesFlag));
  append_int(output, column_count_);
  if (!paging_state.empty()) append_value(output, paging_state);
  if (!skip_metadata) output.append(encoded_columns_);
}

void append_prepared_result(ByteBuffer& output, const PreparedResult& result) {
  append_kind(output, ResultKind::prepared);
  append_string(output, result.statement_id);

  const int32_t bind_flags = get_column_flags(result.bind_columns);
  append_int(output, bind_flags);
  append_int(output, result.bind_columns.size());
  append_int(output, result.partition_key_indexes.size());
  for (const uint16_t index : result.partition_key_indexes) append_short(output, index);
  append_columns(output, result.bind_columns, bind_flags);

  const int32_t result_flags =
      result.result_columns.empty() ? kNoMetadataFlag : get_column_flags(result.result_columns);
  append_int(output, result_flags);
  append_int(output, result.result_columns.size());
  append_columns(output, result.result_columns, result_flags);
}

Result<ResultKind> decode_result_kind(Bytes body) {
  ByteReader reader(body);
  const auto kind = static_cast<ResultKind>(read_int(reader));
  if (kind < ResultKind::none || kind > ResultKind::schema_change) {
    return make_malformed_message_error("RESULT");
  }
  return kind;
}

Result<RowsResult> decode_rows_result(Bytes body) {
  ByteReader reader(body);
  expect_kind(reader, ResultKind::rows);
  RowsResult rows;
  const int32_t flags = read_int(reader);
  rows.column_count = read_int(reader);
  if (flags & kHasMorePagesFlag) rows.paging_state = read_value(reader).get_bytes();
  rows.columns = read_columns(reader, flags, rows.column_count);
  rows.row_count = read_int(reader);
  rows.values = reader.get_remaining();
  const uint64_t value_count = uint64_t{rows.row_count} * rows.column_count;
  if (reader.has_failed() || value_count > rows.values.size() / sizeof(int32_t)) {
    return make_malformed_message_error("Rows");
  }
  return rows;
}

Result<PreparedResult> decode_prepared_result(Bytes body) {
  ByteReader reader(body);
  expect_kind(reader, ResultKind::prepared);
  PreparedResult result;
  result.statement_id = read_string(reader);
  const int32_t bind_flags = read_int(reader);
  const uint32_t bind_count = read_int(reader);
  for (uint32_t count = read_int(reader); count > 0 && !reader.has_failed(); --count) {
    result.partition_key_indexes.push_back(read_short(reader));
    if (result.partition_key_indexes.back() >= bind_count) reader.mark_failed();
  }
  result.bind_columns = read_columns(reader, bind_flags, bind_count);
  const int32_t result_flags = read_int(reader);
  result.result_columns = read_columns(reader, result_flags, read_int(reader));
  if (reader.has_failed()) return make_malformed_message_error("Prepared");
  return result;
}

Result<SchemaEvent> decode_schema_change_result(Bytes body) {
  ByteReader reader(body);
  expect_kind(reader, ResultKind::schema_change);
  SchemaEvent change = read_schema_change(reader);
  if (reader.has_failed()) return make_malformed_message_error("Schema_change");
  return change;
}

}  // namespace widecore::protocol
