#pragma once

#include "base/uuid.h"
#include "runtime/task.h"
#include "server/configuration.h"

// The settings cluster_id and cluster_id_file, which outlive the data directory.
namespace widecore::server {

// Returns nothing if cluster_id is unset and cluster_id_file is unset or does not exist.
// Errors: invalid_configuration: the file holds no UUID, or another than cluster_id. io_error.
Task<Result<std::optional<Uuid>>> load_configured_cluster_id(const Configuration& configuration);

// Call it once the node is a member of `cluster_id`. Unless the id is configured already, it writes
// cluster_id_file, or logs a warning if it cannot.
Task<> save_cluster_id(const Configuration& configuration, Uuid cluster_id);

}  // namespace widecore::server
