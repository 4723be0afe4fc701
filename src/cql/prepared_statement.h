#pragma once

#include <memory>
#include <vector>

#include "cql/plan/statement_plan.h"
#include "cql/session.h"
#include "model/placement.h"

namespace widecore::cql {

// A plan with the placement of its tables at one metadata epoch. A request holds it to its end.
struct PreparedStatement {
  std::shared_ptr<const StatementPlan> plan;
  // One for each of `plan->tables`; null for a system table.
  std::vector<std::shared_ptr<const ReplicaMap>> replica_maps;
  MetadataEpoch metadata_epoch;
  std::string id;       // Empty unless a client has prepared the statement.
  std::string summary;  // See summarize_statement(). It is set together with `id`.
  StatementIdKind id_kind = StatementIdKind::stable;
  // Set only if the statement may be compiled again after a schema change, without the client.
  std::string text;
  std::string session_keyspace;
  // Whether all clients that have `id` have the current result columns.
  bool can_skip_metadata = false;
  // Identifies the marker types. It is 0 if all clients that have `id` have the current ones.
  uint64_t marker_digest = 0;
  // The marker types, with an earlier name for each renamed field. Empty if none was renamed.
  std::vector<CqlType> earlier_marker_types{};
};

using StatementPointer = std::shared_ptr<const PreparedStatement>;

}  // namespace widecore::cql
