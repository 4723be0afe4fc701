#pragma once

#include <string>

#include "convergence/recovery/recovery_state.h"

// Edits the recovery state file at `path` while the core count changes, before RecoveryContext
// loads it. Calls must not overlap. Errors: disk_full, io_error, unsupported_version.
namespace widecore::convergence {

// Ends the last boot at `log_positions`, those of the old cores, against which witnesses will still
// compare. Repeating it has no effect.
Task<Result<>> record_layout_change(std::string path, LogPositions log_positions);

// Access RecoveryState::layout_change_positions. A missing or corrupt file at `path` has none and
// stays unchanged, because recovery treats it as a total loss.
Task<Result<LogPositions>> load_layout_change_positions(std::string path);
Task<Result<>> save_layout_change_positions(std::string path, LogPositions log_positions);

// Adds losses of the old cores. After record_layout_change() they apply to all new cores.
Task<Result<>> record_retired_losses(std::string path, std::vector<Loss> losses);

}  // namespace widecore::convergence
