#include "server/connection/lookup_throttle.h"

#include <algorithm>
#include <deque>

namespace widecore::server {
namespace {

// Each probe is a system call.
constexpr Duration kProbeInterval = 50ms;
// Both are added to two round trips. Output that is unacknowledged for longer than the first starts
// the throttle; a delayed acknowledgement takes 40 ms. The window then holds the time from a
// lookup's release to the acknowledgement of its response at the second. With a lower target, other
// traffic in the same queue would displace the lookups.
constexpr Duration kMinCongestionDelay = 100ms;
constexpr Duration kTargetDelay = 200ms;
// After this many late responses in a row with a window of one, their minimum is the base delay.
// All windows of the core must have been that small for a while, or its own queue may be the cause.
constexpr int kBaseDelaySampleCount = 3;
constexpr Duration kMinLoneWindowDuration = 500ms;
// With more congested connections, one lookup on each can fill a link.
constexpr size_t kMaxBaseDelayConnectionCount = 8;
constexpr size_t kMinPageBytes = 16_KiB;

constexpr Duration kPollInterval = 5ms;
// For each acknowledged response, so the window changes by half in a round trip. It falls faster
// if the delay is a multiple of its target.
constexpr double kWindowStep = 0.5;
// Unless the rule is active and the backlog has grown, a window has at least this part of it.
constexpr size_t kMinWindowDivisor = 4;
// While the rule sheds, a lookup that has waited longer is overdue.
constexpr Duration kMaxQueueDelay = 50ms;
// The throttle ends if no lookup has waited for this long.
constexpr Duration kIdleTimeout = 1s;
// With this much unsent output, the OutputLimiter may have left requests unread.
constexpr size_t kMinBackloggedBytes = 128_KiB;
// The initial backlog omits the requests in transit, and those of a closed loop drift between its
// connections. So a backlog counts as unbounded only above this multiple of it and this minimum.
constexpr size_t kUnboundedBacklogFactor = 2;
constexpr size_t kMinUnboundedBacklog = 64;
// One that has grown more slowly than this must also have reached kMaxOrderedDelay.
constexpr size_t kMaxResponsesPerAddedRequest = 4;
// The rule applies to a smaller backlog for this long after each new peak. An open loop with ten
// arrivals a second on a connection often has no new peak for over 1 s.
constexpr Duration kGrowthTimeout = 3s;
// A closed loop whose callers start one after another has new peaks too, and reordering starves its
// oldest lookups. So a smaller backlog stays in order until they are near the shortest default
// timeout of a driver, which is 2 s.
constexpr Duration kMaxOrderedDelay = 1500ms;

size_t get_waiting_bytes(const AdmissionQueue::Request& request) {
  return sizeof(request) + request.body.capacity();
}

}  // namespace

struct LookupThrottle::Congestion {
  struct SentResponses {
    uint64_t end_offset = 0;
    size_t count = 0;
    std::optional<MonotonicTime> release_time;  // Absent unless it passed the window.
  };

  std::deque<std::unique_ptr<Request>> waiting_lookups;  // The oldest is first.
  MonotonicTime last_wait_time;
  std::deque<SentResponses> unacknowledged_responses;
  size_t unacknowledged_count = 0;
  double window = 1;
  // Of the last responses that were late although they were alone in the window.
  int lone_late_count = 0;
  Duration min_lone_delay = Duration::max();
  Timer poll_timer;
  // The peak of a closed loop soon stops rising, so such a client is not shed for others.
  size_t initial_backlog = 0;
  size_t peak_backlog = 0;
  std::optional<MonotonicTime> last_growth_time;
  bool is_backlog_unbounded = false;
  size_t total_acknowledged_count = 0;
  // Of the last sample, and since then.
  size_t sampled_backlog = 0;
  size_t acknowledged_count = 0;
};

LookupThrottle::LookupThrottle(Socket& socket, CongestionMonitor& monitor, Owner& owner)
    : socket_(socket), monitor_(monitor), owner_(owner) {}

LookupThrottle::~LookupThrottle() {
  if (congestion_) monitor_.remove_connection(*this);
}

void LookupThrottle::probe_delivery() {
  const MonotonicTime now = get_cached_time();
  next_probe_time_ = now + kProbeInterval;
  if (response_count_ + previous_response_count_ > 0) {
    const OutputDelivery delivery = socket_.get_output_delivery();
    if (delivery.acknowledged_offset < probe_offset_ && !is_delay_unrelated(delivery)) {
      const Duration round_trips = std::max(2 * delivery.min_round_trip, base_delay_);
      if (now - probe_time_ >= kMinCongestionDelay + round_trips) start_congestion();
      return;
    }
    if (delivery.acknowledged_offset > probe_offset_ && now - probe_time_ < base_delay_ / 2)
      base_delay_ = {};
  }
  probe_offset_ = socket_.get_sent_offset();
  probe_time_ = now;
  previous_response_count_ = std::exchange(response_count_, 0);
}

bool LookupThrottle::is_delay_unrelated(const OutputDelivery& delivery) const {
  return delivery.is_receiver_full || delivery.acknowledged_offset < page_end_offset_ ||
         !socket_.is_open();
}

void LookupThrottle::start_congestion() {
  congestion_ = std::make_unique<Congestion>();
  monitor_.add_connection(*this);
  next_probe_time_ = kNoDeadline;
  Congestion& congestion = *congestion_;
  const size_t count =
      std::exchange(response_count_, 0) + std::exchange(previous_response_count_, 0);
  congestion.unacknowledged_responses.push_back({get_output_end_offset(), count});
  congestion.unacknowledged_count = count;
  congestion.window = std::max(1.0, static_cast<double>(count) / kMinWindowDivisor);
  congestion.initial_backlog = congestion.peak_backlog = congestion.sampled_backlog =
      compute_backlog();
  congestion.last_wait_time = get_cached_time();
  congestion.poll_timer.set_callback([this] { poll_socket(); });
  congestion.poll_timer.arm_after(kPollInterval);
}

void LookupThrottle::end_congestion() {
  while (!congestion_->waiting_lookups.empty()) release_lookup(take_lookup(/*is_newest=*/false));
  congestion_.reset();
  monitor_.remove_connection(*this);
  next_probe_time_ = {};
}

void LookupThrottle::add_lookup(std::unique_ptr<Request> request) {
  auto& lookups = congestion_->waiting_lookups;
  request->arrival_time = get_cached_time();
  monitor_.add_waiting_lookup(get_waiting_bytes(*request));
  lookups.push_back(std::move(request));
  if (get_cached_time() - lookups.front()->arrival_time > kMaxQueueDelay)
    monitor_.check_waiting_count();
  serve_queue();
}

void LookupThrottle::record_response(const Request& request, size_t size) {
  if (request.request_class != RequestClass::ordinary && size >= kMinPageBytes) [[unlikely]]
    page_end_offset_ = get_output_end_offset();
  if (!congestion_) [[likely]] {
    ++response_count_;
    return;
  }
  ++congestion_->unacknowledged_count;
  congestion_->unacknowledged_responses.push_back(
      {get_output_end_offset(), 1,
       request.window_slot ? std::optional(request.arrival_time) : std::nullopt});
}

void LookupThrottle::poll_socket() {
  Congestion& congestion = *congestion_;
  if (!congestion.unacknowledged_responses.empty()) {
    const OutputDelivery delivery = socket_.get_output_delivery();
    if (is_delay_unrelated(delivery)) return end_congestion();
    update_window(delivery);
  }
  if (const size_t backlog = compute_backlog(); backlog > congestion.peak_backlog) {
    congestion.peak_backlog = backlog;
    if (socket_.get_unsent_bytes() < kMinBackloggedBytes) {
      congestion.last_growth_time = get_cached_time();
      congestion.is_backlog_unbounded |=
          backlog > std::max(kUnboundedBacklogFactor * congestion.initial_backlog,
                             kMinUnboundedBacklog) &&
          ((backlog - congestion.initial_backlog) * kMaxResponsesPerAddedRequest >=
               congestion.total_acknowledged_count ||
           is_ordered_queue_late());
    }
  }
  serve_queue();
  if (get_cached_time() - congestion.last_wait_time > kIdleTimeout) return end_congestion();
  congestion.poll_timer.arm_after(kPollInterval);
}

void LookupThrottle::update_base_delay(Duration delay, bool is_late) {
  Congestion& congestion = *congestion_;
  if (congestion.unacknowledged_count > 0) monitor_.record_shared_window();
  if (is_late && congestion.window == 1 && congestion.unacknowledged_count == 0) {
    congestion.min_lone_delay = std::min(congestion.min_lone_delay, delay);
    if (++congestion.lone_late_count < kBaseDelaySampleCount ||
        monitor_.get_connection_count() > kMaxBaseDelayConnectionCount ||
        monitor_.get_time_since_shared_window() < kMinLoneWindowDuration + delay) {
      return;
    }
    base_delay_ = congestion.min_lone_delay;
  }
  congestion.lone_late_count = 0;
  congestion.min_lone_delay = Duration::max();
}

void LookupThrottle::update_window(const OutputDelivery& delivery) {
  Congestion& congestion = *congestion_;
  const Duration target_delay =
      std::max(kTargetDelay + 2 * delivery.min_round_trip, base_delay_ + base_delay_ / 4);
  auto& responses = congestion.unacknowledged_responses;
  for (; !responses.empty() && responses.front().end_offset <= delivery.acknowledged_offset;
       responses.pop_front()) {
    const auto [end_offset, count, release_time] = responses.front();
    congestion.unacknowledged_count -= count;
    congestion.acknowledged_count += count;
    congestion.total_acknowledged_count += count;
    if (!release_time) continue;
    const Duration delay = get_cached_time() - *release_time;
    update_base_delay(delay, /*is_late=*/delay > target_delay);
    if (delay > target_delay) {
      const double step = std::max(kWindowStep, 1 - to_seconds(target_delay) / to_seconds(delay));
      congestion.window = std::max(1.0, congestion.window - step);
    } else if (!congestion.waiting_lookups.empty()) {
      congestion.window += kWindowStep;
    }
  }
}

LookupThrottle::Sample LookupThrottle::take_sample() {
  Congestion& congestion = *congestion_;
  const size_t backlog = compute_backlog();
  const size_t previous_backlog = std::exchange(congestion.sampled_backlog, backlog);
  const size_t acknowledged_count = std::exchange(congestion.acknowledged_count, 0);
  if (!congestion.last_growth_time) return {};
  return {backlog, static_cast<int64_t>(backlog - previous_backlog), acknowledged_count};
}

bool LookupThrottle::is_ordered_queue_late() const {
  const auto& lookups = congestion_->waiting_lookups;
  return monitor_.is_memory_full() ||
         (!lookups.empty() && get_cached_time() - lookups.front()->arrival_time > kMaxOrderedDelay);
}

void LookupThrottle::serve_queue() {
  Congestion& congestion = *congestion_;
  SheddingRule& rule = monitor_.get_rule();
  const auto& lookups = congestion.waiting_lookups;
  const MonotonicTime now = get_cached_time();
  const bool is_growing =
      congestion.last_growth_time && now - *congestion.last_growth_time < kGrowthTimeout;
  const bool is_rule_applied = rule.is_active() && (congestion.is_backlog_unbounded ||
                                                    (is_growing && is_ordered_queue_late()));
  while (
      is_rule_applied && rule.get_state() == SheddingRule::State::shedding && !lookups.empty() &&
      ((congestion.is_backlog_unbounded && now - lookups.front()->arrival_time > kMaxQueueDelay) ||
       monitor_.is_memory_full())) {
    rule.count_overdue_request();
    owner_.reject_lookup(*take_lookup(/*is_newest=*/false));
  }
  const bool has_small_window = rule.is_active() && congestion.last_growth_time;
  const size_t window = std::max(static_cast<size_t>(congestion.window),
                                 has_small_window ? 0 : compute_backlog() / kMinWindowDivisor);
  while (!lookups.empty() && (executing_count_ + congestion.unacknowledged_count < window ||
                              monitor_.is_memory_full())) {
    if (is_rule_applied) rule.count_admission();
    release_lookup(take_lookup(/*is_newest=*/is_rule_applied));
  }
  if (!lookups.empty()) congestion.last_wait_time = now;
}

std::unique_ptr<LookupThrottle::Request> LookupThrottle::take_lookup(bool is_newest) {
  auto& lookups = congestion_->waiting_lookups;
  std::unique_ptr<Request> request = std::move(is_newest ? lookups.back() : lookups.front());
  is_newest ? lookups.pop_back() : lookups.pop_front();
  monitor_.remove_waiting_lookup(get_waiting_bytes(*request));
  return request;
}

void LookupThrottle::release_lookup(std::unique_ptr<Request> request) {
  ++executing_count_;
  request->window_slot.reset(&executing_count_);
  owner_.release_lookup(std::move(request));
}

size_t LookupThrottle::compute_backlog() const {
  return owner_.count_unanswered_requests() + congestion_->unacknowledged_count;
}

uint64_t LookupThrottle::get_output_end_offset() const {
  return socket_.get_sent_offset() + socket_.get_unsent_bytes();
}

}  // namespace widecore::server
