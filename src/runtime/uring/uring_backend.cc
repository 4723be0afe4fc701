#include "runtime/uring/uring_backend.h"

#include <fmt/chrono.h>
#include <poll.h>
#include <sys/prctl.h>

#include <random>

#include "runtime/idle_polling.h"
#include "runtime/process.h"
#include "runtime/uring/standard_error.h"

namespace widecore {
namespace {

constexpr Duration kMaxSleep = 10s;
// A core whose events are further apart does not poll: that would be most of an idle node's cost.
constexpr Duration kMaxPolledMeanWait = 1ms;
constexpr Duration kWallClockSampleInterval = 1ms;
constexpr size_t kMaxQueuedLogMessages = 1024;

struct LogRecord {
  WallTime time;
  LogLevel level;
  std::optional<CoreId> core;
  std::string message;
};

WallTime read_system_clock() {
  return std::chrono::floor<std::chrono::microseconds>(std::chrono::system_clock::now());
}

void print_log_record(const LogRecord& record) {
  const auto since_epoch = record.time.time_since_epoch();
  const std::string line =
      fmt::format("{:%FT%T}.{:06}Z {} {}{}\n", fmt::gmtime(static_cast<time_t>(since_epoch / 1s)),
                  (since_epoch % 1s).count(), get_log_level_name(record.level),
                  record.core ? fmt::format("[core {}] ", *record.core) : "", record.message);
  write_standard_error(line);
}

void pause_cpu() {
#ifdef __x86_64__
  __builtin_ia32_pause();
#endif
}

}  // namespace

RuntimeContext::RuntimeContext(RuntimeOptions runtime_options)
    : options(std::move(runtime_options)) {
  for (CoreId core = 0; core < options.core_count; ++core) {
    cores.emplace_back(auxiliary_thread, resolver_thread);
  }
  for (CoreLinks& source : cores) {
    for (CoreLinks& destination : cores) {
      source.channels_to_cores.push_back(
          &source == &destination ? nullptr : &destination.mailbox.add_channel());
    }
  }
}

void RuntimeContext::request_exit(int exit_status) {
  int64_t expected = kRunning;
  exit_status_.compare_exchange_strong(expected, exit_status);
  for (CoreLinks& core : cores) core.mailbox.notify_receiver();
}

std::optional<int> RuntimeContext::get_exit_status() const {
  const int64_t status = exit_status_.load();
  return status == kRunning ? std::nullopt : std::optional<int>(status);
}

UringBackend::UringBackend(RuntimeContext& context, CoreId id)
    : context_(context),
      links_(context.cores[id]),
      clock_(context.clock),
      core_(*this, {id, context.options.core_count, context.options.memory_bytes_per_core}) {
  current_core = &core_;
  std::random_device device;
  core_.random = Random(uint64_t{device()} << 32 | device());
}

UringBackend::~UringBackend() { current_core = nullptr; }

Result<> UringBackend::initialize() {
  RETURN_IF_ERROR(ring_.initialize(context_.options.auxiliary_cpus));
  prctl(PR_SET_TIMERSLACK, 1000);  // The default of 50 us would delay every timer.
  wakeup_poll_.handle_completion(0, 0);
  if (context_.options.stall_threshold > 0us) {
    stall_detector_.emplace(core_, context_.options.stall_threshold);
  }
  register_metrics();
  core_.begin_iteration();
  return {};
}

void UringBackend::register_metrics() {
  const auto export_count = [](std::string_view name, std::string_view help,
                               const uint64_t& count) {
    register_metric_function(name, help, [&count] { return count; });
  };
  const UringNetworkDriver::Statistics& network = network_driver_.get_statistics();
  export_count("widecore_network_sends_total", "Socket send requests.", network.send_count);
  export_count("widecore_network_sent_bytes_total", "Bytes sent.", network.sent_bytes);
  export_count("widecore_network_receives_total", "Socket receive completions.",
               network.receive_count);
  export_count("widecore_network_received_bytes_total", "Bytes received.", network.received_bytes);
  export_count("widecore_loop_iterations_total", "Event loop iterations.", iteration_count_);
  export_count("widecore_loop_sleeps_total", "Times that the core slept.", sleep_count_);
  export_count("widecore_cross_core_messages_total", "Messages sent to other cores.",
               sent_message_count_);
  export_count("widecore_dropped_log_messages_total", "Log messages dropped from a full queue.",
               dropped_log_count_);
  register_metric_function("widecore_io_uring_calls_total", "Calls of io_uring_enter.",
                           [this] { return ring_.get_system_call_count(); });
  register_metric_function(
      "widecore_core_busy_seconds_total", "Time not spent in idle polling or sleep.",
      [this, start = read_clock()] { return to_seconds(read_clock() - start - idle_time_); });
  core_.set_slice_histogram(
      register_histogram("widecore_background_slice_seconds", "Duration of background slices."));
  for (size_t index = 0; index < kSchedulingClassCount; ++index) {
    const auto scheduling_class = static_cast<SchedulingClass>(index);
    const Core::ClassStatistics& statistics = core_.get_statistics(scheduling_class);
    const MetricLabels labels = {
        {"class", std::string(get_scheduling_class_name(scheduling_class))}};
    register_metric_function(
        "widecore_tasks_total", "Task resumptions.", [&] { return statistics.task_count; }, labels);
    register_metric_function(
        "widecore_task_seconds_total", "Time spent in tasks.",
        [&] { return to_seconds(statistics.run_time); }, labels);
  }
  register_metric_function("widecore_memory_budget_bytes", "The core's memory budget.",
                           get_memory_budget);
  if (core_.get_identity().id == 0) {
    register_metric_function("widecore_process_allocated_bytes",
                             "Heap bytes in use by all threads of the process.",
                             get_allocated_bytes);
  }
}

void UringBackend::WakeupPoll::handle_completion(int /*result*/, uint32_t flags) {
  if ((flags & IORING_CQE_F_MORE) != 0) return;
  backend.ring_.queue_request(this, [this](io_uring_sqe* entry) {
    io_uring_prep_poll_multishot(entry, backend.links_.mailbox.get_eventfd(), POLLIN);
  });
}

void UringBackend::run_loop() {
  while (true) {
    const bool was_busy = run_iteration();
    if (context_.get_exit_status()) break;
    if (!was_busy) wait_for_events();
  }
  // The last log messages usually explain the exit.
  while (!links_.auxiliary_client.get_request_channel().publish_messages()) sched_yield();
}

bool UringBackend::run_iteration() {
  ++iteration_count_;
  core_.begin_iteration();
  if (stall_detector_) stall_detector_->begin_iteration(core_.get_cached_time());
  ring_.handle_completions();
  links_.mailbox.handle_messages();
  const size_t foreground_task_count = core_.run_foreground();
  const bool is_published = publish_messages();
  core_.flush_sockets();
  ring_.submit_requests();
  const size_t background_task_count = core_.run_background_slice();
  if (stall_detector_) stall_detector_->end_iteration();
  if (foreground_task_count + background_task_count > 0) {
    last_activity_time_ = core_.get_cached_time();
  }
  // The next iteration sends and submits what the background slice produced.
  return background_task_count > 0 || !is_published || core_.has_ready_work();
}

bool UringBackend::publish_messages() {
  std::erase_if(unpublished_channels_,
                [](Channel* channel) { return channel->publish_messages(); });
  bool is_published = unpublished_channels_.empty();
  for (WorkerClient* client :
       {&links_.auxiliary_client, &links_.resolver_client, &links_.file_client,
        &links_.transfer_client, &links_.isolated_file_thread.get_client()}) {
    Channel& channel = client->get_request_channel();
    if (channel.get_overflow_count() > 0) [[unlikely]]
      is_published &= channel.publish_messages();
  }
  return is_published;
}

void UringBackend::wait_for_events() {
  if (has_events()) return;
  const MonotonicTime timer_deadline = core_.get_next_timer_deadline();
  const bool is_quiet = mean_wait_ >= kMaxPolledMeanWait;
  const Duration poll_duration =
      is_quiet || ring_.has_stale_work_flag()
          ? Duration::zero()
          : scale_idle_poll_duration(context_.options.idle_poll_duration, last_activity_time_);
  const MonotonicTime poll_deadline = std::min(timer_deadline, last_activity_time_ + poll_duration);
  const MonotonicTime start = read_clock();
  MonotonicTime now = start;
  for (; now < poll_deadline && !has_events(); now = read_clock()) pause_cpu();
  if (now < timer_deadline && !has_events() && links_.mailbox.prepare_sleep()) {
    ++sleep_count_;
    if (stall_detector_ && is_quiet) stall_detector_->disarm_timer();
    ring_.wait_for_completion(std::min(timer_deadline - now, kMaxSleep));
    links_.mailbox.finish_sleep();
    now = read_clock();
  }
  idle_time_ += now - start;
  mean_wait_ += (std::min(now - start, 20 * kMaxPolledMeanWait) - mean_wait_) / 8;
}

Duration UringBackend::read_clock_slew() {
  const auto measure_slew = [] {
    const MonotonicTime time = std::chrono::steady_clock::now();
    timespec raw_time{};
    clock_gettime(CLOCK_MONOTONIC_RAW, &raw_time);
    return time.time_since_epoch() - (raw_time.tv_sec * 1s + Duration(raw_time.tv_nsec));
  };
  // A pause of the process between two readings lowers their difference.
  return std::max(measure_slew(), measure_slew());
}

WallTime UringBackend::read_wall_clock() {
  const MonotonicTime now = read_clock();
  if (now - wall_clock_sample_time_ >= kWallClockSampleInterval) {
    wall_clock_sample_ = read_system_clock();
    // A sample during which the thread lost its CPU is not reused.
    if (read_clock() - now < 2us) wall_clock_sample_time_ = now;
    return wall_clock_sample_;
  }
  return wall_clock_sample_ +
         std::chrono::floor<std::chrono::microseconds>(now - wall_clock_sample_time_);
}

bool UringBackend::is_slice_expired(MonotonicTime deadline, bool is_preemptible) {
  const MonotonicTime now = read_clock();
  return now >= deadline ||
         (is_preemptible && (has_events() || now >= core_.get_next_timer_deadline()));
}

void UringBackend::handle_external_wakeup() {
  fail_assertion(__FILE__, __LINE__, "current_core == &core_",
                 fmt::format("another thread used an object of core {}", core_.get_identity().id));
}

void UringBackend::send_to_core(CoreId destination, ReadyTask task) {
  Channel* const channel = links_.channels_to_cores[destination];
  if (!channel->has_unpublished_messages()) unpublished_channels_.push_back(channel);
  channel->enqueue_message(make_resume_message(task.handle, task.scheduling_class));
  ++sent_message_count_;
}

Task<> UringBackend::run_auxiliary_job(absl::FunctionRef<void()> job) {
  return links_.auxiliary_client.run_job(job);
}

Task<> UringBackend::run_transfer_job(absl::FunctionRef<void()> job) {
  return links_.transfer_client.run_job(job);
}

Duration UringBackend::get_isolated_directory_wait() {
  Duration wait{};
  for (const CoreLinks& core : context_.cores) {
    wait = std::max(wait, core.isolated_file_thread.get_job_duration());
  }
  return wait;
}

void UringBackend::exit_process(int exit_status) {
  core_.stop();
  context_.request_exit(exit_status);
}

void UringBackend::write_log_message(LogLevel level, std::string message) {
  auto* const backend =
      current_core ? dynamic_cast<UringBackend*>(&current_core->get_backend()) : nullptr;
  LogRecord record{read_system_clock(), level, std::nullopt, std::move(message)};
  if (backend == nullptr) return print_log_record(record);
  WorkerClient& client = backend->links_.auxiliary_client;
  if (client.get_request_channel().get_overflow_count() >= kMaxQueuedLogMessages) {
    ++backend->dropped_log_count_;
    return;
  }
  record.core = get_core_id();
  const auto print_and_delete = [](void* argument, SchedulingClass) {
    print_log_record(*std::unique_ptr<LogRecord>(static_cast<LogRecord*>(argument)));
  };
  client.send_message({print_and_delete, new LogRecord(std::move(record))});
}

}  // namespace widecore
