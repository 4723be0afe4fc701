#pragma once

#include "runtime/task.h"
#include "server/configuration.h"

namespace widecore::server {

// Opens the position file of the node's address. The data directory must be locked and unchanged.
// It removes the file of the directory's last start if that has another path.
// If the runtime directory is unusable, it logs a warning and the node runs without the file.
// Errors: conflict: another process uses the file. invalid_configuration: the earlier file
//         cannot be removed. io_error.
Task<Result<>> open_runtime_directory(const Configuration& configuration);

// Whether the last start had a runtime directory that may still exist, but is not visible at its
// path. The position file there would vouch for a copy of the disk from before this start.
Task<bool> check_for_hidden_position_file(const Configuration& configuration);
// Call it once the peers have fenced the process of a hidden position file, and before the node
// verifies its disk. Errors: io_error.
Task<Result<>> record_runtime_directory(const Configuration& configuration);

}  // namespace widecore::server
