#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "cql/execution/bound_select.h"
#include "cql/execution/system_table_reader.h"
#include "cql/session.h"
#include "replication/messages/read_view.h"
#include "runtime/synchronization.h"

namespace widecore::cql {

// Reads partitions into one page of a SELECT, and writes the page to `response.body`. Its caller
// chooses the partitions. The constructor's arguments must outlive it.
// Errors: those of PageBuilder and of the Coordinator; conflict: see finish_or_restart_page().
class PageReader {
 public:
  PageReader(BoundSelect& select, Response& response);

  // Call first for a system table.
  Task<> load_system_table();
  void begin_page() { page_ = select_.create_page(response_.body); }
  // Continues `page`, whose current partition `command` has read.
  void adopt_page(std::unique_ptr<PageBuilder> page, const ReadCommand& command);
  PageBuilder& get_page() { return *page_; }
  // `status` is that of the page's reads. After `conflict`, `read_partitions` fills a new page.
  Task<Result<>> finish_or_restart_page(Result<> status,
                                        absl::FunctionRef<Task<Result<>>()> read_partitions);
  void set_has_more_partitions(bool has_more) { has_more_partitions_ = has_more; }

  Task<Result<ReadResult>> read_partition(const ReadCommand& read_command,
                                          replication::RequestTrace& trace);
  Task<Result<ScanResult>> scan_partitions(const ScanCommand& scan_command);
  bool can_open_view() const;

  // Consumes the rest of the partition in which the previous page has ended, if there is one.
  Task<Result<>> resume_previous_page();
  // Consumes all that the page needs of a partition. `result` is its first read.
  Task<Result<>> consume_partition(Bytes key, const ReadResult& result);
  // Adds `result`, which answers the current command, to the page.
  Task<Result<>> consume_result(const ReadResult& result);
  // Consumes the rows of `result` that the page has suspended, and yields between them.
  Task<Result<>> resume_result(const ReadResult& result);
  // Consumes what the page needs after the first result of the current partition.
  Task<Result<>> finish_partition();
  // Lets a query that finds few rows return a short page instead of a timeout error.
  void end_page_if_slow();

 private:
  // All rows that a page has of one partition come from one read, or else from one ReadView.
  struct Views {
    replication::ReadView current;
    replication::ReadView legacy;
    // The partitions that needed a second read after their first result had been consumed.
    std::set<std::string, std::less<>> required_keys;
  };

  Task<Result<ReadResult>> read_with_legacy_key(const ReadCommand& read_command,
                                                replication::RequestOptions read_options);
  // Errors: conflict, if `read_options.view` is lost.
  Task<Result<ReadResult>> read_from_replicas(const ReadCommand& read_command,
                                              replication::RequestOptions read_options);
  bool is_view_active() const { return options_.view != nullptr; }
  // Whether the page probably needs more of the partition than `result`.
  bool needs_view(const ReadCommand& read_command, const ReadResult& result) const;
  // Whether the reads have been so slow that a short page is safer than repeating `result`.
  bool should_end_page_with(const ReadResult& result) const;
  // Consumes all that the page needs of the current partition, starting with `first_command`.
  Task<Result<>> read_through_view(ReadCommand first_command, const ReadResult& earlier_result,
                                   bool is_widened);
  // `byte_limit` is that of the next read. The first read of a page has none, because it covers the
  // rest of a small partition and needs no view.
  Task<Result<>> continue_partition(std::optional<uint32_t> byte_limit);
  // If this returns false, await wait_for_memory() before the result grows further.
  bool try_reserve_result_memory();
  Task<Result<>> wait_for_memory();

  BoundSelect& select_;
  Response& response_;
  replication::RequestOptions options_;
  ReadCommand command_;  // The last one of the page's current partition.
  bool has_more_partitions_ = false;
  std::vector<Semaphore::Permit> result_memory_permits_;
  Semaphore::Permit large_result_permit_;
  std::unique_ptr<SystemTableReader> system_table_;
  std::unique_ptr<Views> views_;
  std::unique_ptr<PageBuilder> page_;
};

inline void record_read_size(Response& response, const ReadResult& result) {
  response.trace.max_read_bytes = std::max(response.trace.max_read_bytes, result.partition.size());
}

// Completes `page`, which writes to `response.body`, and counts its dead rows.
Result<> finish_page(ExecutionServices& services, PageBuilder& page, bool has_more_partitions,
                     Response& response);

template <typename T>
Task<Result<T>> make_ready_task(T value) {
  co_return value;
}

}  // namespace widecore::cql
