#include "runtime/runtime.h"

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/signalfd.h>

#include <algorithm>
#include <barrier>
#include <thread>

#include "runtime/heap_pressure.h"
#include "runtime/process.h"
#include "runtime/uring/memory.h"
#include "runtime/uring/numa_layout.h"
#include "runtime/uring/uring_backend.h"

namespace widecore {
namespace {

constexpr uint32_t kMaxCoreCount = 256;

// Blocks SIGTERM, SIGINT, SIGHUP and SIGURG in the calling thread and in those that it starts, and
// makes them readable from a descriptor.
class ProcessSignals {
 public:
  ProcessSignals() {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGTERM);
    sigaddset(&signals, SIGINT);
    sigaddset(&signals, SIGHUP);
    sigaddset(&signals, SIGURG);
    pthread_sigmask(SIG_BLOCK, &signals, &previous_mask_);
    descriptor_ = FileDescriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  }
  ~ProcessSignals() {
    signalfd_siginfo information{};
    while (read(descriptor_.get(), &information, sizeof(information)) > 0) {
    }
    pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr);
  }

  // Whether SIGTERM or SIGINT has arrived. Call it after the cores have stopped.
  bool has_termination_signal() const {
    sigset_t pending;
    sigpending(&pending);
    return has_forwarded_termination_ || sigismember(&pending, SIGTERM) == 1 ||
           sigismember(&pending, SIGINT) == 1;
  }

  Task<> forward_signals(IoRing& ring, const RuntimeOptions& options) {
    signalfd_siginfo information{};
    while (true) {
      if (read(descriptor_.get(), &information, sizeof(information)) <= 0) {
        co_await RingRequest(ring, [this](io_uring_sqe* entry) {
          io_uring_prep_poll_add(entry, descriptor_.get(), POLLIN);
        });
      } else if (information.ssi_signo == SIGTERM || information.ssi_signo == SIGINT) {
        has_forwarded_termination_ = true;
        co_return get_current_core().termination_signal.set();
      } else if (options.handle_signal) {
        options.handle_signal(static_cast<int>(information.ssi_signo));
      }
    }
  }

 private:
  sigset_t previous_mask_{};
  FileDescriptor descriptor_;
  bool has_forwarded_termination_ = false;
};

Result<> validate_options(const RuntimeOptions& options) {
  if (options.core_count == 0 || options.core_count > kMaxCoreCount) {
    return make_error(ErrorCode::invalid_configuration, "core_count={} is not between 1 and {}",
                      options.core_count, kMaxCoreCount);
  }
  if (!options.cpus.empty() && options.cpus.size() != options.core_count) {
    return make_error(ErrorCode::invalid_configuration, "{} CPUs are listed for core_count={}",
                      options.cpus.size(), options.core_count);
  }
  // A process may widen its own affinity, so only an attempt shows whether a CPU is usable.
  Result<> result;
  std::jthread([&] {
    for (const std::vector<int>* cpus : {&options.cpus, &options.auxiliary_cpus}) {
      for (const int cpu : *cpus) {
        if (cpu >= 0 && set_thread_affinity({&cpu, 1})) continue;
        result = make_error(ErrorCode::invalid_configuration, "CPU {} is not available", cpu);
      }
    }
  }).join();
  return result;
}

void raise_resource_limits() {
  for (const int resource : {RLIMIT_NOFILE, RLIMIT_MEMLOCK}) {
    rlimit limit{};
    getrlimit(resource, &limit);
    limit.rlim_cur = limit.rlim_max;
    setrlimit(resource, &limit);
  }
  // Growing the descriptor table of a process with threads waits for an RCU grace period, which
  // would stall a core for milliseconds. It never shrinks, so grow it now.
  constexpr long kPreallocatedDescriptors = 32768;
  const FileDescriptor highest(
      fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC,
            std::min(kPreallocatedDescriptors, sysconf(_SC_OPEN_MAX)) - 1));
}

void pin_to_core(const RuntimeOptions& options, CoreId core) {
  if (!options.cpus.empty()) set_thread_affinity({&options.cpus[core], 1});
}

// Calls `function(core)` on one new thread for each core, and joins them.
template <typename Function>
void run_core_threads(const RuntimeOptions& options, Function function) {
  std::vector<std::jthread> threads;
  threads.reserve(options.core_count);
  for (CoreId core = 0; core < options.core_count; ++core) {
    threads.emplace_back([&, core] {
      pthread_setname_np(pthread_self(), ("core-" + std::to_string(core)).c_str());
      pin_to_core(options, core);
      function(core);
    });
  }
}

// Returns the arena of each core, or nothing if all share one.
Result<std::vector<ArenaId>> reserve_memory(const RuntimeOptions& options) {
  if (options.memory_bytes_per_core == 0) return {};
  ASSIGN_OR_RETURN(const std::span<char> memory,
                   map_memory_arena(options.memory_bytes_per_core * options.core_count));
  std::vector<unsigned> numa_nodes(options.core_count);
  if (!options.cpus.empty()) {
    run_core_threads(options, [&](CoreId core) { numa_nodes[core] = get_numa_node(); });
  }
  const std::vector<NumaPart> parts = divide_by_numa_node(memory, numa_nodes);
  std::vector<std::span<char>> shares(options.core_count);
  if (parts.size() > 1) std::ranges::for_each(parts, bind_to_numa_node);
  for (const auto& [part, cores, numa_node] : parts) {
    const size_t share_bytes = part.size() / cores.size();
    for (size_t index = 0; index < cores.size(); ++index) {
      shares[cores[index]] = part.subspan(index * share_bytes, share_bytes);
    }
  }
  run_core_threads(options, [&](CoreId core) { prefault_memory(shares[core]); });
  std::vector<ArenaId> arenas(options.core_count);
  for (const auto& [part, cores, numa_node] : parts) {
    const ArenaId arena = install_memory_arena(part);
    for (const size_t core : cores) arenas[core] = arena;
  }
  if (parts.size() == 1) return {};
  log_info("the memory is divided between {} NUMA nodes", parts.size());
  return arenas;
}

Task<> run_main_task(const std::function<Task<int>()>& main_task) {
  co_await yield_now();
  get_current_core().get_backend().exit_process(co_await main_task());
}

void stop_worker_threads(RuntimeContext& context) {
  constexpr std::chrono::milliseconds kBackupStopTimeout = 1s;
  context.auxiliary_thread.stop_thread();
  context.resolver_thread.stop_thread();
  for (CoreLinks& links : context.cores) links.file_thread.stop_thread();
  // The storage of backups may never answer. A job uses the cores' objects, so none may be
  // destroyed then.
  for (CoreLinks& links : context.cores) {
    if (links.transfer_thread.try_stop_thread(kBackupStopTimeout) &&
        links.isolated_file_thread.get_thread().try_stop_thread(kBackupStopTimeout)) {
      continue;
    }
    log_warning("exiting during a stalled request to the snapshots directory or a backup location");
    std::fflush(nullptr);
    std::_Exit(context.get_exit_status().value_or(EXIT_FAILURE));
  }
}

Result<> run_cores(RuntimeContext& context, const std::function<Task<int>()>& main_task,
                   std::optional<ProcessSignals>& signals) {
  ASSIGN_OR_RETURN(const std::vector<ArenaId> arenas, reserve_memory(context.options));
  std::vector<Result<>> results(context.options.core_count);
  std::barrier all_cores(context.options.core_count);
  run_core_threads(context.options, [&](CoreId core) {
    std::optional<ArenaBinding> binding;
    if (!arenas.empty()) binding.emplace(arenas[core]);
    const auto backend = std::make_unique<UringBackend>(context, core);
    results[core] = backend->initialize();
    all_cores.arrive_and_wait();
    if (std::ranges::all_of(results, &Result<>::has_value)) {
      if (core == 0 && signals)
        spawn(signals->forward_signals(backend->get_ring(), context.options));
      if (core == 0) spawn(run_main_task(main_task));
      backend->run_loop();
    }
    // Other cores and unfinished jobs may refer to this core's objects until they have stopped.
    all_cores.arrive_and_wait();
    if (core == 0) stop_worker_threads(context);
    all_cores.arrive_and_wait();
  });
  for (Result<>& result : results) RETURN_IF_ERROR(std::move(result));
  return {};
}

}  // namespace

Result<int> run_runtime(const RuntimeOptions& options, std::function<Task<int>()> main_task) {
  raise_resource_limits();
  RETURN_IF_ERROR(validate_options(options));
  set_log_sink(UringBackend::write_log_message);
  std::optional<ProcessSignals> signals;
  if (options.handles_signals) signals.emplace();

  RuntimeOptions resolved_options = options;
  if (options.auxiliary_cpus.empty()) resolved_options.auxiliary_cpus = get_available_cpus();
  auto context = std::make_unique<RuntimeContext>(std::move(resolved_options));
  context->auxiliary_thread.start_thread("auxiliary", context->options.auxiliary_cpus);
  context->resolver_thread.start_thread("resolver", context->options.auxiliary_cpus);
  for (CoreId core = 0; core < options.core_count; ++core) {
    context->cores[core].file_thread.start_thread(fmt::format("files-{}", core),
                                                  context->options.auxiliary_cpus);
    context->cores[core].transfer_thread.start_thread(fmt::format("transfers-{}", core),
                                                      context->options.auxiliary_cpus);
    if (options.isolated_directory.empty()) continue;
    context->cores[core].isolated_file_thread.get_thread().start_thread(
        fmt::format("isolated-{}", core), context->options.auxiliary_cpus);
  }
  set_heap_budget(options.memory_bytes_per_core * options.core_count, options.core_count);
  Result<> result = run_cores(*context, main_task, signals);
  set_heap_budget(0, 1);
  stop_worker_threads(*context);
  RETURN_IF_ERROR(std::move(result));
  const int exit_status = *context->get_exit_status();
  context.reset();
  if (exit_status == kReexecutionExitStatus && signals && signals->has_termination_signal())
    return EXIT_FAILURE;
  return exit_status;
}

std::vector<int> get_available_cpus() {
  cpu_set_t set{};
  sched_getaffinity(0, sizeof(set), &set);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  return cpus;
}

}  // namespace widecore
