#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/migrate/options.h"
#include "cli/migrate/row.h"
#include "cli/migrate/table_layout.h"

namespace widecore::migrate {

// Reads one table of one cluster with the timestamp and TTL of each value.
class TableReader {
 public:
  // The arguments must outlive the reader.
  TableReader(client::Session& session, const TableLayout& layout, ConsistencyLevel consistency,
              const MigrationOptions& options)
      : session_(session), layout_(layout), consistency_(consistency), options_(options) {}

  Task<Result<>> prepare_statements();
  // A failure leaves `cursor` unchanged.
  Task<Result<std::vector<Row>>> read_page(ScanCursor& cursor);
  Task<Result<std::optional<Row>>> read_row(const std::vector<std::string>& key);
  // Returns the key as JSON, or in hexadecimal if the row cannot be read.
  Task<std::string> format_key(const std::vector<std::string>& key);
  const std::vector<CqlType>& get_key_types() const { return key_types_; }
  const CqlType& get_value_type(size_t column_index) const { return value_types_[column_index]; }

 private:
  // The result has no id if the statement is too large for the server's statement cache.
  Task<Result<client::PreparedStatement>> prepare_query(std::string text);
  Task<Result<client::ResultSet>> execute_query(const client::PreparedStatement& statement,
                                                std::span<const client::Value> values,
                                                client::RequestOptions options = {});
  // Whether the server refuses writetime() for a non-frozen column whose timestamps are read.
  Task<bool> check_lacks_cell_metadata();
  Task<Result<>> fetch_types();
  bool has_cell_metadata(const DataColumn& column) const;
  // Omits the static row of the partition `partition_key`, and updates that to the last partition.
  Result<std::vector<Row>> decode_rows(const client::ResultSet& result, MonotonicTime read_time,
                                       std::vector<std::string>& partition_key) const;

  client::Session& session_;
  const TableLayout& layout_;
  const ConsistencyLevel consistency_;
  const MigrationOptions& options_;
  client::PreparedStatement scan_;
  client::PreparedStatement row_query_;
  client::PreparedStatement static_row_query_;
  std::vector<CqlType> key_types_;
  std::vector<CqlType> value_types_;  // By data column.
};

// The result points into `key`.
protocol::ValueList bind_key(const std::vector<std::string>& key);

}  // namespace widecore::migrate
