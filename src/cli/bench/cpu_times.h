#pragma once

#include <cstdint>
#include <istream>

namespace widecore::cli::bench {

// Cumulative clock ticks of all CPUs of this machine.
struct CpuTimes {
  uint64_t running_ticks = 0;
  uint64_t steal_ticks = 0;  // A virtual CPU was runnable, but the hypervisor did not run it.
};

// `stream` has the format of /proc/stat. The result is zero if its first line is malformed.
CpuTimes parse_cpu_times(std::istream& stream);
CpuTimes read_cpu_times();

// Steal time as a fraction of runnable time, so that idle CPUs do not lower it.
double compute_steal_fraction(const CpuTimes& before, const CpuTimes& after);

}  // namespace widecore::cli::bench
