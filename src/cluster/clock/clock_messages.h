#pragma once

#include <optional>
#include <vector>

#include "base/serialization.h"
#include "cluster/clock/time_skip.h"
#include "rpc/verb.h"
#include "runtime/clock.h"

// All times count from the Unix epoch.
namespace widecore::cluster {

// A PurgeTime in a message or a file.
struct PurgeTimeRecord {
  Duration time{};
  uint64_t generation = 0;
  std::vector<TimeSkip> skips{};  // From release 0.5.0 on.
  WIDECORE_FIELDS(time, generation, skips)
};

struct ClockReading {
  Duration wall_time{};
  // The time by which the node purges. Release 0.3.0 adopts the latest one of its peers.
  std::optional<Duration> usable_purge_time;
  bool is_verified = true;               // Whether the node assigns timestamps by `wall_time`.
  std::vector<Duration> accepted_times;  // Only release 0.3.0 uses them.
  // Release 0.3.0 sends neither of these.
  std::optional<PurgeTimeRecord> purge_time;
  uint32_t purge_cutoff = 0;
  WIDECORE_FIELDS(wall_time, usable_purge_time, is_verified, accepted_times, purge_time,
                  purge_cutoff)
};

// It goes to core 0.
struct ClockRequest {
  static constexpr rpc::Verb kVerb{99, rpc::Lane::control, SchedulingClass::system};
  using Response = ClockReading;

  // The sender's wall clock has stepped, or the operator has set its purge time. The receiver then
  // measures its peers at once. Release 0.3.0 ignores it.
  bool announces_change = false;
  WIDECORE_FIELDS(announces_change)
};

}  // namespace widecore::cluster
