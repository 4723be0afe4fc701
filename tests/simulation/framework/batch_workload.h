#pragma once

#include <set>
#include <vector>

#include "client/session.h"
#include "simulation/framework/settings.h"

namespace widecore::simulation {

// Sends logged batches, and checks that each is applied completely or not at all. A batch inserts
// its number into several partitions of a table of its own, so no later write can hide a lost part.
// Ownership: core 0 of the client machine.
class BatchWorkload {
 public:
  static std::string get_schema_statement();

  // Returns the error of the request.
  Task<Result<>> run_batch(client::Session& session, client::RequestOptions options);
  // Reads the table at ALL. Errors: those of the request, and those of check_rows().
  Task<Result<>> check_table(client::Session& session) const;

 private:
  enum class Outcome : uint8_t { unknown, acknowledged, rejected };
  struct Batch {
    std::set<int32_t> partitions;
    Outcome outcome = Outcome::unknown;
  };

  // Errors: internal: a batch is partly applied, is acknowledged and missing, or was rejected and
  // is applied. The first may resolve, because the batch log is replayed periodically.
  Result<> check_rows(const std::vector<std::set<int32_t>>& partitions_by_batch) const;

  std::vector<Batch> batches_;
};

}  // namespace widecore::simulation
