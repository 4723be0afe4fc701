#include "server/admission/low_latency_mode.h"

#include <algorithm>
#include <utility>

#include "runtime/scheduling/backlog.h"

namespace widecore::server {
namespace {

// The mode starts only within these limits. The shares are of all arrivals. Below that load,
// requests wait for something other than CPU time.
constexpr double kMinLoad = 0.7;
constexpr double kMinLookupShare = 0.67;
constexpr double kMinAdmittedShareAtStart = 0.45;
// It continues only within these. Below, writes and rejections take most of the core. Above, the
// core could serve all requests without the mode.
constexpr double kMinAdmittedShare = 0.25;
constexpr double kMaxAdmittedShare = 0.9;
constexpr int kWindowCheckCount = 4;
// It then ends anyway, because its lower throughput may be all that is left of the overload.
constexpr int kMaxCheckCount = 200;
// Of the mean time between two admissions of a flow.
constexpr int kLightFlowGapFactor = 2;

double compute_share(size_t count, size_t total_count) {
  return static_cast<double>(count) / static_cast<double>(std::max<size_t>(total_count, 1));
}

}  // namespace

void LowLatencyMode::update_mode(const SheddingRule& checked, SheddingRule::State state,
                                 Duration elapsed) {
  using enum SheddingRule::State;
  const size_t admission_count = checked.get_admission_count();
  const size_t request_count = admission_count + checked.get_overdue_count();
  if (is_enabled_) {
    is_enabled_ = state != queueing && extend_window(admission_count, request_count);
  } else if (state == shedding && checked.get_state() != shedding) {
    is_enabled_ = get_contended_load() > kMinLoad &&
                  compute_share(lookup_count_, request_count) > kMinLookupShare &&
                  compute_share(admission_count, request_count) > kMinAdmittedShareAtStart;
    check_count_ = 0;
    window_admission_count_ = window_request_count_ = 0;
  }
  light_flow_gap_ = std::chrono::duration_cast<Duration>(
      kLightFlowGapFactor * compute_share(served_flow_count_, admission_count) * elapsed);
  lookup_count_ = served_flow_count_ = 0;
}

bool LowLatencyMode::extend_window(size_t admission_count, size_t request_count) {
  // The first interval rejects the backlog.
  if (check_count_++ == 0) return true;
  window_admission_count_ += admission_count;
  window_request_count_ += request_count;
  if (check_count_ % kWindowCheckCount != 0) return true;
  const double admitted_share = compute_share(std::exchange(window_admission_count_, 0),
                                              std::exchange(window_request_count_, 0));
  return admitted_share > kMinAdmittedShare && admitted_share < kMaxAdmittedShare &&
         check_count_ < kMaxCheckCount;
}

}  // namespace widecore::server
