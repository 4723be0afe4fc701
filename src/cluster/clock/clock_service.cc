#include "cluster/clock/clock_service.h"

#include <algorithm>

#include "base/assert.h"
#include "base/logging.h"
#include "cluster/clock/clock_gate.h"
#include "cluster/clock/clock_messages.h"
#include "cluster/cluster_service.h"
#include "rpc/rpc_service.h"
#include "runtime/bounded_core_call.h"
#include "runtime/metrics.h"
#include "runtime/record_file.h"
#include "runtime/timer.h"
#include "runtime/unix_time.h"

namespace widecore::cluster {
namespace {

constexpr RecordFormat kStateFormat{"WCCLOCKS", 3};
// A larger cluster is sampled.
constexpr size_t kMaxPeerCount = 48;
// With fewer samples, a peer that is down and has none is asked at each step check.
constexpr size_t kMinSampleCount = 4;
constexpr Duration kStepCheckInterval = 1s;
constexpr Duration kSteppedPeerPollInterval = 20ms;
constexpr Duration kComparisonTimeout = 1s;
constexpr Duration kMinStep = 250ms;
constexpr Duration kMaxComparisonInterval = 30s;
// A lag of the purge time is a problem once it has exceeded kMaxLag for kMaxLagDuration.
constexpr Duration kMaxLag = 1h;
constexpr Duration kMaxLagDuration = 1h;

// The leading field of format version 1, which has no generation.
struct FirstStateVersion {
  Duration time{};
  WIDECORE_FIELDS(time)
};

Task<Result<PurgeTimeRecord>> load_state_file(std::string path) {
  CO_ASSIGN_OR_RETURN(const ByteBuffer contents, co_await read_whole_file(path));
  if (const auto state = unseal_record<FirstStateVersion>({kStateFormat.magic, 1}, contents, path))
    co_return PurgeTimeRecord{.time = state->time};
  co_return unseal_record<PurgeTimeRecord>(kStateFormat, contents, path);
}

Duration convert_to_offset(Duration time) { return time - get_monotonic_time().time_since_epoch(); }

Duration convert_to_time(Duration offset) {
  return offset + get_monotonic_time().time_since_epoch();
}

PurgeTime decode_purge_time(const PurgeTimeRecord& record) {
  return {record.generation, convert_to_offset(record.time), record.skips};
}

PurgeTimeRecord encode_purge_time(const PurgeTime& time) {
  return {convert_to_time(time.offset), time.generation, time.skips};
}

// Returns all other members, or a sample of them. Nodes with adjacent ids often share a rack and a
// time server, so the sample is spread evenly over the ids. It disregards liveness, because a
// cut-off minority would otherwise become the majority of its own sample.
std::vector<NodeId> select_peers(const ClusterMetadata& metadata) {
  const size_t node_count = metadata.get_nodes().size();
  std::vector<NodeId> members;
  for (size_t distance = 1; distance < node_count; ++distance) {
    const auto node = static_cast<NodeId>((metadata.get_local_node_id() + distance) % node_count);
    if (metadata.get_node(node).is_participant()) members.push_back(node);
  }
  std::vector<NodeId> peers(std::min(members.size(), kMaxPeerCount));
  for (size_t index = 0; index < peers.size(); ++index) {
    peers[index] = members[index * members.size() / peers.size()];
  }
  return peers;
}

ClockSample make_sample(const ClockReading& reading) {
  ClockSample sample{convert_to_offset(reading.wall_time), reading.is_verified,
                     reading.purge_time.transform(decode_purge_time), reading.purge_cutoff};
  // The peer runs release 0.3.0. Its time is a proposal, and an upper bound of its cutoff.
  if (!reading.purge_time && reading.usable_purge_time) {
    sample.purge_time = decode_purge_time({.time = *reading.usable_purge_time});
    sample.purge_cutoff = *reading.usable_purge_time / 1s;
  }
  return sample;
}

}  // namespace

ClockService::ClockService(rpc::RpcService& rpc, std::vector<ClusterService*> cluster_by_core,
                           std::string state_path, Duration margin)
    : rpc_(rpc),
      cluster_by_core_(std::move(cluster_by_core)),
      state_path_(std::move(state_path)),
      margin_(margin),
      compared_offset_(measure_wall_offset()) {}

Task<Result<>> ClockService::load_state() {
  const Result<PurgeTimeRecord> record = co_await load_state_file(state_path_);
  if (record) {
    // No clock has measured the downtime, so it does not count unless a peer has run meanwhile.
    estimator_.merge_purge_time(decode_purge_time(*record));
    saved_generation_ = record->generation;
    co_await report_purge_time();
  } else if (record.error().code == ErrorCode::unsupported_version) {
    co_return std::unexpected(record.error());
  } else if (record.error().code != ErrorCode::not_found) {
    log_warning("{}; nothing is purged until a peer or confirm-clock supplies the purge time",
                record.error().message);
  }
  rpc_.register_call_handler<ClockRequest>(
      [this](rpc::Endpoint /*source*/, ClockRequest request) -> Task<Result<ClockReading>> {
        if (request.announces_change || has_uncompared_step()) request_comparison();
        discount_slew();
        co_return make_reading();
      });
  co_return {};
}

Task<> ClockService::start_service() {
  WIDECORE_ASSERT(get_status() == ClockStatus::starting && get_purge_cutoff_);
  const auto metadata = get_cluster().get_metadata();
  initial_node_count_ = metadata->get_nodes().size();
  // A cluster that has never had a table has nothing that a wrong first time could purge.
  if (!estimator_.get_purge_time() &&
      metadata->get_schema().next_table_id == Schema().next_table_id) {
    estimator_.merge_purge_time({.offset = measure_wall_offset()});
  }
  co_await run_on_all_cores([this] {
    cluster_by_core_[get_core_id()]->get_clock_gate().wait_for_comparison_ = [this] {
      return run_on_core_until(0, get_monotonic_time() + kComparisonTimeout, 0,
                               [this]() -> Task<Result<>> {
                                 co_await wait_for_comparison();
                                 co_return {};
                               });
    };
  });
  co_await measure_peers();
  get_cluster().add_liveness_listener([this](NodeId member, Liveness old_liveness, Liveness) {
    if (old_liveness == Liveness::down) handle_live_member(member);
  });
  register_metric_function(
      "widecore_purge_time_lag_seconds",
      "How far the purge time is behind the wall clock; the Unix time if it is unknown.", [this] {
        const WallSeconds purge_seconds = get_purge_seconds();
        return std::max(0.0, static_cast<double>(get_wall_seconds()) - purge_seconds);
      });
  spawn(SchedulingClass::system, run_comparison_loop());
}

WallSeconds ClockService::get_purge_seconds() const {
  const auto offset = estimator_.find_usable_purge_offset(measure_wall_offset());
  return offset ? std::max<int64_t>(0, convert_to_time(*offset) / 1s) : 0;
}

WallSeconds ClockService::get_median_seconds() const {
  const auto& majority = estimator_.get_estimate().majority;
  const Duration offset = majority ? majority->max_offset : measure_wall_offset();
  return std::max<int64_t>(get_purge_seconds(), convert_to_time(offset) / 1s);
}

WallSeconds ClockService::get_retention_start_seconds() const {
  Duration offset = get_min_purge_offset();
  if (const auto& time = estimator_.get_purge_time()) offset = std::max(offset, time->offset);
  return std::max<int64_t>(get_median_seconds(), convert_to_time(offset) / 1s);
}

std::span<const TimeSkip> ClockService::get_time_skips() const {
  const auto& time = estimator_.get_purge_time();
  return time ? std::span<const TimeSkip>(time->skips) : std::span<const TimeSkip>();
}

std::optional<std::string> ClockService::find_write_problem() const {
  if (get_cluster().get_clock_gate().needs_peer_clock()) {
    return "coordinates no writes until it has compared its clock with a peer's that is verified, "
           "or with those of most nodes; if they will not return and its clock is right, run "
           "confirm-clock";
  }
  if (get_cluster().get_clock_gate().check_local_clock() ||
      estimator_.is_verified_offset(measure_wall_offset())) {
    return std::nullopt;
  }
  return "coordinates no writes, because its clock is not within purge_margin_s of a majority of "
         "the nodes, which can include the last readings of unreachable ones; correct the clock, "
         "or if it is right, run confirm-clock";
}

std::optional<std::string> ClockService::find_purge_problem() const {
  if (estimator_.get_estimate().status != ClockStatus::verified) return std::nullopt;
  if (!estimator_.get_purge_time()) {
    return "purges nothing, because it has no purge time: its data is from before release 0.3.0, "
           "or clock_state is lost; if the clock is right, run confirm-clock";
  }
  const Duration lag = (int64_t{get_wall_seconds()} - get_purge_seconds()) * 1s;
  if (lag <= kMaxLag + margin_ || get_monotonic_time() - last_time_without_lag_ < kMaxLagDuration)
    return std::nullopt;
  return fmt::format(
      "delays purging by {} s, because its clock has stepped forward or all nodes were down; "
      "correct the clock, or if it is right, run confirm-clock",
      lag / 1s);
}

Task<Result<std::optional<Duration>>> ClockService::confirm_wall_clock() {
  if (get_status() == ClockStatus::starting) {
    co_return make_error(ErrorCode::not_ready, "the node has not compared its clock yet");
  }
  // The new generation must exceed those of the peers.
  co_await measure_peers();
  const Duration offset = measure_wall_offset();
  ClockEstimator estimator = estimator_;
  estimator.discard_unreachable_peers();
  estimator.skip_verification();
  estimator.update_estimate(offset, get_min_purge_offset());
  if (estimator.get_estimate().status != ClockStatus::verified) {
    co_return make_error(ErrorCode::not_ready,
                         "this node's clock, at Unix time {}, is not within purge_margin_s={} of a "
                         "majority of the reachable nodes",
                         get_wall_seconds(), margin_ / 1s);
  }
  const std::optional<Duration> step = estimator_.get_purge_time().transform(
      [&](const PurgeTime& time) { return offset - time.offset; });
  estimator_ = std::move(estimator);
  estimator_.confirm_purge_offset(offset, get_monotonic_time());
  co_await measure_peers(/*announces_change=*/true);
  CO_RETURN_IF_ERROR(co_await save_state());
  co_return step;
}

Task<> ClockService::reset_offsets() {
  compared_offset_ = measure_wall_offset();
  estimator_.discard_all_peers();
  estimator_.set_purge_offset(compared_offset_);
  return publish_estimate();
}

Task<> ClockService::apply_cutoff_reset() {
  if (get_status() == ClockStatus::starting) co_return;
  co_await publish_estimate();
  request_comparison();  // The samples have the peers' former cutoffs.
  co_await try_save_state();
}

Task<> ClockService::measure_first_peer(NodeId peer) {
  if (!get_cluster().get_clock_gate().needs_peer_clock()) co_return;
  const std::optional<ClockSample> sample = co_await measure_peer(peer, false);
  if (!sample) co_return;
  estimator_.record_sample(peer, *sample);
  co_await publish_estimate();
}

Task<> ClockService::accept_missing_peers() {
  estimator_.skip_verification();
  if (get_status() != ClockStatus::starting) co_await publish_estimate();
}

ClockStatus ClockService::get_status() const {
  const ClockStatus status = estimator_.get_estimate().status;
  if (status == ClockStatus::starting || status == ClockStatus::unverified) return status;
  const bool awaits_members =
      !unmeasured_members_.empty() &&
      estimator_.can_be_outvoted(measure_wall_offset(), unmeasured_members_.size());
  return is_comparing_step_ || awaits_members ? ClockStatus::comparing : status;
}

ClockReading ClockService::make_reading() const {
  const Duration offset = measure_wall_offset();
  return {
      .wall_time = get_wall_time().time_since_epoch(),
      .usable_purge_time = estimator_.find_usable_purge_offset(offset).transform(convert_to_time),
      .is_verified = estimator_.is_verified_offset(offset),
      .purge_time = estimator_.get_purge_time().transform(encode_purge_time),
      .purge_cutoff = get_purge_cutoff_()};
}

void ClockService::request_comparison() { comparison_requested_.set(); }

void ClockService::handle_live_member(NodeId member) {
  if (member < initial_node_count_ || estimator_.has_sample(member) ||
      !std::ranges::count(select_peers(*get_cluster().get_metadata()), member)) {
    return;
  }
  unmeasured_members_.insert(member);
  if (get_status() != ClockStatus::comparing) return;
  spawn(publish_estimate());
  request_comparison();
}

bool ClockService::has_uncompared_step() const {
  return std::chrono::abs(measure_wall_offset() - compared_offset_) > kMinStep;
}

bool ClockService::needs_comparison() const {
  const auto needs_sample = [&](NodeId peer) {
    return !estimator_.has_sample(peer) &&
           (get_cluster().is_node_up(peer) || estimator_.get_sample_count() < kMinSampleCount);
  };
  return get_status() != ClockStatus::verified || has_uncompared_step() ||
         std::ranges::any_of(select_peers(*get_cluster().get_metadata()), needs_sample);
}

Task<> ClockService::wait_for_comparison() {
  const MonotonicTime deadline = get_monotonic_time() + kComparisonTimeout;
  while (has_uncompared_step() || get_status() == ClockStatus::comparing) {
    request_comparison();
    if (!co_await comparison_finished_.wait_until(deadline)) break;
  }
}

Task<> ClockService::run_comparison_loop() {
  const Duration interval = std::min(margin_ / 2, kMaxComparisonInterval);
  MonotonicTime due_time = get_monotonic_time() + interval;
  for (bool is_due = true;;) {
    const auto& purge_time = estimator_.get_purge_time();
    // A slow disk must not delay a comparison.
    if (pending_save_count_ == 0 && purge_time &&
        (is_due || purge_time->generation != saved_generation_)) {
      spawn(try_save_state());
    }
    co_await comparison_requested_.wait_for(kStepCheckInterval);
    if (discount_slew()) co_await publish_estimate();
    is_due = get_monotonic_time() >= due_time;
    if (is_due || comparison_requested_.is_set() || needs_comparison()) co_await compare_clocks();
    if (is_due) due_time = get_monotonic_time() + interval;
  }
}

Task<> ClockService::compare_clocks() {
  WIDECORE_ASSERT(!is_comparing_step_, "two comparisons overlap");
  comparison_requested_.reset();
  const Duration offset = measure_wall_offset();
  const std::set<NodeId> new_members = unmeasured_members_;
  is_comparing_step_ =
      has_uncompared_step() && !estimator_.get_estimate().is_current_offset(offset);
  co_await measure_peers(/*announces_change=*/std::chrono::abs(offset - compared_offset_) >
                         margin_);
  for (const NodeId member : new_members) unmeasured_members_.erase(member);
  if (is_comparing_step_) co_await wait_for_stepped_peers();
  if (std::exchange(is_comparing_step_, false) || !new_members.empty()) co_await publish_estimate();
  compared_offset_ = offset;
  comparison_finished_.notify_all();
}

Task<> ClockService::wait_for_stepped_peers() {
  const MonotonicTime deadline = get_monotonic_time() + kComparisonTimeout;
  while (estimator_.get_estimate().is_current_offset(measure_wall_offset()) &&
         estimator_.has_unverified_peer_at(measure_wall_offset()) &&
         get_monotonic_time() < deadline) {
    co_await sleep_for(kSteppedPeerPollInterval);
    co_await measure_peers();
  }
}

Task<> ClockService::measure_peers(bool announces_change) {
  const std::vector<NodeId> peers = select_peers(*get_cluster().get_metadata());
  std::vector<Task<std::optional<ClockSample>>> calls;
  calls.reserve(peers.size());
  for (const NodeId peer : peers) calls.push_back(measure_peer(peer, announces_change));
  const std::vector<std::optional<ClockSample>> samples = co_await when_all(std::move(calls));
  ClockEstimator::Measurement measurement;
  for (size_t index = 0; index < peers.size(); ++index) measurement[peers[index]] = samples[index];
  estimator_.record_measurement(measurement);
  co_await publish_estimate();
}

Task<std::optional<ClockSample>> ClockService::measure_peer(NodeId peer, bool announces_change) {
  const MonotonicTime deadline = get_monotonic_time() + ClockEstimator::kMaxReadingError;
  const Result<ClockReading> reading =
      co_await rpc_.call(get_cluster().get_metadata()->get_node(peer).get_endpoint(),
                         ClockRequest{announces_change}, deadline);
  // The response may have waited through a pause of this process.
  if (!reading || get_monotonic_time() > deadline) co_return std::nullopt;
  co_return make_sample(*reading);
}

bool ClockService::discount_slew() {
  const Duration slew = get_clock_slew();
  const MonotonicTime now = get_monotonic_time();
  return estimator_.discount_slew(slew - std::exchange(slew_, slew),
                                  now - std::exchange(slew_time_, now));
}

// The purge time of the last round. That round is irreversible, so a lower time would protect
// nothing, and would turn a brief backward step of the clocks into a lag of the same size.
Duration ClockService::get_min_purge_offset() const {
  return convert_to_offset(get_purge_cutoff_() * 1s + margin_);
}

Task<> ClockService::report_purge_time() {
  if (const auto& time = estimator_.get_purge_time()) co_await purge_time_listener_(time->offset);
}

Task<> ClockService::publish_estimate() {
  // A pause of the process during one reading must not lower the purge time.
  const Duration offset = std::max(measure_wall_offset(), measure_wall_offset());
  estimator_.update_estimate(offset, get_min_purge_offset());
  ClockEstimate estimate = estimator_.get_estimate();
  estimate.status = get_status();
  if (estimate.purge_offset && offset - *estimate.purge_offset <= kMaxLag + margin_) {
    last_time_without_lag_ = get_monotonic_time();
  }
  const uint64_t version = ++estimate_version_;
  co_await report_purge_time();
  co_await run_on_all_cores([&] {
    ClockGate& gate = cluster_by_core_[get_core_id()]->get_clock_gate();
    // The messages of different scheduling classes can overtake each other.
    if (version < gate.estimate_version_) return;
    gate.estimate_version_ = version;
    gate.estimate_ = estimate;
  });
}

Task<Result<>> ClockService::save_state() {
  const Semaphore::Permit lock = co_await save_mutex_.acquire();
  const auto record = estimator_.get_purge_time().transform(encode_purge_time);
  if (!record) co_return {};
  co_await report_purge_time();
  CO_RETURN_IF_ERROR(co_await save_record_file(kStateFormat, state_path_, *record));
  saved_generation_ = record->generation;
  co_return {};
}

// After a failure the next check saves again, and the peers have the time too.
Task<> ClockService::try_save_state() {
  ++pending_save_count_;
  const Result<> saved = co_await save_state();
  if (!saved) log_debug("cannot save the purge time: {}", saved.error().message);
  --pending_save_count_;
}

}  // namespace widecore::cluster
