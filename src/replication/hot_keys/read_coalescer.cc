#include "replication/hot_keys/read_coalescer.h"

#include <ranges>

#include "replication/reconciliation.h"

namespace widecore::replication {
namespace {

// A batch collects reads while the previous one runs, but only for this long, so that one slow
// round does not stall the key.
constexpr Duration kMaxBatchDelay = 200us;
constexpr size_t kMaxBatchCount = 64;
// A read runs alone once it has waited for half of its time, since the batch may have a later
// deadline.
constexpr int kSharedDeadlineDivisor = 2;

Result<ReadResult> copy_outcome(const Result<ReadResult>& result) {
  if (!result) return std::unexpected(result.error());
  return copy_result(*result);
}

}  // namespace

Task<Result<ReadResult>> ReadCoalescer::read_coalesced(ReadFunction execute_read,
                                                       CoordinatorContext& context,
                                                       const ReplicaMap& replica_map,
                                                       const ReadCommand& command,
                                                       RequestOptions options) {
  identity_.clear();
  append_read_command(identity_, command);
  serialize_into(identity_, std::tie(options.consistency, options.has_blocking_read_repair));
  const std::shared_ptr<Batch> newest = find_batch(execute_read);

  if (newest != nullptr && !newest->has_started) {
    const MonotonicTime now = get_cached_time();
    co_await newest->is_finished.wait_until(now +
                                            (options.deadline - now) / kSharedDeadlineDivisor);
    if (newest->result) {
      coalesced_reads_.increment();
      co_return copy_outcome(*newest->result);
    }
    // The error of another read may be due to its own deadline.
    co_return co_await execute_read(context, replica_map, command, options);
  }
  if (batches_.size() >= kMaxBatchCount)
    co_return co_await execute_read(context, replica_map, command, options);

  const auto batch = std::make_shared<Batch>();
  batch->execute_read = execute_read;
  batch->identity.assign(identity_);
  batches_.push_back(batch);
  if (newest != nullptr) {
    co_await newest->is_finished.wait_for(kMaxBatchDelay);
  } else {
    co_await yield_now();
  }
  batch->has_started = true;
  Result<ReadResult> result = co_await execute_read(context, replica_map, command, options);
  std::erase(batches_, batch);
  if (batch.use_count() > 1 && (result || result.error().code == ErrorCode::rate_limited)) {
    batch->result = copy_outcome(result);
  }
  batch->is_finished.set();
  co_return result;
}

std::shared_ptr<ReadCoalescer::Batch> ReadCoalescer::find_batch(ReadFunction execute_read) const {
  for (const std::shared_ptr<Batch>& batch : std::views::reverse(batches_)) {
    if (batch->execute_read == execute_read && batch->identity.view() == identity_.view())
      return batch;
  }
  return nullptr;
}

}  // namespace widecore::replication
