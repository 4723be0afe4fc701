#pragma once

#include <atomic>
#include <deque>
#include <optional>
#include <vector>

#include "base/logging.h"
#include "runtime/core/core.h"
#include "runtime/runtime.h"
#include "runtime/uring/fast_clock.h"
#include "runtime/uring/stall_detector.h"
#include "runtime/uring/uring_file_driver.h"
#include "runtime/uring/uring_network_driver.h"

namespace widecore {

// The connections of one core to the other threads, made before any thread starts.
struct CoreLinks {
  CoreLinks(WorkerThread& auxiliary_thread, WorkerThread& resolver_thread)
      : auxiliary_client(auxiliary_thread, mailbox),
        resolver_client(resolver_thread, mailbox),
        file_client(file_thread, mailbox),
        transfer_client(transfer_thread, mailbox),
        isolated_file_thread(mailbox) {}

  Mailbox mailbox;
  WorkerThread file_thread;
  WorkerThread transfer_thread;
  WorkerClient auxiliary_client;
  WorkerClient resolver_client;
  WorkerClient file_client;
  WorkerClient transfer_client;
  IsolatedFileThread isolated_file_thread;
  std::vector<Channel*> channels_to_cores;
};

// What the threads of one run_runtime() call share.
class RuntimeContext {
 public:
  explicit RuntimeContext(RuntimeOptions runtime_options);

  // Any thread: makes every core leave its loop. The first status is kept.
  void request_exit(int exit_status);
  std::optional<int> get_exit_status() const;

  const RuntimeOptions options;
  const FastClock clock;  // Each core has a copy.
  WorkerThread auxiliary_thread;
  // An unreachable name server blocks this thread for tens of seconds.
  WorkerThread resolver_thread;
  std::deque<CoreLinks> cores;

 private:
  static constexpr int64_t kRunning = INT64_MAX;
  alignas(kCacheLineBytes) std::atomic<int64_t> exit_status_ = kRunning;
};

// One core's event loop on io_uring. It is constructed, run and destroyed on the core's thread.
class UringBackend final : public Backend {
 public:
  UringBackend(RuntimeContext& context, CoreId id);
  ~UringBackend() override;

  Result<> initialize();
  // Returns after RuntimeContext::request_exit().
  void run_loop();
  IoRing& get_ring() { return ring_; }
  // The LogSink of a process that runs cores. It may be called on any thread.
  static void write_log_message(LogLevel level, std::string message);

  MonotonicTime read_clock() override { return clock_.read_time(); }
  WallTime read_wall_clock() override;
  Duration read_clock_slew() override;
  bool is_slice_expired(MonotonicTime deadline, bool is_preemptible) override;
  void handle_external_wakeup() override;
  void send_to_core(CoreId destination, ReadyTask task) override;
  Task<> run_auxiliary_job(absl::FunctionRef<void()> job) override;
  Task<> run_transfer_job(absl::FunctionRef<void()> job) override;
  Duration get_isolated_directory_wait() override;
  void exit_process(int exit_status) override;
  FileDriver& get_file_driver() override { return file_driver_; }
  NetworkDriver& get_network_driver() override { return network_driver_; }

 private:
  // A multishot poll of the mailbox's eventfd, whose completions end a sleep.
  struct WakeupPoll final : CompletionHandler {
    explicit WakeupPoll(UringBackend& owner) : backend(owner) {}
    void handle_completion(int result, uint32_t flags) override;
    UringBackend& backend;
  };

  void register_metrics();
  // Returns false if there was nothing to do.
  bool run_iteration();
  // Returns false if a channel is full.
  bool publish_messages();
  bool has_events() const { return ring_.has_completions() || links_.mailbox.is_notified(); }
  void wait_for_events();

  RuntimeContext& context_;
  CoreLinks& links_;
  FastClock clock_;
  Core core_;
  IoRing ring_;
  UringFileDriver file_driver_{ring_, links_.file_client, links_.isolated_file_thread,
                               context_.options};
  UringNetworkDriver network_driver_{ring_, links_.resolver_client};
  WakeupPoll wakeup_poll_{*this};
  std::optional<StallDetector> stall_detector_;
  std::vector<Channel*> unpublished_channels_;

  // The end of the last iteration that ran a task; polling lasts from then.
  WallTime wall_clock_sample_;
  MonotonicTime wall_clock_sample_time_;
  MonotonicTime last_activity_time_;
  Duration idle_time_{};
  Duration mean_wait_{};  // A moving average of the time in wait_for_events().
  uint64_t iteration_count_ = 0;
  uint64_t sleep_count_ = 0;
  uint64_t sent_message_count_ = 0;
  uint64_t dropped_log_count_ = 0;
};

}  // namespace widecore
