#pragma once

#include <span>

#include "server/data_directory.h"

namespace widecore::storage {
class Store;
}

// Moves a node's data to the cores of a new core count. Every step may be interrupted by a crash,
// and repeated with any core count. docs/internals/topology.md describes them. Call both on core 0.
namespace widecore::server {

// If the stores of the locked `data_directory` have another core count than `layout`, moves them
// aside, which leaves a directory without stores and layout.
// Errors: invalid_configuration: they have another ignore_msb. disk_full, io_error.
Task<Result<>> retire_outdated_stores(std::string data_directory, ShardingLayout layout);

// Copies the stores that were moved aside into `stores`, by core, and removes them. Call it before
// anything else uses `stores` or the recovery state. Errors: corruption, disk_full, io_error.
Task<Result<>> import_retired_stores(std::string data_directory,
                                     std::span<storage::Store* const> stores);

}  // namespace widecore::server
