#pragma once

#include <array>
#include <cmath>
#include <utility>
#include <vector>

#include "runtime/scheduler.h"

namespace widecore {

// The CPU weight of all foreground work together, and of a class with a full backlog.
inline constexpr uint32_t kForegroundShares = 1000;
// That of a class without a backlog.
inline constexpr uint32_t kMinShares = 50;

// The curve from a backlog to a share of the CPU or the disk. It is geometric, so that the backlog
// settles where the work keeps up, over a wide range of rates and without an estimate of them.
inline double interpolate_share(double backlog, double min_share, double max_share) {
  return min_share * std::pow(max_share / min_share, backlog);
}

// The backlogs that are reported on one core.
class BacklogTable {
 public:
  // A value of 0 stands for no report.
  void replace_report(SchedulingClass scheduling_class, double old_backlog, double new_backlog);

  double get_backlog(SchedulingClass scheduling_class) const {
    return classes_[std::to_underlying(scheduling_class)].backlog;
  }
  uint32_t get_cpu_shares(SchedulingClass scheduling_class) const {
    return classes_[std::to_underlying(scheduling_class)].cpu_shares;
  }

 private:
  struct ClassState {
    std::vector<double> reports;
    double backlog = 0;
    uint32_t cpu_shares = kMinShares;
  };

  std::array<ClassState, kSchedulingClassCount> classes_;
};

}  // namespace widecore
