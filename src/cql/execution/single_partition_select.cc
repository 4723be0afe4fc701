#include "cql/execution/single_partition_select.h"

#include "cql/execution/execution_services.h"
#include "cql/execution/multi_partition_select.h"
#include "cql/execution/row_liveness.h"
#include "replication/coordinator.h"

namespace widecore::cql {

void SinglePartitionSelect::prepare_read() {
  replica_map = select_.replica_map;
  command = select_.make_first_command();
  options = select_.get_request_options();
  options.trace = &response_.trace;
  response_.trace.table_id = command.key.table_id;
  response_.trace.token = command.key.token;
}

Task<Result<>> SinglePartitionSelect::read_page() {
  prepare_read();
  return await_read(select_.services.coordinator.read(*replica_map, command, options));
}

std::optional<Task<Result<>>> SinglePartitionSelect::start_page(RequestListener& listener) {
  listener_ = &listener;
  prepare_read();
  std::optional<Task<Result<ReadResult>>> read = select_.services.coordinator.start_read(*this);
  if (!read) return std::nullopt;
  return await_read(std::move(*read));
}

void SinglePartitionSelect::handle_result(ReadResult& result) {
  const std::optional<Result<>> status = try_finish_page(result);
  if (!status) [[unlikely]]
    return listener_->continue_request(continue_page(std::move(result)));
  // Only a request that ends as a task is planned again.
  if (!*status) [[unlikely]]
    return listener_->continue_request(make_failed_task(status->error()));
  listener_->finish_request(*status);
}

void SinglePartitionSelect::continue_read(Task<Result<ReadResult>> remainder) {
  listener_->continue_request(await_read(std::move(remainder)));
}

Task<Result<>> SinglePartitionSelect::await_read(Task<Result<ReadResult>> read) {
  CO_ASSIGN_OR_RETURN(ReadResult result, co_await read);
  if (std::optional<Result<>> status = try_finish_page(result)) [[likely]]
    co_return std::move(*status);
  co_return co_await continue_page(std::move(result));
}

bool SinglePartitionSelect::is_incomplete(const ReadResult& result) const {
  return is_cut_short(command.slice, result) ||
         is_cut_by_residual_rows(select_.plan.layout, command.slice, result, command.now);
}

std::optional<Result<>> SinglePartitionSelect::try_finish_page(const ReadResult& result) {
  response_.is_partition_hot = select_.services.coordinator.is_hot_key(command.key);
  response_.is_replica_behind = select_.services.coordinator.is_behind();
  if (listener_ != nullptr) response_.body = listener_->acquire_body_buffer();
  page_ = select_.create_page(response_.body);
  page_->begin_partition(command.key.bytes);
  record_read_size(response_, result);
  if (is_incomplete(result)) [[unlikely]]
    return std::nullopt;
  RETURN_IF_ERROR(page_->consume_result(result));
  if (page_->is_result_suspended() || page_->needs_partition_rows()) [[unlikely]]
    return std::nullopt;
  return finish_page(select_.services, *page_, /*has_more_partitions=*/false, response_);
}

Task<Result<>> SinglePartitionSelect::continue_page(ReadResult result) {
  CO_RETURN_IF_ERROR(response_.memory.reserve_for_result(result.partition.size()));
  PageReader reader(select_, response_);
  reader.adopt_page(std::move(page_), command);
  Result<> status = co_await (is_incomplete(result) ? reader.consume_result(result)
                                                    : reader.resume_result(result));
  result = {};
  if (status) status = co_await reader.finish_partition();
  MultiPartitionSelect restart(select_, reader, response_);
  co_return co_await reader.finish_or_restart_page(std::move(status),
                                                   [&] { return restart.read_partitions(); });
}

}  // namespace widecore::cql
