#pragma once

#include <optional>

#include "cql/execution/bound_values.h"
#include "cql/execution/legacy_keys.h"
#include "cql/execution/page_builder.h"
#include "cql/prepared_statement.h"
#include "protocol/request.h"
#include "replication/replication_options.h"

namespace widecore::cql {

struct ExecutionServices;
struct Session;

// A SELECT with the values of one request: what its page reads, and within which limits.
class BoundSelect {
 public:
  BoundSelect(ExecutionServices& execution_services, StatementPointer select_statement);

  // Call first. `parameters` must outlive this object. A future `arrival_time` stands for now.
  // Errors: invalid_argument; protocol_error: a foreign paging state.
  Result<> bind_request(const Session& session, const protocol::QueryParameters& parameters,
                        MonotonicTime arrival_time);

  bool is_scan() const { return plan.restrictions.partition_key.empty(); }
  bool is_system_table() const { return replica_map == nullptr; }
  // Whether the page starts with the only selected partition, and fails with it.
  bool is_single_partition() const {
    return keys.size() == 1 && !paging_state && !plan.allows_partial_results;
  }
  ReadCommand make_command(Bytes key, const Slice& slice) const;
  // Requires is_single_partition().
  ReadCommand make_first_command() const;
  replication::RequestOptions get_request_options() const;
  // The Rows body replaces the content of `output`.
  std::unique_ptr<PageBuilder> create_page(ByteBuffer& output);

  ExecutionServices& services;
  const StatementPointer statement;
  const SelectPlan& plan;
  const ReplicaMap* const replica_map;
  ValueArena arena;
  EvaluationContext context;
  ConsistencyLevel consistency = ConsistencyLevel::one;
  MonotonicTime deadline;
  MonotonicTime page_deadline;  // After it, a page may end short of its size.
  // If set, a page never ends for lack of time, so the client's timeout bounds the whole lookup.
  bool has_strict_deadline = false;
  // If set, the time in the socket and the admission queue, and earlier executions, count too.
  bool is_deadline_from_arrival = false;
  PageOptions page_options;
  BytesList keys;
  LegacyKeys legacy_keys;
  TokenRange token_range;
  Bytes ranges;
  RowFilter filter;
  std::optional<PagingState> paging_state;

 private:
  Result<> bind_keys();
  Result<> bind_deadline(const Session& session, MonotonicTime arrival_time);
  Result<> bind_page_options(const protocol::QueryParameters& parameters);

  BoundValues bound_values_;
};

// Returns the byte limit with which one read covers `slice` in any partition of up to
// kDefaultByteLimit, which then needs no view.
uint32_t get_isolation_byte_limit(const Slice& slice);

inline bool is_cut_short(const Slice& slice, const ReadResult& result) {
  return result.has_more && result.live_row_count < slice.row_limit;
}

}  // namespace widecore::cql
