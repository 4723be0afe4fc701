#pragma once

#include <map>
#include <string>
#include <vector>

#include "convergence/recovery/recovery_state.h"

// Edits the recovery state file at `state_path` while the core count changes, before
// RecoveryContext loads it. Calls must not overlap.
// Errors: disk_full, io_error, unsupported_version.
namespace widecore::convergence {

// The stores of one earlier core count that await their import.
struct RetiredGeneration {
  uint64_t id = 0;
  std::map<uint32_t, storage::LogSequence> log_positions;  // By core, at the retirement.
  WIDECORE_FIELDS(id, log_positions)
};

// Lists the stores that have the only copy of some data while RecoveryState::is_layout_changing().
// One that is absent, or whose log ends before its position, is lost.
struct LayoutChange {
  uint64_t boot_id = 0;  // Of the boot in the recovery state that stands for this change.
  // Of the stores that are not retired. Empty from a retirement until the first import has ended.
  LogPositions log_positions;
  std::vector<RetiredGeneration> generations;  // Oldest first.
  WIDECORE_FIELDS(boot_id, log_positions, generations)
};

// Returns the unfinished change, or else an empty one with a new boot id. If the file at
// `change_path` does not describe the unfinished change, it records a total loss.
Task<Result<LayoutChange>> load_layout_change(std::string state_path, std::string change_path);
Task<Result<>> save_layout_change(std::string change_path, const LayoutChange& change);

// Ends the last boot at the log positions of `change`, those of the old cores, against which
// witnesses will still compare. Save `change` first. Repeating it has no effect.
Task<Result<>> record_layout_change(std::string state_path, LayoutChange change);

// Adds losses of the old cores. After record_layout_change() they apply to all new cores.
Task<Result<>> record_retired_losses(std::string state_path, std::vector<Loss> losses);

}  // namespace widecore::convergence
