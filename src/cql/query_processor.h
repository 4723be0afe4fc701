#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "cql/query_options.h"
#include "cql/session.h"
#include "cql/statement_kind.h"
#include "protocol/request.h"
#include "runtime/metrics.h"
#include "runtime/task.h"

namespace widecore::cluster {
class ClusterService;
}
namespace widecore::replication {
class Coordinator;
}

namespace widecore::cql {

class BatchLog;
struct ExecutionServices;
class PauseDetector;
struct PreparedStatement;
class RequestListener;
class SelectExecution;
class StatementRegistry;

struct PartitionAccess {
  PartitionKey key;
  bool is_write = false;
};

StatementKind get_statement_kind(const PreparedStatement& statement);

// Executes the CQL requests that arrive on one core, for any key.
// Ownership: the constructing core. Requests may run concurrently, also on one session.
class QueryProcessor {
 public:
  QueryProcessor(cluster::ClusterService& cluster, replication::Coordinator& coordinator,
                 QueryOptions options = {});
  ~QueryProcessor();

  // Call once on each core, before the first request, with the node's instances by core id. PREPARE
  // then makes a statement known to all of them.
  void connect_cores(std::vector<QueryProcessor*> processors_by_core);
  BatchLog& get_batch_log();
  PauseDetector& get_pause_detector();
  // Sets `arrival.assigned_timestamp`. It exceeds the earlier ones of `session`.
  void assign_timestamp(Session& session, ArrivalInterval& arrival);
  // See summarize_statement(). The request of `response` must still be valid.
  std::string get_statement_summary(const Response& response);

  // Each stores a RESULT body in `response.body`, and sets `response.error_context` also on
  // success. The task must be awaited at once. The arguments, and the bytes that `request` points
  // to, must stay valid until it ends. A write gets its timestamp from `context.arrival`.
  // Errors: syntax_error, invalid_argument, invalid_configuration, unauthorized, already_exists:
  //           nothing was applied.
  //         unprepared: the statement id is unknown, or its table was changed or dropped.
  //         protocol_error: the paging state does not belong to the query.
  //         Those of the Coordinator and of the metadata log.
  Task<Result<>> execute_request(Session& session, const protocol::QueryRequest& request,
                                 Response& response, RequestContext context = {});
  Task<Result<>> execute_request(Session& session, const protocol::PrepareRequest& request,
                                 Response& response, RequestContext context = {});
  Task<Result<>> execute_request(Session& session, const protocol::ExecuteRequest& request,
                                 Response& response, RequestContext context = {});
  Task<Result<>> execute_request(Session& session, const protocol::BatchRequest& request,
                                 Response& response, RequestContext context = {});

  // The two steps of execute_request() for a QUERY.
  Task<Result<std::shared_ptr<const PreparedStatement>>> compile_query(
      const Session& session, const protocol::QueryRequest& request, Response& response);
  Task<Result<>> execute_statement(std::shared_ptr<const PreparedStatement> statement,
                                   Session& session, const protocol::QueryParameters& parameters,
                                   Response& response, RequestContext context);
  // Returns `without_rows` if `id` is unknown.
  StatementKind find_statement_kind(Bytes id);
  // The timeout with which a statement would be executed. Duration::max() for a metadata change.
  Duration find_timeout(const Session& session, const PreparedStatement& statement,
                        const protocol::QueryParameters& parameters);
  Duration find_timeout(const Session& session, const protocol::ExecuteRequest& request);
  // For a request whose statement is unknown.
  Duration get_default_timeout(const Session& session) const;
  // See StatementCache::reserve_statement().
  std::shared_ptr<void> reserve_statement(Bytes id);
  // Prepares the Response::batch_statements again, because after Unprepared the client would repeat
  // the applied part of its batch. It stops at a statement that has lost its id.
  Task<> recompile_statements(std::span<const std::shared_ptr<const PreparedStatement>> statements);

  // Like execute_request(), but a SELECT keeps its state in the empty `select`, and may end later
  // through `listener`. Nothing is returned in that case, and a cached read needs no coroutine.
  std::optional<Task<Result<>>> start_request(Session& session,
                                              const protocol::ExecuteRequest& request,
                                              Response& response, ArrivalInterval arrival,
                                              std::optional<SelectExecution>& select,
                                              RequestListener& listener);

  // Returns nothing unless `request` reads or writes one partition, whose key consists of its bound
  // values. The key points into `request` or into the empty `buffer`.
  std::optional<PartitionAccess> find_partition(const protocol::ExecuteRequest& request,
                                                ByteBuffer& buffer);

 private:
  // Errors: unprepared; those of MarkerRefresh::check_values().
  Result<std::shared_ptr<const PreparedStatement>> find_executable_statement(
      Session& session, Bytes id, std::span<const protocol::Value> values, Response& response,
      const protocol::BatchRequest* batch = nullptr);
  // The same, after it begins `response`.
  Result<std::shared_ptr<const PreparedStatement>> find_statement(
      Session& session, const protocol::ExecuteRequest& request, Response& response);
  // Also authorizes the statement.
  Task<Result<std::shared_ptr<const PreparedStatement>>> compile_batch_entry(const Session& session,
                                                                             std::string_view text,
                                                                             std::string keyspace);
  // Makes a statement that another core has prepared known to this one.
  Task<> adopt_statement(Bytes id, StatementIdKind id_kind, std::string_view text,
                         std::string_view keyspace);

  std::unique_ptr<ExecutionServices> services_;
  std::unique_ptr<StatementRegistry> statements_;
  Counter& compiled_query_count_;
  Counter& unknown_statement_count_;
  std::vector<QueryProcessor*> processors_by_core_;
};

}  // namespace widecore::cql
