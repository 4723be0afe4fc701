#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/assert.h"
#include "model/cql_value.h"
#include "model/schema.h"

namespace widecore::cql {

// One value in wire form, or null, for each column in TableSchema::columns. Collections are whole
// values, frozen or not.
using SystemRow = std::vector<std::optional<std::string>>;

// Collects the rows of one system table, whose columns it addresses by name.
class SystemRowWriter {
 public:
  explicit SystemRowWriter(const TableSchema& table) : table_(table) {}

  // Starts a row of nulls, which the other functions fill.
  void add_row() { rows_.emplace_back(table_.columns.size()); }

  void set_value(std::string_view column_name, Bytes value) {
    const ColumnSchema* column = table_.find_column(column_name);
    WIDECORE_ASSERT(column != nullptr, "{} has no column {}", table_.name, column_name);
    rows_.back()[column - table_.columns.data()] = value;
  }
  template <std::integral T>
  void set_integer(std::string_view column_name, T value) {
    char bytes[sizeof(T)];
    store_big_endian(bytes, value);
    set_value(column_name, {bytes, sizeof(T)});
  }
  // The elements of a set must be sorted.
  void set_elements(std::string_view column_name, const std::vector<std::string>& elements) {
    ByteBuffer value;
    append_big_endian<int32_t>(value, elements.size());
    for (const std::string& element : elements) append_element(value, element);
    set_value(column_name, value);
  }
  void set_map(std::string_view column_name, const NameMap<std::string>& entries) {
    ByteBuffer value;
    append_big_endian<int32_t>(value, entries.size());
    for (const auto& [key, mapped_value] : entries) {
      append_element(value, key);
      append_element(value, mapped_value);
    }
    set_value(column_name, value);
  }

  std::vector<SystemRow> release_rows() { return std::move(rows_); }

 private:
  const TableSchema& table_;
  std::vector<SystemRow> rows_;
};

}  // namespace widecore::cql
