#include "convergence/purge/cluster_clock.h"

#include <algorithm>

#include "base/logging.h"
#include "convergence/purge/purge_messages.h"
#include "runtime/record_file.h"
#include "runtime/timer.h"

namespace widecore::convergence {
namespace {

constexpr RecordFormat kStateFormat{"WCCLOCKS", 1};
// A larger cluster is sampled.
constexpr size_t kMaxPeerCount = 48;
// With fewer readings, a peer that is down and has never answered is asked at each step check.
constexpr size_t kMinReadingCount = 4;
constexpr size_t kMaxAcceptedOffsetCount = 16;
// This also bounds the error of a reading.
constexpr Duration kCallTimeout = 500ms;
constexpr Duration kStepCheckInterval = 1s;
constexpr Duration kSteppedPeerPollInterval = 20ms;
constexpr Duration kStepComparisonTimeout = 1s;
constexpr Duration kSavePollInterval = 10ms;
constexpr Duration kMinStep = 250ms;
constexpr Duration kMaxMeasurementInterval = 30s;

// All times count from the Unix epoch.
struct ClockReading {
  Duration wall_time{};
  std::optional<Duration> confirmed_time;
  bool is_verified = true;               // Whether the node dates writes by `wall_time`.
  std::vector<Duration> accepted_times;  // See ClusterClock::accepted_offsets_.
  WIDECORE_FIELDS(wall_time, confirmed_time, is_verified, accepted_times)
};

struct ClockRequest {
  static constexpr rpc::Verb kVerb{99, rpc::Lane::control, SchedulingClass::system};
  using Response = ClockReading;

  WIDECORE_FIELDS()
};

// The health query of 0.1.0 and 0.2.0, which is their only message that reports the wall clock.
struct LegacyHealthQuery {
  static constexpr rpc::Verb kVerb{240, rpc::Lane::control, SchedulingClass::system};
  struct Response {
    bool is_complete_replica = false;
    std::vector<std::string> problems;
    std::string version;
    int64_t wall_microseconds = 0;
    WIDECORE_FIELDS(is_complete_replica, problems, version, wall_microseconds)
  };

  WIDECORE_FIELDS()
};

// Returns all other members, or a sample that prefers those that are up. Nodes with adjacent ids
// often share a rack and a time server, so the sample is spread evenly over the ids.
std::vector<NodeId> select_peers(const cluster::ClusterService& cluster) {
  const cluster::ClusterMetadata& metadata = *cluster.get_metadata();
  const size_t node_count = metadata.get_nodes().size();
  std::vector<NodeId> candidates;
  for (const bool is_up : {true, false}) {
    for (size_t distance = 1; distance < node_count && (is_up || candidates.size() < kMaxPeerCount);
         ++distance) {
      const auto node = static_cast<NodeId>((metadata.get_local_node_id() + distance) % node_count);
      if (metadata.get_node(node).is_participant() && cluster.is_node_up(node) == is_up) {
        candidates.push_back(node);
      }
    }
  }
  std::vector<NodeId> peers(std::min(candidates.size(), kMaxPeerCount));
  for (size_t index = 0; index < peers.size(); ++index) {
    peers[index] = candidates[index * candidates.size() / peers.size()];
  }
  return peers;
}

template <typename Request>
Task<Result<typename Request::Response>> call_peer(rpc::RpcService& rpc, rpc::Endpoint endpoint) {
  const MonotonicTime deadline = get_monotonic_time() + kCallTimeout;
  auto response = co_await rpc.call(endpoint, Request(), deadline);
  // The response may have waited through a pause of this process.
  if (get_monotonic_time() <= deadline) co_return response;
  co_return make_error(ErrorCode::timeout, "the clock reading is outdated");
}

Duration subtract_monotonic_time(Duration time) {
  return time - get_monotonic_time().time_since_epoch();
}

bool supports_clock_request(rpc::RpcService& rpc, rpc::Endpoint endpoint) {
  return rpc.get_peer(endpoint, rpc::Lane::control).get_protocol_version() >= 4;
}

// A node of an earlier release reports its confirmed time in whole seconds, and not during a
// topology change.
Task<Result<PeerOffsets>> measure_legacy_peer(rpc::RpcService& rpc, rpc::Endpoint endpoint) {
  PeerOffsets offsets{.is_legacy = true};
  const auto probe = co_await call_peer<PurgeProbeRequest>(rpc, endpoint);
  if (probe) offsets.confirmed = subtract_monotonic_time(probe->wall_time * 1s);
  CO_ASSIGN_OR_RETURN(const auto health, co_await call_peer<LegacyHealthQuery>(rpc, endpoint));
  offsets.wall = subtract_monotonic_time(health.wall_microseconds * 1us);
  co_return offsets;
}

Task<Result<PeerOffsets>> measure_peer(rpc::RpcService& rpc, rpc::Endpoint endpoint) {
  const Result<ClockReading> reading = co_await call_peer<ClockRequest>(rpc, endpoint);
  if (!reading) {
    if (supports_clock_request(rpc, endpoint) || reading.error().code == ErrorCode::timeout) {
      co_return std::unexpected(reading.error());
    }
    co_return co_await measure_legacy_peer(rpc, endpoint);
  }
  PeerOffsets offsets{.wall = subtract_monotonic_time(reading->wall_time),
                      .is_verified = reading->is_verified};
  if (reading->confirmed_time)
    offsets.confirmed = subtract_monotonic_time(*reading->confirmed_time);
  std::ranges::transform(reading->accepted_times, std::back_inserter(offsets.accepted),
                         subtract_monotonic_time);
  co_return offsets;
}

}  // namespace

ClusterClock::ClusterClock(rpc::RpcService& rpc, cluster::ClusterService& cluster,
                           std::string state_path, Duration margin,
                           PublishFunction publish_estimate)
    : rpc_(rpc),
      cluster_(cluster),
      state_path_(std::move(state_path)),
      margin_(margin),
      publish_estimate_(std::move(publish_estimate)) {}

Task<Result<>> ClusterClock::load_state(WallSeconds min_write_time) {
  auto state = co_await load_record_file<ConfirmedClock::State>(kStateFormat, state_path_);
  if (!state && state.error().code == ErrorCode::unsupported_version) {
    co_return std::unexpected(state.error());
  }
  if (!state && min_write_time != 0) {
    const Duration time = min_write_time * 1s + margin_;
    state = ConfirmedClock::State{time, time};
  }
  if (state) confirmed_clock_.restore_state(*state);
  has_confirmed_time_ = state.has_value();
  rpc_.register_call_handler<ClockRequest>(
      [this](rpc::Endpoint /*source*/, ClockRequest /*request*/) -> Task<Result<ClockReading>> {
        ClockReading reading{get_wall_time().time_since_epoch()};
        reading.is_verified =
            !needs_peer_clock_ && estimate_.is_current_offset(measure_wall_offset());
        if (!reading.is_verified && has_uncompared_step()) step_detected_.notify_all();
        if (has_confirmed_time_) {
          reading.confirmed_time =
              get_monotonic_time().time_since_epoch() + confirmed_clock_.get_offset();
        }
        for (const Duration offset : accepted_offsets_) {
          reading.accepted_times.push_back(get_monotonic_time().time_since_epoch() + offset);
        }
        co_return reading;
      });
  co_return {};
}

Task<> ClusterClock::start_service() {
  co_await measure_peers();
  spawn(SchedulingClass::system, run_measurement_loop());
}

WallSeconds ClusterClock::get_seconds() {
  if (!estimate_.confirmed_offset) return 0;
  return std::min<int64_t>(confirmed_clock_.get_seconds(),
                           ClockEstimate::compute_unix_time(*estimate_.confirmed_offset));
}

WallSeconds ClusterClock::get_median_seconds() {
  const Duration offset = estimate_.majority ? estimate_.majority->max_offset : local_offset_;
  return std::max<int64_t>(get_seconds(), ClockEstimate::compute_unix_time(offset));
}

Task<> ClusterClock::reset_offsets() {
  confirmed_clock_.reset_offsets();
  compared_offset_ = measure_wall_offset();
  has_confirmed_time_ = true;
  peer_offsets_.clear();
  accepted_offsets_.clear();
  initial_peer_offset_.reset();
  unclamped_peer_offset_.reset();
  co_await publish_estimate();
}

Task<> ClusterClock::lower_confirmed_time() {
  confirmed_clock_.limit_offset_to_wall_clock();
  initial_peer_offset_.reset();
  unclamped_peer_offset_.reset();
  co_await publish_confirmed_time();
}

Task<Duration> ClusterClock::confirm_wall_clock() {
  const Duration previous_offset = confirmed_clock_.get_offset();
  const Duration offset = measure_wall_offset();
  confirmed_clock_.raise_offset(offset);
  has_confirmed_time_ = true;
  co_await publish_confirmed_time();
  co_return offset - previous_offset;
}

Task<> ClusterClock::publish_confirmed_time() {
  co_await publish_estimate();
  while (is_saving_) co_await sleep_for(kSavePollInterval);
  co_await save_state();
}

Task<> ClusterClock::measure_first_peer(NodeId peer) {
  if (!estimate_.needs_peer_clock) co_return;
  const Result<PeerOffsets> offsets =
      co_await measure_peer(rpc_, cluster_.get_metadata()->get_node(peer).get_endpoint());
  if (!offsets) co_return;
  record_reading(peer, *offsets);
  co_await publish_estimate();
}

Task<> ClusterClock::accept_missing_peers() {
  needs_peer_clock_ = false;
  return publish_estimate();
}

Task<> ClusterClock::wait_for_step_comparison() {
  const MonotonicTime deadline = get_monotonic_time() + kStepComparisonTimeout;
  while (has_uncompared_step()) {
    step_detected_.notify_all();
    if (!co_await comparison_finished_.wait_until(deadline)) break;
  }
}

bool ClusterClock::has_uncompared_step() const {
  return std::chrono::abs(measure_wall_offset() - compared_offset_) > kMinStep;
}

Task<> ClusterClock::wait_for_stepped_peers() {
  const auto is_comparing = [&](const auto& entry) {
    return agrees_with_local_clock(entry.second) && !is_peer_verified_.at(entry.first);
  };
  const MonotonicTime deadline = get_monotonic_time() + kStepComparisonTimeout;
  while (estimate_.is_current_offset(local_offset_) &&
         std::ranges::any_of(peer_offsets_, is_comparing) && get_monotonic_time() < deadline) {
    co_await sleep_for(kSteppedPeerPollInterval);
    co_await measure_peers();
  }
}

Task<> ClusterClock::run_measurement_loop() {
  const Duration interval = std::min(margin_ / 2, kMaxMeasurementInterval);
  bool are_all_measured = false;
  // A member that has joined since the last measurement can change the majority.
  const auto needs_reading = [&](NodeId peer) {
    return cluster_.is_node_up(peer) && !peer_offsets_.contains(peer);
  };
  while (true) {
    // A slow disk must not delay a measurement.
    if (!is_saving_) spawn(save_state());
    const MonotonicTime end_time = get_monotonic_time() + interval;
    const bool had_confirmed_time = has_confirmed_time_;  // The first one is saved at once.
    for (bool is_due = false; !is_due && has_confirmed_time_ == had_confirmed_time;) {
      co_await step_detected_.wait_for(kStepCheckInterval);
      is_due = get_monotonic_time() >= end_time;
      if (is_due || !are_all_measured || needs_peer_clock_ || !has_confirmed_time_ ||
          !estimate_.is_current_offset(local_offset_) || has_uncompared_step() ||
          std::ranges::any_of(select_peers(cluster_), needs_reading)) {
        const Duration offset = measure_wall_offset();
        is_comparing_step_ = has_uncompared_step() && !estimate_.is_current_offset(offset);
        are_all_measured = co_await measure_peers();
        if (is_comparing_step_) {
          co_await wait_for_stepped_peers();
          is_comparing_step_ = false;
          co_await publish_estimate();
        }
        compared_offset_ = offset;
        comparison_finished_.notify_all();
      }
    }
  }
}

// A peer that does not answer usually keeps its last reading, so that the nodes of a partition
// still detect a step of their clocks.
Task<bool> ClusterClock::measure_peers() {
  const std::vector<NodeId> peers = select_peers(cluster_);
  if (peers.empty()) {
    agreed_offset_ = measure_wall_offset();
    needs_peer_clock_ = false;
  }
  std::vector<Task<Result<PeerOffsets>>> calls;
  calls.reserve(peers.size());
  for (const NodeId peer : peers) {
    calls.push_back(measure_peer(rpc_, cluster_.get_metadata()->get_node(peer).get_endpoint()));
  }
  const std::vector<Result<PeerOffsets>> outcomes = co_await when_all(std::move(calls));
  // The selection changes while an isolated node marks its peers down.
  if (peers.empty() || std::ranges::any_of(outcomes, &Result<PeerOffsets>::has_value)) {
    std::erase_if(peer_offsets_, [&](const auto& entry) {
      const auto peer = std::ranges::find(peers, entry.first);
      return peer == peers.end() ||
             (!outcomes[peer - peers.begin()] && is_obsolete_reading(entry.first, entry.second));
    });
  }
  for (size_t index = 0; index < peers.size(); ++index) {
    if (outcomes[index]) record_reading(peers[index], *outcomes[index]);
  }
  adopt_confirmed_time(outcomes);
  co_await publish_estimate();
  co_return std::ranges::all_of(peers, [&](NodeId peer) {
    return peer_offsets_.contains(peer) ||
           (!cluster_.is_node_up(peer) && peer_offsets_.size() >= kMinReadingCount);
  });
}

// An earlier release trusts any clock at its start. So its time counts only as far as every peer
// confirms it, and only once: the monotonic clock measures the time from then on. A node without
// any confirmed time takes the lowest one of the peers that answer.
void ClusterClock::adopt_confirmed_time(const std::vector<Result<PeerOffsets>>& outcomes) {
  std::optional<Duration> confirmed_offset;
  std::optional<Duration> min_offset;
  bool are_all_read = true;
  for (const Result<PeerOffsets>& offsets : outcomes) {
    // An earlier release always has a time, but its purge probe can fail.
    are_all_read &= offsets && (offsets->confirmed || !offsets->is_legacy);
    if (!offsets || !offsets->confirmed) continue;
    min_offset = std::min(min_offset.value_or(Duration::max()), *offsets->confirmed);
    if (!offsets->is_legacy) confirmed_offset = std::max(confirmed_offset, offsets->confirmed);
  }
  if (are_all_read && !has_adopted_common_time_) {
    confirmed_offset = std::max(confirmed_offset, min_offset);
    // A slow local clock limits the adoption until its correction.
    has_adopted_common_time_ = min_offset <= measure_wall_offset() + margin_;
  }
  // A peer may miss one comparison. A longer wait would leave the upgraded nodes without a time to
  // offer, so that a returning member would trust its wall clock.
  const bool is_repeated_comparison = provisional_offset_.has_value();
  if (min_offset && !has_confirmed_time_) {
    provisional_offset_ = std::min(
        {provisional_offset_.value_or(Duration::max()), *min_offset, measure_wall_offset()});
    const Duration time =
        get_monotonic_time().time_since_epoch() + confirmed_offset.value_or(*provisional_offset_);
    confirmed_clock_.restore_state({time, time});
  }
  // The wall clock is trusted if no peer has a confirmed time.
  if (confirmed_offset || are_all_read || is_repeated_comparison) has_confirmed_time_ = true;
  if (confirmed_offset) {
    confirmed_clock_.raise_offset(std::min(*confirmed_offset, measure_wall_offset()));
  }
}

// A peer with the same clock has accepted what this node would have without its restart.
void ClusterClock::record_reading(NodeId peer, const PeerOffsets& offsets) {
  peer_offsets_[peer] = offsets.wall;
  is_peer_verified_[peer] = offsets.is_verified;
  if (needs_peer_clock_ && (offsets.confirmed || offsets.is_legacy)) {
    const Duration offset = offsets.confirmed.value_or(offsets.wall);
    unclamped_peer_offset_ = std::max(unclamped_peer_offset_.value_or(offset), offset);
  }
  if (needs_peer_clock_ && !offsets.accepted.empty() &&
      (accepted_offsets_.empty() || agrees_with_local_clock(offsets.wall))) {
    accepted_offsets_ = offsets.accepted;
  }
}

bool ClusterClock::agrees_with_local_clock(Duration peer_offset) const {
  const Duration offset = measure_wall_offset();
  return offset >= peer_offset - margin_ && offset <= peer_offset + kCallTimeout + margin_;
}

// A step of the local clock alone leaves `accepted_offsets_` unchanged, so it discards no reading.
// A reading that is in the majority survives a lost response while its peer is up.
bool ClusterClock::is_obsolete_reading(NodeId peer, Duration offset) const {
  return !accepted_offsets_.empty() &&
         std::chrono::abs(offset - accepted_offsets_.back()) > margin_ + kCallTimeout &&
         (!cluster_.is_node_up(peer) || !estimate_.is_current_offset(offset));
}

ClockEstimate::Majority ClusterClock::compute_majority() {
  std::vector<Duration> offsets{local_offset_};
  for (const auto& [peer, offset] : peer_offsets_) offsets.push_back(offset);
  std::ranges::sort(offsets);
  Duration lower = offsets[(offsets.size() - 1) / 2];
  Duration upper = offsets[offsets.size() / 2];
  const auto is_unchanged = [&](Duration offset) {
    return agreed_offset_ && std::chrono::abs(offset - *agreed_offset_) <= margin_;
  };
  // In a tie, the clocks that have left the last agreed time lose.
  if (upper - lower <= margin_) {
    agreed_offset_ = lower;
  } else if (is_unchanged(lower)) {
    upper = lower;
  } else if (is_unchanged(upper)) {
    lower = upper;
  }
  return {lower + kCallTimeout, upper};
}

// Nodes that start together behind a partition may share a wrong time server.
bool ClusterClock::can_verify_local_clock() const {
  size_t agreeing_count = 1;
  for (const auto& [peer, offset] : peer_offsets_) {
    if (!agrees_with_local_clock(offset)) continue;
    if (is_peer_verified_.at(peer)) return true;
    ++agreeing_count;
  }
  return 2 * agreeing_count > select_peers(cluster_).size() + 1;
}

// The majority's time is accepted if the local clock agrees with it, or if it was accepted before.
// Such a return is a correction, so the times that were accepted since are removed.
void ClusterClock::update_accepted_offsets() {
  const auto is_current = [&](Duration offset) { return estimate_.is_current_offset(offset); };
  const bool is_local_clock_current = is_current(local_offset_);
  if (!is_local_clock_current &&
      (accepted_offsets_.empty() || is_current(accepted_offsets_.back()))) {
    return;
  }
  // After a restart of all nodes, only the confirmed time remains of their earlier runs.
  if (accepted_offsets_.empty()) {
    accepted_offsets_.push_back(
        subtract_monotonic_time(confirmed_clock_.get_state().confirmed_time));
  }
  const auto match = std::ranges::find_if(accepted_offsets_, is_current);
  if (match != accepted_offsets_.end()) accepted_offsets_.erase(match + 1, accepted_offsets_.end());
  if (is_local_clock_current) accepted_offsets_.push_back(estimate_.majority->max_offset);
  if (accepted_offsets_.size() > kMaxAcceptedOffsetCount) {
    accepted_offsets_.erase(accepted_offsets_.begin() + kMaxAcceptedOffsetCount / 2);
  }
}

Task<> ClusterClock::publish_estimate() {
  local_offset_ = measure_wall_offset();
  if (needs_peer_clock_ && unclamped_peer_offset_) {
    const Duration offset = std::min(*unclamped_peer_offset_, local_offset_);
    initial_peer_offset_ = std::max(initial_peer_offset_.value_or(offset), offset);
  }
  // A slow local clock must not lower the stamps of the writes that other nodes coordinate.
  Duration confirmed_offset =
      confirmed_clock_.get_state().confirmed_time - get_monotonic_time().time_since_epoch();
  if (initial_peer_offset_) confirmed_offset = std::max(confirmed_offset, *initial_peer_offset_);
  estimate_ = {.margin = margin_, .is_comparing_step = is_comparing_step_};
  if (!peer_offsets_.empty()) {
    if (needs_peer_clock_ && can_verify_local_clock()) needs_peer_clock_ = false;
    estimate_.majority = compute_majority();
    if (!needs_peer_clock_) update_accepted_offsets();
    confirmed_offset = std::min(confirmed_offset, estimate_.majority->min_offset);
  }
  estimate_.confirmed_offset = confirmed_offset;
  // A clock that the readings contradict is reported as wrong instead.
  estimate_.needs_peer_clock = needs_peer_clock_ && estimate_.is_current_offset(local_offset_);
  return publish_estimate_(estimate_);
}

// An outdated file only delays purging after a restart.
Task<> ClusterClock::save_state() {
  if (!has_confirmed_time_) co_return;
  is_saving_ = true;
  const Result<> saved =
      co_await save_record_file(kStateFormat, state_path_, confirmed_clock_.get_state());
  if (!saved) log_debug("cannot save the clock state: {}", saved.error().message);
  is_saving_ = false;
}

}  // namespace widecore::convergence
