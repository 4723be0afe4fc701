#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/encoding.h"
#include "protocol/result_message.h"

namespace widecore::client {

using protocol::Value;

// The CQL wire form of an integer or timestamp. It must outlive the Value made from it.
template <std::integral T>
class IntegerValue {
 public:
  explicit IntegerValue(T number) { store_big_endian(bytes_, number); }
  operator Value() const { return Bytes(bytes_, sizeof(T)); }

 private:
  char bytes_[sizeof(T)];
};

// Returns nothing if `value` is null or has another size.
template <std::integral T>
std::optional<T> decode_integer(Value value) {
  if (value.get_bytes().size() != sizeof(T)) return std::nullopt;
  return load_big_endian<T>(value.get_bytes().data());
}

// Returns the elements of a list or set, or the alternating keys and values of a map.
std::vector<Bytes> decode_collection(Value value);

// One page of a result, with values in CQL wire form. It has no rows unless the statement is a
// query.
class ResultSet {
 public:
  // Takes the body of a RESULT message. Errors: protocol_error.
  static Result<ResultSet> decode(ByteBuffer message, std::vector<std::string> warnings = {});

  // Gives the rows exactly the `expected` columns, if the message describes other ones.
  // Errors: unprepared: one of them is absent or has an incompatible type.
  Result<> project_columns(std::span<const protocol::ColumnSpec> expected);

  protocol::ResultKind get_kind() const { return kind_; }
  size_t get_row_count() const { return rows_.row_count; }
  // May be empty for a prepared statement, which has them in PreparedStatement::get_metadata().
  std::span<const protocol::ColumnSpec> get_columns() const { return rows_.columns; }
  std::span<const Value> get_row(size_t index) const {
    return std::span(values_).subspan(index * rows_.column_count, rows_.column_count);
  }
  // Empty on the last page. Otherwise pass it as RequestOptions::paging_state.
  Bytes get_paging_state() const { return rows_.paging_state; }
  // Among them are the partitions that ALLOW PARTIAL RESULTS has omitted.
  std::span<const std::string> get_warnings() const { return warnings_; }

 private:
  ByteBuffer message_;
  std::vector<std::string> warnings_;
  protocol::ResultKind kind_ = protocol::ResultKind::none;
  protocol::RowsResult rows_;
  std::vector<Value> values_;
};

}  // namespace widecore::client
