#pragma once

#include <memory>
#include <vector>

#include "cql/plan/statement_plan.h"
#include "model/placement.h"

namespace widecore::cql {

// A plan with the placement of its tables at one metadata epoch. A request holds it to its end.
struct PreparedStatement {
  std::shared_ptr<const StatementPlan> plan;
  // One for each of `plan->tables`; null for a system table.
  std::vector<std::shared_ptr<const ReplicaMap>> replica_maps;
  uint64_t metadata_epoch = 0;
};

using StatementPointer = std::shared_ptr<const PreparedStatement>;

}  // namespace widecore::cql
