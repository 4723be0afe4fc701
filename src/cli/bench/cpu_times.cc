#include "cli/bench/cpu_times.h"

#include <fstream>
#include <string>

namespace widecore::cli::bench {

CpuTimes parse_cpu_times(std::istream& stream) {
  std::string name;
  uint64_t user = 0;
  uint64_t nice = 0;
  uint64_t system = 0;
  uint64_t idle = 0;
  uint64_t io_wait = 0;
  uint64_t irq = 0;
  uint64_t soft_irq = 0;
  uint64_t steal = 0;
  stream >> name >> user >> nice >> system >> idle >> io_wait >> irq >> soft_irq >> steal;
  if (!stream || name != "cpu") return {};
  return {user + nice + system + irq + soft_irq, steal};
}

CpuTimes read_cpu_times() {
  std::ifstream file("/proc/stat");
  return parse_cpu_times(file);
}

double compute_steal_fraction(const CpuTimes& before, const CpuTimes& after) {
  if (after.steal_ticks <= before.steal_ticks) return 0;
  const uint64_t steal_ticks = after.steal_ticks - before.steal_ticks;
  return static_cast<double>(steal_ticks) /
         static_cast<double>(steal_ticks + after.running_ticks - before.running_ticks);
}

}  // namespace widecore::cli::bench
