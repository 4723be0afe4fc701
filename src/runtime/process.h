#pragma once

#include <cstddef>
#include <cstdint>

#include "runtime/task.h"

// The process that the current core belongs to, real or simulated.
namespace widecore {

// The configured memory of this core, or 0 if it has no budget. Services size their caches and
// queues as fractions of it; together they leave 20% for buffers and allocator fragmentation.
size_t get_memory_budget();
// The heap bytes in use by the whole operating system process, or 0 in a sanitizer build. It reads
// one cache line of every thread and is not deterministic in a simulation.
size_t get_allocated_bytes();
// What this thread has allocated minus what it has freed. It drifts, because threads free each
// other's memory, so only a change over a short time has a meaning.
int64_t get_thread_allocated_bytes();

// Ends the process with `exit_status`, without running destructors. It never completes.
Task<> exit_process(int exit_status);
// With this status, main() executes the program again instead of exiting. A simulation only reports
// it.
inline constexpr int kReexecutionExitStatus = 76;
// Calls exit_process() with that status, or with EXIT_FAILURE after a termination signal. Core 0
// only.
Task<> reexecute_process();
// Completes after SIGTERM or SIGINT, if RuntimeOptions::handles_signals is set. Core 0 only.
Task<> wait_for_termination_signal();

}  // namespace widecore
