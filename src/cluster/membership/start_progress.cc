#include "cluster/membership/start_progress.h"

#include "base/logging.h"

namespace widecore::cluster {
namespace {

constexpr Duration kFirstLogDelay = 1s;
constexpr Duration kLogPeriod = 5s;

}  // namespace

void StartProgress::report_wait(std::string reason) {
  reason_ = std::move(reason);
  is_takeover_wait_ = false;
  if (!next_log_time_) next_log_time_ = get_monotonic_time() + kFirstLogDelay;
  if (get_monotonic_time() < *next_log_time_) return;
  log_info("{}", reason_);
  next_log_time_ = get_monotonic_time() + kLogPeriod;
}

void StartProgress::report_takeover_wait(std::string reason) {
  report_wait(std::move(reason));
  is_takeover_wait_ = true;
}

void StartProgress::end_wait() {
  reason_.clear();
  next_log_time_.reset();
  is_takeover_wait_ = false;
}

bool StartProgress::force_takeover() {
  is_takeover_forced_ |= is_takeover_wait_;
  return is_takeover_wait_;
}

}  // namespace widecore::cluster
