#include "replication/routing/local_score.h"

#include "replication/messages/messages.h"

namespace widecore::replication {
namespace {

// Longer than the interval between two replayed batches.
constexpr Duration kLagAvoidance = 2s;
// One in this many reads is assumed to wait for a sync.
constexpr int kSyncWaitInterval = 4;
constexpr size_t kMaxComparedPeerCount = 4;
constexpr Duration kMaxComparisonInterval = 10ms;
constexpr Duration kLimitsLifetime = 100ms;
// After a pause of the process, the requests that were in flight make its disk look slow.
constexpr Duration kMinSuspectDuration = 5ms;

// With 250,000 keys read during a handover, a tenth of the first reads look like repeated ones.
constexpr size_t kHandoverFilterBitCount = 2 * 1_MiB;

struct DiskLatencyResponse {
  Duration cold_read{};
  Duration cold_write{};
  WIDECORE_FIELDS(cold_read, cold_write)
};

struct DiskLatencyRequest {
  static constexpr rpc::Verb kVerb = kDiskLatencyVerb;
  using Response = DiskLatencyResponse;

  std::monostate reserved;
  WIDECORE_FIELDS(reserved)
};

}  // namespace

LocalScore::LocalScore(rpc::RpcService& rpc, ReplicaDirectory& directory,
                       const MissQueue& miss_queue)
    : rpc_(rpc), directory_(directory), miss_queue_(miss_queue) {
  rpc.register_call_handler<DiskLatencyRequest>(
      [this](rpc::Endpoint /*source*/,
             DiskLatencyRequest /*request*/) -> Task<Result<DiskLatencyResponse>> {
        const MonotonicTime now = get_cached_time();
        co_return DiskLatencyResponse{estimate_moved_miss_latency(now),
                                      disk_.writes.estimate_cold_latency(now)};
      });
}

void LocalScore::record_lag() {
  read_ramp_.record_avoidance(get_cached_time(), get_cached_time() + kLagAvoidance);
}

Task<> LocalScore::hand_over_reads(Duration duration) {
  const MonotonicTime start_time = get_monotonic_time();
  was_read_in_handover_.resize(kHandoverFilterBitCount);
  while (handover_step_ < kHandoverStepCount) {
    ++handover_step_;
    co_await sleep_until(start_time + duration * handover_step_ / kHandoverStepCount);
  }
}

// A key's first read stays here. Most such keys are not read again soon, and another replica needs
// several disk reads for each. The low bits of a token are independent of its replicas and core.
bool LocalScore::record_handover_read(Token token) {
  auto was_read = was_read_in_handover_[token & (kHandoverFilterBitCount - 1)];
  const bool is_repeated = was_read;
  was_read = true;
  return is_repeated && (token & (kHandoverStepCount - 1)) < handover_step_;
}

LocalScore::DiskDelays LocalScore::estimate_local_delays() const {
  const MonotonicTime now = get_cached_time();
  return {disk_.reads.estimate_latency(now),
          disk_.writes.estimate_latency(now) / kSyncWaitInterval};
}

bool LocalScore::is_disk_suspect() const {
  const DiskDelays local = estimate_local_delays();
  const DiskDelays limits = get_cached_time() < limits_expiry_time_
                                ? limits_
                                : DiskDelays{kMinSlowLatency, kMinSlowLatency};
  return local.miss >= limits.miss || local.any_read >= limits.any_read;
}

Task<> LocalScore::compare_disks() {
  if (std::exchange(is_comparing_, true)) co_return;
  const MonotonicTime earliest_avoidance_time = get_cached_time() + kMinSuspectDuration;
  while (is_disk_suspect()) {
    const DiskDelays before = estimate_local_delays();
    // A later response could not show a peer to be faster.
    const Duration interval =
        std::min(std::max(before.miss, before.any_read) / LatencyTracker::kColdFactor,
                 kMaxComparisonInterval);
    const MonotonicTime deadline = get_cached_time() + interval;
    const DiskDelays limits = co_await fetch_limits(deadline);
    const DiskDelays after = estimate_local_delays();
    const MonotonicTime now = get_cached_time();
    // Returns the delay at which the disks are compared again.
    const auto apply_limit = [&](Duration delay, Duration limit, ReadRamp& ramp) {
      if (delay >= std::max(limit, kMinSlowLatency) && now >= earliest_avoidance_time) {
        slow_comparisons_.increment();
        ramp.record_avoidance(now - delay, deadline + 2 * interval);
      }
      return std::max(std::min(limit, 2 * delay), kMinSlowLatency);
    };
    limits_ = {apply_limit(std::min(before.miss, after.miss), limits.miss, miss_ramp_),
               apply_limit(std::min(before.any_read, after.any_read), limits.any_read, read_ramp_)};
    limits_expiry_time_ = now + kLimitsLifetime;
    co_await sleep_until(deadline);
  }
  is_comparing_ = false;
}

// More than half of the peers must be faster.
Task<LocalScore::DiskDelays> LocalScore::fetch_limits(MonotonicTime deadline) {
  std::vector<rpc::Endpoint> peers = directory_.list_connected_peers();
  if (peers.empty()) co_return DiskDelays{Duration::max(), Duration::max()};
  std::ranges::shuffle(peers, get_random());
  peers.resize(std::min(peers.size(), kMaxComparedPeerCount));
  std::vector<Task<DiskDelays>> calls;
  calls.reserve(peers.size());
  for (const rpc::Endpoint& peer : peers) calls.push_back(fetch_peer_limits(peer, deadline));
  std::vector<DiskDelays> limits = co_await when_all(std::move(calls));
  const auto find_median = [&](Duration DiskDelays::* delay) {
    std::ranges::sort(limits, {}, delay);
    return limits[limits.size() / 2].*delay;
  };
  co_return DiskDelays{find_median(&DiskDelays::miss), find_median(&DiskDelays::any_read)};
}

Task<LocalScore::DiskDelays> LocalScore::fetch_peer_limits(rpc::Endpoint peer,
                                                           MonotonicTime deadline) {
  const MonotonicTime start_time = get_cached_time();
  const Result<DiskLatencyResponse> response =
      co_await rpc_.call(peer, DiskLatencyRequest(), deadline);
  if (!response) {
    // An older node has no handler.
    const bool is_unsupported = response.error().code == ErrorCode::not_ready;
    const Duration limit = is_unsupported ? kMinStalledLatency : Duration::max();
    co_return DiskDelays{limit, limit};
  }
  const auto clamp_latency = [](Duration latency) { return std::clamp<Duration>(latency, {}, 1h); };
  // The round trip includes the link and the queue of the peer's CPU.
  const Duration miss = LatencyTracker::kColdFactor * (get_cached_time() - start_time) +
                        clamp_latency(response->cold_read);
  co_return DiskDelays{miss, miss + clamp_latency(response->cold_write) / kSyncWaitInterval};
}

}  // namespace widecore::replication
