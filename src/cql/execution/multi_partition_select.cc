#include "cql/execution/multi_partition_select.h"

#include <algorithm>

#include "cql/execution/execution_services.h"

namespace widecore::cql {
namespace {

// The partitions of an IN relation are read concurrently, and share this limit of result bytes.
constexpr size_t kMaxConcurrentReadBytes = ConcurrentReadLimiter::kMaxRequestBytes;

}  // namespace

Task<std::vector<Result<ReadResult>>> MultiPartitionSelect::read_concurrently(
    std::span<const ReadCommand> commands, ConcurrentReadLimiter::Reservation& reservation) {
  std::vector<replication::RequestTrace> traces(commands.size());
  size_t retained_count = commands.size();
  const auto read_one_partition = [&](size_t index) -> Task<Result<ReadResult>> {
    CO_ASSIGN_OR_RETURN(ReadResult result,
                        co_await reader_.read_partition(commands[index], traces[index]));
    const size_t size = result.partition.size();
    select_.services.concurrent_reads.record_result(select_.plan.table->table_id, size);
    if (index != 0 && index < retained_count &&
        !select_.services.concurrent_reads.try_retain_result(reservation, size)) {
      retained_count = index;
    }
    co_return index < retained_count ? std::move(result) : ReadResult();
  };
  std::vector<Task<Result<ReadResult>>> reads;
  reads.reserve(commands.size());
  for (size_t index = 0; index < commands.size(); ++index)
    reads.push_back(read_one_partition(index));
  std::vector<Result<ReadResult>> results = co_await when_all(std::move(reads));
  response_.trace.add_concurrent_parts(traces);
  results.resize(retained_count);
  co_return results;
}

Task<Result<>> MultiPartitionSelect::read_partitions() {
  CO_RETURN_IF_ERROR(co_await reader_.resume_previous_page());
  const PageBuilder& page = reader_.get_page();
  std::span<const Bytes> keys = select_.keys;
  if (select_.paging_state)
    keys = {std::ranges::find(keys, select_.paging_state->partition_key) + 1, keys.end()};
  const uint32_t isolation_limit = get_isolation_byte_limit(page.get_slice(select_.ranges));
  const size_t min_read_count = std::max<size_t>(kMaxConcurrentReadBytes / isolation_limit, 1);
  size_t max_read_count = ConcurrentReadLimiter::kMaxReadCount;
  while (!keys.empty() && !page.is_page_complete()) {
    const size_t demand = std::clamp<size_t>(page.get_row_demand(), min_read_count, max_read_count);
    ConcurrentReadLimiter::Reservation reservation =
        select_.services.concurrent_reads.reserve_reads(select_.plan.table->table_id,
                                                        std::min(keys.size(), demand));
    const size_t read_count = reservation.read_count;
    const uint32_t byte_limit =
        read_count <= min_read_count ? isolation_limit : kMaxConcurrentReadBytes / read_count;
    std::vector<ReadCommand> commands;
    for (const Bytes key : keys.first(read_count)) {
      commands.emplace_back(select_.make_command(key, page.get_slice(select_.ranges))).byte_limit =
          byte_limit;
    }
    std::vector<Result<ReadResult>> results = co_await read_concurrently(commands, reservation);
    for (Result<ReadResult>& result : results) {
      if (page.is_page_complete()) break;
      if (!result) co_return std::unexpected(std::move(result.error()));
      // A partition within the default limit comes from one read, and needs no view.
      if (byte_limit < isolation_limit && is_cut_short(commands[0].slice, *result)) {
        max_read_count = min_read_count;
        break;
      }
      CO_RETURN_IF_ERROR(co_await reader_.consume_partition(keys[0], *result));
      keys = keys.subspan(1);
    }
  }
  reader_.set_has_more_partitions(!keys.empty());
  co_return Result<>();
}

}  // namespace widecore::cql
