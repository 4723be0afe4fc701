#pragma once

#include "runtime/scheduler.h"

namespace widecore {

class BacklogTable;

// For work that an operator waits for, or that keeps a replica out of service.
inline constexpr double kAwaitedWorkBacklog = 0.5;

// Reports the urgency of one source of background work. The largest backlog in a class sets that
// class's CPU and disk shares on this core. Background work limits its rate in no other way, except
// for an upper bound that the user has set.
// Ownership: one core. Destruction withdraws the report.
class BacklogReporter {
 public:
  explicit BacklogReporter(SchedulingClass scheduling_class, double backlog = 0)
      : scheduling_class_(scheduling_class) {
    set_backlog(backlog);
  }
  BacklogReporter(const BacklogReporter&) = delete;
  BacklogReporter& operator=(const BacklogReporter&) = delete;
  ~BacklogReporter();

  // `backlog` is clamped to the range from 0, for work that yields to foreground latency, to 1, for
  // work whose delay already slows foreground requests. Work with a backlog of 0 still progresses.
  void set_backlog(double backlog);

 private:
  const SchedulingClass scheduling_class_;
  double backlog_ = 0;
  BacklogTable* table_ = nullptr;
};

// Like get_foreground_load(), but with the background slices for which foreground work had to wait
// because of their class's shares. The remainder of the time is available at once.
double get_contended_load();

}  // namespace widecore
