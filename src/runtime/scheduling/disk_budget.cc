#include "runtime/scheduling/disk_budget.h"

#include "runtime/core/core.h"

namespace widecore {

Task<> wait_for_disk_budget(SchedulingClass scheduling_class, uint64_t size_bytes) {
  return get_current_core().disk_scheduler.wait_for_budget(scheduling_class, size_bytes);
}

const DiskLatency& get_disk_latency() { return get_current_core().disk_scheduler.get_latency(); }

Duration estimate_disk_time(uint64_t size_bytes) {
  return get_current_core().disk_scheduler.estimate_time(size_bytes);
}

}  // namespace widecore
