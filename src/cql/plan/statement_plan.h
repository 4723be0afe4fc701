#pragma once

#include <memory>
#include <variant>
#include <vector>

#include "cql/plan/modification_plan.h"
#include "cql/plan/select_plan.h"

namespace widecore::cql {

struct BatchPlan {
  bool is_logged = false;
  bool is_counter = false;
  UsingPlan using_plan;
  std::vector<ModificationPlan> modifications;
};

// USE, DESCRIBE or a schema statement, which run from their syntax tree.
struct UtilityPlan {
  Statement statement;
  std::string keyspace;  // The session's, when the statement was compiled.
};

// A compiled statement. It is immutable, and valid while the versions of its tables are current.
struct StatementPlan {
  std::variant<SelectPlan, ModificationPlan, BatchPlan, UtilityPlan> body;
  // The table of the SELECT, or of each modification in order.
  std::vector<std::shared_ptr<const TableSchema>> tables;
  std::vector<BindMarker> markers;
  // The types of hints that contain a user type, which need not be that of any column.
  std::vector<CqlType> hinted_types;
  // The marker of each partition key column of the first table, or empty unless each has one.
  std::vector<uint16_t> routing_markers;
  bool uses_session_keyspace = false;
  // The memory that follows from the text, and that which follows from the table, as for SELECT *.
  size_t estimated_bytes = 0;
  size_t implied_bytes = 0;
};

// `system_schema` must outlive the result. `uses_schema`, unless null, is set to whether the
// outcome depends on `schema`.
// Errors: those of parse_statement(); invalid_argument; unauthorized: a write to a system table.
Result<StatementPlan> compile_statement(std::string_view text, std::string_view session_keyspace,
                                        const Schema& schema, const Schema& system_schema,
                                        bool* uses_schema = nullptr);

// Returns the metadata of a PREPARED result.
protocol::PreparedResult describe_plan(const StatementPlan& plan, Bytes statement_id);

}  // namespace widecore::cql
