#include "client/throttle.h"

#include <algorithm>

namespace widecore::client {
namespace {

// Nine of ten lookups then take less than 2 ms.
constexpr Duration kLookupTargetLatency = 1200us;

// Requests that take about the target latency even on an idle path would keep a limit active.
constexpr Duration kMaxLimitDuration = 10s;
// The limit of a path ends after that time only once nearly all calls of the session have ended, as
// between the bursts of a sequential caller. With a long timeout, an open loop rarely gets there.
constexpr size_t kBurstCallCountDivisor = 8;
constexpr Duration kMaxSequentialLimitDuration = 2s;
constexpr Duration kMinLongTimeout = 20ms;

constexpr Duration kMaxEvidenceAge = 1s;

// A pool of callers that start one after another looks like a growing queue. An open loop soon has
// more calls than this, or a latency near its timeout.
constexpr size_t kMaxPoolCallCount = 64;

constexpr Duration kMinRateInterval = 50ms;
constexpr size_t kMinRateResultCount = 8;

// A network that is near its capacity still serves every request, with queues of hundreds of
// milliseconds. So a queue is an overload only if it takes a large share of the timeout. That share
// is larger for writes, so that reads are shed first and a bulk load waits.
Duration get_min_overload_latency(RequestKind kind, Duration timeout, size_t session_call_count) {
  const bool is_write = kind == RequestKind::write;
  const Duration latency =
      is_write ? std::max<Duration>(timeout / 4 * 3, 100ms) : std::max<Duration>(timeout / 2, 20ms);
  if (session_call_count <= kMaxPoolCallCount) return latency;
  return std::min<Duration>(latency, is_write ? 5s : 500ms);
}

}  // namespace

// The classes begin at 4 ms, 16 ms, 64 ms, 256 ms and 1,024 ms.
LimitKey::LimitKey(RequestKind request_kind, Duration timeout) : kind(request_kind) {
  for (Duration bound = 4ms; timeout >= bound && timeout_class < kTimeoutClassCount - 1; bound *= 4)
    ++timeout_class;
}

std::shared_ptr<const PathThrottles> PathThrottleFactory::create_throttles() const {
  auto throttles = std::make_shared<PathThrottles>();
  std::ranges::transform(shared_states_, throttles->begin(), [](const SharedState& shared) {
    return std::array{std::make_shared<PathThrottle>(), shared.query_throttle,
                      std::make_shared<PathThrottle>(shared.write_evidence)};
  });
  return throttles;
}

// Writes wait for all their replicas' links, and a node behind a full link may return no result
// for seconds. Its own detector would start the limit only after its queue has grown for that long.
bool PathThrottle::matches_shared_evidence(Duration min_overload_latency, MonotonicTime now) const {
  const OverloadEvidence& evidence = *shared_evidence_;
  return evidence.time > start_time_ && now - evidence.time < kMaxEvidenceAge &&
         in_flight_count_ > evidence.in_flight_count / 2 &&
         now - last_result_send_time_ >= min_overload_latency && !limit_.is_active(now);
}

void PathThrottle::start_limit(Duration min_overload_latency, double results_per_second,
                               MonotonicTime now) {
  const Duration target = std::min(min_overload_latency, timeout_) / 2;
  limit_.start(std::max(target, kLookupTargetLatency), results_per_second, now);
  start_time_ = now;
}

std::optional<MonotonicTime> PathThrottle::check_admission(RequestKind kind, Duration timeout,
                                                           size_t session_call_count,
                                                           MonotonicTime now) {
  timeout_ = timeout;
  const size_t previous_call_count = std::exchange(session_call_count_, session_call_count);
  // A sparse open loop often has no other call either, but its limit holds the target.
  const bool is_burst_start = session_call_count <= previous_call_count / kBurstCallCountDivisor ||
                              (session_call_count <= 1 && limit_.keeps_missing_target());
  if (is_burst_start && limit_.is_active(now) &&
      now - start_time_ >=
          (timeout >= kMinLongTimeout ? kMaxSequentialLimitDuration : kMaxLimitDuration)) {
    limit_.stop();
  }
  if (shared_evidence_) {
    const Duration min_overload_latency =
        get_min_overload_latency(kind, timeout, session_call_count);
    if (matches_shared_evidence(min_overload_latency, now)) {
      start_limit(min_overload_latency, shared_evidence_->results_per_second, now);
    }
  }
  return limit_.check_admission(in_flight_count_, timeout, session_call_count, now);
}

void PathThrottle::record_result(RequestKind kind, MonotonicTime send_time, MonotonicTime now) {
  limit_.record_result(send_time, now);
  last_result_send_time_ = std::max(last_result_send_time_, send_time);
  const QueueGrowthDetector::Observation observation{
      .latency = now - send_time,
      .timeout = timeout_,
      .min_overload_latency = get_min_overload_latency(kind, timeout_, session_call_count_),
      .in_flight_count = in_flight_count_,
      .session_call_count = session_call_count_};
  if (const std::optional<double> rate = detector_.record_result(observation, now)) {
    start_limit(observation.min_overload_latency, *rate, now);
    if (shared_evidence_) {
      *shared_evidence_ = {
          .time = now, .results_per_second = *rate, .in_flight_count = in_flight_count_};
    }
  }
}

std::optional<MonotonicTime> CoreThrottle::check_admission(LimitKey key, Duration timeout,
                                                           size_t session_call_count,
                                                           MonotonicTime now) {
  if (key.kind == RequestKind::lookup) {
    if (const auto time =
            lookup_limit_.check_admission(lookup_count_, timeout, session_call_count, now))
      return time;
  }
  return get_path_throttle(key).check_admission(key.kind, timeout, session_call_count, now);
}

bool CoreThrottle::is_active(LimitKey key, MonotonicTime now) const {
  return (key.kind == RequestKind::lookup && lookup_limit_.is_active(now)) ||
         get_path_throttle(key).is_active(now);
}

bool CoreThrottle::has_lookup_limit(MonotonicTime now) const {
  return lookup_limit_.is_active(now) || std::ranges::any_of(*paths_, [&](const auto& throttles) {
           return throttles[std::to_underlying(RequestKind::lookup)]->is_active(now);
         });
}

void CoreThrottle::record_request(LimitKey key) {
  get_path_throttle(key).record_request();
  lookup_count_ += key.kind == RequestKind::lookup;
}

void CoreThrottle::record_outcome(LimitKey key, Outcome outcome, MonotonicTime send_time,
                                  MonotonicTime now) {
  PathThrottle& path = get_path_throttle(key);
  path.record_end();
  if (outcome == Outcome::result) path.record_result(key.kind, send_time, now);
  if (key.kind != RequestKind::lookup) return;
  --lookup_count_;
  if (outcome == Outcome::result) record_lookup_result(send_time, now);
  // A core sheds only after a lasting overload. All sessions must then start together, or those
  // that are first would end the rejections for the others.
  if (outcome == Outcome::shed && min_latency_ < kLookupTargetLatency &&
      !lookup_limit_.is_active(now)) {
    lookup_limit_.start(kLookupTargetLatency, results_per_second_, now, now + kMaxLimitDuration);
  }
}

void CoreThrottle::record_lookup_result(MonotonicTime send_time, MonotonicTime now) {
  record_round_trip(now - send_time);
  lookup_limit_.record_result(send_time, now);
  const Duration elapsed = now - interval_start_time_;
  if (++interval_result_count_ < kMinRateResultCount || elapsed < kMinRateInterval) return;
  results_per_second_ =
      static_cast<double>(std::exchange(interval_result_count_, 0)) / to_seconds(elapsed);
  interval_start_time_ = now;
}

}  // namespace widecore::client
