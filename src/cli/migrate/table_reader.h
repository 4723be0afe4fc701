#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/migrate/options.h"
#include "cli/migrate/row.h"
#include "cli/migrate/table_layout.h"
#include "runtime/synchronization.h"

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
  // Returns the key as JSON, with invalid values in hexadecimal.
  std::string format_key(const std::vector<std::string>& key,
                         std::optional<size_t> null_key_index = std::nullopt) const;
  std::string format_key(const Row& row) const { return format_key(row.key, row.null_key_index); }
  const std::vector<CqlType>& get_key_types() const { return key_types_; }
  const CqlType& get_value_type(size_t column_index) const { return value_types_[column_index]; }

 private:
  // The data columns with the indexes [start_index, end_index), which one query selects.
  struct ColumnGroup {
    size_t start_index = 0;
    size_t end_index = 0;
    client::PreparedStatement row_query;
    client::PreparedStatement static_row_query;
  };

  void create_column_groups();
  // Returns a query up to its WHERE.
  std::string format_select(const ColumnGroup& group) const;
  // The result has no id if the statement is too large for the server's statement cache.
  Task<Result<client::PreparedStatement>> prepare_query(std::string text);
  Task<Result<client::ResultSet>> execute_query(const client::PreparedStatement& statement,
                                                std::span<const client::Value> values,
                                                client::RequestOptions options = {});
  // Whether the server refuses writetime() for a non-frozen column whose timestamps are read.
  Task<bool> check_lacks_cell_metadata();
  // `scan` selects `group`.
  Task<Result<>> fetch_types(const ColumnGroup& group, const client::PreparedStatement& scan);
  bool has_cell_metadata(const DataColumn& column) const;
  // Omits the static row of the partition `partition_key`, and updates that to the last partition.
  // A static row may have no values.
  Result<std::vector<Row>> decode_rows(const ColumnGroup& group, const client::ResultSet& result,
                                       MonotonicTime read_time,
                                       std::vector<std::string>& partition_key) const;
  Task<Result<std::optional<Row>>> read_group(const ColumnGroup& group,
                                              const std::vector<std::string>& key);
  // Adds the values of all groups but the first.
  Task<Result<>> complete_row(Row& row);
  bool is_empty_static_row(const Row& row) const;

  client::Session& session_;
  const TableLayout& layout_;
  const ConsistencyLevel consistency_;
  const MigrationOptions& options_;
  client::PreparedStatement scan_;  // Of the first group.
  std::vector<ColumnGroup> groups_;
  Semaphore completion_permits_{128};
  std::vector<CqlType> key_types_;
  std::vector<CqlType> value_types_;  // By data column.
};

// The result points into `key`.
protocol::ValueList bind_key(const std::vector<std::string>& key);

}  // namespace widecore::migrate
