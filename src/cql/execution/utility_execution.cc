#include "cql/execution/utility_execution.h"

#include <atomic>

#include "cluster/cluster_service.h"
#include "cql/access/authorization.h"
#include "cql/access/role_execution.h"
#include "cql/ddl/ddl.h"
#include "cql/execution/alias_change.h"
#include "cql/outdated_schema.h"
#include "cql/system/describe.h"
#include "cql/system/schema_rows.h"
#include "runtime/unix_time.h"

namespace widecore::cql {
namespace {

constexpr Duration kMaxAgeAfterPause = 2s;
constexpr Duration kMaxAgeAtProposal = 10s;

Result<> use_keyspace(const ExecutionServices& services, const UseStatement& statement,
                      Session& session, Response& response) {
  const std::string& name = statement.keyspace;
  if (services.system_schema.find_keyspace(name) == nullptr &&
      services.cluster.get_metadata()->get_schema().find_keyspace(name) == nullptr) {
    return mark_schema_dependent(make_invalid_error("Keyspace '{}' does not exist", name));
  }
  session.keyspace = name;
  protocol::append_set_keyspace_result(response.body, name);
  return {};
}

Result<> describe_objects(const cluster::ClusterMetadata& metadata, const Schema& system_schema,
                          const DescribeStatement& statement, std::string_view keyspace,
                          Response& response) {
  ASSIGN_OR_RETURN(const DescribeResult result,
                   execute_describe(statement, {metadata.get_schema(), system_schema,
                                                metadata.get_cluster_name(), keyspace}));
  const TableSchema table{.keyspace = "system", .name = "describe"};
  std::vector<protocol::ColumnSpec> columns;
  columns.reserve(result.column_names.size());
  for (const std::string& name : result.column_names) {
    columns.push_back(make_column_spec(table, name, {TypeKind::text}));
  }
  protocol::RowsMetadata(columns).append_rows_prefix(response.body, /*skip_metadata=*/false);
  protocol::append_int(response.body, result.rows.size());
  for (const std::vector<std::string>& row : result.rows) {
    for (const Bytes value : row) protocol::append_value(response.body, value);
  }
  return {};
}

// The client of an old statement may have timed out, repeated it on another node, and written data
// that a second DROP or TRUNCATE would discard.
Result<> check_statement_age(MonotonicTime arrival_time, Duration max_age) {
  const Duration age = get_monotonic_time() - arrival_time;
  if (age <= max_age) return {};
  return make_error(ErrorCode::unavailable,
                    "the statement may have waited {} ms at this node, longer than the limit of {} "
                    "ms; it was not applied",
                    age / 1ms, max_age / 1ms);
}

// A client that has closed its connection may have repeated the statement on another one.
Result<> check_client_is_waiting(Session& session) {
  if (!std::atomic_ref(session.has_input_ended).load()) return {};
  return make_error(ErrorCode::unavailable,
                    "the connection was closed before the DROP, TRUNCATE or ALTER ALIAS was "
                    "proposed; it was not applied");
}

Task<Result<>> change_schema(ExecutionServices& services, const SchemaStatement& statement,
                             const std::string& keyspace, cluster::SchemaPrecondition precondition,
                             cluster::StatementOrigin origin, Response& response) {
  const QualifiedName target = get_statement_target(statement, keyspace);
  if (target.name == kBatchLogTableName) {
    co_return make_invalid_error("the name {} is reserved", kBatchLogTableName);
  }
  CO_ASSIGN_OR_RETURN(precondition, co_await prepare_alias_change(services, statement.change,
                                                                  target, precondition));
  response.error_context.keyspace = target.keyspace;
  response.error_context.table = target.name;
  if (std::holds_alternative<TruncateTable>(statement.change)) {
    response.error_context.operation = protocol::OperationKind::truncate;
  }
  CO_ASSIGN_OR_RETURN(SchemaStatementResult result,
                      co_await execute_schema_statement(services.cluster, statement, keyspace,
                                                        precondition, origin));
  CO_RETURN_IF_ERROR(co_await finish_alias_change(services, statement.change, target));
  response.warnings = std::move(result.warnings);
  if (result.event) {
    protocol::append_schema_change_result(response.body, *result.event);
  } else {
    protocol::append_void_result(response.body);
  }
  co_return Result<>();
}

}  // namespace

Task<Result<>> execute_utility(ExecutionServices& services, ArrivalInterval arrival,
                               std::optional<int64_t> client_timestamp, StatementPointer statement,
                               Session& session, Response& response) {
  const auto& plan = std::get<UtilityPlan>(statement->plan->body);
  response.body.clear();
  if (const auto* use = std::get_if<UseStatement>(&plan.statement)) {
    co_return use_keyspace(services, *use, session, response);
  }
  if (const auto* describe = std::get_if<DescribeStatement>(&plan.statement)) {
    const auto metadata = services.cluster.get_metadata();
    co_return co_await services.long_jobs.run_job(is_large_schema(metadata->get_schema()), [&] {
      return describe_objects(*metadata, services.system_schema, *describe, plan.keyspace,
                              response);
    });
  }
  if (const auto* list = std::get_if<ListStatement>(&plan.statement)) {
    co_return execute_list_statement(services.cluster.get_metadata()->get_schema(), *list,
                                     response);
  }
  if (const auto* list = std::get_if<ListServiceLevelsStatement>(&plan.statement)) {
    co_return list_service_levels(services.cluster.get_metadata()->get_schema(), *list, response);
  }
  const MonotonicTime arrival_time =
      std::min({arrival.earliest, arrival.stall_start_time, get_monotonic_time()});
  PauseDetector& pauses = services.pause_detector;
  pauses.record_activity();
  // The pause may also have begun while the statement was queued.
  if (pauses.is_affected_by_pause(std::max(arrival_time, pauses.get_pause_start_time()))) {
    CO_RETURN_IF_ERROR(check_statement_age(arrival_time, kMaxAgeAfterPause));
  }
  const auto* schema_statement = std::get_if<SchemaStatement>(&plan.statement);
  const bool is_destructive =
      schema_statement != nullptr && discards_data(schema_statement->change);
  if (is_destructive && session.poll_end_of_input && session.poll_end_of_input()) {
    std::atomic_ref(session.has_input_ended).store(true);
  }
  const auto* role = std::get_if<RoleStatement>(&plan.statement);
  const bool needs_order =
      role != nullptr ||
      (schema_statement != nullptr &&
       (is_destructive || std::holds_alternative<AlterTable>(schema_statement->change) ||
        std::holds_alternative<AlterKeyspace>(schema_statement->change)));
  if (needs_order && session.connection_id == 0) session.connection_id = get_random()() | 1;
  cluster::StatementOrigin origin{client_timestamp, arrival.latest,
                                  get_monotonic_time() - session.connect_time,
                                  session.connection_id};
  // A statement waits for the hash of its password, so a later one can overtake it.
  if (role != nullptr) {
    int64_t& last = session.last_role_timestamp;
    if (!client_timestamp && last != INT64_MAX) last = std::max(last + 1, get_wall_microseconds());
    last = std::max(last, client_timestamp.value_or(last));
    origin.assigned_timestamp = last;
  }
  const auto precondition = [&, login = session.login](const Schema& schema) -> Result<> {
    RETURN_IF_ERROR(check_statement_age(arrival_time, kMaxAgeAtProposal));
    if (is_destructive) RETURN_IF_ERROR(check_client_is_waiting(session));
    // The statement was authorized with this node's schema, which may lack a revocation.
    return login ? authorize_statement(schema, *login, *statement->plan) : Result<>();
  };
  if (role != nullptr) {
    co_return co_await execute_role_statement(services, *role, plan.keyspace, precondition, origin,
                                              response);
  }
  if (const auto* level = std::get_if<ServiceLevelStatement>(&plan.statement)) {
    co_return co_await execute_service_level_statement(services, *level, precondition, response);
  }
  co_return co_await change_schema(services, *schema_statement, plan.keyspace, precondition, origin,
                                   response);
}

}  // namespace widecore::cql
