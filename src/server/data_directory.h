#pragma once

#include <string>

#include "base/result.h"
#include "base/serialization.h"
#include "runtime/cross_core.h"

// The top level of a node's data directory. docs/internals/data-directory.md lists its entries.
namespace widecore::server {

// The directory of a store is named by this and its core.
inline constexpr std::string_view kStorePrefix = "core";

// Determines which core's files hold a token.
struct ShardingLayout {
  uint32_t core_count = 0;
  uint32_t ignore_msb = 0;
  WIDECORE_FIELDS(core_count, ignore_msb)

  bool operator==(const ShardingLayout&) const = default;
};

std::string get_store_directory(const std::string& data_directory, CoreId core);
std::string get_layout_path(const std::string& data_directory);
std::string get_metadata_directory(const std::string& data_directory);
std::string get_repair_state_path(const std::string& data_directory);
std::string get_recovery_state_path(const std::string& data_directory);
std::string get_purge_state_path(const std::string& data_directory);
std::string get_clock_state_path(const std::string& data_directory);

// Creates the directory if it is absent, and locks it.
// Errors: conflict: another process uses the directory. Those of the filesystem.
Task<Result<>> lock_data_directory(std::string data_directory);
// Records `layout` in the locked directory. Stores of another core count are moved aside: see
// import_retired_stores().
// Errors: invalid_configuration: its files have another ignore_msb. corruption, io_error,
//         disk_full.
Task<Result<>> open_data_directory(std::string data_directory, ShardingLayout layout);
// Errors: invalid_configuration: the layouts differ in ignore_msb.
Result<> check_same_stripes(const std::string& data_directory, ShardingLayout stored,
                            ShardingLayout layout);
// Errors: not_found, corruption, io_error.
Task<Result<ShardingLayout>> read_sharding_layout(std::string data_directory);
Task<Result<>> write_sharding_layout(std::string data_directory, ShardingLayout layout);

}  // namespace widecore::server
