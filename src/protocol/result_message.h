#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "model/cql_type.h"
#include "protocol/event.h"
#include "protocol/notation.h"

// The body of a RESULT frame. The append functions write a body without a frame header.
namespace widecore::protocol {

enum class ResultKind : int32_t {
  none = 1,
  rows = 2,
  set_keyspace = 3,
  prepared = 4,
  schema_change = 5,
};

struct ColumnSpec {
  std::string keyspace;
  std::string table;
  std::string name;
  std::string type;  // The encoded [option].
  bool operator==(const ColumnSpec&) const = default;
};

// Whether two valid [option]s differ only in the names of fields of user types, and in fields that
// `new_type` appends to them. No name may have moved to another field.
bool is_type_extension(Bytes old_type, Bytes new_type);
// Returns the structure of a valid [option], without names. A custom type becomes a blob.
CqlType decode_type(Bytes option);

void append_void_result(ByteBuffer& output);
void append_set_keyspace_result(ByteBuffer& output, std::string_view keyspace);
void append_schema_change_result(ByteBuffer& output, const SchemaEvent& change);

// The metadata of a Rows result. It is encoded once, so that a prepared statement can keep it.
class RowsMetadata {
 public:
  RowsMetadata() = default;
  explicit RowsMetadata(const std::vector<ColumnSpec>& columns);

  // Appends the part of a Rows body that precedes the row count. The caller then appends the row
  // count (append_int) and each row's values (append_value). An empty `paging_state` means that
  // this is the last page.
  void append_rows_prefix(ByteBuffer& output, bool skip_metadata, Bytes paging_state = {}) const;

 private:
  int32_t flags_ = 0;
  int32_t column_count_ = 0;
  std::string encoded_columns_;
};

struct PreparedResult {
  std::string statement_id;
  std::vector<ColumnSpec> bind_columns;
  std::vector<uint16_t> partition_key_indexes;  // Indexes of `bind_columns`, in key order.
  std::vector<ColumnSpec> result_columns;       // Empty unless the statement returns rows.
  bool operator==(const PreparedResult&) const = default;
};

void append_prepared_result(ByteBuffer& output, const PreparedResult& result);

// A decoded Rows body. Its views point into the body.
struct RowsResult {
  std::vector<ColumnSpec> columns;  // Empty if the server skipped the metadata.
  uint32_t column_count = 0;
  uint32_t row_count = 0;
  Bytes paging_state;  // Empty on the last page.
  // row_count * column_count values in row order: read them with read_value and a ByteReader,
  // which detects truncation.
  Bytes values;
};

// Each takes a whole RESULT body, and fails with protocol_error if that is malformed or of another
// kind.
Result<ResultKind> decode_result_kind(Bytes body);
Result<RowsResult> decode_rows_result(Bytes body);
Result<PreparedResult> decode_prepared_result(Bytes body);
Result<SchemaEvent> decode_schema_change_result(Bytes body);

}  // namespace widecore::protocol
