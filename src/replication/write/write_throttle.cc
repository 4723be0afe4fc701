#include "replication/write/write_throttle.h"

#include "replication/messages/messages.h"

namespace widecore::replication {
namespace {

// 3 MiB/s, or about 16,000 small writes per second and core.
constexpr Duration kRateWindow = 500ms;
constexpr size_t kMinBulkBytesPerWindow = 1536_KiB;
// The delays lower the rate, which must not end them at once.
constexpr Duration kBulkLoadTimeout = 5s;

// Several coordinators share a replica's log queue of 4 MiB.
constexpr size_t kMaxLagBytes = 384_KiB;
constexpr Duration kProbeInterval = 20ms;
constexpr Duration kMaxSilence = 100ms;
// Longer than a flush waits for compaction.
constexpr Duration kMaxWriteStall = 5s;

}  // namespace

void WriteThrottle::record_write(size_t size_bytes) {
  const MonotonicTime now = get_cached_time();
  if (now >= window_end_) {
    window_end_ = now + kRateWindow;
    window_bytes_ = 0;
  }
  window_bytes_ += size_bytes;
  if (window_bytes_ >= kMinBulkBytesPerWindow) bulk_load_deadline_ = now + kBulkLoadTimeout;
}

bool WriteThrottle::should_wait_for(Replica& replica, size_t baseline_bytes) {
  if (!replica.is_log_queue_full &&
      replica.unacknowledged_write_bytes <= baseline_bytes + kMaxLagBytes) {
    return false;
  }
  const MonotonicTime now = get_cached_time();
  if (now - replica.last_acknowledgement_time >= kMaxWriteStall) return false;
  if (replica.is_local()) return true;
  const Duration silence =
      now - std::max(replica.last_acknowledgement_time, replica.last_probe_response_time);
  if (silence >= kProbeInterval && !replica.is_probe_in_flight) spawn(probe_replica(replica));
  return silence < kMaxSilence;
}

// A check of no keys needs no disk, so a replica answers it while its writes are stalled.
Task<> WriteThrottle::probe_replica(Replica& replica) {
  replica.is_probe_in_flight = true;
  ByteBuffer request;
  append_varint(request, NodeId{0});
  if (co_await rpc_.call_raw(replica.peer->get_endpoint(), kCheckVerb, std::move(request),
                             get_monotonic_time() + kMaxSilence)) {
    replica.last_probe_response_time = get_cached_time();
  } else {
    co_await sleep_for(kProbeInterval);
  }
  replica.is_probe_in_flight = false;
}

}  // namespace widecore::replication
