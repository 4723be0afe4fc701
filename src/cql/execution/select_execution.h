#pragma once

#include <optional>
#include <set>

#include "cql/execution/bound_values.h"
#include "cql/execution/concurrent_read_limiter.h"
#include "cql/execution/legacy_keys.h"
#include "cql/execution/page_builder.h"
#include "cql/execution/system_table_reader.h"
#include "cql/prepared_statement.h"
#include "cql/request_listener.h"
#include "protocol/request.h"
#include "replication/batched_read.h"
#include "replication/messages/read_view.h"
#include "runtime/synchronization.h"

namespace widecore::cql {

struct ExecutionServices;

// Issues the reads of one page of a SELECT, and writes the page to `response.body`.
// Errors: invalid_argument; protocol_error: a foreign paging state; those of the Coordinator.
class SelectExecution final : private replication::BatchedRead {
 public:
  SelectExecution(ExecutionServices& services, StatementPointer statement, Response& response);

  // Call first. `parameters` must outlive the execution.
  Result<> bind_request(const protocol::QueryParameters& parameters);
  // Then call one of these two.
  Task<Result<>> read_page();
  // Returns the execution as a task, or else nothing, and then ends it later through `listener`.
  // A partition that this core has cached then needs no coroutine.
  std::optional<Task<Result<>>> start_page(RequestListener& listener);

 private:
  // All rows that a page has of one partition come from one read, or else from one ReadView.
  struct Views {
    replication::ReadView current;
    replication::ReadView legacy;
    // The partitions that needed a second read after their first result had been consumed.
    std::set<std::string, std::less<>> required_keys;
  };

  bool is_scan() const { return plan_.restrictions.partition_key.empty(); }
  bool is_system_table() const { return replica_map == nullptr; }
  // Whether the page starts with the only selected partition.
  bool is_single_partition() const { return keys_.size() == 1 && !paging_state_; }

  Result<> bind_keys();
  Result<> bind_deadline(ConsistencyLevel consistency);
  Result<> bind_page_options(const protocol::QueryParameters& parameters);
  Task<> load_system_table();

  ReadCommand make_command(Bytes key, const Slice& slice) const;
  void set_trace(const ReadCommand& read_command, replication::RequestTrace& trace);
  Task<Result<ReadResult>> read_partition(const ReadCommand& read_command,
                                          replication::RequestTrace& trace);
  Task<Result<ReadResult>> read_with_legacy_key(const ReadCommand& read_command,
                                                replication::RequestOptions read_options);
  // Errors: conflict, if `read_options.view` is lost.
  Task<Result<ReadResult>> read_from_replicas(const ReadCommand& read_command,
                                              replication::RequestOptions read_options);
  Task<Result<ScanResult>> scan_partitions(const ScanCommand& scan_command);

  // The steps of a single partition.
  void prepare_single_read();
  void handle_result(ReadResult& result) override;
  void continue_read(Task<Result<ReadResult>> remainder) override;
  Task<Result<>> await_single_partition(Task<Result<ReadResult>> first_read);
  void begin_single_partition();
  Task<Result<>> resume_single_partition(ReadResult result);
  Task<Result<>> finish_single_partition();

  void begin_page();
  Result<> finish_page();
  // `status` is that of the page's reads. After `conflict`, it reads the page again.
  Task<Result<>> finish_or_restart_page(Result<> status);
  Task<Result<>> read_all_partitions();
  void record_read_size(const ReadResult& result);
  // Adds `result`, which answers `command`, to the page.
  Task<Result<>> consume_result(const ReadResult& result);
  bool is_view_active() const { return options.view != nullptr; }
  bool can_open_view() const;
  // Whether the page probably needs more of the partition than `result`.
  bool needs_view(const ReadCommand& read_command, const ReadResult& result) const;
  // Whether the reads have been so slow that a short page is safer than repeating `result`.
  bool should_end_page_with(const ReadResult& result) const;
  // Consumes all that the page needs of the current partition, starting with `first_command`.
  Task<Result<>> read_through_view(ReadCommand first_command, const ReadResult& earlier_result,
                                   bool is_widened);
  // Consumes the rows of `result` that the page has suspended, and yields between them.
  Task<Result<>> resume_result(const ReadResult& result);
  // `byte_limit` is that of the next read. The first read of a page has none, because it covers the
  // rest of a small partition and needs no view.
  Task<Result<>> continue_partition(std::optional<uint32_t> byte_limit);
  Task<Result<>> consume_partition(Bytes key, const ReadResult& result);
  // Returns the results of the first commands: at least one, and as many as `reservation` retains.
  Task<std::vector<Result<ReadResult>>> read_concurrently(
      std::span<const ReadCommand> commands, ConcurrentReadLimiter::Reservation& reservation);
  Task<Result<>> read_listed_partitions();
  bool has_residual_rows(const ScanCommand& scan_command, const ScanResult& result) const;
  Task<Result<>> scan_token_range();
  // If this returns false, await wait_for_memory() before the result grows further.
  bool try_reserve_result_memory();
  Task<Result<>> wait_for_memory();
  // Lets a query that finds few rows return a short page instead of a timeout error.
  void end_page_if_slow();

  // The key of the inherited `command` is that of the page's current partition.
  ExecutionServices& services_;
  const StatementPointer statement_;
  const SelectPlan& plan_;
  Response& response_;
  RequestListener* listener_ = nullptr;
  ValueArena arena_;
  EvaluationContext context_;
  BoundValues bound_values_;
  MonotonicTime page_deadline_;
  PageOptions page_options_;

  BytesList keys_;
  LegacyKeys legacy_keys_;
  TokenRange token_range_;
  Bytes ranges_;
  RowFilter filter_;
  bool has_more_partitions_ = false;
  std::vector<Semaphore::Permit> result_memory_permits_;
  Semaphore::Permit large_result_permit_;
  std::optional<PagingState> paging_state_;
  std::unique_ptr<SystemTableReader> system_table_;
  ByteBuffer scanned_key_;  // That of a scan's current partition, which outlasts its result.
  std::unique_ptr<Views> views_;
  // It exists only once there are rows, which keeps a waiting read small.
  std::unique_ptr<PageBuilder> page_;
};

// Runs a SelectExecution that the task owns.
Task<Result<>> execute_select(ExecutionServices& services, StatementPointer statement,
                              const protocol::QueryParameters& parameters, Response& response);

}  // namespace widecore::cql
