#pragma once

#include <memory>
#include <span>
#include <string>

#include "client/result_set.h"
#include "client/router.h"
#include "model/write_clock.h"
#include "protocol/request.h"

namespace widecore::client {

// Immutable, so all sessions of a cluster may share it.
class PreparedStatement {
 public:
  PreparedStatement() = default;
  PreparedStatement(std::string text, protocol::PreparedResult metadata)
      : text_(std::move(text)), metadata_(std::move(metadata)) {}

  const std::string& get_text() const { return text_; }
  const protocol::PreparedResult& get_metadata() const { return metadata_; }

 private:
  std::string text_;
  protocol::PreparedResult metadata_;
};

struct BoundStatement {
  const PreparedStatement* statement = nullptr;
  protocol::ValueList values;
};

// A prepared query with ALLOW PARTIAL RESULTS, whose last marker is that of USING TIMEOUT. It may
// be executed again for the keys that a node has reported as unavailable.
struct PartialQuery {
  const PreparedStatement* statement = nullptr;
  protocol::ValueList values{};  // Without the timeout.
  MonotonicTime deadline;        // Of all executions.
  // If set, the query goes to a replica of this token, on another node than `responders`.
  std::optional<Token> token{};
  Route responders{};  // The connection that has answered each execution.
};

// A token- and core-aware CQL client. Any number of requests may be in flight, and those of one
// event loop iteration share a send. Table names must include their keyspace.
// Ownership: the core that connected it. The arguments of a call must outlive its task.
// Errors: those of the server, and timeout or connection_failed. After either of these two a write
// may or may not have been applied. The consistency level is never changed.
class Session {
 public:
  static Task<Result<std::unique_ptr<Session>>> connect(SessionOptions options);
  explicit Session(SessionOptions options) : options_(std::move(options)), router_(options_) {}
  // Must complete, after all requests, before destruction.
  Task<> close() { return router_.close(); }

  Task<Result<PreparedStatement>> prepare_statement(std::string text, RequestOptions options = {});
  // Goes to the node and core that own the partition key among `values`.
  Task<Result<ResultSet>> execute_prepared(const PreparedStatement& statement,
                                           std::span<const Value> values,
                                           RequestOptions options = {});
  // An unlogged batch of at most 65,535 statements, routed by its first statement.
  Task<Result<ResultSet>> execute_batch(std::span<const BoundStatement> statements,
                                        RequestOptions options = {});
  // Goes to any node. After a schema change it waits, up to the timeout, until all nodes agree.
  Task<Result<ResultSet>> execute_query(std::string_view text, std::span<const Value> values = {},
                                        RequestOptions options = {});

  // For client/lookup.h. Each attempt lets its node read for the remaining time, less a round trip.
  // Errors also include unavailable: no other replica of `query.token` is connected.
  Task<Result<ResultSet>> execute_partial_query(PartialQuery& query, RequestOptions options);
  // Call when a key of such a query was late.
  void refresh_round_trip() { router_.refresh_round_trip(); }

  const Topology& get_topology() const { return router_.get_topology(); }
  const Router& get_router() const { return router_; }

 private:
  struct Request {
    ByteBuffer frame;
    std::string_view keyspace;  // Points into a statement. Empty if any node may serve.
    Token token = 0;
    Route route;
    MonotonicTime deadline;
    Duration timeout{};
    std::optional<LimitKey> limit_key{};  // Absent if no limit applies.
    bool is_idempotent = false;
    bool may_write = true;
    std::optional<MonotonicTime> first_attempt_time{};
    std::optional<Token> read_token;  // Set for a read of a known partition.
    // Prepared again on a node that does not know them.
    absl::InlinedVector<const PreparedStatement*, 1> statements;
    PartialQuery* partial_query = nullptr;
    // If `partial_query` is set, this creates `frame` for each attempt.
    std::function<void(ByteBuffer& frame)> encode_frame{};

    RequestClass get_class() const {
      return read_token ? RequestClass::partition_read : RequestClass::other;
    }
  };

  Request create_request(const RequestOptions& options,
                         const PreparedStatement* statement = nullptr,
                         std::span<const Value> values = {});
  protocol::QueryParameters create_parameters(std::span<const Value> values,
                                              const RequestOptions& options);
  int64_t get_timestamp(const RequestOptions& options);
  void select_route(Request& request);
  // Returns nothing if `request` may be sent, or else the time at which to report its rejection.
  std::optional<MonotonicTime> check_admission(const Request& request);
  Task<Result<Response>> send_request(Request& request);
  Task<Result<ResultSet>> fetch_result(Request request);

  const SessionOptions options_;
  Router router_;
  WriteClock write_clock_;
  size_t call_count_ = 0;  // Of fetch_result(), unfinished.
};

}  // namespace widecore::client
