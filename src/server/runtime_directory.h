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

}  // namespace widecore::server
