#include "runtime/scheduling/disk_scheduler.h"

#include <algorithm>
#include <cerrno>

#include "runtime/core/core.h"

namespace widecore {
namespace {

// A request takes 1 / IOPS + bytes / bandwidth. This is bandwidth / IOPS, which differs far less
// between devices than either does.
constexpr double kRequestOverheadBytes = 16_KiB;
// A saturated device serves the classes by their numbers of requests, so a full backlog also gets
// this much for each foreground read in flight.
constexpr double kAllowancePerForegroundRead = 0.25;
// A class saves its unused allowance for at most this long.
constexpr double kMaxBurstSeconds = 0.01;
// A foreground read is late if it takes this much longer than the fastest recent one. A write,
// which includes a sync, may take twice as much.
constexpr Duration kMaxAddedLatency = 1ms;
// Means forget a sample, and minimums a report period, after about this many later ones.
constexpr int kSmoothingCount = 32;

double get_cost(size_t size_bytes) {
  return (size_bytes + kRequestOverheadBytes) / (DiskScheduler::kUnitBytes + kRequestOverheadBytes);
}

Duration to_duration(double seconds) { return Duration(static_cast<int64_t>(seconds * 1e9)); }

// Records its own lifetime as a request, unless `tracker` is null.
class LatencySample {
 public:
  explicit LatencySample(LatencyTracker* tracker) : tracker_(tracker) {
    if (tracker_ != nullptr) tracker_->record_request(start_time_);
  }
  LatencySample(const LatencySample&) = delete;
  ~LatencySample() {
    if (tracker_ != nullptr) tracker_->record_response(start_time_, get_cached_time());
  }

 private:
  LatencyTracker* const tracker_;
  const MonotonicTime start_time_ = get_cached_time();
};

}  // namespace

DiskScheduler::DiskScheduler(const BacklogTable& backlogs)
    : backlogs_(backlogs), foreground_reads_(kMaxAddedLatency) {
  latency_.read_depth = static_cast<size_t>(foreground_reads_.get_depth());
  for (size_t index = 0; index < classes_.size(); ++index) {
    classes_[index].timer.set_callback(
        [this, index] { admit_requests(static_cast<SchedulingClass>(index)); });
  }
}

Task<SystemResult<size_t>> DiskScheduler::transfer_data(FileHandle& file, DiskRequest request) {
  const SchedulingClass scheduling_class = get_scheduling_class();
  const bool is_read = request.operation == DiskOperation::read;
  size_t transferred = 0;
  while (transferred < request.size) {
    DiskRequest unit{request.operation, request.offset + transferred, request.data + transferred,
                     request.size - transferred};
    SystemResult<size_t> count;
    if (file.is_on_other_device) [[unlikely]] {
      // It may be a partition of the same disk, so it is paced. It may stall, so it holds no
      // allowance or read slot, and its latency is not sampled.
      if (is_background(scheduling_class)) co_await wait_for_budget(scheduling_class, unit.size);
      count = co_await file.execute_request(unit);
    } else if (is_background(scheduling_class)) {
      unit.size = std::min(unit.size, kUnitBytes);
      const double cost = get_cost(unit.size);
      co_await acquire_cost(scheduling_class, cost);
      const MonotonicTime start_time = get_cached_time();
      count = co_await file.execute_request(unit);
      const double weight = unit_latency_seconds_ == 0 ? 1 : cost / kSmoothingCount;
      const Duration latency = get_cached_time() - start_time;
      if (is_read && count) foreground_reads_.record_background_latency(latency);
      const double latency_seconds = to_seconds(latency);
      unit_latency_seconds_ = std::lerp(unit_latency_seconds_, latency_seconds, weight);
      report_.background_cost_seconds += cost * latency_seconds;
      add_cost_in_flight(scheduling_class, -cost);
    } else {
      const bool is_awaited = scheduling_class != SchedulingClass::system;
      const LatencySample queued_sample(is_awaited && is_read ? &latency_.queued_reads : nullptr);
      Semaphore::Permit permit;
      if (is_read) {
        const Semaphore::Permit lock = co_await slot_mutex_.acquire();
        permit = co_await foreground_reads_.acquire_slot();
      }
      LatencyTracker& tracker = is_read ? latency_.reads : latency_.writes;
      const LatencySample sample(is_awaited ? &tracker : nullptr);
      foreground_read_count_ += is_read;
      const MonotonicTime start_time = get_cached_time();
      count = co_await file.execute_request(unit);
      foreground_read_count_ -= is_read;
      // No client waits for the system class, and a large request is slow by itself.
      if (is_awaited && unit.size <= kUnitBytes) {
        record_foreground_latency(is_read, get_cached_time() - start_time);
      }
    }
    send_report_if_due();
    if (!count) co_return count;
    count_transfer(scheduling_class, is_read, *count);
    transferred += *count;
    if (*count == 0 || *count % file.alignment != 0) {
      if (is_read) break;
      co_return std::unexpected(EIO);
    }
  }
  co_return transferred;
}

Task<SystemResult<size_t>> DiskScheduler::execute_command(FileHandle& file, DiskRequest request) {
  const SchedulingClass scheduling_class = get_scheduling_class();
  if (!is_background(scheduling_class) || file.is_on_other_device) {
    co_return co_await file.execute_request(request);
  }
  add_cost_in_flight(scheduling_class, 1);
  const SystemResult<size_t> result = co_await file.execute_request(request);
  add_cost_in_flight(scheduling_class, -1);
  co_return result;
}

Task<> DiskScheduler::wait_for_budget(SchedulingClass scheduling_class, uint64_t size_bytes) {
  for (uint64_t offset = 0; offset < size_bytes; offset += kUnitBytes) {
    const double cost = get_cost(std::min(size_bytes - offset, kUnitBytes));
    co_await acquire_cost(scheduling_class, cost);
    classes_[std::to_underlying(scheduling_class)].debt_seconds += cost * unit_latency_seconds_;
    add_cost_in_flight(scheduling_class, -cost);
    send_report_if_due();
  }
}

Duration DiskScheduler::estimate_time(uint64_t size_bytes) const {
  return to_duration(get_cost(size_bytes) * unit_latency_seconds_);
}

double DiskScheduler::get_allowance(SchedulingClass scheduling_class) const {
  if (std::max(report_.last_foreground_time, grant_.last_foreground_time) <
      get_cached_time() - DeviceBudget::kMaxDelay) {
    return DeviceBudget::kMaxAllowance;
  }
  return interpolate_share(
      backlogs_.get_backlog(scheduling_class), grant_.class_budget,
      grant_.full_backlog_budget + foreground_read_count_ * kAllowancePerForegroundRead);
}

double DiskScheduler::update_debt(SchedulingClass scheduling_class) {
  ClassState& state = classes_[std::to_underlying(scheduling_class)];
  const double allowance = get_allowance(scheduling_class);
  const MonotonicTime now = get_cached_time();
  const double elapsed_seconds = to_seconds(now - std::exchange(state.update_time, now));
  state.debt_seconds =
      std::clamp(state.debt_seconds + (state.cost_in_flight - allowance) * elapsed_seconds,
                 -allowance * kMaxBurstSeconds, allowance * to_seconds(DeviceBudget::kMaxDelay));
  return allowance;
}

Task<> DiskScheduler::acquire_cost(SchedulingClass scheduling_class, double cost) {
  ClassState& state = classes_[std::to_underlying(scheduling_class)];
  Admission admission;
  admission.cost = cost;
  state.queue.push_back(admission);
  admit_requests(scheduling_class);
  co_await admission.is_admitted.wait();
}

void DiskScheduler::add_cost_in_flight(SchedulingClass scheduling_class, double cost) {
  update_debt(scheduling_class);
  classes_[std::to_underlying(scheduling_class)].cost_in_flight += cost;
  admit_requests(scheduling_class);
}

void DiskScheduler::admit_requests(SchedulingClass scheduling_class) {
  ClassState& state = classes_[std::to_underlying(scheduling_class)];
  if (state.queue.empty()) return;
  const double allowance = update_debt(scheduling_class);
  // Half of the least cost keeps rounding errors from admitting a request beyond the allowance.
  const double max_cost = std::max(allowance - get_cost(0) / 2, get_cost(0) / 2);
  while (!state.queue.empty() && state.cost_in_flight < max_cost) {
    if (state.debt_seconds > 0) {
      state.has_waited = true;
      const Duration delay = to_duration(state.debt_seconds / (allowance - state.cost_in_flight));
      // Without jitter, cores whose requests queued together would keep sending them together.
      state.timer.arm_after(delay +
                            Duration(get_random().draw_between(1000, 1000 + delay.count() / 2)));
      return;
    }
    Admission& admission = state.queue.pop_front();
    state.cost_in_flight += admission.cost;
    admission.is_admitted.set();
  }
}

void DiskScheduler::record_foreground_latency(bool is_read, Duration latency) {
  Duration& base_latency = base_latencies_[is_read];
  base_latency = std::min(base_latency, latency);
  if (is_read) foreground_reads_.record_latency(latency);
  ++report_.foreground_request_count;
  report_.late_request_count += latency > base_latency + (is_read ? 1 : 2) * kMaxAddedLatency;
  report_.last_foreground_time = get_cached_time();
}

// Reports follow completions, so an idle core has no timer and sends nothing.
void DiskScheduler::send_report_if_due() {
  if (get_cached_time() >= next_report_time_) spawn(SchedulingClass::system, exchange_report());
}

Task<> DiskScheduler::exchange_report() {
  if (std::exchange(next_report_time_, kNoDeadline) == MonotonicTime()) register_metrics();
  report_.read_latency = foreground_reads_.adjust_depth(grant_.read_latency);
  latency_.read_depth = static_cast<size_t>(foreground_reads_.get_depth());
  late_request_count_ += report_.late_request_count;
  for (ClassState& state : classes_) {
    report_.waiting_class_count += std::exchange(state.has_waited, false);
  }
  for (Duration& latency : base_latencies_) {
    latency = std::min<Duration>(latency + latency / kSmoothingCount + 1us, 1s);
  }
  const DiskReport report =
      std::exchange(report_, {.last_foreground_time = report_.last_foreground_time});
  grant_ = co_await run_on_core(0, [&report, core = get_core_id()] {
    return get_current_core().disk_scheduler.device_budget_.handle_report(core, report,
                                                                          get_cached_time());
  });
  next_report_time_ = get_cached_time() + DeviceBudget::kReportPeriod;
}

void DiskScheduler::register_metrics() {
  register_metric_function("widecore_disk_late_requests_total",
                           "Foreground disk requests that missed the latency target.",
                           [this] { return static_cast<double>(late_request_count_); });
  register_metric_function("widecore_disk_read_depth",
                           "The foreground reads that the core may have in flight.",
                           [this] { return foreground_reads_.get_depth(); });
  for (size_t index = 0; index < kSchedulingClassCount; ++index) {
    const auto scheduling_class = static_cast<SchedulingClass>(index);
    if (!is_background(scheduling_class)) continue;
    register_metric_function("widecore_disk_allowance",
                             "The 128 KiB requests that a class may have in flight, on average.",
                             [this, scheduling_class] { return get_allowance(scheduling_class); },
                             {{"class", std::string(get_scheduling_class_name(scheduling_class))}});
  }
}

void DiskScheduler::count_transfer(SchedulingClass scheduling_class, bool is_read, size_t bytes) {
  TransferCounters& counters = counters_[std::to_underlying(scheduling_class)][is_read];
  if (counters.requests == nullptr) [[unlikely]] {
    const MetricLabels labels = {
        {"class", std::string(get_scheduling_class_name(scheduling_class))},
        {"operation", is_read ? "read" : "write"}};
    counters.requests =
        &register_counter("widecore_disk_requests_total", "Completed disk requests.", labels);
    counters.bytes = &register_counter("widecore_disk_bytes_total",
                                       "Bytes read from or written to disk.", labels);
  }
  counters.requests->increment();
  counters.bytes->increment(bytes);
}

}  // namespace widecore
