#include "cluster/membership/start_progress.h"

#include "base/logging.h"

namespace widecore::cluster {
namespace {

constexpr Duration kFirstLogDelay = 1s;
constexpr Duration kLogPeriod = 5s;

}  // namespace

void StartProgress::report_wait(std::string reason) {
  reason_ = std::move(reason);
  wait_kind_ = WaitKind::other;
  if (!next_log_time_) next_log_time_ = get_monotonic_time() + kFirstLogDelay;
  if (get_monotonic_time() < *next_log_time_) return;
  log_info("{}", reason_);
  next_log_time_ = get_monotonic_time() + kLogPeriod;
}

void StartProgress::report_takeover_wait(std::string reason) {
  report_wait(std::move(reason));
  wait_kind_ = WaitKind::takeover;
}

void StartProgress::report_founding_wait(std::string reason) {
  report_wait(std::move(reason));
  wait_kind_ = WaitKind::founding;
}

void StartProgress::end_wait() {
  reason_.clear();
  next_log_time_.reset();
  wait_kind_ = WaitKind::other;
}

bool StartProgress::force_takeover() {
  is_takeover_forced_ |= wait_kind_ == WaitKind::takeover;
  return wait_kind_ == WaitKind::takeover;
}

bool StartProgress::permit_founding() {
  is_founding_permitted_ |= wait_kind_ == WaitKind::founding;
  return wait_kind_ == WaitKind::founding;
}

}  // namespace widecore::cluster
