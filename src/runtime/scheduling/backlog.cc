#include "runtime/scheduling/backlog.h"

#include <algorithm>

#include "runtime/core/core.h"

namespace widecore {

void BacklogTable::replace_report(SchedulingClass scheduling_class, double old_backlog,
                                  double new_backlog) {
  ClassState& state = classes_[std::to_underlying(scheduling_class)];
  if (old_backlog != 0) state.reports.erase(std::ranges::find(state.reports, old_backlog));
  if (new_backlog != 0) state.reports.push_back(new_backlog);
  state.backlog = state.reports.empty() ? 0 : std::ranges::max(state.reports);
  state.cpu_shares = std::lround(interpolate_share(state.backlog, kMinShares, kForegroundShares));
}

double get_contended_load() { return get_current_core().get_contended_load(); }

BacklogReporter::~BacklogReporter() {
  // An object may outlive its core.
  if (current_core != nullptr && &current_core->backlogs == table_) set_backlog(0);
}

void BacklogReporter::set_backlog(double backlog) {
  backlog = backlog > 0 ? std::min(backlog, 1.0) : 0;  // NaN counts as 0.
  if (backlog == backlog_) return;
  if (table_ == nullptr) table_ = &get_current_core().backlogs;
  table_->replace_report(scheduling_class_, std::exchange(backlog_, backlog), backlog);
}

}  // namespace widecore
