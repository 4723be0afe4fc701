#pragma once

#include <optional>

#include "client/throttle.h"
#include "model/read_ramp.h"
#include "runtime/scheduling/latency_tracker.h"

namespace widecore::client {

// The requests whose latencies are compared with each other.
enum class RequestClass : uint8_t { partition_read, other };

// What a session knows about one server core, from all its connections to it. See
// journal/design/replica-score.md.
class CoreScore {
 public:
  explicit CoreScore(
      std::shared_ptr<const PathThrottles> paths = PathThrottleFactory().create_throttles())
      : throttle_(std::move(paths)) {}

  CoreThrottle& get_throttle() { return throttle_; }
  LatencyTracker& get_latency(RequestClass request_class) {
    return latencies_[std::to_underlying(request_class)];
  }

  // Returns whether the expected latency reaches `max_latency`. One slow disk read of a core that
  // often has them does not count, because another replica would only pass it back, unless the core
  // was found slow shortly before.
  bool check_latency(RequestClass request_class, Duration max_latency, MonotonicTime now) {
    const LatencyTracker& latency = get_latency(request_class);
    const Duration wait = latency.get_time_without_response(now);
    const bool is_probe_late = wait >= max_latency && ramp_.excludes_any_key(now);
    const bool is_slow = latency.get_typical_latency(now) >= max_latency ||
                         wait >= std::max(max_latency, LatencyTracker::kColdFactor *
                                                           latency.get_tail_latency(now)) ||
                         (is_probe_late && latency.get_last_latency() >= max_latency);
    // A slow statement of another class must not move reads.
    if (is_slow && request_class == RequestClass::partition_read) {
      ramp_.record_avoidance(now - latency.estimate_latency(now), now);
    }
    return is_slow || is_probe_late;
  }
  // The keys that have not returned yet, after the core was slow for reads or unreachable.
  const ReadRamp& get_ramp() const { return ramp_; }

  // Call when a connection to the core opens or ends.
  void record_connection(MonotonicTime now) {
    if (connection_count_++ == 0 && disconnection_time_) {
      ramp_.record_avoidance(*disconnection_time_, now);
    }
  }
  void record_disconnection(MonotonicTime now) {
    if (--connection_count_ == 0) disconnection_time_ = now;
  }
  // The node is catching up or has a slow disk, and would only forward reads. It takes them back
  // gradually by itself.
  void record_behind_hint(MonotonicTime now) { behind_end_ = now + kAvoidanceDuration; }
  bool is_behind(MonotonicTime now) const { return now < behind_end_; }
  // The node refused a request that another node may accept.
  void record_refusal(MonotonicTime now) { refusal_end_ = now + kAvoidanceDuration; }
  bool has_refused(MonotonicTime now) const { return now < refusal_end_; }
  // The core rejected a request as overloaded. It keeps its own keys.
  void record_overload(MonotonicTime now) { overload_end_ = now + kAvoidanceDuration; }
  bool is_overloaded(MonotonicTime now) const { return now < overload_end_; }

 private:
  static constexpr Duration kAvoidanceDuration = 1s;

  LatencyTracker latencies_[2];
  ReadRamp ramp_;
  CoreThrottle throttle_;
  int connection_count_ = 0;
  std::optional<MonotonicTime> disconnection_time_;
  MonotonicTime behind_end_;
  MonotonicTime refusal_end_;
  MonotonicTime overload_end_;
};

}  // namespace widecore::client
