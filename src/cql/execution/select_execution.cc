#include "cql/execution/select_execution.h"

#include "cql/execution/multi_partition_select.h"
#include "cql/execution/scan_select.h"

namespace widecore::cql {
namespace {

// `Selection` is MultiPartitionSelect or ScanSelect.
template <typename Selection>
Task<Result<>> read_selected_page(BoundSelect& select, Response& response,
                                  RequestListener* listener) {
  PageReader reader(select, response);
  Selection selection(select, reader, response);
  if (select.is_system_table()) co_await reader.load_system_table();
  if (listener != nullptr) response.body = listener->acquire_body_buffer();
  reader.begin_page();
  co_return co_await reader.finish_or_restart_page(co_await selection.read_partitions(),
                                                   [&] { return selection.read_partitions(); });
}

Task<Result<>> read_general_page(BoundSelect& select, Response& response,
                                 RequestListener* listener) {
  return select.is_scan() ? read_selected_page<ScanSelect>(select, response, listener)
                          : read_selected_page<MultiPartitionSelect>(select, response, listener);
}

}  // namespace

Task<Result<>> SelectExecution::read_page() {
  if (SinglePartitionSelect::can_execute(select_)) return single_partition_.read_page();
  return read_general_page(select_, response_, nullptr);
}

std::optional<Task<Result<>>> SelectExecution::start_page(RequestListener& listener) {
  if (SinglePartitionSelect::can_execute(select_)) [[likely]]
    return single_partition_.start_page(listener);
  return read_general_page(select_, response_, &listener);
}

Task<Result<>> execute_select(ExecutionServices& services, const Session& session,
                              StatementPointer statement,
                              const protocol::QueryParameters& parameters,
                              MonotonicTime arrival_time, Response& response) {
  SelectExecution execution(services, std::move(statement), response);
  CO_RETURN_IF_ERROR(execution.bind_request(session, parameters, arrival_time));
  co_return co_await execution.read_page();
}

}  // namespace widecore::cql
