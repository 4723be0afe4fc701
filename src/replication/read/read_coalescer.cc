#include "replication/read/read_coalescer.h"

#include "replication/read/reconciliation.h"

namespace widecore::replication {
namespace {

constexpr size_t kMaxBatchCount = 64;
// A read runs alone once it has waited for half of its time, since the batch may have a later
// deadline.
constexpr int kSharedDeadlineDivisor = 2;

Result<ReadResult> copy_outcome(const Result<ReadResult>& result) {
  if (!result) return std::unexpected(result.error());
  return copy_result(*result);
}

}  // namespace

Task<Result<ReadResult>> ReadCoalescer::read_coalesced(Reader& reader,
                                                       const ReplicaMap& replica_map,
                                                       const ReadCommand& command,
                                                       RequestOptions options) {
  identity_.clear();
  append_read_command(identity_, command);
  serialize_into(identity_, std::tie(options.consistency, options.has_blocking_read_repair,
                                     options.schema_epoch, options.required_replica_mask));
  const std::shared_ptr<Batch> open_batch = find_batch(reader);

  if (open_batch != nullptr) {
    const MonotonicTime now = get_cached_time();
    co_await open_batch->is_finished.wait_until(now +
                                                (options.deadline - now) / kSharedDeadlineDivisor);
    if (open_batch->result) {
      coalesced_reads_.increment();
      co_return copy_outcome(*open_batch->result);
    }
    // The error of another read may be due to its own deadline.
    co_return co_await reader.execute_read(replica_map, command, options);
  }
  if (open_batches_.size() >= kMaxBatchCount)
    co_return co_await reader.execute_read(replica_map, command, options);

  const auto batch = std::make_shared<Batch>();
  batch->reader = &reader;
  batch->identity.assign(identity_);
  open_batches_.push_back(batch);
  co_await yield_now();
  std::erase(open_batches_, batch);
  Result<ReadResult> result = co_await reader.execute_read(replica_map, command, options);
  if (batch.use_count() > 1 && (result || result.error().code == ErrorCode::rate_limited)) {
    batch->result = copy_outcome(result);
  }
  batch->is_finished.set();
  co_return result;
}

std::shared_ptr<ReadCoalescer::Batch> ReadCoalescer::find_batch(const Reader& reader) const {
  for (const std::shared_ptr<Batch>& batch : open_batches_) {
    if (batch->reader == &reader && batch->identity.view() == identity_.view()) return batch;
  }
  return nullptr;
}

}  // namespace widecore::replication
