#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/clock.h"
#include "runtime/task.h"

namespace widecore {

struct RuntimeOptions {
  uint32_t core_count = 1;
  // Empty, for unpinned threads, or the CPU of each core.
  std::vector<int> cpus;
  // The CPUs of the auxiliary threads and of the kernel's I/O workers. If empty, they may use every
  // CPU that the process may use.
  std::vector<int> auxiliary_cpus;
  // Pre-faulted at start, on transparent huge pages. 0 allocates on demand, without a budget.
  size_t memory_bytes_per_core = 0;
  // How long an idle core polls before it sleeps. Use 0 when cores share CPUs.
  Duration idle_poll_duration = 200us;
  // The least time between two submissions to the disk when a core is fully loaded.
  Duration disk_batching_interval = 0us;
  // A task that uses more CPU time without yielding is logged with a backtrace. 0 disables this.
  Duration stall_threshold = 0us;
  // If not empty, a directory whose filesystem may stall without delaying any operation on other
  // paths. Paths are matched by this prefix. Its parent must be on the data device.
  std::string isolated_directory;
  // Delivers SIGTERM and SIGINT to wait_for_termination_signal().
  bool handles_signals = false;
  // With `handles_signals`, it is called on core 0 for each SIGHUP and SIGURG, also before the main
  // task.
  std::function<void(int signal_number)> handle_signal;
};

// Starts one thread with an io_uring event loop for each core, runs `main_task` on core 0, and
// blocks until it ends or a task calls exit_process(). Returns that exit status. Tasks that are
// still suspended are abandoned. Log messages go to standard error through the auxiliary thread.
// Errors: invalid_configuration: a CPU or the memory is not available.
//         io_error: the kernel is older than Linux 6.1 or refuses io_uring.
Result<int> run_runtime(const RuntimeOptions& options, std::function<Task<int>()> main_task);

// The CPUs that the calling thread may use, in ascending order.
std::vector<int> get_available_cpus();

}  // namespace widecore
