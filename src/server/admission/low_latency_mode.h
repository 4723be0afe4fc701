#pragma once

#include <cstddef>

#include "runtime/clock.h"
#include "server/admission/shedding_rule.h"

namespace widecore::server {

// Decides whether an overloaded core gives up throughput so that the lookups that it serves are on
// time. That pays only if CPU time is what it lacks, most requests are lookups, and the overload is
// neither slight nor extreme. See journal/design/low-latency-shedding.md.
class LowLatencyMode {
 public:
  bool is_enabled() const { return is_enabled_; }
  // A flow that has had no admission for this long is well within its fair share.
  Duration get_light_flow_gap() const { return light_flow_gap_; }

  // Call for each request of the queue when it is admitted or becomes overdue.
  void count_request(bool is_lookup) { lookup_count_ += is_lookup; }
  // Call at the first admission of a flow after update_mode().
  void count_served_flow() { ++served_flow_count_; }

  // Call at each check. `checked` is the rule just before it, and `state` its state afterwards.
  void update_mode(const SheddingRule& checked, SheddingRule::State state, Duration elapsed);

 private:
  // Returns false if the mode should end.
  bool extend_window(size_t admission_count, size_t request_count);

  bool is_enabled_ = false;
  Duration light_flow_gap_{};
  int check_count_ = 0;  // Since the mode was enabled.
  // Of the current window of several checks.
  size_t window_admission_count_ = 0;
  size_t window_request_count_ = 0;
  // Since the last check.
  size_t lookup_count_ = 0;
  size_t served_flow_count_ = 0;
};

}  // namespace widecore::server
