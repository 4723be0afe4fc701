#include "cql/query_processor.h"

#include "cluster/cluster_service.h"
#include "cql/access/authorization.h"
#include "cql/execution/select_execution.h"
#include "cql/execution/utility_execution.h"
#include "cql/execution/write_execution.h"
#include "cql/outdated_schema.h"
#include "cql/statement_id.h"
#include "cql/statement_registry.h"
#include "cql/statement_summary.h"
#include "cql/system/system_tables.h"
#include "protocol/routing.h"
#include "replication/coordinator.h"
#include "runtime/bounded_core_call.h"

namespace widecore::cql {
namespace {

using protocol::OperationKind;

void begin_response(Response& response, ConsistencyLevel consistency, Bytes statement = {},
                    bool is_prepared = false) {
  response.statement = statement;
  response.is_statement_prepared = is_prepared;
  response.warnings.clear();
  response.trace = {};
  response.deadline = kNoDeadline;
  response.applied_tables.clear();
  response.batch_statements.clear();
  response.error_context.operation = OperationKind::other;
  response.error_context.consistency = consistency;
  response.error_context.schema_change_count.reset();
}

std::unexpected<Error> make_unprepared_error(Session& session, Bytes id, Response& response) {
  record_unprepared_id(session, id);
  response.error_context.statement_id = id;
  return make_error(ErrorCode::unprepared,
                    "prepared statement {:.32} is unknown, or its table has changed",
                    format_hex(id));
}

// See StatementIdKind::unchecked.
Result<> check_superseded_id(StatementRegistry& statements, const Session& session, Bytes id) {
  const auto entry = session.superseding_ids.find(id);
  if (entry == session.superseding_ids.end() || !statements.find_statement(entry->second))
    return {};
  return make_invalid_error(
      "ID mismatch: a column of prepared statement {} has changed its type; prepare it again",
      format_hex(id));
}

// Precedes compilation, which costs time and tells of the schema.
Result<> check_login(const ExecutionServices& services, const Session& session) {
  if (!session.login) return {};
  RETURN_IF_ERROR(find_login_role(services.cluster.get_metadata()->get_schema(), *session.login));
  return {};
}

Result<> authorize_session(const ExecutionServices& services, const Session& session,
                           const StatementPlan& plan) {
  if (!session.login) return {};
  const Schema& schema = services.cluster.get_metadata()->get_schema();
  Result<> status = authorize_statement(schema, *session.login, plan);
  // This node may have missed a GRANT.
  if (!status && find_login_role(schema, *session.login)) {
    status.error().retry_action = RetryAction::refresh_schema;
  }
  return status;
}

OperationKind get_operation_kind(const StatementPlan& plan) {
  if (std::holds_alternative<SelectPlan>(plan.body)) return OperationKind::read;
  if (std::holds_alternative<ModificationPlan>(plan.body)) return OperationKind::write;
  const auto* batch = std::get_if<BatchPlan>(&plan.body);
  if (batch == nullptr) return OperationKind::other;
  if (batch->is_counter) return OperationKind::counter_write;
  return batch->is_logged ? OperationKind::logged_batch : OperationKind::unlogged_batch;
}

Result<> begin_statement(const ExecutionServices& services, const Session& session,
                         const StatementPlan& plan, Response& response) {
  RETURN_IF_ERROR(authorize_session(services, session, plan));
  if (!plan.tables.empty()) response.trace.table_id = plan.tables[0]->table_id;
  response.error_context.operation = get_operation_kind(plan);
  return {};
}

// Returns null unless `plan` has USING TIMEOUT.
const std::optional<Term>* find_timeout_term(const StatementPlan& plan) {
  const auto* term = std::visit(
      []<typename Body>(const Body& body) -> const std::optional<Term>* {
        if constexpr (std::is_same_v<Body, SelectPlan>) return &body.timeout;
        if constexpr (requires { body.using_plan; }) return &body.using_plan.timeout;
        return nullptr;
      },
      plan.body);
  return term != nullptr && *term ? term : nullptr;
}

}  // namespace

StatementKind get_statement_kind(const PreparedStatement& statement) {
  if (const auto* select = std::get_if<SelectPlan>(&statement.plan->body)) {
    const bool is_system_table = statement.replica_maps[0] == nullptr;
    return select->restrictions.partition_key.empty() && !is_system_table ? StatementKind::scan
                                                                          : StatementKind::lookup;
  }
  const auto* utility = std::get_if<UtilityPlan>(&statement.plan->body);
  if (utility == nullptr || std::holds_alternative<UseStatement>(utility->statement)) {
    return StatementKind::without_rows;
  }
  return std::holds_alternative<SchemaStatement>(utility->statement) ||
                 std::holds_alternative<RoleStatement>(utility->statement) ||
                 std::holds_alternative<ServiceLevelStatement>(utility->statement)
             ? StatementKind::metadata_change
             : StatementKind::lookup;
}

QueryProcessor::QueryProcessor(cluster::ClusterService& cluster,
                               replication::Coordinator& coordinator, QueryOptions options)
    : services_(std::make_unique<ExecutionServices>(cluster, coordinator, options,
                                                    build_system_schema())),
      statements_(std::make_unique<StatementRegistry>(*services_)),
      compiled_query_count_(
          register_counter("widecore_cql_unprepared_statements_total",
                           "Statements that were compiled for a single execution.")),
      unknown_statement_count_(
          register_counter("widecore_cql_unknown_statement_ids_total",
                           "Requests that failed because a statement must be prepared again.")) {
  register_metric_function("widecore_cql_prepared_statements", "Statements in the cache.",
                           [this] { return statements_->get_cache().get_statement_count(); });
}

QueryProcessor::~QueryProcessor() = default;

void QueryProcessor::connect_cores(std::vector<QueryProcessor*> processors_by_core) {
  processors_by_core_ = std::move(processors_by_core);
}

BatchLog& QueryProcessor::get_batch_log() { return services_->batch_log; }

PauseDetector& QueryProcessor::get_pause_detector() { return services_->pause_detector; }

void QueryProcessor::assign_timestamp(Session& session, ArrivalInterval& arrival) {
  arrival.assigned_timestamp =
      services_->write_times.estimate_time(arrival, std::nullopt, session.client_clock)
          .assigned_timestamp;
}

std::string QueryProcessor::get_statement_summary(const Response& response) {
  if (!response.is_statement_prepared) return summarize_statement(response.statement);
  const StatementPointer statement = statements_->find_statement(response.statement);
  return statement == nullptr ? "(no longer prepared)" : statement->summary;
}

// This and the EXECUTE overload are not coroutines, which saves a frame for each.
Task<Result<>> QueryProcessor::execute_statement(StatementPointer statement, Session& session,
                                                 const protocol::QueryParameters& parameters,
                                                 Response& response, RequestContext context) {
  if (Result<> result = begin_statement(*services_, session, *statement->plan, response); !result) {
    return make_failed_task(std::move(result.error()));
  }
  const auto& body = statement->plan->body;
  if (std::holds_alternative<SelectPlan>(body)) {
    return execute_select(*services_, session, std::move(statement), parameters,
                          context.arrival.latest, response);
  }
  if (std::holds_alternative<ModificationPlan>(body)) {
    return execute_modification(*services_, session, context.arrival, std::move(statement),
                                parameters, response);
  }
  if (std::holds_alternative<BatchPlan>(body)) {
    return execute_batch_statement(*services_, session, context, std::move(statement), parameters,
                                   response);
  }
  return execute_utility(*services_, context.arrival, parameters.default_timestamp,
                         std::move(statement), session, response);
}

Task<Result<StatementPointer>> QueryProcessor::compile_query(const Session& session,
                                                             const protocol::QueryRequest& request,
                                                             Response& response) {
  begin_response(response, request.parameters.consistency, request.text);
  CO_RETURN_IF_ERROR(check_login(*services_, session));
  compiled_query_count_.increment();
  co_return co_await statements_->compile_text(
      request.text, std::string(request.keyspace.value_or(session.keyspace)));
}

std::shared_ptr<void> QueryProcessor::reserve_statement(Bytes id) {
  return statements_->get_cache().reserve_statement(id);
}

Task<> QueryProcessor::recompile_statements(std::span<const StatementPointer> statements) {
  for (const StatementPointer& statement : statements) {
    if (statement == nullptr) continue;
    if (!co_await statements_->recompile_statement(*statement)) co_return;
    co_await yield_if_needed();
  }
}

StatementKind QueryProcessor::find_statement_kind(Bytes id) {
  const StatementPointer* const statement = statements_->get_cache().find_statement(id);
  return statement == nullptr ? StatementKind::without_rows : get_statement_kind(**statement);
}

Duration QueryProcessor::find_timeout(const Session& session, const PreparedStatement& statement,
                                      const protocol::QueryParameters& parameters) {
  const StatementKind kind = get_statement_kind(statement);
  if (kind == StatementKind::metadata_change) return Duration::max();
  const QueryOptions& options = services_->options;
  const Duration default_timeout =
      session.get_default_timeout(kind == StatementKind::scan     ? options.scan_timeout
                                  : kind == StatementKind::lookup ? options.read_timeout
                                                                  : options.write_timeout);
  const std::optional<Term>* const term = find_timeout_term(*statement.plan);
  if (term == nullptr) return default_timeout;
  ValueArena arena;
  EvaluationContext context{arena, get_wall_microseconds(), &services_->uuid_generator};
  BoundValues values;
  Duration timeout = default_timeout;
  // The execution reports an invalid value.
  const bool is_valid = values.bind_values(statement.plan->markers, parameters.values,
                                           parameters.value_names, context) &&
                        evaluate_timeout(*term, context, timeout);
  return is_valid ? timeout : default_timeout;
}

Duration QueryProcessor::find_timeout(const Session& session,
                                      const protocol::ExecuteRequest& request) {
  const StatementPointer statement = statements_->find_statement(request.statement_id);
  return statement == nullptr ? get_default_timeout(session)
                              : find_timeout(session, *statement, request.parameters);
}

Duration QueryProcessor::get_default_timeout(const Session& session) const {
  return session.get_default_timeout(
      std::max(services_->options.read_timeout, services_->options.write_timeout));
}

Task<Result<>> QueryProcessor::execute_request(Session& session,
                                               const protocol::QueryRequest& request,
                                               Response& response, RequestContext context) {
  CO_ASSIGN_OR_RETURN(StatementPointer statement,
                      co_await compile_query(session, request, response));
  co_return co_await execute_statement(std::move(statement), session, request.parameters, response,
                                       context);
}

Result<StatementPointer> QueryProcessor::find_statement(Session& session,
                                                        const protocol::ExecuteRequest& request,
                                                        Response& response) {
  begin_response(response, request.parameters.consistency, request.statement_id,
                 /*is_prepared=*/true);
  return find_executable_statement(session, request.statement_id, request.parameters.values,
                                   response);
}

Result<StatementPointer> QueryProcessor::find_executable_statement(
    Session& session, Bytes id, std::span<const Value> values, Response& response,
    const protocol::BatchRequest* batch) {
  StatementPointer statement = statements_->find_statement(id);
  if (statement != nullptr && has_id_of_kind(*statement, session.statement_id_kind)) [[likely]] {
    Result<> status = session.marker_refresh.check_values(*statement, values, batch != nullptr);
    if (status) [[likely]]
      return statement;
    if (status.error().code != ErrorCode::unprepared) return std::unexpected(status.error());
  }
  unknown_statement_count_.increment();
  if (batch != nullptr) session.marker_refresh.record_unprepared_batch(*batch);
  return make_unprepared_error(session, id, response);
}

Task<Result<>> QueryProcessor::execute_request(Session& session,
                                               const protocol::ExecuteRequest& request,
                                               Response& response, RequestContext context) {
  Result<StatementPointer> statement = find_statement(session, request, response);
  if (!statement) return make_failed_task(std::move(statement.error()));
  return execute_statement(std::move(*statement), session, request.parameters, response, context);
}

std::optional<Task<Result<>>> QueryProcessor::start_request(
    Session& session, const protocol::ExecuteRequest& request, Response& response,
    ArrivalInterval arrival, std::optional<SelectExecution>& select, RequestListener& listener) {
  Result<StatementPointer> statement = find_statement(session, request, response);
  if (!statement) [[unlikely]]
    return make_failed_task(std::move(statement.error()));
  const StatementPlan& plan = *(*statement)->plan;
  if (!std::holds_alternative<SelectPlan>(plan.body)) {
    return execute_statement(std::move(*statement), session, request.parameters, response,
                             {arrival});
  }
  Result<> status = begin_statement(*services_, session, plan, response);
  if (status) [[likely]] {
    status = select.emplace(*services_, std::move(*statement), response)
                 .bind_request(session, request.parameters, arrival.latest);
  }
  if (!status) [[unlikely]]
    return make_failed_task(std::move(status.error()));
  return select->start_page(listener);
}

std::optional<PartitionAccess> QueryProcessor::find_partition(
    const protocol::ExecuteRequest& request, ByteBuffer& buffer) {
  const StatementPointer statement = statements_->find_statement(request.statement_id);
  if (statement == nullptr || !request.parameters.value_names.empty()) return std::nullopt;
  const StatementPlan& plan = *statement->plan;
  const bool is_write = std::holds_alternative<ModificationPlan>(plan.body);
  if (!is_write && !std::holds_alternative<SelectPlan>(plan.body)) return std::nullopt;
  const std::optional<Bytes> key =
      protocol::find_routing_key(plan.routing_markers, request.parameters.values, buffer);
  if (!key) return std::nullopt;
  return PartitionAccess{{plan.tables[0]->table_id, compute_token(*key), *key}, is_write};
}

// A failure leaves the statement unknown here, and the client then prepares it again.
Task<> QueryProcessor::adopt_statement(Bytes id, StatementIdKind id_kind, std::string_view text,
                                       std::string_view keyspace) {
  if (statements_->find_statement(id) != nullptr) co_return;
  const Result<StatementPointer> statement =
      co_await statements_->compile_text(text, std::string(keyspace), id_kind);
  // During a schema change, this core may compute another id than `id`.
  if (statement) {
    std::ignore = statements_->get_cache().insert_statement((*statement)->id, *statement);
  }
}

Task<Result<>> QueryProcessor::execute_request(Session& session,
                                               const protocol::PrepareRequest& request,
                                               Response& response, RequestContext /*context*/) {
  // A core that is silent for longer may answer the first EXECUTE with Unprepared.
  constexpr Duration kAdoptionTimeout = 200ms;
  begin_response(response, ConsistencyLevel::one);
  CO_RETURN_IF_ERROR(check_login(*services_, session));
  const std::string keyspace = session.keyspace;
  const StatementIdKind id_kind = session.statement_id_kind;
  CO_ASSIGN_OR_RETURN(StatementPointer statement,
                      co_await statements_->compile_for_session(session, request.text, keyspace));
  if (session.marker_refresh.shares_field_names(*statement)) {
    std::set<const ReplicaMap*> visited_maps;
    for (const auto& replica_map : statement->replica_maps) {
      if (replica_map == nullptr || !visited_maps.insert(replica_map.get()).second) continue;
      CO_RETURN_IF_ERROR(co_await fetch_missed_renames(services_->cluster, *replica_map));
    }
    if (statement->metadata_epoch != services_->cluster.get_metadata()->get_epoch()) {
      CO_ASSIGN_OR_RETURN(
          statement, co_await statements_->compile_for_session(session, request.text, keyspace));
    }
  }
  const Bytes id = statement->id;
  CO_RETURN_IF_ERROR(validate_prepared_id(session, id));
  CO_RETURN_IF_ERROR(statements_->get_cache().insert_statement(id, statement));
  session.marker_refresh.record_prepare(*statement);
  const auto source = std::make_shared<const std::array<std::string, 3>>(
      std::array{std::string(id), std::string(request.text), keyspace});
  const MonotonicTime deadline = get_monotonic_time() + kAdoptionTimeout;
  WaitGroup adoptions;
  for (CoreId core = 0; core < get_core_count(); ++core) {
    adoptions.spawn(run_on_core_until(
        core, deadline, request.text.size(), [this, source, id_kind]() -> Task<Result<>> {
          const auto& [source_id, text, source_keyspace] = *source;
          co_await processors_by_core_[get_core_id()]->adopt_statement(source_id, id_kind, text,
                                                                       source_keyspace);
          co_return {};
        }));
  }
  co_await adoptions.wait();
  response.body.clear();
  protocol::append_prepared_result(response.body, describe_plan(*statement->plan, id));
  co_return Result<>();
}

Task<Result<>> QueryProcessor::execute_request(Session& session,
                                               const protocol::BatchRequest& request,
                                               Response& response, RequestContext context) {
  const bool has_entries = !request.entries.empty();
  begin_response(response, request.consistency,
                 has_entries ? request.entries[0].statement : Bytes(),
                 has_entries && request.entries[0].is_prepared);
  response.error_context.operation =
      request.type == protocol::BatchType::logged    ? OperationKind::logged_batch
      : request.type == protocol::BatchType::counter ? OperationKind::counter_write
                                                     : OperationKind::unlogged_batch;
  const std::string keyspace(request.keyspace.value_or(session.keyspace));
  std::vector<StatementPointer> statements(request.entries.size());
  for (size_t index = 0; index < request.entries.size(); ++index) {
    const protocol::BatchEntry& entry = request.entries[index];
    if (!entry.is_prepared) continue;
    CO_RETURN_IF_ERROR(check_superseded_id(*statements_, session, entry.statement));
    CO_ASSIGN_OR_RETURN(
        statements[index],
        find_executable_statement(session, entry.statement, entry.values, response, &request));
    CO_RETURN_IF_ERROR(authorize_session(*services_, session, *statements[index]->plan));
  }
  co_return co_await execute_batch_request(
      *services_, session, context, statements,
      [&](std::string_view text) { return compile_batch_entry(session, text, keyspace); }, request,
      response);
}

Task<Result<StatementPointer>> QueryProcessor::compile_batch_entry(const Session& session,
                                                                   std::string_view text,
                                                                   std::string keyspace) {
  CO_RETURN_IF_ERROR(check_login(*services_, session));
  compiled_query_count_.increment();
  CO_ASSIGN_OR_RETURN(StatementPointer statement,
                      co_await statements_->compile_text(text, std::move(keyspace)));
  CO_RETURN_IF_ERROR(authorize_session(*services_, session, *statement->plan));
  co_return statement;
}

}  // namespace widecore::cql
