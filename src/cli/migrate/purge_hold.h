#pragma once

#include "cli/migrate/row_validation.h"
#include "runtime/unix_time.h"
#include "server/admin/admin_client.h"

namespace widecore::migrate {

// Keeps a widecore target from purging, and from raising its timestamp floor above the data that a
// migration has yet to write.
class PurgeHold {
 public:
  // With the Unix time `snapshot_seconds`, a renewal fails if the target may have purged a later
  // deletion, or if its clock differs from the local one.
  PurgeHold(Migration migration, std::optional<int64_t> snapshot_seconds)
      : migration_(migration), snapshot_seconds_(snapshot_seconds) {}

  // After a success, the hold lasts for at least another hour.
  Task<Result<>> renew_if_due();
  bool has_started() const { return hold_time_ != WallTime(); }
  // Each renewal updates them.
  const TargetLimits& get_limits() const { return limits_; }

 private:
  Task<Result<server::Json>> call_any_node();
  Task<Result<>> request_hold();

  const Migration migration_;
  const std::optional<int64_t> snapshot_seconds_;
  Semaphore mutex_{1};
  WallTime hold_time_;
  WallTime attempt_time_;
  TargetLimits limits_;
};

}  // namespace widecore::migrate
