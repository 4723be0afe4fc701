#include "replication/replica/snapshot_registry.h"

namespace widecore::replication {
namespace {

constexpr size_t kMaxSnapshotCount = 1024;
// The reads of a view follow each other at once, so its coordinator has then probably failed.
constexpr Duration kIdleTimeout = 250ms;

}  // namespace

Task<Result<SnapshotRegistry::SnapshotPointer>> SnapshotRegistry::acquire_snapshot(
    PartitionKey key, SnapshotReference reference) {
  const MonotonicTime deadline =
      get_monotonic_time() + std::min<Duration>(reference.timeout_ms * 1ms, kMaxSnapshotTimeout);
  if (reference.is_new) CO_RETURN_IF_ERROR(co_await open_snapshot(key, reference.id, deadline));
  const auto found = entries_.find(reference.id);
  if (found == entries_.end() || found->second.snapshot->get_key() != key) {
    co_return make_error(ErrorCode::overloaded,
                         "the replica has discarded the snapshot of the partition with token {}",
                         key.token);
  }
  Entry& entry = found->second;
  entry.last_use_time = get_cached_time();
  entry.expiry_timer.arm_at(deadline);
  co_return entry.snapshot;
}

void SnapshotRegistry::close_snapshot(SnapshotId id) {
  entries_.erase(id);
  snapshot_count_.set_value(std::ssize(entries_));
  snapshot_closed_.notify_all();
}

Task<Result<>> SnapshotRegistry::open_snapshot(PartitionKey key, SnapshotId id,
                                               MonotonicTime deadline) {
  const Semaphore::Permit permit = co_await opening_mutex_.acquire(1, deadline);
  while (true) {
    Result<> opened = try_open_snapshot(key, id);
    const MonotonicTime now = get_monotonic_time();
    if (opened || opened.error().code != ErrorCode::overloaded || now >= deadline) co_return opened;
    if (try_evict_idle_snapshot()) {
      co_await yield_if_needed();
    } else {
      co_await snapshot_closed_.wait_until(std::min(deadline, now + kIdleTimeout / 4));
    }
  }
}

Result<> SnapshotRegistry::try_open_snapshot(const PartitionKey& key, SnapshotId id) {
  if (entries_.size() >= kMaxSnapshotCount) {
    return make_error(ErrorCode::overloaded, "{} reads of large partitions are in progress",
                      entries_.size());
  }
  ASSIGN_OR_RETURN(SnapshotPointer snapshot, store_.open_partition_snapshot(key));
  Entry& entry = entries_[id];
  entry.snapshot = std::move(snapshot);
  entry.last_use_time = get_cached_time();
  entry.expiry_timer.set_callback([this, id] { close_snapshot(id); });
  snapshot_count_.set_value(std::ssize(entries_));
  return {};
}

bool SnapshotRegistry::try_evict_idle_snapshot() {
  const auto idle = std::ranges::find_if(entries_, [](const auto& item) {
    const Entry& entry = item.second;
    return entry.snapshot.use_count() == 1 &&
           get_cached_time() - entry.last_use_time >= kIdleTimeout;
  });
  if (idle == entries_.end()) return false;
  close_snapshot(idle->first);
  return true;
}

}  // namespace widecore::replication
