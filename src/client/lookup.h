#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/session.h"

// Reads many partitions of several tables within one deadline, with a result or an error for each.
// It needs widecore 0.4.0 on all nodes.
namespace widecore::client {

// SELECT <selectors> FROM <table> WHERE <key_column> = ? <clauses>
struct LookupQuery {
  std::string selectors;
  std::string table;       // With its keyspace.
  std::string key_column;  // The whole partition key.
  // Further relations, GROUP BY and PER PARTITION LIMIT, such as "AND time > ?". GROUP BY must
  // start with `key_column`.
  std::string clauses{};
};

// Immutable, so all sessions of a cluster may share it.
struct PreparedLookup {
  PreparedStatement single_key;
  PreparedStatement key_list;
};

struct Lookup {
  const PreparedLookup* statement = nullptr;
  std::span<const Value> keys;      // They may repeat. None may be null.
  std::span<const Value> values{};  // For the markers of LookupQuery::clauses.
};

// All selected rows of one partition. There are none if it does not exist.
class PartitionRows {
 public:
  PartitionRows() = default;
  PartitionRows(std::shared_ptr<const ResultSet> rows, size_t first_row, size_t row_count)
      : rows_(std::move(rows)), first_row_(first_row), row_count_(row_count) {}

  size_t get_row_count() const { return row_count_; }
  // The values of LookupQuery::selectors.
  std::span<const Value> get_row(size_t index) const {
    return rows_->get_row(first_row_ + index).subspan(1);
  }

 private:
  std::shared_ptr<const ResultSet> rows_;
  size_t first_row_ = 0;
  size_t row_count_ = 0;
};

// In the order of Lookup::keys. The errors are those of Session.
using LookupResult = std::vector<Result<PartitionRows>>;

// Errors: those of Session::prepare_statement(). invalid_argument: `query.key_column` is not the
// whole partition key, or has a type in which one value has several encodings.
Task<Result<PreparedLookup>> prepare_lookup(Session& session, LookupQuery query);

// Sends one request for each lookup, all at once, and ends within `options.timeout`. Returns the
// results in the order of `lookups`. Nothing is paged. The arguments must outlive the task.
Task<std::vector<LookupResult>> execute_lookups(Session& session, std::span<const Lookup> lookups,
                                                RequestOptions options);

}  // namespace widecore::client
