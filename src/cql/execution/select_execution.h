#pragma once

#include "cql/execution/single_partition_select.h"

namespace widecore::cql {

// Executes one page of a SELECT as a SinglePartitionSelect, a MultiPartitionSelect or a ScanSelect,
// and writes the page to `response.body`.
// Errors: invalid_argument; protocol_error: a foreign paging state; those of the Coordinator.
class SelectExecution {
 public:
  SelectExecution(ExecutionServices& services, StatementPointer statement, Response& response)
      : select_(services, std::move(statement)), response_(response) {}

  // Call first. See BoundSelect::bind_request().
  Result<> bind_request(const Session& session, const protocol::QueryParameters& parameters,
                        MonotonicTime arrival_time) {
    Result<> status = select_.bind_request(session, parameters, arrival_time);
    if (select_.is_deadline_from_arrival) response_.deadline = select_.deadline;
    if (!status) [[unlikely]]
      return status;
    return response_.memory.reserve_for_arguments(select_.arena.estimate_memory_bytes());
  }
  // Then call one of these two.
  Task<Result<>> read_page();
  // Returns the execution as a task, or else nothing, and then ends it later through `listener`.
  // A partition that this core has cached then needs no coroutine.
  std::optional<Task<Result<>>> start_page(RequestListener& listener);

 private:
  BoundSelect select_;
  Response& response_;
  SinglePartitionSelect single_partition_{select_, response_};
};

// Runs a SelectExecution that the task owns.
Task<Result<>> execute_select(ExecutionServices& services, const Session& session,
                              StatementPointer statement,
                              const protocol::QueryParameters& parameters,
                              MonotonicTime arrival_time, Response& response);

}  // namespace widecore::cql
