#pragma once

#include <array>
#include <memory>
#include <utility>

#include "client/queue_growth_detector.h"

namespace widecore::client {

// The requests that share a limit. Those of a kind have similar latencies.
enum class RequestKind : uint8_t { lookup, query, write };

// Requests share a path's limit only if their timeouts are similar too. A latency that is an
// overload for one timeout is harmless for a much longer one.
struct LimitKey {
  static constexpr size_t kTimeoutClassCount = 6;

  LimitKey(RequestKind request_kind, Duration timeout);

  RequestKind kind;
  uint8_t timeout_class = 0;
};

// The last evidence of an overload that one of several throttles has found in its results.
struct OverloadEvidence {
  MonotonicTime time = MonotonicTime::min();
  double results_per_second = 0;
  size_t in_flight_count = 0;
};

// Limits one session's requests of one kind while they fill a queue anywhere on their path.
class PathThrottle {
 public:
  PathThrottle() = default;
  explicit PathThrottle(std::shared_ptr<OverloadEvidence> shared_evidence)
      : shared_evidence_(std::move(shared_evidence)) {}

  // See ConcurrencyLimit.
  std::optional<MonotonicTime> check_admission(RequestKind kind, Duration timeout,
                                               size_t session_call_count, MonotonicTime now);
  bool is_active(MonotonicTime now) const { return limit_.is_active(now); }

  void record_request() { ++in_flight_count_; }
  void record_end() { --in_flight_count_; }
  void record_result(RequestKind kind, MonotonicTime send_time, MonotonicTime now);

 private:
  bool matches_shared_evidence(Duration min_overload_latency, MonotonicTime now) const;
  void start_limit(Duration min_overload_latency, double results_per_second, MonotonicTime now);

  const std::shared_ptr<OverloadEvidence> shared_evidence_;  // Optional.
  MonotonicTime start_time_ = MonotonicTime::min();          // Of the last start_limit().
  MonotonicTime last_result_send_time_;
  ConcurrencyLimit limit_;
  QueueGrowthDetector detector_;
  size_t in_flight_count_ = 0;
  // Of the last call.
  Duration timeout_ = Duration::max();
  size_t session_call_count_ = 0;
};

// By timeout class, and then by RequestKind. A session may have too few requests for each core to
// measure a queue, so the cores of a node share them.
using PathThrottles =
    std::array<std::array<std::shared_ptr<PathThrottle>, 3>, LimitKey::kTimeoutClassCount>;

// Creates the throttles of each node of one session. All nodes share those of queries, since each
// query needs many of them.
class PathThrottleFactory {
 public:
  std::shared_ptr<const PathThrottles> create_throttles() const;

 private:
  struct SharedState {
    std::shared_ptr<PathThrottle> query_throttle = std::make_shared<PathThrottle>();
    std::shared_ptr<OverloadEvidence> write_evidence = std::make_shared<OverloadEvidence>();
  };

  std::array<SharedState, LimitKey::kTimeoutClassCount> shared_states_;
};

// Applies the limits of a node to one of its cores, and limits the lookups of that core while it
// has no CPU time for them. See docs/internals/overload.md.
class CoreThrottle {
 public:
  enum class Outcome : uint8_t {
    result,  // Also a server's timeout, which has waited in the same queues.
    shed,
    failure,
  };

  explicit CoreThrottle(std::shared_ptr<const PathThrottles> paths) : paths_(std::move(paths)) {}

  // See PathThrottle.
  std::optional<MonotonicTime> check_admission(LimitKey key, Duration timeout,
                                               size_t session_call_count, MonotonicTime now);
  // Whether requests of `key` to this core are limited.
  bool is_active(LimitKey key, MonotonicTime now) const;
  // The same for lookups with any timeout.
  bool has_lookup_limit(MonotonicTime now) const;

  void record_round_trip(Duration latency) { min_latency_ = std::min(min_latency_, latency); }
  // Each request is followed by one call of record_outcome(), also if it was abandoned.
  void record_request(LimitKey key);
  void record_outcome(LimitKey key, Outcome outcome, MonotonicTime send_time, MonotonicTime now);

 private:
  PathThrottle& get_path_throttle(LimitKey key) const {
    return *(*paths_)[key.timeout_class][std::to_underlying(key.kind)];
  }
  void record_lookup_result(MonotonicTime send_time, MonotonicTime now);

  const std::shared_ptr<const PathThrottles> paths_;
  ConcurrencyLimit lookup_limit_;
  size_t lookup_count_ = 0;  // In flight.
  // On a network that is too slow for the target latency, the server sheds alone.
  Duration min_latency_ = Duration::max();
  double results_per_second_ =
      0;  // Of lookups, in the interval that ended at `interval_start_time_`.
  MonotonicTime interval_start_time_;
  size_t interval_result_count_ = 0;
};

}  // namespace widecore::client
