#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "base/result.h"
#include "protocol/request.h"
#include "runtime/clock.h"

namespace widecore::cql {

struct PreparedStatement;

// Makes the client of one connection load the marker types of a statement again after ALTER TYPE.
// A driver encodes an object by the field names that it knows, and drops its other properties. Some
// drivers replace those names after an Unprepared error, and at no other time; one never does.
class MarkerRefresh {
 public:
  // `driver_name` is that of the STARTUP message, and `schema_change_count` is from that time.
  explicit MarkerRefresh(std::string_view driver_name = {}, uint64_t schema_change_count = 0);

  // Errors: unprepared: the client may have earlier marker types.
  //         invalid_argument: `values` may have lost a field that was added or renamed.
  Result<> check_values(const PreparedStatement& statement, std::span<const protocol::Value> values,
                        bool is_batch_entry);
  // Whether the client would encode values for all nodes by the field names of a PREPARE here.
  bool shares_field_names(const PreparedStatement& statement) const;
  void record_prepare(const PreparedStatement& statement);
  // Call when `batch` is answered with Unprepared.
  void record_unprepared_batch(const protocol::BatchRequest& batch);

 private:
  enum class Driver : uint8_t { other, nodejs, scylla_python, cassandra_python };
  struct Progress {
    uint64_t marker_digest = 0;
    uint64_t last_lookup_index = 0;
    uint8_t prepare_count = 0;  // Of those that followed an Unprepared error.
    bool is_prepare_requested = false;
  };

  bool is_tracked(const PreparedStatement& statement) const;
  Result<> check_nodejs_values(const PreparedStatement& statement,
                               std::span<const protocol::Value> values, bool is_batch_entry);
  Result<> check_python_values(const PreparedStatement& statement,
                               std::span<const protocol::Value> values);
  // Whether a batch entry may have been encoded before a change of a table of `statement`.
  bool may_be_outdated(const PreparedStatement& statement,
                       std::span<const protocol::Value> values) const;
  // Evicts the least recently used entry beyond kMaxStatementCount.
  Progress& get_progress(const PreparedStatement& statement);

  Driver driver_ = Driver::other;
  uint64_t initial_change_count_;
  // The entries of the batches that got Unprepared, which the driver may repeat until the deadline.
  std::set<uint64_t> unprepared_entry_hashes_;
  MonotonicTime repetition_deadline_ = MonotonicTime::min();
  // Outdated values that got Unprepared. Their repetition is Invalid, which ends a driver's
  // retries.
  std::set<uint64_t> refreshed_value_hashes_;
  // The batch of the next record_unprepared_batch() has such a value.
  bool is_unprepared_batch_invalid_ = false;
  std::map<std::string, Progress, std::less<>> progress_by_statement_id_;
  uint64_t lookup_count_ = 0;
};

}  // namespace widecore::cql
