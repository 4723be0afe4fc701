#include "replication/routing/lookup_load.h"

#include "replication/replication_metrics.h"
#include "runtime/scheduling/backlog.h"

namespace widecore::replication {
namespace {

// Above this contended load, queueing and the batching intervals use up a lookup's latency budget.
// See journal/design/bulk-class.md.
constexpr double kMaxModerateLoad = 0.75;
// The load is also high if more lookups are late, as when flushes and compaction delay the disk.
constexpr double kMaxLateShare = 0.01;
constexpr double kLateShareSampleCount = 256;
// This leaves time for the network within a budget of 2 ms. On a network whose round trip takes
// about as long, a lookup is late at a multiple of the fastest one.
constexpr Duration kMinLateLatency = 1400us;
constexpr int kLateLatencyFactor = 2;
// Occasional reads, such as health checks, do not slow a bulk load.
constexpr double kMinLookupsPerSecond = 100;
constexpr Duration kRateWindow = 100ms;
// The first covers a pause of the writes. The second is the window of get_contended_load().
constexpr Duration kModerateLoadTimeout = 1s;
constexpr Duration kHighLoadTimeout = 10ms;

uint64_t count_lookups(const ReplicationMetrics& metrics) {
  return metrics.local_tracked_reads.get_value() + metrics.remote_tracked_reads.get_value() +
         metrics.digest_reads.get_value() + metrics.replica_reads.get_value() +
         metrics.replica_checks.get_value();
}

}  // namespace

LookupLoad LookupLoadMonitor::get_local_load() {
  if (const Duration elapsed = get_cached_time() - window_start_time_; elapsed >= kRateWindow) {
    const uint64_t lookup_count = count_lookups(metrics_);
    has_local_lookups_ = static_cast<double>(lookup_count - window_start_lookup_count_) >=
                         kMinLookupsPerSecond * to_seconds(elapsed);
    if (const Duration latency = std::exchange(window_min_latency_, Duration::max());
        latency != Duration::max()) {
      // Even the fastest lookup was late, so the round trip has grown and the average is obsolete.
      if (latency / kLateLatencyFactor > late_latency_) late_share_ = 0;
      late_latency_ = std::max(kMinLateLatency, kLateLatencyFactor * latency);
    }
    // With few lookups, the average would otherwise remember a stall for seconds.
    late_share_ /= 2;
    window_start_lookup_count_ = lookup_count;
    window_start_time_ = get_cached_time();
  }
  if (!has_local_lookups_) return LookupLoad::none;
  return late_share_ > kMaxLateShare || get_contended_load() > kMaxModerateLoad
             ? LookupLoad::high
             : LookupLoad::moderate;
}

void LookupLoadMonitor::record_lookup_latency(Duration latency) {
  window_min_latency_ = std::min(window_min_latency_, latency);
  late_share_ += ((latency > late_latency_ ? 1 : 0) - late_share_) / kLateShareSampleCount;
}

void LookupLoadMonitor::record_replica_load(LookupLoad load) {
  moderate_load_end_time_ = get_cached_time() + kModerateLoadTimeout;
  if (load == LookupLoad::high) high_load_end_time_ = get_cached_time() + kHighLoadTimeout;
}

LookupLoad LookupLoadMonitor::get_max_load() {
  const MonotonicTime now = get_cached_time();
  const LookupLoad replica_load = now < high_load_end_time_       ? LookupLoad::high
                                  : now < moderate_load_end_time_ ? LookupLoad::moderate
                                                                  : LookupLoad::none;
  return std::max(get_local_load(), replica_load);
}

}  // namespace widecore::replication
