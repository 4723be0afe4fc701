#pragma once

#include <map>
#include <span>
#include <string>

#include "base/result.h"
#include "protocol/notation.h"

namespace widecore::cql {

struct PreparedStatement;

// Makes the client of one connection load the marker types of a statement again after ALTER TYPE.
// A driver encodes an object by the field names that it knows, and drops its other properties. Some
// drivers replace those names after an Unprepared error, and at no other time; one never does.
class MarkerRefresh {
 public:
  // `driver_name` is that of the STARTUP message.
  explicit MarkerRefresh(std::string_view driver_name = {});

  // Errors: unprepared: the client may have earlier marker types.
  //         invalid_argument: `values` may have lost a field that was added or renamed.
  Result<> check_values(const PreparedStatement& statement,
                        std::span<const protocol::Value> values);
  void record_prepare(const PreparedStatement& statement);

 private:
  enum class Driver : uint8_t { other, nodejs, scylla_python, cassandra_python };
  struct Progress {
    uint64_t marker_digest = 0;
    uint8_t prepare_count = 0;  // Of those that followed an Unprepared error.
    bool is_prepare_requested = false;
  };

  bool is_tracked(const PreparedStatement& statement) const;
  Result<> check_python_values(const PreparedStatement& statement,
                               std::span<const protocol::Value> values);
  Progress& get_progress(const PreparedStatement& statement);

  Driver driver_ = Driver::other;
  std::map<std::string, Progress, std::less<>> progress_by_statement_id_;
};

}  // namespace widecore::cql
